//! Suspending and deleting a role, and setting aside a method that ran away.
//!
//! Each is a turn like any other, so it commits on a quorum and no older copy can undo it. A
//! deleted role keeps what fences it: the numbers of its effects and messages, and its senders'.

use super::layout::{self, Ledger, Space};
use super::overlay::Direction;
use super::turn::Runner;
use super::undo::{BUSY, guarded};
use crate::incident::{Class, Fault};
use crate::{Context, Error, Result, State};
use alloc::{format, string::String, vec::Vec};
use selvedge_types::operation::{Invocation, Operation, Runaway};
use selvedge_types::request::Refusal;
use selvedge_types::{Bytes, RoleId, SmolStr};
use serde::{Deserialize, Serialize};

/// How many entries one turn of a deletion removes.
const SWEEP: usize = 256;
/// How many earlier reports a role tells from new ones. No peer keeps more.
const RUNAWAYS_KEPT: usize = 256;

/// What an operator may do to a role. Each is a built-in method, whose name no kind can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    /// Runs none of its code from now on.
    Suspend,
    /// Ends a suspension, and brings back the methods that were set aside.
    Resume,
    /// Removes its value, maps, timers and async calls.
    Delete,
    /// Drops the message that it has put off from the sender that the argument's `from` names.
    Discard,
    /// Drops the failed turns that it keeps.
    Forget,
    /// Only reads: gives what [`show`](crate::inspect::show) does.
    Show,
}

