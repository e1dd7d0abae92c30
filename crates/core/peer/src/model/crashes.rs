//! What the boot record gives back after a crash, and what it must not.

use super::Channel::{Disk, Link};
use super::Step::{self, *};
use super::world::World;
use super::{A, B, C, X, Y};
use alloc::vec;
use selvedge_types::TrustLevel;

/// `A` and `B` acknowledge a record and a chunk that `C` never hears of, and `B` is then cut off.
const BEHIND_C: &[Step] = &[
    Copy(A),
    Hold(Link(A, C)),
    Hold(Link(B, C)),
    Hold(Link(X, C)),
    Append(X, 1),
    Put(X, 1),
    Cut(B),
];

/// `A` and `C` are left to answer alone. What was on its way from `A`'s first process comes late.
const WITHOUT_B: &[Step] = &[Down(B), Release(Link(A, C)), Read(Y), Get(Y, 1), Heal];

fn play(bug: Option<&'static str>, middle: &[Step]) -> World {
    let mut world = World::new(bug);
    world.play(BEHIND_C).play(middle);
    world
}

#[test]
fn a_crash_beside_an_absence_stops_nothing_and_a_loss_of_power_does() {
    for (restart, values) in [(Crash(A), Some(vec![1])), (Restart(A), None)] {
        let mut world = play(None, &[restart]);
        world.play(&WITHOUT_B[..4]).history.check().unwrap();
        assert_eq!(world.history.values(2), values, "{restart:?}");
    }
}

#[test]
fn a_restored_holder_that_crashes_before_it_has_caught_up_stays_in_doubt() {
    let schedule = [RollBack(A), Crash(A)];
    let mut world = play(None, &schedule);
    assert_eq!(world.trust_level(A), Some(TrustLevel::Doubted));
    world.play(WITHOUT_B).play(&[Up(B), Heal, Heal, Heal]).history.check().unwrap();
    assert_eq!(world.history.values(2), Some(vec![1]));
    let mut world = play(Some("record-trusts-all"), &schedule);
    assert!(world.play(WITHOUT_B).history.check().is_err());
}

#[test]
fn a_holder_that_is_restored_after_a_crash_is_in_doubt() {
    assert_eq!(play(None, &[CrashBack(A)]).trust_level(A), Some(TrustLevel::Doubted));
    let mut world = play(Some("record-ignores-files"), &[CrashBack(A)]);
    assert!(world.play(WITHOUT_B).history.check().is_err());
}

#[test]
fn losing_only_a_chunk_is_enough_for_doubt() {
    let mut world = World::new(None);
    world.play(&[Put(X, 1), Copy(A), Put(X, 2), Cut(B), Cut(C), CrashBack(A)]);
    assert_eq!(world.trust_level(A), Some(TrustLevel::Doubted));
}

#[test]
fn trust_is_recorded_only_once_what_earned_it_is_on_the_disk() {
    let mut world = World::new(None);
    let deaf = [Hold(Link(B, A)), Hold(Link(C, A))];
    world.play(&[Copy(A), Append(X, 1)]).play(&deaf).play(&[RollBack(A), Hold(Disk(A))]);
    world.play(&[Release(Link(B, A)), Release(Link(C, A)), Read(Y)]);
    assert_eq!(world.trust_level(A), Some(TrustLevel::Trusted));
    world.play(&deaf).play(&[Crash(A), Release(Disk(A))]);
    assert_eq!(world.trust_level(A), Some(TrustLevel::Doubted));
}
