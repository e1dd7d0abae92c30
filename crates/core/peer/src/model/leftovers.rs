//! A peer that has left the slot deletes nothing that a quorum of its holders lacks.

use super::Channel::{Disk, Link, Views};
use super::Step::{self, *};
use super::world::World;
use super::{A, B, C, D, X, Y};
use selvedge_types::operation::Done;

/// `A` holds the slot alone, and `D` begins to copy it.
pub const GROWING: &[Step] = &[Shed(C), Wait, Shed(B), Wait, Drag, Add(D), Wait];

/// No other holder gets what `X` writes, until `C` has left the slot and returns.
#[rustfmt::skip]
const ONLY_C_HEARS_X: &[Step] = &[
    Hold(Link(X, A)), Hold(Link(X, B)), Hold(Link(X, D)), Hold(Link(C, A)), Hold(Link(C, B)),
    Hold(Link(C, D)),
];
const C_IS_REPLACED: &[Step] = &[Kill(C), Down(C), Replace(C), Wait, Wait];
/// If it expected the slot back, it would delete nothing yet.
const C_RETURNS: &[Step] =
    &[Restart(C), Drain(C), Release(Link(C, A)), Release(Link(C, B)), Release(Link(C, D))];

#[test]
fn an_ordinary_move_frees_the_old_holder_without_a_wait() {
    let mut world = World::new(None);
    world.play(&[Put(X, 1), FencedPut(X, 2, 9), Append(X, 1), Drag, Replace(C), Wait, Wait]);
    assert!(world.holds(C, 1) && world.replicas(C) == 1);
    // One holder may be as slow as it likes.
    world.play(&[Hold(Link(B, C)), Finish]);
    assert!(!world.holds(C, 1) && !world.holds(C, 2) && !world.has_leftovers(C));
    assert_eq!(world.replicas(C), 0);
}

#[test]
fn a_cancelled_move_keeps_the_second_copy_of_what_a_sole_holder_acknowledged() {
    let is_right = |restart: &[Step], bug| {
        let mut world = World::new(bug);
        world.play(GROWING).play(&[Put(X, 1), Append(X, 1), Cancel, Wait, Wait]).play(restart);
        assert!(world.history.ends_well(2));
        world.play(&[Wipe(A), Lose(A), Add(B), Wait, Wait, Get(Y, 1), Read(Y), Wait, Wait]);
        let is_read = world.history.ends_well(2) && world.history.check().is_ok();
        is_read && !world.play(&[Wait; 4]).has_leftovers(D)
    };
    for restart in [&[][..], &[Restart(D)], &[Crash(D)]] {
        assert!(is_right(restart, None), "{restart:?}");
        assert!(!is_right(restart, Some("handover-trusts-sole-holder")));
    }
}

#[test]
fn nothing_is_denied_while_the_only_copy_is_a_leftover() {
    let is_right = |away: &[Step], loss, bug| {
        let mut world = World::new(bug);
        world.play(GROWING).play(&[Copy(A), Put(X, 1), Append(X, 1), Cut(D)]).play(away);
        world.play(&[loss, Lose(A), Add(B), Wait, Wait, Get(Y, 1), Read(Y), Wait, Wait]);
        world.play(&[Up(D)]).play(&[Heal; 8]).play(&[Get(Y, 1), Read(Y), Wait]);
        world.history.ends_well(2) && world.history.check().is_ok()
    };
    let cases = [&[Cancel][..], &[Cancel, Down(D)], &[], &[Down(D)]];
    for (away, loss) in cases.into_iter().flat_map(|it| [(it, Wipe(A)), (it, RollBack(A))]) {
        assert!(is_right(away, loss, None), "{away:?}, {loss:?}");
    }
    for away in [&[Cancel][..], &[Cancel, Down(D)]] {
        for loss in [Wipe(A), RollBack(A)] {
            assert!(!is_right(away, loss, Some("level-ignores-leftovers")), "{away:?}, {loss:?}");
        }
    }
}

#[test]
fn the_refill_of_a_sole_holder_waits_for_a_joiner_that_is_away() {
    let (away, refill) = (&[Cut(D), Down(D)][..], &[RefillWith(&[B, C])][..]);
    for (first, then) in [(away, refill), (refill, away)] {
        let mut world = World::new(None);
        world.play(GROWING).play(&[Put(X, 1), Append(X, 1), Cancel, Kill(A), Down(A), Lose(A)]);
        world.play(&[Hold(Link(D, B)), Hold(Link(D, C))]).play(first).play(then);
        world.play(&[Wait, Wait, Get(Y, 1), Append(Y, 2), Wait, Wait]).history.check().unwrap();
        world.play(&[Up(D)]).play(&[Heal; 8]);
        if first == away {
            world.play(&[Add(D)]).play(&[Wait; 8]);
        }
        world.play(&[Get(Y, 1), Read(Y), Wait, Wait]).history.check().unwrap();
        assert!(world.history.ends_well(2));
    }
}

