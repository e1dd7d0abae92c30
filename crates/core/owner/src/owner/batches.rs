//! Several messages from one role to another, in one request.
//!
//! Each is still a turn of its own. The answer has the replies to the first few, and the sender
//! sends the others again.

use super::activation::Activation;
use super::outbox::Target;
use super::turns::Work;
use super::{OwnerCx, Shared};
use alloc::{collections::VecDeque, vec, vec::Vec};
use selvedge_holder::caller::Caller;
use selvedge_role::{Effect, Input, is_marked_cramped};
use selvedge_types::operation::{Invocation, RoleError};
use selvedge_types::request::{CallId, Response};
use selvedge_types::{Bytes, Cx, Duration, SmolStr, Time};

/// No kind can have this method.
const METHOD: &str = "$batch";
pub const MOST_MESSAGES: usize = 64;
/// After so many of their turns, the peer sees to its other work.
pub const TURNS_PER_STEP: usize = 8;
const STEP: Duration = Duration::from_micros(10);
/// The most that the arguments or the replies take, unless there is only one.
const MOST_BYTES: usize = 64 << 10;

/// A message's number, method and argument.
type Message = (u64, SmolStr, Bytes);
type Replies = Vec<Result<Bytes, RoleError>>;

/// Packs the first of `effects`, and says how many. One alone needs no batch.
pub fn pack<'a>(effects: impl Iterator<Item = &'a Effect>) -> Option<(Effect, usize)> {
    let (mut messages, mut bytes, mut receiver) = (Vec::new(), 0, None);
    for effect in effects.take(MOST_MESSAGES) {
        let Effect::Message { invocation: Invocation { role, method, args }, seq } = effect else {
            break;
        };
        bytes += args.len();
        if bytes > MOST_BYTES && receiver.is_some() {
            break;
        }
        receiver = Some(role);
        messages.push((*seq, method, args));
    }
    let &(seq, method, _) = messages.first()?;
    let role = receiver.filter(|_| messages.len() > 1 || method == METHOD)?.clone();
    let args = postcard::to_allocvec(&messages).expect("a message is only bytes").into();
    let invocation = Invocation { role, method: METHOD.into(), args };
    Some((Effect::Message { invocation, seq }, messages.len()))
}

/// If the call is a batch, makes it that batch's first message, and returns the others.
pub fn unpack(id: &CallId, method: &mut SmolStr, args: &mut Bytes) -> Option<Vec<Message>> {
    let CallId::Message { seq, .. } = id else { return None };
    let mut messages: Vec<Message> =
        (*method == METHOD).then(|| postcard::from_bytes(args).ok())??;
    let is_sound = messages.len() <= MOST_MESSAGES && messages.is_sorted_by(|a, b| a.0 < b.0);
    messages.first().filter(|first| first.0 == *seq && is_sound)?;
    (_, *method, *args) = messages.remove(0);
    Some(messages)
}

/// Whether it is, or begins with, a request whose call may hold the room that is short.
pub fn begins_cramped(work: &Work) -> bool {
    let Some(id @ CallId::Message { .. }) = &work.id else { return false };
    let Invocation { mut method, mut args, .. } = work.invocation.clone();
    unpack(id, &mut method, &mut args);
    is_marked_cramped(&method)
}

/// Reads the answer to a batch of `count` messages. With none, they are all sent again.
pub fn replies(answer: Result<Bytes, RoleError>, count: usize) -> Replies {
    match answer {
        Ok(bytes) => postcard::from_bytes(&bytes)
            .ok()
            .filter(|it: &Replies| it.len() <= count)
            .unwrap_or_default(),
        Err(error) => Vec::from_iter((count == 1).then_some(Err(error))),
    }
}

/// A batch of which some messages have been taken.
pub struct Taking {
    caller: Caller,
    /// That of its first message.
    id: CallId,
    replies: Replies,
    rest: vec::IntoIter<Message>,
    /// It has not come before this.
    since: Time,
}

/// The batches that go on at the next step, since their turns may be slow.
#[derive(Default)]
pub struct Batches {
    taking: VecDeque<Taking>,
    /// Each target's answer, less the replies that have been taken.
    finishing: VecDeque<(Target, Result<Bytes, RoleError>)>,
    step_at: Option<Time>,
}

impl Batches {
    pub fn deadline(&self) -> Time {
        self.step_at.unwrap_or(Time::NEVER)
    }

