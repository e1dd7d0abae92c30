//! `declare-lost` gives up what the named peer had at that time, and nothing else.

use super::Channel::{Disk, Link};
use super::Step::{self, *};
use super::world::World;
use super::{A, B, C, D, X, Y};
use selvedge_types::operation::Done;
use selvedge_types::{Hash, TrustLevel};

/// Plays the parts in order. Operation `get` reads the chunk that the one before it stored.
fn keeps_the_chunk(parts: &[&[Step]], get: usize) -> World {
    let mut world = World::new(None);
    world.play(&parts.concat()).play(&[Heal; 6]).history.check().unwrap();
    assert!(world.history.succeeded(get - 1));
    assert!(matches!(world.history.outcome(get), Some(Ok(Done::Chunk(_)))));
    world
}

/// Only `A` and `C` get the writes. Then `A` goes down, and `C` loses its disk.
const ONLY_A_HAS_IT: &[Step] = &[
    Hold(Link(X, B)),
    Hold(Link(A, B)),
    Hold(Link(C, B)),
    Append(X, 1),
    Put(X, 1),
    Cut(A),
    Wipe(C),
    Down(A),
    Release(Link(C, B)),
];
const ASK_AND_BRING_A_BACK: &[Step] = &[Get(Y, 1), Read(Y), Heal, Up(A)];

#[test]
fn the_order_does_not_give_up_another_holder_that_is_down() {
    for named in [B, C] {
        let world = keeps_the_chunk(&[ONLY_A_HAS_IT, &[Lose(named)], ASK_AND_BRING_A_BACK], 2);
        assert_eq!(world.history.values(3), Some([1].into()));
    }
}

#[test]
fn the_order_does_not_give_up_what_a_running_peer_stores_later() {
    let world = keeps_the_chunk(&[&[Lose(A)], ONLY_A_HAS_IT, ASK_AND_BRING_A_BACK], 2);
    assert_eq!(world.history.values(3), Some([1].into()));
}

#[test]
fn the_order_that_completes_a_slot_does_not_give_up_a_holder_that_is_down() {
    let refill = [Down(B), Out(B), Up(B), Kill(C), Down(C), Out(C), Down(B), Refill];
    let b_returns = [Up(B), Replace(C), Heal, Heal];
    let put = [Hold(Link(X, B)), Hold(Link(A, B)), Hold(Link(D, B)), Put(X, 1)];
    let faults = [Cut(A), Wipe(D), Down(A), Release(Link(D, B)), Lose(C)];
    keeps_the_chunk(&[&refill, &b_returns, &put, &faults, ASK_AND_BRING_A_BACK], 1);
}

#[test]
fn the_order_frees_a_slot_that_waits_for_the_named_peer() {
    let mut world = World::new(None);
    world.play(ONLY_A_HAS_IT).play(&[Lose(A), Append(Y, 2), Wait]);
    assert_eq!(world.history.outcome(2), None, "no order has named the folder that C had");
    world.play(&[Lose(C), Wait, Read(Y)]);
    assert_eq!(world.history.values(3), Some([2].into()));
}

/// `A` is named while `C` has all that it has, and `C` then loses that.
fn loses_the_chunk(later: &[Step], bug: Option<&'static str>) -> bool {
    let mut world = World::new(bug);
    world.play(&[Copy(C), Kill(B), Down(B), Put(X, 1), Cut(A), Down(A), Lose(A)]).play(later);
    world.play(&[Restart(B), Wait, Wait, Get(Y, 1), Wait, Wait]);
    let is_wrong = world.history.check().is_err();
    // The operator can accept the second loss too. An order just after rot may be older than it.
    if later.iter().any(|step| matches!(step, LoseBodies(_))) {
        world.play(&[Lose(A)]).play(&[Wait; 24]);
    }
    if later.iter().any(|step| matches!(step, Wipe(_))) {
        world.play(&[Lose(C)]);
    }
    world.play(&[Lose(A), Wait, Wait, Get(Y, 1), Wait]);
    assert_eq!(world.history.outcome(2), Some(&Ok(Done::Absent)));
    is_wrong
}

