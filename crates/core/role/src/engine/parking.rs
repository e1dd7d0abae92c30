//! Has a parked async call take its results in the order in which they came.
//!
//! Each result waits in a timer of its own. Only the first one's is ever due.

use super::layout::{self, Space};
use super::overlay::{Direction, Span};
use super::timers::{Action, Timer};
use crate::api::flow::Waiter;
use crate::{Context, Result, State, StateKey};
use alloc::vec::Vec;
use selvedge_types::Bytes;

/// The queues lie under this number, which no call has.
const QUEUES: u64 = u64::MAX;

/// How many calls one start tries at once, and how many bytes of their results it writes for that.
/// The others go on when their own waits end.
const WOKEN_CALLS: usize = 1024;
const WOKEN_BYTES: usize = 1 << 20;

fn queue_of(flow: u64) -> Bytes {
    Space::Attempts.key(&[QUEUES, flow], &[])
}

/// How many async calls of a role with this state are parked.
pub fn parked_calls(state: &State) -> usize {
    let prefix = Space::Attempts.key(&[QUEUES], &[]);
    let queues = state.range(StateKey::from_slice(&prefix)..);
    queues.take_while(|(key, _)| key.starts_with(&prefix)).count()
}

impl Context<'_> {
    /// Whether the call has yet to take a result that came before this one.
    pub(crate) fn would_overtake(&self, waiter: Waiter) -> bool {
        self.queue(waiter.flow).first().is_some_and(|&first| first != waiter.operation)
    }

    /// Keeps a result until those before it have been taken.
    pub(crate) fn park_behind(&mut self, waiter: Waiter, result: Result<Bytes>) {
        self.note_parked(waiter);
        self.arm(&waiter.timer_name(), u64::MAX, &Timer::new(Action::Resume(waiter, result)));
    }

    /// Gives a result its place in the call's queue, unless it has one.
    pub(crate) fn note_parked(&mut self, waiter: Waiter) {
        let mut queue = self.queue(waiter.flow);
        if !queue.contains(&waiter.operation) {
            queue.push(waiter.operation);
            self.store.set(queue_of(waiter.flow), layout::encode(&queue));
        }
    }

    /// The call has taken this result, so the next is due.
    pub(crate) fn unpark(&mut self, Waiter { flow, .. }: Waiter) {
        match &self.queue(flow)[..] {
            queue @ [_, next, ..] => {
                self.store.set(queue_of(flow), layout::encode(&&queue[1..]));
                self.hasten(&Waiter { flow, operation: *next }.timer_name());
            }
            _ => self.forget_parked(flow),
        }
    }

    pub(crate) fn forget_parked(&mut self, flow: u64) {
        self.store.take(&queue_of(flow));
    }

    /// Tries parked calls at once, since this build or owner may be able to run them.
    pub(crate) fn wake_parked(&mut self) {
        let queues = Span::of_prefix(Space::Attempts.key(&[QUEUES], &[]).into());
        let flows = self.store.scan(queues, Direction::Up).filter_map(|(key, _)| key.last_chunk());
        let mut bytes = 0;
        for flow in Vec::from_iter(flows.take(WOKEN_CALLS).map(|it| u64::from_be_bytes(*it))) {
            if let Some(&operation) = self.queue(flow).first().filter(|_| bytes < WOKEN_BYTES) {
                bytes += self.hasten(&Waiter { flow, operation }.timer_name()).unwrap_or(0);
            }
        }
    }

    /// The operations whose results the call has yet to take.
    fn queue(&self, flow: u64) -> Vec<u32> {
        self.store.get(&queue_of(flow)).and_then(|it| self.decode(it)).unwrap_or_default()
    }
}
