//! Takes a caller's order to declare a peer lost: once, and only with a date.

use super::PeerState;
use crate::parking::Arrival;
use alloc::vec;
use selvedge_holder::caller::Caller;
use selvedge_membership::Began;
use selvedge_types::dating::{self, Dating};
use selvedge_types::operation::Order;
use selvedge_types::request::{Refusal, Response};
use selvedge_types::{Cx, SmolStr};
use selvedge_view::View;

impl PeerState {
    pub(super) fn on_loss(
        &mut self,
        cx: &mut Cx,
        arrival: &Arrival,
        caller: Caller,
        view: &View,
        name: SmolStr,
    ) {
        let (membership, arrived) = (&self.membership, self.arrived(arrival));
        let dating = dating::decode::<Dating>(&arrival.frame.body);
        let Some((&[id], dating)) = dating.as_ref().map(|it| (&it.ids[..], it)) else {
            let cause = "an order to declare a peer lost needs an id";
            return caller.refuse(cx, view.version(), Refusal::Invalid(cause.into()));
        };
        let carried_out = membership.carried_out(id).filter(|_| !cx.bug("order-lands-twice"));
        if let Some(version) = carried_out {
            return caller.answer(cx, version, Response::Ordered);
        }
        let stamp = membership.stamp(cx.now);
        let at = match dating.on(stamp) {
            Some(at) => at,
            None if cx.bug("order-dated-on-arrival") => arrived,
            None => return caller.ask_for_date(cx, stamp),
        };
        let order = Order::DeclareLost(name);
        if self.orders.take(cx, view, caller, &order, Some(id))
            && !self.membership.take_order(cx, order, Began { at, ids: vec![id] })
        {
            self.orders.refuse_overtaken(cx, view, caller);
        }
    }
}
