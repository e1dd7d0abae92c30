//! Slow downloads, migrations, restores and failing hosts, and the orders that end what they leave.

use super::*;

const V1: &[(&str, u32)] = &[("index", 1), ("till", 1)];
const V2: &[(&str, u32)] = &[("index", 2), ("till", 1)];

/// What a host has that has lost its notes, or is new.
fn own(build: &str, kinds: &[(&str, u32)]) -> Programs {
    let description = Description { build: build.into(), ..with_kinds(kinds) };
    Programs { base: Installed { description, ..Installed::default() }, ..Programs::default() }
}

impl World {
    fn of_first_builds(seed: u64) -> World {
        let mut world = World::at_rest(seed, [0, 0]);
        world.start_all(own("first", V1));
        world
    }

    fn start_all(&mut self, programs: Programs) {
        self.hosts.iter_mut().enumerate().for_each(|(n, it)| it.start(n, programs.clone()));
        self.pass(5);
    }

    fn pass(&mut self, seconds: u64) {
        (0..seconds * 1000 / STEP_MS).for_each(|_| self.step());
    }

    #[track_caller]
    fn until(&mut self, is_so: impl Fn(&mut World) -> bool) {
        assert!(
            (0..8000).any(|_| (self.step(), is_so(self)).1),
            "{:?} {:?}",
            self.runs(),
            self.plan
        );
    }

    fn runs(&self) -> Vec<u64> {
        self.hosts.iter().map(|it| it.runs).collect()
    }

