//! What a caller sends in an outage, and after it.

use crate::caller::{Caller, Sent};
use crate::roles::call;
use selvedge_router::Router;
use selvedge_types::operation::{Failure, Operation, Outcome};
use selvedge_types::request::{Refusal, Request, RequestKind, Response};
use selvedge_types::{Bytes, Duration, Generation, Hash, Incarnation, OpId, SlotId};
use selvedge_view::Edit;
use std::collections::{BTreeMap, VecDeque};

/// A caller whose one slot has no quorum, and the edits that end that.
fn in_an_outage(peers: u32) -> (Caller, Vec<Edit>) {
    let mut caller = Caller::warm(peers, 3, 1);
    let down = caller.view.slot(SlotId(0)).holders[1..].to_vec();
    down.iter().for_each(|&peer| caller.mark_down(peer));
    (caller, down.into_iter().map(|peer| Edit::Up { peer, incarnation: Incarnation(1) }).collect())
}

/// The calls that are sent in each of the first round trips after an outage of so many seconds, in
/// which their caller made 200 a second. The hosts say that they are `delay_ms` late.
fn sent_after_an_outage(seconds: usize, delay_ms: u16) -> Vec<Vec<Sent>> {
    let (mut caller, up) = in_an_outage(150);
    for _ in 0..200 * seconds {
        caller.submit(call());
        caller.wait(5);
    }
    caller.wait(1001);
    caller.edit(up);
    caller.delay_ms = delay_ms;
    let reply = Response::Reply { generation: Generation(1), result: Ok(Bytes::new()) };
    let round = |_| {
        let sent = caller.drain();
        caller.wait(40 + u64::from(delay_ms));
        sent.iter().for_each(|sent| caller.answer(sent, reply.clone()));
        sent
    };
    (0..5).map(round).collect()
}

#[test]
fn a_backlog_goes_newest_first_faster_while_hosts_are_prompt_and_slower_while_they_are_late() {
    for seconds in [8, 12] {
        let [prompt, late] = [0, 150].map(|delay_ms| sent_after_an_outage(seconds, delay_ms));
        for rounds in [&prompt, &late] {
            assert_eq!(rounds[0].len(), 64);
            assert!(rounds.iter().flatten().map(|it| it.request.op.0).rev().is_sorted());
        }
        assert!(prompt.windows(2).all(|it| 2 * it[1].len() >= 3 * it[0].len() - 1));
        assert!(late[4].len() < 16 && !late[4].is_empty(), "{}", late[4].len());
    }
}

#[test]
fn calls_that_keep_being_refused_keep_no_other_waiting() {
    for (peers, views_apart, refusals) in [(150, 20, 0), (150, usize::MAX, 2), (3, 20, 2)] {
        let (mut caller, up) = in_an_outage(peers);
        let reply = Response::Reply { generation: Generation(1), result: Ok(Bytes::new()) };
        caller.submit(call());
        caller.wait(1500);
        let (mut first, mut left) = (None, refusals);
        // Forty a second are refused for ever. The oldest is the only one that could be served.
        (0..200).for_each(|_| caller.submit(call()));
        caller.edit(up);
        for step in 1..=320 {
            caller.submit(call());
            caller.wait(25);
            if step % views_apart == 0 {
                caller.edit(Vec::new());
            }
            for sent in caller.drain() {
                let number = sent.request.op.number();
                let oldest = *first.get_or_insert(number - 200);
                left -= i32::from(number == oldest);
                let is_served = number == oldest && left < 0;
                let refusal = Response::Refused(Refusal::CatchingUp);
                caller.answer(&sent, if is_served { reply.clone() } else { refusal });
            }
        }
        assert!(matches!(caller.outcome(), Some(Ok(_))), "{peers} {views_apart} {refusals}");
    }
}

/// A caller of a large fabric, which reads 200 new chunks a second.
struct Reader {
    caller: Caller,
    chunks: BTreeMap<Hash, Bytes>,
    /// What was sent in each of the last hundredths of a second.
    on_their_way: VecDeque<Vec<Sent>>,
    wakes: usize,
}

impl Reader {
    /// Answers come after so many hundredths, if at all. Gives how many requests were sent, without
    /// pings, and how many reads were served and failed.
    fn run(&mut self, seconds: usize, hundredths: Option<usize>) -> [usize; 3] {
        let (caller, mut counts) = (&mut self.caller, [0; 3]);
        for _ in 0..100 * seconds {
            for _ in 0..2 {
                let chunk = Bytes::from(self.chunks.len().to_string());
                caller.submit(Operation::Get(Hash::of(&chunk)));
                self.chunks.insert(Hash::of(&chunk), chunk);
            }
            let end = caller.now + Duration::from_millis(10);
            while caller.router.deadline() <= end {
                caller.now = caller.now.max(caller.router.deadline());
                caller.act(Router::tick);
                self.wakes += 1;
            }
            caller.now = end;
            let sent = caller.all_sent();
            counts[0] += sent.iter().filter(|it| it.request.kind != RequestKind::Ping).count();
            self.on_their_way.push_back(sent);
            let due = self.on_their_way.len().saturating_sub(hundredths.unwrap_or(0));
            for sent in self.on_their_way.drain(..due).flatten().filter(|_| hundredths.is_some()) {
                match sent.request.kind {
                    RequestKind::Get(hash) | RequestKind::GetCached { hash, .. } => {
                        caller.answer_with(&sent, Response::Chunk, self.chunks[&hash].clone())
                    }
                    _ => caller.answer(&sent, Response::Pong),
                }
            }
            while let Some(outcome) = caller.outcome() {
                counts[if outcome.is_ok() { 1 } else { 2 }] += 1;
            }
        }
        counts
    }

