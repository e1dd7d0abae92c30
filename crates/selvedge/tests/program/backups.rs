//! `backup`, `restore` and `take-over`, on real folders.

use crate::support::{Fabric, assert_refused, eventually};
use std::process::Command;

const SELVEDGE: &str = env!("CARGO_BIN_EXE_selvedge");
const APPEND: [&str; 4] = ["call", "list/0", "append", r#"{"value":1}"#];

/// Runs `script` for each of `peers`, with the program as `$0` and the peer's folder as `$1`.
pub fn shell(fabric: &Fabric, peers: impl IntoIterator<Item = usize>, script: &str) {
    for peer in peers {
        let folder = fabric.peer(peer)["dir"].as_str().unwrap();
        let done = Command::new("sh").args(["-ec", script, SELVEDGE, folder]).output().unwrap();
        assert!(done.status.success(), "{script}: {done:?}");
    }
}

fn restore_of(fabric: &Fabric, peer: usize, suffix: &str) -> Command {
    let folder = format!("{}.{suffix}", fabric.peer(peer)["dir"].as_str().unwrap());
    fabric.command(&["restore", "--dir", &folder])
}

fn said(command: &mut Command) -> String {
    let output = command.output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

fn await_ready(fabric: &Fabric, peers: impl IntoIterator<Item = usize>) {
    for peer in peers {
        eventually("readiness", || fabric.status(peer).is_some_and(|it| it["ready"] == true));
    }
}

fn seeds(fabric: &Fabric, peers: usize) -> String {
    Vec::from_iter((0..peers).map(|it| fabric.peer(it)["address"].as_str().unwrap())).join(",")
}

fn length(fabric: &Fabric, peers: usize) -> serde_json::Value {
    fabric.json(&["call", "list/0", "read", "--seed", &seeds(fabric, peers)])["result"]["length"]
        .take()
}

pub fn back_up(fabric: &Fabric, peers: std::ops::Range<usize>, suffix: &str) {
    fabric.json(&["backup"]);
    shell(fabric, peers, &format!("cp -a $1 $1.{suffix}"));
    fabric.json(&["backup", "--resume"]);
}

#[test]
fn only_a_copy_from_within_the_halt_is_restored_and_at_any_addresses() {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "3"]);
    shell(&fabric, 0..3, "cp -a $1 $1.before; cp -a $1 $1.early");
    fabric.json(&APPEND);
    await_ready(&fabric, 0..3);
    eventually("three copies", || said(&mut fabric.command(&["status"])).contains("healthy"));
    fabric.json(&["backup"]);
    let status = said(&mut fabric.command(&["status"]));
    assert!(status.contains("backup --resume") && !status.contains("healthy"), "{status}");
    assert!(said(&mut fabric.command(&["backup"])).contains("End that first"));
    shell(&fabric, 0..3, "cp -a $1 $1.whole; cp -a $1 $1.late; cp $1/BACKUP $1.early/");
    fabric.json(&["backup", "--resume"]);
    fabric.json(&APPEND);
    fabric.json(&["pin", "create", "later"]);
    (0..3).for_each(|peer| fabric.stop(peer));
    shell(&fabric, 0..3, "cp -a $1 $1.after; cp $1/views-* $1.late/");
    let causes = [
        ("before", "no backup"),
        ("early", "copied whole"),
        ("late", "copied whole"),
        ("after", "no backup"),
    ];
    for (peer, (suffix, cause)) in (0..3).flat_map(|peer| causes.map(|it| (peer, it))) {
        assert_refused(&mut restore_of(&fabric, peer, suffix), cause);
        shell(&fabric, [peer], &format!("! test -e $1.{suffix}/RESTORED"));
    }

    shell(&fabric, 0..3, "rm -r $1; mv $1.whole $1; $0 restore --dir $1");
    fabric.reword(|text| text.replace("127.0.0.1:", "127.77.2.1:"));
    (0..3).for_each(|peer| fabric.restart(peer));
    await_ready(&fabric, 0..3);
    assert_eq!(length(&fabric, 3), 1);
    // Marking it again would make it another history than that of a host which has yet to start.
    fabric.stop(0);
    let folder = fabric.peer(0)["dir"].as_str().unwrap();
    assert_refused(&mut fabric.command(&["restore", "--dir", folder]), "no backup");
}

