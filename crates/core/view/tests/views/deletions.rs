//! Pins and takedowns: their ids, their fences, and what they cost a view.

use selvedge_types::operation::Order;
use selvedge_types::pin::MAX_PINS;
use selvedge_types::request::Refusal;
use selvedge_types::{FabricId, Fence, Generation, Hash, PinId};
use selvedge_view::{Applicant, Edit, Founding, Grace, View};

fn found() -> View {
    let (name, site, address) = ("p0".into(), "s0".into(), ([127, 0, 0, 1], 1).into());
    let members = vec![Applicant { name, site, address, weight: 1, kinds: Vec::new() }];
    let grace = Grace::default();
    View::found(Founding { fabric: FabricId(1), slots: 4, members, declared: vec![], grace })
        .unwrap()
}

/// The next view, as a peer that had only a snapshot would compute it.
fn after(view: &View, orders: impl IntoIterator<Item = Order>) -> View {
    let (change, _) = view.prepare(orders.into_iter().map(Edit::Order).collect());
    View::decode(view.snapshot()).unwrap().apply(&change).unwrap()
}

fn fence(role: &str, generation: u64) -> Option<Fence> {
    Some(Fence { role: role.parse().unwrap(), generation: Generation(generation) })
}

fn create(name: &str, fence: Option<Fence>) -> Order {
    Order::CreatePin { name: name.into(), fence }
}

fn drop_pin(pin: u64, fence: Option<Fence>) -> Order {
    Order::DropPin { pin: PinId(pin), fence }
}

#[test]
fn a_repeated_drop_never_touches_a_later_pin_of_the_same_name() {
    let view = after(&found(), [create("a", None), create("a", None), drop_pin(1, None)]);
    let view = after(&view, [create("a", None), drop_pin(1, None)]);
    assert_eq!((view.find_pin(None, "a"), view.pins().len()), (Some(PinId(2)), 1));
    let check = |pin| view.check_not_deleted(&Hash::default(), PinId(pin));
    assert_eq!(
        [0, 1, 2, 3].map(check),
        [Ok(()), Err(Refusal::PinDropped(PinId(1))), Ok(()), Ok(())]
    );
}

#[test]
fn a_role_drops_only_its_own_pins_and_only_in_its_latest_generation() {
    let made = [create("a", None), create("a", fence("k/x", 5)), create("b", fence("k/x", 5))];
    let view = after(&found(), made);
    for (pin, role) in [(1, "k/x"), (2, "k/y")] {
        assert!(view.has_order(&drop_pin(pin, fence(role, 9))).unwrap_err().contains("its own"));
    }
    // The next owner only repeats what was done, and that is enough to fence the last.
    let view = after(&view, [create("a", fence("k/x", 6))]);
    for stale in [drop_pin(3, fence("k/x", 5)), create("c", fence("k/x", 5))] {
        assert_eq!(view.fenced_by(&stale), Some(Generation(6)));
        assert_eq!(after(&view, [stale]).pins().len(), 3);
    }
    assert_eq!(after(&view, [drop_pin(3, fence("k/x", 6)), drop_pin(2, None)]).pins().len(), 1);
}

#[test]
fn bad_orders_name_their_cause() {
    let full = after(&found(), (0..MAX_PINS).map(|number| create(&format!("p{number}"), None)));
    for (order, cause) in [
        (create("", None), "letters"),
        (create("12", None), "not only digits"),
        (create("a/b", None), "letters"),
        (create(&"a".repeat(65), None), "at most 64"),
        (create("more", None), "at most 4096 pins"),
        (drop_pin(0, None), "permanent"),
        (drop_pin(5000, None), "no pin 5000"),
    ] {
        assert!(full.has_order(&order).unwrap_err().contains(cause), "{cause}");
    }
}

#[test]
fn dropped_pins_and_old_takedowns_take_no_space() {
    let (mut view, empty) = (found(), found().snapshot().len());
    for round in 0..100_u64 {
        let pins = (round * 100 + 1..).take(100);
        view = after(&view, pins.clone().flat_map(|pin| [create("a", None), drop_pin(pin, None)]));
        view = after(&view, pins.map(|number| Order::TakeDown(Hash::of(&number.to_le_bytes()))));
        view = view.prepare(vec![Edit::ForgetTakedowns(view.takedowns() - 2)]).1;
    }
    assert_eq!((view.dropped_count(), view.takedowns()), (10_000, 10_000));
    assert_eq!(view.takedowns_after(0).count(), 2);
    assert!(view.snapshot().len() < empty + 100);
}
