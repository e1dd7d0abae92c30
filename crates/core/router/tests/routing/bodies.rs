//! Chunks that are too large for one window.

use crate::caller::{Caller, Sent};
use selvedge_router::Tuning;
use selvedge_types::operation::{Done, Failure, Operation};
use selvedge_types::request::{Hints, Portion, ReadPart, Refusal, RequestKind, Response};
use selvedge_types::*;
use selvedge_view::Edit;
use std::collections::{BTreeMap, VecDeque};

const SIZE: u32 = 2 << 20;
/// 1 Mbit/s.
const BYTES_PER_MS: usize = 125;

fn chunk() -> Bytes {
    (0..SIZE).map(|place| (place % 251) as u8).collect()
}

/// Answers a read as a holder behind a thin line would. Returns how many bytes that sent.
fn serve(caller: &mut Caller, sent: &Sent, chunk: &Bytes) -> usize {
    let Portion::Read(ReadPart { offset, most, .. }) = sent.request.portion else { panic!() };
    let part = chunk.slice(offset as usize..SIZE.min(offset + most) as usize);
    let bytes = part.len();
    caller.answer(sent, Response::Sending { offset, bytes: bytes as u32, total: SIZE, held_ms: 0 });
    caller.wait((bytes / BYTES_PER_MS) as u64);
    caller.answer_with(sent, Response::Part { offset, total: SIZE, hints: Hints::default() }, part);
    bytes
}

#[test]
fn a_read_outlasts_its_budget_while_it_moves_and_asks_for_nothing_twice() {
    let (mut caller, chunk) = (Caller::warm(3, 3, 1), chunk());
    let began = caller.now;
    caller.submit(Operation::Get(Hash::of(&chunk)));
    let (mut asked, mut bytes) = (VecDeque::from(caller.drain()), 0);
    while let Some(sent) = asked.pop_front() {
        bytes += serve(&mut caller, &sent, &chunk);
        asked.extend(caller.drain());
    }
    assert_eq!((caller.outcome(), bytes), (Some(Ok(Done::Chunk(chunk))), SIZE as usize));
    assert!(caller.now - began > Duration::from_secs(15));
}

#[test]
fn a_read_that_stops_moving_keeps_its_parts_and_fails_ten_seconds_later() {
    let (mut caller, chunk) = (Caller::warm(3, 3, 1), chunk());
    caller.submit(Operation::Get(Hash::of(&chunk)));
    let [first] = caller.sent();
    let bytes = serve(&mut caller, &first, &chunk);
    caller.wait(9_900);
    let others = Vec::from_iter(caller.drain().into_iter().filter(|it| it.to != first.to));
    assert!(!others.is_empty() && caller.outcome().is_none());
    assert!(others.iter().all(|it| it.request.portion.offset() as usize == bytes));
    caller.wait(200);
    assert!(matches!(caller.outcome(), Some(Err(Failure::Refused { .. }))));
}

#[test]
fn a_chunk_that_is_stored_already_is_not_sent() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(Operation::Put { bytes: chunk(), fence: None });
    for sent in caller.sent::<3>() {
        assert!(sent.body.is_empty());
        caller.answer(&sent, Response::Stored);
    }
    caller.sent::<0>();
    assert!(matches!(caller.outcome(), Some(Ok(Done::Stored(_)))));
}

#[test]
fn one_copy_is_sent_and_only_the_holders_own_words_count() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(Operation::Put { bytes: chunk(), fence: None });
    let lack = Response::Refused(Refusal::NeedBody);
    caller.sent::<3>().iter().for_each(|sent| caller.answer(sent, lack.clone()));
    let (mut parts, mut bytes) = (VecDeque::from(caller.drain()), 0);
    let first = parts[0].clone();
    while let Some(sent) = parts.pop_front() {
        assert_eq!(sent.to, first.to);
        bytes += sent.body.len();
        caller.wait((sent.body.len() / BYTES_PER_MS) as u64);
        caller.answer(&sent, Response::Received { offset: sent.request.portion.offset() });
        parts.extend(caller.drain());
    }
    assert_eq!(bytes, SIZE as usize);
    for _ in 0..20 {
        caller.wait(1000);
        caller.answer(&first, Response::Coming { idle_ms: 0 });
    }
    caller.answer(&first, Response::Spread);
    let asked = caller.sent::<3>();
    assert!(
        asked.iter().all(|it| matches!(it.request.kind, RequestKind::Put { has_body: false, .. }))
    );
    caller.answer(&asked[0], Response::Stored);
    assert!(caller.outcome().is_none());
    caller.answer(&asked[1], Response::Stored);
    assert!(matches!(caller.outcome(), Some(Ok(Done::Stored(_)))));
}

