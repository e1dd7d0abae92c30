//! Operators' orders that wait for a view to have them.

use crate::holding::Caller;
use alloc::collections::VecDeque;
use selvedge_types::Cx;
use selvedge_types::operation::Order;
use selvedge_types::request::{Refusal, Say};
use selvedge_view::View;

/// A caller whose order is pushed out by newer ones asks again.
const MAX_WAITING: usize = 64;

#[derive(Default)]
pub struct Orders {
    waiting: VecDeque<(Caller, Order)>,
}

impl Orders {
    /// Takes an order, and says whether a new view is needed for it.
    pub fn take(&mut self, cx: &mut Cx, view: &View, caller: Caller, order: &Order) -> bool {
        if let Some(cause) = view.objection_to(order) {
            caller.refuse(cx, view.version(), Refusal::Invalid(cause));
            return false;
        }
        let waits = !answer(cx, view, caller, order);
        if waits {
            self.waiting.retain(|(other, _)| *other != caller);
            if self.waiting.len() == MAX_WAITING {
                self.waiting.pop_front();
            }
            self.waiting.push_back((caller, order.clone()));
        }
        waits
    }

    pub fn on_view(&mut self, cx: &mut Cx, view: &View) {
        self.waiting.retain(|(caller, order)| !answer(cx, view, *caller, order));
    }
}

fn answer(cx: &mut Cx, view: &View, caller: Caller, order: &Order) -> bool {
    let say = match view.has_order(order) {
        Ok(false) => return false,
        Ok(true) => Say::Ordered,
        Err(cause) => Say::Refused(Refusal::Invalid(cause)),
    };
    caller.answer(cx, view.version(), say);
    true
}
