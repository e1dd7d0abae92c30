//! Tells the loss that a path always has from the loss that a full queue causes.

use super::PACKET_BYTES;

/// A new path is taken to have lost one of this many packets.
const PRIOR_PACKETS: f64 = 128.0;
/// The estimate of random loss rests on about this many packets.
const MEMORY_PACKETS: f64 = 8192.0;
/// More than this is never put down to chance.
const MOST_RANDOM: f64 = 0.04;
/// With no queue to be seen, this much is tolerated in any case, as in BBR.
const TOLERATED_WITH_NO_QUEUE: f64 = 0.02;

/// Counts of packets.
#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    lost: f64,
    sent: f64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Loss {
    /// Of the round trips that had neither a queue nor excessive loss.
    calm: Tally,
    round: Tally,
    /// The cumulative sum of losses beyond the tolerated rate.
    excess: f64,
}

impl Default for Loss {
    fn default() -> Loss {
        Loss {
            calm: Tally { lost: 1.0, sent: PRIOR_PACKETS },
            round: Tally::default(),
            excess: 0.0,
        }
    }
}

fn packets(bytes: u64) -> f64 {
    bytes.div_ceil(PACKET_BYTES) as f64
}

impl Loss {
    pub fn random(&self) -> f64 {
        (self.calm.lost / self.calm.sent).min(MOST_RANDOM)
    }

    fn tolerated(&self, has_queue: bool) -> f64 {
        2.0 * self.random() + if has_queue { 0.0 } else { TOLERATED_WITH_NO_QUEUE }
    }

    pub fn on_delivered(&mut self, packets: u64, has_queue: bool) {
        self.round.sent += packets as f64;
        self.excess = (self.excess - packets as f64 * self.tolerated(has_queue)).max(0.0);
    }

    /// Takes a loss, and says whether the recent ones are three deviations past what is tolerated.
    pub fn is_excessive(&mut self, bytes: u64, window: u64, has_queue: bool) -> bool {
        self.round.lost += packets(bytes);
        self.excess += packets(bytes);
        let beyond = (self.excess - 1.0).max(0.0);
        let is_excessive = beyond * beyond > 9.0 * packets(window) * self.tolerated(has_queue);
        if is_excessive {
            self.excess = 0.0;
        }
        is_excessive
    }

    pub fn end_round(&mut self, was_calm: bool) {
        let round = core::mem::take(&mut self.round);
        if was_calm {
            let (lost, sent) = (self.calm.lost + round.lost, self.calm.sent + round.sent);
            let weight = (MEMORY_PACKETS / sent).min(1.0);
            self.calm = Tally { lost: lost * weight, sent: sent * weight };
        }
    }
}
