//! Pins and takedowns: their ids, their fences, and what they cost a view.

use selvedge_types::operation::Order;
use selvedge_types::pin::MAX_PINS;
use selvedge_types::request::Refusal;
use selvedge_types::{FabricId, Fence, Generation, Hash, Incarnation, PinId, SlotId, TrustLevel};
use selvedge_view::{Applicant, Edit, Founding, Grace, Recall, View};

fn founder() -> Applicant {
    let (name, site, address) = ("p0".into(), "s0".into(), ([127, 0, 0, 1], 1).into());
    Applicant { name, site, address, weight: 1, kinds: vec!["some-kind".into()] }
}

fn found() -> View {
    let (members, grace) = (vec![founder()], Grace::default());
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
fn a_catalog_gets_the_pin_that_freeing_needs_though_all_are_taken() {
    let own = |name| create(name, fence("dataset-catalog/3", 1));
    let others = (1..MAX_PINS).map(|number| create(&format!("p{number}"), None));
    let full = after(&found(), [own("first")].into_iter().chain(others));
    assert_eq!(full.has_order(&own("second")), Ok(false));
    assert!(after(&full, [own("second")]).has_order(&own("third")).is_err());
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
fn a_roles_fence_outlasts_its_last_pin() {
    let view = after(&found(), [create("a", fence("k/x", 5))]);
    let dropped = after(&view, [drop_pin(1, fence("k/x", 6))]);
    assert_eq!(dropped.fenced_by(&create("a", fence("k/x", 5))), Some(Generation(6)));
    // An admin drops the pin, and the next owner's drop then finds nothing to do.
    let view = after(&view, [drop_pin(1, None)]);
    assert_eq!(view.fenced_by(&create("a", fence("k/x", 4))), Some(Generation(5)));
    let view = after(&view, [drop_pin(1, fence("k/x", 7))]);
    assert_eq!(after(&view, [create("a", fence("k/x", 6))]).pins().len(), 0);
}

#[test]
fn a_late_copy_of_an_order_makes_no_pin_after_the_drop() {
    let since =
        |view: &View| Order::CreatePinSince { name: "a".into(), fence: None, seen: view.version() };
    let made = after(&found(), [since(&found())]);
    let dropped = after(&made, [drop_pin(1, None)]);
    assert_eq!(after(&dropped, [since(&found()), since(&made)]).pins().len(), 0);
    assert_eq!(after(&dropped, [since(&dropped)]).find_pin(None, "a"), Some(PinId(2)));
}

#[test]
#[should_panic(expected = "the view keeps the roles' names")]
fn known_issue_views_keep_the_name_of_each_role_that_has_dropped_a_pin() {
    let orders = (1..=10_000).flat_map(|pin| {
        let fence = fence(&format!("k/{pin}"), 1);
        [create("a", fence.clone()), drop_pin(pin, fence)]
    });
    let orders = Vec::from_iter(orders);
    let view = orders.chunks(200).fold(found(), |view, orders| after(&view, orders.to_vec()));
    assert_eq!(view.dropped_count(), 10_000);
    let added = view.snapshot().len() - found().snapshot().len();
    assert!(added < 50_000, "the view keeps the roles' names, in {added} bytes");
}

#[test]
fn dropped_pins_take_no_space() {
    let (mut view, empty) = (found(), found().snapshot().len());
    for round in 0..100_u64 {
        let pins = (round * 100 + 1..).take(100);
        view = after(&view, pins.flat_map(|pin| [create("a", None), drop_pin(pin, None)]));
    }
    assert_eq!(view.dropped_count(), 10_000);
    assert!(view.snapshot().len() < empty + 100);
}

fn hashes() -> impl Iterator<Item = Hash> {
    (0..3000_u32).map(|number| Hash::of(&number.to_le_bytes()))
}

#[test]
fn no_takedown_is_forgotten() {
    let view = after(&after(&found(), hashes().map(Order::TakeDown)), []);
    assert!(view.check(&Edit::ForgetTakedowns(1)).is_err());
    assert!(hashes().all(|hash| view.keeps_takedown(&hash)));
    assert_eq!((0..4).flat_map(|slot| view.takedowns_in(SlotId(slot))).count(), 3000);
}

#[test]
fn takedowns_that_older_rules_forgot_are_listed_again_slot_by_slot() {
    let edited = |view: &View, edits| {
        View::decode(view.snapshot()).unwrap().apply(&view.prepare(edits).0).unwrap()
    };
    let recall = |slot| {
        let hashes = hashes().filter(|hash| hash.slot(4) == SlotId(slot)).collect();
        Edit::Recall(Recall { hashes, slots: vec![SlotId(slot)] })
    };
    let view = after(&found().under_rules(2), hashes().map(Order::TakeDown));
    let view = edited(&view, vec![Edit::ForgetTakedowns(2998)]);
    assert!(view.takedowns_after(0).count() == 2 && view.check(&recall(0)).is_err());
    let admit = Edit::Admit {
        applicant: Box::new(founder()),
        incarnation: Incarnation(1),
        predecessor: None,
        trust_level: TrustLevel::Trusted,
        rules: 3,
    };
    let view = edited(&edited(&view, vec![admit, Edit::Rules(3)]), vec![recall(0), recall(2)]);
    assert_eq!([0, 1, 2, 3].map(|it| view.has_forgotten(SlotId(it))), [false, true, false, true]);
    let view = edited(&view, vec![recall(1), recall(3)]);
    assert!(view.forgotten_takedowns() == 0 && hashes().all(|hash| view.keeps_takedown(&hash)));
}
