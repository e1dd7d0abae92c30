//! What the windows say of the paths, for those who choose among them.

use super::Flow;
use super::flights::SLOWEST_BYTE;
use crate::destination::{Destination, FAR};
use selvedge_types::spans::MEMORY;
use selvedge_types::spans::RECENT;
use selvedge_types::{Duration, Time};

impl Flow {
    /// How much longer than a round trip a body may be expected to take.
    pub fn delay(&self, now: Time, to: Destination) -> Duration {
        let path = self.paths.get(&to).filter(|path| now - path.moved.0 < RECENT);
        path.map_or(Duration::ZERO, |path| path.delay) + self.wait(now, to)
    }

    /// The same for choosing a holder. On a full line, a path that is too slow to have delivered
    /// anything lately must not pass for one with no queue.
    pub fn backlog(&self, now: Time, to: Destination) -> Duration {
        let path =
            self.paths.get(&to).filter(|it| it.account.total() > 0 && self.is_congested(now, to));
        let owed =
            path.map(|it| (now - it.owes_since.max(it.moved.1)).saturating_sub(it.baseline.get()));
        self.delay(now, to).max(owed.unwrap_or_default())
    }

    /// Whether the window of `to`, or of its line, has lately had to shrink.
    pub fn is_congested(&self, now: Time, to: Destination) -> bool {
        self.accounts(to).any(|it| it.window.is_congested(now))
    }

    /// Whether parts that did arrive have lately queued on the line to `to`. A window says less, since a
    /// peer's silence shrinks it too.
    pub(super) fn has_shown_queue(&self, now: Time, to: Destination) -> bool {
        self.last_queued[to.line()].is_some_and(|at| now - at < MEMORY)
    }

    /// When a part last arrived anywhere, if the way to `to` is full.
    pub fn moved_while_full(&self, now: Time, to: Destination) -> Option<Time> {
        (to.line() == FAR && self.has_shown_queue(now, to) && self.is_congested(now, to))
            .then_some(self.line_moved)
    }

    /// Whether half of the window of `to`, or of its line, is in use. Overdue parts count for the
    /// line, since they may only be queued.
    pub fn is_half_full(&self, to: Destination) -> bool {
        self.accounts(to).any(|it| it.total() > it.window.size() / 2)
            || self.flights.len() as u64 * self.unit > self.lines[to.line()].window.size() / 2
    }

    /// Whether anything is known of the speed of the line to `to`.
    pub fn is_measured(&self, to: Destination) -> bool {
        self.lines[to.line()].window.taken().is_some()
    }

    /// Whether `to` is so near and fast that bytes cost less than messages about them.
    pub fn is_fast(&self, now: Time, to: Destination) -> bool {
        self.paths.get(&to).is_some_and(|path| now < path.fast_until)
    }

    /// Whether `to` is far slower than this process's own line.
    pub fn is_slow(&self, now: Time, to: Destination) -> bool {
        let window = self.paths.get(&to).map(|path| &path.account.window);
        window.is_some_and(|it| {
            it.is_congested(now) && it.size() < self.lines[to.line()].window.size() / 4
        })
    }

    /// Whether the line to other sites is full, and far slower than the way to local peers.
    pub fn is_line_slow(&self, now: Time) -> bool {
        let [local, far] = self.lines.each_ref().map(|line| &line.window);
        far.is_congested(now) && far.size() < local.size() / 2
    }

    /// Whether any transfer waits for `to`.
    pub fn has_queue_for(&self, to: Destination) -> bool {
        self.paths.get(&to).is_some_and(|path| path.waiting.iter().any(|it| !it.is_empty()))
    }

    /// About how long the line to other sites needs for `bytes`.
    pub fn time_on_line(&self, bytes: u32) -> Duration {
        let window = &self.lines[FAR].window;
        let windows = f64::from(bytes) / window.size().max(1) as f64;
        window.taken().map_or(SLOWEST_BYTE * bytes, |taken| taken.mul_f64(windows))
    }

    /// Whether the line is known to take `bytes` without a queue.
    pub fn line_carries(&self, bytes: u64) -> bool {
        bytes <= self.lines[FAR].window.size()
    }
}
