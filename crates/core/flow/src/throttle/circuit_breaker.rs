//! Keeps requests from a peer that does not answer.

use selvedge_types::spans::QUEUE;
use selvedge_types::{Duration, Time};

/// Closed while the peer answers. Once tripped it is half open: one trial request passes, and opens
/// it until the next trial. Any answer closes it.
#[derive(Clone, Copy, Debug)]
pub struct CircuitBreaker {
    /// The earliest answer that the peer owes.
    due: Time,
    is_link_broken: bool,
    open_until: Time,
}

impl CircuitBreaker {
    /// The state of a peer that owes nothing.
    pub const CLOSED: CircuitBreaker =
        CircuitBreaker { due: Time::NEVER, is_link_broken: false, open_until: Time(0) };
    /// The least time between trials.
    pub const SHORTEST_OPEN: Duration = Duration::from_millis(250);
    /// The most, which is longer than any send interval.
    pub const LONGEST_OPEN: Duration = Duration::from_millis(1600);

    /// Notes a request whose answer is `due` then. If it is a trial, returns when the next may go.
    pub fn on_sent(&mut self, now: Time, due: Time, send_interval: Duration) -> Option<Time> {
        let is_trial = self.is_link_broken || self.silence(now) > QUEUE;
        self.due = self.due.min(due);
        is_trial.then(|| {
            self.open_until = now + self.trial_interval(now, send_interval);
            self.open_until
        })
    }

    /// The link has failed.
    pub fn on_link_broken(&mut self, now: Time) {
        (self.due, self.is_link_broken) = (self.due.min(now), true);
    }

    /// The peer has a new path, which may be tried at once.
    pub fn on_rerouted(&mut self) {
        self.open_until = Time(0);
    }

    /// The time between trials. It grows with the silence, since a machine that is drowning in
    /// packets can't say so.
    pub fn trial_interval(&self, now: Time, send_interval: Duration) -> Duration {
        let silence = if self.is_link_broken { Duration::ZERO } else { self.silence(now) };
        (2 * silence).clamp(Self::SHORTEST_OPEN, Self::LONGEST_OPEN).max(send_interval)
    }

    /// If a trial has had no answer, when the next may go. A sooner one would only queue behind it.
    pub fn next_trial(&self) -> Option<Time> {
        Some(self.open_until).filter(|&it| it > Time(0))
    }

    /// Whether the link has failed, and the peer has not answered since.
    pub fn is_link_broken(&self) -> bool {
        self.is_link_broken
    }

    /// Whether an answer is overdue, or the link has failed.
    pub fn is_silent(&self, now: Time) -> bool {
        self.due <= now
    }

    /// For how long that has been so.
    pub fn silence(&self, now: Time) -> Duration {
        now - self.due
    }
}
