//! What passes between a workload's task and its site.

use crate::world::{MILLISECOND, NEVER, Nanos};
use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::{Rng, Table};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Wake, Waker};

/// A task that has more failures than this within `BURST` is retrying without a pause.
const MOST_FAILURES: u32 = 100;
const BURST: Nanos = 10 * MILLISECOND;

pub struct Mailbox {
    pub site: u32,
    pub now: Nanos,
    pub over: bool,
    pub rng: Rng,
    pub requests: VecDeque<(u64, Operation)>,
    /// Numbers requests and sleeps.
    count: u64,
    /// When the latest burst of failures began, and how many it has had.
    burst_at: Nanos,
    failures: u32,
    /// What `count` was at the last of them.
    counted: u64,
    outcomes: Table<u64, Outcome>,
    waiters: Table<u64, Waker>,
    sleepers: BTreeMap<(Nanos, u64), Waker>,
}

impl Mailbox {
    pub fn new(site: u32, rng: Rng) -> Mailbox {
        let (requests, outcomes, waiters, sleepers, burst_at, failures, counted) =
            Default::default();
        Mailbox {
            site,
            now: 0,
            over: false,
            rng,
            requests,
            count: 0,
            burst_at,
            failures,
            counted,
            outcomes,
            waiters,
            sleepers,
        }
    }

    pub fn next_number(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    pub fn poll_outcome(&mut self, number: u64, waker: &Waker) -> Poll<Outcome> {
        if let Some(outcome) = self.outcomes.remove(&number) {
            return Poll::Ready(outcome);
        }
        self.waiters.insert(number, waker.clone());
        Poll::Pending
    }

    pub fn finish(&mut self, number: u64, outcome: Outcome) {
        self.outcomes.insert(number, outcome);
        self.waiters.remove(&number).into_iter().for_each(Waker::wake);
    }

    /// Counts a request's failure, and says whether they come as from a loop that never sleeps.
    pub fn is_spinning(&mut self, number: u64) -> bool {
        if self.now >= self.burst_at + BURST {
            (self.burst_at, self.failures) = (self.now, 0);
        }
        // Requests that were under way together count as one.
        if number > self.counted {
            (self.counted, self.failures) = (self.count, self.failures + 1);
        }
        self.failures > MOST_FAILURES
    }

    pub fn poll_sleep(&mut self, end: Nanos, number: u64, waker: &Waker) -> Poll<()> {
        if self.now >= end {
            return Poll::Ready(());
        }
        self.sleepers.insert((end, number), waker.clone());
        Poll::Pending
    }

    /// Sets the time, and wakes the sleeps that have ended.
    pub fn advance(&mut self, now: Nanos, is_over: bool) {
        (self.now, self.over) = (now, is_over);
        while let Some(sleeper) = self.sleepers.first_entry().filter(|first| first.key().0 <= now) {
            sleeper.remove().wake();
        }
    }

    /// The end of the earliest sleep.
    pub fn wake_at(&self) -> Nanos {
        self.sleepers.keys().next().map_or(NEVER, |(end, _)| *end)
    }
}

/// Says that a task must be polled. It starts out rung.
pub struct Bell(AtomicBool);

impl Bell {
    pub fn new() -> Arc<Bell> {
        Arc::new(Bell(AtomicBool::new(true)))
    }

    /// Whether it has rung since this was last asked.
    pub fn has_rung(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}
