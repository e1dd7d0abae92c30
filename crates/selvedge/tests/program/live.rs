//! `up`, `run`, `load` and `report`, with real processes.

use crate::support;
use crate::support::{assert_refused, eventually};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Output};
use std::time::SystemTime;

fn selvedge(folder: &Path, words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_selvedge"));
    command.args(words.split(' ')).current_dir(folder).env("TMPDIR", folder);
    command
}

fn report(output: Output) -> Value {
    let [text, log] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{text}\n{log}");
    serde_json::from_str(&text).unwrap()
}

/// A running `up`, with its `fabric.json`.
struct Up(Child, Value);

impl Up {
    fn start(folder: &Path, flags: &str) -> Up {
        let mut up =
            Up(selvedge(folder, &format!("up --dir . {flags}")).spawn().unwrap(), Value::Null);
        let manifest = folder.join("fabric.json");
        eventually("fabric.json", || manifest.exists());
        up.1 = serde_json::from_slice(&std::fs::read(manifest).unwrap()).unwrap();
        up
    }

    fn peers(&self, key: &str) -> Vec<String> {
        self.1["peers"]
            .as_array()
            .unwrap()
            .iter()
            .map(|peer| peer[key].as_str().unwrap().into())
            .collect()
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

#[test]
fn up_brings_back_the_same_fabric_and_leaves_no_orphan() {
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path();
    let mut first = Up::start(folder, "--peers 3");
    let _kept = support::keep_ports(&first.1);
    assert_refused(&mut selvedge(folder, "up --dir ."), "another process is using it");
    kill_process(Pid::from_child(&first.0), Signal::TERM).unwrap();
    assert!(first.0.wait().unwrap().success());
    assert_refused(&mut selvedge(folder, "up --dir . --peers 4"), "founded with --peers 3");
    assert_refused(&mut selvedge(folder, "up --dir . --slots 64"), "founded with --slots 65536");

    let second = Up::start(folder, "--roles 16");
    assert_eq!(
        (&first.1["token"], first.peers("http")),
        (&second.1["token"], second.peers("http"))
    );
    assert!(first.peers("http").iter().all(|address| TcpStream::connect(address).is_ok()));
    drop(second);
    for address in first.peers("http") {
        eventually("the peer's end with `up`", || TcpStream::connect(&address).is_err());
    }
}

#[test]
fn up_stays_in_the_foreground_after_its_last_peer_has_died() {
    let scratch = tempfile::tempdir().unwrap();
    let mut up = Up::start(scratch.path(), "--peers 1");
    let peer = Pid::from_raw(up.1["peers"][0]["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(peer, Signal::KILL).unwrap();
    eventually("its reaping by `up`", || rustix::process::test_kill_process(peer).is_err());
    assert_refused(&mut selvedge(scratch.path(), "up --dir ."), "another process is using it");
    kill_process(Pid::from_child(&up.0), Signal::TERM).unwrap();
    assert!(up.0.wait().unwrap().success());
    assert!(!scratch.path().join("fabric.json").exists());
}

#[test]
fn bad_input_is_one_json_object_that_gives_its_cause_once() {
    let scratch = tempfile::tempdir().unwrap();
    std::fs::write(scratch.path().join("x.toml"), "bogus = 1").unwrap();
    for words in ["run x.toml --json", "sim x.toml --json"] {
        let output = selvedge(scratch.path(), words).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(answer["error"].as_str().unwrap().matches("unknown field `bogus`").count(), 1);
    }
}

#[test]
fn every_promise_holds_under_every_kind_of_fault() {
    let scratch = tempfile::tempdir().unwrap();
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/every-fault.toml");
    let report = report(selvedge(scratch.path(), "run --json").arg(scenario).output().unwrap());
    assert_eq!(report["acknowledged_lost"], 0);
    assert!(
        report["acknowledged"].as_u64() > Some(500)
            && report["generation_changes"].as_u64() > Some(0)
    );
    assert_eq!(std::fs::read_dir(scratch.path()).unwrap().count(), 0, "it cleans up");
}

#[test]
fn a_scenario_too_large_for_the_machine_is_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let text = "name = 'x'\nduration = '1h'\nfabric = { peers = 3, sites = 1, roles = 0 }\n\
        load = { rate = 50000, mix = { chunk_put = 1 }, chunk_sizes = { 4MiB = 1 } }";
    std::fs::write(scratch.path().join("x.toml"), text).unwrap();
    assert_refused(&mut selvedge(scratch.path(), "run x.toml"), "PB of disk");
}

/// A fabric of three peers, and the scenario `x.toml` for it.
struct Loaded {
    up: Up,
    scratch: tempfile::TempDir,
}

impl Loaded {
    fn start(duration: &str) -> Loaded {
        let scratch = tempfile::tempdir().unwrap();
        let text = format!(
            "name = 'x'\nduration = '{duration}'\nfabric = {{ peers = 3, sites = 3, roles = 16 }}\n\
            load = {{ rate = 300, preload_chunks = 30 }}"
        );
        std::fs::write(scratch.path().join("x.toml"), text).unwrap();
        Loaded { up: Up::start(scratch.path(), "--peers 3"), scratch }
    }

    /// `load` or `read-back`, aimed at the fabric.
    fn client(&self, command: &str, flags: &str) -> Command {
        let peer = &self.up.peers("address")[0];
        let reach = format!("x.toml --credentials fabric/write.toml --peer {peer}");
        selvedge(self.scratch.path(), &format!("{command} {reach} {flags}"))
    }

    fn merge(&self, records: &str) -> Command {
        let events = "--events fabric/peer-0/events fabric/peer-1/events fabric/peer-2/events";
        selvedge(self.scratch.path(), &format!("report x.toml --json {events} --records {records}"))
    }
}

fn seconds_from_now(seconds: u64) -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + seconds
}

#[test]
fn shares_of_a_load_merge_into_one_report() {
    let (fabric, start) = (Loaded::start("2s"), seconds_from_now(10));
    let shares = ["a --sites 0,1", "b --sites 2 --part 0/2", "c --sites 2 --part 1/2"];
    let flags = |share| format!("--start {start} --settle 11s --out {share}");
    let mut loads = shares.map(|share| fabric.client("load", &flags(share)).spawn().unwrap());
    assert!(loads.iter_mut().all(|load| load.wait().unwrap().success()));

    let report = report(fabric.merge("a b c").args(["--clients", "c.csv"]).output().unwrap());
    let clients = std::fs::read_to_string(fabric.scratch.path().join("c.csv")).unwrap();
    let sent = clients.lines().skip(1).map(|row| row.split(',').nth(6).unwrap().parse::<u64>());
    let kinds = report["requests"].as_object().unwrap().values();
    let all = kinds.map(|kind| kind["sent"].as_u64().unwrap());
    assert_eq!(sent.map(Result::unwrap).sum::<u64>(), all.sum::<u64>());
    let kinds = report["requests"].as_object().unwrap().values();
    assert_eq!(kinds.map(|kind| kind["sent"].as_u64().unwrap()).sum::<u64>(), 600);
    assert_eq!(report["hosts"]["unmeasured_clocks"], 0);
    assert_eq!(report["hosts"]["clocks_apart_ms"], 0.0);
    let partial = fabric.merge("a b").output().unwrap();
    let violations = &serde_json::from_slice::<Value>(&partial.stdout).unwrap()["violations"];
    assert_eq!((partial.status.code(), &violations[0]["promise"]), (Some(1), &"evidence".into()));
    assert_refused(&mut fabric.merge("a b b"), "repeats a part of site 2");
    assert_refused(&mut fabric.merge("a x.toml"), "not a record");
}

#[test]
fn a_load_goes_through_gateways_and_a_peer_that_never_returns_fails_the_report() {
    let (fabric, start) = (Loaded::start("2s"), seconds_from_now(5));
    let gateway = fabric.up.peers("http").remove(0);
    let flags = format!("--start {start} --settle 5s --out a --gateway {gateway}");
    assert!(fabric.client("load", &flags).status().unwrap().success());
    let report = report(fabric.merge("a").output().unwrap());
    let kinds = report["requests"].as_object().unwrap().values();
    assert_eq!(kinds.map(|kind| kind["ok"].as_u64().unwrap()).sum::<u64>(), 600);
    let token = fabric.up.1["token"].as_str().unwrap();
    let (_, metrics) = support::get(&gateway, "/metrics", token).unwrap();
    let served: u64 = (metrics.lines())
        .filter(|line| line.starts_with("selvedge_http_request_seconds_count"))
        .filter(|line| line.contains("chunk") || line.contains("role"))
        .map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap())
        .sum();
    assert!(served >= 120, "a fifth of 600 requests, but the gateway served {served}");

    let path = fabric.scratch.path().join("x.toml");
    let fault = "fault = [{ at = '1s', kind = 'kill', who = 'peer:2', lasts = '1s' }]";
    std::fs::write(&path, format!("{}\n{fault}", std::fs::read_to_string(&path).unwrap())).unwrap();
    let output = fabric.merge("a").output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("did not start again"));
}