#[test]
fn a_moment_in_a_moving_queue_does_not_renew_the_budget() {
    let (mut caller, chunk) = (Caller::warm(3, 3, 1), chunk());
    let (began, absent) = (caller.now, Hash::of(b"absent"));
    caller.submit(Operation::Get(absent));
    let mut unanswered = caller.drain();
    for _ in 0..4 {
        caller.submit(Operation::Get(Hash::of(&chunk)));
    }
    let (mut parts, mut has_answered) = (VecDeque::new(), false);
    while caller.outcome().is_none() {
        for sent in caller.drain() {
            match sent.request.kind {
                RequestKind::Get(hash) | RequestKind::Confirm(hash) if hash == absent => {
                    unanswered.push(sent)
                }
                RequestKind::Get(_) => parts.push_back(sent),
                _ => {}
            }
        }
        // The holders say late that they lack it, and none confirms that.
        if caller.now - began > Duration::from_secs(8) && !has_answered {
            unanswered.iter().for_each(|sent| caller.answer(sent, Response::Absent));
            has_answered = true;
        }
        match parts.pop_front() {
            Some(sent) => drop(serve(&mut caller, &sent, &chunk)),
            None => caller.wait(10),
        }
    }
    assert!(caller.now - began < Duration::from_secs(13), "{:?}", caller.now - began);
}

/// Begins a write of one copy, of which the holder acknowledges the first three parts. Gives the
/// part that is missing after those.
fn upload_a_little(caller: &mut Caller) -> Sent {
    caller.submit(Operation::Put { bytes: chunk(), fence: None });
    let lack = Response::Refused(Refusal::NeedBody);
    caller.sent::<3>().iter().for_each(|sent| caller.answer(sent, lack.clone()));
    let parts = caller.drain();
    caller.wait(100);
    for sent in &parts[..3] {
        caller.answer(sent, Response::Received { offset: sent.request.portion.offset() });
    }
    caller.drain();
    parts[3].clone()
}

fn reroute(caller: &mut Caller, peer: PeerId) {
    let to = caller.view.endpoint(peer).unwrap();
    caller.act(|router, cx| router.on_rerouted(cx, to));
}

/// The first part that `old`'s holder is sent under a later request. The others keep answering.
fn next_upload(caller: &mut Caller, old: &Sent) -> Sent {
    let is_new = |it: &Sent| it.request.op != old.request.op && !it.body.is_empty();
    let mut found = (0..90).filter_map(|_| {
        caller.wait(100);
        let (own, others): (Vec<_>, _) = caller.drain().into_iter().partition(|it| it.to == old.to);
        for sent in others.iter().filter(|it| !it.body.is_empty()) {
            caller.answer(sent, Response::Received { offset: sent.request.portion.offset() });
        }
        own.into_iter().find(is_new)
    });
    found.next().unwrap()
}

#[test]
fn an_upload_that_lost_its_path_goes_on_from_its_first_missing_part() {
    let mut caller = Caller::warm(3, 3, 1);
    let missing = upload_a_little(&mut caller);
    reroute(&mut caller, missing.to);
    let Portion::Write(part) = next_upload(&mut caller, &missing).request.portion else { panic!() };
    assert_eq!(part.offset, missing.request.portion.offset());
    assert_eq!(part.resumes, Some(missing.request.op));
}

#[test]
fn an_upload_that_was_refused_begins_again() {
    let mut caller = Caller::warm(3, 3, 1);
    let missing = upload_a_little(&mut caller);
    caller.answer(&missing, Response::Refused(Refusal::Busy { retry_after_ms: 200 }));
    let Portion::Write(part) = next_upload(&mut caller, &missing).request.portion else { panic!() };
    assert_eq!((part.offset, part.resumes), (0, None));
}

