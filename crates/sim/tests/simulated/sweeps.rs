//! Sweeps pass on the real core, keep old failures fixed, and find what is wrong in a user's role.

use rayon::prelude::*;
use selvedge_role::{Context, Registry, Result, role, stored};
use selvedge_scenario::FaultKind;
use selvedge_sim::{Report, Run, Scenario, Settings, Simulator, User, Verdict, Workload};
use std::time::Duration;

fn stock() -> Simulator {
    Simulator::new(Registry::stock())
}

#[test]
fn the_first_seeds_pass() {
    let sweep = stock().sweep(0..200).unwrap();
    sweep.assert_ok();
    assert_eq!(sweep.runs, 200);
}

#[test]
fn every_regression_passes() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/regressions");
    let paths: Vec<_> =
        std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()).collect();
    assert!(!paths.is_empty());
    paths.par_iter().for_each(|path| {
        let scenario = Scenario::parse(&std::fs::read_to_string(path).unwrap()).unwrap();
        // Any change to the core shifts a seed's schedule, so its neighbours are run too.
        let first = Settings::of(&scenario).unwrap().seed();
        let idle_faults = |seed| {
            let Run { report, marks, .. } = stock().run(&scenario, seed).unwrap();
            let Report { violations, mut idle_faults, .. } = report;
            assert!(violations.is_empty(), "{}, seed {seed}: {violations:?}", path.display());
            // An order is given even if its mark never comes.
            let missed = scenario.faults.iter().enumerate().filter(|(_, fault)| {
                let is_missed = |mark| !marks.contains_key(mark);
                fault.kind == FaultKind::DeclareLost
                    && fault.on_mark.as_deref().is_some_and(is_missed)
            });
            idle_faults.extend(missed.map(|(fault, _)| fault));
            idle_faults
        };
        let runs: Vec<_> = (first..first + 8).into_par_iter().map(idle_faults).collect();
        // An aimed fault that never strikes tests nothing, so more seeds are run until it does.
        for fault in (0..scenario.faults.len()).filter(|&it| scenario.faults[it].on_mark.is_some())
        {
            let mut runs = runs.iter().cloned().chain((first + 8..first + 64).map(idle_faults));
            let strikes = runs.any(|idle| !idle.contains(&fault));
            assert!(strikes, "{}: fault[{fault}] never strikes", path.display());
        }
    });
}

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Till {
    total: u64,
}

#[role(kind = "till", crate = selvedge_role)]
impl Till {
    pub fn add(&mut self, _cx: &mut Context) -> Result {
        self.total += 1;
        Ok(())
    }

    pub fn total(&self, _cx: &Context) -> Result<u64> {
        Ok(self.total)
    }
}

/// Wrongly takes a call whose outcome is unknown for one that was not made.
struct Careless;

impl Workload for Careless {
    type Record = u64;

    async fn run(&self, user: User) -> Result<u64, String> {
        let mut added = 0;
        while !user.is_over() {
            added += u64::from(user.call(Till::at(0).add()).await.is_ok());
            user.sleep(Duration::from_millis(20)).await;
        }
        Ok(added)
    }

    async fn check(&self, user: User, records: Vec<u64>) -> Verdict {
        let (total, added) = (user.call(Till::at(0).total()).await?, records.iter().sum::<u64>());
        if total == added { Ok(()) } else { Err(format!("the till has {total}, not {added}")) }
    }
}

#[test]
fn a_users_bug_is_found_shrunk_and_replayed() {
    let registry = Registry::stock().with_role::<Till>();
    let simulator = Simulator::new(registry).declare("till", 1).workload(Careless);
    let sweep = simulator.sweep(0..100).unwrap();
    let failure = &sweep.failures[0];
    assert!(failure.violation.detail.contains("the till has"), "{}", failure.violation);

    let small = Scenario::parse(failure.shrunk.as_ref().unwrap()).unwrap();
    assert!((1..=3).contains(&small.faults.len()), "{small:?}");
    let replay = simulator.run(&small, Settings::of(&small).unwrap().seed()).unwrap();
    assert!(replay.report.violations[0].detail.contains("the till has"));
}

