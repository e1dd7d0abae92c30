use crate::caller::{Caller, Sent};
use selvedge_types::operation::{Done, Failure, Invocation, Operation, RoleError};
use selvedge_types::request::{CallId, Refusal, RequestKind, Response, RoundTrips};
use selvedge_types::*;
use selvedge_view::Edit;

fn invocation(kind: &str) -> Invocation {
    Invocation { role: RoleId::new(kind, 0).unwrap(), method: "m".into(), args: Bytes::new() }
}

pub fn call() -> Operation {
    Operation::Call { invocation: invocation("list"), key: None }
}

fn parts(sent: &Sent) -> (CallId, RoundTrips) {
    let RequestKind::Call { id, round_trips, .. } = sent.request.kind.clone() else {
        panic!("{sent:?}")
    };
    (id, round_trips)
}

fn reading(generation: u64) -> Response {
    Response::Reading { generation: Generation(generation), result: Ok(Bytes::new()) }
}

fn replied(generation: u64) -> Option<Result<Done, Failure>> {
    Some(Ok(Done::Reply { generation: Generation(generation), result: Ok(Bytes::new()) }))
}

#[test]
fn a_call_goes_to_the_new_owner_with_the_view_that_names_it() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(call());
    let [first] = caller.sent();
    caller.wait(400);
    assert!(caller.router.is_waiting_for_view());
    caller.mark_down(first.to);
    let [second] = caller.sent();
    assert_ne!(second.to, first.to);
    assert_eq!(parts(&second).0, parts(&first).0);
    caller.answer(&second, Response::Reply { generation: Generation(5), result: Ok(Bytes::new()) });
    assert_eq!(caller.outcome(), replied(5));
}

/// Has the owner say that the call is a read. Gives the query and its witness's request.
fn ask_as_query(caller: &mut Caller, call: &Sent) -> [Sent; 2] {
    caller.answer(call, Response::Refused(Refusal::AskAsQuery));
    caller.sent()
}

/// An earlier owner's build may have had the method write, and only the role remembers that.
#[test]
fn a_query_stands_for_a_call_only_if_the_role_has_never_run() {
    let suspended = Err(RoleError::Suspended("so 503, which says that nothing was done".into()));
    for (generation, result) in [(0, Ok(Bytes::new())), (4, Ok(Bytes::new())), (4, suspended)] {
        let mut caller = Caller::warm(3, 3, 1);
        caller.submit(Operation::Call { invocation: invocation("list"), key: Some("k".into()) });
        let [first] = caller.sent();
        let [owner, witness] = ask_as_query(&mut caller, &first);
        caller.answer(&owner, Response::Reading { generation: Generation(generation), result });
        caller.answer(&witness, Response::Sealed(Generation(generation)));
        if generation == 0 {
            assert_eq!(caller.outcome(), replied(0));
        } else {
            assert_eq!(caller.outcome(), None);
            assert_eq!(parts(&caller.sent::<1>()[0]).0, parts(&first).0);
        }
    }
}

#[test]
fn a_late_answer_to_its_query_does_not_end_a_call() {
    let (generation, result) = (Generation(0), Err(RoleError::NoSuchMethod("it writes".into())));
    let answer = Response::Gathered { generation, result };
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(call());
    let [first] = caller.sent();
    let [query, _] = ask_as_query(&mut caller, &first);
    caller.answer(&query, answer.clone());
    let [second] = caller.sent();
    caller.answer(&query, answer);
    caller.answer(&first, Response::Refused(Refusal::AskAsQuery));
    assert_eq!(caller.outcome(), None);
    caller.sent::<0>();
    caller.answer(&second, Response::Reply { generation: Generation(5), result: Ok(Bytes::new()) });
    assert_eq!(caller.outcome(), replied(5));
}

