use crate::caller::Caller;
use selvedge_types::net::LinkEvent;
use selvedge_types::operation::{Done, Failure, Operation};
use selvedge_types::request::{Refusal, RequestKind, Response};
use selvedge_types::*;
use selvedge_view::{Condition, Disk, Edit};
use std::collections::BTreeSet;

const BODY: Bytes = Bytes::from_static(b"a chunk");

fn get() -> Operation {
    Operation::Get(Hash::of(&BODY))
}

fn put() -> Operation {
    Operation::Put { bytes: BODY, fence: None }
}

#[test]
fn a_read_goes_to_the_nearest_holder_and_is_hedged_to_the_next() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(get());
    assert_eq!(caller.sent::<1>()[0].to, PeerId(0));
    caller.wait(10);
    let [hedge] = caller.sent();
    assert_eq!(hedge.to, PeerId(1));
    caller.answer_with(&hedge, Response::Chunk, BODY);
    assert_eq!(caller.outcome(), Some(Ok(Done::Chunk(BODY))));
    assert_eq!(caller.router.deadline(), Time::NEVER);

    caller.submit(get());
    assert_eq!(caller.sent::<1>()[0].to, PeerId(1), "the silent holder is passed over");
}

#[test]
fn two_silent_peers_turn_reads_away_from_their_whole_site() {
    let mut caller = Caller::warm(60, 3, 256);
    let mut asked = BTreeSet::new();
    for number in 0..100u8 {
        caller.submit(Operation::Get(Hash::of(&[number, 1])));
        for _ in 0..2 {
            for sent in caller.drain() {
                if sent.to.0 % 3 == 0 {
                    asked.insert(sent.to);
                } else {
                    caller.answer_with(&sent, Response::Chunk, vec![number, 1].into());
                }
            }
            caller.wait(10);
        }
        assert!(matches!(caller.outcome(), Some(Ok(Done::Chunk(_)))));
    }
    assert_eq!(asked.len(), 2);
}

#[test]
fn a_refused_link_is_not_waited_for() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(get());
    let to = caller.sent::<1>()[0].to;
    let to = caller.view.endpoint(to).unwrap();
    caller.act(|router, cx| router.on_link(cx, to, LinkEvent::Refused));
    assert_eq!(caller.sent::<1>()[0].to, PeerId(1));
}

#[test]
fn rotten_bytes_are_reported_and_never_returned() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(get());
    let [first] = caller.sent();
    caller.answer_with(&first, Response::Chunk, Bytes::from_static(b"rot"));
    let [report, second] = caller.sent();
    assert_eq!((report.to, report.request.kind), (first.to, RequestKind::Rotten(Hash::of(&BODY))));
    assert_eq!((second.to, caller.outcome()), (PeerId(1), None));
}

#[test]
fn absence_takes_a_quorum_of_one_epoch() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(get());
    let [first] = caller.sent();
    caller.answer(&first, Response::Absent);
    let [second] = caller.sent();
    caller.mark_down(PeerId(2));
    caller.answer(&second, Response::Absent);
    let mut absent_in_this_epoch = std::collections::BTreeSet::new();
    for _ in 0..3 {
        assert_eq!(caller.outcome(), None);
        let asked = caller.drain();
        if let Some(sent) =
            asked.iter().find(|sent| matches!(sent.request.kind, RequestKind::Confirm(_)))
        {
            assert_eq!(sent.request.epoch, caller.view.version());
            assert!(absent_in_this_epoch.len() >= 2, "it counted an answer from the last epoch");
            caller.answer(sent, Response::StillAbsent);
            break;
        }
        let current = asked.iter().filter(|sent| sent.request.epoch == caller.view.version());
        absent_in_this_epoch.extend(current.map(|sent| sent.to));
        asked.iter().for_each(|sent| caller.answer(sent, Response::Absent));
    }
    assert_eq!(caller.outcome(), Some(Ok(Done::Absent)));
}

#[test]
fn holders_that_the_view_calls_down_are_still_read() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.mark_down(PeerId(0));
    caller.submit(get());
    caller.wait(200);
    let [_, _, last] = caller.sent();
    assert_eq!(last.to, PeerId(0));
    caller.answer_with(&last, Response::Chunk, BODY);
    assert_eq!(caller.outcome(), Some(Ok(Done::Chunk(BODY))));
}

#[test]
fn a_copy_from_an_earlier_epoch_must_be_acknowledged_again() {
    let mut caller = Caller::new(3, 3, 1);
    caller.submit(put());
    let [a, mut b, c] = caller.sent();
    caller.answer(&a, Response::Stored);
    caller.mark_down(c.to);
    let [again] = caller.sent();
    assert_eq!((again.to, again.body.len()), (a.to, 0));
    b.request.epoch = caller.view.version();
    caller.answer(&b, Response::Stored);
    caller.answer(&again, Response::Refused(Refusal::NeedBody));
    let [whole] = caller.sent();
    assert_eq!((caller.outcome(), &whole.body), (None, &BODY));
    caller.answer(&whole, Response::Stored);
    assert_eq!(caller.outcome(), Some(Ok(Done::Stored(Hash::of(&BODY)))));
}

