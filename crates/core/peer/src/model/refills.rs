//! Who may be believed in a slot that has lost holders.

use super::Channel::{Disk, Link, Views};
use super::Step::{self, *};
use super::world::World;
use super::{A, B, C, D, X, Y};
use selvedge_types::TrustLevel;

/// Leaves `B` and `C` down and out.
const TWO_ARE_OUT: &[Step] = &[Kill(B), Down(B), Out(B), Up(B), Kill(C), Down(C), Out(C), Down(B)];

#[test]
fn a_sole_holder_acknowledges_nothing_while_the_roster_has_another() {
    let mut world = World::new(None);
    world.play(&[Shed(C), Wait, Put(X, 1), Shed(B), Wait, Wait]);
    assert!(!world.is_moving() && world.history.succeeded(0));
    world.play(&[Put(X, 2), Append(X, 1), Wait, Wait]);
    assert!(!world.history.succeeded(1) && !world.history.succeeded(2));
    assert!(world.play(&[Add(D), Wait, Wait, Wait, Wait]).history.ends_well(2));
}

#[test]
fn the_loss_of_a_sole_holder_takes_nothing_that_was_acknowledged() {
    let is_right = |bug| {
        let mut world = World::new(bug);
        world.play(&[Shed(C), Shed(B), Put(X, 1), Wipe(A), Lose(A), Wait, Wait, Get(Y, 1), Wait]);
        world.history.succeeded(1) && world.history.check().is_ok()
    };
    assert!(is_right(None) && !is_right(Some("sole-holder-acks")));
}

#[test]
fn an_old_record_does_not_vouch_for_a_slot_that_a_refill_brings_back() {
    let trust_level = |bug| {
        // `D` holds the slot, and dies. It is replaced, and the slot comes back as its disk opens.
        let mut world = World::new(bug);
        world.play(&[Replace(C), Wait, Wait, Cut(D), Down(D), Swap(D, C), Wait, Wait, Put(X, 1)]);
        world.play(&[Hold(Disk(D)), Crash(D), Release(Views(D))]).play(TWO_ARE_OUT);
        world.play(&[Refill, Release(Disk(D))]).trust_level(D)
    };
    assert_eq!(trust_level(None), Some(TrustLevel::Doubted));
    assert_eq!(trust_level(Some("refill-is-trusted")), Some(TrustLevel::Trusted));
}

#[test]
fn a_holder_that_skips_views_doubts_a_slot_only_if_it_was_refilled_in_them() {
    let trust_level = |unseen: &[&[Step]], bug| {
        let mut world = World::new(bug);
        world.play(&[Replace(C), Wait, Wait, Cut(D), Down(D)]).play(&unseen.concat());
        assert!(world.is_intact(D));
        let level = world.play(&[Skip(D)]).trust_level(D).unwrap();
        assert_eq!(
            world.is_intact(D),
            level == TrustLevel::Trusted,
            "a doubted holder is not sure"
        );
        level
    };
    let replaced: &[Step] = &[Swap(D, C), Wait, Wait, Put(X, 1), Up(D)];
    let (named, refill): (&[Step], &[Step]) = (&[Lose(B), Lose(C)], &[Refill]);
    for rest in [&[refill][..], &[refill, named], &[named, refill], &[named, refill, &[Lose(A)]]] {
        let unseen = [&[replaced, TWO_ARE_OUT], rest].concat();
        assert_eq!(trust_level(&unseen, None), TrustLevel::Doubted, "{rest:?}");
        assert_eq!(trust_level(&unseen, Some("skipped-refill-is-trusted")), TrustLevel::Trusted);
    }
    assert_eq!(trust_level(&[&[Lose(A), Up(D), Swap(B, C)]], None), TrustLevel::Trusted);
}