#[test]
fn a_late_word_that_the_chunk_is_spread_ends_the_other_copies() {
    let mut caller = Caller::warm(3, 3, 1);
    let missing = upload_a_little(&mut caller);
    reroute(&mut caller, missing.to);
    next_upload(&mut caller, &missing);
    caller.drain();
    caller.answer(&missing, Response::Spread);
    caller.wait(2000);
    let asked = caller.drain();
    assert!(!asked.is_empty() && asked[..2].iter().all(|it| it.body.is_empty()));
}

#[test]
fn reads_are_refused_early_while_one_holders_queue_stands_still_and_the_others_move() {
    let (mut caller, chunk) = (Caller::new(3, 3, 1), chunk().slice(..32 << 10));
    // Until it has seen one, a caller takes chunks to be small, and asks for them all at once.
    caller.submit(Operation::Get(Hash::of(&chunk)));
    let [first] = caller.sent();
    caller.wait((chunk.len() / BYTES_PER_MS) as u64);
    caller.answer_with(&first, Response::Chunk, chunk.clone());
    assert!(caller.outcome().is_some());
    let (began, limit) = (caller.now, Tuning::default().max_queued);
    (0..1000).for_each(|_| caller.submit(Operation::Get(Hash::of(&chunk))));
    let (mut asked, mut outcomes) = (VecDeque::new(), Vec::new());
    while caller.now - began < Duration::from_secs(5) {
        caller.wait((chunk.len() / BYTES_PER_MS) as u64);
        asked.extend(caller.drain().into_iter().filter(|it| it.to != PeerId(1)));
        caller.answer_with(&asked.pop_front().unwrap(), Response::Chunk, chunk.clone());
        outcomes.extend(std::iter::from_fn(|| caller.outcome()));
    }
    let refused = outcomes.iter().filter(|it| matches!(it, Err(Failure::Refused { .. }))).count();
    assert!((1000 - 3 * limit..=1000 - limit).contains(&refused), "{refused}");
    assert!(outcomes.len() - refused >= 15);
}

/// Serves `chunks` from one holder over a thin line, until each read has ended. That holder refuses
/// what `is_refused` picks, and the others everything.
fn assert_all_are_read(chunks: &[Bytes], mut is_refused: impl FnMut(Duration, Hash) -> bool) {
    let mut caller = Caller::warm(3, 3, 1);
    let (began, mut asked, mut left) = (caller.now, VecDeque::new(), chunks.len());
    chunks.iter().for_each(|chunk| caller.submit(Operation::Get(Hash::of(chunk))));
    let by_hash = BTreeMap::from_iter(chunks.iter().map(|chunk| (Hash::of(chunk), chunk)));
    while left > 0 {
        for sent in caller.drain() {
            match sent.request.kind {
                RequestKind::Get(hash)
                    if sent.to == PeerId(1) && !is_refused(caller.now - began, hash) =>
                {
                    asked.push_back((sent, by_hash[&hash]))
                }
                _ => caller.answer(&sent, Response::Refused(Refusal::CatchingUp)),
            }
        }
        match asked.pop_front() {
            Some((sent, chunk)) => drop(serve(&mut caller, &sent, chunk)),
            None => caller.wait(10),
        }
        while let Some(outcome) = caller.outcome() {
            assert_eq!(outcome.err(), None, "after {:?}", caller.now - began);
            left -= 1;
        }
    }
}

#[test]
fn a_read_that_was_refused_once_may_wait_behind_older_ones_as_long_as_they_move() {
    let chunks = [1, 2, 3].map(|byte| Bytes::from(vec![byte; SIZE as usize]));
    let mut unlucky = Some(Hash::of(&chunks[2]));
    assert_all_are_read(&chunks, |_, hash| unlucky.take_if(|it| *it == hash).is_some());
}

#[test]
fn a_read_that_was_refused_many_times_outlasts_its_budget_once_it_moves() {
    assert_all_are_read(&[chunk()], |waited, _| waited < Duration::from_secs(6));
}

#[test]
fn a_read_that_is_refused_many_times_midway_outlasts_its_budget_once_it_moves_again() {
    assert_all_are_read(&[chunk()], |waited, _| (1..8).contains(&waited.as_secs()));
}