/// `B` and `C` have replaced `A`, which is lost. `D` has the second copies, and has offered nothing.
fn refilled_beside_a_joiner() -> World {
    let mut world = World::new(None);
    world.play(GROWING).play(&[Put(X, 1), Append(X, 1), Cancel, Kill(A), Down(A), Lose(A)]);
    world.play(&[Hold(Link(D, B)), Hold(Link(D, C)), RefillWith(&[B, C])]);
    world
}

/// Nothing that `D` has is denied before its `comeback`, and all of it is read after that.
fn waits_for_the_joiner(world: &mut World, comeback: &[Step]) {
    world.play(&[Wait; 20]).play(&[Get(Y, 1), Append(Y, 2), Wait, Wait]).history.check().unwrap();
    world.play(comeback).play(&[Heal; 8]);
    world.play(&[Get(Y, 1), Read(Y), Wait, Wait]).history.check().unwrap();
    assert!(world.history.ends_well(2));
}

#[test]
fn a_new_holder_that_restarts_still_waits_for_the_joiner() {
    for restart in [&[Restart(B)][..], &[Crash(B)], &[Crash(B), Crash(C)]] {
        let mut world = refilled_beside_a_joiner();
        world.play(&[Cut(D), Down(D), Wait]).play(restart);
        world.play(&[Wait, Wait, Get(Y, 1), Append(Y, 2), Wait, Wait]).history.check().unwrap();
        world.play(&[Up(D)]).play(&[Heal; 8]);
        world.play(&[Get(Y, 1), Read(Y), Wait, Wait]).history.check().unwrap();
        assert!(world.history.ends_well(2), "{restart:?}");
    }
}

#[test]
fn a_second_refill_still_waits_for_the_joiner() {
    let mut world = refilled_beside_a_joiner();
    world.play(&[Cut(D), Down(D), Wipe(A), Kill(B), Down(B), Lose(B), RefillWith(&[C, A])]);
    assert!(world.trust_level(A).is_some());
    waits_for_the_joiner(&mut world, &[Up(D)]);
}

#[test]
fn a_refilled_slot_waits_for_a_joiner_that_goes_down_as_it_comes_in() {
    let mut world = refilled_beside_a_joiner();
    assert!(world.play(&[Cut(D), Add(D), Down(D)]).is_moving());
    waits_for_the_joiner(&mut world, &[Up(D)]);
}

#[test]
fn a_refilled_slot_waits_for_a_joiner_whose_disk_begins_to_fail() {
    waits_for_the_joiner(refilled_beside_a_joiner().play(&[FailReads(D)]), &[Mend(D)]);
}

#[test]
fn a_slot_waits_for_a_joiner_that_gave_it_only_names() {
    let mut sole = World::new(None);
    sole.play(GROWING).play(&[Put(X, 1), Append(X, 1), Cancel, Hold(Link(D, A)), Wipe(A), Lose(A)]);
    for mut world in [refilled_beside_a_joiner(), sole] {
        world.play(&[Restart(D), Hold(Disk(D)), Add(D)]);
        world.play(&[A, B, C].map(|it| Release(Link(D, it))));
        assert!([A, B].iter().any(|&it| world.wants_any(it)));
        waits_for_the_joiner(world.play(&[Cut(D), Down(D), Cancel]), &[Up(D), Add(D)]);
    }
}

#[test]
fn new_holders_that_have_caught_up_need_the_joiner_no_more() {
    let mut world = refilled_beside_a_joiner();
    world.play(&[Heal; 8]).play(&[Wait; 8]).play(&[Cut(D), Down(D), Crash(B), Crash(C)]);
    world.play(&[Wait, Wait, Get(Y, 1), Read(Y), Wait, Wait]).history.check().unwrap();
    assert!(world.history.ends_well(2));
}

#[test]
fn a_fence_whose_only_copy_is_a_leftover_is_handed_over() {
    let mut world = World::new(None);
    world.play(GROWING).play(&[FencedPut(X, 1, 9), Cancel, Wipe(A), Lose(A), Add(B), Wait, Wait]);
    world.play(&[FencedPut(Y, 2, 8), FencedPut(Y, 2, 9), Wait]).history.check().unwrap();
    assert!(world.history.succeeded(0) && world.history.succeeded(2));
}

