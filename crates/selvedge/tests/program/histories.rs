//! Restores and moves, with the folders that they leave behind.

use crate::support::{Fabric, assert_refused, eventually};
use std::fs;
use std::process::Command;

const SELVEDGE: &str = env!("CARGO_BIN_EXE_selvedge");

fn folder(fabric: &Fabric, peer: usize) -> &str {
    fabric.peer(peer)["dir"].as_str().unwrap()
}

/// Runs `script`, in which `$0` is the program and `$1` the peer's folder.
fn shell(fabric: &Fabric, peer: usize, script: &str) {
    let done = Command::new("sh").args(["-ec", script, SELVEDGE, folder(fabric, peer)]).output();
    assert!(done.as_ref().unwrap().status.success(), "{script}: {done:?}");
}

const BACK_UP: &str = "cp -a $1 $1.backup";
const RESTORE: &str = "mv $1 $1.old; cp -a $1.backup $1; $0 restore --dir $1";

fn back_up(fabric: &Fabric, peers: std::ops::Range<usize>) {
    fabric.json(&["backup"]);
    peers.for_each(|peer| shell(fabric, peer, BACK_UP));
    fabric.json(&["backup", "--resume"]);
}

fn command_of(fabric: &Fabric, peer: usize) -> Command {
    let words = fabric.peer(peer)["command"].as_array().unwrap();
    fabric.command(&Vec::from_iter(words[1..].iter().map(|word| word.as_str().unwrap())))
}

fn start(fabric: &mut Fabric, peers: std::ops::Range<usize>) {
    peers.clone().for_each(|peer| fabric.restart(peer));
    await_ready(fabric, peers);
}

fn await_ready(fabric: &Fabric, peers: std::ops::Range<usize>) {
    for peer in peers {
        eventually("readiness", || fabric.status(peer).is_some_and(|it| it["ready"] == true));
    }
}

#[test]
fn a_vacated_folder_starts_no_peer_and_its_copy_does() {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "1"]);
    fabric.json(&["call", "list/0", "append", r#"{"value":1}"#]);
    assert_refused(&mut fabric.command(&["vacate", "--dir", "fabric"]), "another process");
    fabric.stop(0);
    shell(&fabric, 0, "$0 vacate --dir $1; cp -a $1 $1.new");
    assert_refused(&mut command_of(&fabric, 0), "has moved away");
    shell(&fabric, 0, "diff -r $1 $1.new; mv $1 $1.old; mv $1.new $1; rm $1/VACATED");
    start(&mut fabric, 0..1);
    assert_eq!(fabric.json(&["call", "list/0", "read"])["result"]["length"], 1);
}

/// Has the peers' next starts use their copies at other addresses, or their first folders again.
fn use_copies(fabric: &mut Fabric, is_copy: bool) {
    for pair in [["127.0.0.1:", "127.77.1.1:"], ["/data\"", "/data.new\""]] {
        fabric.reword(|text| text.replace(pair[usize::from(!is_copy)], pair[usize::from(is_copy)]));
    }
}

#[test]
fn copies_of_a_whole_fabric_decide_and_acknowledge_nothing_and_its_own_folders_go_on() {
    const APPEND: [&str; 4] = ["call", "list/0", "append", r#"{"value":1}"#];
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "3"]);
    fabric.json(&APPEND);
    (0..3).for_each(|peer| fabric.stop(peer));
    (0..3).for_each(|peer| shell(&fabric, peer, "cp -r $1 $1.new"));
    use_copies(&mut fabric, true);
    let seed = fabric.peer(0)["address"].as_str().unwrap().to_owned();
    (0..3).for_each(|peer| fabric.restart_with_log(peer));
    assert!(!fabric.command(&APPEND).args(["--seed", &seed]).output().unwrap().status.success());
    let says = |it: std::process::Output| String::from_utf8_lossy(&it.stdout).contains("take-over");
    eventually("its cause", || says(fabric.run(&["status", "--seed", &seed])));
    for peer in 0..3 {
        // Only a process that no view has admitted says so.
        eventually("its advice", || fabric.log(peer).contains("give `selvedge take-over`"));
    }
    (0..3).for_each(|peer| fabric.stop(peer));
    use_copies(&mut fabric, false);
    start(&mut fabric, 0..3);
    assert_eq!(fabric.json(&["call", "list/0", "read"])["result"]["length"], 1);
}

