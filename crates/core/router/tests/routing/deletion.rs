use crate::caller::Caller;
use selvedge_types::operation::{Done, Operation, Order};
use selvedge_types::request::{Refusal, Response, Source};
use selvedge_types::*;
use selvedge_view::Edit;

const NOT_CACHED: Response = Response::Refused(Refusal::NotCached);

#[test]
fn a_drop_ends_only_once_no_two_holders_of_a_slot_have_yet_to_hear_of_it() {
    let mut caller = Caller::new(5, 5, 64);
    caller.edit(vec![Edit::Order(Order::CreatePin { name: "a".into(), fence: None })]);
    let (order, before) = (Order::DropPin { pin: PinId(1), fence: None }, caller.view.clone());
    caller.submit(Operation::Order(order.clone()));
    let [mut given] = caller.sent();
    caller.edit(vec![Edit::Order(order)]);
    given.request.epoch = caller.view.version();
    caller.answer(&given, Response::Ordered);
    let [first, second, behind, _] = caller.sent();
    caller.answer(&first, NOT_CACHED);
    caller.answer(&second, NOT_CACHED);
    let after = std::mem::replace(&mut caller.view, before);
    caller.answer(&behind, Response::Refused(Refusal::CatchingUp));
    assert_eq!(caller.outcome(), None);
    caller.view = after;
    caller.wait(600);
    let [behind, _silent] = caller.sent();
    caller.answer(&behind, NOT_CACHED);
    assert_eq!(caller.outcome(), Some(Ok(Done::Ordered)));
}

#[test]
fn a_search_asks_every_cache_before_it_finds_nothing() {
    for (body, found) in [("list", Done::Chunk("list".into())), ("rotten", Done::Absent)] {
        let mut caller = Caller::new(3, 3, 4);
        caller.submit(Operation::SearchCaches(Hash::of(b"list")));
        let [first, second, last] = caller.sent();
        caller.answer(&first, NOT_CACHED);
        caller.answer(&second, NOT_CACHED);
        assert_eq!(caller.outcome(), None);
        caller.answer_with(&last, Response::Cached { source: Source::Kept, homes: 1 }, body.into());
        assert_eq!(caller.outcome(), Some(Ok(found)));
    }
}

#[test]
fn an_order_for_a_pin_goes_to_a_peer_that_holds_a_slot() {
    let mut caller = Caller::new(60, 5, 1);
    caller.submit(Operation::Order(Order::CreatePin { name: "a".into(), fence: None }));
    let [given] = caller.sent();
    assert_eq!(caller.view.slots_of(given.to).len(), 1);
}

#[test]
fn an_order_moves_on_from_peers_that_all_fail_it() {
    let mut caller = Caller::warm(12, 1, 64);
    caller.submit(Operation::Order(Order::DeclareLost("p0".into())));
    caller.wait(9000);
    let asked = std::collections::BTreeSet::from_iter(caller.drain().iter().map(|sent| sent.to));
    assert!(asked.len() > 8, "{asked:?}");
}
