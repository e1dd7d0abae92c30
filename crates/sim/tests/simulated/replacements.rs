//! Holders that can't write, or that come back late, cost a while and no operator.

use crate::support::{each_seed, passing_runs};
use selvedge_role::Registry;
use selvedge_sim::{Run, Scenario, Simulator};

fn run(fabric: &str, seconds: u32, faults: &[&str]) -> Vec<Run> {
    let faults: String = faults.iter().map(|fault| format!("{{ {fault} }},")).collect();
    let scenario = format!(
        "name = 'replacements'
        duration = '{seconds}s'
        fabric = {{ {fabric}, roles = 100, slots = 256, wan_rtt = ['2ms', '20ms'] }}
        fault = [{faults}]
        [load]
        rate = 100
        preload_chunks = 500
        mix = {{ chunk_get = 1, chunk_put = 1, role_read = 1, role_write = 1 }}
        chunk_sizes = {{ 4KiB = 1 }}"
    );
    passing_runs(&scenario)
}

/// Whether every request that was due from this second on was answered.
fn serves_from(report: &selvedge_scenario::Report, second: usize) -> bool {
    let seconds = report.p99_ms_by_second.values().flat_map(|p99s| &p99s[second..]);
    seconds.flatten().all(|&p99| p99 < 10_000.0)
}

#[test]
fn after_a_disk_dies_or_fills_the_fabric_can_lose_another_peer() {
    for kind in ["dead_disk", "full_disk"] {
        let bad = format!("at = '1s', kind = '{kind}', who = 'peer:0'");
        for Run { report, .. } in
            run("peers = 6, sites = 3", 40, &[&bad, "at = '30s', kind = 'kill', who = 'peer:2'"])
        {
            assert!(serves_from(&report, 0) && report.slots_moved >= 100, "{report}");
        }
    }
}

#[test]
fn schedule_6_roles_are_served_beside_a_full_disk_and_a_peer_that_is_gone() {
    for (full, gone) in [(1, 3), (3, 1)] {
        let full = format!("at = '{full}s', kind = 'full_disk', who = 'peer:0'");
        let gone = format!("at = '{gone}s', kind = 'kill', who = 'peer:1'");
        for Run { report, .. } in run("peers = 5, sites = 5", 20, &[&full, &gone]) {
            assert!(serves_from(&report, 4), "{report}");
        }
    }
}

#[test]
fn a_disk_that_fails_for_a_moment_moves_no_slot() {
    let fault = "at = '1s', kind = 'full_disk', who = 'peer:0', lasts = '3s'";
    for Run { report, .. } in run("peers = 6, sites = 3", 40, &[fault]) {
        assert!(serves_from(&report, 0) && report.slots_moved == 0, "{report}");
    }
}

const TWO_AWAY: &str = "peers = 7, sites = 7, grace = '5s'";
const AWAY_AND_BACK: &str = "at = '4s', kind = 'kill', who = 'peer:1', lasts = '12s'";

#[test]
fn a_survivor_that_had_caught_up_stands_for_the_holder_that_never_returns() {
    let gone = "at = '1s', kind = 'kill', who = 'peer:0'";
    for Run { report, marks, .. } in run(TWO_AWAY, 30, &[gone, AWAY_AND_BACK]) {
        assert!(marks.contains_key("planner-refill") && serves_from(&report, 18), "{report}");
    }
}

/// The two may have acknowledged what the survivor lacks, and the one that is back may have lost it.
#[test]
fn a_survivor_that_had_no_time_to_catch_up_stands_for_nobody() {
    let gone = "at = '4s', kind = 'kill', who = 'peer:0'";
    for Run { report, marks, .. } in run(TWO_AWAY, 30, &[gone, AWAY_AND_BACK]) {
        assert!(!marks.contains_key("survivor-excuses") && !serves_from(&report, 18));
    }
}

/// Its disk may have been rolled back.
#[test]
fn a_survivor_that_has_crashed_since_stands_for_nobody() {
    let gone = "at = '1s', kind = 'kill', who = 'peer:0'";
    let crashes: Vec<_> = (2..7)
        .map(|peer| {
            format!("at = '{}s', kind = 'kill', who = 'peer:{peer}', lasts = '10ms'", 8 + peer * 2)
        })
        .collect();
    let mut faults = vec![gone, "at = '4s', kind = 'kill', who = 'peer:1', lasts = '20s'"];
    faults.extend(crashes.iter().map(String::as_str));
    for Run { marks, .. } in run("peers = 7, sites = 7, grace = '5s'", 40, &faults) {
        assert!(marks.contains_key("planner-refill"));
        assert!(!marks.contains_key("survivor-excuses"));
    }
}