    fn state(&mut self) -> &'static str {
        self.call(Rollout::of_fabric().status()).unwrap().state()
    }

    fn cause(&mut self) -> String {
        self.call(Rollout::of_fabric().halted_by()).unwrap().unwrap_or_default()
    }

    #[track_caller]
    fn ship(
        &mut self,
        serial: u64,
        kinds: &[(&'static str, u32)],
        site: &str,
        soak_ms: u64,
        may: bool,
    ) {
        self.kinds.insert(serial, kinds.into());
        let start = Rollout::of_fabric().start(release(serial), Some(site.into()), soak_ms, may);
        self.call(start).unwrap();
    }

    #[track_caller]
    fn reach(&mut self, serial: u64) {
        self.until(|it| it.runs() == [serial; 2 * SITES] && it.state() == "shipped");
    }

    #[track_caller]
    fn finish(&mut self, serial: u64, kinds: &[(&'static str, u32)]) {
        self.ship(serial, kinds, "s0", 0, true);
        self.reach(serial);
        self.call(Rollout::of_fabric().finish()).unwrap();
        self.pass(5);
    }

    /// Leaves a migrating build paused at the canary `s0`.
    fn paused_in_a_migration() -> World {
        let mut world = World::of_first_builds(1);
        world.ship(1, V2, "s0", 3_600_000, true);
        world.until(|it| it.runs()[0] == 1);
        world.pass(60);
        world.call(Rollout::of_fabric().pause()).unwrap();
        world
    }
}

/// Each step checks that one site is out of service at most.
#[test]
fn a_silent_host_keeps_its_turn_while_its_peer_is_up() {
    let mut world = World::of_first_builds(1);
    world.hosts.iter_mut().for_each(|it| it.download_ms = 290_000);
    world.ship(1, V1, "s0", 0, false);
    world.reach(1);
    assert!(world.hosts.iter().all(|it| it.drains_until <= world.now_ms));
}

#[test]
fn a_host_that_dies_in_its_turn_halts_nothing() {
    let mut world = World::of_first_builds(1);
    world.ship(1, V1, "s0", 0, false);
    world.until(|it| it.runs()[1] == 1);
    world.hosts[1].up_at = world.now_ms + 3_600_000;
    world.pass(60);
    assert!(world.plan.turn.is_none());
    world.hosts[1].up_at = 0;
    world.reach(1);
}

#[test]
fn a_soak_counts_only_while_the_canary_has_its_roles() {
    let mut world = World { probation_ms: 20_000, ..World::at_rest(1, [0, 100]) };
    world.ship(1, &[], "s3", 5_000, false);
    world.until(|it| it.state() == "halted");
    assert_eq!(world.sites_on_trial(), [3]);

    let mut world = World { probation_ms: 20_000, ..World::at_rest(1, [0, 0]) };
    world.ship(1, &[], "s3", 0, false);
    world.reach(1);
    assert!(world.plan.trial.unwrap().is_untried);
}

#[test]
fn a_clock_that_jumps_ends_no_soak() {
    let mut world = World::of_first_builds(1);
    world.ship(1, V1, "s0", 600_000, false);
    world.pass(100);
    world.now_ms += 3_600_000;
    world.pass(100);
    assert_eq!(world.sites_on_trial(), [0]);
}

#[test]
fn undo_is_refused_once_two_holders_may_have_had_a_higher_version() {
    for (canary, is_crowded, may_undo) in [(0, false, true), (1, false, false), (0, true, false)] {
        let mut world = World::paused_in_a_migration();
        world.ship(2, V2, &format!("s{canary}"), 3_600_000, false);
        world.until(|it| it.runs()[canary] == 2);
        world.pass(60);
        world.hosts[0].is_crowded = is_crowded;
        world.pass(5);
        assert_eq!(world.call(Rollout::of_fabric().undo()).is_ok(), may_undo);
    }
}

#[test]
fn consent_covers_only_the_change_that_it_named() {
    let mut world = World::of_first_builds(1);
    world.ship(1, V2, "s0", 0, true);
    world.reach(1);
    world.call(Rollout::of_fabric().pause()).unwrap();
    world.ship(2, &[("index", 2)], "s0", 0, false);
    world.pass(60);
    assert!(world.cause().contains("version 1 to 2, and lacks the kind till"));
    assert_eq!(world.runs(), [1; 2 * SITES]);
    world.call(Rollout::of_fabric().resume(true)).unwrap();
    world.reach(2);
}

#[test]
fn no_host_goes_back_below_a_version_that_roles_may_have() {
    let mut world = World::of_first_builds(1);
    world.ship(1, V2, "s0", 0, true);
    world.reach(1);
    // It must know that from its own notes.
    let saved = world.hosts[2].follower.programs().clone();
    world.hosts[2].start(2, saved);
    for _ in 0..2 {
        world.hosts[2].failure = Some("a method ran away".into());
        world.step();
        assert_eq!(world.runs(), [1; 2 * SITES]);
    }
    world.pass(60);
    assert!(world.cause().contains("ran away"));

    world.ship(2, V2, "s2", 3_600_000, false);
    world.until(|it| it.runs()[2] == 2);
    world.pass(60);
    world.hosts[2].failure = Some("it has died".into());
    world.pass(60);
    assert_eq!((world.state(), world.runs()[2]), ("halted", 1));
}

#[test]
fn a_build_that_reaches_nobody_goes_back_and_halts() {
    let mut world = World { deaf: Some(1), ..World::of_first_builds(1) };
    world.ship(1, V1, "s0", 0, false);
    world.until(|it| it.cause().contains("has not reached the fabric"));
    world.pass(60);
    assert_eq!(world.runs(), [0; 2 * SITES]);
}

#[test]
fn a_peer_that_was_removed_holds_up_no_turn() {
    let mut world = World::of_first_builds(1);
    world.hosts[1].has_dead_peer = true;
    world.ship(1, V1, "s0", 0, false);
    world.reach(1);
    assert_eq!(world.hosts[1].follower.programs().idle, ["dead1"]);
}

#[test]
fn restored_hosts_take_the_finished_release_whatever_the_trial_does() {
    for is_paused in [false, true] {
        let mut world = World::of_first_builds(1);
        world.finish(1, V2);
        world.ship(2, V2, "s0", 3_600_000, false);
        world.pass(60);
        is_paused.then(|| world.call(Rollout::of_fabric().pause()).unwrap());
        world.start_all(own("first", V1));
        world.pass(600);
        let canary = if is_paused { 1 } else { 2 };
        assert_eq!(world.runs(), [canary, 1, 1, 1, 1].repeat(2), "{}", world.cause());
        world.call(Rollout::of_fabric().undo()).unwrap();
        world.until(|it| it.state() == "undone" && it.runs() == [1; 2 * SITES]);
        world.pass(60);
        assert!(world.hosts.iter().all(|it| it.files == [1]));
    }
}

#[test]
fn a_host_that_refuses_the_finished_release_goes_back_and_takes_it_once_it_is_signed_again() {
    let mut world = World::of_first_builds(1);
    world.finish(1, V1);
    world.hosts[4].start(4, own("first", V1));
    world.hosts[4].refuses = Some(1);
    world.ship(2, V1, "s0", 0, false);
    world.reach(2);
    world.call(Rollout::of_fabric().undo()).unwrap();
    world.until(|it| it.state() == "undone");
    assert_eq!(world.runs()[4], 0);
    world.pass(60);
    world.hosts[4].refuses = None;
    let renewed = Signed { signature: vec![1], ..release(1) };
    world.call(Rollout::of_fabric().sign_again(renewed)).unwrap();
    world.pass(120);
    let signature = |it: &Host| it.follower.programs().base.release.clone().map(|it| it.signature);
    assert!(world.hosts.iter().all(|it| it.runs == 1 && signature(it) == Some(vec![1])));
}

#[test]
fn an_upgrade_by_hand_outlasts_a_restore_and_a_first_build_does_not() {
    let mut world = World::of_first_builds(1);
    world.finish(1, V1);
    let mut by_hand = own("by hand", V1);
    (by_hand.base.serial, by_hand.floor) = (1, 1);
    world.start_all(by_hand);
    world.start_all(own("by hand", V1));
    world.hosts[0].start(0, own("first", V1));
    world.pass(120);
    let is_shipped = |it: &Host| it.follower.programs().current().file().is_some();
    assert_eq!(world.hosts.iter().rposition(is_shipped), Some(0));
}

#[test]
fn finish_forgives_a_host_that_went_back_while_it_was_away() {
    let mut world = World::of_first_builds(1);
    world.ship(1, V1, "s0", 0, false);
    world.reach(1);
    (world.hosts[2].up_at, world.hosts[2].failure) =
        (world.now_ms + 30_000, Some("it died".into()));
    world.pass(25);
    world.call(Rollout::of_fabric().finish()).unwrap();
    world.until(|it| it.runs()[2] == 0);
    world.pass(120);
    assert_eq!(world.runs(), [1; 2 * SITES]);
}

#[test]
fn a_switch_that_cannot_be_recorded_waits() {
    let mut world = World::before_a_switch(1);
    world.hosts[4].cannot_save = true;
    world.pass(60);
    assert_eq!(world.runs().iter().position(|it| *it == 0), Some(4));
    world.hosts[4].cannot_save = false;
    world.until(|it| it.runs() == [1; 2 * SITES]);
}

#[test]
fn a_fabric_that_cannot_have_three_copies_refuses_a_rollout() {
    let mut world = World::at_rest(1, [0, 0]);
    let report = Report { name: "h0".into(), members: Some(2), ..Report::default() };
    world.call(Rollout::of_fabric().report(report)).unwrap();
    let refusal = world.call(Rollout::of_fabric().start(release(1), None, 0, false)).unwrap_err();
    assert!(refusal.to_string().contains("by hand"));
}

/// Orders come amid restores, new hosts, lost signatures, slow downloads, full disks and failures.
/// Once those pass, `pause` and `start` bring every host to a sound build.
#[test]
fn some_order_ends_every_state() {
    for seed in 0..12 {
        let (mut world, rollout) = (World::of_first_builds(seed), Rollout::of_fabric());
        for serial in 1..=30 {
            let at = world.rng.below(2 * SITES as u64) as usize;
            let (finished, host) = (world.plan.finished_serial(), &mut world.hosts[at]);
            match world.rng.below(12) {
                0 => world.start_all(own("first", V1)),
                1 => host.start(at, own("first", V1)),
                2 => host.refuses = Some(finished),
                3 => host.download_ms = 100_000,
                4 => host.has_full_disk ^= true,
                5 => host.failure = Some("it has died".into()),
                6 => drop(world.call(rollout.undo())),
                7 => drop(world.call(rollout.finish())),
                8 => drop(world.call(rollout.resume(true))),
                _ => {
                    world.kinds.insert(serial, world.rng.pick(&[V1, V2]).into());
                    let _ = world.call(rollout.pause());
                    let _ = world.call(rollout.start(release(serial), None, 5_000, true));
                }
            }
            let seconds = world.rng.pick(&[1, 10, 100]);
            world.pass(seconds);
        }
        world.hosts.iter_mut().for_each(|it| (it.has_full_disk, it.failure) = (false, None));
        world.until(|it| it.hosts.iter().all(|host| host.up_at + 1000 < it.now_ms));
        let _ = world.call(rollout.pause());
        world.finish(31, V2);
    }
}