#[test]
fn a_call_is_restamped_only_if_no_attempt_can_have_run() {
    let too_old = Response::Refused(Refusal::TooOld { forgotten: 9000, present: 9000, wall_ms: 0 });
    let mut caller = Caller::new(3, 3, 1);
    caller.submit(call());
    let [first] = caller.sent();
    caller.answer(&first, too_old.clone());
    caller.wait(5);
    let [unanswered] = caller.sent();
    assert!(matches!(parts(&unanswered).0, CallId::Session { stamp: 9001.., .. }));
    while caller.router.in_flight() > 0 {
        caller.wait(10);
        for sent in caller.drain() {
            assert_eq!(parts(&sent).0, parts(&unanswered).0);
            caller.answer(
                &sent,
                Response::Refused(Refusal::TooOld {
                    forgotten: 90_000,
                    present: 90_000,
                    wall_ms: 0,
                }),
            );
        }
    }
    assert!(matches!(caller.outcome(), Some(Err(Failure::Unknown(_)))));
}

#[test]
fn a_caller_with_a_slow_clock_stamps_its_first_tries_as_it_was_told() {
    let mut caller = Caller::new(3, 3, 1);
    caller.submit(call());
    let [first] = caller.sent();
    let too_old = Refusal::TooOld { forgotten: 90_000, present: 120_000, wall_ms: 120_000 };
    caller.answer(&first, Response::Refused(too_old));
    caller.wait(60_000);
    caller.drain();
    caller.submit(call());
    let [next] = caller.sent();
    assert!(matches!(parts(&next).0, CallId::Session { stamp: 180_000, .. }));
}

#[test]
#[should_panic(expected = "older than the role remembers")]
fn known_issue_a_slow_clock_fails_a_callers_first_call_if_that_meets_a_failover() {
    let mut caller = Caller::new(3, 3, 1);
    caller.submit(call());
    let [_lost] = caller.sent();
    while caller.router.in_flight() > 0 {
        caller.wait(10);
        for sent in caller.drain() {
            let too_old = Refusal::TooOld { forgotten: 90_000, present: 120_000, wall_ms: 120_000 };
            caller.answer(&sent, Response::Refused(too_old));
        }
    }
    caller.outcome().unwrap().unwrap();
}

#[test]
fn a_call_that_does_not_end_may_only_be_slow_and_says_so() {
    let mut caller = Caller::new(3, 3, 1);
    caller.submit(call());
    caller.wait(10_000);
    let Some(Err(Failure::Unknown(cause))) = caller.outcome() else { panic!("it has an outcome") };
    assert!(cause.contains("still running") && cause.contains("no answer from p"), "{cause}");
}

#[test]
fn a_call_without_a_quorum_or_a_kind_is_certainly_not_done() {
    let mut caller = Caller::new(3, 3, 1);
    caller.submit(Operation::Query(invocation("other")));
    let [confirm] = caller.sent();
    caller.answer(&confirm, Response::Current);
    assert_eq!(caller.outcome(), Some(Err(Failure::NoSuchKind("other".into()))));
    caller.mark_down(PeerId(0));
    caller.mark_down(PeerId(1));
    caller.submit(call());
    caller.wait(10_000);
    caller.sent::<0>();
    assert!(matches!(caller.outcome(), Some(Err(Failure::Refused { .. }))));
}

#[test]
fn round_trips_are_sent_only_across_a_wide_area() {
    for (sites, expected) in [(1, 0), (3, 3)] {
        let mut caller = Caller::warm(3, sites, 1);
        caller.submit(call());
        assert_eq!(parts(&caller.sent::<1>()[0]).1.len(), expected);
    }
}

#[test]
fn a_reading_needs_a_witness_that_has_sealed_nothing_newer() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(Operation::Query(invocation("list")));
    let [owner, witness] = caller.sent();
    caller.answer(&owner, reading(4));
    caller.answer(&witness, Response::Sealed(Generation(5)));
    assert_eq!(caller.outcome(), None);
    caller.wait(5);
    let [again] = caller.sent();
    caller.answer(&again, reading(5));
    assert_eq!(caller.outcome(), replied(5));
}

#[test]
fn a_witness_of_another_epoch_confirms_nothing() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(Operation::Query(invocation("list")));
    let [owner, mut witness] = caller.sent();
    witness.request.epoch.0 += 1;
    caller.answer(&owner, reading(4));
    caller.answer(&witness, Response::Sealed(Generation(4)));
    assert_eq!(caller.outcome(), None);
}

