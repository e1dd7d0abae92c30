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
}

impl Waking {
    pub fn on_sleep(&mut self, due: Time) {
        self.due = Some(due);
    }

    pub fn on_input(&mut self, now: Time) {
        if self.due.take().is_some_and(|due| now - due >= PAUSE) {
            self.until = now + BACKLOG;
        }
    }

    pub fn has_just_woken(&self, now: Time) -> bool {
        now < self.until
    }
}
