//! Sends a role's committed effects, until their results have committed too.
//!
//! The effects live in the role's replicated state. Each owner reads them back and sends them
//! under its own generation, so one that a stale owner committed but could not deliver isn't lost.

use super::activation::Activation;
use super::{Around, Shared};
use alloc::collections::{BTreeMap, VecDeque};
use selvedge_role::{Effect, Input, State};
use selvedge_types::operation::{Operation, OutsideEffect, RoleError};
use selvedge_types::{Bytes, Cx, Fence, RoleId, SmolStr, Time};

/// How many of a role's chunk operations may run at once.
const CHUNK_QUEUES: u64 = 16;

/// Effects for one target go one at a time, in order.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    Role(RoleId),
    Resource(SmolStr),
    Chunks(u64),
}

#[derive(Default)]
struct Queue {
    /// Each effect, with the index that must commit before it is sent, and its number.
    effects: VecDeque<(u64, u64, Effect)>,
    /// The index of the previous effect's result. A receiver remembers only its last reply, so
    /// the next effect waits until no later owner can need that reply again.
    after: u64,
    not_before: Time,
    sent: bool,
}

pub struct Outbox {
    /// The number of the last effect collected.
    collected: u64,
    queues: BTreeMap<Target, Queue>,
    /// How many effects the queues hold.
    backlog: u64,
    pub retry_at: Time,
}

impl Default for Outbox {
    fn default() -> Outbox {
        Outbox { collected: 0, queues: BTreeMap::new(), backlog: 0, retry_at: Time::NEVER }
    }
}

impl Outbox {
    /// Picks up the effects that the record at `index` added. With `skip`, it only notes them.
    pub fn collect(&mut self, state: &State, index: u64, skip: bool) {
        for (number, effect) in selvedge_role::outbox(state, self.collected) {
            self.collected = number;
            let target = match &effect {
                Effect::Letter { invocation, .. } => Target::Role(invocation.role.clone()),
                Effect::Outside { resource, .. } => Target::Resource(resource.clone()),
                Effect::Put(_) | Effect::Get(_) => Target::Chunks(number % CHUNK_QUEUES),
            };
            if !skip {
                self.backlog += 1;
                self.queues.entry(target).or_default().effects.push_back((index, number, effect));
            }
        }
    }
}

impl Activation {
    pub fn send_effects(&mut self, cx: &mut Cx, around: &mut Around, shared: &mut Shared) {
        let (outbox, commit) = (&mut self.outbox, self.gate.commit);
        outbox.retry_at = Time::NEVER;
        outbox.queues.retain(|_, queue| !queue.effects.is_empty() || queue.after > commit);
        for (target, queue) in outbox.queues.iter_mut().filter(|(_, queue)| !queue.sent) {
            let ready = |(index, ..): &&(u64, u64, Effect)| queue.after.max(*index) <= commit;
            let Some((_, _, effect)) = queue.effects.front().filter(ready) else { continue };
            if cx.now < queue.not_before {
                outbox.retry_at = outbox.retry_at.min(queue.not_before);
                continue;
            }
            queue.sent = true;
            let fence = Fence { role: self.role.clone(), generation: self.generation };
            let op = match effect.clone() {
                Effect::Letter { invocation, seq } => {
                    let backlog = outbox.backlog;
                    around.asks.submit(Operation::Deliver { invocation, from: fence, seq, backlog })
                }
                Effect::Put(bytes) => {
                    around.asks.submit(Operation::Put { bytes, fence: Some(fence) })
                }
                Effect::Get(hash) => around.asks.submit(Operation::Get(hash)),
                Effect::Outside { resource, seq, payload } => {
                    let op = around.asks.new_op();
                    cx.out.outside.push((op, OutsideEffect { resource, fence, seq, payload }));
                    op
                }
            };
            shared.effects.insert(op, (self.role.clone(), self.generation, target.clone()));
        }
    }

    /// The effect at the head of the target's queue ended, or with `None` must be sent again.
    pub fn finish_effect(
        &mut self,
        cx: &mut Cx,
        around: &mut Around,
        shared: &mut Shared,
        target: &Target,
        result: Option<Result<Bytes, RoleError>>,
    ) {
        let may_write = around.contact.majority && !self.is_backlogged(around.shelf);
        let Some(queue) = self.outbox.queues.get_mut(target) else { return };
        queue.sent = false;
        if let Some(result) = result.filter(|_| may_write)
            && let Some((_, effect, _)) = queue.effects.pop_front()
        {
            self.outbox.backlog -= 1;
            self.turn(cx, around.shelf, shared, Input::Finished { effect, result });
            let queue = self.outbox.queues.entry(target.clone()).or_default();
            queue.after = around.shelf.replicas.last_of(&self.role).index;
        } else {
            cx.mark("outbox-sends-again");
            queue.not_before = cx.now + around.shelf.tuning.resend;
        }
        self.send_effects(cx, around, shared);
    }
}
