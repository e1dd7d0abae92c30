//! Schedules that break a weaker protocol, each played exactly.

use super::Channel::{Disk, Link, Views};
use super::Step::{self, *};
use super::history::History;
use super::world::World;
use super::{A, B, C, D, X, Y};
use alloc::vec;
use selvedge_types::operation::{Done, Failure};
use selvedge_types::{Generation, TrustLevel};

fn play(script: &[Step]) -> World {
    let mut world = World::new(None);
    world.play(script).history.check().unwrap();
    world
}

/// Lets every retry happen, and checks the history again.
fn heal(world: &mut World) {
    world.play(&[Heal; 6]).history.check().unwrap();
}

#[test]
fn schedule_1_two_caught_up_holders_carry_a_slot_through_changes_of_the_third() {
    let world = play(&[
        Append(X, 1),
        Kill(C),
        Down(C),
        Append(X, 2),
        Kill(B),
        Restart(C),
        Down(B),
        Append(X, 3),
        Heal,
        Read(Y),
    ]);
    assert_eq!(world.history.values(3), Some(vec![1, 2, 3]));
}

#[test]
fn schedule_3_answers_of_two_epochs_are_no_quorum() {
    let mut world = play(&[
        Hold(Link(X, A)),
        Hold(Link(X, B)),
        Hold(Views(X)),
        Put(X, 1),
        Kill(C),
        Down(C),
        Release(Link(X, A)),
    ]);
    assert!(world.holds(A, 1) && !world.holds(B, 1));
    assert_eq!(world.history.outcome(0), None);
    heal(&mut world);
    assert!(world.history.succeeded(0) && world.holds(B, 1));
}

#[test]
fn schedule_4_an_answer_from_before_a_rollback_does_not_count() {
    let mut world = play(&[
        Copy(A),
        Hold(Link(X, B)),
        Hold(Link(X, C)),
        Hold(Views(X)),
        Put(X, 1),
        Hold(Link(X, A)),
        RollBack(A),
        Release(Link(X, B)),
    ]);
    assert!(!world.holds(A, 1) && world.holds(B, 1));
    assert_eq!(world.history.outcome(0), None);
    heal(&mut world);
    assert!(world.history.succeeded(0));
}

#[test]
fn schedule_6_a_new_owner_and_an_empty_incoming_holder_are_no_quorum() {
    // B owns the list while A is cut off, so the record is on B and C alone.
    let mut world =
        play(&[Cut(A), Down(A), Append(X, 1), Cut(B), Cut(C), Up(A), Replace(C), Settle(A)]);
    world.play(&[
        Release(Views(A)),
        Release(Link(A, D)),
        Release(Link(D, A)),
        Release(Link(Y, A)),
        Release(Link(A, Y)),
        Read(Y),
    ]);
    assert!(world.history.succeeded(0) && !world.history.succeeded(1));
    assert_eq!(world.trust_level(D), Some(TrustLevel::Blank));
    assert!(world.is_moving() && world.owner(&History::list()) == A);
    world.play(&[Heal, Up(B), Heal, Heal, Read(Y), Heal]).history.check().unwrap();
    assert_eq!(world.history.values(2), Some(vec![1]));
}

#[test]
fn schedule_6_a_stale_owner_and_the_incoming_holder_can_not_answer_a_read() {
    let mut world =
        play(&[Hold(Link(C, D)), Hold(Link(B, C)), Hold(Disk(C)), Replace(A), Release(Link(B, C))]);
    world.play(&[
        Hold(Views(Y)),
        Hold(Views(D)),
        Hold(Views(A)),
        Hold(Link(B, A)),
        Hold(Link(B, D)),
        Hold(Link(Y, B)),
        Hold(Link(Y, C)),
    ]);
    world
        .play(&[Down(A), Release(Disk(C)), Hold(Link(C, A)), Append(X, 1), Read(Y), Heal])
        .history
        .check()
        .unwrap();
    heal(&mut world);
    assert!(world.history.ends_well(2));
}

#[test]
fn schedule_7_a_rolled_back_holder_does_not_forget_a_fence() {
    let mut world = play(&[
        Copy(A),
        Hold(Link(X, C)),
        FencedPut(X, 1, 9),
        Cut(B),
        RollBack(A),
        FencedPut(Y, 2, 8),
    ]);
    assert!(world.history.succeeded(0) && !world.history.succeeded(1));
    heal(&mut world);
    assert_eq!(world.history.outcome(1), Some(&Err(Failure::Fenced(Generation(9)))));
}

