//! Peers with sizes fill evenly, and a full fabric refuses only writes of chunks.

use crate::support::each_seed;
use selvedge_role::Registry;
use selvedge_sim::{Run, Scenario, Simulator};

#[test]
fn a_fabric_fills_to_85_percent_and_then_refuses_chunks_for_that_reason() {
    let text = "name = 'fill'
        duration = '40s'
        fabric = { peers = 8, sites = 8, roles = 8, slots = 1024, sizes = ['32MiB', '64MiB'] }
        [load]
        rate = 400
        preload_chunks = 10
        mix = { chunk_get = 1, chunk_put = 5, role_read = 1, role_write = 1 }
        chunk_sizes = { 16KiB = 1 }";
    let scenario = Scenario::parse(text).unwrap();
    let Run { report, marks, .. } = Simulator::new(Registry::stock()).run(&scenario, 1).unwrap();
    assert!(report.ok && !marks.contains_key("planner-evict"), "{report}");
    let causes = &report.failure_causes;
    assert!(causes.keys().all(|cause| cause.contains("the fabric is full")), "{causes:?}");
    let refused = report.requests.values().filter(|kind| kind.failed > 0);
    let [puts] = refused.collect::<Vec<_>>()[..] else { panic!("{report}") };
    assert!(puts.ok * 3 * (16 << 10) > (384 << 20) * 85 / 100, "{report}");
}

/// Three sites could hold only half as much.
#[test]
fn uneven_sites_fill_to_80_percent_before_a_write_is_refused() {
    let text = "name = 'uneven-fill'
        duration = '100s'
        fabric = { peers = 6, sites = 3, largest_site = 4, roles = 8, slots = 256, sizes = ['32MiB'] }
        load = { rate = 40, mix = { chunk_put = 1 }, chunk_sizes = { 16KiB = 1 } }";
    let scenario = Scenario::parse(text).unwrap();
    each_seed(1..=20, |seed| {
        let Run { report, marks, .. } =
            Simulator::new(Registry::stock()).run(&scenario, seed).unwrap();
        assert!(report.ok && !marks.contains_key("planner-evict"), "seed {seed}: {report}");
        let stored: u64 = report.requests.values().map(|kind| kind.ok).sum();
        assert!(stored * 3 * (16 << 10) > (192 << 20) * 80 / 100, "seed {seed}: {report}");
    });
}

/// The third site is away while the data is written, and is then due a copy of every slot.
#[test]
fn a_tiny_third_site_is_not_filled_and_evicted_again_and_again() {
    let text = "name = 'tiny-third-site'
        duration = '150s'
        fabric = { peers = 5, sites = 3, roles = 4, slots = 256, grace = '1s', sizes = ['256MiB', '256MiB', '256MiB', '256MiB', 'TINY'] }
        load = { rate = 100, mix = { chunk_put = 1 }, chunk_sizes = { 16KiB = 1 } }
        phase = [{ at = '20s', rate = 1 }]
        fault = [{ at = '0s', kind = 'kill', who = 'peer:4', lasts = '25s' }]";
    // The smaller takes a fifth less than it says while it is empty, and so may fill once.
    for (size, evictions) in [("16MiB", 0), ("8MiB", 1)] {
        let scenario = Scenario::parse(&text.replace("TINY", size)).unwrap();
        for seed in 1..=4 {
            let Run { report, marks, .. } =
                Simulator::new(Registry::stock()).run(&scenario, seed).unwrap();
            assert!(report.ok && report.failure_causes.is_empty(), "{report}");
            assert!(marks.contains_key("planner-cuts-ration"), "{size}, seed {seed}");
            assert!(*marks.get("planner-evict").unwrap_or(&0) <= evictions, "{size}, seed {seed}");
            assert!(report.slots_moved <= 2 * 256, "{size}, seed {seed}: {report}");
        }
    }
}

#[test]
fn a_slot_is_not_moved_again_and_again_to_a_peer_that_it_does_not_fit() {
    let text = "name = 'small-spare'
        duration = '120s'
        fabric = { peers = 4, sites = 1, roles = 1, slots = 1, sizes = ['8MiB', '8MiB', '8MiB', '3MiB'] }
        fault = [{ at = '2s', kind = 'drain', who = 'peer:0' }]
        [load]
        rate = 1
        preload_chunks = 1000
        mix = { chunk_get = 1, chunk_put = 0, role_read = 0, role_write = 0 }
        chunk_sizes = { 4KiB = 1 }";
    let scenario = Scenario::parse(text).unwrap();
    let Run { report, marks, .. } = Simulator::new(Registry::stock()).run(&scenario, 1).unwrap();
    assert!(report.ok, "{report}");
    assert_eq!(marks.get("planner-cancel-move"), Some(&1));
}

