//! A large role that never rests is copied over a thin line, and so are many slots.

use selvedge_role::Registry;
use selvedge_sim::{Run, Scenario, Simulator};

/// The hoard takes 8 s on the line, and the first peer loses its copy.
fn refill(faults: &str, seed: u64) -> Run {
    let text = format!(
        "name = 'x'
        duration = '40s'
        fabric = {{ peers = 3, sites = 3, roles = 0, slots = 4, wan_rtt = '40ms' }}
        fault = [{{ at = '1s', kind = 'wipe', who = 'peer:0', lasts = '100ms' }}, {faults}]
        sim = {{ hoard_kb = 1000, hoard_kb_s = 25, hoard_keeps_up = true, host = {{ card_mbit_s = 1 }} }}"
    );
    let run =
        Simulator::new(Registry::stock()).run(&Scenario::parse(&text).unwrap(), seed).unwrap();
    assert!(run.report.ok, "seed {seed}: {}", run.report);
    run
}

#[test]
fn a_busy_role_is_copied_once() {
    for seed in 0..4 {
        let marks = refill("", seed).marks;
        assert_eq!(marks.get("replica-installs-image"), Some(&1), "seed {seed}");
    }
}

#[test]
fn a_copy_goes_on_from_where_it_was_when_its_source_dies() {
    let kill = "{ at = '5s', kind = 'kill', who = 'marked', on_mark = 'replica-pages-image', lasts = '5s' }";
    for seed in 0..4 {
        assert!(refill(kill, seed).marks.contains_key("replica-resumes-image"), "seed {seed}");
    }
}

#[test]
fn a_named_owner_with_a_slow_copy_leaves_the_role_to_a_sound_one() {
    // After these restarts the first peer has been up longest, so the view names it.
    let stop = |peer: u32| {
        format!("{{ at = '{}s', kind = 'stop', who = 'peer:{peer}', lasts = '100ms' }}", 1 + peer)
    };
    let run = refill(&[1, 2].map(stop).join(", "), 1);
    assert!(run.marks.contains_key("owner-yields-to-sound-copy"));
}

#[test]
fn anti_entropy_on_many_slots_sends_no_more_than_the_lines_carry() {
    let text = "name = 'x'
        duration = '60s'
        fabric = { peers = 3, sites = 3, roles = 0, slots = 65536, wan_rtt = '40ms' }
        fault = [{ at = '1s', kind = 'wipe', who = 'peer:0', lasts = '100ms' }]
        sim = { host = { card_mbit_s = 1 } }";
    let scenario = Scenario::parse(text).unwrap();
    let report = Simulator::new(Registry::stock()).run(&scenario, 1).unwrap().report;
    assert!(report.ok && report.wan_bytes < 3 * 60 * 125_000, "{report}");
}

#[test]
fn reads_that_fill_a_slow_card_are_slowed_down_and_none_is_refused() {
    let text = "name = 'x'
        duration = '24s'
        fabric = { peers = 3, sites = 3, roles = 1, slots = 4 }
        load = { rate = 10, preload_chunks = 1000, mix = { role_read = 1 }, chunk_sizes = { 8000B = 1 } }
        fault = [{ at = '1594ms', kind = 'wipe', who = 'peer:1', lasts = '100ms' }]
        sim = { host = { card_mbit_s = 1 } }";
    for run in crate::support::passing_runs(text) {
        assert_eq!(run.marks.get("admission-refuses"), None);
    }
}
