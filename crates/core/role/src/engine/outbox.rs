//! Effects that wait to be done, and what happens when they are.

use super::kept_replies;
use super::layout::{self, Space};
use super::messages::Subject;
use super::room::LARGE_JOURNAL;
use super::turn::Runner;
use super::undo::Stop;
use crate::api::error::{shorten, within};
use crate::api::flow::Waiter;
use crate::{Context, Effect, Result, State, limits};
use core::ops::Bound;
use selvedge_types::operation::Invocation;
use selvedge_types::{Bytes, Generation, Hash, Incarnation};

/// The unfinished effects whose numbers are above `after`, in order. No number is 0.
///
/// It ends at one that can't be read, which a later one must not overtake. The first turn reports it.
pub fn outbox(state: &State, after: u64) -> impl Iterator<Item = (u64, Effect)> + '_ {
    let start = Space::Outbox.key(&[after], &[]);
    state
        .range::<[u8], _>((Bound::Excluded(&start[..]), Bound::Unbounded))
        .map_while(|(key, effect)| Some((Space::Outbox.split(key)?.0, effect)))
        .map_while(|(number, effect)| Some((number, layout::decode(effect)?)))
}

/// Names the maker of outside effects. No restore brings a process back, and within one generation
/// it forgets no turn, so no origin gives two effects one number, or skips one that may yet be sent.
fn origin(process: Incarnation, generation: Generation) -> u64 {
    process.0.wrapping_add(generation.0) % i64::MAX as u64 + 1
}

impl Context<'_> {
    /// Adds an effect, and gives its number. A role that is far behind has its turn put off.
    pub(crate) fn post(&mut self, effect: &Effect) -> u64 {
        if !self.has_room_for_effect() {
            self.halt(Stop::Busy);
        }
        self.post_regardless(effect)
    }

    pub(crate) fn post_regardless(&mut self, effect: &Effect) -> u64 {
        let number = self.number_after(self.ledger.effects_posted);
        self.assert(number > self.ledger.effects_posted, "no number is used twice");
        self.ledger.effects_posted = number;
        self.ledger.effects_waiting += 1;
        self.store.set(Space::Outbox.key(&[number], &[]), layout::encode(effect));
        number
    }

    pub(crate) fn post_message(&mut self, mut to: Invocation, subject: Subject) -> u64 {
        to.method = subject.write(self.number_after(self.ledger.effects_posted), &to.method);
        let message = self.message(to);
        self.post(&message)
    }

    pub(crate) fn post_outside(&mut self, resource: &str, payload: Bytes) -> u64 {
        self.require(within("the resource's name", resource.len(), limits::KEY_BYTES));
        self.note_exported();
        let seq = self.next_seq(1, resource);
        let origin = origin(self.machine.process, self.env.generation);
        self.post(&Effect::Outside { resource: resource.into(), origin, seq, payload })
    }

    /// Numbers a message, which the caller must then post.
    pub(crate) fn message(&mut self, invocation: Invocation) -> Effect {
        Effect::Message { seq: self.next_seq(0, invocation.role.as_str()), invocation }
    }

    pub(crate) fn wait_for(&mut self, effect: u64, waiter: Waiter) {
        self.store.set(Space::Waiters.key(&[effect], &[]), layout::encode(&waiter));
    }

    fn take_waiter(&mut self, effect: u64) -> Option<Waiter> {
        let waiter = self.store.take(&Space::Waiters.key(&[effect], &[]))?;
        self.decode(&waiter)
    }

    /// Roles and resources are counted in separate `class`es, as they may share a name.
    pub(crate) fn last_seq(&self, class: u64, receiver: &str) -> (Bytes, u64) {
        let key = Space::Receivers.key(&[class], receiver.as_bytes());
        let last = self.store.get(&key).and_then(|seq| self.decode(seq));
        (key, last.unwrap_or(0))
    }

    fn next_seq(&mut self, class: u64, receiver: &str) -> u64 {
        let (key, last) = self.last_seq(class, receiver);
        let seq = self.number_after(last);
        self.store.set(key, layout::encode(&seq));
        seq
    }

    /// The lower half of a number counts, and the upper half is the owner's view. So a role that
    /// has lost turns to an operator's order never uses a number that others have seen.
    fn number_after(&self, last: u64) -> u64 {
        let next = last.saturating_add(1);
        next.max(self.env.generation.view().0 << 32 | u64::from(next as u32))
    }
}

impl Runner<'_> {
    pub(crate) fn finish_effect(&mut self, number: u64, result: Result<Bytes>) {
        let Some(effect) = self.cx.store.take(&Space::Outbox.key(&[number], &[])) else { return };
        self.cx.ledger.effects_waiting = self.cx.one_less(self.cx.ledger.effects_waiting);
        let is_empty = result.as_ref().is_ok_and(Bytes::is_empty);
        let is_long = result.as_ref().is_ok_and(|it| it.len() > size_of::<Hash>());
        // An effect that stores a chunk is costly to read, and its result is a hash.
        let effect = (is_empty || is_long).then(|| self.cx.decode(&effect)).flatten();
        let is_outside =
            matches!(effect, Some(Effect::Outside { .. } | Effect::OutsideWithoutOrigin { .. }));
        let is_large = kept_replies::is_large(&result);
        let is_chunk = matches!(effect, Some(Effect::Get(_)));
        let is_page = match &effect {
            // An empty reply is no JSON. It says that the real one will come as a message.
            Some(Effect::Message { invocation, .. }) if is_empty => {
                return self.cx.await_reply(number, &invocation.role);
            }
            Some(Effect::Message { invocation: Invocation { role, method, .. }, .. }) => {
                result.as_ref().is_ok_and(|it| it.len() > LARGE_JOURNAL)
                    && self.cx.is_read(role, method)
            }
            _ => false,
        };
        let fits = |bytes: Bytes| {
            within("the answer", bytes.len(), selvedge_types::MAX_CHUNK_BYTES).map(|()| bytes)
        };
        let result = result.and_then(fits).map_err(shorten);
        match (self.cx.take_waiter(number), result) {
            // The effect was applied, and the method would take an error to mean that it was not.
            (Some(_), Err(error)) if is_outside => {
                self.warn("a resource is asked again", &error);
                self.turn.is_put_off = true;
            }
            (Some(waiter), Ok(chunk)) if is_chunk => self.give_chunk(waiter, chunk),
            (Some(waiter), Ok(page)) if is_page => self.give_page(waiter, page),
            (Some(waiter), result) => self.resume_flow(waiter, result, 0),
            (None, _) => {}
        }
        if let Some(Effect::Message { invocation, seq }) = effect.filter(|_| is_large) {
            self.cx.note_keeper(invocation.role, seq);
        }
    }

    /// Gives an effect's result to the async call that waits for it, if one does.
    pub(crate) fn hand_over(&mut self, effect: u64, result: Result<Bytes>) {
        if let Some(waiter) = self.cx.take_waiter(effect) {
            self.resume_flow(waiter, result, 0);
        }
    }
}
