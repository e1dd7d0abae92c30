use crate::caller::{Caller, Sent};
use crate::roles::call;
use selvedge_router::Consignment;
use selvedge_types::net::Endpoint;
use selvedge_types::operation::{Done, Invocation};
use selvedge_types::request::{Answer, CallId, Refusal, RequestKind, Response};
use selvedge_types::*;

const GENERATION: Generation = Generation(4);

fn invocation(args: &'static str) -> Invocation {
    Invocation { role: RoleId::new("list", 0).unwrap(), method: "m".into(), args: args.into() }
}

fn reply() -> Response {
    Response::Reply { generation: GENERATION, result: Ok(Bytes::new()) }
}

fn gathered(is_hot: bool) -> Response {
    Response::Gathered { generation: GENERATION, result: Ok(Bytes::new()), is_hot }
}

/// Gives the router a client's request, as a peer does.
fn consign(gatherer: &mut Caller, op: u64, args: &'static str, id: Option<&str>) {
    let (from, id) = (Endpoint::Client(ClientId(op)), id.map(|key| CallId::Key(key.into())));
    let request =
        Consignment { from, op: OpId(op), invocation: invocation(args), id, behalf: None };
    gatherer.act(|router, cx| router.gather(cx, request));
}

fn said(gatherer: &mut Caller) -> Vec<(u64, Response)> {
    gatherer.answers().into_iter().map(|Answer { op, response, .. }| (op.0, response)).collect()
}

fn answer_read(gatherer: &mut Caller, sent: &[Sent]) {
    for sent in sent {
        let reading = Response::Reading { generation: GENERATION, result: Ok(Bytes::new()) };
        let is_query = matches!(sent.request.kind, RequestKind::Query { .. });
        gatherer.answer(sent, if is_query { reading } else { Response::Sealed(GENERATION) });
    }
}

/// A caller whose last few calls have met an owner with a send interval, and its first call to a
/// gatherer.
fn turned_to_gatherer() -> (Caller, Sent) {
    let mut caller = Caller::warm(30, 3, 1);
    caller.send_interval_ms = 40;
    for _ in 0..5 {
        caller.submit(call());
        caller.wait(40);
        let [sent] = caller.sent();
        if matches!(sent.request.kind, RequestKind::Gather { .. }) {
            caller.send_interval_ms = 0;
            return (caller, sent);
        }
        caller.answer(&sent, reply());
        assert!(caller.outcome().is_some());
    }
    panic!("the caller keeps to the owner");
}

#[test]
fn equal_reads_share_a_query_only_if_it_begins_after_they_arrive() {
    let mut gatherer = Caller::warm(30, 3, 1);
    (1..=2).for_each(|op| consign(&mut gatherer, op, "a", None));
    gatherer.wait(0);
    let first = gatherer.sent::<2>();
    consign(&mut gatherer, 3, "a", None);
    answer_read(&mut gatherer, &first);
    assert_eq!(said(&mut gatherer), [(1, gathered(false)), (2, gathered(false))]);

    consign(&mut gatherer, 4, "b", None);
    gatherer.wait(29);
    gatherer.sent::<0>();
    gatherer.wait(1);
    let second = gatherer.sent::<4>();
    answer_read(&mut gatherer, &second);
    assert_eq!(said(&mut gatherer), [(3, gathered(false)), (4, gathered(false))]);
}

#[test]
fn a_call_is_passed_on_once_and_the_owners_word_is_passed_back() {
    let mut gatherer = Caller::warm(30, 3, 1);
    consign(&mut gatherer, 1, "a", Some("one"));
    consign(&mut gatherer, 2, "a", Some("two"));
    gatherer.wait(0);
    let [one, two] = gatherer.sent();
    assert!(
        matches!(&one.request.kind, RequestKind::Call { id: CallId::Key(key), .. } if key == "one")
    );
    consign(&mut gatherer, 1, "a", Some("one"));
    gatherer.wait(100);
    gatherer.sent::<0>();
    gatherer.send_interval_ms = 40;
    gatherer.answer(&one, reply());
    let refused = Response::Refused(Refusal::Disk);
    gatherer.answer(&two, refused.clone());
    assert_eq!(said(&mut gatherer), [(1, gathered(true)), (1, gathered(true)), (2, refused)]);
    gatherer.wait(1000);
    assert_eq!(gatherer.router.deadline(), Time::NEVER);
}

