//! Spaces a gatherer's batches further while their answers are late.
//!
//! A holder's machine that has fallen behind must catch up on what it gets, so the later the answers
//! are, the fewer packets it is sent.

use selvedge_types::net::LONGEST_SEND_INTERVAL;
use selvedge_types::{Duration, Time};

/// An answer that takes longer is late, wherever the holders are.
const LATE_ANSWER: Duration = Duration::from_millis(300);

/// The pace of one role's calls, or of its reads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    /// When the last batch left, and the first since the last answer.
    left: Time,
    unanswered: Option<Time>,
    /// How long the quickest answer since a batch last left has taken, or else the one before.
    took: Duration,
    has_answer: bool,
}

impl Pace {
    /// For how long there has been no answer.
    pub fn silence(&self, now: Time) -> Duration {
        self.unanswered.map_or(Duration::ZERO, |since| now - since)
    }

    /// How long answers take, if they are late.
    pub fn lateness(&self, now: Time) -> Option<Duration> {
        Some(self.took.max(self.silence(now))).filter(|&it| it >= LATE_ANSWER)
    }

    /// Whether a batch may leave.
    pub fn is_due(&self, now: Time) -> bool {
        self.lateness(now).is_none_or(|late| now - self.left >= late.min(LONGEST_SEND_INTERVAL))
    }

    pub fn on_left(&mut self, now: Time) {
        (self.left, self.has_answer) = (now, false);
        self.unanswered.get_or_insert(now);
    }

    /// Takes an answer. One that `was_costly` to the holders counts as late.
    pub fn on_answer(&mut self, took: Duration, was_costly: bool) {
        let took = took.max(LATE_ANSWER * was_costly.into());
        self.took = if self.has_answer { self.took.min(took) } else { took };
        (self.has_answer, self.unanswered) = (true, None);
    }
}