#[test]
fn a_survivor_that_has_found_rot_stands_for_nobody() {
    let gone = "at = '1s', kind = 'kill', who = 'peer:0'";
    let rot = "at = '5s', kind = 'corrupt', who = 'peer:2', amount = '100%'";
    let count = |run: &Run| run.marks["survivor-excuses"];
    let whole = run(TWO_AWAY, 30, &[gone, AWAY_AND_BACK]);
    for (rotten, whole) in run(TWO_AWAY, 30, &[gone, AWAY_AND_BACK, rot]).iter().zip(&whole) {
        assert!(count(rotten) < count(whole), "{}", count(rotten));
    }
}

/// The role takes 32 s on the line, which is longer than the least time to settle.
/// Gives how often an owner began, for each peer that may be the one wiped.
fn owners_of_a_large_role(sites: u32) -> [u64; 3] {
    [0, 1, 2].map(|peer| {
        let text = format!(
            "name = 'x'
            duration = '120s'
            fabric = {{ peers = 3, sites = {sites}, roles = 0, slots = 4, wan_rtt = '40ms' }}
            fault = [{{ at = '1s', kind = 'wipe', who = 'peer:{peer}', lasts = '1s' }}]
            sim = {{ hoard_kb = 4000, hoard_kb_s = 10, hoard_keeps_up = true, host = {{ card_mbit_s = 1 }} }}"
        );
        let scenario = Scenario::parse(&text).unwrap();
        let Run { report, marks, .. } = Simulator::new(Registry::stock()).run(&scenario, 1).unwrap();
        assert!(report.ok && !marks.contains_key("owner-yields-to-sound-copy"), "{report}");
        marks["owner-seals"]
    })
}

#[test]
fn a_peer_that_returns_takes_a_large_role_back_only_once_it_has_it() {
    assert_eq!(owners_of_a_large_role(2).iter().filter(|&&owners| owners == 3).count(), 1);
}

/// Three sites measure their lines. These are alike, so only the wiped owner's role need move.
#[test]
#[should_panic(expected = "the role moves between equal lines")]
fn known_issue_measuring_equal_lines_moves_a_large_role() {
    let mut owners = owners_of_a_large_role(3);
    owners.sort();
    assert!(owners[2] >= 3, "the role was not taken back: {owners:?}");
    assert!(owners[1] < 3 && owners[2] == 3, "the role moves between equal lines: {owners:?}");
}

#[test]
fn disks_too_small_for_their_share_lose_their_slots_once() {
    let small =
        |peer| format!("at = '0s', kind = 'small_disk', who = 'peer:{peer}', amount = 3145728");
    for Run { report, marks, .. } in run("peers = 6, sites = 3", 120, &[&small(0), &small(2)]) {
        assert!(serves_from(&report, 60), "{report}");
        assert_eq!(marks["planner-evict"], 2, "{report}");
    }
}

/// Peer 1's disk takes no write from 5 s to 110 s, and the others have room. `faults` end by 40 s.
fn assert_hands_over(disk: &str, faults: &[&str]) {
    let faults: String = faults.iter().map(|fault| format!("{{ {fault} }},")).collect();
    let scenario = format!(
        "name = 'bad-disk-is-a-missing-holder'
        duration = '120s'
        fabric = {{ peers = 7, sites = 7, roles = 48, slots = 128, grace = '3s' }}
        load = {{ rate = 60, preload_chunks = 100, mix = {{ chunk_put = 1, role_write = 1 }} }}
        fault = [{{ at = '5s', {disk}, who = 'peer:1', lasts = '105s' }}, {faults}]
        sim.operator = false"
    );
    let run = Simulator::new(Registry::stock()).run(&Scenario::parse(&scenario).unwrap(), 1);
    let Run { report, marks, .. } = run.unwrap();
    assert!(report.ok && marks.contains_key("planner-refill"), "{report}");
    assert!(report.longest_role_gap_ms < 60_000.0, "its roles waited: {report}");
}

const FULL: &str = "kind = 'full_disk'";
const ANOTHER_AWAY: &str = "at = '5500ms', kind = 'stop', who = 'peer:2', lasts = '21s'";

#[test]
fn a_missing_holder_that_can_write_nothing_hands_its_data_over() {
    for disk in [FULL, "kind = 'failing_sync', amount = '100%'"] {
        let cut = "at = '5500ms', kind = 'partition', who = 'peer:1', lasts = '12s'";
        assert_hands_over(disk, &[ANOTHER_AWAY, cut]);
    }
}

