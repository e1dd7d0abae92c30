//! When a read stops counting on a role's owner.

use super::run::WORK;
use super::{Heard, Run};
use selvedge_types::{Duration, PeerId, SlotConfig};

/// What is allowed for the two fsyncs behind a record that a read must wait for.
const SYNCS: Duration = Duration::from_millis(10);

impl Run<'_, '_> {
    /// Whether `owner` has refused, is silent, or has taken longer than a sound one would.
    ///
    /// A reading may wait for a record to reach a replica, which then hands it over. That way round
    /// is longer by at most the caller's own round trip to the replica.
    pub fn is_owner_late(&mut self, owner: PeerId, config: &SlotConfig) -> bool {
        let contact = self.contacts.of(owner).map(|contact| (contact.heard, contact.overdue));
        let overdue = match contact {
            Some((Heard::Nothing, overdue)) => overdue,
            Some((Heard::Acked { .. }, _)) => return false,
            Some((Heard::Failure, _)) | None => return true,
        };
        if self.is_gathered() {
            // A hot role's records wait for their batch, and its replicas have no packets to spare.
            return self.reached(overdue) || self.rank(owner).1;
        }
        let replicas = config.up.iter().filter(|&&peer| peer != owner);
        let trips = replicas.filter_map(|&it| self.health.round_trip(self.view.member(it)?.site));
        let allowed = trips.min().map_or(WORK, |nearest| nearest + SYNCS);
        self.reached(overdue.before(WORK.saturating_sub(allowed))) || self.rank(owner).1
    }
}