#[test]
fn a_read_may_wait_in_a_moving_queue_while_a_holder_of_its_site_keeps_refusing_it() {
    let (mut caller, chunk) = (Caller::new(3, 3, 1), chunk().slice(..96 << 10));
    let (began, read) = (caller.now, || Operation::GetHeld(Hash::of(&chunk)));
    caller.submit(read());
    let [first] = caller.sent();
    caller.answer_with(&first, Response::Chunk, chunk.clone());
    assert!(caller.outcome().is_some());
    (0..100).for_each(|_| caller.submit(read()));
    let (mut line, mut left) = (VecDeque::new(), 100);
    while left > 0 {
        for _ in 0..chunk.len() / BYTES_PER_MS / 10 {
            for sent in caller.drain() {
                let bytes = chunk.len() as u32;
                let sending = Response::Sending { offset: 0, bytes, total: bytes, held_ms: 0 };
                match sent.to == PeerId(0) {
                    true => caller.answer(&sent, Response::Refused(Refusal::CatchingUp)),
                    false => caller.answer(&sent, sending),
                }
                line.extend((sent.to != PeerId(0)).then_some(sent));
            }
            caller.wait(10);
        }
        line.pop_front().inspect(|sent| caller.answer_with(sent, Response::Chunk, chunk.clone()));
        while let Some(outcome) = caller.outcome() {
            assert_eq!(outcome.err(), None, "after {:?}", caller.now - began);
            left -= 1;
        }
    }
}

#[test]
fn a_read_that_has_lost_its_source_may_wait_for_another_while_a_holder_keeps_refusing_it() {
    let (mut caller, chunk) = (Caller::warm(3, 3, 1), chunk().slice(..32 << 10));
    let (began, total, hints) = (caller.now, chunk.len() as u32, Hints::default());
    (0..100).for_each(|_| caller.submit(Operation::GetHeld(Hash::of(&chunk))));
    let (mut line, mut left, mut free_at) = (VecDeque::new(), 100, began);
    while left > 0 {
        for sent in caller.drain() {
            let Portion::Read(ReadPart { offset, most, .. }) = sent.request.portion else {
                panic!()
            };
            let (part, bytes) = (Response::Part { offset, total, hints }, most.min(total - offset));
            if sent.to == PeerId(0) {
                if offset == 0 {
                    caller.answer_with(&sent, part, chunk.slice(..1));
                }
                caller.answer(&sent, Response::Refused(Refusal::CatchingUp));
            } else {
                caller.answer(&sent, Response::Sending { offset, bytes, total, held_ms: 0 });
                let body = chunk.slice(offset as usize..(offset + bytes) as usize);
                let takes = Duration::from_millis((4 * body.len() / BYTES_PER_MS) as u64);
                free_at = free_at.max(caller.now) + takes;
                line.push_back((free_at, sent, part, body));
            }
        }
        caller.wait(10);
        while let Some((_, sent, part, body)) = line.pop_front_if(|it| it.0 <= caller.now) {
            caller.answer_with(&sent, part, body);
        }
        while let Some(outcome) = caller.outcome() {
            assert_eq!(outcome.err(), None, "after {:?}", caller.now - began);
            left -= 1;
        }
    }
}

#[test]
fn a_write_turns_to_another_holder_if_the_first_keeps_it_far_longer_than_a_copy_takes() {
    let mut caller = Caller::warm(3, 3, 1);
    caller.submit(Operation::Put { bytes: chunk(), fence: None });
    let lack = Response::Refused(Refusal::NeedBody);
    let mut asked = caller.sent::<3>();
    asked.sort_by_key(|sent| sent.to);
    asked.iter().rev().for_each(|sent| caller.answer(sent, lack.clone()));
    let receive = |caller: &mut Caller| {
        let mut last = None;
        while let parts @ [.., sent] = &caller.drain()[..] {
            caller.wait(40);
            for part in parts {
                assert_eq!(part.to, sent.to);
                caller.answer(part, Response::Received { offset: part.request.portion.offset() });
            }
            last = Some(sent.clone());
        }
        last
    };
    let first = receive(&mut caller).unwrap();
    let second = (0..10).find_map(|_| {
        caller.answer(&first, Response::Coming { idle_ms: 0 });
        caller.wait(1000);
        receive(&mut caller)
    });
    let second = second.expect("the write still waits for the first holder");
    assert_ne!(second.to, first.to);
    caller.answer(&second, Response::Spread);
    let asked = caller.sent::<3>();
    caller.answer(&asked[0], Response::Stored);
    assert!(caller.outcome().is_none());
    caller.answer(&asked[1], Response::Stored);
    assert!(matches!(caller.outcome(), Some(Ok(Done::Stored(_)))));
}

