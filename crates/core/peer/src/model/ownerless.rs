//! Reads that do without the owner, and the schedules that break weaker rules for them.

use super::Channel::{Disk, Link, Views};
use super::Step::{self, *};
use super::history::History;
use super::world::World;
use super::{A, B, C, D, X, Y};
use alloc::{vec, vec::Vec};
use selvedge_types::operation::Done;

fn play(script: &[Step]) -> World {
    let mut world = World::new(None);
    world.play(script).history.check().unwrap();
    world
}

/// Checks that the script is right as things are, and wrong with the planted bug.
fn breaks_with(bug: &'static str, script: &[Step]) -> World {
    let mut planted = World::new(Some(bug));
    assert!(planted.play(script).history.check().is_err(), "{bug} does no harm here");
    play(script)
}

#[test]
fn a_read_outlives_a_paused_owner_in_the_same_generation() {
    let world = play(&[Append(X, 1), Cut(A), Read(Y)]);
    assert_eq!(world.history.values(1), Some(vec![1]));
    let generation = |op| match world.history.outcome(op) {
        Some(Ok(Done::Reply { generation, .. })) => *generation,
        other => panic!("{other:?}"),
    };
    assert_eq!(generation(0), generation(1));
}

#[test]
fn a_replica_that_is_behind_pulls_from_the_one_ahead_even_if_the_log_was_cut() {
    for behind in [B, C] {
        for mut world in [World::new(None), World::without_tails(None)] {
            world.play(&[Hold(Link(A, behind)), Append(X, 1), Append(X, 2), Append(X, 3)]);
            world.play(&[Cut(A), Read(Y), Wait, Wait]).history.check().unwrap();
            assert_eq!(world.history.values(3), Some(vec![1, 2, 3]));
        }
    }
}

#[test]
fn a_replica_that_missed_an_acknowledged_record_gives_no_stale_read() {
    // B's answer comes first, and is the one that has a result.
    let start = [Hold(Link(A, B)), Append(X, 1), Cut(A), Hold(Link(B, C)), Hold(Link(Y, C))];
    let script = [&start[..], &[Read(Y), Wait, Wait, Wait, Release(Link(Y, C)), Wait]].concat();
    assert!(!breaks_with("poll-ignores-later-record", &script).history.succeeded(1));
}

#[test]
fn replicas_that_lose_power_before_they_sync_have_answered_no_read() {
    let start = [Hold(Disk(A)), Hold(Disk(B)), Hold(Disk(C)), Append(X, 1), Cut(X), Cut(A)];
    let cut = [Read(Y), Wait, Kill(A), Kill(B), Kill(C), Restart(A), Restart(B), Restart(C)];
    let disks = [A, B, C].map(|node| Release(Disk(node)));
    let end = [Release(Views(A)), Release(Link(A, B)), Release(Link(B, A)), Release(Link(A, C))];
    let read = [Release(Link(C, A)), Release(Link(A, Y)), Release(Link(Y, A)), Read(Y), Wait, Wait];
    let script = [&start[..], &cut, &disks, &end, &read].concat();
    let world = breaks_with("replica-reads-before-sync", &script);
    assert_eq!(world.history.values(2), Some(vec![]));
}

#[test]
fn a_record_that_only_the_old_holders_have_is_not_read_during_a_move() {
    // The move is from ABC to ABD. The record is on the disks of B and C, and not on A's or D's.
    let start = [Hold(Views(X)), Hold(Link(D, B)), Hold(Link(D, C)), Hold(Link(D, A)), Replace(C)];
    let write = [Hold(Link(A, D)), Hold(Disk(A)), Append(X, 1), Cut(X), Cut(A), Read(Y), Wait];
    let script = [&start[..], &write].concat();
    let mut planted = World::new(Some("poll-ignores-move"));
    assert_eq!(planted.play(&script).history.values(1), Some(vec![1]));
    let mut world = play(&script);
    assert!(world.is_moving() && !world.history.succeeded(1));
    world.play(&[Heal; 6]).history.check().unwrap();
    assert!(world.history.succeeded(1));
}

#[test]
fn a_doubted_replica_is_no_part_of_a_poll() {
    // A and B acknowledge the record, and B then comes back with a disk that lacks it.
    let start = [Copy(B), Hold(Link(A, C)), Append(X, 1), Cut(A), RollBack(B), Read(Y), Wait];
    assert!(!breaks_with("replica-reads-in-doubt", &start).history.succeeded(1));
}

#[test]
fn a_record_that_replicas_share_under_a_later_seal_is_not_read() {
    // Only A has the record. B seals C and takes over without it, and B's own records reach nobody.
    let lone = [Hold(Link(A, B)), Hold(Link(A, C)), Append(X, 1), Cut(X), Hold(Link(B, A))];
    let seal = [Hold(Link(C, B)), Down(A), Hold(Link(B, C)), Release(Link(C, B)), Append(Y, 2)];
    // The reader makes C pull the record from A. B's log wins all the same.
    let read = [Hold(Link(Y, B)), Up(A), Release(Link(A, C)), Read(Y), Wait, Wait, Wait];
    let end = [Heal, Heal, Heal, Heal, Read(Y), Heal];
    let world =
        breaks_with("replica-reads-under-later-seal", &[&lone[..], &seal, &read, &end].concat());
    assert_eq!(world.history.values(3), Some(vec![2, 1]));
}

#[test]
fn a_replica_whose_build_lacks_the_method_leaves_it_to_the_other() {
    let owner = play(&[]).owner(&History::actor());
    let replicas: Vec<usize> = (A..=C).filter(|&node| node != owner).collect();
    let counted = |old: &[usize]| {
        let mut world = World::with_old_builds(old);
        world.play(&[Act(X), Cut(owner), Acts(Y), Wait, Wait]);
        let while_paused = world.history.outcome(1).cloned();
        world.play(&[Heal; 4]);
        let Some(Ok(Done::Reply { result, .. })) = world.history.outcome(1) else { panic!() };
        assert_eq!(result.as_deref(), Ok(&b"1"[..]));
        while_paused.is_some()
    };
    assert!(counted(&replicas[..1]) && counted(&replicas[1..]));
    assert!(!counted(&replicas), "only the owner has the method");
}