#[test]
fn the_order_does_not_give_up_what_another_holder_loses_later() {
    let wipe = [Wipe(C)];
    let rot = [LoseBodies(C)];
    for (later, bug) in [(wipe, "order-covers-later-wipe"), (rot, "order-covers-later-rot")] {
        assert!(!loses_the_chunk(&later, None), "{later:?}");
        assert!(loses_the_chunk(&later, Some(bug)), "{bug}");
    }
    assert!(!loses_the_chunk(&[LoseBodies(C), Wait, Restart(C)], None));
}

/// The views admit the start as trusted, so only the peer itself knows of the loss.
#[test]
fn the_order_does_not_give_up_what_a_start_finds_missing_from_its_boot_record() {
    let later = [Wait, Wait, CrashBack(C)];
    assert!(!loses_the_chunk(&later, None));
    assert!(loses_the_chunk(&later, Some("order-covers-later-wipe")));
}

#[test]
fn a_start_that_lacks_what_its_record_lists_is_blank_only_beside_a_holder_that_was_given_up() {
    let trust_level = |order: &[Step]| {
        let mut world = World::new(None);
        world.play(&[Copy(C), Kill(B), Down(B), Put(X, 1), Cut(A), Down(A)]).play(order);
        world.play(&[Wait, Wait, CrashBack(C)]).trust_level(C)
    };
    assert_eq!(trust_level(&[]), Some(TrustLevel::Doubted));
    assert_eq!(trust_level(&[Lose(A)]), Some(TrustLevel::Blank));
}

#[test]
fn the_order_does_not_give_up_what_rots_while_it_waits_for_a_view() {
    for bug in [None, Some("order-covers-rot-while-it-waits")] {
        let mut world = World::new(bug);
        world.play(&[Kill(B), Down(B), Put(X, 1), Cut(A), Down(A)]);
        // The order is given here.
        world.play(&[LoseBodies(C), Restart(B), Wait, Wait, Lose(A), Wait, Wait, Get(Y, 1)]);
        assert_eq!(world.play(&[Wait; 24]).history.check().is_err(), bug.is_some());
        world.play(&[Lose(A), Wait, Wait, Get(Y, 1), Wait]);
        assert_eq!(world.history.outcome(2), Some(&Ok(Done::Absent)));
    }
}

#[test]
fn nor_does_a_repeated_order_give_up_what_rots_while_it_waits() {
    let mut world = World::new(None);
    world.play(&[Kill(B), Down(B), Put(X, 1), Cut(A), Down(A), Lose(A)]);
    // The order is given again here.
    world.play(&[LoseBodies(C), Restart(B), Wait, Wait, Lose(A), Wait, Wait, Get(Y, 1)]);
    world.play(&[Wait; 24]).history.check().unwrap();
    world.play(&[Lose(A), Wait, Wait, Get(Y, 1), Wait]);
    assert_eq!(world.history.outcome(2), Some(&Ok(Done::Absent)));
}

#[test]
fn nor_does_a_second_order_that_is_as_old_and_comes_much_later() {
    let mut world = World::new(None);
    world.play(&[Kill(B), Down(B), Put(X, 1), Cut(A), Down(A)]);
    // Both orders are given here.
    world.play(&[LoseBodies(C), Restart(B), Wait, Wait, Lose(A)]).play(&[Wait; 24]);
    world.play(&[LoseLate(A), Wait, Wait, Get(Y, 1)]);
    world.play(&[Wait; 24]).history.check().unwrap();
    world.play(&[Lose(A), Wait, Wait, Get(Y, 1), Wait]);
    assert_eq!(world.history.outcome(2), Some(&Ok(Done::Absent)));
}