#[test]
fn handlers_that_cost_more_than_a_cpu_has_overload_it() {
    let p99 = |percent: u32| {
        let text = format!(
            "name = 'load'\nduration = '2s'\nfabric = {{ peers = 3, sites = 1, roles = 3, slots = 4 }}\n\
             load = {{ rate = 1500 }}\nsim = {{ cpu_cost_percent = {percent} }}"
        );
        let report = stock().run(&Scenario::parse(&text).unwrap(), 1).unwrap().report;
        report.calm_p99_ms.unwrap()
    };
    assert!(p99(100) < 10.0 && p99(30_000) > 500.0);
}

#[test]
fn a_wrong_key_in_the_sim_table_is_named() {
    for (table, cause) in [("syncs = 1", "syncs"), ("drift_ppm = 2000000", "drift_ppm")] {
        let text = format!(
            "name = 'x'\nduration = '1s'\nfabric = {{ peers = 1, sites = 1, roles = 1 }}\n[sim]\n{table}"
        );
        let error = stock().run(&Scenario::parse(&text).unwrap(), 1).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
}

/// The order is confirmed while a peer that rebooted before it is paused, and so not yet admitted.
#[test]
#[should_panic(expected = "the order must be given again")]
fn known_issue_an_order_covers_no_earlier_start_that_is_admitted_after_it() {
    let scenario = "
        name = 'admitted-after-the-order'
        duration = '20s'
        fabric = { peers = 9, sites = 1, roles = 1, slots = 1 }
        load = { rate = 1, preload_chunks = 0, mix = { role_write = 1 } }
        fault = [
            { at = '0ms', kind = 'power_loss', who = 'peer:1', lasts = '1s' },
            { at = '1001ms', kind = 'pause', who = 'peer:1', lasts = '15s' },
            { at = '0ms', kind = 'power_loss', who = 'peer:2' },
            { at = '10s', kind = 'declare_lost', who = 'peer:2' },
        ]
    ";
    for seed in 0..16 {
        let report = stock().run(&Scenario::parse(scenario).unwrap(), seed).unwrap().report;
        let waits = |it: &selvedge_sim::Violation| it.detail.contains("still catching up");
        assert!(report.violations.iter().all(waits), "{report}");
        assert!(report.violations.is_empty(), "the order must be given again");
    }
}

#[test]
fn no_slot_waits_in_a_fabric_with_a_dead_disk_beside_a_holder_that_rebooted() {
    let scenario = "
        name = 'a-dead-disk-beside-a-reboot'
        duration = '20000ms'
        fabric = { peers = 7, sites = 1, roles = 6, slots = 16, grace = '500ms' }
        load = { rate = 17, preload_chunks = 0, read_recent = 0.3, mix = { chunk_put = 4, chunk_get = 1, role_read = 0, role_write = 0 }, chunk_sizes = { 4KiB = 1 } }
        fault = [
            { at = '0ms', kind = 'full_disk', who = 'peer:0', lasts = '2697ms' },
            { at = '2197ms', kind = 'power_loss', who = 'peer:4', lasts = '7018ms' },
            { at = '2197ms', kind = 'partition', who = 'peer:6', lasts = '7018ms' },
            { at = '2209ms', kind = 'pause', who = 'marked', lasts = '13409ms', on_mark = 'mending-fetched' },
            { at = '2376ms', kind = 'full_disk', who = 'peer:3', lasts = '3982ms' },
            { at = '2852ms', kind = 'failing_reads', who = 'peer:4', lasts = '1614ms', amount = '30%', every = '5000ms' },
            { at = '8463ms', kind = 'failing_sync', who = 'peer:4', lasts = '28620ms', amount = '50%' },
            { at = '8663ms', kind = 'kill', who = 'peer:4', lasts = '1370ms' },
            { at = '8663ms', kind = 'dead_disk', who = 'peer:5' },
            { at = '8663ms', kind = 'drain', who = 'peer:5', lasts = '17561ms' },
            { at = '9806ms', kind = 'failing_sync', who = 'marked', lasts = '175ms', amount = '50%', on_mark = 'planner-evict' },
            { at = '10033ms', kind = 'drain', who = 'peer:3', lasts = '5291ms' },
            { at = '10163ms', kind = 'partition', who = 'peer:4', lasts = '250ms' },
            { at = '10184ms', kind = 'pause', who = 'holders:2', lasts = '5322ms', on_mark = 'segment-rot' },
            { at = '13103ms', kind = 'leave', who = 'peer:1' },
            { at = '13186ms', kind = 'pause', who = 'peer:5', lasts = '2970ms' },
        ]
        sim = { seed = 1642008232, operator = true, misses = 0, tuning = 1108392656, cuts_refuse = true }
    ";
    for seed in 1642008232..1642008432 {
        let report = stock().run(&Scenario::parse(scenario).unwrap(), seed).unwrap().report;
        assert!(report.violations.is_empty(), "seed {seed}: {report}");
    }
}

/// A returning holder that has just the survivor's names hears it, and the stand-ins then catch up
/// from that one. In about one run of eight it has taken their names first, and nobody ever does.
#[test]
fn a_refilled_slot_does_without_a_survivor_that_cannot_list_its_names() {
    let scenario = "
        name = 'only-a-returning-holder-hears-the-survivor'
        duration = '20000ms'
        fabric = { peers = 6, sites = 1, roles = 1, slots = 16, grace = '2s' }
        load = { rate = 17, preload_chunks = 0, read_recent = 0.9, mix = { chunk_put = 4, chunk_get = 4, role_read = 1, role_write = 0 }, chunk_sizes = { 600B = 1 } }
        fault = [
            { at = '4770ms', kind = 'freeze', who = 'peer:0', lasts = '4013ms' },
            { at = '4770ms', kind = 'pause', who = 'owner:hottest', lasts = '9755ms' },
            { at = '4809ms', kind = 'pause', who = 'marked', lasts = '8733ms', on_mark = 'replica-installs-image' },
            { at = '9983ms', kind = 'kill', who = 'peer:1', lasts = '12120ms' },
            { at = '12286ms', kind = 'full_disk', who = 'peer:4', lasts = '6471ms' },
            { at = '12683ms', kind = 'dead_disk', who = 'peer:5' },
        ]
        sim = { seed = 750773167, operator = true, misses = 0, tuning = 1977868633, rare = 292512876, couriers = 2, flaky_reads = true }
    ";
    (750773167..750773367u64).into_par_iter().for_each(|seed| {
        let report = stock().run(&Scenario::parse(scenario).unwrap(), seed).unwrap().report;
        assert!(report.violations.is_empty(), "seed {seed}: {report}");
    });
}

/// In about one seed of twelve, the copy goes further than the damaged folder did.
#[test]
fn an_intact_copy_is_not_taken_for_a_fork_after_a_damaged_start() {
    let scenario = "
        name = 'old-copy-after-a-damaged-start'
        duration = '20s'
        fabric = { peers = 5, sites = 1, roles = 8, slots = 8, grace = '500ms' }
        load = { rate = 30.0, preload_chunks = 8, chunk_sizes = { 4KiB = 1.0 }, mix = { chunk_get = 1.0, chunk_put = 4.0, role_write = 3.0 } }
        fault = [
            { at = '2s', kind = 'kill', who = 'peer:0', lasts = '6s' },
            { at = '2s', kind = 'kill', who = 'peer:1', lasts = '6s' },
            { at = '2s', kind = 'kill', who = 'peer:2', lasts = '6s' },
            { at = '2s 300ms', kind = 'old_disk', who = 'peer:3', lasts = '300ms' },
            { at = '4s', kind = 'lose_files', who = 'peer:3', amount = '1%' },
            { at = '5s', kind = 'power_loss', who = 'peer:3', lasts = '100ms' },
            { at = '5s', kind = 'power_loss', who = 'peer:4', lasts = '100ms' },
            { at = '14s', kind = 'old_disk', who = 'peer:3', lasts = '1s' },
        ]
    ";
    crate::support::each_seed(1..200, |seed| {
        let report = stock().run(&Scenario::parse(scenario).unwrap(), seed).unwrap().report;
        let is_behind = |it: &selvedge_sim::Violation| it.detail.contains("peer-3 holds view");
        assert!(!report.violations.iter().any(is_behind), "the intact copy stays out");
        assert!(report.ok, "{report}");
    });
}
