//! Sends a role's committed effects, until their results have committed too.
//!
//! The effects live in the role's replicated state. Each owner reads them back and sends them
//! under its own generation, so one that a stale owner committed but could not deliver isn't lost.

use super::activation::Activation;
use super::{OwnerCx, Shared, batches};
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::{borrow::Cow, boxed::Box, format, string::String, vec::Vec};
use core::ops::ControlFlow;
use selvedge_dataset::Audit;
use selvedge_holder::local_store::LocalStore;
use selvedge_role::{Effect, Input, Lift, State, mark_cramped};
use selvedge_types::operation::{Operation, Order, OutsideEffect, RoleError};
use selvedge_types::{Backoff, Bytes, Cx, Duration, Fence, OpId, RoleId, SmolStr, Time};

/// How many of a role's chunk operations may run at once. As many queues again have those that
/// have failed, so that they hold up no others.
const CHUNK_QUEUES: u64 = 16;

/// How many effects a role may have under way that it sent within one resend time. Older ones don't
/// count, so targets that never answer can't stop the others.
const BURST: u32 = 1024;

/// How often the wait before an effect is sent again doubles.
const DOUBLINGS: u32 = 4;

/// Keeps a page of the list of roles within a frame.
const MOST_LISTED: usize = 4;

/// Effects for one target go in order, one at a time or, to a role, one batch at a time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    Role(RoleId),
    Resource(SmolStr),
    Chunks(u64),
    Pins,
    /// Each has a queue of its own, since it may take long.
    Audit(u64),
}

#[derive(Default)]
struct Queue {
    /// Each effect, with the index that must commit before it is sent, and its number.
    effects: VecDeque<(u64, u64, Effect)>,
    /// The index of the previous effect's result. A receiver remembers only its last replies, so
    /// the next effect waits until no later owner can need those again.
    after: u64,
    /// How often the first effect has failed.
    failures: u32,
    /// Why it has last.
    cause: Option<Box<str>>,
    /// When the first effect was sent, while it is under way.
    sent: Option<Time>,
    /// How many went then, if they went as a batch.
    batch: Option<usize>,
    /// How far the first effect has come, if it is an audit.
    audit: Option<Box<Audit>>,
}

/// Each queue is under way, or in one of the three lists. So no input visits a queue that it does
/// not move on.
#[derive(Default)]
pub struct Outbox {
    /// The number of the last effect collected.
    collected: u64,
    queues: BTreeMap<Target, Queue>,
    /// Queues that wait for an index to commit.
    committing: BTreeSet<(u64, Target)>,
    /// Queues that wait to try again.
    resting: BTreeSet<(Time, Target)>,
    /// Queues that wait for room in the burst.
    ready: VecDeque<Target>,
    under_way: usize,
    /// When the burst began, and how many of its effects are under way.
    burst: (Time, u32),
    /// When the burst ends, if a queue waits for that.
    burst_ends: Option<Time>,
    /// How many effects the queues hold.
    backlog: u64,
    has_warned: bool,
}

impl Queue {
    /// The index that must commit before it sends, or is dropped if it is empty.
    fn awaited(&self) -> u64 {
        self.effects.front().map_or(self.after, |(index, ..)| self.after.max(*index))
    }
}

impl Outbox {
    /// Picks up the effects that the record at `index` added. With `skip`, it only notes them.
    pub fn collect(&mut self, state: &State, index: u64, skip: bool) {
        for (number, effect) in selvedge_role::outbox(state, self.collected) {
            assert!(number > self.collected, "effects are collected once, in order");
            self.collected = number;
            let target = match &effect {
                Effect::Message { invocation, .. } => Target::Role(invocation.role.clone()),
                Effect::Outside { resource, .. }
                | Effect::OutsideWithoutOrigin { resource, .. } => {
                    Target::Resource(resource.clone())
                }
                Effect::Put(_) | Effect::PutPinned(..) | Effect::Get(_) | Effect::Keep(..) => {
                    let mut all = (0..CHUNK_QUEUES).map(Target::Chunks);
                    let idle = all.find(|it| !self.queues.contains_key(it));
                    idle.unwrap_or(Target::Chunks(number % CHUNK_QUEUES))
                }
                Effect::CreatePin(_) | Effect::DropPin(_) => Target::Pins,
                Effect::Audit(_) => Target::Audit(number),
            };
            if !skip {
                self.backlog += 1;
                if !self.queues.contains_key(&target) {
                    self.committing.insert((index, target.clone()));
                }
                self.queues.entry(target).or_default().effects.push_back((index, number, effect));
            }
        }
    }