#[test]
fn the_order_does_not_give_up_what_another_holder_is_later_rolled_back_from() {
    let later = [RollBack(C)];
    assert!(!loses_the_chunk(&later, None));
    assert!(loses_the_chunk(&later, Some("order-covers-later-wipe")));
}

#[test]
fn a_crash_does_not_make_a_holder_unsure_of_what_it_never_had() {
    let is_stuck = |faults: &[Step], has_old_records| {
        let mut world = World::new(None);
        world.has_old_records = has_old_records;
        // Only `C` gets the write. `B` learns its name, but has yet to hear from `A` when `C` dies.
        world.play(&[Put(Y, 2), Hold(Link(X, A)), Hold(Link(X, B)), Put(X, 1), FailReads(C)]);
        world.play(&[Hold(Link(X, D)), Hold(Link(A, B)), Crash(B), Wait, Kill(C), Down(C)]);
        assert!(world.wants_any(B));
        world.play(faults);
        world.play(&[Release(Link(A, B)), Replace(C)]).play(&[Wait; 16]).is_moving()
    };
    assert!(!is_stuck(&[Crash(B)], false));
    assert!(!is_stuck(&[Crash(B), Crash(B)], false));
    assert!(is_stuck(&[Crash(B)], true), "an older build's record vouches for no body");
    assert!(is_stuck(&[LoseBodies(B), Crash(B)], false), "a loss outlasts a crash");
}

/// Only `B` and `C` get the write. They are replaced while they are off, and return one by one.
#[test]
fn a_refill_does_not_hide_that_both_missing_holders_have_lost_segments() {
    for losers in [&[B, C][..], &[B], &[C]] {
        let mut world = World::new(None);
        world.play(&[Cut(A), Down(A), Put(X, 1), Kill(B), Kill(C), Down(B), Down(C), Restart(A)]);
        world.play(&[Heal, Out(B), Out(C), Refill, Wait, Wait]);
        assert!(world.history.succeeded(0) && !world.holds(A, 1));
        losers.iter().for_each(|&node| _ = world.play(&[LoseBodies(node)]));
        for node in [B, C] {
            world.play(&[Restart(node), Wait, Wait, Restart(node), TakeBack]).play(&[Wait; 16]);
        }
        world.play(&[Get(Y, 1)]).play(&[Wait; 24]).history.check().unwrap();
        assert_eq!(world.is_complete_with_unnamed_losses(), (true, losers.len() == 2));
        assert_eq!(world.history.succeeded(1), losers.len() == 1);
    }
}

#[test]
fn one_doubted_record_of_catching_up_excuses_nobody() {
    let is_right = |bug| {
        // `A` records that it has caught up without `C`, before `B` has the chunk's name on disk.
        let mut world = World::new(bug);
        world.loses_markers = true;
        world.play(&[Hold(Disk(B)), Put(X, 1), Cut(C), Down(C), Wait, Wait, Kill(A), Kill(B)]);
        world.play(&[LoseBodies(A), Release(Disk(B)), Restart(A), Restart(B), Get(Y, 1), Wait]);
        world.history.succeeded(0) && world.history.check().is_ok()
    };
    assert!(is_right(None) && !is_right(Some("level-believes-one-record")));
}

/// `B` catches up without `C`, and learns the name of a chunk that `A` can't read just now.
fn one_body_is_yet_to_come(meanwhile: &[Step]) -> World {
    let mut world = World::new(None);
    world.play(&[Append(X, 1), Hold(Link(X, B)), Hold(Link(A, B)), Hold(Link(C, B)), Put(X, 1)]);
    world.play(&[Cut(X), Cut(C), Down(C), FailReads(A), Wait, Release(Link(A, B))]);
    world.play(&[Wait; 8]).play(meanwhile).play(&[Wait; 8]);
    assert!(world.history.succeeded(1) && world.wants_any(B));
    world
}

