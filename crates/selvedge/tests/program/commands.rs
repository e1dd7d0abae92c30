//! The commands for people, against real peers.

use crate::support;
use crate::support::{Fabric, eventually, noise};
use serde_json::json;
use std::fs;

const PROGRAM: &str = env!("CARGO_BIN_EXE_selvedge");

#[track_caller]
fn fails(fabric: &Fabric, arguments: &[&str], code: i32, cause: &str) {
    let output = fabric.run(arguments);
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(code) && error.contains(cause),
        "{}: {error}",
        output.status
    );
}

#[test]
fn files_and_roles_outlast_a_killed_owner() {
    let fabric = Fabric::up(PROGRAM, &[]);
    let files = [0, 1, 1 << 20, (20 << 20) + 1].map(|bytes| {
        fs::write(fabric.path("in"), noise(bytes)).unwrap();
        (fabric.json(&["put", "in"])["hash"].as_str().unwrap().to_owned(), bytes)
    });
    let append = ["call", "list/0", "append", r#"{"value": "a"}"#, "--key", "once"];
    let first = fabric.json(&append);
    let explained = fabric.json(&["explain", "list/0"]);
    assert_eq!(explained["generation"], first["generation"]);
    assert_eq!(
        fabric.json(&["roles", "--limit", "1"])["roles"][0]["generation"],
        first["generation"]
    );

    fabric.signal(fabric.find(&explained["owner"]), "KILL");
    assert_eq!(fabric.json(&append), first);
    let read = fabric.json(&["call", "list/0", "read"]);
    assert_eq!(read["result"], json!({ "length": 1, "values": ["a"] }));
    assert!(read["generation"].as_u64() > first["generation"].as_u64());
    for (hash, bytes) in &files {
        assert!(fabric.run(&["get", hash]).stdout == noise(*bytes));
        fabric.json(&["get", hash, "--output", "out"]);
        assert!(fs::read(fabric.path("out")).unwrap() == noise(*bytes));
    }
    let down = &fabric.json(&["peers", "--down"])["peers"][0];
    assert_eq!(
        (&down["id"], &down["notes"][0]),
        (&explained["owner"], &json!("its port refused connections"))
    );
    let status = fabric.json(&["status"]);
    assert_eq!((&status["peers_up"], &status["slots"]["without_quorum"]), (&json!(4), &json!(0)));
}

#[test]
fn mistakes_exit_with_2_and_refusals_with_1() {
    let fabric = Fabric::up(PROGRAM, &["--peers", "1"]);
    let absent = "0".repeat(64);
    fs::write(fabric.path("precious"), "kept").unwrap();
    fails(&fabric, &["get", &absent, "--output", "precious"], 1, "has no");
    assert_eq!(fs::read(fabric.path("precious")).unwrap(), b"kept");
    fails(&fabric, &["get", "xyz"], 2, "64 hexadecimal digits");
    fails(&fabric, &["put", "nothing"], 2, "can't read nothing");
    fails(&fabric, &["put", "."], 2, "folder");
    fails(&fabric, &["call", "list/0", "append", "{"], 2, "not JSON");
    fails(&fabric, &["call", "list/0", "append"], 2, "missing field `value`");
    fails(&fabric, &["call", "list/0", "pop"], 2, "append, read");
    fails(&fabric, &["call", "tree/0", "grow"], 2, "no peer runs");
    fabric.json(&["suspend", "list/a"]);
    fails(&fabric, &["call", "list/a", "read"], 1, "is suspended");
    fails(&fabric, &["declare", "tree", "3"], 2, "no peer runs");
    fails(&fabric, &["drain", "nobody"], 2, "nobody");
    fails(&fabric, &["declare-lost", "nobody"], 2, "--accept-data-loss");
    fails(&fabric, &["status", "--dir", "elsewhere"], 2, "elsewhere/fabric.json");
    let address = fabric.peer(0)["address"].as_str().unwrap();
    let reader = ["--client", "fabric/fabric/read.toml", "--seed", address];
    fails(&fabric, &[&["put", "precious"], &reader[..]].concat(), 2, "token");
    assert_eq!(fabric.json(&[&["status"], &reader[..]].concat())["redundant"], false);
    assert!(
        String::from_utf8(fabric.run(&["completions", "bash"]).stdout).unwrap().contains("explain")
    );
}

#[test]
fn a_removed_peer_hands_everything_over() {
    let fabric = Fabric::up(PROGRAM, &["--peers", "4", "--sites", "4"]);
    fabric.json(&["declare", "list", "20"]);
    eventually("the new roles", || fabric.json(&["roles"])["roles"][19]["generation"].is_u64());
    fabric.json(&["call", "list/19", "append", r#"{"value": 1}"#]);
    let owner = fabric.json(&["explain", "list/19"])["owner"].as_str().unwrap().to_owned();
    assert_eq!(fabric.json(&["drain", &owner, "--wait"])["state"], "drained");
    assert_eq!(fabric.json(&["remove", &owner, "--wait"])["state"], "removed");
    let removed = fabric.find(&owner.as_str().into());
    fabric.await_end(removed);
    let words = fabric.peer(removed)["command"].as_array().unwrap()[1..].iter();
    let words = words.flat_map(|word| word.as_str());
    let code = fabric.run(&words.collect::<Vec<_>>()).status.code().unwrap();
    let unit = include_str!("../../../../deploy/selvedge@.service");
    assert!(code == 3 && unit.contains("\nRestartPreventExitStatus=3\n"), "{code}");
    let other = if owner == "peer-0" { "peer-1" } else { "peer-0" };
    fails(&fabric, &["remove", other], 2, "fewer than three copies");
    assert_eq!(fabric.json(&["call", "list/19", "read"])["result"]["length"], 1);
}

#[test]
fn a_peer_stays_ready_while_calls_create_roles() {
    let fabric = Fabric::up(PROGRAM, &["--peers", "3"]);
    eventually("readiness", || fabric.status(0).unwrap()["ready"] == true);
    std::thread::scope(|scope| {
        let create =
            |n| fabric.json(&["call", &format!("list/new-{n}"), "append", r#"{"value":1}"#]);
        let calls = scope.spawn(move || (0..30).for_each(|n| _ = create(n)));
        while !calls.is_finished() {
            let status = fabric.status(0).unwrap();
            assert_eq!(status["ready"], status["majority"], "{status}");
        }
    });
}

#[test]
fn status_and_the_metrics_name_a_peer_that_is_down_and_peers_lists_builds_and_disks() {
    let fabric = Fabric::up(PROGRAM, &["--peers", "3", "--slots", "65536"]);
    let condition = || fabric.json(&["status"])["health"]["condition"].clone();
    let metrics = || fabric.get(0, "/metrics").unwrap();
    eventually("health", || condition() == "healthy");
    eventually("the metric", || metrics().contains("selvedge_fabric_healthy 1"));
    let peers = fabric.json(&["peers"])["peers"].clone();
    assert!(peers[0]["build"].as_str().unwrap().starts_with(env!("CARGO_PKG_VERSION")));
    assert_eq!(peers[0]["build"], peers[2]["build"]);
    let site = peers[0]["site"].as_str().unwrap().to_uppercase();
    assert_eq!(fabric.json(&["peers", "--site", &site])["peers"][0]["id"], peers[0]["id"]);
    assert!(peers[1]["disk"]["free_bytes"].as_u64() > Some(0));

    fabric.signal(2, "KILL");
    eventually("the verdict", || condition() == "degraded");
    let text = String::from_utf8(fabric.run(&["status"]).stdout).unwrap();
    assert!(text.contains("peer-2 is down: its port refused connections"), "{text}");
    let series = r#"selvedge_fabric_trouble_slots{peer="peer-2",cause="down"} 65536"#;
    eventually("the alert", || metrics().contains(series));
    assert!(metrics().contains("selvedge_fabric_healthy 0"));
}

#[test]
fn files_are_pinned_dropped_and_taken_down() {
    let fabric = Fabric::up(PROGRAM, &["--peers", "3"]);
    fs::write(fabric.path("file"), noise(2_500_000)).unwrap();
    assert_eq!(fabric.json(&["pin", "create", "first"])["id"], 1);
    assert_eq!(fabric.json(&["pin", "list"])["pins"][0]["name"], "first");
    let stored = fabric.json(&["put", "--pin", "first", "file"]);
    let on_disk = || fabric.json(&["space"])["total"]["disk_bytes"].as_u64().unwrap();
    assert!(on_disk() > 2 * 2_500_000);
    fabric.json(&["pin", "drop", "first"]);
    eventually("the space comes back", || on_disk() == 0);
    fails(&fabric, &["put", "--pin", "first", "file"], 2, "no live pin");

    assert_eq!(fabric.json(&["put", "file"]), stored);
    let hash = stored["hash"].as_str().unwrap();
    fails(&fabric, &["takedown", hash, "--for-good"], 2, "--name-only");
    assert_eq!(fabric.json(&["takedown", hash, "--for-good", "--name-only"])["chunks"], 1);
    assert_eq!(fabric.json(&["takedown", hash, "--for-good", "--erase-parts"])["chunks"], 4);
    eventually("the bytes are erased", || on_disk() < 100_000);
    fails(&fabric, &["get", hash], 1, "taken down");
    fails(&fabric, &["put", "file"], 1, "taken down");
}

#[test]
fn a_command_whose_output_is_lost_exits_with_1() {
    let fabric = Fabric::up(PROGRAM, &["--peers", "1"]);
    fs::write(fabric.path("in"), noise(3 << 20)).unwrap();
    let stored = fabric.json(&["put", "in"]);
    let hash = stored["hash"].as_str().unwrap();
    let closed = || std::io::pipe().unwrap().1;
    fs::create_dir(fabric.path("archive")).unwrap();
    fs::copy(fabric.path("fabric/fabric/peer-0/data/OWNER"), fabric.path("archive/OWNER")).unwrap();
    for arguments in [
        &["put", "in", "--json"][..],
        &["get", hash],
        &["get", &"0".repeat(64)],
        &["init", "--dir", "other", "--slots", "64", "--host", "a,one,127.0.0.1:1"],
        &["issue", "--dir", "other", "--host", "b"],
        &["rotate", "--dir", "other"],
        &["restore", "--dir", "archive", "--for-take-over"],
    ] {
        let status = fabric.command(arguments).stdout(closed()).stderr(closed()).status();
        assert_eq!(status.unwrap().code(), Some(1), "{arguments:?}");
    }
}

#[test]
fn a_peer_exits_with_3_when_it_is_removed_and_its_site_is_no_longer_counted() {
    let fabric = Fabric::up(PROGRAM, &["--peers", "4", "--sites", "4"]);
    fabric.stop(3);
    let words = fabric.peer(3)["command"].as_array().unwrap()[1..].iter();
    let words: Vec<_> = words.flat_map(|word| word.as_str()).collect();
    let mut peer = fabric.command(&words).stderr(std::process::Stdio::null()).spawn().unwrap();
    eventually("its return", || fabric.status(3).is_some_and(|it| it["ready"] == true));
    fabric.json(&["remove", "peer-3", "--wait"]);
    eventually("its end", || peer.try_wait().unwrap().is_some());
    assert_eq!(peer.wait().unwrap().code(), Some(3));
    eventually("three sites", || fabric.json(&["status"])["sites"] == 3);
}

#[test]
fn the_removal_of_a_dead_peer_says_why_it_waits_until_the_peer_is_declared_lost() {
    let fabric = Fabric::up(PROGRAM, &["--peers", "7", "--sites", "7"]);
    fabric.stop(6);
    fabric.json(&["drain", "peer-6", "--wait"]);
    (4..6).for_each(|peer| fabric.stop(peer));
    let output = fabric.command(&["remove", "peer-6"]).output().unwrap();
    let why = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && why.contains("may have the only copy"), "{why}");
    assert_eq!(output.stdout, b"peer-6: leaving\n");
    fabric.json(&["declare-lost", "peer-6", "--accept-data-loss"]);
    assert_eq!(fabric.json(&["remove", "peer-6", "--wait"])["state"], "removed");
}

#[test]
fn a_terminated_get_leaves_no_draft() {
    let fabric = Fabric::up(PROGRAM, &["--peers", "1"]);
    fs::File::create(fabric.path("in")).unwrap().set_len(256 << 20).unwrap();
    let stored = fabric.json(&["put", "in"]);
    fs::create_dir(fabric.path("out")).unwrap();
    let names = || {
        Vec::from_iter(fs::read_dir(fabric.path("out")).unwrap().map(|it| it.unwrap().file_name()))
    };
    let get = ["get", stored["hash"].as_str().unwrap(), "--output", "out/file"];
    for (signal, handling) in [("TERM", "default"), ("HUP", "default"), ("HUP", "ignore")] {
        let (get, mut env) = (fabric.command(&get), std::process::Command::new("env"));
        env.arg(format!("--{handling}-signal={signal}")).arg(PROGRAM).args(get.get_args());
        env.envs(get.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let _absent = fs::remove_file(fabric.path("out/file"));
        let mut get = env.current_dir(fabric.path("")).spawn().unwrap();
        eventually("the draft", || !names().is_empty());
        support::signal(get.id().into(), signal);
        assert!(get.wait().unwrap().success() || handling == "default");
        assert!(names().iter().all(|name| name == "file"), "{signal}: {:?}", names());
    }
}

#[test]
fn a_reader_is_told_that_it_may_not_resume_a_role() {
    let fabric = Fabric::up(PROGRAM, &["--peers", "1"]);
    fabric.json(&["call", "list/0", "$suspend"]);
    let address = &fabric.peer(0)["address"];
    let reader = ["--client", "fabric/fabric/read.toml", "--seed", address.as_str().unwrap()];
    support::assert_refused(fabric.command(&["call", "list/0", "$resume"]).args(reader), "token");
}

#[test]
fn a_name_is_not_looked_up_in_the_old_view_of_a_seed() {
    let mut fabric = Fabric::up(PROGRAM, &["--peers", "3"]);
    eventually("every peer", || fabric.status(2).is_some_and(|it| it["peers_up"] == 3));
    fabric.json(&["pin", "create", "release"]);
    eventually("the pin", || fabric.get(2, "/v1/pins").is_some_and(|it| it.contains("release")));
    fabric.stop(2);
    for [action, name] in [["drop", "release"], ["create", "release"], ["create", "new"]] {
        fabric.json(&["pin", action, name]);
    }
    fabric.restart_behind();
    let commands = [&["pin", "drop", "release"][..], &["put", "/dev/null", "--pin", "new"]];
    let [dropped, put] = fabric.run_behind(commands).map(|it| it.status.code().unwrap());
    // On a busy machine either may run out of time, and then says so with 1.
    assert_ne!(put, 2);
    assert!(dropped == 1 || fabric.json(&["pin", "create", "release"])["id"] == 4);
}

#[test]
fn pins_are_not_listed_from_an_old_view() {
    let mut fabric = Fabric::up(PROGRAM, &["--peers", "3"]);
    eventually("every peer", || fabric.status(2).is_some_and(|it| it["peers_up"] == 3));
    fabric.stop(2);
    fabric.json(&["pin", "create", "release"]);
    fabric.restart_behind();
    let answers = ["/v1/pins", "/v1/space"].map(|path| fabric.get(2, path).unwrap());
    let outputs = fabric.run_behind([&["pin", "list"], &["space"]]);
    let mut old = Vec::from_iter(answers.into_iter().filter(|it| !it.contains("\"error\"")));
    let listed = outputs.into_iter().filter(|it| it.status.code() != Some(1));
    old.extend(listed.map(|it| String::from_utf8(it.stdout).unwrap()));
    old.retain(|it| !it.contains("release"));
    assert!(old.is_empty(), "{old:#?}");
}

#[test]
fn no_peer_site_or_kind_is_denied_from_a_view_that_is_not_confirmed() {
    let mut fabric = Fabric::up(PROGRAM, &["--peers", "3"]);
    eventually("every peer", || fabric.status(2).is_some_and(|it| it["peers_up"] == 3));
    let commands = [
        &["status", "new"][..],
        &["peers", "--site", "new"],
        &["roles", "--owner", "new"],
        &["roles", "new"],
        &["declare-lost", "new", "--accept-data-loss"],
    ];
    commands.iter().for_each(|command| fails(&fabric, command, 2, "new"));
    fabric.stop(2);
    fabric.restart_behind();
    let seed = ["--seed", fabric.peer(2)["address"].as_str().unwrap()];
    let children = commands.map(|it| fabric.command(it).args(seed).spawn().unwrap());
    let codes = children.map(|mut child| child.wait().unwrap().code().unwrap());
    (0..2).for_each(|peer| fabric.signal(peer, "CONT"));
    assert_eq!(codes, [1; 5]);
}

#[test]
fn get_writes_through_a_descriptor_and_leaves_its_file_in_place() {
    let fabric = Fabric::up(PROGRAM, &["--peers", "1"]);
    fs::write(fabric.path("in"), "got ").unwrap();
    let stored = fabric.json(&["put", "in"]);
    let get = format!("'{PROGRAM}' get {} --dir fabric -o", stored["hash"].as_str().unwrap());
    let script = format!(
        "{{ printf 'first '; {get} /dev/stdout; printf 'between '; }} > log
        {get} /dev/stdout >> log; {get} /dev/stderr 2>> log; {get} /dev/fd/3 3>> log"
    );
    let mut shell = std::process::Command::new("sh");
    assert!(shell.args(["-ec", &script]).current_dir(fabric.path("")).status().unwrap().success());
    assert_eq!(fs::read_to_string(fabric.path("log")).unwrap(), "first got between got got got ");
}
