//! The last views that may have changed the answer to an order.
//!
//! A copy of an order can wait in a link or a paused process while another copy is answered, and
//! the operator goes on to reverse it. So a copy counts only if its sender still wanted it in such a view.

use alloc::collections::BTreeMap;
use selvedge_types::operation::Order;
use selvedge_types::pin::MAX_PINS;
use selvedge_types::{PinId, ViewVersion};
use selvedge_view::View;

#[derive(Default)]
pub(crate) struct Verdicts {
    /// The last view that changed a member or the declared roles.
    roster: ViewVersion,
    /// The last that changed whether a member is lost.
    losses: ViewVersion,
    /// The last that dropped a pin.
    pins: ViewVersion,
    /// The last that did so when there was no room for another.
    room: ViewVersion,
    /// The one that made each live pin. Until then, its drop was refused.
    made: BTreeMap<PinId, ViewVersion>,
}

impl Verdicts {
    /// `before` is the view before it, unless some were skipped.
    pub(super) fn on_view(&mut self, before: Option<&View>, view: &View) {
        let version = view.version();
        let Some((before, changed)) = before.zip(view.changed_members()) else {
            let [roster, losses, pins, room] = [version; 4];
            let made = self.with_pins_of(view);
            return *self = Verdicts { roster, losses, pins, room, made };
        };
        if !changed.is_empty()
            || before.declared() != view.declared()
            || !before.has_regions_of(view)
        {
            self.roster = version;
        }
        let is_lost = |view: &View, peer| view.member(peer).is_some_and(|it| it.lost);
        if changed.iter().any(|&peer| is_lost(before, peer) != is_lost(view, peer)) {
            self.losses = version;
        }
        if before.dropped_count() != view.dropped_count() {
            self.pins = version;
        }
        if self.pins == version && before.pins().len() >= MAX_PINS {
            self.room = version;
        }
        if self.pins == version || before.pins().len() != view.pins().len() {
            self.made = self.with_pins_of(view);
        }
    }

    fn with_pins_of(&self, view: &View) -> BTreeMap<PinId, ViewVersion> {
        let made = |pin| self.made.get(&pin).copied().unwrap_or(view.version());
        view.pins().map(|(pin, _)| (pin, made(pin))).collect()
    }

    /// Whether `order`, last known to be wanted in view `seen`, may have been answered by a view that
    /// a later one has undone.
    pub fn may_be_over(&self, order: &Order, seen: ViewVersion) -> bool {
        match order {
            Order::Drain(_)
            | Order::Undrain(_)
            | Order::Remove(_)
            | Order::Revoke { .. }
            | Order::NameRegions(_)
            | Order::DeclareRoles { .. } => seen < self.roster,
            // It carries its own date.
            Order::AcceptLoss { .. } => false,
            Order::DeclareLost(_) => seen < self.losses,
            Order::CreatePin { .. } => seen < self.pins,
            // Once it is carried out, views judge it by its own date.
            Order::CreatePinSince { .. } => seen < self.room,
            Order::DropPin { pin, .. } => self.made.get(pin).is_some_and(|&made| seen < made),
            Order::TakeDown(_) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::{format, vec, vec::Vec};
    use selvedge_types::{FabricId, Incarnation, TrustLevel};
    use selvedge_view::{Applicant, Edit, Founding, Grace, RULES};

    /// A fabric of one peer, which is up.
    fn founded() -> View {
        let (name, site, address) = ("p".into(), "s".into(), ([127, 0, 0, 1], 1).into());
        let applicant = Applicant { name, site, address, weight: 1, kinds: vec![] };
        let (members, grace) = (vec![applicant.clone()], Grace::default());
        let founding = Founding { fabric: FabricId(1), slots: 8, members, declared: vec![], grace };
        let admit = Edit::Admit {
            applicant: applicant.into(),
            incarnation: Incarnation(1),
            predecessor: None,
            trust_level: TrustLevel::Trusted,
            rules: RULES,
        };
        View::found(founding).unwrap().prepare(vec![admit]).1
    }

    /// `before` refuses `order` and `edit` lifts that, so only a caller who has seen as much counts.
    fn assert_refusal_is_final(before: &View, edit: Edit, order: &Order) {
        let (mut verdicts, view) = (Verdicts::default(), before.prepare(vec![edit]).1);
        assert!(before.has_order(order).is_err() && view.has_order(order) == Ok(false));
        verdicts.on_view(None, before);
        verdicts.on_view(Some(before), &view);
        assert!(verdicts.may_be_over(order, before.version()), "{order:?} outlives its refusal");
        assert!(!verdicts.may_be_over(order, view.version()));
    }

    #[test]
    fn a_pin_that_found_no_room_is_not_made_once_there_is() {
        let create =
            |n| Edit::Order(Order::CreatePin { name: format!("p{n}").into(), fence: None });
        let view = founded();
        let full = view.prepare(Vec::from_iter((0..MAX_PINS).map(create))).1;
        let order = Order::CreatePinSince { name: "a".into(), fence: None, seen: full.version() };
        let drop = Edit::Order(Order::DropPin { pin: PinId(1), fence: None });
        assert_refusal_is_final(&full, drop, &order);
    }
}
