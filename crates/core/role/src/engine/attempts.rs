//! Tries a one-off timer again whose async method fails, unless that could do anything twice.
//!
//! A call is tied to its timer only while none of its steps has written. The tie says how much of
//! the journal that is known of. One that was stored under rules 2 also names its owner's generation,
//! and lasts only as long.

use super::layout::{self, Space};
use super::replay::{Entry, Event};
use super::timers::{Action, Timer};
use super::undo::Stop;
use crate::api::role::Handler;
use crate::{Context, Error};
use alloc::vec::Vec;
use selvedge_types::operation::Invocation;
use selvedge_types::{Bytes, Generation};
use serde::{Deserialize, Serialize};

/// What one run of an async method, from its top, shows of the traces that the call leaves.
#[derive(Default)]
pub(crate) struct Traces {
    /// Whether a step has succeeded, in any turn.
    pub has_stepped: bool,
    /// Whether a step has written in this turn.
    pub has_written: bool,
    /// Whether it has begun to store a chunk, or to make or drop a pin.
    pub has_stored: bool,
    /// The operations that must not be done twice, and whether an error shows that one was undone.
    deeds: Vec<(u32, bool)>,
}

impl Traces {
    /// Sleeps, reads, and whatever is done to chunks and pins can be repeated.
    pub(crate) fn note_operation(&mut self, cx: &Context, what: &[&str], operation: u32) {
        let is_atomic = match what {
            ["call", role, method] => match cx.registry.handler_of(role, method) {
                Some(Handler::Read(_)) => return,
                handler => matches!(handler, Some(Handler::Write(_))),
            },
            ["outside", ..] => false,
            ["put" | "create-pin" | "drop-pin"] => return self.has_stored = true,
            _ => return,
        };
        self.deeds.push((operation, is_atomic));
    }

    /// Whether another role or a resource may have acted for the call.
    pub(crate) fn has_acted(&self, journal: &[Entry]) -> bool {
        let has_failed = |operation| {
            journal
                .iter()
                .any(|(event, result)| *event == Event::Ended(operation) && result.is_err())
        };
        self.deeds.iter().any(|&(operation, is_atomic)| !is_atomic || !has_failed(operation))
    }
}

/// How an async call's turn has left it.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    pub flow: u64,
    pub entries: usize,
    pub has_written: bool,
    pub has_acted: bool,
}

#[derive(Serialize, Deserialize)]
struct Tie {
    timer: Bytes,
    failures: u32,
    entries: usize,
}

fn tie_of(flow: u64) -> Bytes {
    Space::Attempts.key(&[flow], &[])
}

/// Has the number of the call that the timer began. No call has the number 0.
fn attempt_of(timer: &[u8]) -> Bytes {
    Space::Attempts.key(&[0], timer)
}

impl Context<'_> {
    /// The timer `name` has begun a call that goes on.
    pub(crate) fn tie(&mut self, name: &[u8], failures: u32, call: Standing) {
        if !call.has_written {
            self.untie(name);
            let tie = Tie { timer: Bytes::copy_from_slice(name), failures, entries: call.entries };
            self.store.set(tie_of(call.flow), layout::encode(&tie));
            self.store.set(attempt_of(name), layout::encode(&call.flow));
        }
    }

    /// The timer is set anew or cancelled, so it is not tried again.
    pub(crate) fn untie(&mut self, name: &[u8]) {
        if let Some(flow) = self.store.take(&attempt_of(name)).and_then(|it| self.decode(&it)) {
            self.store.remove(tie_of(flow));
        }
    }

    /// The timer is cancelled. In its call's first turn it has no tie yet, but the step must write.
    pub(crate) fn silence(&mut self, name: &[u8]) {
        if self.ringing.as_deref() == Some(name) {
            self.untie(name);
            self.store.remove(attempt_of(name));
        }
    }

    /// A call whose journal had `before` entries has taken a turn, and goes on.
    pub(crate) fn keep_tie(&mut self, before: usize, call: Standing) {
        if let Some(tie) = self.take_tie(before, call.flow) {
            self.tie(&tie.timer, tie.failures, call);
        }
    }

    /// The same if it has ended, with `failure` if any.
    pub(crate) fn end_tie(
        &mut self,
        before: usize,
        call: Standing,
        failure: Option<(Invocation, &Error)>,
    ) {
        if let Some((tie, (again, error))) = self.take_tie(before, call.flow).zip(failure)
            && !(call.has_written || call.has_acted)
            && self.due(&tie.timer).is_none()
        {
            let timer = Timer { action: Action::Once(again), failures: tie.failures };
            self.retry(&tie.timer, timer, &Stop::Failed(error.clone()));
        }
    }

    fn take_tie(&mut self, entries: usize, flow: u64) -> Option<Tie> {
        let record = self.store.get(&tie_of(flow))?;
        let tie: Tie = self.decode(record)?;
        let owner = layout::decode::<(Tie, Generation)>(record).map(|it| it.1);
        self.untie(&tie.timer);
        (tie.entries == entries && owner.is_none_or(|it| it == self.env.generation)).then_some(tie)
    }
}
