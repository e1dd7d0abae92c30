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
    let is_stored = |order: &[Step]| {
        let mut world = World::new(None);
        world.play(&[FailReads(A)]).play(order).play(&[Cut(B), Put(X, 1), Wait, Wait]);
        world.history.succeeded(0)
    };
    assert!(is_stored(&[]) && !is_stored(&[Lose(A)]));
}

#[test]
fn a_survivor_that_never_had_a_body_waits_for_the_missing_holders() {
    let mut world = World::new(None);
    // `A` learns the name of a chunk that only `B` and `C` have.
    world.play(&[Put(Y, 2), Hold(Link(X, A)), Hold(Link(B, A)), Hold(Link(C, A)), Put(X, 1)]);
    world.play(&[FailReads(B), FailReads(C), Release(Link(B, A)), Release(Link(C, A)), Crash(A)]);
    assert!(world.history.succeeded(1));
    assert!(world.play(&[Wait; 20]).wants_any(A));
    world.play(&[Kill(B), Down(B), Out(B), Up(B), Kill(C), Down(C), Out(C), Down(B), Refill]);
    assert!(world.play(&[Wait; 40]).wants_any(A));
}