#[test]
fn two_backups_with_no_restart_between_them_are_told_apart() {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "4"]);
    fabric.json(&APPEND);
    back_up(&fabric, 0..4, "first");
    fabric.json(&APPEND);
    back_up(&fabric, 0..4, "second");
    (0..4).for_each(|peer| fabric.stop(peer));
    let both = fabric.path("both").display().to_string();
    shell(&fabric, [0], &format!("mkdir {both}; cp -a $1.first $1.second {both}"));
    assert_refused(&mut fabric.command(&["restore", "--dir", &both]), "different backups");

    shell(&fabric, 0..3, "rm -r $1; mv $1.first $1; $0 restore --dir $1");
    shell(&fabric, [3], "rm -r $1; mv $1.second $1; $0 restore --dir $1");
    (0..4).for_each(|peer| fabric.restart(peer));
    eventually("the report", || {
        let status = said(&mut fabric.command(&["status", "--seed", &seeds(&fabric, 1)]));
        status.contains("restored in view") && status.contains("a restore of backup")
    });
    assert_eq!(fabric.status(3).unwrap()["admitted"], false);
    fabric.stop(3);
    shell(&fabric, [3], "rm -r $1; mv $1.first $1; $0 restore --dir $1");
    fabric.restart(3);
    await_ready(&fabric, 0..4);
    assert_eq!(length(&fabric, 4), 1);
}

#[test]
fn a_backup_names_a_peer_that_is_down_and_a_restart_during_the_halt_fails_it() {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "3"]);
    fabric.json(&["backup"]);
    fabric.signal(1, "KILL");
    fabric.await_end(1);
    fabric.restart(1);
    eventually("its start", || fabric.status(1).is_some());
    shell(&fabric, [1], "! test -e $1/BACKUP");
    assert!(said(&mut fabric.command(&["backup", "--resume"])).contains("Take another"));
    await_ready(&fabric, 0..3);

    fabric.stop(2);
    fabric.json(&APPEND);
    assert_eq!(fabric.json(&["backup"])["absent"], serde_json::json!(["peer-2"]));
    // A halted peer that is stopped leaves its folder as it has recorded it.
    (0..2).for_each(|peer| fabric.stop(peer));
    assert_refused(&mut fabric.command(&["restore", "--dir", "fabric"]), "no backup");
    shell(&fabric, [2], "rm -r $1");
    assert!(fabric.run(&["restore", "--dir", "fabric"]).status.success());
    // The empty folder's vote is needed, wherever it starts.
    fabric.reword(|text| text.replace("127.0.0.1:", "127.77.5.1:"));
    (0..3).for_each(|peer| fabric.restart(peer));
    await_ready(&fabric, 0..3);
    assert_eq!(length(&fabric, 3), 1);
}

#[test]
fn a_restore_reopens_nothing_and_says_what_to_repeat() {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "1"]);
    let status = |fabric: &Fabric, path: &str, token: &str| {
        let url = format!("http://{}{path}", fabric.peer(0)["http"].as_str().unwrap());
        let header = format!("Authorization: Bearer {token}");
        let shown = ["-so/dev/null", "-w%{http_code}", "--noproxy", "*"];
        said(Command::new("curl").args(shown).args(["-H", &header, &url]))
    };
    std::fs::create_dir(fabric.path("tree")).unwrap();
    for (name, text) in [("closed", "one"), ("retired", "one"), ("retired", "two")] {
        std::fs::write(fabric.path("tree/f"), text).unwrap();
        fabric.json(&["dataset", "publish", name, "tree", "--public"]);
    }
    let token = fabric.json(&["token", "create", "guest", "--read", "*"])["token"].take();
    back_up(&fabric, 0..1, "copy");
    fabric.json(&["dataset", "set", "closed", "--private"]);
    fabric.json(&["dataset", "retire", "retired@1"]);
    fabric.json(&["token", "revoke", "guest"]);
    fabric.stop(0);
    let advice = said(&mut restore_of(&fabric, 0, "copy"));
    let kinds = ["takedowns", "retired versions", "revoked", "public datasets", "named tokens"];
    assert!(kinds.iter().all(|it| advice.contains(it)), "{advice}");
    shell(&fabric, [0], "rm -r $1; mv $1.copy $1");
    fabric.restart(0);
    await_ready(&fabric, [0]);
    eventually("the list", || {
        said(&mut fabric.command(&["dataset", "list"])).contains("suspended")
    });
    for path in ["/d/closed/1/f", "/d/retired/1/f", "/d/retired/2/f"] {
        for token in ["none", token.as_str().unwrap()] {
            assert_eq!(status(&fabric, path, token), "401", "{path}");
        }
    }
    fabric.json(&["dataset", "set", "retired", "--public"]);
    assert_eq!(status(&fabric, "/d/retired/2/f", "none"), "200");
}