#[test]
fn calls_beyond_the_window_wait_and_are_refused_in_the_end() {
    let mut gatherer = Caller::warm(30, 3, 1);
    (0..2000).for_each(|op| consign(&mut gatherer, op, "a", Some(&op.to_string())));
    gatherer.wait(10_000);
    let refused = said(&mut gatherer);
    let passed = gatherer.drain().len();
    assert!(passed < 1500 && passed + refused.len() == 2000, "{passed}, {}", refused.len());
    assert!(
        refused
            .iter()
            .all(|(op, response)| *op >= passed as u64 && matches!(response, Response::Refused(_)))
    );
}

#[test]
fn a_caller_uses_a_gatherer_of_its_own_site_for_as_long_as_that_is_needed() {
    let (mut caller, mut sent) = turned_to_gatherer();
    assert_eq!(caller.view.member(sent.to).unwrap().site, SiteId(0));
    assert!(!caller.view.slot(SlotId(0)).has_member(sent.to));
    for round in 0..60 {
        assert!(
            matches!(sent.request.kind, RequestKind::Gather { .. }) || round > 30,
            "round {round}"
        );
        caller.answer(&sent, gathered(round < 30));
        assert!(matches!(caller.outcome(), Some(Ok(Done::Reply { .. }))));
        caller.wait(500);
        caller.submit(call());
        [sent] = caller.sent();
    }
    assert!(matches!(sent.request.kind, RequestKind::Call { .. }));
}

#[test]
fn a_silent_gatherer_is_passed_over_with_the_same_call() {
    let (mut caller, first) = turned_to_gatherer();
    caller.wait(600);
    let [second] = caller.sent();
    assert!(second.to != first.to && second.request.kind == first.request.kind);
}

/// The owner's word may be older than the second operation. A series may have moved on since, or a
/// suspended role been resumed.
#[test]
fn another_operation_with_the_same_key_gets_no_answer_that_was_given_before_it_began() {
    let suspended = Response::Refused(Refusal::NeedsOperator("suspended".into()));
    for (key, word) in [("selvedge-series:s:1", reply()), ("plain", suspended)] {
        let mut gatherer = Caller::warm(30, 3, 1);
        consign(&mut gatherer, 1, "a", Some(key));
        gatherer.wait(0);
        let [first] = gatherer.sent();
        consign(&mut gatherer, 2, "a", Some(key));
        gatherer.answer(&first, word);
        assert!(matches!(said(&mut gatherer)[..], [(1, _)]));
        gatherer.wait(100);
        let [second] = gatherer.sent();
        gatherer.answer(&second, reply());
        assert_eq!(said(&mut gatherer), [(2, gathered(false))]);
    }
}

#[test]
fn a_large_result_is_copied_for_only_so_many_readers() {
    let mut gatherer = Caller::warm(30, 3, 1);
    (0..100).for_each(|op| consign(&mut gatherer, op, "a", None));
    gatherer.wait(0);
    let [query, witness] = gatherer.sent();
    let result = Ok(vec![0; 1 << 20].into());
    gatherer.answer(&query, Response::Reading { generation: GENERATION, result });
    gatherer.answer(&witness, Response::Sealed(GENERATION));
    let answers = said(&mut gatherer);
    let busy = answers.iter().filter(|it| matches!(it.1, Response::Refused(Refusal::Busy { .. })));
    assert_eq!((answers.len(), busy.count()), (100, 68));
}
