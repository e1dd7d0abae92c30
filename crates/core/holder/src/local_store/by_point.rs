//! Roles in the order of their points, which is the same on every peer.

use alloc::collections::BTreeSet;
use selvedge_types::RoleId;

/// A set of roles. `None` is only a bound, before every role with its point.
#[derive(Default)]
pub struct ByPoint(BTreeSet<(u64, Option<RoleId>)>);

impl ByPoint {
    pub(super) fn insert(&mut self, role: &RoleId) {
        self.0.insert((role.point(), Some(role.clone())));
    }

    pub(super) fn remove(&mut self, role: &RoleId) {
        self.0.remove(&(role.point(), Some(role.clone())));
        if self.0.is_empty() {
            // An emptied tree would keep its last node.
            self.0 = BTreeSet::new();
        }
    }

    /// Those from the point `first` on, with their points.
    pub fn from(&self, first: u64) -> impl Iterator<Item = (u64, &RoleId)> {
        self.0.range((first, None)..).filter_map(|(point, role)| Some((*point, role.as_ref()?)))
    }

    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = &RoleId> {
        self.from(0).map(|(_, role)| role)
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
