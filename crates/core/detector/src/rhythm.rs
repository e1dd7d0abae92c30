//! When a peer does its periodic work, and when it looks at the frames that wake nobody.
//!
//! Waking costs more than any of that work. A peer must wake for its probes anyway, so beats and
//! renewals share those *rounds*, and their quiet answers wait for the next look.

use crate::context::DetectorCx;
use selvedge_types::{Duration, Time};

/// Work may be done this much before it is due, by a process that is awake anyway.
pub(crate) const EARLY: Duration = Duration::from_millis(25);
/// The longest that a quiet question lies at a delegate who gets many.
pub(crate) const LULL: Duration = Duration::from_millis(100);
/// For how long after such a question a delegate looks that often.
const ATTENDS: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub(crate) struct Rhythm {
    last_round: Time,
    last_look: Time,
    attends_until: Time,
    /// A batch that begins then or later has all the quiet frames that came before it.
    pub looks_from: Time,
}

impl Rhythm {
    /// The longest time between rounds. Fewer than three peers make no probes, and one has no beats.
    pub fn interval(dcx: &DetectorCx) -> Duration {
        match dcx.view.roster_len() {
            ..=1 => dcx.tuning.renew,
            2 => dcx.tuning.beat,
            _ => dcx.tuning.probe,
        }
    }

    pub fn deadline(&self, dcx: &DetectorCx) -> Time {
        let look = Some(self.last_look + LULL).filter(|&at| at < self.attends_until);
        look.unwrap_or(Time::NEVER).min(self.last_round + Rhythm::interval(dcx))
    }

    /// Another peer has put a quiet question.
    pub fn attend(&mut self, now: Time) {
        if core::mem::replace(&mut self.attends_until, now + ATTENDS) <= self.last_look + LULL {
            self.last_look = now;
        }
    }

    /// Whether this batch is a look.
    pub fn look(&mut self, now: Time, dcx: &DetectorCx) -> bool {
        let is_look = now >= self.looks_from.min(self.deadline(dcx));
        if is_look {
            self.last_look = now;
        }
        is_look
    }

    /// Whether a look begins a round. Where looks come twice as often, every second one does, unless
    /// the last probes need more time for their `acknowledgement`.
    pub fn take_round(&mut self, now: Time, dcx: &DetectorCx, acknowledgement: Duration) -> bool {
        let interval = Rhythm::interval(dcx);
        let is_due = now - self.last_round >= acknowledgement.clamp(interval * 2 / 3, interval);
        if is_due {
            self.last_round = now;
        }
        is_due
    }
}