impl Control {
    /// The built-in method.
    pub fn method(self) -> &'static str {
        match self {
            Control::Suspend => "$suspend",
            Control::Resume => "$resume",
            Control::Delete => "$delete",
            Control::Discard => "$discard",
            Control::Forget => "$forget",
            Control::Show => "$show",
        }
    }

    /// What calling `method` would do, if it is built in.
    pub fn named(method: &str) -> Option<Control> {
        method.starts_with('$').then_some(())?;
        [
            Control::Suspend,
            Control::Resume,
            Control::Delete,
            Control::Discard,
            Control::Forget,
            Control::Show,
        ]
        .into_iter()
        .find(|control| control.method() == method)
    }

    /// The call that does it to `role`.
    pub fn operation(self, role: RoleId) -> Operation {
        let invocation = Invocation { role, method: self.method().into(), args: Bytes::new() };
        Operation::Call { invocation, key: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Deletion {
    /// Its entries are being removed, with the remembered calls stamped before this time.
    Sweeping(u64),
    Done,
}

/// What has been done to a role. Most roles have no such record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lifecycle {
    is_suspended: bool,
    /// Each method, and why.
    set_aside: Vec<(SmolStr, String)>,
    /// The last report that was acted on, so that it does not undo a resumption.
    runaway: u64,
    deletion: Option<Deletion>,
    /// Those that were acted on before it. They follow the record, if there are any.
    #[serde(skip)]
    earlier_runaways: Vec<u64>,
    /// Why the owner's build can't take `on_start`. It follows those, if that is so.
    #[serde(skip)]
    unstarted: Option<String>,
}

impl Lifecycle {
    /// Reads it from a role's state.
    pub fn of(state: &State) -> Lifecycle {
        let record =
            state.iter().nth_back(1).filter(|(key, _)| &key[..] == Space::Lifecycle.prefix());
        let record = record.and_then(|(_, record)| postcard::take_from_bytes(record).ok());
        let (lifecycle, rest) = record.unwrap_or_default();
        let (earlier_runaways, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        Lifecycle { earlier_runaways, unstarted: layout::decode(rest), ..lifecycle }
    }

    /// Whether it was deleted, and no call has created it again.
    pub fn is_deleted(&self) -> bool {
        self.deletion.is_some()
    }

    /// Whether an operator has suspended it.
    pub fn is_suspended(&self) -> bool {
        self.is_suspended
    }

    /// The methods that are set aside, and why.
    pub fn set_aside(&self) -> &[(SmolStr, String)] {
        &self.set_aside
    }

    /// Whether none of its code may run.
    pub(crate) fn is_halted(&self) -> bool {
        self.is_suspended || self.unstarted.is_some()
    }

    pub(crate) fn is_sweeping(&self) -> bool {
        matches!(self.deletion, Some(Deletion::Sweeping(_)))
    }
}

/// Whether a role with this state has nothing to do until it is called.
pub fn is_idle(state: &State) -> bool {
    let (ledger, lifecycle) = (Ledger::of(state), Lifecycle::of(state));
    ledger.effects_waiting == 0
        && (ledger.timers == 0 || lifecycle.is_suspended)
        && !lifecycle.is_sweeping()
}

/// Whether a role with this state has had an owner, and nothing else has ever happened to it.
pub fn is_unused(state: &State) -> bool {
    let ledger = Ledger::of(state);
    state.len() == 1
        && ledger == Ledger { format: layout::FORMAT, version: ledger.version, ..Ledger::default() }
}

impl Context<'_> {
    /// Says why `method` may not run, if it may not.
    pub(crate) fn may_run(&self, method: &str) -> Result {
        let (role, lifecycle) = (self.env.role, &self.lifecycle);
        if let Some(why) = lifecycle.unstarted.as_ref().filter(|_| !lifecycle.is_suspended) {
            return Err(Error::Suspended(format!("{role} waits for its `on_start`: {why}")));
        }
        let why = match lifecycle.set_aside.iter().find(|(name, _)| name == method) {
            _ if lifecycle.is_suspended => format!("{role} is suspended"),
            Some((_, cause)) => format!("the method {method:?} of {role} is set aside: {cause}"),
            None => return Ok(()),
        };
        Err(Error::Suspended(format!("{why}; an operator can resume the role")))
    }

    /// The same for a call or a message, whose sender may try again.
    pub(crate) fn may_take(&self, method: &str) -> Result<(), Refusal> {
        self.may_run(method).map_err(|why| Refusal::NeedsOperator(format!("{why}")))?;
        if self.lifecycle.is_sweeping() { Err(BUSY) } else { Ok(()) }
    }

    /// Halts the role until its next start, or ends that.
    pub(crate) fn note_unstarted(&mut self, why: Option<String>) {
        if self.lifecycle.unstarted != why {
            self.lifecycle.unstarted = why;
            self.save_lifecycle();
        }
    }

    fn save_lifecycle(&mut self) {
        let (key, it) = (Bytes::from_static(Space::Lifecycle.prefix()), &self.lifecycle);
        let record = match &it.unstarted {
            _ if *it == Lifecycle::default() => return self.store.remove(key),
            Some(why) => layout::encode(&(it, &it.earlier_runaways, why)),
            None if it.earlier_runaways.is_empty() => layout::encode(it),
            None => layout::encode(&(it, &it.earlier_runaways)),
        };
        self.store.set(key, record);
    }

    fn first_keys(&self, space: Space) -> Vec<Bytes> {
        let keys = self.store.scan(space.span(), Direction::Up).take(SWEEP);
        keys.map(|(key, _)| Bytes::copy_from_slice(key)).collect()
    }
}

impl Runner<'_> {
    /// `stamp` is that of the call that asks for it.
    pub(crate) fn control(&mut self, control: Control, args: &[u8], stamp: u64) -> Result {
        let before = self.cx.lifecycle.clone();
        let (set_aside, unstarted) = Default::default();
        let resumed = Lifecycle { is_suspended: false, set_aside, unstarted, ..before.clone() };
        self.cx.lifecycle = match control {
            Control::Suspend => Lifecycle { is_suspended: true, ..before.clone() },
            Control::Resume => resumed,
            Control::Delete => Lifecycle { deletion: Some(Deletion::Sweeping(stamp)), ..resumed },
            Control::Discard => return self.discard(args),
            Control::Forget => {
                let keys = self.cx.first_keys(Space::Incidents);
                keys.into_iter().for_each(|key| self.cx.store.remove(key));
                return Ok(());
            }
            Control::Show => return Err(crate::reject(Refusal::AskAsQuery)),
        };
        self.cx.save_lifecycle();
        // It may have got an owner, or a new build, meanwhile.
        if control == Control::Resume && self.cx.lifecycle != before {
            self.turn.mark = Some("role-resumed");
            self.start();
        }
        Ok(())
    }

    pub(crate) fn set_aside(&mut self, runaway: &Runaway) {
        let lifecycle = &mut self.cx.lifecycle;
        let earlier = &mut lifecycle.earlier_runaways;
        if lifecycle.runaway != runaway.id && !earlier.contains(&runaway.id) {
            let last = core::mem::replace(&mut lifecycle.runaway, runaway.id);
            earlier.extend((last != 0).then_some(last));
            earlier.drain(..earlier.len().saturating_sub(RUNAWAYS_KEPT));
            lifecycle.set_aside.retain(|(method, _)| *method != runaway.method);
            lifecycle.set_aside.push((runaway.method.clone(), runaway.cause.clone()));
            let fault = Fault::new(&runaway.method, Class::SetAside, &runaway.cause);
            self.turn.fault = Some(fault.into());
            self.turn.warning = self.cx.may_run(&runaway.method).err().map(|why| format!("{why}"));
            self.cx.save_lifecycle();
        }
    }

    /// Says why the role refuses its calls, or those of some methods, until an operator acts.
    pub(crate) fn obstacle(&mut self) -> Result<(), String> {
        let (role, kind) = (self.cx.env.role, self.kind);
        let method = self.cx.lifecycle.set_aside.first().map_or("", |(method, _)| method);
        self.cx.may_run(method).map_err(|why| format!("{why}"))?;
        if self.cx.lifecycle.is_deleted() {
            return Ok(());
        }
        kind.check_version(&self.cx)?;
        let read = guarded(self.guard, role, "on_start", || (kind.check_value)(&self.cx));
        self.cx.stop.take();
        read.flatten().map_err(|why| format!("this build can't read {role}: {why}"))
    }

    pub(crate) fn retire(&mut self) {
        if is_unused(self.cx.store.base) {
            self.cx.lifecycle.deletion = Some(Deletion::Done);
            self.cx.save_lifecycle();
        }
    }

    /// Creates the role again, if it was deleted.
    pub(crate) fn revive(&mut self) {
        if self.cx.lifecycle.deletion.take_if(|it| *it == Deletion::Done).is_some() {
            self.turn.mark = Some("role-created-again");
            self.cx.save_lifecycle();
            self.start();
        }
    }

    /// Removes some of what a deleted role had.
    pub(crate) fn sweep(&mut self) {
        let Some(Deletion::Sweeping(before)) = self.cx.lifecycle.deletion else { return };
        if self.abort_flow() {
            return;
        }
        let cx = &mut self.cx;
        let timers = cx.first_keys(Space::TimerNames);
        timers.iter().for_each(|key| _ = cx.disarm(&key[Space::TimerNames.prefix().len()..]));
        let mut is_done = timers.len() < SWEEP && !cx.forget_sessions_before(before, SWEEP);
        is_done &= cx.release_replies(SWEEP);
        for space in [
            Space::Waiters,
            Space::Value,
            Space::Maps,
            Space::Limits,
            Space::Attempts,
            Space::Incidents,
        ] {
            let keys = cx.first_keys(space);
            is_done &= keys.len() < SWEEP;
            if !(matches!(space, Space::Maps) && cx.env.probe.bug("deletion-leaves-maps")) {
                keys.into_iter().for_each(|key| cx.store.remove(key));
            }
        }
        if is_done {
            cx.lifecycle.deletion = Some(Deletion::Done);
            cx.save_lifecycle();
            cx.expire_after_deletion();
            cx.remind_after_deletion();
            self.turn.mark = Some("role-deleted");
            self.stamp();
        }
    }
}