#[test]
fn schedule_10_the_next_owner_sends_a_committed_effect_again() {
    let mut world = play(&[Act(X)]);
    let owner = world.owner(&History::actor());
    world.play(&[Cut(owner), Down(owner)]);
    let [first, second] = &world.outside[..] else { panic!("{:?}", world.outside) };
    assert_eq!((first.seq, &first.payload), (second.seq, &second.payload));
    assert!(first.fence.generation < second.fence.generation);
}

#[test]
fn schedule_11_five_uncommitted_records_lose_to_two_committed() {
    let mut world = play(&[Hold(Link(A, B)), Hold(Link(A, C)), Hold(Views(A)), Hold(Views(Y))]);
    world.play(&[
        Append(Y, 1),
        Append(Y, 2),
        Append(Y, 3),
        Append(Y, 4),
        Append(Y, 5),
        Cut(Y),
        Down(A),
        Append(X, 6),
    ]);
    world.play(&[
        Kill(B),
        Restart(A),
        Down(B),
        Release(Link(A, C)),
        Release(Views(A)),
        Restart(B),
        Release(Link(A, B)),
        Read(X),
        Hold(Views(Y)),
    ]);
    world.history.check().unwrap();
    assert_eq!(world.history.values(6), Some(vec![6]));
}

#[test]
fn traps_1_and_4_a_deposed_owner_that_has_not_heard_commits_nothing() {
    let mut world = play(&[
        Hold(Views(A)),
        Hold(Views(Y)),
        Hold(Link(B, A)),
        Down(A),
        Append(X, 1),
        Append(Y, 2),
    ]);
    assert!(world.history.succeeded(0) && !world.history.succeeded(1));
    heal(&mut world);
    world.play(&[Read(X)]);
    assert_eq!(world.history.values(2), Some(vec![1, 2]));
}

#[test]
fn trap_3_an_owner_whose_disk_stalls_still_needs_a_quorum_of_disks() {
    let mut world = play(&[Hold(Disk(A)), Hold(Disk(B)), Append(X, 1)]);
    assert_eq!(world.history.outcome(0), None);
    assert!(world.play(&[Release(Disk(B))]).history.succeeded(0));
}

#[test]
fn trap_8_an_old_owner_and_a_client_with_the_old_view_get_no_stale_read() {
    let world = play(&[
        Hold(Views(A)),
        Hold(Views(Y)),
        Hold(Link(B, A)),
        Hold(Link(C, A)),
        Down(A),
        Append(X, 1),
        Read(Y),
    ]);
    assert!(world.history.succeeded(0) && !world.history.succeeded(1));
}

#[test]
fn traps_11_and_12_a_wiped_holder_denies_nothing() {
    let mut world = play(&[
        Cut(C),
        Put(X, 1),
        Append(X, 2),
        Cut(B),
        Wipe(A),
        Release(Views(C)),
        Release(Link(A, C)),
        Release(Link(C, A)),
    ]);
    world.play(&[Release(Link(Y, C)), Release(Link(C, Y)), Get(Y, 1), Read(Y)]);
    assert_eq!(world.trust_level(A), Some(TrustLevel::Blank));
    assert!(!world.history.succeeded(3));
    heal(&mut world);
    assert_eq!(world.history.values(3), Some(vec![2]));
}

#[test]
fn a_wiped_holder_is_still_blank_after_another_restart() {
    let world = play(&[Put(X, 1), Cut(B), Cut(C), Wipe(A), Restart(A)]);
    assert_eq!(world.trust_level(A), Some(TrustLevel::Blank));
}

#[test]
fn traps_13_and_15_a_full_power_cut_with_one_old_disk_loses_nothing() {
    let script = [
        Copy(A),
        Append(X, 1),
        Put(X, 1),
        Kill(A),
        Kill(B),
        Kill(C),
        RollBack(A),
        Restart(B),
        Restart(C),
        Heal,
        Read(Y),
        Get(Y, 1),
    ];
    let world = play(&script);
    assert_eq!(world.history.values(2), Some(vec![1]));
    assert!(matches!(world.history.outcome(3), Some(Ok(Done::Chunk(_)))));
}

#[test]
fn two_holders_that_caught_up_recover_from_a_power_cut_without_the_third() {
    let world = play(&[
        Kill(C),
        Down(C),
        Copy(A),
        Append(X, 1),
        Kill(A),
        Kill(B),
        RollBack(A),
        Restart(B),
        Heal,
        Read(Y),
    ]);
    assert_eq!(world.history.values(1), Some(vec![1]));
}

