//! What a caller does about peers that are overloaded.

use crate::caller::Caller;
use crate::roles::call;
use selvedge_router::Tuning;
use selvedge_types::net::{LONGEST_SEND_INTERVAL, LinkEvent};
use selvedge_types::op_id::Patron;
use selvedge_types::operation::{Done, Failure, Operation};
use selvedge_types::request::{Refusal, RequestKind, Response};
use selvedge_types::{Bytes, Duration, Generation, Hash, OpId, PeerId};

impl Caller {
    /// Has a burst of calls answered at once, which opens the window to at least `size`.
    pub fn open_window(&mut self, size: usize) {
        (0..2 * size).for_each(|_| self.submit(call()));
        let reply = Response::Reply { generation: Generation(1), result: Ok(Bytes::new()) };
        while self.router.in_flight() > 0 {
            self.drain().iter().for_each(|sent| self.answer(sent, reply.clone()));
        }
        assert!(std::iter::from_fn(|| self.outcome()).all(|outcome| outcome.is_ok()));
    }
}

fn put(number: usize) -> Operation {
    Operation::Put { bytes: Bytes::copy_from_slice(&number.to_le_bytes()), fence: None }
}

/// Has all three peers answer once, with `shed_below`.
fn told(shed_below: u16) -> Caller {
    let mut caller = Caller::warm(3, 3, 1);
    caller.shed_below = shed_below;
    caller.submit(put(0));
    caller.sent::<3>().iter().for_each(|sent| caller.answer(sent, Response::Stored));
    assert!(matches!(caller.outcome(), Some(Ok(Done::Stored(_)))));
    caller
}

#[test]
fn requests_below_the_threshold_wait_while_few_do_or_it_is_brief_and_are_otherwise_refused_unsent()
{
    let (mut caller, room) = (Caller::warm(3, 3, 1), Tuning::default().max_queued);
    let mut numbers = 0..;
    // Gives how many were sent at once, and the failures so far.
    let mut offer = |caller: &mut Caller, count| {
        numbers.by_ref().take(count).for_each(|number| caller.submit(put(number)));
        let sent = caller.drain();
        assert!(sent.iter().all(|sent| sent.request.priority >= 3 << 14) || count == 1);
        sent.iter().for_each(|sent| caller.answer(sent, Response::Stored));
        let failures = std::iter::from_fn(|| caller.outcome()).filter_map(Result::err);
        (sent.len() / 3, Vec::from_iter(failures))
    };
    caller.open_window(1000);
    caller.shed_below = 3 << 14;
    offer(&mut caller, 1);
    let (sent, failures) = offer(&mut caller, 1000);
    assert!((245..=255).contains(&sent) && failures.is_empty());
    caller.wait(140);
    assert_eq!(offer(&mut caller, 0), (room, vec![]));

    for step in 0..100 {
        caller.wait(50);
        let (_, failures) = offer(&mut caller, 200);
        assert_eq!(failures.is_empty(), 140 + 50 * (step + 1) < 4000);
        let is_refusal =
            |it| matches!(it, Failure::Refused { retry_after, .. } if retry_after > Duration::ZERO);
        assert!(failures.into_iter().all(is_refusal));
    }
    assert!(caller.router.in_flight() <= room + 200, "the others are refused at once");
}

/// A caller whose one slot has no quorum.
fn in_an_outage() -> Caller {
    let mut caller = Caller::warm(3, 3, 1);
    [1, 2].into_iter().for_each(|peer| caller.mark_down(PeerId(peer)));
    caller
}

#[test]
fn operations_that_wait_for_a_view_take_no_place_in_the_window() {
    let mut caller = in_an_outage();
    (0..500).for_each(|_| caller.submit(call()));
    caller.submit(Operation::Get(Hash::of(b"another")));
    caller.sent::<1>();
}

/// The failures of 20 operations in turn, at peers that refuse nearly everything, `late_ms` late.
fn among_starved_peers(operation: &Operation, served: &Response, late_ms: u64) -> Vec<Failure> {
    let threshold = u16::MAX - 255;
    let (mut caller, mut failures) = (told(threshold), Vec::new());
    for _ in 0..20 {
        caller.submit(operation.clone());
        let outcome = loop {
            let asked = caller.drain();
            caller.wait(late_ms);
            for sent in asked {
                let busy = Response::Refused(Refusal::Busy { retry_after_ms: 20 });
                let is_admitted = sent.request.priority >= threshold;
                caller.answer(&sent, if is_admitted { served.clone() } else { busy });
            }
            if let Some(outcome) = caller.outcome() {
                break outcome;
            }
        };
        failures.extend(outcome.err());
    }
    failures
}

