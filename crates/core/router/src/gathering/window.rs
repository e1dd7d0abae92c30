//! How many of a role's calls one gatherer may have on their way, and how long the others wait.
//!
//! Past its capacity a role serves that capacity. The rest waits at the gatherers, and is refused
//! there once the shortage has lasted.

use selvedge_types::{Duration, Time};

/// The most calls that a role's gatherers together have on their way.
const MOST_CALLS: usize = 1 << 14;
/// That is shared out among at least so many.
const FEWEST_SHARERS: usize = 24;
/// They begin with this many and may always have them, so that a failover's backlog drains. More at
/// once would keep a slow owner from its reads and its neighbours for seconds.
const LEAST_CALLS: usize = 1 << 11;
/// A call waits this long for room. A queue that has stood for as long is no failover's backlog.
const LONGEST_QUEUE: Duration = Duration::from_secs(4);
/// Calls then wait only this long.
const SHORT_QUEUE: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, Default)]
pub struct Window {
    /// `None` until the owner has been late, or has answered while calls were left behind.
    limit: Option<usize>,
    /// Whether an answer has changed it since the last batch.
    is_adjusted: bool,
    /// Since when each batch has left calls behind.
    short_since: Option<Time>,
}

impl Window {
    /// How many calls may be on their way, if the role has so many `gatherers`.
    pub fn size(&self, gatherers: u16) -> usize {
        let share = MOST_CALLS / usize::from(gatherers).max(FEWEST_SHARERS);
        let least = LEAST_CALLS / usize::from(gatherers).max(1);
        self.limit.unwrap_or(0).max(least).min(share)
    }

    /// A batch has left, perhaps not with all calls.
    pub fn on_batch(&mut self, now: Time, is_short: bool) {
        self.is_adjusted = false;
        self.short_since = is_short.then(|| self.short_since.unwrap_or(now));
    }

    /// Takes an answer, which came while so many calls were `sent`.
    pub fn on_answer(&mut self, sent: usize, is_owner_late: bool) {
        if core::mem::replace(&mut self.is_adjusted, true) {
            return;
        }
        self.limit = match self.limit {
            limit if is_owner_late => Some((sent.min(limit.unwrap_or(sent)) * 2 / 3).max(1)),
            limit if self.short_since.is_some() => {
                Some((limit.unwrap_or(0).max(sent) * 5 / 4 + 2).min(MOST_CALLS))
            }
            limit => limit,
        };
    }

    /// Whether the role is asked for more than it can serve, and has been for long.
    pub fn is_past_capacity(&self, now: Time) -> bool {
        self.limit.is_some() && self.short_since.is_some_and(|since| now - since >= LONGEST_QUEUE)
    }

    /// How long a call may wait for room.
    pub fn longest_wait(&self, now: Time) -> Duration {
        if self.is_past_capacity(now) { SHORT_QUEUE } else { LONGEST_QUEUE }
    }
}
