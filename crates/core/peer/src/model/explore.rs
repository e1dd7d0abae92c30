//! A delay-bounded model check: every way of stalling up to a given number of deliveries.
//!
//! Each run plays a script from the start, so the real machines need not be copied or hashed.

use super::Channel::{Link, Views};
use super::Step::{self, *};
use super::leftovers::GROWING;
use super::std::{eprintln, thread};
use super::world::World;
use super::{A, B, C, D, X, Y};
use alloc::{format, string::String, vec, vec::Vec};
use selvedge_types::Rng;

/// For how many steps a stall may last.
const STALLS: [usize; 3] = [1, 3, 99];

const SCRIPTS: &[&[Step]] = &[
    // Owners change while the old ones still run.
    &[Append(X, 1), Down(A), Append(Y, 2), Read(X), Up(A), Down(B), Append(X, 3), Read(Y), Up(B)],
    // A disk is rolled back, and another holder then dies.
    &[Copy(A), Append(X, 1), Put(X, 1), RollBack(A), Down(B), Read(Y), Get(Y, 1), Up(B)],
    // A fence must outlast a wipe.
    &[FencedPut(X, 1, 9), Wipe(B), FencedPut(Y, 2, 8), Get(Y, 1)],
    // The owner is replaced under load.
    &[Append(X, 1), Put(X, 1), Replace(A), Append(Y, 2), Down(B), Read(X), Get(Y, 1), Up(B)],
    // The incoming holder restarts in the middle of a repair.
    &[Put(X, 1), Down(C), Append(X, 1), Replace(C), Restart(D), Append(Y, 2), Get(Y, 1), Up(C)],
    // Two holders carry the slot, lose power, and one comes back with an old disk.
    &[Down(C), Copy(A), Append(X, 1), Kill(A), Restart(B), RollBack(A), Read(Y), Up(C)],
    // One holder crashes while another is away.
    &[Append(X, 1), Put(X, 1), Down(C), Crash(A), Append(Y, 2), Crash(B), Read(X), Up(C)],
    // A restored holder crashes before it has caught up, and then one is restored after a crash.
    &[Copy(A), Append(X, 1), RollBack(A), Crash(A), Down(B), Read(Y), Up(B)],
    &[Copy(A), Append(X, 1), Put(X, 1), CrashBack(A), Down(B), Read(Y), Get(Y, 1), Up(B)],
    // Every holder loses power.
    &[Append(X, 1), Put(X, 1), Append(Y, 2), Restart(A), Restart(B), Restart(C), Read(X)],
];

/// Holders have no room for fences, so each gives way to a floor at once.
#[rustfmt::skip]
const FLOOR_SCRIPTS: &[&[Step]] = &[
    &[FencedPut(X, 1, 9), Restart(A), Restart(B), Restart(C), FencedPut(Y, 2, 8), FencedPut(Y, 2, 9)],
    // The second write needs no fence of its own, and may find the first one's floor unsynced.
    &[FencedPut(X, 1, 9), FencedPut(Y, 2, 9), Kill(A), Kill(B), Restart(C), Restart(B), Restart(A), FencedPut(Y, 3, 8)],
    &[Copy(A), Down(B), FencedPut(X, 1, 9), Up(B), RollBack(A), Wait, Down(C), FencedPut(Y, 2, 8), Up(C)],
    &[FencedPut(X, 1, 9), Replace(A), Wipe(B), Wait, Down(C), FencedPut(Y, 2, 8), Up(C)],
];

/// An owner takes up a role that it has unloaded, and may have been deposed meanwhile.
#[rustfmt::skip]
const RELOAD_SCRIPTS: &[&[Step]] = &[
    &[
        Append(X, 1), Wait, Hold(Views(A)), Hold(Views(X)), Hold(Link(B, A)), Hold(Link(C, A)), Down(A),
        Append(Y, 2), Append(X, 3), Read(X), Up(A),
    ],
    &[Append(X, 1), Wait, Hold(Views(A)), Hold(Views(X)), Down(A), Append(Y, 2), Read(X), Append(X, 3), Up(A)],
    &[Append(X, 1), Wait, Append(X, 2), Down(A), Append(Y, 3), Read(X), Up(A), Settle(A), Append(X, 4), Read(Y)],
];

