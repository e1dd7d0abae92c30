//! An operator's way to end one async call, or to drop one outside effect.

use super::layout::Space;
use super::overlay::Direction;
use super::turn::Runner;
use crate::api::flow::Waiter;
use crate::api::json;
use crate::{Context, Effect, Result, reject};
use alloc::vec::Vec;

impl Runner<'_> {
    pub(crate) fn cancel(&mut self, args: &[u8]) -> Result {
        #[crate::stored(crate = crate)]
        struct Arguments {
            call: Option<u64>,
            effect: Option<u64>,
        }
        let Arguments { call, effect, .. } = json::decode_arguments(args, json::Party::Outsider)?;
        match (call, effect) {
            (Some(call), None) => self.cancel_call(call),
            (None, Some(effect)) => self.cancel_effect(effect),
            _ => Err(reject("name either a call or an effect")),
        }
    }

    fn cancel_call(&mut self, call: u64) -> Result {
        if !self.cancel_flow(call, reject("an operator has cancelled the call")) {
            return Err(reject(format_args!("{} has no call {call} under way", self.cx.env.role)));
        }
        for effect in self.cx.effects_of(call) {
            self.cx.store.remove(Space::Waiters.key(&[effect], &[]));
            // A receiver counts its messages, and the role may already count on a change of a pin.
            if self.cx.effect(effect).is_some_and(|it| {
                !matches!(it, Effect::Message { .. } | Effect::CreatePin(_) | Effect::DropPin(_))
            }) {
                self.withdraw(effect);
            }
        }
        Ok(())
    }

    fn cancel_effect(&mut self, effect: u64) -> Result {
        let (cx, key) = (&mut self.cx, Space::Waiters.key(&[effect], &[]));
        let Some(Effect::Outside { .. } | Effect::OutsideWithoutOrigin { .. }) = cx.effect(effect)
        else {
            return Err(reject(format_args!("{} has no outside effect {effect}", cx.env.role)));
        };
        // The method would take an error to mean that the effect was not applied, and it may be.
        if let Some(Waiter { flow, .. }) = cx.store.get(&key).and_then(|it| cx.decode(it))
            && cx.store.get(&Space::Flows.key(&[flow], &[])).is_some()
        {
            return Err(reject(format_args!("call {flow} awaits that effect, so cancel the call")));
        }
        cx.store.take(&key);
        self.withdraw(effect);
        Ok(())
    }

    fn withdraw(&mut self, effect: u64) {
        self.cx.store.remove(Space::Outbox.key(&[effect], &[]));
        self.cx.ledger.effects_waiting = self.cx.one_less(self.cx.ledger.effects_waiting);
        self.turn.withdrawn.push(effect);
    }
}

impl Context<'_> {
    fn effect(&self, number: u64) -> Option<Effect> {
        self.decode(self.store.get(&Space::Outbox.key(&[number], &[]))?)
    }

    /// The effects that a call awaits, in order.
    fn effects_of(&self, call: u64) -> Vec<u64> {
        (self.store.scan(Space::Waiters.span(), Direction::Up))
            .filter(|(_, waiter)| self.decode::<Waiter>(waiter).is_some_and(|it| it.flow == call))
            .filter_map(|(key, _)| Some(Space::Waiters.split(key)?.0))
            .collect()
    }
}
