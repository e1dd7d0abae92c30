//! The roles that can't do their work, so that operators hear of them.

use super::Owners;
use alloc::{collections::BTreeMap, format, string::String, vec::Vec};
use selvedge_holder::local_store::LocalStore;
use selvedge_role::{Lifecycle, parked_calls};
use selvedge_types::RoleId;
use selvedge_types::operation::BlockedRole;

/// Why each role refuses calls, and why the last of its async calls was parked.
#[derive(Default)]
pub struct Blocked {
    refusing: BTreeMap<RoleId, String>,
    parked: BTreeMap<RoleId, String>,
}

impl Blocked {
    pub fn note_obstacle(&mut self, role: &RoleId, why: Option<&str>) {
        match why {
            Some(why) => self.refusing.insert(role.clone(), format!("{why:.300}")),
            None => self.refusing.remove(role),
        };
    }

    pub fn note_parked(&mut self, role: &RoleId, why: &str) {
        self.parked.insert(role.clone(), format!("{why:.300}"));
    }

    /// Why the role has last parked a call, if one still is.
    pub fn why_parked(&self, store: &LocalStore, role: &RoleId) -> Option<&str> {
        let why = self.parked.get(role)?;
        (parked_calls(&store.replicas.get(role)?.log.state()) > 0).then_some(why)
    }
}

impl Owners {
    /// The first few roles that refuse calls or have parked some, and how many more there are.
    /// A role that nobody needs until it is called is left out, as it is not always active.
    pub fn blocked_roles(&mut self, store: &LocalStore) -> (Vec<BlockedRole>, u32) {
        let (Blocked { refusing, parked }, active) = (&mut self.shared.blocked, &self.active);
        let state = |role: &RoleId| store.replicas.get(role).map(|it| it.log.state());
        refusing.retain(|role, _| active.contains_key(role));
        parked.retain(|role, _| {
            active.contains_key(role) && state(role).is_some_and(|it| parked_calls(&it) > 0)
        });
        let is_needed = |role: &RoleId| {
            let is_suspended = || state(role).is_some_and(|it| Lifecycle::of(&it).is_suspended());
            store.view.is_declared(role)
                || store.replicas.working().contains(role) && !is_suspended()
        };
        let awaits_heir = |role| active.get(role).is_some_and(|it| it.awaits_heir(store));
        let waiting = parked.iter().filter(|(role, _)| !refusing.contains_key(*role));
        let known = (refusing.iter().chain(waiting))
            .filter(|(role, _)| is_needed(role) && !awaits_heir(*role))
            .map(|(role, why)| BlockedRole { role: role.clone(), text: why.clone() });
        let starved = self.wakeups.starved().map(|role| BlockedRole {
            role: role.clone(),
            text: format!("{role} can't start, since its owner has no memory for it"),
        });
        let mut all = known.chain(starved);
        (all.by_ref().take(BlockedRole::MOST_LISTED).collect(), all.count() as u32)
    }

    /// Why the role has last parked an async call here.
    pub fn why_parked(&self, role: &RoleId) -> Option<&str> {
        self.shared.blocked.parked.get(role).map(String::as_str)
    }
}