/// Readers can't reach the first owner, so they poll the replicas while it goes on writing.
const POLLED_SCRIPTS: &[&[Step]] = &[
    &[
        Hold(Link(Y, A)),
        Append(X, 1),
        Read(Y),
        Append(X, 2),
        Read(Y),
        Read(X),
        Down(A),
        Read(Y),
        Up(A),
    ],
    // A replica is replaced.
    &[Hold(Link(Y, A)), Replace(C), Append(X, 1), Read(Y), Append(X, 2), Read(Y), Read(X)],
    // A replica is in doubt.
    &[Hold(Link(Y, A)), Copy(B), Append(X, 1), RollBack(B), Read(Y), Append(X, 2), Read(Y)],
    // All lose power after a read.
    &[
        Hold(Link(Y, A)),
        Append(X, 1),
        Read(Y),
        Kill(A),
        Kill(B),
        Restart(C),
        Restart(B),
        Restart(A),
    ],
];

/// `B` misses the writes, so only `A` and `C` have them. Then `C` is lost, and `A` is out of reach.
#[rustfmt::skip]
const LOSS_SCRIPTS: &[&[Step]] = &[
    // Bodies go from under one holder while the other can't read its own.
    &[
        Kill(B), Down(B), Put(X, 1), FailReads(A), LoseBodies(C), Restart(B), Wait, Wait, Get(Y, 1),
        Mend(A),
    ],
    // The slot is refilled from a failing survivor, and one missing holder is declared lost.
    &[
        Kill(B), Down(B), Out(B), Put(X, 1), Append(X, 1), Up(B), Kill(C), Down(C), Out(C), Down(B),
        FailReads(A), Refill, Lose(C), Restart(B), TakeBack, Wait, Get(Y, 1), Mend(A),
    ],
    // Only the missing holders have a record, and the first to be heard has forgotten it. The role
    // runs before either is restored.
    &[
        Copy(B), Kill(A), Down(A), Append(X, 1), Put(X, 1), Kill(B), Kill(C), Restart(A), Down(B),
        Out(B), Up(B), Down(C), Out(C), Down(B), Refill, RollBack(B), Restart(C), Drag, TakeBack, Wait,
        Read(Y), Cancel, Drag, TakeBack, Wait, Copy(D), Append(X, 2), RollBack(D), Read(Y), Cancel,
        TakeBack, Wait, Wait,
    ],
    // Both missing holders are declared lost while the survivor is away.
    &[
        Kill(B), Down(B), Out(B), Put(X, 1), Append(X, 1), Up(B), Kill(C), Down(C), Out(C), Down(B),
        Cut(A), Refill, Down(A), Lose(B), Lose(C), Restart(D), Get(Y, 1), Read(Y), Up(A),
    ],
    // An order that named a sound peer does not cover its later failure.
    &[
        Lose(A), Down(B), Put(X, 1), FailReads(A), Wipe(C), Up(B), Wait, Get(Y, 1), Mend(A),
    ],
];

/// One holder may have caught up after another's start, or just before it, and the third is away.
#[rustfmt::skip]
const RESTART_SCRIPTS: &[&[Step]] = &[
    &[Copy(C), Put(X, 1), Restart(A), Append(X, 1), RollBack(C), Restart(A), Down(B), Read(Y), Get(Y, 1), Up(B)],
    &[Restart(C), Restart(A), Copy(C), Put(X, 1), Append(X, 1), RollBack(C), Down(B), Read(Y), Get(Y, 1), Up(B)],
    &[Restart(B), Replace(A), Put(X, 1), Append(X, 1), Wipe(D), Down(C), Read(Y), Get(Y, 1), Up(C)],
];

