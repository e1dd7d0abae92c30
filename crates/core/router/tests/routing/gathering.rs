use crate::caller::{Caller, Sent};
use crate::roles::call;
use selvedge_router::Consignment;
use selvedge_types::net::Endpoint;
use selvedge_types::operation::{Done, Invocation};
use selvedge_types::request::{Answer, CallId, Heat, Reach, Refusal, RequestKind, Response};
use selvedge_types::*;

const GENERATION: Generation = Generation(4);

fn invocation(args: &'static str) -> Invocation {
    Invocation { role: RoleId::new("list", 0).unwrap(), method: "m".into(), args: args.into() }
}

fn reply() -> Response {
    Response::Reply { generation: GENERATION, result: Ok(Bytes::new()) }
}

fn gathered() -> Response {
    Response::Gathered { generation: GENERATION, result: Ok(Bytes::new()) }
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

/// Waits for the gatherer's next batch.
fn depart(gatherer: &mut Caller) {
    gatherer.wait((gatherer.router.deadline() - gatherer.now).as_millis() as u64 + 1);
}

fn heat(gatherers: u16) -> Heat {
    Heat { role: invocation("").role.point(), gatherers, interval_ms: 20 }
}

/// A caller that has heard that the role needs so many `gatherers`, and its first call.
fn turned_to_gatherer(gatherers: u16) -> (Caller, Sent) {
    let mut caller = Caller::warm(30, 3, 1);
    caller.hear_of(heat(gatherers), Reach::Receiver);
    caller.submit(call());
    let [sent] = caller.sent();
    assert!(matches!(sent.request.kind, RequestKind::Gather { .. }));
    assert!(!caller.view.slot(SlotId(0)).has_member(sent.to));
    (caller, sent)
}

fn site(caller: &Caller, peer: PeerId) -> SiteId {
    caller.view.member(peer).unwrap().site
}

#[test]
fn equal_reads_share_a_query_only_if_it_begins_after_they_arrive() {
    let mut gatherer = Caller::warm(30, 3, 1);
    (1..=2).for_each(|op| consign(&mut gatherer, op, "a", None));
    depart(&mut gatherer);
    let first = gatherer.sent::<2>();
    consign(&mut gatherer, 3, "a", None);
    answer_read(&mut gatherer, &first);
    assert_eq!(said(&mut gatherer), [(1, gathered()), (2, gathered())]);

    consign(&mut gatherer, 4, "b", None);
    gatherer.wait(9);
    gatherer.sent::<0>();
    depart(&mut gatherer);
    let second = gatherer.sent::<4>();
    answer_read(&mut gatherer, &second);
    assert_eq!(said(&mut gatherer), [(3, gathered()), (4, gathered())]);
}

#[test]
fn a_call_is_passed_on_once_and_the_owners_word_is_passed_back() {
    let mut gatherer = Caller::warm(30, 3, 1);
    consign(&mut gatherer, 1, "a", Some("one"));
    consign(&mut gatherer, 2, "a", Some("two"));
    depart(&mut gatherer);
    let [one, two] = gatherer.sent();
    assert!(
        matches!(&one.request.kind, RequestKind::Call { id: CallId::Key(key), .. } if key == "one")
    );
    consign(&mut gatherer, 1, "a", Some("one"));
    gatherer.wait(100);
    gatherer.sent::<0>();
    gatherer.answer(&one, reply());
    let refused = Response::Refused(Refusal::Disk);
    gatherer.answer(&two, refused.clone());
    assert_eq!(said(&mut gatherer), [(1, gathered()), (1, gathered()), (2, refused)]);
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
fn a_caller_takes_a_near_gatherer_which_can_have_its_replies_handed_over() {
    let (caller, sent) = turned_to_gatherer(12);
    assert_ne!(site(&caller, caller.view.owner(&invocation("").role).unwrap()), SiteId(0));
    assert_eq!(site(&caller, sent.to), SiteId(0));

    let mut gatherer = Caller::warm(30, 3, 1);
    consign(&mut gatherer, 1, "a", Some("key"));
    depart(&mut gatherer);
    let [passed] = gatherer.sent();
    let RequestKind::Call { round_trips, .. } = passed.request.kind else { panic!("not a call") };
    assert_eq!(round_trips.len(), 3);
}

#[test]
fn a_waiting_call_is_not_consigned_again_when_only_a_replica_goes_down() {
    let (mut caller, _) = turned_to_gatherer(12);
    let (config, owner) = (caller.view.slot(SlotId(0)), caller.view.owner(&invocation("").role));
    caller.mark_down(config.members().find(|&peer| Some(peer) != owner).unwrap());
    caller.wait(100);
    let [] = caller.sent();
}

#[test]
fn a_silent_owner_gets_one_small_window_of_calls_and_no_counts_beside_them() {
    let mut gatherer = Caller::warm(30, 3, 1);
    gatherer.hear_of(heat(128), Reach::Receiver);
    for op in 0..100 {
        consign(&mut gatherer, op, "a", Some(&op.to_string()));
        gatherer.wait(20);
    }
    said(&mut gatherer);
    let sent = gatherer.all_sent();
    let count =
        |is: fn(&RequestKind) -> bool| sent.iter().filter(|it| is(&it.request.kind)).count();
    assert_eq!(count(|kind| matches!(kind, RequestKind::Call { .. })), 16);
    assert!(count(|kind| matches!(kind, RequestKind::Batch { .. })) <= 16);
}

#[test]
fn a_caller_uses_a_gatherer_until_the_role_cools_or_the_word_lapses() {
    for cools in [true, false] {
        let (mut caller, mut sent) = turned_to_gatherer(4);
        for second in 1..=80 {
            let is_gathered = matches!(sent.request.kind, RequestKind::Gather { .. });
            assert!(is_gathered || second > if cools { 10 } else { 50 }, "second {second}");
            assert!(!is_gathered || second <= if cools { 10 } else { 76 }, "second {second}");
            caller.answer(&sent, if is_gathered { gathered() } else { reply() });
            assert!(matches!(caller.outcome(), Some(Ok(Done::Reply { .. }))));
            caller.wait(1000);
            if cools && second == 10 {
                caller.hear_of(heat(0), Reach::Receiver);
            }
            caller.submit(call());
            [sent] = caller.sent();
        }
    }
}

#[test]
fn a_silent_gatherer_is_passed_over_with_the_same_call() {
    let (mut caller, first) = turned_to_gatherer(4);
    caller.wait(600);
    let [second] = caller.sent();
    assert_ne!(second.to, first.to);
    assert_eq!(second.request.kind, first.request.kind);
}

#[test]
fn a_gatherer_that_is_marked_down_is_passed_over_at_once() {
    let (mut caller, first) = turned_to_gatherer(12);
    caller.mark_down(first.to);
    let [second] = caller.sent();
    assert_eq!(second.request.kind, first.request.kind);
}

/// The owner's word may be older than the second operation. A series may have moved on since, or a
/// suspended role been resumed.
#[test]
fn another_operation_with_the_same_key_gets_no_answer_that_was_given_before_it_began() {
    let suspended = Response::Refused(Refusal::NeedsOperator("suspended".into()));
    for (key, word) in [("selvedge-series:s:1", reply()), ("plain", suspended)] {
        let mut gatherer = Caller::warm(30, 3, 1);
        consign(&mut gatherer, 1, "a", Some(key));
        depart(&mut gatherer);
        let [first] = gatherer.sent();
        consign(&mut gatherer, 2, "a", Some(key));
        gatherer.answer(&first, word);
        assert!(matches!(said(&mut gatherer)[..], [(1, _)]));
        gatherer.wait(100);
        let [second] = gatherer.sent();
        gatherer.answer(&second, reply());
        assert_eq!(said(&mut gatherer), [(2, gathered())]);
    }
}

#[test]
fn a_large_result_is_copied_for_only_so_many_readers() {
    let mut gatherer = Caller::warm(30, 3, 1);
    (0..100).for_each(|op| consign(&mut gatherer, op, "a", None));
    depart(&mut gatherer);
    let [query, witness] = gatherer.sent();
    let result = Ok(vec![0; 1 << 20].into());
    gatherer.answer(&query, Response::Reading { generation: GENERATION, result });
    gatherer.answer(&witness, Response::Sealed(GENERATION));
    let answers = said(&mut gatherer);
    let busy = answers.iter().filter(|it| matches!(it.1, Response::Refused(Refusal::Busy { .. })));
    assert_eq!((answers.len(), busy.count()), (100, 68));
}

#[test]
fn a_late_owner_gets_fewer_calls_and_the_rest_are_refused_once_that_has_lasted() {
    let mut gatherer = Caller::warm(30, 3, 1);
    gatherer.hear_of(Heat { interval_ms: 100, ..heat(128) }, Reach::Receiver);
    gatherer.delay_ms = 200;
    let mut batches = Vec::new();
    for round in 0..60 {
        (0..50)
            .map(|it| 50 * round + it)
            .for_each(|op| consign(&mut gatherer, op, "a", Some(&op.to_string())));
        gatherer.wait(100);
        let is_refused = |it: &(u64, Response)| matches!(it.1, Response::Refused(_));
        let (refused, sent) =
            (said(&mut gatherer).into_iter().filter(is_refused).count(), gatherer.drain());
        sent.iter().for_each(|sent| gatherer.answer(sent, reply()));
        batches.push((sent.len(), refused));
    }
    assert!(batches[..40].iter().all(|&(_, refused)| refused == 0), "{batches:?}");
    assert!(batches[50..].iter().all(|&(sent, refused)| sent == 16 && refused > 0), "{batches:?}");

    let (mut caller, sent) = turned_to_gatherer(4);
    caller.answer(&sent, Response::Refused(Refusal::Busy { retry_after_ms: 1000 }));
    assert!(matches!(caller.outcome(), Some(Err(operation::Failure::Refused { .. }))));
}
