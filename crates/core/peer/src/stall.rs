//! Tells a disk that has stalled from a process that was paused in the middle of a write.

use selvedge_types::{Duration, Time};

/// The peer looks this often while a write is out, so a longer silence than `PAUSE` was its own.
const LOOK: Duration = Duration::from_millis(800);
const PAUSE: Duration = Duration::from_millis(1200);

#[derive(Default)]
pub struct Stall {
    is_stalled: bool,
    looked: Time,
    resumed: Time,
}

impl Stall {
    /// Takes when the oldest unfinished write began, and says whether the disk now counts as
    /// stalled if that has changed.
    pub fn look(&mut self, now: Time, since: Option<Time>, limit: Duration) -> Option<bool> {
        if now - core::mem::replace(&mut self.looked, now) > PAUSE {
            self.resumed = now;
        }
        let is_stalled =
            since.is_some_and(|since| self.is_stalled || now >= self.due(since, limit));
        (core::mem::replace(&mut self.is_stalled, is_stalled) != is_stalled).then_some(is_stalled)
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub fn deadline(&self, since: Option<Time>, limit: Duration) -> Time {
        let since = since.filter(|_| !self.is_stalled);
        since.map_or(Time::NEVER, |since| self.due(since, limit).min(self.looked + LOOK))
    }

    fn due(&self, since: Time, limit: Duration) -> Time {
        since.max(self.resumed) + limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_secs(3);

    /// When a write that began at zero is called stalled, if the peer runs from `resumed` on.
    fn stalls_at(resumed: Duration) -> Duration {
        let (mut stall, since, mut now) = (Stall::default(), Some(Time(0)), Time(0) + resumed);
        while stall.look(now, since, LIMIT).is_none() {
            now = stall.deadline(since, LIMIT);
        }
        assert_eq!(stall.look(now, Some(now), LIMIT), None);
        assert_eq!(stall.look(now, None, LIMIT), Some(false));
        now - Time(0)
    }

    #[test]
    fn a_pause_does_not_count_towards_a_stall() {
        assert_eq!(stalls_at(Duration::ZERO), LIMIT);
        assert_eq!(stalls_at(Duration::from_secs(4)), Duration::from_secs(4) + LIMIT);
    }
}