#[test]
fn a_write_is_refused_only_if_every_request_was() {
    for (first, certain) in [
        (Response::Refused(Refusal::Disk), true),
        (Response::Stored, false),
        (Response::Deposed, false),
    ] {
        let mut caller = Caller::new(3, 3, 1);
        caller.submit(put());
        let mut first = Some(first);
        while caller.router.in_flight() > 0 {
            for sent in caller.drain() {
                caller
                    .answer(&sent, first.take().unwrap_or(Response::Refused(Refusal::NoMajority)));
            }
            caller.wait(1);
        }
        match caller.outcome() {
            Some(Err(Failure::Refused { cause, .. })) => {
                assert!(certain && cause.contains("majority"))
            }
            other => assert!(!certain && matches!(other, Some(Err(Failure::Unknown(_))))),
        }
    }
}

#[test]
fn a_failure_names_the_peers_that_it_failed_at() {
    let fail = |caller: &mut Caller, answer: &dyn Fn(u32) -> Option<Refusal>| {
        caller.submit(put());
        while caller.router.in_flight() > 0 {
            for sent in caller.drain() {
                let site = caller.view.member(sent.to).unwrap().site.0.into();
                answer(site).into_iter().for_each(|it| caller.answer(&sent, Response::Refused(it)));
            }
            caller.wait(1);
        }
        caller.outcome().unwrap().unwrap_err().to_string()
    };
    let new = || Caller::new(3, 3, 1);
    let silent = fail(&mut new(), &|_| None);
    assert!(["no answer from", "p0", "p1", "p2"].iter().all(|it| silent.contains(it)), "{silent}");
    let disk = fail(&mut new(), &|site| (site == 1).then_some(Refusal::Disk));
    assert!(disk.contains("p1: the peer can't use its disk"), "{disk}");
    let slow =
        fail(&mut new(), &|site| (site == 2).then_some(Refusal::Busy { retry_after_ms: 50 }));
    assert!(slow.contains("p2 has too much waiting") && !slow.contains("overloaded"), "{slow}");

    let mut caller = new();
    ["p1", "p2"].into_iter().for_each(|name| caller.mark_down(caller.view.find(name).unwrap()));
    let down = fail(&mut caller, &|_| None);
    assert!(down.contains("(down: p") && !down.contains("p0"), "{down}");
}

#[test]
fn limits_are_enforced_before_anything_is_sent() {
    let mut caller = Caller::new(3, 3, 1);
    caller.submit(Operation::Put { bytes: vec![0; MAX_CHUNK_BYTES + 1].into(), fence: None });
    assert!(matches!(caller.outcome(), Some(Err(Failure::TooLarge(_)))));
    caller.sent::<0>();
    (0..=selvedge_router::Tuning::default().max_operations).for_each(|_| caller.submit(get()));
    assert!(matches!(caller.outcome(), Some(Err(Failure::Refused { .. }))));
    assert_eq!(caller.outcome(), None);
}

#[test]
fn a_missing_holder_that_is_up_is_read_once_the_members_have_failed() {
    let mut caller = Caller::warm(9, 3, 1);
    let old = caller.view.slot(SlotId(0)).holders;
    let stand_in = (0..9).map(PeerId).find(|peer| !old.contains(peer)).unwrap();
    for &peer in &old[..2] {
        caller.mark_down(peer);
        caller.edit(vec![Edit::Out(peer)]);
    }
    let holders = [old[2], stand_in].into_iter().collect();
    caller.edit(vec![Edit::Refill { slot: SlotId(0), holders }]);
    caller.edit(vec![Edit::Up { peer: old[0], incarnation: Incarnation(1) }]);
    caller.submit(get());
    for _ in 0..2 {
        let [member] = caller.sent();
        assert!([old[2], stand_in].contains(&member.to));
        caller.answer(&member, Response::Refused(Refusal::Incomplete));
    }
    let [missing] = caller.sent();
    assert_eq!(missing.to, old[0]);
    caller.answer_with(&missing, Response::Chunk, BODY);
    assert_eq!(caller.outcome(), Some(Ok(Done::Chunk(BODY))));
}

#[test]
fn full_holders_need_an_operator_only_if_no_other_peer_has_room() {
    for peers in [3, 9] {
        let mut caller = Caller::new(peers, 3, 1);
        let disk = Disk { condition: Condition::Full, ..Disk::default() };
        let fill = |&peer| Edit::Disk { peer, incarnation: Incarnation(1), disk };
        caller.edit(caller.view.slot(SlotId(0)).holders.iter().map(fill).collect());
        caller.submit(Operation::Put { bytes: "new".into(), fence: None });
        for sent in caller.drain() {
            caller.answer(&sent, Response::Refused(Refusal::Disk));
        }
        let Some(Err(Failure::Refused { cause, retry_after })) = caller.outcome() else {
            panic!("the write was not refused");
        };
        assert_eq!(retry_after == Failure::OPERATOR_WAIT, peers == 3, "{cause}");
    }
}

#[test]
fn a_pause_of_the_caller_costs_only_its_reads_no_time() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(Operation::Get(Hash::of(b"read")));
    caller.submit(Operation::put("written".into(), PinId::PERMANENT));
    caller.wait(3000);
    let pause = Duration::from_secs(60);
    caller.now = caller.now + pause;
    caller.act(|router, cx| router.excuse_pause(cx.now, pause));
    caller.wait(6900);
    assert!(caller.outcome().unwrap().is_err() && caller.outcome().is_none());
    caller.wait(200);
    assert!(matches!(caller.outcome(), Some(Err(Failure::Refused { .. }))));
}
