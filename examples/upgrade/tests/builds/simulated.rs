//! A rolling upgrade and its rollback under load, in the simulator.

use selvedge::sim::{Options, Scenario, User, Verdict, Workload};
use selvedge::{Duration, Operation, Order};
use upgrade::this_week::{Auditor, Report, Till};
use upgrade::{last_week, this_week};

/// Peer N stops at 2 + 2N seconds, and starts again with the new build.
pub const ROLLING: &str = r#"
    name = "rolling-upgrade"
    duration = "24s"
    fabric = { peers = 9, sites = 3, roles = 30, slots = 256, wan_rtt = ["10ms", "120ms"] }
    load = { rate = 300, preload_chunks = 100 }
    fault = [{ at = "2s", kind = "stop", who = "next:1", lasts = "1s", every = "2s", until = "19s" }]
    expect = { failed = 0, acknowledged_lost = 0, slots_moved = 0 }
"#;

/// Each peer stops three times: for the upgrade, the rollback, and the upgrade again.
const THERE_AND_BACK: &str = r#"
    name = "rollback"
    duration = "42s"
    fabric = { peers = 6, sites = 3, roles = 30, slots = 256, wan_rtt = ["10ms", "120ms"] }
    load = { rate = 100, preload_chunks = 100 }
    fault = [{ at = "2s", kind = "stop", who = "next:1", lasts = "1s", every = "2s", until = "37s" }]
    expect = { failed = 0, acknowledged_lost = 0, slots_moved = 0 }
"#;

const TILLS_PER_SITE: u32 = 8;
const AUDITORS: u32 = 60;

struct Shops;

fn tills(site: u32) -> impl Iterator<Item = String> {
    (0..TILLS_PER_SITE).map(move |till| format!("{site}-{till}"))
}

impl Workload for Shops {
    /// How much each of a site's tills has sold.
    type Record = u64;

    async fn run(&self, user: User) -> Result<u64, String> {
        let (began, mut is_declared, mut sold) = (user.now(), user.site() > 0, 0);
        while !user.is_over() {
            sold += 1;
            for till in tills(user.site()) {
                match user.call(Till::at(&till).sell(1)).await {
                    Ok(total) if total == sold => {}
                    answer => return Err(format!("sale {sold} at {till} gave {answer:?}")),
                }
            }
            user.sleep(Duration::from_millis(20)).await;
            // The new kind is switched on while most peers still lack it.
            if !is_declared && user.now() > began + Duration::from_secs(4) {
                let order = Order::DeclareRoles { kind: "auditor".into(), count: AUDITORS };
                user.execute(Operation::Order(order)).await.map_err(|error| error.to_string())?;
                is_declared = true;
            }
        }
        Ok(sold)
    }

    async fn check(&self, user: User, records: Vec<u64>) -> Verdict {
        for (site, sold) in (0..).zip(records) {
            for till in tills(site) {
                match user.call(Till::at(&till).report()).await {
                    // Both builds must have served it.
                    Ok(Report { cents, receipts, is_whole: true })
                        if cents == sold && 0 < receipts && receipts < sold => {}
                    answer => return Err(format!("{till} sold {sold}, and reports {answer:?}")),
                }
            }
        }
        for auditor in 0..AUDITORS {
            user.call(Auditor::at(auditor).visit()).await.map_err(|error| error.to_string())?;
        }
        Ok(())
    }
}

/// Runs `scenario`, in which peers restart `restarts` times and change their build each time.
fn roll(scenario: &str, restarts: usize, seeds: u64) {
    let program = this_week::program().workload(Shops);
    let simulator = program.simulator().upgrading_from(last_week::program().registry());
    let (simulator, scenario) = (simulator.rolling_back(), Scenario::parse(scenario).unwrap());
    for seed in 0..seeds {
        let mut trace = Vec::new();
        let run = simulator.run_with(&scenario, seed, Options::default().tracing(&mut trace));
        // Among the promises is that peers with the same view have the same placement.
        let report = run.unwrap().report;
        assert!(report.ok, "{report}");

        let (mut started, mut early) = (Vec::new(), 0);
        for line in String::from_utf8(trace).unwrap().lines().skip(2) {
            let [_, peer, text] = line.split('\t').collect::<Vec<_>>()[..] else {
                panic!("{line}")
            };
            if let Some(action) = text.strip_prefix("fault {\"Start\"") {
                let number: String = action.chars().filter(char::is_ascii_digit).collect();
                started.push(format!("peer-{number}"));
            } else if text.starts_with("activated auditor/") {
                let is_new = started.iter().filter(|it| *it == peer).count() % 2 == 1;
                assert!(is_new, "seed {seed}: {line}");
                early += usize::from(started.len() < 5);
            }
        }
        assert!(started.len() == restarts && early > 0, "seed {seed}: {started:?}, {early}");
    }
}

#[test]
fn no_request_fails_and_only_new_peers_own_the_new_kind() {
    roll(ROLLING, 9, 8);
}

#[test]
fn nor_does_one_fail_in_a_rollback_and_no_newer_field_is_lost() {
    roll(THERE_AND_BACK, 3 * 6, 4);
}