#[test]
fn a_pin_that_only_a_departed_peer_has_is_handed_over_with_the_body() {
    let is_kept = |bug| {
        let mut world = World::new(bug);
        world.play(&[CreatePins, PinnedPut(Y, 1, 1)]).play(ONLY_C_HEARS_X);
        world.play(&[PinnedPut(X, 1, 2)]).play(C_IS_REPLACED).play(C_RETURNS).play(&[Wait; 4]);
        assert!(!world.has_leftovers(C));
        world.play(&[DropPin(1)]).play(&[Wait; 8]);
        [A, B, D].iter().all(|&node| world.holds(node, 1))
    };
    assert!(is_kept(None) && !is_kept(Some("handover-ignores-pins")));
}

#[test]
fn a_peer_that_expects_its_slot_back_hands_its_pin_over_too() {
    let mut world = World::new(None);
    world.play(&[CreatePins, PinnedPut(Y, 1, 1)]).play(ONLY_C_HEARS_X);
    world.play(&[PinnedPut(X, 1, 2)]).play(C_IS_REPLACED).play(&[Restart(C)]);
    world.play(&[A, B, D].map(|it| Release(Link(C, it))));
    world.play(&[Wait; 4]).play(&[DropPin(1)]).play(&[Wait; 8]);
    assert!([A, B, C, D].iter().all(|&node| world.holds(node, 1)));
}

#[test]
fn a_leftover_waits_for_a_quorum_and_not_for_the_third_holder() {
    let mut world = World::new(None);
    world.play(ONLY_C_HEARS_X).play(&[Put(X, 1)]).play(C_IS_REPLACED);
    world.play(&[Hold(Disk(B)), Hold(Disk(D))]).play(C_RETURNS).play(&[Wait; 20]);
    assert!(world.holds(A, 1) && world.holds(C, 1), "one holder is no quorum");
    world.play(&[Release(Disk(B))]).play(&[Wait; 40]);
    assert!(world.holds(B, 1) && !world.holds(D, 1) && !world.has_leftovers(C));
    assert!(world.play(&[Release(Disk(D))]).play(&[Wait; 20]).holds(D, 1));
}

#[test]
fn only_a_takedown_or_the_drop_of_its_pins_deletes_a_leftover_that_nobody_has() {
    let endings = [TakeDown(1), DropPin(1)];
    for (ending, state) in endings.into_iter().flat_map(|it| [(it, Wait), (it, Drain(C))]) {
        let mut world = World::new(None);
        world.play(&[CreatePins]).play(ONLY_C_HEARS_X).play(&[PinnedPut(X, 1, 1)]);
        world.play(C_IS_REPLACED).play(&[Restart(C), state]).play(&[Wait; 10]);
        assert!(world.holds(C, 1));
        assert!(!world.play(&[ending]).play(&[Wait; 30]).holds(C, 1), "{ending:?}");
    }
}

#[test]
fn what_two_holders_acknowledge_after_they_were_declared_lost_is_handed_over() {
    let is_kept = |bug| {
        let mut world = World::new(bug);
        let behind = [B, C, X].into_iter().flat_map(|it| [Views(it), Link(it, A), Link(it, D)]);
        world.play(&behind.map(Hold).collect::<alloc::vec::Vec<_>>());
        world.play(&[Down(B), Down(C), Lose(B), Lose(C), Refill, Wait, Wait, Put(X, 1)]);
        assert!(world.history.succeeded(0));
        world.play(&[Up(B), Release(Views(B)), Release(Link(B, A)), Release(Link(B, D))]);
        world.play(&[Wait; 4]).play(&[Get(Y, 1), Wait]);
        matches!(world.history.outcome(1), Some(Ok(Done::Chunk(_)))) && !world.has_leftovers(B)
    };
    assert!(is_kept(None) && !is_kept(Some("handover-deletes-unconfirmed")));
}

#[test]
fn a_call_that_is_under_way_when_the_move_is_cancelled_waits_for_a_second_disk() {
    let mut world = World::new(None);
    world.play(GROWING).play(&[Hold(Link(A, D)), Append(X, 1), Cancel, Read(Y), Wait, Wait]);
    assert!(!world.history.succeeded(0) && world.history.values(1).is_none_or(|it| it.is_empty()));
    assert!(world.play(&[Add(B), Wait, Wait]).history.succeeded(0));
}
