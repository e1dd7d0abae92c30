//! A replica's side of a read that does without the owner.
//!
//! It changes nothing and sends no effect, so a replica that runs a method is no second owner.

use super::{Pulls, witness};
use crate::caller::Caller;
use crate::local_store::LocalStore;
use crate::upcalls::QuorumCheck;
use alloc::vec::Vec;
use selvedge_role::{Env, Reading, Registry};
use selvedge_store::Lsn;
use selvedge_types::operation::{Invocation, RoleError};
use selvedge_types::request::{Ahead, Answer, Progress, Refusal, Response};
use selvedge_types::{Cx, Duration, RoleId, Time, ViewVersion};

/// How often a slow read is looked at, and for how long. No reader waits longer.
const GLANCE: Duration = Duration::from_millis(4);
const PATIENCE: Duration = Duration::from_secs(10);
/// How many reads may wait for slow ones to end.
const MOST_WAITING: usize = 32;

/// What a reader asks of a replica.
pub struct Inquiry<'a> {
    /// Who asks.
    pub caller: Caller,
    /// The role that it reads.
    pub role: &'a RoleId,
    /// The method to run, if this replica is the one that is to run it.
    pub query: Option<&'a Invocation>,
    /// A member whose log is known to be further on.
    pub ahead: Option<Ahead>,
}

/// A read that has begun, and how far the log was then.
struct Begun {
    caller: Caller,
    epoch: ViewVersion,
    progress: Progress,
    lsn: Lsn,
    reading: Option<Reading>,
    until: Time,
}

impl Begun {
    /// Answers once the method has ended, and says whether it has.
    fn answer(&mut self, cx: &mut Cx, store: &mut LocalStore) -> bool {
        let result = match self.reading.as_mut().map(|reading| reading()) {
            Some(None) if cx.now < self.until => return false,
            // The owner's build might not fail in any other way.
            result => {
                result.flatten().filter(|it| matches!(it, Ok(_) | Err(RoleError::Rejected(_))))
            }
        };
        let Begun { caller, epoch, progress, lsn, .. } = *self;
        let response = Response::Progress { progress, result };
        store.send_after(cx, lsn, caller.to, &Answer { op: caller.op, epoch, response });
        true
    }
}

/// The reads that go on beside the peer's loop, and those that wait for them.
#[derive(Default)]
pub struct SlowReads {
    begun: Vec<Begun>,
    waiting: Vec<(Caller, Invocation)>,
    look_at: Time,
}

impl SlowReads {
    /// Answers the reads that have ended. Gives those to ask for again, as they may now begin.
    pub fn tick(&mut self, cx: &mut Cx, store: &mut LocalStore) -> Vec<(Caller, Invocation)> {
        self.look_at = cx.now + GLANCE;
        let ended = self.begun.extract_if(.., |it| it.answer(cx, store)).count();
        if ended > 0 { core::mem::take(&mut self.waiting) } else { Vec::new() }
    }

    /// When `tick` is next due.
    pub fn deadline(&self) -> Time {
        if self.begun.is_empty() { Time::NEVER } else { self.look_at }
    }

    /// Whether an earlier try of this read will be answered.
    fn has(&self, caller: Caller, epoch: ViewVersion) -> bool {
        let is_same = |it: &Caller| (it.to, it.op.number()) == (caller.to, caller.op.number());
        self.begun.iter().any(|it| is_same(&it.caller) && it.epoch == epoch)
            || self.waiting.iter().any(|it| is_same(&it.0))
    }
}

/// Says how far this replica's log is now, once that much is on disk.
pub fn on_inquiry(
    cx: &mut Cx,
    store: &mut LocalStore,
    pulls: &mut Pulls,
    slow: &mut SlowReads,
    registry: &Registry,
    quorum_check: QuorumCheck,
    Inquiry { caller, role, query, ahead }: Inquiry,
) {
    let slot = store.slot_of(role);
    let epoch = store.epoch(slot);
    let held = if cx.bug("replica-reads-in-doubt") {
        store.slots.get(slot)
    } else {
        store.trusted_slot(slot)
    };
    let Some(config) = held.map(|held| &held.config) else {
        let is_member = store.slots.get(slot).is_some();
        let why = if is_member { Refusal::CatchingUp } else { Refusal::Misdirected };
        return caller.refuse(cx, epoch, why);
    };
    let (seal, last) = (store.replicas.seal_of(role), store.replicas.last_of(role));
    // Under a later seal, the new owner may have chosen its log without this replica's last record.
    let is_firm = (seal == last.generation || cx.bug("replica-reads-under-later-seal"))
        && last.generation.view() >= config.floor
        && !config.lacks_logs()
        && quorum_check.majority;
    if let Some(Ahead { peer, last: goal }) = ahead
        && goal > last
        && config.up.contains(&peer)
        && !store.is_backlogged()
    {
        cx.mark("replica-pulls-for-reader");
        pulls.start_on_hint(cx, store, role, peer, goal);
    }
    let query = query.filter(|_| is_firm && store.has_room_for_result());
    // The owner may yet be the first to answer, and its reading needs a witness.
    let bear_witness = |cx: &mut Cx, store: &mut LocalStore| {
        let response = witness(cx, store, role);
        caller.answer(cx, epoch, response);
    };
    if query.is_some() && slow.has(caller, epoch) {
        return bear_witness(cx, store);
    }
    let reading = query.and_then(|query| begin(cx, store, registry, caller, query));
    if let (Some(query), None) = (query, &reading)
        && !slow.begun.is_empty()
        && slow.waiting.len() < MOST_WAITING
    {
        slow.waiting.push((caller, query.clone()));
        return bear_witness(cx, store);
    }
    let lsn = match store.replicas.get(role) {
        Some(replica) if !cx.bug("replica-reads-before-sync") => replica.lsn,
        _ => Lsn::default(),
    };
    let (progress, until) = (Progress { seal, last, is_firm }, cx.now + PATIENCE);
    let mut begun = Begun { caller, epoch, progress, lsn, reading, until };
    if !begun.answer(cx, store) {
        slow.begun.push(begun);
        bear_witness(cx, store);
    }
}

fn begin(
    cx: &mut Cx,
    store: &LocalStore,
    registry: &Registry,
    caller: Caller,
    Invocation { role, method, args }: &Invocation,
) -> Option<Reading> {
    let log = store.replicas.get(role).map(|replica| &replica.log);
    let env = Env {
        role,
        generation: store.replicas.last_of(role).generation,
        wall_ms: cx.wall_ms,
        seed: cx.rng.u64(),
        state_bytes: log.map_or(0, |log| log.state_bytes()),
        restored_in: store.restored_in(cx),
        probe: cx.probe,
        client: Some(&store.principal(caller)),
    };
    registry.query_again(&log.map(|log| log.state()).unwrap_or_default(), &env, method, args)
}