#[test]
fn a_fabric_at_new_addresses_waits_for_the_order_that_status_names_and_takes_it_once() {
    for peers in [1, 3] {
        let mut fabric = Fabric::up(SELVEDGE, &["--peers", &peers.to_string()]);
        fabric.json(&APPEND);
        (0..peers).for_each(|peer| fabric.signal(peer, "KILL"));
        (0..peers).for_each(|peer| fabric.await_end(peer));
        fabric.reword(|text| text.replace("127.0.0.1:", "127.77.3.1:"));
        (0..peers).for_each(|peer| fabric.restart(peer));
        let seed = seeds(&fabric, 1);
        let status = || said(&mut fabric.command(&["status", "--seed", &seed]));
        eventually("the advice", || {
            status().contains("peer-0: ") && status().contains("take-over")
        });
        (0..peers).for_each(|it| eventually("its start", || fabric.status(it).is_some()));

        let writer = fabric.path("fabric/fabric/write.toml");
        let mut forbidden = fabric.command(&["take-over", "--seed", &seed, "--client"]);
        assert_refused(forbidden.arg(writer), "admin");
        assert_eq!(fabric.json(&["take-over", "--seed", &seed])["absent"], serde_json::json!([]));
        await_ready(&fabric, 0..peers);
        assert_eq!(length(&fabric, peers), 1);
        assert!(
            said(&mut fabric.command(&["take-over", "--seed", &seed])).contains("has a majority")
        );
    }
}

#[test]
fn one_peer_moves_beside_a_dead_one_of_three() {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "3"]);
    fabric.json(&APPEND);
    fabric.signal(2, "KILL");
    fabric.json(&APPEND);
    fabric.stop(1);
    let old = fabric.peer(1)["address"].as_str().unwrap().to_owned();
    fabric.reword(|text| text.replace(&old, &old.replace("127.0.0.1", "127.77.4.1")));
    fabric.restart(1);
    eventually("the advice", || said(&mut fabric.command(&["status"])).contains("take-over"));
    assert_eq!(fabric.json(&["take-over"])["absent"], serde_json::json!(["peer-2"]));
    await_ready(&fabric, 0..2);
    assert_eq!(length(&fabric, 2), 2);
}

#[test]
fn an_archive_of_stopped_peers_opens_whole_through_a_take_over() {
    let mut fabric = Fabric::up(SELVEDGE, &["--peers", "3"]);
    fabric.json(&APPEND);
    (0..3).for_each(|peer| fabric.stop(peer));
    assert_refused(&mut fabric.command(&["restore", "--dir", "fabric"]), "--for-take-over");
    shell(&fabric, 0..3, "$0 restore --dir $1 --for-take-over");
    (0..3).for_each(|peer| fabric.restart(peer));
    eventually("the advice", || said(&mut fabric.command(&["status"])).contains("take-over"));
    assert!(fabric.json(&["take-over"])["view"].as_u64() > Some(1 << 20));
    await_ready(&fabric, 0..3);
    assert_eq!(length(&fabric, 3), 1);
}

#[test]
fn resume_names_a_peer_that_may_still_be_halted() {
    let fabric = Fabric::up(SELVEDGE, &["--peers", "3"]);
    fabric.json(&["backup"]);
    fabric.pause(2);
    let resumed = said(&mut fabric.command(&["backup", "--resume"]));
    fabric.signal(2, "CONT");
    assert!(resumed.contains("may still be halted: peer-2"), "{resumed}");
    eventually("its end", || {
        fabric.run(&["backup", "--resume"]);
        fabric.status(2).is_some_and(|it| it["halted"].is_null())
    });
    await_ready(&fabric, 0..3);
}

#[test]
fn a_backup_does_without_a_folder_that_cannot_record_it_but_not_without_two() {
    let fabric = Fabric::up(SELVEDGE, &["--peers", "3"]);
    shell(&fabric, [2], "mkdir $1/BACKUP");
    assert_eq!(fabric.json(&["backup"])["absent"], serde_json::json!(["peer-2"]));
    assert_eq!(fabric.json(&["backup", "--resume"])["resumed"], 3);
    eventually("health", || fabric.json(&["status"])["health"]["condition"] == "healthy");
    shell(&fabric, [1], "rm -f $1/BACKUP; mkdir $1/BACKUP");
    assert!(said(&mut fabric.command(&["backup"])).contains("there is no backup"));
}

#[test]
fn a_copy_that_was_cut_before_its_label_is_not_passed_over() {
    let fabric = Fabric::up(SELVEDGE, &["--peers", "3"]);
    back_up(&fabric, 0..2, "copy");
    let both = fabric.path("both").display().to_string();
    shell(&fabric, [0], &format!("mkdir {both}; mv $1.copy {both}/whole"));
    shell(&fabric, [1], &format!("rm $1.copy/OWNER; mv $1.copy {both}/cut"));
    for order in ["restore", "vacate"] {
        assert_refused(&mut fabric.command(&[order, "--dir", &both]), "not copied whole");
    }

    // Credentials are no peer's files, whatever their host is called.
    std::fs::remove_dir_all(fabric.path("both/cut")).unwrap();
    for peer in ["chunks-1-0", "roles-1", "expect-1", "views-20270110-0"] {
        std::fs::write(fabric.path(&format!("both/{peer}.toml")), "").unwrap();
    }
    assert!(fabric.command(&["vacate", "--dir", &both]).status().unwrap().success());
}
