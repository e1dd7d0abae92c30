//! Reads through the cache of the caller's site.

use super::caller::{Caller, Sent};
use selvedge_types::operation::{Done, Operation};
use selvedge_types::request::{Refusal, RequestKind, Response, Source};
use selvedge_types::{Bytes, Hash};
use std::collections::BTreeSet;

const HIT: Response = Response::Cached { source: Source::Kept, homes: 1 };

fn caller() -> Caller {
    Caller::warm(180, 6, 64)
}

/// Chunks that have no holder in the caller's site.
fn distant(caller: &Caller) -> impl Iterator<Item = (Hash, Bytes)> + use<> {
    let view = caller.view.clone();
    let bodies = (0u32..).map(|number| Bytes::copy_from_slice(&number.to_le_bytes()));
    bodies.map(|body| (Hash::of(&body), body)).filter(move |(hash, _)| {
        view.slot(hash.slot(view.slot_count())).members().all(|peer| peer.0 % 6 > 0)
    })
}

fn is_visit(sent: &Sent) -> bool {
    matches!(sent.request.kind, RequestKind::GetCached { .. }) && sent.to.0.is_multiple_of(6)
}

#[test]
fn a_chunk_has_one_home_until_it_gets_hot() {
    let mut caller = caller();
    let (hash, body) = distant(&caller).next().unwrap();
    for homes in [1, 8] {
        let read = |_| {
            caller.submit(Operation::Get(hash));
            let [sent] = caller.sent();
            caller.answer_with(
                &sent,
                Response::Cached { source: Source::Kept, homes },
                body.clone(),
            );
            assert!(is_visit(&sent) && caller.outcome() == Some(Ok(Done::Chunk(body.clone()))));
            sent.to
        };
        assert_eq!(BTreeSet::from_iter((0..200).map(read)).len(), usize::from(homes));
    }
}

#[test]
fn a_home_that_is_late_or_wrong_is_passed_over() {
    let answers =
        [HIT, Response::Refused(Refusal::NotCached), Response::Absent, Response::StillAbsent];
    for answer in answers.map(Some).into_iter().chain([None]) {
        let mut caller = caller();
        let (hash, body) = distant(&caller).next().unwrap();
        caller.submit(Operation::Get(hash));
        let [visit] = caller.sent();
        match answer {
            Some(response) => caller.answer_with(&visit, response, "rot".into()),
            None => caller.wait(10),
        }
        let sent = caller.drain().pop().unwrap();
        assert!(sent.request.kind == RequestKind::Get(hash) && caller.outcome().is_none());
        caller.answer_with(&sent, Response::Chunk, body.clone());
        assert_eq!(caller.outcome(), Some(Ok(Done::Chunk(body))));
    }
}

#[test]
fn a_check_asks_only_holders() {
    let mut caller = caller();
    let (hash, _) = distant(&caller).next().unwrap();
    caller.submit(Operation::GetHeld(hash));
    caller.wait(9000);
    let sent = caller.drain();
    assert!(sent.len() >= 3 && sent.iter().all(|sent| sent.request.kind == RequestKind::Get(hash)));
}

#[test]
fn a_cache_is_bypassed_only_while_it_does_not_pay() {
    let mut caller = caller();
    let mut chunks = distant(&caller);
    let mut visits = |source, reads| {
        let read = |(hash, body): &(Hash, Bytes)| {
            caller.submit(Operation::Get(*hash));
            let [sent] = caller.sent();
            let response = if is_visit(&sent) {
                Response::Cached { source, homes: 1 }
            } else {
                Response::Chunk
            };
            caller.answer_with(&sent, response, body.clone());
            is_visit(&sent)
        };
        chunks.by_ref().take(reads).filter(read).count()
    };
    let miss = Source::Fetched { is_full: true };
    assert_eq!(visits(miss, 1000), 1000);
    assert!(visits(miss, 2000) < 200);
    assert!(visits(Source::Kept, 2000) > 1500);
}
