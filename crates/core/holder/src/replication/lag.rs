//! Which of the peer's role copies are known to be behind another holder's, and since when.

use crate::local_store::{LocalStore, Pos};
use alloc::collections::BTreeMap;
use selvedge_types::{PeerId, RoleId, Time, ViewVersion};

/// How far one copy is behind.
#[derive(Clone, Copy, Debug)]
pub struct Lag {
    /// Since when it has been behind without a break.
    pub since: Time,
    /// The newest place that another holder is known to have.
    pub goal: Pos,
    /// That holder.
    pub source: PeerId,
    /// The view in which that was known.
    noted: ViewVersion,
}

#[derive(Default)]
pub struct Lags(BTreeMap<RoleId, Lag>);

impl Lags {
    /// `source` has the role's log up to `goal`, and this peer has less.
    pub fn note(
        &mut self,
        now: Time,
        store: &LocalStore,
        role: &RoleId,
        source: PeerId,
        goal: Pos,
    ) {
        let fresh = Lag { since: now, goal, source, noted: store.view.version() };
        let lag = self.0.entry(role.clone()).or_insert(fresh);
        if goal > lag.goal || !lag.has_source(store, role) {
            *lag = Lag { since: lag.since, ..fresh };
        }
    }

    pub fn has(&self, role: &RoleId) -> bool {
        self.0.contains_key(role)
    }

    /// How many copies are noted.
    pub fn count(&self) -> usize {
        self.0.len()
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
        store.replicas.last_of(role) < self.goal && self.has_source(store, role)
    }

    /// A source that has left the slot or restarted may have taken its last records with it. That
    /// begins an epoch, whose comparison finds what is still to be had.
    fn has_source(&self, store: &LocalStore, role: &RoleId) -> bool {
        let held = store.slots.get(store.slot_of(role));
        held.is_some_and(|held| held.config.up.contains(&self.source))
            && store.view.member(self.source).is_some_and(|member| member.since <= self.noted)
    }
}
