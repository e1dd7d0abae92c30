//! How much a turn may write, and how far a role may grow.

use super::layout::{self, Ledger, Space};
use super::pressure::Cause;
use super::replay::Event;
use super::undo::Stop;
use crate::api::error::within;
use crate::api::flow::Waiter;
use crate::{Context, Error, State, StateKey, limits};
use alloc::format;
use selvedge_types::{Bytes, MAX_CHUNK_BYTES};

/// An async method that has passed a limit on its turn gets this part of it again, to undo its steps.
const RESERVE_PART: usize = 16;

/// What a turn of an async call that is under way may add to a full role, so that it can end.
pub(crate) const GROWTH_UNDER_WAY: u64 = 4096;

/// What remembering a call may add to a role that can't grow, if its method has made it smaller.
pub(crate) const GROWTH_AFTER_SHRINKING: u64 = 1024;

/// A call whose journal has more than this may be what fills its role, and so wait for itself.
pub(crate) const LARGE_JOURNAL: usize = 64 << 10;

/// One with this much may be what keeps the roles that it calls from growing, too.
const HUGE_JOURNAL: usize = 2 * MAX_CHUNK_BYTES;

/// A call's other effects are looked for among so many on each side of one.
const NEIGHBOURS: u64 = 256;

/// How such a call waits for an effect.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Awaited {
    /// It may be what undoes the call's work.
    Alone,
    /// It is one of three or more, or the call is huge, or it goes on although it was refused twice.
    Refusably,
}

/// `None` if no call with a large journal waits for `effect`.
pub(crate) fn awaited_by_large_call(state: &State, effect: u64) -> Option<Awaited> {
    let key = |effect| StateKey::from_slice(&Space::Waiters.key(&[effect], &[]));
    let flow_of = |it: &Bytes| layout::decode(it).map(|it: Waiter| it.flow);
    let flow = state.get(&key(effect)).and_then(flow_of)?;
    let [first, end] =
        [0, u64::MAX].map(|at| StateKey::from_slice(&Space::Flows.key(&[flow, at], &[])));
    let journal = || state.range(first.clone()..end.clone()).map(|(_, entry)| entry);
    let bytes = Some(journal().map(Bytes::len).sum::<usize>()).filter(|it| *it > LARGE_JOURNAL)?;
    let near = key(effect.saturating_sub(NEIGHBOURS))..key(effect.saturating_add(NEIGHBOURS));
    let mut open = state.range(near).filter(|(_, it)| flow_of(it) == Some(flow));
    let mut refusals = journal().filter(|entry| {
        matches!(layout::unpack::<Event>(entry), Some((_, Err(Error::TooLarge(_)))))
    });
    let is_refusable = bytes > HUGE_JOURNAL || open.nth(2).is_some() || refusals.nth(1).is_some();
    Some(if is_refusable { Awaited::Refusably } else { Awaited::Alone })
}

/// The result that a turn brings an async call.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Brought {
    /// None, or a chunk.
    #[default]
    Other,
    /// The large reply of a read, which can be turned down.
    Page,
    /// A result of this size that the call must take.
    Reply(usize),
}

/// What an async call's turn adds to the limits, and takes from them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Allowance {
    /// What the journal has from earlier turns, if there were any.
    pub held: Option<usize>,
    /// What the turn has yet to write of the call's own records.
    pub unwritten: usize,
    /// Whether a step has been told that it passes a limit.
    pub has_passed: bool,
    pub brought: Brought,
    /// Whether the call has been told that there is no room for another such reply.
    pub is_cut_short: bool,
    /// What the turn has written for a reply that it [must take](Self::must_take_reply).
    pub forced: u64,
}

impl Allowance {
    fn reply_bytes(self) -> u64 {
        if let Brought::Reply(bytes) = self.brought { bytes as u64 } else { 0 }
    }

    /// Whether the reply is recorded even if there is no room, with the errors and the small steps
    /// that follow. Parking it would take as much, and the call may hold the room that it waits for.
    pub(crate) fn must_take_reply(self) -> bool {
        self.reply_bytes() > 0 && !self.waits_for_room()
    }

    pub(crate) fn waits_for_room(self) -> bool {
        self.held.is_none_or(|held| held <= LARGE_JOURNAL)
    }
}

impl Context<'_> {
    /// Lets this turn add a little to a role that can't grow. It is for the catalog of datasets, whose
    /// steps free the space that is short, and leave nothing behind.
    #[doc(hidden)]
    pub fn use_reserve(&mut self) {
        self.uses_reserve = true;
    }

    pub(crate) fn check_turn(&self) -> Result<(), Stop> {
        let Allowance { unwritten, has_passed, .. } = self.allowance;
        let allowed = |limit: usize| limit + usize::from(has_passed) * limit / RESERVE_PART;
        within("what the turn writes", self.store.bytes() + unwritten, allowed(limits::TURN_BYTES))
            .map_err(Stop::TooLarge)?;
        // Only the lower half of an effect's number counts.
        let posted = (self.ledger.effects_posted - self.before.effects_posted) as u32;
        if posted as usize > allowed(limits::EFFECTS_PER_TURN as usize) {
            let what = "messages and effects in one turn";
            return Err(Stop::TooLarge(too_many(limits::EFFECTS_PER_TURN, what)));
        }
        Ok(())
    }

    /// `start` is the ledger as it was before the work that is judged.
    pub(crate) fn check_room(&self, start: &Ledger) -> Result<(), Stop> {
        // Nothing would try these again, and a role that can't migrate can't shrink either.
        if matches!(self.cause, Cause::Start | Cause::Migration) {
            return Ok(());
        }
        if self.ledger.timers > limits::TIMERS.max(start.timers).max(self.before.timers) {
            return Err(Stop::Full(too_many(limits::TIMERS, "timers in one role")));
        }
        let must_go_on = self.allowance.held.is_some() || self.uses_reserve;
        let least = if must_go_on { GROWTH_UNDER_WAY + self.allowance.forced } else { 0 };
        let outgrows = |room: u64| {
            self.store.bytes() as u64 > room.max(least) && self.store.growth() > room.max(least)
        };
        if outgrows(limits::STATE_BYTES.saturating_sub(self.env.state_bytes)) {
            return Err(Stop::Full(too_many(limits::STATE_BYTES, "bytes of state in one role")));
        }
        // A peer refuses calls and messages itself, and names the holder that is short.
        if !self.machine.has_memory && self.cause == Cause::Itself && outgrows(0) {
            return Err(Stop::Full(no_room()));
        }
        Ok(())
    }

    /// Stops a call that fills the memory with replies from asking for more. Whoever it asked could
    /// wait for the room that only this call's end frees. It may still undo its work.
    pub(crate) fn check_room_for_reply(&mut self) -> Result<(), Error> {
        let allowance = self.allowance;
        let is_filling = allowance.reply_bytes() > GROWTH_UNDER_WAY && !allowance.waits_for_room();
        if self.machine.has_memory || !is_filling || allowance.is_cut_short {
            return Ok(());
        }
        self.allowance.is_cut_short = true;
        Err(no_room())
    }
}

pub(crate) fn no_room() -> Error {
    Error::TooLarge("the role can't grow, since a holder's memory budget or disk is used up".into())
}

pub(crate) fn too_many(limit: u64, what: &str) -> Error {
    Error::TooLarge(format!("the limit is {limit} {what}"))
}
