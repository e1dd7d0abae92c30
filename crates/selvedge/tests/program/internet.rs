//! `run` on a scenario with a `[network]`, whose packets are real.

use serde_json::Value;
use std::process::Command;

/// Three peers on slow lines. One loses power, and another is cut off.
const SCENARIO: &str = r#"
name = "internet"
duration = "4s"
fabric = { peers = 3, sites = 3, roles = 3, slots = 8, wan_rtt = "20ms" }
load = { rate = 8, mix = { chunk_put = 1 }, chunk_sizes = { 64KiB = 1 }, http = "20%" }
network = { profile = "ordinary", line = "4Mbit/s", jitter = "2ms" }
fault = [
    { at = "2s", kind = "power_loss", who = "peer:0", lasts = "500ms" },
    { at = "3s", kind = "partition", who = "peer:1", lasts = "500ms" },
]
"#;

#[test]
fn chunks_cross_the_lines_and_no_promise_breaks() {
    let scratch = tempfile::tempdir().unwrap();
    std::fs::write(scratch.path().join("x.toml"), SCENARIO).unwrap();
    let mut run = Command::new(env!("CARGO_BIN_EXE_selvedge"));
    run.args(["run", "x.toml", "--json"]).current_dir(&scratch).env("TMPDIR", scratch.path());
    let output = run.output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let can_emulate = ["unshare -rn ip link", "test -w /dev/net/tun"].iter().all(|line| {
        Command::new("sh").args(["-c", line]).output().is_ok_and(|output| output.status.success())
    });
    if let Some(error) = report["error"].as_str().filter(|_| !can_emulate) {
        let causes = ["user namespaces", "iproute2", "/dev/net/tun"];
        return assert!(causes.iter().any(|cause| error.contains(cause)), "{error}");
    }
    assert!(output.status.success() && report["acknowledged_lost"] == 0, "{report}");
    // A second copy can't be stored sooner than a line carries 64 KiB, which is 131 ms.
    assert!(report["chunks_by_size"]["65536"]["p50_ms"].as_f64() > Some(131.0), "{report}");
    assert!(report["wan_bytes"].as_u64() > Some(65536), "{report}");
    assert!(report["requests"]["chunk_put"]["failed"] == 0, "{report}");
    assert!(report["network_cpu_s"].is_f64(), "{report}");
}
