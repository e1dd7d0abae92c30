//! Which small frames may pass a trunk by.
//!
//! A trunk saves a small frame a handshake and the wait for a lost packet, and costs it two more
//! hops. So where the path loses nothing, a sender opens its own links to those whom it often asks.

use arrayvec::ArrayVec;
use selvedge_types::net::{Frame, Protocol};
use selvedge_types::request::{Request, RequestKind};
use selvedge_types::{Duration, PeerId, SiteId, Table, Time};

/// A frame of this size fits one packet, so no window holds it back.
const SMALL_BYTES: usize = 1200;
/// For how long word of a lossless path counts. The next frame by the trunk brings it again.
const BELIEVED_FOR: Duration = Duration::from_secs(10);
/// A handshake costs about as much as the extra hops of so many frames.
const WORTH_A_LINK: u8 = 4;
/// Frames that are further apart than this are not counted together.
const STEADY_GAP: Duration = Duration::from_secs(10);
/// Small frames follow a large one by the trunk for this long, so as not to overtake it.
const IN_ORDER_FOR: Duration = Duration::from_secs(1);
/// Half of the links that a process keeps open.
const MOST_PEERS: usize = 256;

#[derive(Clone, Default)]
struct Use {
    frames: u8,
    last: Time,
}

#[derive(Clone, Default)]
pub struct Shortcuts {
    lossless_until: Table<SiteId, Time>,
    uses: Table<PeerId, Use>,
    trunked_until: Table<PeerId, Time>,
    prune_at: Time,
}

impl Shortcuts {
    pub fn on_lossless(&mut self, now: Time, site: SiteId) {
        self.lossless_until.insert(site, now + BELIEVED_FOR);
    }

    /// The peers to which links must be open for `frame` to pass the trunk by. A client needs
    /// one to each replica too, on which that can hand it the reply.
    pub fn links_for(
        &mut self,
        now: Time,
        peer: PeerId,
        site: SiteId,
        frame: &Frame,
    ) -> Option<ArrayVec<PeerId, 5>> {
        self.lossless_until.get(&site).filter(|&&until| now < until)?;
        if now >= self.prune_at {
            self.prune_at = now + STEADY_GAP / 4;
            self.uses.retain(|_, it| now - it.last < STEADY_GAP);
            self.trunked_until.retain(|_, until| now < *until);
        }
        let (envelope, mut peers) = (frame.open().ok()?, ArrayVec::from_iter([peer]));
        let is_small = frame.size() <= SMALL_BYTES;
        match envelope.protocol {
            Protocol::Replication | Protocol::AntiEntropy | Protocol::Health => {
                if !is_small {
                    self.trunked_until.insert(peer, now + IN_ORDER_FOR);
                }
                self.trunked_until.get(&peer).is_none_or(|&until| now >= until).then_some(peers)
            }
            // A chunk would come back on the link that its request came by.
            Protocol::Request if is_small => match envelope.message::<Request>().ok()?.kind {
                RequestKind::Call { round_trips, .. } | RequestKind::Query { round_trips, .. } => {
                    let replicas = round_trips.iter().map(|&(replica, _)| replica);
                    let is_client = envelope.sender.peer.is_none();
                    peers.extend(replicas.filter(|&it| is_client && it != peer));
                    Some(peers)
                }
                RequestKind::Witness(_) => Some(peers),
                _ => None,
            },
            _ => None,
        }
    }

    /// Counts a frame that a link to `peer` would serve. Returns whether it is time to open one.
    pub fn count(&mut self, now: Time, peer: PeerId) -> bool {
        if self.uses.len() >= MOST_PEERS && !self.uses.contains_key(&peer) {
            return false;
        }
        let it = self.uses.entry(peer).or_default();
        (it.frames, it.last) = (it.frames.saturating_add(1), now);
        it.frames == WORTH_A_LINK
    }
}