#[test]
fn trap_16_writes_during_a_move_reach_the_new_holders() {
    let mut world = play(&[Put(X, 1), Hold(Disk(D)), Replace(A), Put(X, 2), Append(X, 3)]);
    assert!(world.is_moving() && world.holds(A, 1), "nothing is dropped before the copy ends");
    heal(&mut world);
    assert!(!world.is_moving() && !world.holds(A, 1) && world.holds(D, 1) && world.holds(D, 2));
    world.play(&[Kill(B), Down(B), Read(Y), Heal]);
    assert_eq!(world.history.values(3), Some(vec![3]));
}

#[test]
fn trap_2_an_owner_that_is_replaced_while_it_activates_never_acts() {
    // B is named the owner, and its seals wait on the way until C has taken over.
    let mut world = play(&[Hold(Link(B, C)), Hold(Link(B, A)), Cut(A), Down(A), Hold(Views(B))]);
    world.play(&[Hold(Views(Y)), Append(Y, 1), Down(B), Release(Views(A)), Release(Link(A, C))]);
    world.play(&[Release(Link(C, A)), Up(A), Hold(Link(C, B)), Append(X, 2), Append(X, 3)]);
    assert!(world.history.succeeded(1));
    world.play(&[Release(Link(B, C)), Release(Link(B, A)), Release(Link(A, B))]);
    assert!(!world.history.succeeded(0));
    world.play(&[Up(B)]);
    heal(&mut world);
}

#[test]
fn trap_10_a_replica_that_missed_the_seal_does_not_help_the_old_owner_commit() {
    // B seals only itself, since C hears nothing from it. A and C then still commit a record.
    let mut world = play(&[Hold(Views(A)), Hold(Views(C)), Hold(Views(Y)), Hold(Link(B, A))]);
    world.play(&[Hold(Link(B, C)), Hold(Link(A, B)), Down(A), Append(Y, 1), Read(X)]);
    assert!(world.history.succeeded(0) && !world.history.succeeded(1));
    // C tells B what it has only together with taking the seal, so B has that record, and A no more.
    world.play(&[Release(Views(C)), Release(Link(B, C)), Append(Y, 2), Read(X)]);
    assert_eq!(world.history.values(3), Some(vec![1]));
    assert!(!world.history.succeeded(2));
    heal(&mut world);
}

#[test]
fn trap_17_a_holder_drops_nothing_until_a_view_has_ended_the_move() {
    // A, whose views are late, sees every sign of a finished move except the view itself.
    let mut world = play(&[Put(X, 1), Hold(Disk(D)), Replace(A), Hold(Views(A)), Release(Disk(D))]);
    world.play(&[Get(Y, 1), Get(Y, 1)]);
    assert!(!world.is_moving() && world.holds(D, 1) && world.holds(A, 1));
    heal(&mut world);
    assert!(!world.holds(A, 1));
}

#[test]
fn a_query_creates_no_role_and_an_owner_that_missed_its_creation_does_not_deny_it() {
    let counted = |world: &World, op| match world.history.outcome(op) {
        Some(Ok(Done::Reply { result: Ok(count), .. })) => Some(count.to_vec()),
        _ => None,
    };
    let mut world = play(&[Acts(Y)]);
    assert_eq!(counted(&world, 0), Some(b"0".to_vec()));
    assert_eq!([A, B, C].map(|node| world.replicas(node)), [1; 3], "only the declared list");

    // The role is created behind the back of its first owner, and Y never hears of that view.
    let owner = world.owner(&History::actor());
    world.play(&[Hold(Views(owner)), Hold(Views(Y))]);
    world.play(&[A, B, C].map(|node| Hold(Link(node, owner))));
    world.play(&[Down(owner), Act(X), Acts(Y)]);
    assert!(world.history.succeeded(1) && counted(&world, 2).is_none());
    heal(&mut world);
    assert_eq!(counted(&world, 2), Some(b"1".to_vec()));
}

#[test]
fn a_role_first_called_while_its_owner_is_in_doubt_starts_with_no_further_view() {
    let apart = [(A, B), (A, C), (B, A), (B, C), (C, A), (C, B)].map(|(a, b)| Hold(Link(a, b)));
    let mut world = play(&apart);
    world.play(&[Restart(A), Restart(B), Restart(C), Act(X)]);
    assert_eq!(world.trust_level(world.owner(&History::actor())), Some(TrustLevel::Doubted));
    heal(&mut world);
    assert!(world.history.ends_well(1));
}