#[test]
fn a_whole_fabric_moves_at_once_by_a_take_over_and_its_vacated_folders_never_start() {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "3"]);
    (0..3).for_each(|peer| fabric.stop(peer));
    let script = "$0 vacate --dir $1; cp -a $1 $1.was; cp -a $1 $1.new; rm $1.new/VACATED";
    (0..3).for_each(|peer| shell(&fabric, peer, script));
    use_copies(&mut fabric, true);
    (0..3).for_each(|peer| fabric.restart(peer));
    let is_stray = |peer| fabric.status(peer).is_some_and(|it| it["listed_at"].is_string());
    eventually("their starts", || (0..3).all(is_stray));
    let seeds = [0, 1, 2].map(|peer| fabric.peer(peer)["address"].as_str().unwrap()).join(",");
    fabric.json(&["take-over", "--seed", &seeds]);
    await_ready(&fabric, 0..3);
    use_copies(&mut fabric, false);
    for peer in 0..3 {
        assert_refused(&mut command_of(&fabric, peer), "has moved away");
        shell(&fabric, peer, "diff -r $1 $1.was");
    }
}

#[test]
fn a_rehearsed_restore_leaves_the_real_boot_records_valid() {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "3"]);
    back_up(&fabric, 0..3);
    (0..3).for_each(|peer| fabric.stop(peer));
    (0..3).for_each(|peer| shell(&fabric, peer, RESTORE));
    // The second start has no mark.
    for _ in 0..2 {
        start(&mut fabric, 0..3);
        (0..3).for_each(|peer| fabric.stop(peer));
    }
    (0..3).for_each(|peer| shell(&fabric, peer, "rm -r $1; mv $1.old $1"));
    // Two of three decide a view only with their records.
    (0..2).for_each(|peer| fabric.restart(peer));
    eventually("a view", || fabric.run(&["declare", "list", "3"]).status.success());
}

#[test]
fn a_backup_of_stopped_peers_leaves_their_boot_records_valid() {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "3"]);
    (0..3).for_each(|peer| fabric.stop(peer));
    (0..3).for_each(|peer| shell(&fabric, peer, BACK_UP));
    // The test's own volume may have `noatime`.
    (0..3).for_each(|peer| shell(&fabric, peer, "sleep 0.1; touch -a $1/*"));
    (0..2).for_each(|peer| fabric.restart(peer));
    eventually("a view", || fabric.run(&["declare", "list", "3"]).status.success());
}

#[test]
fn a_missed_host_is_refused_and_ends_no_peer_that_it_saw_removed() {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "4"]);
    back_up(&fabric, 0..4);
    fabric.json(&["remove", "peer-3", "--wait"]);
    eventually("the removal", || !fabric.get(0, "/v1/peers").unwrap().contains("peer-3"));
    fabric.await_end(3);
    (0..3).for_each(|peer| fabric.stop(peer));
    (1..4).for_each(|peer| shell(&fabric, peer, RESTORE));

    fabric.restart(0);
    eventually("the old view", || fabric.get(0, "/v1/peers").is_some_and(|it| it.contains("up")));
    (1..4).for_each(|peer| fabric.restart(peer));
    eventually("its gateway's end", || fabric.status(0).is_none());
    fabric.await_end(0);
    let again = command_of(&fabric, 0).output().unwrap();
    let said = String::from_utf8_lossy(&again.stderr);
    assert!(again.status.code() == Some(1) && said.contains("was restored in view"), "{said}");
    shell(&fabric, 0, "rm -r $1");
    fabric.restart(0);
    await_ready(&fabric, 0..4);
}