#[test]
fn chunks_that_are_on_their_way_may_queue_on_a_link_as_long_as_it_moves() {
    let (mut caller, chunk) = (Caller::warm(3, 3, 1), chunk().slice(..32 << 10));
    let (began, bytes) = (caller.now, chunk.len() as u32);
    (0..12).for_each(|_| caller.submit(Operation::Get(Hash::of(&chunk))));
    let (mut link, mut left) = (VecDeque::new(), 12);
    while left > 0 {
        // The link carries one chunk in 1.5 s.
        for _ in 0..150 {
            for sent in caller.drain() {
                let sending = Response::Sending { offset: 0, bytes, total: bytes, held_ms: 0 };
                match sent.to == PeerId(1) {
                    true => caller.answer(&sent, sending),
                    false => caller.answer(&sent, Response::Refused(Refusal::CatchingUp)),
                }
                link.extend((sent.to == PeerId(1)).then_some(sent));
            }
            caller.wait(10);
        }
        link.pop_front().inspect(|sent| caller.answer_with(sent, Response::Chunk, chunk.clone()));
        while let Some(outcome) = caller.outcome() {
            assert_eq!(outcome.err(), None, "after {:?}", caller.now - began);
            left -= 1;
        }
    }
}

#[test]
fn a_chunk_that_was_sent_may_wait_a_minute_behind_earlier_ones_that_arrive_seconds_apart() {
    read_from_a_crawling_link(16, Duration::ZERO);
}

#[test]
fn a_chunk_may_wait_behind_earlier_ones_however_often_it_was_refused_before() {
    read_from_a_crawling_link(2, Duration::from_secs(3));
}

fn read_from_a_crawling_link(count: u8, refused_for: Duration) {
    let mut caller = Caller::warm(3, 3, 1);
    let chunks = Vec::from_iter((0..count).map(|byte| Bytes::from(vec![byte; 17 << 10])));
    let by_hash = BTreeMap::from_iter(chunks.iter().map(|chunk| (Hash::of(chunk), chunk)));
    chunks.iter().for_each(|chunk| caller.submit(Operation::Get(Hash::of(chunk))));
    let (began, bytes, mut link, mut left) = (caller.now, 17 << 10, VecDeque::new(), chunks.len());
    while left > 0 {
        // The link carries one chunk in 6 s, which is longer than a window waits for any.
        for _ in 0..600 {
            for sent in caller.drain() {
                let RequestKind::Get(hash) = sent.request.kind else { continue };
                if sent.to == PeerId(1) && caller.now - began >= refused_for {
                    let sending = Response::Sending { offset: 0, bytes, total: bytes, held_ms: 0 };
                    caller.answer(&sent, sending);
                    link.push_back((sent, by_hash[&hash].clone()));
                } else {
                    caller.answer(&sent, Response::Refused(Refusal::CatchingUp));
                }
            }
            caller.wait(10);
        }
        let (sent, chunk) = link.pop_front().unwrap();
        caller.answer_with(&sent, Response::Chunk, chunk);
        while let Some(outcome) = caller.outcome() {
            assert_eq!(outcome.err(), None, "after {:?}", caller.now - began);
            left -= 1;
        }
    }
}

/// For `ms`, refuses every request but those for `chunk` to other sites, which it returns.
fn refuse_all_but(caller: &mut Caller, chunk: &Bytes, ms: u64) -> Vec<Sent> {
    let (kind, mut kept) = (RequestKind::Get(Hash::of(chunk)), Vec::new());
    for step in 0..=ms {
        caller.wait(step.min(1));
        while let Some(asked) = Some(caller.drain()).filter(|it| !it.is_empty()) {
            for sent in asked {
                match sent.request.kind == kind && sent.to != PeerId(0) {
                    true => kept.push(sent),
                    false => caller.answer(&sent, Response::Refused(Refusal::CatchingUp)),
                }
            }
        }
    }
    kept
}

