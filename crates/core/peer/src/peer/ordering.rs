//! Takes a caller's order. A person's needs a date, and a declared loss is taken once.

use super::PeerState;
use crate::parking::Arrival;
use selvedge_holder::caller::Caller;
use selvedge_membership::Began;
use selvedge_types::dating::{self, Dating};
use selvedge_types::operation::Order;
use selvedge_types::request::{Refusal, Response};
use selvedge_types::{Cx, Time, ViewVersion};
use selvedge_view::View;

impl PeerState {
    /// When `order` was given, or `None` if its caller has yet to say so on this peer's clock.
    pub(super) fn date_of(&self, cx: &Cx, arrival: &Arrival, order: &Order) -> Option<Began> {
        match order.fence() {
            // A role never gives up.
            Some(_) => Some(self.arrived(arrival).into()),
            None => self.date_in(cx, arrival),
        }
    }

    /// When a dated call's time ends, if it has come before that. If not, its caller is sent a stamp.
    pub(super) fn deadline_of(
        &self,
        cx: &mut Cx,
        arrival: &Arrival,
        caller: Caller,
    ) -> Option<Time> {
        let deadline = self.date_in(cx, arrival).map(|it| it.deadline).filter(|it| cx.now < *it);
        if deadline.is_none() {
            caller.ask_for_date(cx, self.membership.stamp(cx.now));
        }
        deadline
    }

    fn date_in(&self, cx: &Cx, arrival: &Arrival) -> Option<Began> {
        let on_arrival = Began::from(self.arrived(arrival));
        let dating = dating::decode::<Dating>(&arrival.frame.body)?;
        let caller = arrival.frame.open().ok()?.sender;
        let may_be_older = self.membership.view()?.shows_absence(caller.peer, caller.view);
        match dating.on(self.membership.stamp(cx.now)).filter(|_| !may_be_older) {
            Some(at) => Some(Began { at, deadline: dating.deadline, ..on_arrival }),
            None => cx.bug("order-dated-on-arrival").then_some(on_arrival),
        }
    }

    /// `seen` is the newest view that the caller had heard of.
    pub(super) fn on_order(
        &mut self,
        cx: &mut Cx,
        arrival: &Arrival,
        caller: Caller,
        view: &View,
        mut order: Order,
        seen: ViewVersion,
    ) {
        if matches!(order, Order::DeclareLost(_)) {
            return self.on_loss(cx, arrival, caller, view, order);
        }
        let Some(given) = self.date_of(cx, arrival, &order) else {
            return caller.ask_for_date(cx, self.membership.stamp(cx.now));
        };
        // A caller that still waits asks again, and shows that it has heard of this view.
        let may_be_over = given.deadline <= cx.now
            || self.membership.may_be_over(&order, seen) && !cx.bug("order-outlives-its-answer");
        if may_be_over && view.has_order(&order) == Ok(false) {
            caller.refuse(cx, view.version(), Refusal::CatchingUp);
        } else if let Err(refusal) = self.assure(cx, &mut order, given.at) {
            caller.refuse(cx, view.version(), refusal);
        } else if self.orders.take(cx, view, caller, &order, None) {
            self.membership.take_order(cx, order, given);
        }
    }

    fn on_loss(
        &mut self,
        cx: &mut Cx,
        arrival: &Arrival,
        caller: Caller,
        view: &View,
        order: Order,
    ) {
        let dating = dating::decode::<Dating>(&arrival.frame.body);
        let Some(&[id]) = dating.as_ref().map(|it| &it.ids[..]) else {
            let cause = "an order to declare a peer lost needs an id";
            return caller.refuse(cx, view.version(), Refusal::Invalid(cause.into()));
        };
        let carried_out = self.membership.carried_out(id).filter(|_| !cx.bug("order-lands-twice"));
        if let Some(version) = carried_out {
            return caller.answer(cx, version, Response::Ordered);
        }
        let Some(Began { at, .. }) = self.date_of(cx, arrival, &order) else {
            return caller.ask_for_date(cx, self.membership.stamp(cx.now));
        };
        // Views may need several losses at once, so each outlasts its caller, and ends with its age.
        let given = Began { at, ids: [id].into(), deadline: Time::NEVER };
        if self.orders.take(cx, view, caller, &order, Some(id))
            && !self.membership.take_order(cx, order, given)
        {
            self.orders.refuse_overtaken(cx, view, caller);
        }
    }
}