#[test]
fn a_lone_confirmation_of_the_view_gets_through_peers_that_refuse_nearly_everything() {
    for late_ms in [50, 300, 700] {
        assert_eq!(among_starved_peers(&Operation::ConfirmView, &Response::Current, late_ms), []);
    }
}

#[test]
fn a_lone_read_gets_through_holders_that_answer_very_late() {
    let read = Operation::Get(Hash::of(b""));
    for late_ms in [50, 300, 500, 700, 1000, 1500] {
        assert_eq!(among_starved_peers(&read, &Response::Chunk, late_ms), []);
    }
}

/// The first test holds the 4 s that it takes today.
#[test]
#[should_panic(expected = "refusals begin late")]
fn known_issue_a_lasting_excess_is_not_refused_after_a_second() {
    let (mut caller, mut numbers) = (told(3 << 14), 1..);
    for _ in 0..=20 {
        numbers.by_ref().take(200).for_each(|number| caller.submit(put(number)));
        caller.drain().iter().for_each(|sent| caller.answer(sent, Response::Stored));
        caller.wait(50);
    }
    let mut outcomes = std::iter::from_fn(|| caller.outcome());
    assert!(outcomes.any(|it| matches!(it, Err(Failure::Refused { .. }))), "refusals begin late");
}

#[test]
fn a_backlog_is_repeated_sparingly_and_drains_as_fast_as_it_is_served() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.open_window(3000);
    (0..3000).for_each(|number| caller.submit(put(number)));
    assert_eq!(caller.drain().len(), 9000);
    caller.wait(4000);
    assert!((256..256 + 4000 / 5).contains(&caller.drain().len()));

    let mut done = 0;
    for _ in 0..400 {
        caller.wait(10);
        caller.drain().iter().for_each(|sent| caller.answer(sent, Response::Stored));
        done += std::iter::from_fn(|| caller.outcome()).filter(Result::is_ok).count();
    }
    assert_eq!(done, 3000);
}

#[test]
fn one_request_tries_a_failed_link_and_the_rest_follow_its_answer() {
    let (mut caller, peer) = (told(0), PeerId(1));
    let to = caller.view.endpoint(peer).unwrap();
    caller.act(|router, cx| router.on_link(cx, to, LinkEvent::Broken));
    (1..=20).for_each(|number| caller.submit(put(number)));
    let trials: Vec<_> = caller.drain().into_iter().filter(|sent| sent.to == peer).collect();
    assert_eq!(trials.len(), 1);
    caller.answer(&trials[0], Response::Stored);
    caller.wait(25);
    assert!(caller.sent::<19>().iter().all(|sent| sent.to == peer));
}

#[test]
fn a_chunk_whose_holders_refuse_everything_is_read_through_a_cache() {
    let mut caller = Caller::warm(90, 3, 1);
    caller.shed_below = u16::MAX;
    caller.submit(put(0));
    caller.sent::<3>().iter().for_each(|sent| caller.answer(sent, Response::Stored));
    (0..10).for_each(|_| caller.submit(Operation::Get(Hash::of(b"popular"))));
    let sent = caller.drain();
    assert!(
        sent.len() >= 5
            && sent.iter().all(|it| matches!(it.request.kind, RequestKind::GetCached { .. }))
    );
}

/// Has the owner answer one call, with this send interval and `shed_below`.
fn spaced(interval: Duration, shed_below: u16) -> Caller {
    let mut caller = Caller::warm(3, 3, 1);
    (caller.send_interval_ms, caller.shed_below) = (interval.as_millis() as u16, shed_below);
    caller.submit(call());
    let [sent] = caller.sent();
    caller.answer(&sent, Response::Reply { generation: Generation(1), result: Ok(Bytes::new()) });
    assert!(matches!(caller.outcome(), Some(Ok(_))));
    caller
}

#[test]
fn requests_within_a_send_interval_leave_together_at_its_end_but_a_chunk_does_not_wait() {
    let mut caller = spaced(Duration::from_millis(100), 0);
    caller.wait(100);
    caller.submit(call());
    caller.sent::<1>();
    for _ in 0..9 {
        caller.wait(10);
        caller.submit(call());
    }
    caller.submit(put(1));
    caller.sent::<3>();
    caller.wait(9);
    caller.sent::<0>();
    caller.wait(1);
    caller.sent::<9>();
}

#[test]
fn at_the_longest_send_interval_a_call_below_the_threshold_is_refused_at_once() {
    let refused = |interval| {
        let mut caller = spaced(interval, u16::MAX);
        caller.submit(call());
        matches!(caller.outcome(), Some(Err(Failure::Refused { .. })))
    };
    assert!(refused(LONGEST_SEND_INTERVAL) && !refused(LONGEST_SEND_INTERVAL / 2));
}

