//! Whether a link loses packets.

use super::link::{Link, Socket};
use selvedge_net::congestion::PACKET_BYTES;
use selvedge_net::transport::LOSSLESS_PACKETS;
use std::time::{Duration, Instant};

/// A finding lapses after this long, since a link that has gone quiet renews none.
const LASTS: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct LossCheck {
    /// About how many packets have been sent since the last check.
    packets: u32,
    /// How many TCP had sent again by then.
    retransmitted: u32,
    lossless_until: Option<Instant>,
}

impl LossCheck {
    pub fn is_lossless(&self, now: Instant) -> bool {
        self.lossless_until.is_some_and(|until| now < until)
    }
}

impl Link {
    /// Counts a frame that is sent, and looks at the losses once there are enough packets to tell.
    pub fn check_loss(&mut self, bytes: usize, now: Instant) {
        self.loss.packets += (bytes as u64).div_ceil(PACKET_BYTES) as u32;
        if self.loss.packets < LOSSLESS_PACKETS {
            return;
        }
        self.loss.packets = 0;
        let is_lossless = match (self.quic.as_ref().filter(|it| it.is_ready()), &self.socket) {
            (Some(quic), _) => quic.random_loss() * f64::from(LOSSLESS_PACKETS) < 1.0,
            // What waits in the outbox has had no chance to be lost.
            (None, Socket::Open(stream)) if self.outbox.bytes() == 0 => stream
                .retransmitted()
                .is_ok_and(|total| total == std::mem::replace(&mut self.loss.retransmitted, total)),
            _ => false,
        };
        let is_lossless = is_lossless && self.emulated.path.loss_ppm == 0;
        self.loss.lossless_until = is_lossless.then(|| now + LASTS);
    }
}
