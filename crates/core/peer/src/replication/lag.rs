//! Which of the peer's role copies are known to be behind another holder's, and since when.

use crate::local_store::{LocalStore, Pos};
use alloc::collections::BTreeMap;
use selvedge_types::{PeerId, RoleId, Time};

/// How far one copy is behind.
#[derive(Clone, Copy, Debug)]
pub struct Lag {
    /// Since when it has been behind without a break.
    pub since: Time,
    /// The newest place that another holder is known to have.
    pub goal: Pos,
    /// That holder.
    pub source: PeerId,
}

#[derive(Default)]
pub struct Lags(BTreeMap<RoleId, Lag>);

impl Lags {
    /// `source` has the role's log up to `goal`, and this peer has less.
    pub fn note(&mut self, now: Time, role: &RoleId, source: PeerId, goal: Pos) {
        let lag = self.0.entry(role.clone()).or_insert(Lag { since: now, goal, source });
        if goal > lag.goal {
            (lag.goal, lag.source) = (goal, source);
        }
    }

    /// Forgets the copies that have caught up or moved away, unless they are still being pulled.
    pub fn prune(&mut self, store: &LocalStore, is_pulled: impl Fn(&RoleId) -> bool) {
        self.0.retain(|role, lag| is_pulled(role) || lag.holds(store, role));
    }

    /// Forgets one copy, if it has caught up.
    pub fn settle(&mut self, store: &LocalStore, role: &RoleId) {
        if self.0.get(role).is_some_and(|lag| !lag.holds(store, role)) {
            self.0.remove(role);
        }
    }

    /// `source` turned out to have nothing newer.
    pub fn withdraw(&mut self, role: &RoleId, source: PeerId) {
        if self.0.get(role).is_some_and(|lag| lag.source == source) {
            self.0.remove(role);
        }
    }

    pub fn iter<'a>(
        &'a self,
        store: &'a LocalStore,
    ) -> impl Iterator<Item = (&'a RoleId, &'a Lag)> {
        self.0.iter().filter(|(role, lag)| lag.holds(store, role))
    }
}

impl Lag {
    fn holds(&self, store: &LocalStore, role: &RoleId) -> bool {
        store.replicas.last_of(role) < self.goal && store.slots.get(store.slot_of(role)).is_some()
    }
}