/// These follow [`GROWING`]. The move is cancelled, and the sole holder loses its disk.
#[rustfmt::skip]
const GROWTH_SCRIPTS: &[&[Step]] = &[
    &[Put(X, 1), Append(X, 1), Cancel, Wipe(A), Lose(A), Add(B), Get(Y, 1), Read(Y)],
    &[Put(X, 1), Append(X, 1), Cancel, Restart(D), Add(B), Wipe(A), Lose(A), Get(Y, 1), Read(Y)],
    // The peer with the leftover is taken in again while it hands over.
    &[Copy(A), Put(X, 1), Append(X, 1), Cancel, RollBack(A), Drag, Add(B), Cancel, Add(D), Get(Y, 1)],
];

fn scripts() -> impl Iterator<Item = &'static [Step]> + Clone {
    let kinds = [
        RELOAD_SCRIPTS,
        FLOOR_SCRIPTS,
        SCRIPTS,
        POLLED_SCRIPTS,
        LOSS_SCRIPTS,
        RESTART_SCRIPTS,
        GROWTH_SCRIPTS,
    ];
    kinds.into_iter().flatten().copied()
}

/// After any script the slot must recover, and still have everything.
const ENDING: &[Step] =
    &[Heal, Heal, Heal, Heal, Get(X, 1), Append(Y, 9), Heal, Read(X), Heal, Heal];

/// Returns how many deliveries the script had.
fn run(
    script: &[Step],
    delays: &[(usize, usize)],
    bug: Option<&'static str>,
) -> Result<usize, String> {
    let mut world = if matches!(script, [Hold(_), Append(..), ..]) {
        World::without_tails(bug)
    } else if RELOAD_SCRIPTS.contains(&script) {
        World::unloading(bug)
    } else if FLOOR_SCRIPTS.contains(&script) {
        World::without_fences(bug)
    } else {
        World::new(bug)
    };
    if GROWTH_SCRIPTS.contains(&script) {
        world.play(GROWING).deliveries = 0;
    }
    world.delays = delays.to_vec();
    let deliveries = world.play(script).deliveries;
    world.delays.clear();
    if LOSS_SCRIPTS.contains(&script) {
        world.play(&[Heal, Heal, TakeBack]).play(&[Heal; 24]);
    }
    if LOSS_SCRIPTS.contains(&script) && script.contains(&Cancel) {
        world.play(&[TakeBack]).play(&[Heal; 24]);
    }
    if GROWTH_SCRIPTS.contains(&script) {
        world.play(&[Heal; 16]);
    }
    if world.play(ENDING).has_deleted_early {
        return Err(format!("a leftover was deleted early\nin {script:?}\nwith {delays:?}"));
    }
    let history = &world.history;
    let recovered =
        if history.ends_well(3) { Ok(()) } else { Err("the slot did not recover".into()) };
    history
        .check()
        .and(recovered)
        .map_err(|why| format!("{why}\nin {script:?}\nwith {delays:?}"))?;
    Ok(deliveries)
}

/// Tries every extension of `delays` by up to `more` stalls, and counts the runs.
fn explore(
    script: &[Step],
    delays: &[(usize, usize)],
    more: usize,
    bug: Option<&'static str>,
) -> Result<usize, String> {
    let deliveries = run(script, delays, bug)?;
    let first = delays.last().map_or(1, |(delivery, _)| delivery + 1);
    let mut runs = 1;
    for delivery in (first..=deliveries).filter(|_| more > 0) {
        for steps in STALLS {
            runs += explore(script, &[delays, &[(delivery, steps)]].concat(), more - 1, bug)?;
        }
    }
    Ok(runs)
}

fn explore_all(stalls: usize) {
    thread::scope(|scope| {
        for script in scripts() {
            scope.spawn(move || match explore(script, &[], stalls, None) {
                Ok(runs) => eprintln!("{runs} schedules of {script:?}"),
                Err(why) => panic!("{why}"),
            });
        }
    });
}