#[test]
fn a_silent_witness_is_replaced() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(Operation::Query(invocation("list")));
    let [owner, _] = caller.sent();
    caller.answer(&owner, reading(4));
    caller.wait(40);
    let [other] = caller.sent();
    caller.answer(&other, Response::Sealed(Generation(4)));
    assert_eq!(caller.outcome(), replied(4));
}

#[test]
fn during_a_move_the_incoming_holder_alone_is_no_witness() {
    let mut caller = Caller::new(4, 4, 1);
    let mut next = caller.view.slot(SlotId(0)).holders;
    let incoming = (0..4).map(PeerId).find(|peer| !next.contains(peer)).unwrap();
    let outgoing = caller.view.owner(&invocation("list").role).unwrap();
    next.retain(|peer| *peer != outgoing);
    next.push(incoming);
    caller.edit(vec![Edit::StartMove { slot: SlotId(0), next }]);
    caller.submit(Operation::Query(invocation("list")));
    caller.wait(300);
    let sent = caller.sent::<4>();
    let to = |peer| sent.iter().find(|sent| sent.to == peer).unwrap();
    let (mut owner, mut witness) = (to(outgoing).clone(), to(incoming).clone());
    (owner.request.epoch, witness.request.epoch) = (caller.view.version(), caller.view.version());
    caller.answer(&owner, reading(4));
    caller.answer(&witness, Response::Sealed(Generation(4)));
    assert_eq!(caller.outcome(), None);
}

#[test]
fn a_peer_in_a_minority_sends_no_write_until_it_has_a_majority_again() {
    let mut caller = Caller::new(3, 3, 1);
    caller.act(|router, cx| router.on_contact(cx, false));
    caller.submit(call());
    caller.wait(10_000);
    assert!(matches!(caller.outcome(), Some(Err(Failure::Refused { .. }))));
    caller.submit(call());
    caller.sent::<0>();
    caller.act(|router, cx| router.on_contact(cx, true));
    caller.sent::<1>();
}

#[test]
fn a_read_polls_the_replicas_once_its_owner_is_late() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(Operation::Query(invocation("list")));
    let [_, witness] = caller.sent();
    caller.answer(&witness, Response::Sealed(Generation(4)));
    caller.wait(100);
    let last = Pos { generation: Generation(4), index: 7 };
    let progress = request::Progress { seal: Generation(4), last, is_firm: true };
    for sent in caller.sent::<2>() {
        assert_eq!(caller.outcome(), None);
        let runs = matches!(sent.request.kind, RequestKind::QueryReplica { .. });
        caller.answer(&sent, Response::Progress { progress, result: runs.then(|| Ok("7".into())) });
    }
    let done = Done::Reply { generation: Generation(4), result: Ok("7".into()) };
    assert_eq!(caller.outcome(), Some(Ok(done)));
}

#[test]
fn a_kind_is_not_denied_from_a_view_that_is_unconfirmed_or_old() {
    for is_answered in [false, true] {
        let mut caller = Caller::new(3, 3, 1);
        caller.submit(Operation::Query(invocation("other")));
        let [mut confirm] = caller.sent();
        confirm.request.epoch.0 += 1;
        if is_answered {
            caller.answer(&confirm, Response::Current);
        }
        caller.wait(10_000);
        assert!(matches!(caller.outcome(), Some(Err(Failure::Refused { .. }))));
    }
}

#[test]
fn results_that_wait_for_their_witnesses_have_a_budget() {
    let mut caller = Caller::new(3, 3, 1);
    for _ in 0..2 {
        caller.open_window(200);
        (0..200).for_each(|_| caller.submit(Operation::Query(invocation("list"))));
        let queries = caller.drain().into_iter();
        for query in queries.filter(|it| matches!(it.request.kind, RequestKind::Query { .. })) {
            let (generation, result) = (Generation(1), Ok(vec![0; 1 << 20].into()));
            caller.answer(&query, Response::Reading { generation, result });
        }
        assert_eq!(std::iter::from_fn(|| caller.outcome()).count(), 200 - 128);
        caller.wait(60_000);
        assert_eq!(std::iter::from_fn(|| caller.outcome()).count(), 128);
        caller.drain();
    }
}
