//! Giving a hot role's request to a gatherer, in place of its holders.

use super::{Heard, Obstacle, Run};
use selvedge_types::operation::Invocation;
use selvedge_types::request::{CallId, Portion, Refusal, RequestKind, may_be_gathered};
use selvedge_types::{Bytes, Duration, OpId, PeerId, RoleId, SlotConfig, Time};

/// The least time between a caller's packets to a gatherer.
const SPACING: Duration = Duration::from_millis(20);
/// What is allowed for a gatherer's batch, and for its round trip to the owner.
pub(super) const GATHERING: Duration = Duration::from_millis(250);
/// One operation in so many goes to the holders itself, once gatherers that run have failed it.
const SCOUT_ONE_IN: u64 = 32;

impl Run<'_, '_> {
    /// Whether this operation is a gatherer's own query.
    pub fn is_gathered(&self) -> bool {
        OpId::request(self.id, 0).is_gathered()
    }

    /// When a small request for `peer` leaves. A gatherer's must leave with the rest of its batch.
    pub(super) fn departure(&mut self, peer: PeerId, kind: &RequestKind) -> Time {
        let least =
            if matches!(kind, RequestKind::Gather { .. }) { SPACING } else { Duration::ZERO };
        if self.is_gathered() { self.cx.now } else { self.health.book(self.cx.now, peer, least) }
    }

    /// Leaves the request to a gatherer if the role is hot, and says whether one has it or will.
    /// `id` is `None` for a read.
    pub fn consign(
        &mut self,
        owner: PeerId,
        config: &SlotConfig,
        invocation: &Invocation,
        id: Option<&CallId>,
    ) -> bool {
        let (now, role) = (self.cx.now, &invocation.role);
        let heat = self.health.hot_roles.heat(now, role);
        let Some(heat) = heat.filter(|_| !self.is_gathered() && may_be_gathered(invocation, id))
        else {
            return false;
        };
        // Its holders are not asked again, pinged or probed while they are late.
        if let Some(contact) = self.contacts.of(owner).filter(|it| it.heard == Heard::Nothing)
            && !self.reached(if id.is_some() { contact.again } else { contact.overdue })
        {
            return true;
        }
        // Other gatherers would pass the request on a second time.
        let pair = match self.contacts.consigned.take() {
            Some((asked, pair)) if asked == owner => pair,
            earlier => {
                earlier.into_iter().flat_map(|it| it.1).for_each(|it| self.contacts.forget(it));
                self.health.gatherers(now, self.view, role, config)
            }
        };
        let usable = pair.iter().copied().find(|&gatherer| self.is_usable(gatherer));
        let gatherer = usable.or_else(|| {
            // Each has had its turn. The holders are the likelier cause, and would drown in their callers.
            let is_sent_off = |it: &Obstacle| id.is_none() && it.refusal == Refusal::Misdirected;
            let goes_round = self.id.is_multiple_of(SCOUT_ONE_IN)
                || self.contacts.obstacle.as_ref().is_some_and(is_sent_off);
            pair.iter()
                .copied()
                .find(|&it| !goes_round && matches!(self.rank(it), (false, false, _)))
        });
        self.contacts.consigned = Some((owner, pair));
        let Some(gatherer) = gatherer else { return false };
        if self.may_ask(gatherer, config.epoch) {
            self.cx.mark("router-asks-gatherer");
            let kind = RequestKind::Gather { invocation: invocation.clone(), id: id.cloned() };
            let (epoch, patient_until) =
                (self.view.version(), now + 2 * heat.interval() + GATHERING);
            self.ask_for(gatherer, epoch, kind, Portion::Whole, Bytes::new(), patient_until);
        }
        true
    }

    /// Whether it is still this gatherer's turn.
    fn is_usable(&mut self, gatherer: PeerId) -> bool {
        match self.contacts.heard(gatherer) {
            _ if !self.view.is_up(gatherer) => false,
            // One that runs is asked once more. After that it may be the only one that can't reach the owner.
            Some(Heard::Nothing) => {
                let is_repeat = self.contacts.of(gatherer).is_some_and(|it| it.tries > 1);
                let is_running = self.is_awaited(gatherer) || !self.rank(gatherer).1;
                is_running && !(is_repeat && self.is_resend_due(gatherer))
            }
            // A busy owner is no reason to go round its gatherer.
            Some(_) => self.contacts.precedence.met_busy,
            None => self.is_fit_gatherer(gatherer),
        }
    }

    fn is_fit_gatherer(&mut self, peer: PeerId) -> bool {
        !self.rank(peer).1 && !self.would_refuse(peer)
    }

    /// Whether the role is hot, and a gatherer would take this operation.
    pub fn has_gatherer(&mut self, role: &RoleId) -> bool {
        let (now, config) = (self.cx.now, self.view.slot(role.slot(self.view.slot_count())));
        self.health.hot_roles.heat(now, role).is_some()
            && (self.health.gatherers(now, self.view, role, &config).into_iter())
                .any(|peer| self.is_fit_gatherer(peer))
    }

    fn is_resend_due(&mut self, peer: PeerId) -> bool {
        let again = self.contacts.of(peer).map(|contact| contact.again);
        again.is_none_or(|again| self.reached(again))
    }

    /// Whether a gatherer has just passed on that the owner is too busy for this operation.
    pub fn is_refused_through_gatherer(&self) -> bool {
        self.contacts.consigned.is_some() && self.contacts.list.iter().any(|contact| contact.busy)
    }
}
