//! Makes a failing scenario smaller while it still breaks the same promise.

use crate::{Error, Settings, Simulator};
use rayon::prelude::*;
use selvedge_scenario::{Fault, FaultKind, Load, Scenario, Span, TIMEOUT, Who};
use selvedge_types::Duration;

/// Any change shifts the schedule, so each smaller scenario gets a few seeds to fail on.
const SEEDS_PER_TRY: u64 = 8;
/// One fault less helps a reader most, so it gets more.
const SEEDS_PER_FAULT: u64 = 32;
const MOST_PASSES: usize = 4;

type Change<T> = fn(&mut T);

const FAULT_CHANGES: [Change<Fault>; 6] = [
    |fault| (fault.every, fault.until) = (None, None),
    |fault| fault.on_mark = None,
    |fault| (fault.one_way, fault.from) = (false, None),
    |fault| fault.lasts = fault.lasts.map(|span| Span::from(span.low)),
    |fault| fault.at = Duration::from_millis(fault.at.as_millis() as u64 / 200 * 100),
    |fault| {
        if let Who::Peers(count) = &mut fault.who {
            *count = count.div_ceil(2);
        }
    },
];

const SCENARIO_CHANGES: [Change<Scenario>; 14] = [
    |scenario| scenario.fabric.regions.clear(),
    |scenario| scenario.network = None,
    |scenario| scenario.network.iter_mut().for_each(|network| network.sites.clear()),
    |scenario| resize(scenario, scenario.fabric.peers / 2),
    |scenario| resize(scenario, scenario.fabric.peers - 1),
    |scenario| (scenario.fabric.sites, scenario.fabric.largest_site) = (1, None),
    |scenario| scenario.fabric.largest_site = None,
    |scenario| scenario.fabric.next_sites.clear(),
    |scenario| scenario.fabric.wan_rtt = None,
    |scenario| scenario.fabric.grace = None,
    |scenario| scenario.fabric.roles = scenario.fabric.roles.div_ceil(2),
    |scenario| scenario.fabric.slots = scenario.fabric.slots.map(|slots| slots.div_ceil(2)),
    |scenario| scenario.duration = Duration::from_secs(scenario.duration.as_secs() * 2 / 3),
    |scenario| scenario.phases.clear(),
];

const LOAD_CHANGES: [Change<Load>; 7] = [
    |load| load.rate = (load.rate / 2.0).ceil(),
    |load| load.preload_chunks = 0,
    |load| load.mix.chunk_get = 0.0,
    |load| load.mix.chunk_put = 0.0,
    |load| load.mix.role_read = 0.0,
    |load| load.mix.role_write = 0.0,
    |load| _ = load.chunk_sizes.pop_last(),
];

const SETTINGS_CHANGES: [Change<Settings>; 21] = [
    |settings| (settings.hoard_kb, settings.hoard_keeps_up) = (0, false),
    |settings| settings.upgrade = false,
    |settings| settings.mayflies = false,
    |settings| settings.datasets = false,
    |settings| settings.mirrors = false,
    |settings| settings.on_miss = false,
    |settings| settings.rollout = None,
    |settings| settings.twin = false,
    |settings| settings.take_over = false,
    |settings| settings.heaviest = 1,
    |settings| settings.host = Settings::default().host,
    |settings| settings.couriers = 0,
    |settings| settings.tuning = None,
    |settings| settings.rare = None,
    |settings| settings.scale = 1,
    |settings| settings.reordered_writes = false,
    |settings| settings.flaky_reads = false,
    |settings| settings.cpu_cost_percent = Settings::default().cpu_cost_percent,
    |settings| settings.sync_us = Settings::default().sync_us,
    |settings| settings.jitter_percent = Settings::default().jitter_percent,
    |settings| settings.drift_ppm = Settings::default().drift_ppm,
];

/// Below three peers a lost disk is beyond the promises, which would be another failure.
fn resize(scenario: &mut Scenario, peers: usize) {
    let leaves = scenario.faults.iter().filter(|fault| fault.kind == FaultKind::Leave).count();
    let fabric = &mut scenario.fabric;
    fabric.peers = peers.max(3 + leaves).min(fabric.peers);
    (fabric.sites, fabric.largest_site) = (fabric.sites.min(fabric.peers), None);
}

/// Several short faults may add up to what one longer fault does.
fn leave_to_the_others(scenario: &mut Scenario, index: usize) {
    scenario.faults.remove(index);
    let spans = scenario.faults.iter_mut().filter_map(|fault| fault.lasts.as_mut());
    for span in spans.filter(|span| span.high < TIMEOUT) {
        (span.low, span.high) = (span.low * 2, span.high * 2);
    }
}

fn edit_settings(scenario: &mut Scenario, change: impl FnOnce(&mut Settings)) {
    if let Ok(mut settings) = Settings::of(scenario) {
        change(&mut settings);
        settings.store_in(scenario);
    }
}

/// Returns a scenario, with its seed in its `[sim]` table, whose first violation is of the same
/// promise as that of `scenario` with `seed`. One that does not fail comes back as it is.
pub fn shrink(simulator: &Simulator, scenario: &Scenario, seed: u64) -> Result<Scenario, Error> {
    let broken = |scenario: &Scenario, seed| {
        let run = simulator.run(scenario, seed)?;
        Ok::<_, Error>(run.report.violations.first().map(|violation| violation.promise))
    };
    let (mut best, mut seed) = (scenario.clone(), seed);
    let Some(promise) = broken(&best, seed)? else { return Ok(best) };
    let mut attempt = |best: &mut Scenario, change: &dyn Fn(&mut Scenario)| {
        let mut smaller = best.clone();
        change(&mut smaller);
        if smaller == *best {
            return false;
        }
        // A change may make the scenario invalid, and then it simply does not fail.
        let fails = |&seed: &u64| broken(&smaller, seed).is_ok_and(|first| first == Some(promise));
        let has_fewer_faults = smaller.faults.len() < best.faults.len();
        let tries = if has_fewer_faults { SEEDS_PER_FAULT } else { SEEDS_PER_TRY };
        let seeds = (0..tries).into_par_iter().map(|offset| seed.wrapping_add(offset));
        seeds.find_first(fails).map(|failing| (*best, seed) = (smaller, failing)).is_some()
    };
    for _ in 0..MOST_PASSES {
        let before = best.clone();
        for index in (0..best.faults.len()).rev() {
            let _is_smaller = attempt(&mut best, &|scenario| drop(scenario.faults.remove(index)))
                || attempt(&mut best, &|scenario| leave_to_the_others(scenario, index));
        }
        for change in SCENARIO_CHANGES {
            while attempt(&mut best, &change) {}
        }
        for change in SETTINGS_CHANGES {
            attempt(&mut best, &|scenario| edit_settings(scenario, change));
        }
        for change in LOAD_CHANGES {
            while attempt(&mut best, &|scenario| scenario.load.iter_mut().for_each(change)) {}
        }
        for index in 0..best.faults.len() {
            for change in FAULT_CHANGES {
                attempt(&mut best, &|scenario| change(&mut scenario.faults[index]));
            }
        }
        if best == before {
            break;
        }
    }
    edit_settings(&mut best, |settings| settings.seed = seed.cast_signed());
    Ok(best)
}