    pub fn take_audit(&mut self, target: &Target) -> Option<Box<Audit>> {
        self.queues.get_mut(target)?.audit.take()
    }

    /// One that is getting on rests only briefly.
    pub fn keep_audit(&mut self, target: &Target, audit: Box<Audit>) {
        let queue = self.queues.get_mut(target).expect("a queue outlives its effects");
        (queue.failures, queue.audit) = (audit.rests().saturating_sub(1), Some(audit));
    }

    pub fn note_failure(&mut self, target: &Target, cause: &str) {
        let queue = self.queues.get_mut(target).expect("a queue outlives its effects");
        queue.cause = Some(format!("{cause:.200}").into());
    }

    /// Why the first effect of each queue has last failed, by its number.
    pub fn errors(&self) -> BTreeMap<u64, String> {
        let error = |it: &Queue| Some((it.effects.front()?.1, it.cause.as_deref()?.into()));
        self.queues.values().filter_map(error).collect()
    }

    /// The first few receivers that have not taken their next message, and why.
    pub fn undelivered(&self) -> BTreeMap<RoleId, String> {
        let failed =
            self.queues.iter().filter_map(|(target, queue)| match (target, &queue.cause) {
                (Target::Role(to), Some(why)) => {
                    Some((to.clone(), format!("its message to {to} waits: {why}")))
                }
                _ => None,
            });
        failed.take(MOST_LISTED).collect()
    }

    /// When the effect was sent that is under way to `target`.
    pub fn sent(&self, target: &Target) -> Option<Time> {
        self.queues.get(target)?.sent
    }

    pub fn is_resting(&self, target: &Target) -> bool {
        self.resting.iter().any(|(_, it)| it == target)
    }

    /// The record at `index` has dropped the first effect of a queue that rests.
    pub fn drop_first(&mut self, target: &Target, index: u64) {
        let queue = self.queues.get_mut(target).expect("a listed queue exists");
        self.backlog -= u64::from(queue.effects.pop_front().is_some());
        queue.after = index;
        queue.cause.take_if(|_| queue.effects.is_empty());
    }

    /// When it next has something to send without any input.
    pub fn deadline(&self) -> Time {
        let rested = self.resting.first().map(|(until, _)| *until);
        rested.into_iter().chain(self.burst_ends).min().unwrap_or(Time::NEVER)
    }

    /// Readies the queues whose wait is over, and says how many it moved on.
    fn wake(&mut self, now: Time, commit: u64) -> usize {
        let mut woken = 0;
        while let Some(target) = pop_due(&mut self.resting, now) {
            self.committing.insert((0, target));
        }
        while let Some(target) = pop_due(&mut self.committing, commit) {
            woken += 1;
            let queue = &self.queues[&target];
            if queue.awaited() > commit {
                self.committing.insert((queue.awaited(), target));
            } else if queue.effects.is_empty() {
                self.queues.remove(&target);
            } else {
                self.ready.push_back(target);
            }
        }
        woken
    }

    /// Takes an effect that may be sent now. `cramped` is the role's state, if it has no room.
    fn next(
        &mut self,
        now: Time,
        commit: u64,
        resend: Duration,
        cramped: Option<&State>,
    ) -> Option<(Target, Effect)> {
        if now >= self.burst.0 + resend {
            self.burst = (now, 0);
        }
        let is_held_back = self.burst.1 == BURST && !self.ready.is_empty();
        self.burst_ends = is_held_back.then(|| self.burst.0 + resend);
        let target = self.ready.pop_front_if(|_| !is_held_back)?;
        let queue = self.queues.get_mut(&target).expect("a listed queue exists");
        assert!(queue.awaited() <= commit, "an effect leaves only once it has committed");
        assert!(queue.sent.replace(now).is_none(), "a target has one effect under way");
        (self.under_way, self.burst.1) = (self.under_way + 1, self.burst.1 + 1);
        // What has failed goes alone, so that a receiver that is away is sent little.
        let most = if queue.failures == 0 { usize::MAX } else { 1 };
        let committed = queue.effects.iter().take(most).take_while(|(index, ..)| *index <= commit);
        let effects =
            Vec::from_iter(committed.take(batches::MOST_MESSAGES).map(|(_, number, it)| {
                let mut effect = Cow::Borrowed(it);
                cramped.inspect(|state| mark_cramped(state, *number, effect.to_mut()));
                effect
            }));
        let (effect, count) = batches::pack(effects.iter().map(|it| &**it)).unzip();
        queue.batch = count;
        Some((target, effect.unwrap_or_else(|| Effect::clone(&effects[0]))))
    }

