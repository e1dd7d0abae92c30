//! Measures how long packets queue on their way in and out of this machine.
//!
//! That queue lies in the kernel, a tunnel or the hypervisor, where no process can see it. So the
//! peer pings a few others, and takes a delay that nearly all of them show for its own.

use arrayvec::ArrayVec;
use selvedge_types::net::{Endpoint, Lane};
use selvedge_types::request::{Request, RequestKind};
use selvedge_types::{Cx, Duration, OpId, PeerId, Time};
use selvedge_view::View;

/// How many peers are pinged. One of so many may be prompt, as one on the same machine is.
const PEERS: usize = 5;
/// They are drawn from this many, spread over the roster, since each stranger costs a handshake.
const CANDIDATES: u64 = 10;
/// Each is replaced within this time, since it may have stopped or its route may have changed.
const LIFE: Duration = Duration::from_secs(20);

/// A peer that is pinged, one ping at a time.
struct Pinged {
    to: Endpoint,
    until: Time,
    /// When the ping that is on its way was sent.
    sent: Option<Time>,
    shortest: Option<Duration>,
    /// How much longer than the shortest the last ping took.
    delay: Duration,
}

#[derive(Default)]
pub struct DelayProbe(ArrayVec<Pinged, PEERS>);

impl DelayProbe {
    /// Pings each of the peers that has answered its last ping.
    pub fn ping(&mut self, cx: &mut Cx, view: &View) {
        let now = cx.now;
        for _ in self.0.len()..PEERS {
            let (ids, me) = (view.id_limit() as u64, cx.sender.peer.map_or(0, |me| me.0));
            let step = (1 + cx.rng.below(CANDIDATES)) * ids / (CANDIDATES + 1);
            let peer = PeerId(((u64::from(me) + step) % ids) as u32);
            if let Some(to) = view.endpoint(peer)
                && view.is_up(peer)
                && Some(peer) != cx.sender.peer
                && self.0.iter().all(|pinged| pinged.to != to)
            {
                let until = now + cx.rng.between(LIFE / 4, LIFE);
                self.0.push(Pinged {
                    to,
                    until,
                    sent: None,
                    shortest: None,
                    delay: Duration::ZERO,
                });
            }
        }
        let ping = Request::new(OpId::delay_probe(now), RequestKind::Ping);
        for pinged in self.0.iter_mut().filter(|pinged| pinged.sent.is_none()) {
            pinged.sent = Some(now);
            cx.send(pinged.to, Lane::Control, &ping);
        }
    }

    pub fn on_pong(&mut self, now: Time, from: Endpoint, op: OpId) {
        if let Some(pinged) = self.0.iter_mut().find(|pinged| pinged.to == from)
            && let Some(sent) = pinged.sent.take_if(|sent| OpId::delay_probe(*sent) == op)
        {
            let shortest = pinged.shortest.map_or(now - sent, |it| it.min(now - sent));
            (pinged.shortest, pinged.delay) = (Some(shortest), now - sent - shortest);
        }
    }

    pub fn forget_pings(&mut self) {
        self.0.iter_mut().for_each(|pinged| (pinged.sent, pinged.delay) = (None, Duration::ZERO));
    }

    /// The delay that the last pings met, or those on their way already have.
    pub fn delay(&mut self, now: Time) -> Duration {
        self.0.retain(|pinged| now < pinged.until);
        let delay = |pinged: &Pinged| {
            let waited = pinged.sent.map_or(Duration::ZERO, |sent| now - sent);
            Some(pinged.delay.max(waited.saturating_sub(pinged.shortest?)))
        };
        let mut delays: ArrayVec<_, PEERS> = self.0.iter().filter_map(delay).collect();
        delays.sort_unstable();
        if delays.len() < 2 { Duration::ZERO } else { delays[delays.len() / PEERS] }
    }
}
