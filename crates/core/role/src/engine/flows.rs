//! The life of an async call: begun, stored at each await, resumed and ended.

use super::layout::{self, Space};
use super::overlay::{Direction, Span};
use super::replay::{self, Entry, Event};
use super::timers::{Action, Timer};
use super::turn::Runner;
use super::undo::{Stop, guarded};
use crate::api::error::shorten;
use crate::api::flow::Waiter;
use crate::api::role::{Begin, Handler};
use crate::{Context, Error, Guard, Result};
use alloc::{format, vec::Vec};
use selvedge_types::request::CallId;
use selvedge_types::{Bytes, RoleId, SmolStr};
use serde::{Deserialize, Serialize};

/// Who gets an async call's result.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Caller {
    Nobody,
    Client(CallId),
    /// A role, and the number of its effect that waits.
    Role(RoleId, u64),
}

#[derive(Serialize, Deserialize)]
struct Header {
    method: SmolStr,
    caller: Caller,
}

/// A call with what it has done so far.
struct Stored {
    id: u64,
    header: Header,
    args: Bytes,
    journal: Vec<Entry>,
    /// How many of the journal's entries are in the state.
    written: usize,
}

impl Runner<'_> {
    /// Takes an async call's first turn. Gives `None` if it has reached an await.
    pub(crate) fn begin_flow(
        &mut self,
        begin: Begin,
        method: &str,
        args: &Bytes,
        caller: Caller,
    ) -> Result<Option<Bytes>, Stop> {
        if !self.cx.has_room_for_flow() {
            return Err(Stop::Busy);
        }
        let id = self.cx.ledger.flows_begun + 1;
        let header = Header { method: method.into(), caller };
        let mut flow = Stored { id, header, args: args.clone(), journal: Vec::new(), written: 0 };
        let guard = self.guard;
        let ended = self.cx.atomically(|cx| {
            cx.ledger.flows_begun = id;
            let ended = flow.advance(cx, begin, guard)?;
            if ended.is_none() {
                cx.ledger.flows_running += 1;
                let header = layout::pack(&flow.header, &Ok(flow.args.clone()));
                cx.store.set(Space::Flows.key(&[id], &[]), header);
            }
            Ok(ended)
        })?;
        if ended.is_some() {
            flow.cancel_sleeps(&mut self.cx);
        }
        Ok(ended.transpose()?)
    }

    /// Gives an async call the result of one of its operations, and runs it to its next await.
    pub(crate) fn resume_flow(&mut self, waiter: Waiter, result: Result<Bytes>, failures: u32) {
        if self.cx.lifecycle.is_deleted() {
            return;
        }
        // A call may end without awaiting everything that it began.
        let Some(mut flow) = Stored::load(&self.cx, waiter.flow) else { return };
        flow.journal.push((Event::Ended(waiter.operation), result.clone()));
        self.note_method(&flow.header.method);
        let guard = self.guard;
        let advanced = self
            .code_of(&flow)
            .map_err(Stop::from)
            .and_then(|begin| self.cx.atomically(|cx| flow.advance(cx, begin, guard)));
        match advanced {
            Ok(None) => {}
            Ok(Some(result)) => self.end_flow(flow, result.map_err(shorten)),
            Err(Stop::Failed(error @ Error::TooLarge(_))) => self.end_flow(flow, Err(error)),
            // Earlier turns have committed, so giving up would leave the work half done. The
            // call waits instead, for room or for a build that can run it.
            Err(stop) => {
                if let Stop::Failed(error) = &stop {
                    self.warn(format_args!("a call of {:?} is stuck", flow.header.method), error);
                }
                self.turn.mark = Some("role-flow-parked");
                let timer = Timer { action: Action::Resume(waiter, result), failures };
                self.cx.retry(&waiter.timer_name(), timer);
            }
        }
    }

    /// Ends one async call of a deleted role, and says whether there was one.
    pub(crate) fn abort_flow(&mut self) -> bool {
        let first = self.cx.store.scan(Space::Flows.span(), Direction::Up).next();
        let id = first.and_then(|(key, _)| Space::Flows.split(key)).map(|(id, _)| id);
        let Some(flow) = id.and_then(|id| Stored::load(&self.cx, id)) else { return false };
        self.end_flow(flow, Err(Error::Rejected(format!("{} was deleted", self.cx.env.role))));
        true
    }

    fn code_of(&self, flow: &Stored) -> Result<Begin> {
        self.kind.check_version(&self.cx).map_err(Error::Crashed)?;
        let method = &flow.header.method;
        self.cx.may_run(method)?;
        let on_start = self.kind.on_start.filter(|_| method == "on_start");
        match on_start.map_or_else(|| self.kind.handler(self.cx.env.role, method, false), Ok)? {
            Handler::Flow(begin) => Ok(begin),
            _ => Err(Error::NoSuchMethod(format!("{method:?} is no longer async"))),
        }
    }

    fn end_flow(&mut self, flow: Stored, result: Result<Bytes>) {
        flow.cancel_sleeps(&mut self.cx);
        self.cx.ledger.flows_running = self.cx.one_less(self.cx.ledger.flows_running);
        self.cx.store.remove(Space::Flows.key(&[flow.id], &[]));
        for index in 0..flow.written {
            self.cx.store.remove(Space::Flows.key(&[flow.id, index as u64], &[]));
        }
        match (flow.header.caller, result) {
            (Caller::Client(id), result) => self.resolve(id, result),
            (Caller::Role(role, effect), result) => self.answer(role, effect, result),
            (Caller::Nobody, Ok(_)) => {}
            (Caller::Nobody, Err(error)) => {
                self.warn(format_args!("a call of {:?} failed", flow.header.method), &error);
            }
        }
    }
}

impl Stored {
    fn load(cx: &Context, id: u64) -> Option<Stored> {
        let span = Span::of_prefix(Space::Flows.key(&[id], &[]).into());
        let mut records = cx.store.scan(span, Direction::Up).map(|(_, record)| record);
        let (header, args) = cx.unpack(records.next()?)?;
        let journal: Vec<Entry> = records.map(|it| cx.unpack(it)).collect::<Option<_>>()?;
        Some(Stored { id, header, args: args.ok()?, written: journal.len(), journal })
    }

    /// Runs the method. Gives its result if it ends, and otherwise stores the new entries.
    fn advance(
        &mut self,
        cx: &mut Context,
        begin: Begin,
        guard: Guard,
    ) -> Result<Option<Result<Bytes>>, Stop> {
        let Stored { id, header, args, journal, written } = self;
        let ended = guarded(guard, cx.env.role, &header.method, || {
            replay::run(cx, *id, journal, begin, args)
        })??;
        if ended.is_none() {
            for (index, (event, result)) in journal.iter().enumerate().skip(*written) {
                cx.store
                    .set(Space::Flows.key(&[*id, index as u64], &[]), layout::pack(event, result));
            }
        }
        Ok(ended)
    }

    fn cancel_sleeps(&self, cx: &mut Context) {
        if cx.ledger.timers > 0 {
            for operation in 0..self.journal.len() as u32 {
                cx.disarm(&Waiter { flow: self.id, operation }.timer_name());
            }
        }
    }
}