#[test]
fn a_holder_that_was_taken_back_is_no_empty_disk() {
    let mut world = World::new(None);
    world.play(&[Put(X, 1)]).play(TWO_ARE_OUT).play(&[Refill, Restart(B), TakeBack, Wait, Wait]);
    // `C` takes the place of a stand-in that is down, so nobody can be trusted during the move.
    world.play(&[Kill(D), Down(D), Restart(C), Hold(Link(B, A)), TakeBack, Wait, Wait]);
    // It hears from nobody once the move has ended.
    world.play(&[Hold(Link(A, C)), Hold(Link(B, C)), Release(Link(B, A)), Wait, Wait, Wait]);
    assert!(!world.is_moving());
    assert_eq!(world.trust_level(C), Some(TrustLevel::Doubted));
    world.play(&[Restart(B), Heal, Wait, Wait, Get(Y, 1), Wait]).history.check().unwrap();
    assert!(world.history.ends_well(1));
}

#[test]
fn a_holder_that_only_handed_its_data_over_is_no_empty_disk() {
    let mut world = World::new(None);
    world.play(&[Put(X, 1)]).play(TWO_ARE_OUT).play(&[Refill, Restart(B), TakeBack, Wait, Wait]);
    // `C` can't record the name of the chunk that it has missed.
    world.play(&[Put(X, 2), Restart(C), Hold(Disk(C)), TakeBack, Wait, Wait, Finish]);
    world.play(&[Restart(B), Heal, Wait, Wait, Append(Y, 1), Wait]).history.check().unwrap();
    assert_eq!(world.trust_level(C), Some(TrustLevel::Trusted));
    assert!(world.history.succeeded(2));
}

#[test]
fn a_holder_that_caught_up_before_a_refill_does_not_make_a_stand_in_good() {
    let is_right = |bug| {
        // `A` catches up after all the others have started, and then hears from none of them.
        let mut world = World::new(bug);
        world.play(&[Restart(A), Wait, Wait]).play(&[B, C, D, X].map(|it| Hold(Link(it, A))));
        world.play(&[Hold(Link(B, D)), Hold(Link(C, D)), Hold(Link(X, D)), Put(X, 1)]);
        world.play(&[Down(B), Out(B), Up(B), Down(C), Out(C), Down(B), Hold(Link(A, D)), Refill]);
        world.play(&[Down(D), Up(C), RefillWith(&[A, C]), Down(C), Up(B), Up(D)]);
        // The orders complete the slot. `B` has the chunk, and is not given up, since it runs.
        world.play(&[RefillWith(&[A, B, D]), Lose(B), Lose(C), Lose(D), Hold(Link(B, Y))]);
        world.play(&[Hold(Link(C, Y)), Release(Link(A, D)), Release(Link(D, A))]).play(&[Wait; 12]);
        world.play(&[Get(Y, 1), Wait, Wait]).play(&[Heal; 6]);
        world.history.succeeded(0) && world.history.check().is_ok()
    };
    assert!(is_right(None) && !is_right(Some("level-ignores-held-since")));
}

#[test]
fn a_word_from_before_a_move_began_or_ended_counts_only_if_the_same_holders_were_needed() {
    let begins_anew = |parts: &[&[Step]]| {
        let (held_since, placed) = World::new(None).play(&parts.concat()).held_since_and_placed(A);
        held_since == placed
    };
    let (begin, end): (&[Step], &[Step]) = (&[Hold(Disk(D)), Replace(C)], &[Heal; 4]);
    let put: &[Step] = &[Put(X, 1)];
    assert!(!begins_anew(&[put, begin]) && !begins_anew(&[put, begin, end]));
    assert!(begins_anew(&[put, begin, &[Down(B), Up(B)], end]), "a next holder was away");
    assert!(begins_anew(&[put, &[Hold(Views(A))], begin, &[Skip(A)]]), "views were skipped");
    let refill: &[Step] = &[put, TWO_ARE_OUT, &[Refill, Lose(B)]].concat();
    let completes = [Restart(B), Hold(Disk(B)), Add(B), Lose(C)];
    assert!(begins_anew(&[refill, &completes]), "the slot was incomplete");
    assert!(begins_anew(&[refill, &[Wipe(C), Add(C)], end]), "the slot is incomplete");
}