const KILLED_IN_CHECKPOINTS: &str = "name = 'killed-in-checkpoints'
    duration = '12s'
    fabric = { peers = 3, sites = 3, roles = 1, slots = 16, sizes = ['3MiB', '6MiB', '6MiB'] }
    load = { rate = 50, preload_chunks = 0, mix = { chunk_put = 1 }, chunk_sizes = { 60000B = 1 } }
    fault = [
        { at = '0s', kind = 'slow_disk', who = 'peer:2', amount = '40ms', lasts = '12s' },
        { at = '4s', kind = 'kill', who = 'peer:2', lasts = '100ms', every = '700ms' },
    ]
    sim = { hoard_kb = 600, hoard_kb_s = 200 }";

#[test]
fn a_full_peer_that_is_killed_in_checkpoints_catches_up_and_stays_within_its_size() {
    let scenario = Scenario::parse(KILLED_IN_CHECKPOINTS).unwrap();
    each_seed(1..=400, |seed| {
        let report = Simulator::new(Registry::stock()).run(&scenario, seed).unwrap().report;
        assert!(report.ok, "seed {seed}: {report}");
    });
}

#[test]
fn a_full_peer_that_keeps_losing_power_finds_the_room_to_copy_a_large_role() {
    let text = "name = 'no-room-for-a-copy'
        duration = '12s'
        fabric = { peers = 3, sites = 3, roles = 1, slots = 16, sizes = ['3MiB', '6MiB', '6MiB'] }
        load = { rate = 80, preload_chunks = 0, mix = { chunk_put = 2, role_write = 1 }, chunk_sizes = { 60000B = 1 } }
        fault = [
            { at = '9s', kind = 'power_loss', who = 'peer:2', lasts = '100ms' },
            { at = '0s', kind = 'slow_disk', who = 'peer:1', amount = '20ms', lasts = '12s' },
            { at = '4s', kind = 'power_loss', who = 'peer:1', lasts = '100ms', every = '671ms' },
        ]
        sim = { hoard_kb = 600, hoard_kb_s = 200 }";
    let scenario = Scenario::parse(text).unwrap();
    each_seed(1..=1000, |seed| {
        let report = Simulator::new(Registry::stock()).run(&scenario, seed).unwrap().report;
        assert!(report.ok, "seed {seed}: {report}");
    });
}

/// Some drawn tunings make the journal's files a few kB long, and a size counts whole blocks.
#[test]
fn a_full_peer_with_tiny_journal_files_catches_up() {
    let text = KILLED_IN_CHECKPOINTS.replace("peer:2", "peer:0").replace("40ms", "20ms");
    each_seed(1..=1000, |seed| {
        let text = text.replace("sim = {", &format!("sim = {{ tuning = {seed},"));
        let scenario = Scenario::parse(&text).unwrap();
        let report = Simulator::new(Registry::stock()).run(&scenario, seed).unwrap().report;
        assert!(report.ok, "seed {seed}: {report}");
    });
}

#[test]
fn a_full_peer_that_is_killed_in_a_slow_checkpoint_ends_it_within_its_size() {
    let text = KILLED_IN_CHECKPOINTS.replace("peer:2", "peer:0").replace("40ms", "20ms");
    each_seed(1581..=1780, |seed| {
        for tuning in [1581, 1597] {
            let text = text.replace("sim = {", &format!("sim = {{ tuning = {tuning},"));
            let simulator =
                Simulator::new(Registry::stock().with_role::<selvedge_dataset::Catalog>());
            let report = simulator.run(&Scenario::parse(&text).unwrap(), seed).unwrap().report;
            assert!(report.ok, "seed {seed}: {report}");
        }
    });
}

/// Peer 0 goes out while slots are small. Two drains then call for a stand-in.
#[test]
fn a_stand_in_that_is_too_small_is_not_filled_and_emptied_again_and_again() {
    let text = "name = 'small-stand-in'
        duration = '150s'
        fabric = { peers = 5, sites = 5, roles = 4, slots = 64, grace = '3s', sizes = ['8MiB', '24MiB', '24MiB', '24MiB', '24MiB'] }
        load = { rate = 50, preload_chunks = 300, mix = { chunk_put = 1 }, chunk_sizes = { 4KiB = 1 } }
        phase = [{ at = '40s', rate = 1 }]
        fault = [
            { at = '2s', kind = 'full_disk', who = 'peer:0', lasts = '8s' },
            { at = '20s', kind = 'drain', who = 'peer:3' },
            { at = '20s', kind = 'drain', who = 'peer:4' },
        ]";
    let scenario = Scenario::parse(text).unwrap();
    for seed in 1..=10 {
        let report = Simulator::new(Registry::stock()).run(&scenario, seed).unwrap().report;
        assert!(report.ok, "seed {seed}: {report}");
        let moved = report.slots_moved;
        assert!(moved <= 5 * 64, "seed {seed}: slots keep moving, {moved} in all");
    }
}