/// Runs `count` schedules of `scripts` with up to eight stalls each.
fn sample(scripts: &[&[Step]], count: usize, bug: Option<&'static str>) -> Result<(), String> {
    let mut rng = Rng::new(1);
    for script in scripts.iter().cycle().take(count) {
        let mut delays = vec![(0, 0); 2 + rng.below(7) as usize];
        delays.fill_with(|| (1 + rng.below(200) as usize, rng.pick(&STALLS)));
        run(script, &delays, bug)?;
    }
    Ok(())
}

#[test]
fn every_schedule_with_one_stall_is_right() {
    explore_all(1);
}

#[test]
#[ignore = "takes about three minutes of CPU"]
fn every_schedule_with_two_stalls_is_right() {
    explore_all(2);
}

#[test]
fn sampled_schedules_with_many_stalls_are_right() {
    let counts = [3000, 3000, 1000, 1000, 1000];
    let kinds = [SCRIPTS, POLLED_SCRIPTS, LOSS_SCRIPTS, RESTART_SCRIPTS, GROWTH_SCRIPTS];
    for (scripts, count) in kinds.into_iter().zip(counts) {
        sample(scripts, count, None).unwrap_or_else(|why| panic!("{why}"));
    }
}

#[test]
fn the_check_finds_planted_bugs() {
    let bugs = [
        "commit-without-quorum",
        "activate-without-quorum",
        "trust-restarted-disk",
        "record-ignores-files",
        "put-ignores-fence",
        "ack-before-journal-sync",
    ];
    let missed: Vec<_> =
        bugs.into_iter().filter(|bug| sample(SCRIPTS, 3000, Some(bug)).is_ok()).collect();
    assert_eq!(missed, [""; 0]);
}

#[test]
fn the_check_finds_planted_bugs_in_polls() {
    let bugs = ["poll-ignores-later-record", "replica-reads-in-doubt"];
    let is_missed = |bug: &&'static str| sample(POLLED_SCRIPTS, 3000, Some(bug)).is_ok();
    assert_eq!(bugs.into_iter().filter(is_missed).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn a_deposed_owner_reloads_a_role_and_only_the_seals_stop_it() {
    let (mut world, script) = (World::unloading(None), RELOAD_SCRIPTS[0]);
    assert_eq!(world.play(&script[..8]).acts_in(A), None);
    assert!(world.play(&script[8..9]).acts_in(A).is_some(), "it has heard from no other holder");
    sample(RELOAD_SCRIPTS, 600, None).unwrap_or_else(|why| panic!("{why}"));
    assert!(sample(RELOAD_SCRIPTS, 600, Some("commit-without-quorum")).is_err());
}

#[test]
fn the_check_finds_a_floor_that_is_forgotten() {
    for bug in ["fences-go-without-floor", "level-skips-floor"] {
        assert!(sample(FLOOR_SCRIPTS, 300, Some(bug)).is_err(), "{bug}");
    }
    sample(FLOOR_SCRIPTS, 300, None).unwrap_or_else(|why| panic!("{why}"));
}

#[test]
fn the_check_finds_a_chunk_that_is_wrongly_given_up() {
    assert!(sample(LOSS_SCRIPTS, 1000, Some("mending-believes-unsure")).is_err());
}

#[test]
fn the_check_finds_a_leftover_that_is_deleted_early_or_not_waited_for() {
    for bug in
        ["handover-deletes-unconfirmed", "handover-trusts-sole-holder", "level-ignores-leftovers"]
    {
        assert!(sample(GROWTH_SCRIPTS, 1000, Some(bug)).is_err(), "{bug}");
    }
}

#[test]
fn the_check_finds_a_loss_that_is_wrongly_made_good() {
    assert!(sample(RESTART_SCRIPTS, 3000, Some("level-forgives-later-loss")).is_err());
}
