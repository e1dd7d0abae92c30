//! Which frames may pass a trunk by.
//!
//! A trunk saves a frame a handshake, slow start and the wait for a lost packet, and costs it two
//! more hops. So where the path loses nothing, a sender opens its own links to those whom it often
//! asks, and gives them what fits their first window.

use arrayvec::ArrayVec;
use selvedge_types::net::{Endpoint, Outgoing, Protocol};
use selvedge_types::request::{Answer, Request, RequestKind, Response};
use selvedge_types::spans::{MEMORY, RECENT};
use selvedge_types::{PeerId, SiteId, Table, Time};

/// A frame of this size fits one packet, so no window holds it back.
const SMALL_BYTES: usize = 1200;
/// A handshake costs about as much as the extra hops of so many frames.
pub const WORTH_A_LINK: u8 = 6;
/// Half of the links that a process keeps open.
const MOST_PEERS: usize = 256;

/// What it takes for a frame to pass the trunk by.
pub struct Shortcut {
    /// The peers to which links must be open. A client needs one to each replica too, on which that
    /// can hand it the reply.
    pub peers: ArrayVec<PeerId, 5>,
    /// Whether the frame belongs to a read or write of a chunk.
    pub is_for_chunk: bool,
}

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
        self.lossless_until.insert(site, now + MEMORY);
    }

    pub fn on_lossy(&mut self, site: SiteId) {
        self.lossless_until.remove(&site);
    }

    pub fn is_lossless(&self, now: Time, site: SiteId) -> bool {
        self.lossless_until.get(&site).is_some_and(|&until| now < until)
    }

    pub fn find(
        &mut self,
        now: Time,
        peer: PeerId,
        site: SiteId,
        Outgoing { to, frame, .. }: &Outgoing,
    ) -> Option<Shortcut> {
        self.is_lossless(now, site).then_some(())?;
        if now >= self.prune_at {
            self.prune_at = now + MEMORY / 4;
            self.uses.retain(|_, it| now - it.last < MEMORY);
            self.trunked_until.retain(|_, until| now < *until);
        }
        let (envelope, mut peers) = (frame.open().ok()?, ArrayVec::from_iter([peer]));
        let (is_small, is_client) = (frame.size() <= SMALL_BYTES, envelope.sender.peer.is_none());
        let is_for_chunk = match envelope.protocol {
            Protocol::Replication | Protocol::AntiEntropy | Protocol::Health => {
                if !is_small {
                    self.trunked_until.insert(peer, now + RECENT);
                }
                self.trunked_until.get(&peer).is_none_or(|&until| now >= until).then_some(false)?
            }
            _ if frame.head.len() > SMALL_BYTES => return None,
            // A client hears that its trunk loses nothing from the answers that cross it.
            Protocol::Answer if matches!(to, Endpoint::Relayed { .. }) => return None,
            Protocol::Answer => !matches!(
                envelope.message::<Answer>().ok()?.response,
                Response::Reply { .. } | Response::Reading { .. } | Response::Sealed(_)
            ),
            Protocol::Request => match envelope.message::<Request>().ok()?.kind {
                RequestKind::Call { round_trips, .. } | RequestKind::Query { round_trips, .. } => {
                    let replicas = round_trips.iter().map(|&(replica, _)| replica);
                    peers.extend(replicas.filter(|&it| is_client && it != peer));
                    false
                }
                RequestKind::Witness(_) => false,
                RequestKind::Put { .. } => true,
                // A client's chunk would come back on this link, whatever its size.
                RequestKind::Get(_) if !is_client => true,
                _ => return None,
            },
            _ => return None,
        };
        Some(Shortcut { peers, is_for_chunk })
    }

    /// Counts a frame that a link to `peer` would serve. Returns how many there have been in a row.
    pub fn count(&mut self, now: Time, peer: PeerId) -> u8 {
        if self.uses.len() >= MOST_PEERS && !self.uses.contains_key(&peer) {
            return 0;
        }
        let it = self.uses.entry(peer).or_default();
        (it.frames, it.last) = (it.frames.saturating_add(1), now);
        it.frames
    }
}