/// Fills the line with reads of `chunk` for 20 ms, and then serves them all.
fn crowd_line(caller: &mut Caller, chunk: &Bytes, meanwhile: impl FnOnce(&mut Caller)) {
    let (hash, mut asked, mut reads) = (Hash::of(chunk), Vec::new(), 0);
    while asked.len() >= reads {
        caller.submit(Operation::GetHeld(hash));
        asked.extend(refuse_all_but(caller, chunk, 0));
        reads += 1;
    }
    meanwhile(caller);
    asked.extend(refuse_all_but(caller, chunk, 20));
    while !asked.is_empty() {
        asked.iter().for_each(|sent| caller.answer_with(sent, Response::Chunk, chunk.clone()));
        asked = refuse_all_but(caller, chunk, 0);
    }
    assert_eq!(std::iter::from_fn(|| caller.outcome()).flatten().count(), reads);
}

#[test]
fn the_time_between_two_moments_in_a_queue_counts_against_a_read() {
    let (mut caller, chunk) = (Caller::warm(4, 4, 1), chunk().slice(..64 << 10));
    let spare = |it: &PeerId| !caller.view.slot(SlotId(0)).has_member(*it);
    let spare = (1..4).map(PeerId).find(spare).unwrap();
    let mut next = caller.view.slot(SlotId(0)).holders.clone();
    next[0] = spare;
    crowd_line(&mut caller, &chunk, |_| {});
    let began = caller.now;
    caller.submit(Operation::GetHeld(Hash::of(b"refused")));
    refuse_all_but(&mut caller, &chunk, 0);
    crowd_line(&mut caller, &chunk, |_| {});
    refuse_all_but(&mut caller, &chunk, 4000);
    crowd_line(&mut caller, &chunk, |_| {});
    refuse_all_but(&mut caller, &chunk, 1100);
    // It has yet to try the new holder, so its wait for that one is free.
    crowd_line(&mut caller, &chunk, |it| it.edit(vec![Edit::StartMove { slot: SlotId(0), next }]));
    while caller.outcome().is_none() {
        refuse_all_but(&mut caller, &chunk, 100);
    }
    assert!(caller.now - began < Duration::from_millis(10_300), "{:?}", caller.now - began);
}

#[test]
fn a_chunk_that_was_announced_and_dropped_is_not_waited_for_behind_later_ones() {
    let (mut caller, chunk) = (Caller::warm(3, 3, 1), chunk().slice(..17 << 10));
    let (began, dropped) = (caller.now, Hash::of(b"dropped"));
    caller.submit(Operation::Get(dropped));
    let [near] = caller.sent();
    caller.answer(&near, Response::Refused(Refusal::CatchingUp));
    let [far] = caller.sent();
    let bytes = chunk.len() as u32;
    caller.answer(&far, Response::Sending { offset: 0, bytes, total: bytes, held_ms: 0 });
    caller.wait(10);
    while !std::iter::from_fn(|| caller.outcome()).any(|it| it.is_err()) {
        assert!(caller.now - began < Duration::from_secs(20));
        caller.submit(Operation::Get(Hash::of(&chunk)));
        for sent in refuse_all_but(&mut caller, &chunk, 1500) {
            caller.answer_with(&sent, Response::Chunk, chunk.clone());
        }
    }
}

/// How many milliseconds a read of a live holder waits for its turn behind an older read whose
/// holders are dead. Their links are refused if `is_refused`, and otherwise nothing comes back.
fn wait_behind_a_stuck_read(is_refused: bool) -> u32 {
    let (mut caller, chunk) = (Caller::warm(12, 1, 64), chunk());
    caller.submit(Operation::Get(Hash::of(&chunk)));
    let mut asked = VecDeque::from(caller.drain());
    while let Some(sent) = asked.pop_front() {
        serve(&mut caller, &sent, &chunk);
        asked.extend(caller.drain());
    }
    assert!(matches!(caller.outcome(), Some(Ok(_))));

    let view = caller.view.clone();
    let holders = |hash: &Hash| view.slot(hash.slot(64)).holders;
    let stuck = Hash::of(b"stuck");
    let is_dead = |peer: &PeerId| holders(&stuck).contains(peer);
    let mut others = (0..=u8::MAX).map(|number| Hash::of(&[number, 0]));
    let other = others.find(|hash| !holders(hash).iter().any(is_dead)).unwrap();
    caller.submit(Operation::Get(stuck));
    for ms in 0..9000 {
        if ms == 2000 {
            caller.submit(Operation::Get(other));
        }
        for sent in caller.all_sent() {
            if sent.request.kind == RequestKind::Get(other) {
                return ms - 2000;
            } else if is_refused && is_dead(&sent.to) {
                let to = view.endpoint(sent.to).unwrap();
                caller.act(|router, cx| router.on_link(cx, to, net::LinkEvent::Broken));
            }
        }
        caller.wait(1);
    }
    u32::MAX
}