    /// Has the target's queue wait until the record at `index` has committed.
    fn hold(&mut self, target: &Target, index: u64) {
        self.committing.insert((index, target.clone()));
        self.queues.get_mut(target).expect("a turn drops no queue").after = index;
    }

    /// Moves a chunk operation that has failed to a queue of such, which rests `until` if it is new.
    fn set_apart(&mut self, target: &Target, until: Time) {
        let queue = self.queues.get_mut(target).expect("a turn drops no queue");
        let failed = queue.effects.pop_front().expect("a queue keeps an effect that has failed");
        let cause = queue.cause.take();
        queue.failures = 0;
        self.committing.insert((0, target.clone()));
        let mut all = (CHUNK_QUEUES..2 * CHUNK_QUEUES).map(Target::Chunks);
        let idle = all.find(|it| !self.queues.contains_key(it));
        self.resting.extend(idle.clone().map(|it| (until, it)));
        let apart = idle.unwrap_or(Target::Chunks(CHUNK_QUEUES + failed.1 % CHUNK_QUEUES));
        let queue = self.queues.entry(apart).or_default();
        if queue.effects.is_empty() {
            queue.cause = cause;
        }
        queue.effects.push_back(failed);
    }

    /// Notes that the target's effect is no longer under way.
    fn end(&mut self, target: &Target) -> &mut Queue {
        let queue = self.queues.get_mut(target).expect("a queue outlives its effects");
        let sent = queue.sent.take().expect("only an effect that was sent can end");
        self.under_way -= 1;
        self.burst.1 -= u32::from(sent >= self.burst.0);
        queue
    }
}

fn pop_due<T: Ord>(list: &mut BTreeSet<(T, Target)>, now: T) -> Option<Target> {
    list.first().filter(|(due, _)| *due <= now)?;
    list.pop_first().map(|(_, target)| target)
}

/// What the role adds to its numbers for `resource`.
pub fn lift(store: &LocalStore, role: &RoleId, resource: &str) -> Lift {
    let replica = store.replicas.get(role);
    replica.map(|replica| Lift::of(&replica.log.state(), resource)).unwrap_or_default()
}

fn send_outside(cx: &mut Cx, ocx: &mut OwnerCx, mut effect: OutsideEffect) -> OpId {
    let (op, lift) = (ocx.upcalls.new_op(), lift(ocx.store, &effect.fence.role, &effect.resource));
    effect.fence.generation = lift.generation(effect.fence.generation);
    effect.seq = lift.seq(effect.seq);
    cx.out.outside.push((op, effect));
    op
}