    /// One that has heard nothing for 2 s.
    fn in_a_blackout() -> Reader {
        let (chunks, on_their_way) = Default::default();
        let mut reader =
            Reader { caller: Caller::new(150, 5, 512), chunks, on_their_way, wakes: 0 };
        assert_eq!(reader.run(3, Some(4))[2], 0);
        reader.run(2, None);
        reader.wakes = 0;
        reader
    }
}

#[test]
fn a_caller_that_hears_nothing_sends_little_and_does_not_poll() {
    let mut reader = Reader::in_a_blackout();
    let [sent, ..] = reader.run(6, None);
    assert!((60..=6 * 20 + 1).contains(&sent), "{sent} requests");
    assert!(reader.wakes < 6 * 200 * 5, "{} wakes", reader.wakes);
}

#[test]
fn a_caller_of_a_large_fabric_pings_ten_times_a_second_however_many_sites_are_new_or_silent() {
    let mut caller = Caller::new(150, 30, 512);
    let mut pings = 0;
    for number in 0..800u32 {
        caller.submit(Operation::Get(Hash::of(&number.to_le_bytes())));
        caller.wait(5);
        pings += caller.all_sent().iter().filter(|it| it.request.kind == RequestKind::Ping).count();
    }
    assert!((20..=42).contains(&pings), "{pings} pings");
}

#[test]
fn a_backlog_is_served_in_time_once_peers_answer() {
    let mut reader = Reader::in_a_blackout();
    reader.run(4, None);
    let [_, served, failed] = reader.run(3, Some(4));
    assert!(failed == 0 && served > 9 * 200 - 20, "{served} served, {failed} failed");
}

#[test]
fn a_view_does_not_let_a_backlog_of_reads_go_to_the_cache_at_once() {
    let mut reader = Reader::in_a_blackout();
    reader.run(4, None);
    let caller = &mut reader.caller;
    let home = caller.view.site_members(caller.view.find_site("s0").unwrap()).to_vec();
    for to in home {
        let request = Request::new(OpId::ping(caller.now), RequestKind::Ping);
        caller.answer(&Sent { to, request, body: Bytes::new() }, Response::Pong);
    }
    caller.edit(Vec::new());
    let sent = caller.drain().len();
    assert!((32..=64 + 200).contains(&sent), "{sent}: more than the budget and the last second's");
}

#[test]
fn a_read_is_not_hedged_for_half_a_seconds_delay_after_a_blackout() {
    let mut reader = Reader::in_a_blackout();
    reader.run(4, Some(4));
    let [sent, served, _] = reader.run(3, Some(50));
    assert!(served > 0 && sent < served + 128, "{sent} sent, {served} served");
}

#[test]
fn a_flood_of_writes_after_a_blackout_is_held_to_what_its_line_carries() {
    let mut reader = Reader::in_a_blackout();
    let (caller, mut line, mut refused) = (&mut reader.caller, VecDeque::new(), 0);
    for step in 0..1400u32 {
        let bytes = step.to_le_bytes().repeat(3000).into();
        caller.submit(Operation::Put { bytes, fence: None });
        caller.wait(10);
        let is_write = |it: &Sent| matches!(it.request.kind, RequestKind::Put { .. });
        line.extend(caller.drain().into_iter().filter(is_write));
        // The line carries a third of the copies.
        line.pop_front().inspect(|sent| caller.answer(sent, Response::Stored));
        let is_shed = |it: &Outcome| matches!(it, Err(Failure::Refused { cause, .. }) if cause == Failure::LINE_IS_FULL);
        refused += std::iter::from_fn(|| caller.outcome()).filter(is_shed).count();
    }
    assert!(refused > 300, "{refused} refused, {} unfinished", caller.router.in_flight());
}

#[test]
fn hosts_that_are_late_after_a_blackout_get_few_requests_and_none_is_refused_early() {
    let mut reader = Reader::in_a_blackout();
    reader.caller.delay_ms = 400;
    let [sent, served, failed] = reader.run(7, Some(80));
    assert!(sent < 7 * 100 && served > 0 && failed == 0, "{sent} sent, {failed} failed");
}
