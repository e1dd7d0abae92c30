//! Fabrics whose holders start with gigabytes.

use selvedge_role::Registry;
use selvedge_sim::{Run, Scenario, Simulator};

const FABRIC: &str = r#"
    [fabric]
    peers = 24
    sites = 6
    roles = 24
    slots = 48
    grace = "2s"
    wan_rtt = ["10ms", "120ms"]

    [sim]
    held = true

    [load]
    mix = { chunk_get = 70, chunk_put = 3, role_read = 20, role_write = 7 }
    chunk_sizes = { "4KiB" = 40, "16KiB" = 25, "64KiB" = 25, "256KiB" = 9, "1MiB" = 1 }
"#;

/// Site 0 is dark from second 10.
fn outage(seconds: u32, lasts: u32, rest: &str) -> Run {
    let scenario = format!(
        "name = 'held'\nduration = '{seconds}s'\n{FABRIC}{rest}\n\
         [[fault]]\nat = '10s'\nkind = 'power_loss'\nwho = 'site:0'\nlasts = '{lasts}s'"
    );
    let run =
        Simulator::new(Registry::stock()).run(&Scenario::parse(&scenario).unwrap(), 1).unwrap();
    assert!(run.report.ok, "{}", run.report);
    run
}

#[test]
fn a_site_that_was_replaced_gets_its_slots_back_without_fetching_them_again() {
    // It holds 24 slots of 1,500 chunks.
    let run = outage(100, 60, "rate = 20\npreload_chunks = 72_000");
    let (moved, fetched) = (run.report.slots_moved, run.marks["mending-fetched"]);
    assert!(moved >= 48 && fetched < (moved - 20) * 1500, "{moved} moves fetched {fetched}");
}

#[test]
fn repair_leaves_a_busy_line_to_requests() {
    let rest = "rate = 900\npreload_chunks = 1_000_000\nchunk_skew = 0.9\n\
                [network]\nprofile = 'ordinary'\nline = '100Mbit/s'\n[expect]\nfailed = 0";
    let run = outage(40, 30, rest);
    let (calm, storm) = (run.report.calm_p99_ms.unwrap(), run.report.storm_p99_ms.unwrap());
    assert!(storm <= 2.0 * calm, "the p99 rose from {calm} to {storm} ms");
    assert!(run.marks["mending-fetched"] > 5000, "{:?}", run.marks);
}
