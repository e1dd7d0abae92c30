//! Answers from another peer than was asked, which has taken that one's address.

use crate::caller::Caller;
use selvedge_types::operation::{Done, Operation, Order, Topic};
use selvedge_types::request::{Refusal, Response};
use selvedge_types::*;
use selvedge_view::Edit;

const NOT_CACHED: Response = Response::Refused(Refusal::NotCached);

#[test]
fn a_status_counts_only_if_it_is_that_of_the_member_asked() {
    for (peer, name) in [(Some(1), "p1"), (None, "p1"), (Some(2), "p2")] {
        let mut caller = Caller::new(3, 3, 4);
        caller.submit(Operation::Inspect { peer: PeerId(1), topic: Topic::Status });
        let ([sent], report) = (caller.sent(), Bytes::from(format!(r#"{{"id":"{name}"}}"#)));
        assert_eq!(sent.body, "p1", "no other process answers a question with this name");
        caller.answer_as(peer.map(PeerId), &sent, Response::Report, report.clone());
        assert_eq!(caller.outcome(), (name == "p1").then_some(Ok(Done::Report(report))));
    }
}

#[test]
fn a_process_that_is_not_listed_does_not_speak_for_a_members_cache() {
    let mut caller = Caller::new(3, 3, 4);
    caller.submit(Operation::SearchCaches(Hash::of(b"list")));
    let [first, second, last] = caller.sent();
    caller.answer(&first, NOT_CACHED);
    caller.answer(&second, NOT_CACHED);
    caller.answer_as(None, &last, NOT_CACHED, Bytes::new());
    assert_eq!(caller.outcome(), None);
}

#[test]
fn a_process_that_is_not_listed_does_not_hear_of_a_drop_for_a_member() {
    let mut caller = Caller::new(3, 3, 4);
    caller.edit(vec![Edit::Order(Order::CreatePin { name: "a".into(), fence: None })]);
    let order = Order::DropPin { pin: PinId(1), fence: None };
    caller.submit(Operation::Order(order.clone()));
    let [mut given] = caller.sent();
    caller.edit(vec![Edit::Order(order)]);
    given.request.epoch = caller.view.version();
    caller.answer(&given, Response::Ordered);
    let [first, _] = caller.sent();
    caller.answer_as(None, &first, NOT_CACHED, Bytes::new());
    assert_eq!(caller.outcome(), None);
    caller.answer(&first, NOT_CACHED);
    assert_eq!(caller.outcome(), Some(Ok(Done::Ordered)));
}
