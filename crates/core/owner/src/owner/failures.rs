//! Which failed turns an owner has room to keep, and reads that panic or never end.

use super::activation::Activation;
use super::{OwnerCx, Shared};
use selvedge_access::Directory;
use selvedge_dataset::Catalog;
use selvedge_holder::local_store::LocalStore;
use selvedge_role::incident::{Class, Fault};
use selvedge_role::tally::Ending;
use selvedge_role::{Env, Error, Input, List, Machine, Role, State};
use selvedge_types::request::CallId;
use selvedge_types::token::Principal;
use selvedge_types::{Bytes, Cx, Incarnation};

/// A read is kept as a call with this id, which no role remembers or has a reply for.
pub const READ: &CallId = &CallId::Session { stamp: 0, session: 0, seq: 0 };

impl Shared {
    /// Runs a read-only method at this time of the owner's steady clock.
    pub fn query(
        &mut self,
        steady_ms: u64,
        state: &State,
        env: &Env,
        method: &str,
        args: &Bytes,
    ) -> Result<Bytes, Error> {
        // A list's reads are known to end.
        if env.role.kind() != List::KIND {
            let machine = Machine { steady_ms, has_memory: true, process: Incarnation(0) };
            let input = Input::Call { id: READ, method, args };
            self.keeper.begin(&self.registry, machine, state, env, &input);
        }
        let (result, took) =
            self.timed(|it| it.registry.query_at(Some(steady_ms), state, env, method, args));
        if let Some(ending) = Ending::of_read(result.as_ref().err()) {
            self.tallies.count(&self.registry, (env.role.kind(), method), ending, took);
        }
        result
    }
}

impl Activation {
    /// How many more bytes the role may take for failures of this class.
    pub fn room_for(
        &self,
        store: &LocalStore,
        client: Option<&Principal>,
        class: Class,
    ) -> Option<u64> {
        // A stock role's rejection is its answer to a caller's mistake. A token pays for what is
        // kept of its calls, and its mistakes must not use its quota up.
        let is_stock = [List::KIND, Catalog::KIND, Directory::KIND].contains(&self.role.kind());
        let is_routine = class == Class::Rejected && (is_stock || has_quota(client));
        let may_grow = self.has_room(store) && store.lets_roles_grow();
        (may_grow && !is_routine).then(|| store.room_for_incidents(class))
    }

    /// Takes a read that has panicked as a turn, if that would be kept.
    pub fn keep_read(
        &mut self,
        cx: &mut Cx,
        ocx: &mut OwnerCx,
        shared: &mut Shared,
        fault: &Fault,
        (client, args): (&Principal, &Bytes),
    ) {
        let store = &*ocx.store;
        let (registry, room) =
            (&shared.registry, &|class| self.room_for(store, Some(client), class));
        // Nothing charges a read to a quota.
        if ocx.quorum_check.majority
            && !has_quota(Some(client))
            && self.refusal(store, true).is_none()
            && let Some(replica) = store.replicas.get(&self.role)
            && shared.keeper.wants(
                registry,
                (&self.role, &replica.log.state()),
                cx.wall_ms,
                fault,
                room,
            )
        {
            let input = Input::Call { id: READ, method: &fault.method, args };
            let turn = self.compute_for(cx, store, shared, Some(client), input);
            self.apply(cx, ocx.store, shared, turn, false);
        }
    }
}

fn has_quota(client: Option<&Principal>) -> bool {
    matches!(client, Some(Principal::Named(_, grant)) if grant.quota.is_some())
}
