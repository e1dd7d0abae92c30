//! The list of chunks that have no good copy.

use super::fabric::Fabric;
use selvedge_types::operation::Order;
use selvedge_types::{Hash, PeerId, PinId, Pins, SlotId};
use selvedge_view::{Edit, MAX_LOST_CHUNKS, Sighting, View};
use std::ops::Range;

fn name(number: usize) -> Hash {
    Hash::of(&number.to_le_bytes())
}

fn running() -> Fabric {
    let mut fabric = Fabric::new(3, 3, 1);
    fabric.start(0..3);
    fabric
}

fn seen(fabric: &Fabric, peer: u32, numbers: Range<usize>, is_held: bool) -> Vec<Edit> {
    let epoch = fabric.view.slot(SlotId(0)).epoch;
    let sighting = |number| Sighting { name: name(number), pins: Pins::Permanent, epoch, is_held };
    vec![Edit::Sightings { peer: PeerId(peer), sightings: numbers.map(sighting).collect() }]
}

#[test]
fn a_loss_ends_when_a_majority_has_the_chunk_since_it_was_last_lost() {
    let mut fabric = running();
    let stale = seen(&fabric, 2, 0..1, true);
    fabric.decide(vec![Edit::Renew(SlotId(0))]);
    for (peer, is_held) in [(0, false), (0, true), (0, true), (1, false), (1, true)] {
        fabric.decide(seen(&fabric, peer, 0..1, is_held));
        assert!(View::decode(fabric.view.snapshot()).unwrap().may_have_lost(&name(0)));
    }
    assert_eq!(fabric.decide(stale), 0);
    fabric.decide(seen(&fabric, 2, 0..1, true));
    assert!(!fabric.view.may_have_lost(&name(0)));
}

#[test]
fn a_slot_that_has_lost_more_than_views_name_denies_nothing_until_that_is_accepted() {
    let mut fabric = running();
    fabric.decide(seen(&fabric, 0, 0..MAX_LOST_CHUNKS, false));
    let (full, other) = (fabric.view.version(), name(usize::MAX));
    assert!(!fabric.view.may_have_lost(&other));
    fabric.decide(seen(&fabric, 0, 0..MAX_LOST_CHUNKS + 9, false));
    assert_eq!(fabric.view.lost_chunks().len(), MAX_LOST_CHUNKS);
    for (seen, stays) in [(full, true), (fabric.view.version(), false)] {
        fabric.decide(vec![Edit::Order(Order::AcceptLoss { chunk: None, seen })]);
        let view = View::decode(fabric.view.snapshot()).unwrap();
        assert_eq!((view.lost_chunks().len(), view.may_have_lost(&other)), (0, stays));
    }
}

#[test]
fn chunks_with_many_pins_do_not_make_the_list_any_larger() {
    let mut fabric = running();
    let create = |number| Order::CreatePin { name: format!("p{number}").into(), fence: None };
    fabric.decide((0..1000).map(create).map(Edit::Order).collect());
    let (epoch, pins) = (fabric.view.slot(SlotId(0)).epoch, (1..=1000).map(PinId).collect());
    let pins = Pins::Listed(pins);
    let lose = |fabric: &mut Fabric| {
        let lost =
            |number| Sighting { name: name(number), pins: pins.clone(), epoch, is_held: false };
        let sightings = (0..2000).map(lost).collect();
        fabric.decide(vec![Edit::Sightings { peer: PeerId(0), sightings }]);
        assert!((0..2000).all(|number| fabric.view.may_have_lost(&name(number))));
        assert!(fabric.view.snapshot().len() < MAX_LOST_CHUNKS * 40);
        fabric.view.lost_chunks().len()
    };
    let named = lose(&mut fabric);
    fabric
        .decide(vec![Edit::Order(Order::AcceptLoss { chunk: None, seen: fabric.view.version() })]);
    assert_eq!(lose(&mut fabric), named, "what is accepted leaves room");
}