#[test]
fn a_read_whose_holders_refuse_their_links_holds_up_no_other() {
    let waited = wait_behind_a_stuck_read(true);
    assert!(waited < 50, "{waited} ms");
}

#[test]
fn a_read_whose_holders_are_silent_holds_up_another_for_one_request_at_most() {
    let waited = wait_behind_a_stuck_read(false);
    assert!(waited < 1000, "{waited} ms");
}

/// How many whole seconds reads outlast a line that has served them for so many, and then dies.
fn outlast_a_line(seconds: u64) -> usize {
    let (mut caller, chunk, total) = (Caller::warm(3, 3, 1), chunk(), SIZE);
    (0..16).for_each(|_| caller.submit(Operation::Get(Hash::of(&chunk))));
    let (end, mut line) = (caller.now + Duration::from_secs(seconds), VecDeque::new());
    let mut carried = 0;
    while caller.now < end {
        for sent in caller.drain() {
            let Portion::Read(ReadPart { offset, most, .. }) = sent.request.portion else {
                panic!()
            };
            let bytes = most.min(SIZE - offset);
            caller.answer(&sent, Response::Sending { offset, bytes, total, held_ms: 0 });
            line.push_back((sent, offset, chunk.slice(offset as usize..(offset + bytes) as usize)));
        }
        caller.wait(10);
        carried = if line.is_empty() { 0 } else { carried + 10 * BYTES_PER_MS };
        while let Some((sent, offset, part)) = line.pop_front_if(|it| it.2.len() <= carried) {
            carried -= part.len();
            let response = Response::Part { offset, total, hints: Hints::default() };
            caller.answer_with(&sent, response, part);
        }
    }
    assert!(std::iter::from_fn(|| caller.outcome()).all(|it| it.is_ok()));
    let lasts = |_: &u64| {
        caller.wait(1000);
        caller.outcome().is_none()
    };
    (0..20).take_while(lasts).count()
}

#[test]
#[should_panic(expected = "a read was given up early")]
fn known_issue_reads_that_shared_a_thin_line_fail_early_when_it_dies() {
    let lasted = [2, 4, 6, 8, 12, 20, 30].map(outlast_a_line);
    assert!(lasted.iter().all(|&it| it >= 8), "a read was given up early: {lasted:?}");
}

/// Keeps a thin line full of writes, while the holders of one more hear nothing for `starved_for`
/// seconds. Gives the second in which that one ends, and whether it was stored.
fn write_past_starved_links(starved_for: u64) -> (u64, bool) {
    let mut caller = Caller::warm(12, 12, 64);
    let (view, began) = (caller.view.clone(), caller.now);
    let body = |number: u32| Bytes::from(number.to_le_bytes().repeat(64 << 10));
    let holders = |body: &Bytes| view.slot(Hash::of(body).slot(64)).holders;
    let (own, starved) = (Hash::of(&body(0)), holders(&body(0)));
    let mut others =
        (1..).map(body).filter(|it| holders(it).iter().all(|it| !starved.contains(it)));
    for bytes in [body(0)].into_iter().chain(others.by_ref().take(4)) {
        caller.submit(Operation::Put { bytes, fence: None });
    }
    let (mut line, mut arrived) = (VecDeque::new(), BTreeMap::<_, usize>::new());
    loop {
        let second = (caller.now - began).as_secs();
        match caller.outcome() {
            Some(Ok(Done::Stored(hash))) if hash != own => {
                caller.submit(Operation::Put { bytes: others.next().unwrap(), fence: None })
            }
            Some(outcome) => return (second, outcome.is_ok()),
            None => assert!(second < 600, "the write never ends"),
        }
        let gets_through = |it: &Sent| second >= starved_for || !starved.contains(&it.to);
        line.extend(caller.drain().into_iter().filter(gets_through));
        let next = line.pop_front();
        caller.wait(next.as_ref().map_or(10, |it| 1 + it.body.len() / BYTES_PER_MS) as u64);
        let Some(sent) = next else { continue };
        let RequestKind::Put { hash, .. } = sent.request.kind else { continue };
        *arrived.entry(hash).or_default() += sent.body.len();
        let is_whole = arrived[&hash] >= 256 << 10;
        if let Portion::Write(part) = sent.request.portion {
            caller.answer(&sent, Response::Received { offset: part.offset });
            is_whole.then(|| caller.answer(&sent, Response::Spread));
        } else {
            let lack = Response::Refused(Refusal::NeedBody);
            caller.answer(&sent, if is_whole { Response::Stored } else { lack });
        }
    }
}

