//! Lets an operator drop a message of which its receiver's state has no note.
//!
//! A receiver without room can't write one, so its owner remembers the message until it is asked.
//! A role whose kind no peer runs has no owner, so its sender drops the message.

use super::activation::Activation;
use super::outbox::Target;
use super::{Shared, Work};
use alloc::{collections::BTreeMap, format};
use core::ops::Bound;
use selvedge_holder::local_store::LocalStore;
use selvedge_role::{Discard, Input};
use selvedge_types::request::{CallId, Refusal};
use selvedge_types::{Cx, RoleId};

/// One that is crowded out comes back with its sender's next try.
const MOST: usize = 4096;

/// By receiver and sender, the number of the last message that was refused for want of room.
#[derive(Default)]
pub struct TurnedAway(BTreeMap<(RoleId, RoleId), u64>);

impl TurnedAway {
    pub fn note(&mut self, receiver: &RoleId, id: Option<&CallId>) {
        let Some(CallId::Message { from, seq, .. }) = id else { return };
        let pair = (receiver.clone(), from.role.clone());
        self.0.insert(pair.clone(), *seq);
        let later = (Bound::Excluded(pair), Bound::Unbounded);
        if self.0.len() > MOST && self.0.extract_if(later, |_, _| true).next().is_none() {
            self.0.pop_first();
        }
    }
}

impl Activation {
    /// Readies the role for `work`, if that is a discard. Gives the queue that it would shorten.
    pub fn prepare_discard(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        shared: &mut Shared,
        work: &Work,
    ) -> Option<Target> {
        let is_operators = matches!(work.id, Some(CallId::Session { .. } | CallId::Key(_)));
        match Discard::of(&work.invocation).filter(|_| is_operators)? {
            Discard::To(receiver) => Some(Target::Role(receiver)),
            Discard::From(from) => {
                let seq = shared.turned_away.0.remove(&(self.role.clone(), from.clone()))?;
                self.turn(cx, store, shared, Input::TurnedAway { from: &from, seq });
                None
            }
        }
    }

    /// Says why the first message for `target` must stay, if it must. It could be on its way.
    pub fn refuse_to_drop(&self, store: &LocalStore, target: &Target) -> Option<Refusal> {
        match target {
            Target::Role(receiver) if store.view.runs_kind(receiver.kind()) => {
                Some(Refusal::Invalid(format!("a peer runs {receiver}, so call $discard there")))
            }
            _ => (!self.outbox.is_resting(target)).then_some(Refusal::Busy { retry_after_ms: 50 }),
        }
    }
}