    pub fn finish_later(&mut self, now: Time, target: &Target, answer: Result<Bytes, RoleError>) {
        self.finishing.push_back((target.clone(), answer));
        self.step_at.get_or_insert(now + STEP);
    }

    pub fn callers(&self) -> impl Iterator<Item = &Caller> {
        self.taking.iter().map(|it| &it.caller)
    }
}

pub fn encode(replies: &[Result<Bytes, RoleError>]) -> Bytes {
    postcard::to_allocvec(replies).expect("a reply is only bytes").into()
}

impl Taking {
    pub fn new(
        caller: Caller,
        id: CallId,
        first: Result<Bytes, RoleError>,
        rest: Vec<Message>,
        since: Time,
    ) -> Taking {
        Taking { caller, id, replies: vec![first], rest: rest.into_iter(), since }
    }
}

impl Activation {
    /// Whether a result or a message that may have come by `due` has yet to get its turn.
    pub fn has_input_from(&self, due: Time, longest_wait: Duration) -> bool {
        let is_message = |id: &Option<CallId>| matches!(id, Some(CallId::Message { .. }));
        let mut queued = self.queued.iter().take_while(|it| it.0.before(longest_wait) <= due);
        queued.any(|(.., work)| is_message(&work.id))
            || self.batches.taking.iter().any(|batch| batch.since <= due)
            || self
                .batches
                .finishing
                .iter()
                .any(|(target, _)| self.outbox.sent(target) <= Some(due))
    }

    /// Takes a batch further, if that is due.
    pub fn step_batches(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, shared: &mut Shared) {
        if self.batches.step_at.take_if(|at| *at <= cx.now).is_none() {
            return;
        }
        if let Some(batch) = self.batches.taking.pop_front() {
            self.take_more(cx, ocx, shared, batch);
        }
        for _ in 0..self.batches.finishing.len() {
            let Some((target, answer)) = self.batches.finishing.pop_front() else { break };
            self.finish_effect(cx, ocx, shared, &target, Some(answer));
            if !shared.pace.has_time() {
                break;
            }
        }
        let Batches { taking, finishing, step_at } = &mut self.batches;
        *step_at = (!taking.is_empty() || !finishing.is_empty()).then(|| cx.now + STEP);
    }

    /// Runs a few more of the batch's messages. At its end, or at one that must wait, it answers.
    pub fn take_more(
        &mut self,
        cx: &mut Cx,
        ocx: &mut OwnerCx,
        shared: &mut Shared,
        mut batch: Taking,
    ) {
        for _ in 0..TURNS_PER_STEP {
            if !shared.pace.has_time() {
                break;
            }
            let reply = self.take_next(cx, ocx, shared, &mut batch);
            let is_over = reply.is_none() || batch.rest.len() == 0;
            batch.replies.extend(reply);
            if is_over {
                let (generation, result) = (self.generation, Ok(encode(&batch.replies)));
                let index = ocx.store.replicas.last_of(&self.role).index;
                return self.gate.answer(
                    cx,
                    index,
                    batch.caller,
                    Response::Reply { generation, result },
                );
            }
        }
        self.batches.taking.push_back(batch);
        self.batches.step_at.get_or_insert(cx.now + STEP);
    }

    fn take_next(
        &mut self,
        cx: &mut Cx,
        ocx: &mut OwnerCx,
        shared: &mut Shared,
        batch: &mut Taking,
    ) -> Option<Result<Bytes, RoleError>> {
        let CallId::Message { ref from, seq: oldest, backlog } = batch.id else { return None };
        let (store, (seq, method, args)) = (&mut *ocx.store, batch.rest.next()?);
        let bytes: usize = batch.replies.iter().flatten().map(Bytes::len).sum();
        if bytes > MOST_BYTES || !ocx.quorum_check.majority || self.refusal(store, true).is_some() {
            return None;
        }
        let id = &CallId::Message { from: from.clone(), seq, backlog };
        let oldest = if cx.bug("batch-forgets-replies") { seq } else { oldest };
        let turn = self.compute(
            cx,
            store,
            shared,
            Input::Following { oldest, id, method: &method, args: &args },
        );
        if self.refuse_growth(cx.now, store, &turn).is_some() {
            return None;
        }
        cx.mark("role-takes-batch");
        Some(self.apply(cx, store, shared, turn, false)?.ok()?.1)
    }
}