#[test]
fn a_holder_that_starts_with_no_room_at_all_is_admitted_and_hands_its_data_over() {
    assert_hands_over(
        FULL,
        &[
            "at = '6s', kind = 'stop', who = 'peer:2', lasts = '21s'",
            "at = '6500ms', kind = 'power_loss', who = 'peer:5', lasts = '21s'",
            "at = '9s', kind = 'stop', who = 'peer:1', lasts = '7s'",
        ],
    );
}

/// A start that did not know of the one before would count as a loss of the disk.
#[test]
fn a_holder_that_starts_again_and_again_with_no_room_keeps_its_data() {
    assert_hands_over(
        FULL,
        &[
            ANOTHER_AWAY,
            "at = '5500ms', kind = 'kill', who = 'peer:1', lasts = '7s'",
            "at = '16s', kind = 'power_loss', who = 'peer:1', lasts = '1s'",
            "at = '21s', kind = 'kill', who = 'peer:1', lasts = '12s'",
        ],
    );
}

/// The survivor has missed writes, and it and both stand-ins have no room for them.
#[test]
fn a_refilled_slot_whose_holders_all_fill_up_runs_its_roles_on_others() {
    let scenario = r#"
        name = "holders-fill-as-the-missing-return"
        duration = "60s"
        fabric = { peers = 9, sites = 9, roles = 2, slots = 1, grace = "500ms" }
        load = { rate = 25, preload_chunks = 20, mix = { chunk_put = 2, role_write = 1 } }
        fault = [
            { at = "1s", kind = "kill", who = "peer:1", lasts = "2s" },
            { at = "3s", kind = "kill", who = "peer:2", lasts = "6s" },
            { at = "3s", kind = "kill", who = "peer:4", lasts = "6s" },
            { at = "8900ms", kind = "full_disk", who = "holders:3", lasts = "45s" },
        ]
        sim.operator = false
    "#;
    for Run { report, marks, .. } in passing_runs(scenario) {
        assert!(marks.contains_key("planner-shift"), "{report}");
        assert!(report.longest_role_gap_ms < 20_000.0, "{report}");
    }
}

/// A holder of an incomplete slot dies for good, with the only bodies of some chunks.
#[test]
fn a_refill_that_waits_for_a_dead_holder_goes_on_after_an_order() {
    let scenario = "
        name = 'refill-waits-for-a-dead-holder'
        duration = '30s'
        fabric = { peers = 9, sites = 9, roles = 2, slots = 1, grace = '500ms', wan_rtt = ['2ms', '40ms'] }
        fault = [
          { at = '1000ms', kind = 'kill', who = 'peer:2', lasts = '2071ms' },
          { at = '2825ms', kind = 'kill', who = 'peer:4', lasts = '5472ms' },
          { at = '2825ms', kind = 'kill', who = 'peer:1', lasts = '6972ms' },
          { at = '7233ms', kind = 'full_disk', who = 'peer:2', lasts = '17802ms' },
          { at = '5233ms', kind = 'full_disk', who = 'peer:5', lasts = '20184ms' },
          { at = '6933ms', kind = 'full_disk', who = 'peer:3', lasts = '17081ms' },
          { at = '6933ms', kind = 'full_disk', who = 'peer:8', lasts = '25515ms' },
          { at = '7233ms', kind = 'full_disk', who = 'peer:7', lasts = '14892ms' },
          { at = '5233ms', kind = 'full_disk', who = 'peer:0', lasts = '27501ms' },
          { at = '7233ms', kind = 'small_disk', who = 'peer:6', lasts = '10617ms', amount = 262144 },
          { at = '10510ms', kind = 'failing_sync', who = 'peer:4', lasts = '21566ms', amount = '100%' },
          { at = '7233ms', kind = 'power_loss', who = 'peer:1', lasts = '500ms', on_mark = 'planner-cancel-move' },
          { at = '7233ms', kind = 'kill', who = 'peer:2', on_mark = 'move-ready' },
        ]
        sim = { operator = true, copy_every_ms = 1000, rare = 1804 }
        [load]
        rate = 20
        preload_chunks = 20
        read_recent = 0.5
        mix = { chunk_put = 4, chunk_get = 3, role_write = 2, role_read = 1 }
        chunk_sizes = { 600B = 1 }";
    let scenario = Scenario::parse(scenario).unwrap();
    let simulator = Simulator::new(Registry::stock());
    each_seed(0..60, |seed| {
        let report = simulator.run(&scenario, seed).unwrap().report;
        assert!(report.ok, "{report}");
    });
}