#[test]
fn two_holders_restart_without_the_third_although_a_body_had_yet_to_come() {
    let mut world = one_body_is_yet_to_come(&[]);
    world.play(&[Kill(A), Kill(B), Mend(A), Restart(A), Restart(B)]).play(&[Wait; 8]);
    world.play(&[Read(Y), Get(Y, 1), Get(Y, 2)]).play(&[Wait; 24]).history.check().unwrap();
    assert_eq!(world.history.values(2), Some([1].into()), "the slot waits");
    assert!(matches!(world.history.outcome(3), Some(Ok(Done::Chunk(_)))));
    assert_eq!(world.history.outcome(4), Some(&Ok(Done::Absent)));
}

#[test]
fn they_do_not_deny_that_chunk_if_the_restart_has_cost_its_body() {
    for order in [&[][..], &[Lose(C)]] {
        let mut world = one_body_is_yet_to_come(order);
        world.play(&[Kill(A), Kill(B), LoseBodies(A), Mend(A), Restart(A), Restart(B)]);
        world.play(&[Wait; 40]).play(&[Replace(C), Get(Y, 1)]).play(&[Wait; 40]);
        assert!(world.is_moving() && world.wants_any(A) && world.wants_any(B));
        world.play(&[Heal, Up(C)]).play(&[Wait; 40]).play(&[Get(Y, 1), Wait, Wait]);
        world.history.check().unwrap();
        assert!(matches!(world.history.outcome(3), Some(Ok(Done::Chunk(_)))), "{order:?}");
    }
}

#[test]
fn an_empty_disk_stays_blank_until_the_bodies_have_come() {
    let mut world = one_body_is_yet_to_come(&[Wipe(B)]);
    assert_eq!(world.trust_level(B), Some(TrustLevel::Trusted));
    assert_eq!(world.play(&[Cut(A), Restart(B)]).trust_level(B), Some(TrustLevel::Blank));
}

#[test]
fn a_holder_that_lost_its_segments_records_nothing_until_it_has_the_bodies_again() {
    let mut world = World::new(None);
    world.play(&[Put(X, 1), Cut(C), FailReads(A), LoseBodies(B), Down(C)]).play(&[Wait; 8]);
    world.play(&[Kill(A), Kill(B), Mend(A), Restart(A), Restart(B)]).play(&[Wait; 8]);
    assert_eq!(world.trust_level(B), Some(TrustLevel::Doubted));
}

#[test]
fn a_holder_that_lost_its_segments_vouches_for_no_forgotten_takedown_until_it_has_caught_up() {
    let mut world = World::under_rules(2, None);
    world.play(&[Put(X, 1), TakeDown(1)]).play(&[Wait; 20]).play(&[ForgetAndUpgrade, Kill(A)]);
    world.play(&[LoseBodies(A), Hold(Link(B, A)), Hold(Link(C, A)), Restart(A), Wait, Wait]);
    assert!(world.recalls.contains_key(&B) && !world.recalls.contains_key(&A));
    world.play(&[Heal; 6]);
    assert_eq!(world.recalls[&A].hashes, [Hash::of(&[1])]);
}

#[test]
fn a_holder_that_missed_a_forgotten_takedown_does_not_serve_the_chunk_however_often_it_starts() {
    let is_served = |bug, starts| {
        let mut world = World::under_rules(2, bug);
        world.play(&[
            Put(X, 1),
            Hold(super::Channel::Views(C)),
            Down(C),
            TakeDown(1),
            Wait,
            ForgetAndUpgrade,
        ]);
        world.play(&[Link(A, C), Link(B, C), Link(Y, A), Link(Y, B)].map(Hold));
        for _ in 0..starts {
            world.play(&[Crash(C), Release(super::Channel::Views(C))]).play(&[Wait; 8]);
        }
        world.play(&[Get(Y, 1)]).play(&[Wait; 8]);
        matches!(world.history.outcome(1), Some(Ok(Done::Chunk(_))))
    };
    assert!(!is_served(None, 1) && !is_served(None, 2));
    assert!(is_served(Some("holder-serves-missed-takedowns"), 1));
    assert!(is_served(Some("holder-forgets-missed-takedowns"), 2));
}