#[test]
fn a_silent_owner_is_tried_ever_more_seldom_and_the_backlog_follows_its_answer() {
    let mut caller = spaced(Duration::ZERO, 0);
    let mut sent = Vec::new();
    for _ in 0..200 {
        caller.submit(call());
        caller.wait(20);
        sent.extend(caller.drain());
    }
    // Those of the first half second, and four trials or so.
    assert!((20..32).contains(&sent.len()), "{}", sent.len());
    let mut done = 0;
    for _ in 0..150 {
        let reply = Response::Reply { generation: Generation(1), result: Ok(Bytes::new()) };
        sent.iter().for_each(|sent| caller.answer(sent, reply.clone()));
        done += std::iter::from_fn(|| caller.outcome()).filter(Result::is_ok).count();
        caller.wait(1);
        sent = caller.drain();
    }
    assert_eq!(done, 200);
}

/// Answers every write 600 ms late from peers that say so, while `offers` adds to the number in
/// flight. Gives how many were refused in each of two runs of 10 s.
fn refused_by_late_peers(offers: impl Fn(usize) -> usize) -> [usize; 2] {
    let (mut caller, mut numbers) = (Caller::warm(3, 3, 1), 0..);
    let (mut on_their_way, mut refused) =
        (std::collections::VecDeque::from(vec![vec![]; 60]), [0; 2]);
    caller.delay_ms = 600;
    for step in 0..2000 {
        let count = offers(caller.router.in_flight());
        numbers.by_ref().take(count).for_each(|number| caller.submit(put(number)));
        on_their_way.push_back(caller.drain());
        caller.wait(10);
        on_their_way
            .pop_front()
            .iter()
            .flatten()
            .for_each(|it| caller.answer(it, Response::Stored));
        refused[step / 1000] +=
            std::iter::from_fn(|| caller.outcome()).filter(Result::is_err).count();
    }
    refused
}

#[test]
fn the_window_refuses_only_a_caller_that_does_not_limit_itself() {
    let limit = Tuning::default().max_queued;
    assert_eq!(refused_by_late_peers(|in_flight| (limit - in_flight).min(3)), [0, 0]);
    assert!(refused_by_late_peers(|_| 3).iter().all(|&refused| refused > 2000));
}

#[test]
fn what_waits_for_the_window_ends_in_its_time_and_is_not_sent_at_the_last_moment() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(Operation::Get(Hash::of(b"late")));
    let [sent] = caller.sent();
    caller.now = caller.now + Duration::from_millis(400);
    caller.answer_with(&sent, Response::Chunk, Bytes::from_static(b"late"));
    assert!(matches!(caller.outcome(), Some(Ok(_))));
    (0..5000).for_each(|number| caller.submit(put(number)));
    caller.wait(10_000);
    let outcomes: Vec<_> = std::iter::from_fn(|| caller.outcome()).collect();
    let in_doubt = outcomes.iter().filter(|it| matches!(it, Err(Failure::Unknown(_)))).count();
    assert!(outcomes.len() == 5000 && in_doubt <= 64 * 19, "{in_doubt} of {}", outcomes.len());
}

#[test]
fn one_clients_flood_is_refused_while_anothers_requests_hardly_wait() {
    let mut caller = Caller::warm(3, 3, 1);
    let mut on_their_way = std::collections::VecDeque::from(vec![vec![]; 60]);
    let (mut refused, mut served) = ([0; 2], 0);
    caller.delay_ms = 600;
    for step in 0..3000 {
        let clients = [0, 0, 0].into_iter().chain((step % 100 == 0).then_some(1));
        for (who, number) in clients.zip(4 * step..) {
            let op = OpId::for_patron(Patron(who), number as u64);
            caller.act(|router, cx| router.submit(cx, op, put(number)));
        }
        on_their_way.push_back(caller.drain());
        caller.wait(10);
        for sent in on_their_way.pop_front().unwrap() {
            caller.answer(&sent, Response::Stored);
        }
        while let Some((op, outcome)) = caller.router.poll() {
            let who = op.patron().unwrap().0 as usize;
            refused[who] += usize::from(outcome.is_err());
            // One trip frees a place in the window, and the other is its own.
            served += usize::from(who == 1 && step - op.0 as u32 as usize / 4 <= 2 * 61);
        }
    }
    assert!(refused[0] > 6000 && (refused[1], served) == (0, 30), "{refused:?} {served}");
}
