//! The first view of a large fabric that has lost power as a whole.
//!
//! The last view lists every peer as up. Those that have yet to start would stay its first ranks, delegates
//! and owners, and the detector would need a proof from among them, and further views, to mark them down.

use super::{Lead, ProposerCx};
use alloc::vec::Vec;
use selvedge_types::Time;
use selvedge_view::{Cause, Edit, Member};

impl Lead {
    /// Whether a majority of a large roster has voted, with no listed process among it.
    fn finds_no_survivor(&self, pcx: &ProposerCx) -> bool {
        // An order has its own word on who is absent.
        self.votes().is_some_and(|votes| {
            votes.count() * 2 > pcx.view.roster_len()
                && votes.trusted_and_blank().0 == 0
                && pcx.has_restarted
                && pcx.pending.is_patient(pcx.view)
                && !pcx.history.is_pending()
        })
    }

    /// Marks down those who have yet to ask. One that has only voted would outrank all whom the view admits.
    /// The view must list a majority, or the next would be another cold start, and forget whom this one ended.
    pub(super) fn absent(&self, pcx: &ProposerCx) -> Vec<Edit> {
        let ProposerCx { view, pending, .. } = pcx;
        if !self.finds_no_survivor(pcx) || !pending.has_most_restarts(view) {
            return Vec::new();
        }
        let down = |(peer, member): (_, &Member)| {
            let is_absent = member.is_up() && pending.applicant(&member.name).is_none();
            let incarnation = member.incarnation.filter(|_| is_absent)?;
            Some(Edit::Down { peer, incarnation, cause: Cause::Silent })
        };
        view.members().filter_map(down).collect()
    }

    /// Whether the voters' requests are still coming in, or the votes of a distant site that has kept its
    /// power may be.
    pub(super) fn awaits_roll_call(&self, now: Time, pcx: &ProposerCx) -> bool {
        let ProposerCx { view, pending, tuning, .. } = pcx;
        let patience = tuning.timeout + pcx.timeout_slack;
        let are_coming = !pending.has_most_restarts(view)
            && pending.arrivals.is_some_and(|it| now - it.last < patience);
        self.finds_no_survivor(pcx)
            && (are_coming || now - self.called_at < patience && !self.absent(pcx).is_empty())
    }

    /// Whether a cold start has listed a majority, of which this peer has no proof yet. Unless promises show
    /// it, each view that admits more would be a cold start too, which only its voters cross at once.
    pub(super) fn expects_majority(pcx: &ProposerCx) -> bool {
        let ProposerCx { view, pending, .. } = pcx;
        let Some(cold_start) = view.last_cold_start() else { return false };
        let listed = view.members().filter(|(_, it)| it.is_up() && it.admitted >= cold_start);
        pcx.me.is_some()
            && !pcx.has_majority
            && pending.has_restarts()
            && view.roster_len() > pending.scale.patient
            && listed.count() * 2 > view.roster_len()
    }

    /// Whether the promises still to come may show that majority.
    pub(super) fn awaits_majority(&self, now: Time, pcx: &ProposerCx) -> bool {
        self.is_cold(pcx)
            && now - self.called_at < pcx.tuning.stuck_after + pcx.timeout_slack
            && Lead::expects_majority(pcx)
    }
}
