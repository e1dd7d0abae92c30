//! Whether the process has just been paused, so that its inputs may be much older than they look.

use selvedge_types::{Duration, Time};

/// A timer that is this late shows a pause.
const PAUSE: Duration = Duration::from_millis(500);
/// What queued up during a pause has been read this long after it.
const BACKLOG: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Waking {
    /// When the process meant to run next.
    due: Option<Time>,
    until: Time,
    /// Both clocks at the last input.
    clocks: Option<(Time, u64)>,
}

impl Waking {
    pub fn on_sleep(&mut self, due: Time) {
        self.due = Some(due);
    }

    /// Returns whether the machine may have slept while its monotonic clock stood still.
    pub fn on_input(&mut self, now: Time, wall_ms: u64) -> bool {
        let has_slept = self.clocks.replace((now, wall_ms)).is_some_and(|(then, wall_then)| {
            Duration::from_millis(wall_ms.saturating_sub(wall_then)) >= now - then + PAUSE
        });
        if self.due.take().is_some_and(|due| now - due >= PAUSE) || has_slept {
            self.until = now + BACKLOG;
        }
        has_slept
    }

    pub fn has_just_woken(&self, now: Time) -> bool {
        now < self.until
    }
}
