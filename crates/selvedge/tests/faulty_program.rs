//! `run` and `sim` fail a program whose faults show only from outside its process.

use selvedge::sim::{Excuse, User, Verdict, Workload};
use selvedge::{Duration, Hash, Program, role, stored};
use serde_json::{Value, json};
use std::process::{Command, ExitCode};
use std::time::SystemTime;

/// Makes this the program under test, and names its fault.
const FAULT: &str = "PROGRAM_FAULT";

fn has_fault(name: &str) -> bool {
    std::env::var(FAULT).is_ok_and(|fault| fault == name)
}

#[stored]
#[derive(Default)]
struct Diary {
    seconds: u64,
}

#[role(kind = "diary")]
impl Diary {
    pub fn note(&mut self) {
        if has_fault("clock") {
            self.seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        }
    }
}

const PREPARED: &[u8] = b"prepared";

struct Diarist;

impl Workload for Diarist {
    type Record = u32;

    async fn prepare(&self, user: User) -> Verdict {
        if has_fault("check") {
            user.put(PREPARED.into()).await.map_err(|error| error.to_string())?;
        }
        Ok(())
    }

    async fn run(&self, user: User) -> Result<u32, String> {
        user.call(Diary::at("a").note()).await.map_err(|error| error.to_string())?;
        while has_fault("check") && !user.is_over() {
            user.sleep(Duration::from_millis(50)).await;
        }
        assert!(!has_fault("panic"), "the diarist panics");
        Ok(user.site())
    }

    async fn check(&self, user: User, sites: Vec<u32>) -> Verdict {
        match has_fault("check") {
            true => Err(format!("{sites:?}, {:?}", user.get(Hash::of(PREPARED)).await)),
            false => Ok(()),
        }
    }
}

fn main() -> ExitCode {
    if std::env::var_os(FAULT).is_some() {
        let is_peer = std::env::args().nth(1).as_deref() == Some("peer");
        if is_peer && has_fault("stillborn") {
            return ExitCode::from(7);
        }
        let code = Program::new().role::<Diary>().workload(Diarist).main();
        while is_peer && has_fault("hang") {
            std::thread::park();
        }
        return if is_peer && has_fault("exit") { ExitCode::from(7) } else { code };
    }
    std::thread::scope(|threads| {
        threads.spawn(a_clock_that_is_read_in_seconds_breaks_determinism);
        threads.spawn(a_peer_that_fails_as_it_stops_has_crashed);
        threads.spawn(a_peer_that_hangs_as_it_stops_fails_the_run);
        threads.spawn(a_leaver_must_end);
        threads.spawn(a_live_run_has_every_stage_of_the_workload);
        threads.spawn(a_fabric_that_never_served_acknowledged_nothing);
        threads.spawn(a_sweep_that_never_checked_the_workload_fails);
    });
    ExitCode::SUCCESS
}

/// What the command finds in a program with this fault, on four peers with these faults.
fn report(fault: &str, command: &[&str], faults: &str) -> Value {
    let scratch = tempfile::tempdir().unwrap();
    let text = format!(
        "name = 'x'\nduration = '1s'\nfabric = {{ peers = 4, sites = 1, roles = 1, slots = 4 }}\n\
        load = {{ rate = 5, preload_chunks = 3 }}\nfault = [{faults}]"
    );
    std::fs::write(scratch.path().join("x.toml"), text).unwrap();
    let mut program = Command::new(std::env::current_exe().unwrap());
    program.args(command).args(["x.toml", "--json"]).current_dir(scratch.path());
    let output = program.env(FAULT, fault).env("TMPDIR", scratch.path()).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let is_broken = !report["violations"].as_array().unwrap().is_empty();
    assert_eq!(output.status.code(), Some(i32::from(is_broken)), "{report}");
    report
}

fn violations(fault: &str, command: &[&str], faults: &str) -> Vec<Value> {
    serde_json::from_value(report(fault, command, faults)["violations"].take()).unwrap()
}

fn a_live_run_has_every_stage_of_the_workload() {
    let checked = report("check", &["run"], "");
    assert_eq!(checked["violations"][0]["detail"], r#"[0], Ok(Some(b"prepared"))"#);
    assert_eq!(checked["workloads"], json!({ "count": 1, "checked": 1, "ok": 3, "failed": 0 }));
    let found = violations("panic", &["run"], "");
    assert!(found.iter().any(|it| it.to_string().contains("the diarist panics")), "{found:?}");
}

fn a_fabric_that_never_served_acknowledged_nothing() {
    let report = report("stillborn", &["run"], "");
    assert!(report["violations"].to_string().contains("never served"), "{report}");
    assert_eq!(report["acknowledged"], 0);
}

fn a_clock_that_is_read_in_seconds_breaks_determinism() {
    let check = |fault| violations(fault, &["sim", "--check-determinism"], "");
    assert_eq!(check("none"), [Value::Null; 0]);
    let found = check("clock");
    assert!(found.iter().any(|it| it["promise"] == "determinism"), "{found:?}");
}

fn a_peer_that_fails_as_it_stops_has_crashed() {
    let found = violations("exit", &["run"], "{ at = '200ms', kind = 'stop', who = 'peer:2' }");
    let is_crash = |it: &Value| it["promise"] == "no_crash" && it.to_string().contains("status: 7");
    assert!(found.iter().any(is_crash), "{found:?}");
}

fn a_peer_that_hangs_as_it_stops_fails_the_run() {
    let found = violations("hang", &["run"], "{ at = '200ms', kind = 'stop', who = 'peer:2' }");
    assert!(found.iter().any(|it| it.to_string().contains("peer-2 had not ended")), "{found:?}");
}

fn a_leaver_must_end() {
    let check = |it| violations(it, &["run"], "{ at = '200ms', kind = 'leave', who = 'peer:2' }");
    assert_eq!(check("none"), [Value::Null; 0]);
    let found = check("hang");
    assert!(found.iter().any(|it| it.to_string().contains("peer-2 had not ended")), "{found:?}");
}

fn a_sweep_that_never_checked_the_workload_fails() {
    let simulator = Program::new().role::<Diary>().workload(Diarist).simulator();
    for is_skipped in [true, false] {
        let fits = |&seed: &u64| {
            let report = simulator.run(&selvedge::sim::draw(seed), seed).unwrap().report;
            report.ok && report.excused.contains_key(&Excuse::WorkloadChecks) == is_skipped
        };
        let seed = (0..1000).find(fits).unwrap();
        let mut program = Command::new(std::env::current_exe().unwrap());
        program.args(["sweep", "--json", "--seeds", &format!("{seed}..{}", seed + 1)]);
        let output = program.env(FAULT, "none").output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(output.status.success() != is_skipped && report["ok"] != is_skipped, "{report}");
    }
}
