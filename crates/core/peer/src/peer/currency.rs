//! Answers that an old view would get wrong, which wait until the view is confirmed.
//!
//! A peer can be replaced without knowing it, and a clock that stood still can't tell it how long it
//! was away. So these answers need word from a majority that was given after the request arrived.

use super::PeerState;
use crate::data_plane::DataPlane;
use crate::orders;
use crate::parking::Arrival;
use selvedge_repair::restore::may_precede_skip;
use selvedge_role::Control;
use selvedge_types::Cx;
use selvedge_types::operation::{Invocation, Order};
use selvedge_types::request::{CallId, Refusal, RequestKind};

impl PeerState {
    /// Says why `kind` must wait, if it must, and then asks for the confirmation.
    pub(super) fn awaits_confirmation(
        &mut self,
        cx: &mut Cx,
        arrival: &Arrival,
        kind: &RequestKind,
    ) -> Option<Refusal> {
        let DataPlane { store, owners, .. } = self.data_plane.as_deref()?;
        // Before the skip, a pin would get the id of one that the backup has forgotten.
        if let RequestKind::Order(Order::CreatePin { .. } | Order::CreatePinSince { .. }) = kind
            && may_precede_skip(store)
        {
            return Some(Refusal::CatchingUp);
        }
        let rests_on_view = match kind {
            RequestKind::Confirm(hash) => !store.holds(hash) && !cx.bug("absent-on-old-proof"),
            RequestKind::Put { pin, .. } => {
                // Contact comes back before the views do, and those may have written this disk off.
                let is_back = self.membership.current_at() < self.lapsed_at
                    && self.membership.has_majority(cx.now);
                !store.view.knows_pin(*pin) || is_back && self.heard_of > store.view.version()
            }
            // One that lacks its date is only sent a stamp.
            RequestKind::Order(order) => {
                orders::rests_on_view(&store.view, order)
                    && self.date_of(cx, arrival, order).is_some()
                    && !(store.view.has_order(order) == Ok(false)
                        && cx.bug("order-meets-past-view"))
            }
            RequestKind::Call { id: CallId::Message { .. }, .. } => false,
            // These are denied with no turn, whose commit would show that the owner is current.
            RequestKind::Call { invocation: Invocation { role, method, .. }, .. } => {
                Control::named(method) == Some(Control::Delete) && store.view.is_declared(role)
                    || owners.registry().check_method(role, method).is_err()
                        && store.replicas.get(role).is_none()
            }
            RequestKind::ConfirmView => true,
            _ => false,
        };
        if !rests_on_view {
            return None;
        }
        let arrived = self.arrived(arrival);
        // Membership may have views that the local store has yet to be told of.
        let is_told = self.membership.view().is_some_and(|it| it.version() == store.view.version());
        if is_told && self.membership.current_at() >= Some(arrived) {
            return None;
        }
        cx.mark("view-confirming");
        self.membership.confirm(cx, arrived);
        let has_majority = self.membership.has_majority(cx.now);
        Some(if has_majority { Refusal::CatchingUp } else { Refusal::NoMajority })
    }
}
