//! Takes a caller's order to declare a peer lost: once, and only with a date.

use super::PeerState;
use crate::orders;
use crate::parking::Arrival;
use alloc::vec;
use selvedge_holder::caller::Caller;
use selvedge_membership::Began;
use selvedge_types::dating::{self, Dating, OrderId};
use selvedge_types::operation::Order;
use selvedge_types::request::{Refusal, Response};
use selvedge_types::{Cx, SmolStr, ViewVersion};
use selvedge_view::View;

impl PeerState {
    /// `seen` is the caller's newest view.
    pub(super) fn on_loss(
        &mut self,
        cx: &mut Cx,
        arrival: &Arrival,
        caller: Caller,
        view: &View,
        name: SmolStr,
        seen: ViewVersion,
    ) {
        let (membership, arrived) = (&self.membership, self.arrived(arrival));
        let dating = dating::decode::<Dating>(&arrival.frame.body);
        let (id, at) = if let Some(dating) = dating
            && let [id] = dating.ids[..]
        {
            let carried_out = membership.carried_out(id).filter(|_| !cx.bug("order-lands-twice"));
            if let Some(version) = carried_out {
                return caller.answer(cx, version, Response::Ordered);
            }
            let stamp = membership.stamp(cx.now);
            match dating.on(stamp) {
                Some(at) => (id, at),
                None if cx.bug("order-dated-on-arrival") => (id, arrived),
                None => return caller.ask_for_date(cx, stamp),
            }
        } else {
            // An older build's order has neither. It may have waited through a pause, or be a retry.
            if membership.has_just_woken(cx.now) {
                return caller.refuse(cx, ViewVersion(0), Refusal::CatchingUp);
            }
            let declared = view.find(&name).and_then(|peer| membership.last_declared(peer));
            if let Some(version) = declared.filter(|&version| version > seen) {
                return caller.refuse(cx, version, orders::maybe_repeated());
            }
            (OrderId(cx.rng.u64()), arrived)
        };
        let order = Order::DeclareLost(name);
        if self.orders.take(cx, view, caller, &order, Some(id))
            && !self.membership.take_order(cx, order, Began { at, ids: vec![id] })
        {
            self.orders.refuse_overtaken(cx, view, caller);
        }
    }
}
