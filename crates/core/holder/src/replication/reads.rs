//! A replica's side of a read that does without the owner.
//!
//! It changes nothing and sends no effect, so a replica that runs a method is no second owner.

use super::Pulls;
use crate::caller::Caller;
use crate::local_store::LocalStore;
use crate::upcalls::QuorumCheck;
use selvedge_role::{Env, Registry};
use selvedge_store::Lsn;
use selvedge_types::operation::{Invocation, RoleError};
use selvedge_types::request::{Ahead, Answer, Progress, Refusal, Response};
use selvedge_types::{Bytes, Cx, RoleId};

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

/// Says how far this replica's log is now, once that much is on disk.
pub fn on_inquiry(
    cx: &mut Cx,
    store: &mut LocalStore,
    pulls: &mut Pulls,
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
        && config.missing.is_empty()
        && quorum_check.majority;
    if let Some(Ahead { peer, last: goal }) = ahead
        && goal > last
        && config.up.contains(&peer)
        && !store.is_backlogged()
    {
        cx.mark("replica-pulls-for-reader");
        pulls.start_on_hint(cx, store, role, peer, goal);
    }
    let result = query
        .filter(|_| is_firm && store.has_room_for_result())
        .and_then(|query| run(cx, store, registry, query));
    let lsn = match store.replicas.get(role) {
        Some(replica) if !cx.bug("replica-reads-before-sync") => replica.lsn,
        _ => Lsn::default(),
    };
    let response = Response::Progress { progress: Progress { seal, last, is_firm }, result };
    store.send_after(cx, lsn, caller.to, &Answer { op: caller.op, epoch, response });
}

/// The method's result, unless it failed in a way that the owner's build might not.
fn run(
    cx: &mut Cx,
    store: &LocalStore,
    registry: &Registry,
    Invocation { role, method, args }: &Invocation,
) -> Option<Result<Bytes, RoleError>> {
    let log = store.replicas.get(role).map(|replica| &replica.log);
    let env = Env {
        role,
        generation: store.replicas.last_of(role).generation,
        wall_ms: cx.wall_ms,
        seed: cx.rng.u64(),
        state_bytes: log.map_or(0, |log| log.state_bytes()),
        probe: cx.probe,
    };
    let result = registry.query_again(
        &log.map(|log| log.state()).unwrap_or_default(),
        &env,
        method,
        args,
    )?;
    matches!(result, Ok(_) | Err(RoleError::Rejected(_))).then_some(result)
}
