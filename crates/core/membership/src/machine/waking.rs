//! Whether the process has just been paused, so that its inputs may be much older than they look.

use selvedge_types::{Duration, Time};

/// A timer that is this late shows a pause.
const PAUSE: Duration = Duration::from_millis(500);
/// What queued up during a pause has been read this long after it.
const BACKLOG: Duration = Duration::from_millis(250);
/// Longer than any order lives.
const UNKNOWN_PAUSE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Waking {
    /// When the process meant to run next.
    due: Option<Time>,
    until: Time,
    /// How long the last pause may have been.
    pause: Duration,
    /// How often the machine may have slept.
    pub sleeps: u64,
    /// Both clocks at the last input.
    clocks: Option<(Time, u64)>,
}

impl Waking {
    pub fn on_sleep(&mut self, due: Time) {
        self.due = Some(due);
    }

    /// The others have missed this process, so all its clocks may have stood still for any time.
    pub fn on_absence(&mut self, now: Time) {
        (self.pause, self.until) = (UNKNOWN_PAUSE, now + BACKLOG);
        self.sleeps += 1;
    }

    /// Returns how long the machine may have slept while its monotonic clock stood still.
    pub fn on_input(&mut self, now: Time, wall_ms: u64) -> Option<Duration> {
        let (then, wall_then) = self.clocks.replace((now, wall_ms)).unwrap_or((now, wall_ms));
        let by_wall = Duration::from_millis(wall_ms.saturating_sub(wall_then));
        let has_slept = by_wall >= now - then + PAUSE;
        if self.due.take().is_some_and(|due| now - due >= PAUSE) || has_slept {
            self.pause = by_wall.max(now - then);
            self.until = now + BACKLOG;
        }
        self.sleeps += u64::from(has_slept);
        has_slept.then(|| by_wall - (now - then))
    }

    pub fn recent_pause(&self, now: Time) -> Option<Duration> {
        (now < self.until).then_some(self.pause)
    }
}