#[test]
fn a_read_back_is_finished_elsewhere_and_a_missing_preload_is_not_called_lost() {
    let (fabric, start) = (Loaded::start("1s"), seconds_from_now(5));
    // Site 2's client never runs, and this one dies before its read-back.
    let flags = format!("--start {start} --sites 0,1 --settle 1h --out a");
    let mut load = fabric.client("load", &flags).spawn().unwrap();
    let record = fabric.scratch.path().join("a");
    eventually("the record", || record.metadata().is_ok_and(|file| file.len() > 0));
    load.kill().and_then(|()| load.wait()).unwrap();

    let merge =
        || serde_json::from_slice::<Value>(&fabric.merge("a").output().unwrap().stdout).unwrap();
    let unread = merge();
    assert!(unread["acknowledged_lost"].as_u64() > Some(0), "{unread}");
    assert!(fabric.client("read-back", "--records a").status().unwrap().success());
    let read = merge();
    assert_eq!(
        (&read["acknowledged_lost"], &read["hosts"]["missing_clients"]),
        (&0.into(), &1.into())
    );
    assert_eq!(read["violations"].as_array().unwrap().len(), 1, "{read}");
    assert_eq!(read["requests"]["chunk_get"]["failed"], 0);
}

#[test]
fn the_peers_of_up_divide_the_memory() {
    let fabric = support::Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "3"]);
    let budget = |peer| fabric.status(peer).unwrap()["role_memory_budget"].as_u64().unwrap();
    assert_eq!((0..3).map(budget).max(), Some(selvedge_live::available_memory() / 3 / 5 * 2));
}

#[test]
fn a_fifth_of_a_load_goes_through_its_own_sites_gateways_and_the_report_has_the_clients_cpu() {
    let scratch = tempfile::tempdir().unwrap();
    let scenario = r#"
        name = "http"
        duration = "2s"
        fabric = { peers = 3, sites = 3, roles = 3, slots = 8 }
        load = { rate = 900, preload_chunks = 20, http = "20%" }
        fault = [{ at = "1s", kind = "kill", who = "site:0" }]
    "#;
    std::fs::write(scratch.path().join("x.toml"), scenario).unwrap();
    let report = report(selvedge(scratch.path(), "run x.toml --json").output().unwrap());
    // A native client outlives its site's peers, and a gateway does not.
    let [sent, failed] = ["sent", "failed"].map(|key| {
        let kinds = report["stranded"].as_object().unwrap().values();
        kinds.map(|kind| kind[key].as_f64().unwrap()).sum::<f64>()
    });
    assert!((0.1..0.3).contains(&(failed / sent)), "{report}");
    assert!(report["client_cpu_s"].as_f64() > Some(0.0), "{report}");
    assert!(report["network_cpu_s"].is_null(), "{report}");
}
