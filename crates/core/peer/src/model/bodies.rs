//! A name is given up only if no disk that counts may have its body.

use super::Channel::Link;
use super::Step::{self, *};
use super::world::World;
use super::{A, B, C, X, Y};
use selvedge_types::operation::Done;

#[test]
fn a_holder_that_cannot_read_a_body_does_not_deny_it() {
    let mut world = World::new(None);
    // Only `A` and `C` get the write, and `C` loses it.
    world.play(&[Hold(Link(X, B)), Hold(Link(A, B)), Hold(Link(C, B)), Put(X, 1), FailReads(A)]);
    world.play(&[Wipe(C), Release(Link(A, B)), Release(Link(C, B))]).play(&[Wait; 20]);
    assert!(world.history.succeeded(0) && world.wants_any(B) && world.wants_any(C));
    world.play(&[Get(Y, 1), Wait, Mend(A)]).play(&[Wait; 12]).history.check().unwrap();
    assert!(matches!(world.history.outcome(1), Some(Ok(Done::Chunk(_)))));
}

#[test]
fn a_holder_whose_bodies_were_given_up_acknowledges_no_more() {
    let is_stored = |order: &[Step], bug| {
        let mut world = World::new(bug);
        world.play(&[FailReads(A)]).play(order).play(&[Cut(B), Put(X, 1), Wait, Wait]);
        world.history.succeeded(0)
    };
    assert!(is_stored(&[], None) && !is_stored(&[Lose(A)], None));
    assert!(is_stored(&[Lose(A)], Some("given-up-holder-acks")));
}

fn waits_for_the_missing_holders(bug: Option<&'static str>) -> bool {
    let mut world = World::new(bug);
    // `A` learns the name of a chunk that only `B` and `C` have.
    world.play(&[Put(Y, 2), Hold(Link(X, A)), Hold(Link(B, A)), Hold(Link(C, A)), Put(X, 1)]);
    world.play(&[FailReads(B), FailReads(C), Release(Link(B, A)), Release(Link(C, A)), Crash(A)]);
    assert!(world.history.succeeded(1));
    assert!(world.play(&[Wait; 20]).wants_any(A));
    world.play(&[Kill(B), Down(B), Out(B), Up(B), Kill(C), Down(C), Out(C), Down(B), Refill]);
    world.play(&[Wait; 40]).wants_any(A)
}

#[test]
fn a_survivor_that_never_had_a_body_waits_for_the_missing_holders() {
    assert!(waits_for_the_missing_holders(None));
    for bug in ["mending-ignores-missing", "mending-is-sure-in-a-refill"] {
        assert!(!waits_for_the_missing_holders(Some(bug)), "{bug}");
    }
}

/// Only `A` and `C` have the chunk. `A` can't read it, and `C` loses it.
#[test]
fn a_holder_that_has_lost_a_body_is_not_sure_that_it_never_had_it() {
    let is_denied = |later: &[Step], bug| {
        let mut world = World::new(bug);
        world.play(&[Hold(Link(X, B)), Put(X, 1), FailReads(A), LoseBodies(C)]).play(later);
        world.play(&[Wait, Wait, Wait, Wait, Get(Y, 1), Wait, Wait]);
        assert!(world.history.succeeded(0));
        world.history.check().is_err()
    };
    let cases: [(&[Step], _); 4] = [
        (&[], "holder-is-sure-after-rot"),
        (&[Crash(C)], "record-forgets-losses"),
        (&[Restart(C)], "holder-is-sure-before-copy"),
        (&[Restart(B)], "holder-denies-wanted"),
    ];
    for (later, bug) in cases {
        assert!(!is_denied(later, None), "{later:?}");
        assert!(is_denied(later, Some(bug)), "{bug}");
    }
}

#[test]
fn an_answer_from_before_an_order_gives_no_name_up() {
    let still_wants = |waits, bug| {
        let mut world = World::new(bug);
        world.play(&[Hold(Link(X, B)), Put(X, 1), FailReads(A), Wipe(C)]).play(&[Wait; 4]);
        // `B` may say that it never had the body, and gets it while that word is on its way.
        world.play(&[Hold(Link(B, C))]).play(&[Wait].repeat(waits));
        world.play(&[Hold(Link(C, B)), Hold(Link(Y, C)), Put(Y, 1)]);
        assert!(world.holds(B, 1) && world.wants_any(C));
        world.play(&[Lose(A), Release(Link(B, C))]).wants_any(C)
    };
    assert!((0..16).all(|waits| still_wants(waits, None)));
    assert!(!(0..16).all(|waits| still_wants(waits, Some("mending-mixes-epochs"))));
}
