//! Giving a hot role's request to a gatherer, in place of its holders.

use super::{Heard, Run};
use selvedge_types::operation::Invocation;
use selvedge_types::request::{CallId, LARGEST_GATHERED_ARGUMENT, RequestKind};
use selvedge_types::{Bytes, Duration, OpId, PeerId, RoleId, SlotConfig, Time};

/// The least time between a caller's packets to a gatherer.
const SPACING: Duration = Duration::from_millis(20);
/// What is allowed for a gatherer's batch, and for its round trip to the owner.
pub(super) const GATHERING: Duration = Duration::from_millis(250);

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
        if self.is_gathered()
            || invocation.args.len() > LARGEST_GATHERED_ARGUMENT
            || matches!(id, Some(CallId::Message { .. }))
        {
            return false;
        }
        // A machine that is drowning can't say so.
        let is_pending = self.contacts.heard(owner) == Some(Heard::Nothing);
        let is_late = is_pending && id.is_none() && self.is_owner_late(owner, config);
        if is_late
            || self.health.is_overdue(now, owner)
            || config.up.iter().any(|&peer| self.is_crowded(peer))
            || self.cx.rare("role-seems-hot")
        {
            self.health.hot_roles.on_overload(now, role, self.id);
        }
        if !self.health.hot_roles.is_hot(now, role) {
            return false;
        }
        if is_pending && !is_late && !self.is_resend_due(owner) {
            return false;
        }
        for gatherer in self.health.gatherers(now, self.view, role, config) {
            // The owner may have changed since.
            if self.contacts.of(gatherer).is_some_and(|contact| contact.view < config.epoch) {
                self.contacts.forget(gatherer);
            }
            let is_usable = match self.contacts.heard(gatherer) {
                // One that runs is asked once more, and passes no call on twice. After that it may
                // be the only one that can't reach the owner.
                Some(Heard::Nothing) => {
                    let is_repeat = self.contacts.of(gatherer).is_some_and(|it| it.tries > 1);
                    let is_running = self.is_awaited(gatherer) || !self.rank(gatherer).1;
                    is_running && !(is_repeat && self.is_resend_due(gatherer))
                }
                // A busy owner is no reason to go round its gatherer.
                Some(_) => self.contacts.precedence.met_busy,
                None => self.is_fit_gatherer(gatherer),
            };
            if is_usable {
                if self.may_ask(gatherer, config.epoch) {
                    self.cx.mark("router-asks-gatherer");
                    self.contacts.precedence.is_consigned = true;
                    let kind =
                        RequestKind::Gather { invocation: invocation.clone(), id: id.cloned() };
                    self.ask(gatherer, self.view.version(), kind, Bytes::new());
                }
                return true;
            }
        }
        false
    }

    fn is_fit_gatherer(&mut self, peer: PeerId) -> bool {
        !self.rank(peer).1 && !self.would_refuse(peer)
    }

    /// Whether the role is hot, and a gatherer would take this operation.
    pub fn has_gatherer(&mut self, role: &RoleId) -> bool {
        let (now, config) = (self.cx.now, self.view.slot(role.slot(self.view.slot_count())));
        self.health.hot_roles.is_hot(now, role)
            && (self.health.gatherers(now, self.view, role, &config).into_iter())
                .any(|peer| self.is_fit_gatherer(peer))
    }

    fn is_resend_due(&mut self, peer: PeerId) -> bool {
        let again = self.contacts.of(peer).map(|contact| contact.again);
        again.is_none_or(|again| self.reached(again))
    }

    /// Whether a gatherer has just passed on that the owner is too busy for this operation.
    pub fn is_refused_through_gatherer(&self) -> bool {
        self.contacts.precedence.is_consigned
            && self.contacts.list.iter().any(|contact| contact.busy)
    }
}