#[test]
fn a_holder_learns_a_forgotten_takedown_from_the_others() {
    let keeps_the_body = |bug| {
        let (mut world, views) = (World::under_rules(2, bug), super::Channel::Views(C));
        world.play(&[Put(X, 1), Hold(views), Down(C), TakeDown(1), Wait, ForgetAndUpgrade]);
        assert!(world.holds(C, 1));
        world.play(&[Crash(C), Heal]).play(&[Wait; 20]).holds(C, 1)
    };
    assert!(!keeps_the_body(None));
    assert!(keeps_the_body(Some("mending-skips-takedowns")));
}

#[test]
fn a_holder_that_has_caught_up_makes_good_an_earlier_loss_of_another() {
    let mut world = World::new(None);
    // `A` catches up after the start of `C`, which has yet to hear from anyone when `B` is wiped.
    world.play(&[Put(X, 1), Append(X, 1), Hold(Link(A, C)), Hold(Link(B, C)), Wipe(C), Wait, Wait]);
    world.play(&[Wipe(B), Heal, Wait, Wait, Wait, Wait, Read(Y), Wait]);
    assert_eq!(world.history.values(2), Some([1].into()));
}

#[test]
fn a_holder_that_has_caught_up_makes_good_no_later_loss() {
    let is_right = |bug| {
        let mut world = World::new(bug);
        world.play(&[Restart(A), Wait, Wait, Hold(Link(X, A)), Hold(Link(B, A)), Hold(Link(C, A))]);
        world.play(&[Put(X, 1), Cut(B), Wipe(C), Release(Link(C, A)), Wait, Wait, Get(Y, 1), Wait]);
        world.history.succeeded(0) && world.history.check().is_ok()
    };
    assert!(is_right(None) && !is_right(Some("level-forgives-later-loss")));
}

/// Both missing holders are back, and a role has been read.
fn a_refilled_slot_lacks_a_body() -> World {
    let mut world = World::new(None);
    world.play(&[Append(X, 1), Kill(B), Down(B), Out(B), Up(B), Kill(C), Down(C), Out(C), Down(B)]);
    // Only `A` gets this write.
    world.play(&[Refill, Hold(Link(X, D)), Hold(Link(A, D)), Put(X, 1), FailReads(A)]);
    world.play(&[Cut(X), Release(Link(A, D)), Restart(B), Restart(C)]);
    // As the planner does, a move that has brought its logs makes way for the next.
    world.play(&[TakeBack]).play(&[Wait; 11]).play(&[Cancel, TakeBack]).play(&[Wait; 11]);
    world.play(&[Read(Y), Wait, Wait]);
    world
}

#[test]
fn a_refilled_slot_runs_its_roles_although_a_body_has_yet_to_come() {
    let world = a_refilled_slot_lacks_a_body();
    assert_eq!(world.history.values(2), Some([1].into()), "the role waits for a body");
}

#[test]
fn a_refilled_slot_denies_no_chunk_while_a_body_may_be_only_on_a_disk_that_cannot_be_read() {
    let mut world = a_refilled_slot_lacks_a_body();
    world.play(&[Append(Y, 2), Get(Y, 2), FencedPut(Y, 3, 1 << 40)]).play(&[Wait; 24]);
    assert!(world.is_moving() && world.history.succeeded(3));
    assert!(!world.history.succeeded(4) && !world.history.succeeded(5));
    world.play(&[Mend(A)]).play(&[Heal; 40]).play(&[TakeBack]).play(&[Wait; 8]);
    world.play(&[Read(Y), Get(Y, 2), Wait]).history.check().unwrap();
    assert_eq!(world.history.values(6), Some([1, 2].into()));
    assert_eq!(world.history.outcome(7), Some(&Ok(Done::Absent)));
}
