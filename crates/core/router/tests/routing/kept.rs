//! The chunks that a caller keeps in its own memory.

use crate::caller::Caller;
use selvedge_router::Tuning;
use selvedge_types::operation::{Done, Failure, Operation, Order};
use selvedge_types::request::{Refusal, Response};
use selvedge_types::*;
use selvedge_view::Edit;
use std::sync::Arc;

const BODY: Bytes = Bytes::from_static(b"a chunk");

fn get() -> Operation {
    Operation::Get(Hash::of(&BODY))
}

/// A caller that has just read the chunk.
fn reader() -> Caller {
    let mut caller = Caller::new(3, 3, 1);
    caller.restart(Tuning { cache_bytes: 1 << 20, ..Tuning::default() });
    assert!(asks_a_peer(&mut caller, get()));
    caller
}

/// Reads the chunk, which any peer that is asked serves.
fn asks_a_peer(caller: &mut Caller, read: Operation) -> bool {
    caller.submit(read);
    let sent = caller.drain();
    sent.iter().for_each(|sent| caller.answer_with(sent, Response::Chunk, BODY));
    assert_eq!(caller.outcome(), Some(Ok(Done::Chunk(BODY))));
    !sent.is_empty()
}

/// How many of so many reads go to a peer, at ten a second.
fn asked_in(caller: &mut Caller, reads: usize) -> usize {
    let mut read = || {
        caller.wait(100);
        asks_a_peer(caller, get())
    };
    (0..reads).filter(|_| read()).count()
}

#[test]
fn a_hot_chunk_is_read_from_a_peer_twice_a_second() {
    let mut caller = reader();
    assert_eq!(asked_in(&mut caller, 100), 20);
    assert!(asks_a_peer(&mut caller, Operation::GetHeld(Hash::of(&BODY))));
}

#[test]
fn a_takedown_in_the_callers_view_binds_it_at_once() {
    let mut caller = reader();
    caller.edit(vec![Edit::Order(Order::TakeDown(Hash::of(&BODY)))]);
    for _ in 0..2 {
        caller.submit(get());
        assert!(matches!(caller.outcome(), Some(Err(Failure::Gone(_)))));
    }
}

#[test]
fn a_caller_that_was_idle_or_paused_asks_a_peer_for_every_read_until_one_is_served() {
    let mut caller = reader();
    caller.wait(1000);
    for _ in 0..3 {
        caller.submit(get());
        assert_eq!(caller.outcome(), None);
    }
    for sent in caller.sent::<3>() {
        caller.answer(&sent, Response::Refused(Refusal::TakenDown));
        assert!(matches!(caller.outcome(), Some(Err(Failure::Gone(_)))));
    }
}

#[test]
fn a_caller_that_is_cut_off_stops_answering_within_a_second() {
    let mut caller = reader();
    let mut is_answered = || {
        caller.wait(100);
        caller.submit(get());
        caller.outcome().is_some_and(|it| it.is_ok())
    };
    assert_eq!((1..100).filter(|_| is_answered()).max(), Some(9));
}

#[test]
fn an_answer_that_was_long_on_its_way_vouches_for_nothing() {
    let mut caller = reader();
    caller.wait(1000);
    caller.submit(get());
    let [sent] = caller.sent();
    caller.wait(1000);
    caller.submit(Operation::Get(Hash::of(b"another")));
    caller.answer_with(&sent, Response::Chunk, BODY);
    assert!(caller.outcome().is_some());
    caller.submit(get());
    assert_eq!(caller.outcome(), None);
}

#[test]
fn a_caller_that_has_heard_of_a_newer_view_answers_nothing_until_it_has_it() {
    let mut caller = reader();
    let old = caller.view.clone();
    let takedown = Edit::Order(Order::TakeDown(Hash::of(b"another")));
    let new = Arc::new(old.prepare(vec![takedown]).1);
    caller.view = new.clone();
    assert!(asks_a_peer(&mut caller, Operation::GetHeld(Hash::of(&BODY))));
    // Peers that lag behind do not undo that.
    caller.view = old;
    assert_eq!(asked_in(&mut caller, 10), 10);
    caller.act(|router, cx| router.on_view(cx, new));
    assert_eq!(asked_in(&mut caller, 5), 1);
}

#[test]
fn after_a_drop_a_chunk_is_kept_no_longer_than_the_drop_is_old() {
    let mut caller = reader();
    caller.edit(vec![Edit::Order(Order::CreatePin { name: "a".into(), fence: None })]);
    caller.edit(vec![Edit::Order(Order::DropPin { pin: PinId(1), fence: None })]);
    // Each of these reads follows one that has renewed the caller's view.
    let mut is_asked = |turn: u8| {
        caller.wait(100);
        caller.submit(Operation::Get(Hash::of(&[turn])));
        caller
            .drain()
            .iter()
            .for_each(|it| caller.answer_with(it, Response::Chunk, vec![turn].into()));
        assert!(caller.outcome().is_some());
        asks_a_peer(&mut caller, get())
    };
    assert_eq!(Vec::from_iter((1..100).filter(|&turn| is_asked(turn))), [1, 2, 4, 8, 16, 32, 64]);
}