/// Four hosts of five are put back by `restore`, to undo a takedown and a call. The fifth starts with
/// them, on what `harm` leaves of its old folder.
fn restore_beside_a_stray(restore: &str, harm: &str) {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "5"]);
    fs::write(fabric.path("chunk"), "kept").unwrap();
    let hash = fabric.json(&["put", "chunk"])["hash"].as_str().unwrap().to_owned();
    fabric.json(&["call", "list/0", "append", r#"{"value":1}"#]);
    await_health(&fabric);
    back_up(&fabric, 0..4);
    fabric.json(&["takedown", "--chunk", "--for-good", &hash]);
    fabric.json(&["call", "list/0", "append", r#"{"value":2}"#]);
    (0..5).for_each(|peer| fabric.stop(peer));
    (0..4).for_each(|peer| shell(&fabric, peer, restore));
    shell(&fabric, 4, harm);

    (0..4).for_each(|peer| fabric.restart(peer));
    if restore != RESTORE {
        (0..4).for_each(|peer| eventually("its start", || fabric.status(peer).is_some()));
        fabric.json(&["take-over"]);
    }
    let said = fabric.run_to_their_ends([command_of(&fabric, 4)]).concat();
    assert!(said.contains(" in view ") && said.contains("an empty folder"), "{said}");
    let assert_whole = |fabric: &Fabric| {
        assert_eq!(fabric.run(&["get", "--no-cache", &hash]).stdout, b"kept");
        assert_eq!(fabric.json(&["call", "list/0", "read"])["result"]["length"], 1);
    };
    let start_after = |fabric: &mut Fabric, peer, script| {
        shell(fabric, peer, script);
        start(fabric, peer..peer + 1);
        await_health(fabric);
        assert_whole(fabric);
    };
    start_after(&mut fabric, 4, "rm -r $1");
    // A sound member gets over the same harm.
    fabric.stop(0);
    start_after(&mut fabric, 0, harm);
}

fn await_health(fabric: &Fabric) {
    let is_healthy = |text: String| text.contains(r#""condition":"healthy""#);
    eventually("health", || fabric.get(1, "/v1/health").is_some_and(is_healthy));
}

#[test]
fn a_stray_that_has_lost_its_views_brings_no_data_into_a_restored_fabric() {
    restore_beside_a_stray(RESTORE, "rm $1/views-*");
}

#[test]
fn the_mark_of_an_earlier_release_keeps_a_stray_out_too() {
    restore_beside_a_stray("rm -r $1; mv $1.backup $1; : > $1/RESTORED", "");
}

#[test]
fn a_restore_gives_no_version_of_a_dataset_a_forgotten_ones_number() {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "1"]);
    fs::create_dir(fabric.path("tree")).unwrap();
    let publish = |fabric: &Fabric, text: &str| -> u64 {
        fs::write(fabric.path("tree/a"), text).unwrap();
        let said = fabric.run(&["dataset", "publish", "obs", "tree"]).stdout;
        let name = str::from_utf8(&said).unwrap().split_whitespace().next().unwrap();
        assert!(fabric.run(&["dataset", "fetch", name, text]).status.success());
        assert_eq!(fs::read_to_string(fabric.path(text).join("a")).unwrap(), text);
        name.strip_prefix("obs@").unwrap().parse().unwrap()
    };
    let revision = |fabric: &Fabric| {
        let answer: serde_json::Value = fabric.get(0, "/v1/datasets/obs").unwrap().parse().unwrap();
        answer["revision"].as_u64().unwrap()
    };
    assert_eq!(publish(&fabric, "first"), 1);
    back_up(&fabric, 0..1);
    let mut forgotten = publish(&fabric, "second");
    assert_eq!(forgotten, 2);
    for text in ["third", "fourth"] {
        let last_revision = revision(&fabric);
        fabric.stop(0);
        shell(&fabric, 0, &format!("{RESTORE}; rm -r $1.old"));
        // A skip counts quarters of a second.
        std::thread::sleep(std::time::Duration::from_millis(500));
        start(&mut fabric, 0..1);
        // It was there, so it is not absent.
        let said = fabric.run(&["dataset", "ls", &format!("obs@{forgotten}")]).stderr;
        assert!(String::from_utf8_lossy(&said).contains("a restore has passed it by"));
        let said = fabric.get(0, &format!("/d/obs/{forgotten}/a"));
        assert!(format!("{said:?}").contains("a restore has passed it by"), "{said:?}");
        let number = publish(&fabric, text);
        assert!(number > forgotten, "{number} follows {forgotten}");
        assert!(revision(&fabric) > last_revision);
        forgotten = publish(&fabric, &text.repeat(2));
        assert_eq!(forgotten, number + 1);
    }
}

#[test]
fn a_number_that_a_restore_has_skipped_is_not_said_to_be_retired() {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "1"]);
    fs::create_dir(fabric.path("tree")).unwrap();
    fs::write(fabric.path("tree/a"), "a").unwrap();
    back_up(&fabric, 0..1);
    fabric.stop(0);
    shell(&fabric, 0, RESTORE);
    start(&mut fabric, 0..1);
    assert!(fabric.run(&["dataset", "publish", "obs", "tree"]).status.success());
    let retire = |number: u64| fabric.run(&["dataset", "retire", &format!("obs@{number}")]);
    let real = fabric.json(&["dataset", "versions", "obs"])["versions"][0]["version"].take();
    let real = real.as_u64().unwrap();
    assert!(retire(real).status.success() && retire(real).status.success());
    for skipped in [1, 2, real - 1] {
        assert!(String::from_utf8_lossy(&retire(skipped).stderr).contains("passed that number by"));
    }
}
