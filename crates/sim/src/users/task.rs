//! One stage of a workload at one site, as a source of operations for any client.

use super::mailbox::Bell;
use super::{User, Verdict};
use crate::world::{NEVER, panics};
use selvedge_scenario::Source;
use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::{OpId, Time};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

/// Simulated time stands still while a task wakes itself, so it may do that only so often in a row.
const MOST_POLLS: u32 = 1_000_000;

pub type Code = Pin<Box<dyn Future<Output = Verdict> + Send>>;

/// A workload's code while it runs. It has no IO and no clock of its own.
pub struct Task {
    user: User,
    bell: Arc<Bell>,
    code: Option<Code>,
    broken: Option<String>,
    /// What [`User::now`] counts from.
    origin: Time,
    over_at: Time,
    /// How many of its requests have succeeded.
    pub ok: u64,
    /// How many have failed.
    pub failed: u64,
}

impl Task {
    pub(super) fn new(user: User, code: Code, origin: Time) -> Task {
        let (bell, code, over_at) = (Bell::new(), Some(code), Time::NEVER);
        Task { user, bell, code, broken: None, origin, over_at, ok: 0, failed: 0 }
    }

    /// Makes [`User::is_over`] true from `at` on.
    pub fn end_load(&mut self, at: Time) {
        self.over_at = at;
    }

    /// The error or the panic with which it has ended.
    pub fn take_broken(&mut self) -> Option<String> {
        self.broken.take()
    }

    fn advance(&mut self, now: Time) {
        let Some(code) = &mut self.code else { return };
        self.user.mailbox().advance(now.0.saturating_sub(self.origin.0), now >= self.over_at);
        if let Poll::Ready(verdict) = poll_while_woken(code, &self.bell) {
            (self.code, self.broken) = (None, verdict.err());
        }
    }
}

impl Source for Task {
    fn poll(&mut self, now: Time) -> Option<(OpId, Operation)> {
        self.advance(now);
        self.user.mailbox().requests.pop_front().map(|(number, it)| (OpId(number), it))
    }

    fn finish(&mut self, _: Time, op: OpId, outcome: Outcome) {
        *(if outcome.is_ok() { &mut self.ok } else { &mut self.failed }) += 1;
        self.user.mailbox().finish(op.0, outcome);
    }

    fn deadline(&self) -> Time {
        let wakes = if self.is_done() { NEVER } else { self.user.mailbox().wake_at() };
        Time(wakes.saturating_add(self.origin.0))
    }

    fn is_done(&self) -> bool {
        self.code.is_none()
    }
}

fn poll_while_woken(code: &mut Code, bell: &Arc<Bell>) -> Poll<Verdict> {
    for _ in 0..MOST_POLLS {
        if !bell.has_rung() {
            return Poll::Pending;
        }
        let waker = Waker::from(bell.clone());
        let polled = panics::catch(|| code.as_mut().poll(&mut Context::from_waker(&waker)));
        if let Poll::Ready(verdict) = polled? {
            return Poll::Ready(verdict);
        }
    }
    Poll::Ready(Err("a workload keeps yielding; use `User::sleep` to let time pass".into()))
}