#[test]
fn a_write_outlasts_links_that_a_full_line_starves_but_not_for_ever() {
    assert!(matches!(write_past_starved_links(40), (40.., true)));
    assert!(matches!(write_past_starved_links(1000), (..=75, false)));
}

#[test]
#[should_panic(expected = "a write outlasts its 10 s")]
fn known_issue_a_write_to_silent_holders_waits_a_minute_on_a_full_line() {
    assert!(write_past_starved_links(1000).0 <= 15, "a write outlasts its 10 s");
}

/// Two holders of one slot fall silent, while writes of `size` to it and to other slots go on at once.
/// Gives the longest time that one took to end. With `is_thin`, the line is full and a view marks the two down.
fn write_into_a_cut(size: usize, is_thin: bool) -> Duration {
    let mut caller = Caller::warm(5, 5, 64);
    let (view, cut) = (caller.view.clone(), [PeerId(3), PeerId(4)]);
    let body = |number: u32, size| Bytes::from(number.to_le_bytes().repeat(size / 4));
    let is_cut_off =
        |body: &Bytes| cut.iter().all(|it| view.slot(Hash::of(body).slot(64)).holders.contains(it));
    let mut doomed = (0..).map(|it| body(it, size)).filter(is_cut_off);
    let mut others = (0..).map(|it| body(it, 12 << 10)).filter(|it| !is_cut_off(it));
    let (mut began, mut longest) = (BTreeMap::new(), Duration::ZERO);
    for step in 0..400 {
        let extra = (step % 10 == 0 && step < 40).then(|| doomed.next().unwrap());
        let op = OpId(step + 1000);
        if let Some(bytes) = extra {
            began.insert(op, caller.now);
            caller.act(|router, cx| router.submit(cx, op, Operation::Put { bytes, fence: None }));
        }
        caller.submit(Operation::Put { bytes: others.next().unwrap(), fence: None });
        if is_thin && step == 10 {
            cut.into_iter().for_each(|peer| caller.mark_down(peer));
        }
        let sent = caller.drain();
        caller.wait(if is_thin { 500 } else { 90 });
        for sent in sent.iter().filter(|it| !cut.contains(&it.to)) {
            if let Portion::Write(part) = sent.request.portion {
                caller.answer(sent, Response::Received { offset: part.offset });
                if part.offset + (sent.body.len() as u32) < part.total {
                    continue;
                }
            }
            caller.answer(sent, Response::Stored);
        }
        while let Some((op, _)) = caller.router.poll() {
            longest = longest.max(began.remove(&op).map_or(Duration::ZERO, |at| caller.now - at));
        }
    }
    began.values().map(|&at| caller.now - at).fold(longest, Duration::max)
}

#[test]
fn the_silence_of_holders_alone_gives_a_write_no_more_time() {
    for size in [60, 12 << 10, 100 << 10] {
        let took = write_into_a_cut(size, false);
        assert!(took < Duration::from_millis(10_500), "{size} bytes took {took:?}");
    }
}

#[test]
fn a_full_line_gives_a_write_no_more_time_for_holders_that_are_down() {
    let took = write_into_a_cut(60, true);
    assert!(took < Duration::from_millis(15_500), "it took {took:?}");
}