impl Activation {
    pub fn send_effects(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, shared: &mut Shared) {
        let (commit, resend) = (self.gate.commit, ocx.store.tuning.resend);
        let mut moved = self.outbox.wake(cx.now, commit);
        // It begins while the roles that those calls wait for can still grow.
        let is_cramped = !self.outbox.ready.is_empty()
            && ocx.store.do_calls_crowd(&self.role)
            && !(self.has_room(ocx.store) && ocx.store.has_memory_for_results(&self.role));
        while let Some((target, effect)) = {
            // The state is only borrowed, and not across a turn: either would copy all of it.
            let replica = is_cramped.then(|| ocx.store.replicas.get(&self.role)).flatten();
            let cramped = replica.map(|it| it.log.state());
            self.outbox.next(cx.now, commit, resend, cramped.as_deref().map(|it| &**it))
        } {
            moved += 1;
            let fence = Fence { role: self.role.clone(), generation: self.generation };
            let op = match effect {
                Effect::Message { invocation, seq } => {
                    if !ocx.store.view.runs_kind(invocation.role.kind()) {
                        cx.mark("outbox-awaits-kind");
                    }
                    let backlog = self.outbox.backlog;
                    ocx.upcalls.submit(Operation::Deliver { invocation, from: fence, seq, backlog })
                }
                Effect::Audit(scope) => {
                    self.resume_audit(cx, ocx, shared, &target, &scope, fence);
                    continue;
                }
                Effect::Put(bytes) => {
                    ocx.upcalls.submit(Operation::Put { bytes, fence: Some(fence) })
                }
                Effect::PutPinned(pin, bytes) => {
                    ocx.upcalls.submit(Operation::PutPinned { bytes, pin, fence: Some(fence) })
                }
                Effect::Keep(pin, hash) => {
                    ocx.upcalls.submit(Operation::Keep { hash, pin, fence: Some(fence) })
                }
                Effect::CreatePin(name) => ocx
                    .upcalls
                    .submit(Operation::Order(Order::CreatePin { name, fence: Some(fence) })),
                Effect::DropPin(pin) => {
                    ocx.upcalls.submit(Operation::Order(Order::DropPin { pin, fence: Some(fence) }))
                }
                Effect::Get(hash) => {
                    shared.intake.ask(cx, ocx.store, &self.role);
                    // A role acts for good on what it reads, and a cached chunk may be stored nowhere.
                    ocx.upcalls.submit(Operation::GetHeld(hash))
                }
                Effect::Outside { resource, origin, seq, payload } => {
                    send_outside(cx, ocx, OutsideEffect { resource, fence, origin, seq, payload })
                }
                Effect::OutsideWithoutOrigin { resource, seq, payload } => send_outside(
                    cx,
                    ocx,
                    OutsideEffect { resource, fence, origin: 0, seq, payload },
                ),
            };
            shared.effects.insert(op, (self.role.clone(), self.generation, target));
        }
        let outbox = &self.outbox;
        let waiting = outbox.committing.len() + outbox.resting.len() + outbox.ready.len();
        assert_eq!(outbox.queues.len(), waiting + outbox.under_way, "each queue is in one place");
        let mut visited = moved;
        if cx.bug("outbox-scans-every-queue") {
            outbox.queues.values().for_each(|_| visited += 1);
        }
        cx.count_work("the outbox", visited, moved);
    }

    /// Ends the rest of a queue whose chunk now has room.
    pub fn read_again(&mut self, now: Time, target: Target) {
        self.crowded.clear();
        if self.outbox.resting.extract_if(.., |(_, it)| *it == target).next().is_some() {
            self.outbox.resting.insert((now, target));
        }
    }

    /// Takes the replies to a batch up to the last, or to one that must wait, and returns that one.
    /// It breaks if it goes on at a later step.
    fn finish_batch(
        &mut self,
        cx: &mut Cx,
        ocx: &mut OwnerCx,
        shared: &mut Shared,
        target: &Target,
        answer: Result<Bytes, RoleError>,
    ) -> ControlFlow<(), Option<Result<Bytes, RoleError>>> {
        let Some(count) = self.outbox.queues[target].batch else {
            return ControlFlow::Continue(Some(answer));
        };
        let mut replies = batches::replies(answer, count).into_iter();
        let all = replies.len();
        while replies.len() > 1 && ocx.quorum_check.majority && !self.is_backlogged(ocx.store) {
            if all - replies.len() == batches::TURNS_PER_STEP {
                self.batches.finish_later(cx.now, target, Ok(batches::encode(replies.as_slice())));
                return ControlFlow::Break(());
            }
            let (effect, result) =
                (self.outbox.queues[target].effects[0].1, replies.as_slice()[0].clone());
            let turn = self.compute(cx, ocx.store, shared, Input::Finished { effect, result });
            if turn.is_put_off {
                break;
            }
            replies.next();
            self.outbox.queues.get_mut(target).expect("a turn drops no queue").effects.pop_front();
            self.outbox.backlog -= 1;
            self.apply(cx, ocx.store, shared, turn, false);
            let queue = self.outbox.queues.get_mut(target).expect("a turn drops no queue");
            queue.after = ocx.store.replicas.last_of(&self.role).index;
            if !shared.pace.has_time() {
                self.batches.finish_later(cx.now, target, Ok(batches::encode(replies.as_slice())));
                return ControlFlow::Break(());
            }
        }
        ControlFlow::Continue(replies.next())
    }

