//! What each kind of request costs between distant sites. Lower a limit when a change beats it.

use selvedge_role::Registry;
use selvedge_sim::{Run, Scenario, Simulator};

/// Runs one kind alone, and holds it to so many frames, packets and wake-ups, upkeep included.
fn holds(kind: &str, most: [f64; 3]) -> Run {
    let text = format!(
        r#"
        name = "costs"
        duration = "10s"
        fabric = {{ peers = 64, sites = 4, roles = 200, wan_rtt = "60ms" }}
        network = {{ profile = "ordinary", keep_links = "15s" }}
        [load]
        rate = 1000
        preload_chunks = 4000
        mix = {{ {kind} = 1 }}
        chunk_sizes = {{ 16KiB = 1 }}
        "#
    );
    let run = Simulator::new(Registry::stock()).run(&Scenario::parse(&text).unwrap(), 1).unwrap();
    assert!(run.report.ok, "{}", run.report);
    let cost = run.report.per_request.unwrap();
    let counts = [cost.frames, cost.packets.unwrap(), cost.wakeups];
    let fits = counts.iter().zip(most).all(|(&count, most)| (0.8 * most..=most).contains(&count));
    assert!(fits, "{kind}: {counts:?} should be just under {most:?}");
    run
}

#[test]
fn of_a_chunk_read() {
    let run = holds("chunk_get", [3.4, 7.9, 4.0]);
    assert!(run.marks["holder-dozes-on"] > 4000, "{:?}", run.marks);
}

#[test]
fn of_a_chunk_write() {
    holds("chunk_put", [7.3, 45.0, 7.4]);
}

#[test]
fn of_a_role_read() {
    let run = holds("role_read", [3.9, 9.1, 3.4]);
    assert!(run.marks["owner-dozes-on"] > 5000, "{:?}", run.marks);
}

#[test]
fn of_a_role_write() {
    holds("role_write", [9.2, 20.2, 11.4]);
}
