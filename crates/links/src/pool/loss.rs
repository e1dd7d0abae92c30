//! Whether a link loses packets.

use super::link::{Link, Socket};
use crate::stream::Segments;
use selvedge_net::congestion::PACKET_BYTES;
use selvedge_net::transport::{LOSSLESS_PACKETS, suits_tcp};
use std::time::{Duration, Instant};

/// The losses are looked at after so many packets. A trunk that is passed by carries few.
const CHECK_PACKETS: u32 = 50;
/// A finding lapses after this long, since a link that has gone quiet renews none.
const LASTS: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct LossCheck {
    /// About how many packets have been sent since the last check.
    unchecked: u32,
    /// About how many were sent before that, since the last loss.
    clean: u32,
    /// How many TCP had sent again by the last check.
    retransmitted: u32,
    /// About how many packets had been sent by then.
    checked: u64,
    lossless_until: Option<Instant>,
    /// Whether the link has no use for QUIC.
    pub suits_tcp: bool,
}

impl LossCheck {
    pub fn is_lossless(&self, now: Instant) -> bool {
        self.lossless_until.is_some_and(|until| now < until)
    }

    /// Takes TCP's account of the path, and says whether nothing was lost since the last.
    pub fn on_segments(&mut self, Segments { bytes, retransmitted }: Segments) -> bool {
        self.checked += u64::from(self.unchecked);
        self.suits_tcp = suits_tcp(bytes, retransmitted, self.checked);
        retransmitted == std::mem::replace(&mut self.retransmitted, retransmitted)
    }

    /// Whether TCP has had to send a twentieth of its segments again, which cripples it.
    pub fn is_heavy(&self, Segments { retransmitted, .. }: Segments) -> bool {
        let packets = self.checked + u64::from(self.unchecked);
        retransmitted >= CHECK_PACKETS && u64::from(retransmitted) * 20 >= packets
    }

    fn on_checked(&mut self, now: Instant, is_clean: bool) {
        let packets = std::mem::take(&mut self.unchecked);
        self.clean = if is_clean { self.clean.saturating_add(packets) } else { 0 };
        self.lossless_until = (self.clean >= LOSSLESS_PACKETS).then(|| now + LASTS);
    }
}

impl Link {
    /// Looks at the losses of earlier frames now and then, and counts one that is about to be sent.
    pub fn check_loss(&mut self, bytes: usize, now: Instant) {
        // What waits in the outbox has had no chance to be lost.
        if self.loss.unchecked >= CHECK_PACKETS && self.outbox.bytes() == 0 {
            let is_clean = match (self.quic.as_ref().filter(|it| it.is_ready()), &self.socket) {
                (Some(quic), _) => quic.random_loss() * f64::from(LOSSLESS_PACKETS) < 1.0,
                (None, Socket::Open(stream)) => {
                    stream.segments().is_ok_and(|segments| self.loss.on_segments(segments))
                }
                _ => false,
            };
            self.loss.on_checked(now, is_clean && self.emulated.path.loss_ppm == 0);
        }
        let packets = (bytes as u64).div_ceil(PACKET_BYTES) as u32;
        self.loss.unchecked = self.loss.unchecked.saturating_add(packets);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_finding_takes_many_packets_and_a_few_renew_it_and_one_loss_ends_it() {
        let (mut check, start) = (LossCheck::default(), Instant::now());
        let mut send = |packets, at, is_clean| {
            check.unchecked = packets;
            check.on_checked(at, is_clean);
            [at, at + LASTS].map(|at| check.is_lossless(at))
        };
        assert_eq!(send(LOSSLESS_PACKETS - 1, start, true), [false; 2]);
        assert_eq!(send(CHECK_PACKETS, start, true), [true, false]);
        assert_eq!(send(CHECK_PACKETS, start + 2 * LASTS, true), [true, false]);
        assert_eq!(send(CHECK_PACKETS, start + 2 * LASTS, false), [false; 2]);
        assert_eq!(send(LOSSLESS_PACKETS - 1, start + 2 * LASTS, true), [false; 2]);
    }
}
