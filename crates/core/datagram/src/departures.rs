//! How long sealed datagrams wait for the processor before they leave. No stamp in them can show that.

use selvedge_types::{Cx, Duration, Time};

/// A wait counts for one to two of these, which covers any answer or alarm that it can have made late.
const PERIOD: Duration = Duration::from_millis(1500);

/// The waits of one process.
#[derive(Clone, Copy, Default)]
pub struct Departures {
    /// When the oldest datagram that has yet to leave was sealed.
    sealed: Option<Time>,
    began: Time,
    /// In the period that began then, and in the one before.
    longest: [Duration; 2],
}

impl Departures {
    /// Call it after any step that may have sealed one.
    pub fn note(&mut self, cx: &Cx) {
        if !cx.out.datagrams.is_empty() {
            self.sealed.get_or_insert(cx.now);
        }
    }

    /// All have left by `now`. Gives when the oldest was sealed.
    pub fn on_sent(&mut self, now: Time) -> Option<Time> {
        let sealed = self.sealed.take()?;
        if now - self.began >= PERIOD {
            let last = if now - self.began < 2 * PERIOD { self.longest[0] } else { Duration::ZERO };
            (self.began, self.longest) = (now, [Duration::ZERO, last]);
        }
        self.longest[0] = self.longest[0].max(now - sealed);
        Some(sealed)
    }

    /// The longest that still counts.
    pub fn longest_wait(&self, now: Time) -> Duration {
        let counts = |periods: u32| u32::from(now - self.began < periods * PERIOD);
        (self.longest[0] * counts(2)).max(self.longest[1] * counts(1))
    }
}