    /// The effect at the head of the target's queue ended, or with `None` must be sent again.
    pub fn finish_effect(
        &mut self,
        cx: &mut Cx,
        ocx: &mut OwnerCx,
        shared: &mut Shared,
        target: &Target,
        result: Option<Result<Bytes, RoleError>>,
    ) {
        let result = result.map(|answer| self.finish_batch(cx, ocx, shared, target, answer));
        let ControlFlow::Continue(result) = result.unwrap_or(ControlFlow::Continue(None)) else {
            return;
        };
        let may_write = ocx.quorum_check.majority && !self.is_backlogged(ocx.store);
        let has_failed = result.is_none();
        let queue = self.outbox.end(target);
        let effect = queue.effects[0].1;
        let chunk_bytes = match (&queue.effects[0].2, &result) {
            (Effect::Get(_), Some(Ok(chunk))) => Some(chunk.len() as u64),
            _ => None,
        };
        let is_answered = result.is_some();
        // Where a holder has no room at all, the role is told, since its own call may hold that.
        let lacks_credit = chunk_bytes
            .is_some_and(|bytes| !shared.intake.has_credit(ocx.store, &self.role, bytes))
            && !shared.intake.is_crowded(cx.now, ocx.store, &self.role);
        let turn = (result.filter(|_| may_write && !lacks_credit))
            .map(|result| self.compute(cx, ocx.store, shared, Input::Finished { effect, result }));
        let queue = self.outbox.queues.get_mut(target).expect("a turn drops no queue");
        let is_put_off = lacks_credit || turn.as_ref().is_some_and(|turn| turn.is_put_off);
        if let Some(bytes) = chunk_bytes {
            if turn.is_some() && !is_put_off {
                shared.intake.take(ocx.store, &self.role, bytes);
            } else if is_put_off && !shared.intake.has_room(ocx.store, &self.role, bytes) {
                shared.intake.wait(&self.role, target, bytes);
            }
        }
        let failures =
            if is_answered && !is_put_off { 0 } else { queue.failures.saturating_add(1) };
        queue.failures = failures;
        queue.cause.take_if(|_| is_answered);
        if has_failed && matches!(target, Target::Chunks(..CHUNK_QUEUES)) {
            cx.mark("outbox-sends-again");
            self.outbox.set_apart(target, cx.now + ocx.store.tuning.resend);
            return self.send_effects(cx, ocx, shared);
        }
        if (is_put_off || has_failed) && matches!(target, Target::Chunks(_)) {
            // Chunks go in any order, and those behind this one may be what fills the role.
            queue.effects.rotate_left(1);
            queue.cause.take_if(|_| queue.effects.len() > 1);
        }
        if let Some(why) = turn.as_ref().and_then(|it| it.warning.as_ref().filter(|_| is_put_off)) {
            cx.warn(format!("role {}: {why}", self.role));
        }
        if let Some(turn) = turn.filter(|_| !is_put_off) {
            queue.effects.pop_front();
            self.outbox.backlog -= 1;
            self.apply(cx, ocx.store, shared, turn, false);
            self.outbox.hold(target, ocx.store.replicas.last_of(&self.role).index);
        } else {
            cx.mark("outbox-sends-again");
            let rest =
                Backoff::new(ocx.store.tuning.resend, DOUBLINGS).wait(failures.saturating_sub(1));
            self.outbox.resting.insert((cx.now + rest, target.clone()));
            if failures > DOUBLINGS && !core::mem::replace(&mut self.outbox.has_warned, true) {
                cx.warn(format!(
                    "role {}: its effect for {target:?} has failed {failures} times, and waits \
                     for room, or for a peer that has that kind or resource and takes it",
                    self.role
                ));
            }
        }
        self.send_effects(cx, ocx, shared);
    }
}
