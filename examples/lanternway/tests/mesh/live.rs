//! Real files through real peers, while a site restarts.

use crate::support;
use crate::support::{Fabric, eventually, noise};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let found = walkdir::WalkDir::new(folder).into_iter().map(Result::unwrap);
    let read = |path: &Path| (path.strip_prefix(folder).unwrap().into(), fs::read(path).unwrap());
    found.filter(|it| it.file_type().is_file()).map(|it| read(it.path())).collect()
}

#[test]
fn a_published_folder_comes_back_identical_while_a_site_restarts() {
    let mut fabric =
        Fabric::up(env!("CARGO_BIN_EXE_lanternway"), &["--peers", "6", "--sites", "3"]);
    let source = fabric.path("source");
    fs::create_dir_all(source.join("deep/er")).unwrap();
    let sizes = [("empty", 0), ("deep/er/large.bin", 9_000_001), ("naïve $(name).txt", 100)];
    let many = (0..250).map(|n| (format!("deep/{n}"), n * 37));
    for (path, bytes) in sizes.map(|(path, bytes)| (path.to_owned(), bytes)).into_iter().chain(many)
    {
        fs::write(source.join(path), noise(bytes)).unwrap();
    }
    fabric.json(&["setup", "4"]);
    let first = fabric.peer(0)["address"].as_str().unwrap().to_owned();
    assert_eq!(fabric.json(&["publish", "maps", "source", "--seed", &first])["files"], 253);

    let site = fabric.peer(0)["site"].clone();
    let (lost, others): (Vec<_>, Vec<_>) = (0..6).partition(|&n| fabric.peer(n)["site"] == site);
    let other = fabric.peer(others[0])["address"].as_str().unwrap().to_owned();
    lost.iter().for_each(|&peer| fabric.signal(peer, "KILL"));
    fabric.json(&["fetch", "maps", "while-down", "--seed", &other]);
    fabric.json(&["request", "maps", "harbour"]);
    lost.iter().for_each(|&peer| fabric.restart(peer));
    assert_eq!(fabric.json(&["relay", "harbour", "mirror"])["completed"][0], 1);

    assert!(contents(&fabric.path("while-down")) == contents(&source));
    assert!(contents(&fabric.path("mirror/maps/1")) == contents(&source));
    eventually("the audit", || fabric.json(&["audit", "maps"])["audited"] == 1);
    assert_eq!(fabric.json(&["audit", "maps"])["damaged"], serde_json::json!([]));

    fs::remove_file(source.join("deep/er/large.bin")).unwrap();
    for release in 2..6 {
        fs::write(source.join("release"), release.to_string()).unwrap();
        fabric.json(&["publish", "maps", "source", "--allow-shrink"]);
    }
    eventually("the first release's space", || {
        let space = fabric.json(&["space"]);
        space["pins"].as_array().unwrap().len() == 1 + 1
            && space["total"]["disk_bytes"].as_u64().unwrap() < 9_000_001
    });
    fabric.json(&["fetch", "maps", "newest"]);
    assert!(contents(&fabric.path("newest")) == contents(&source));
}

#[test]
fn a_seed_that_is_behind_does_not_call_the_mesh_new() {
    let mut fabric = Fabric::up(env!("CARGO_BIN_EXE_lanternway"), &["--peers", "3"]);
    eventually("every peer", || fabric.status(2).is_some_and(|it| it["peers_up"] == 3));
    fabric.stop(2);
    // As an earlier build's `setup` does it, so that only the view has the count.
    for kind in lanternway::roles::KINDS {
        fabric.json(&["declare", kind, "4"]);
    }
    fabric.restart_behind();
    let [setup, audit] = fabric.run_behind([&["setup", "8"], &["audit", "maps"]]);
    assert!(!setup.status.success() && audit.status.code() != Some(2), "{setup:?} {audit:?}");
    fabric.json(&["setup", "4"]);
}

#[test]
fn of_several_setups_at_once_only_one_counts() {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_lanternway"), &["--peers", "3"]);
    let seed = fabric.peer(0)["address"].as_str().unwrap();
    let writer = ["setup", "9", "--client", "fabric/fabric/write.toml", "--seed", seed];
    support::assert_refused(&mut fabric.command(&writer), "token");
    let counts = ["2", "3", "4", "5"];
    let setups = counts.map(|count| (count, fabric.command(&["setup", count]).spawn().unwrap()));
    let done = setups.map(|(count, mut setup)| setup.wait().unwrap().success().then_some(count));
    let done = Vec::from_iter(done.into_iter().flatten());
    assert_eq!(done.len(), 1, "{done:?}");
    let roles = fabric.json(&["roles"]);
    for kind in lanternway::roles::KINDS {
        let roles = roles["roles"].as_array().unwrap().iter();
        let count = roles.filter(|it| it["role"].as_str().unwrap().starts_with(kind)).count();
        assert_eq!(count.to_string(), done[0]);
    }
}

#[test]
fn a_relay_syncs_what_it_has_fetched() {
    if Command::new("strace").arg("true").output().map_or(true, |it| !it.status.success()) {
        return eprintln!("skipped, since it needs strace");
    }
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_lanternway"), &["--peers", "1"]);
    fs::create_dir_all(fabric.path("source/deep")).unwrap();
    fs::write(fabric.path("source/deep/file"), "data").unwrap();
    fabric.json(&["setup", "1"]);
    fabric.json(&["publish", "maps", "source"]);
    let relay = || {
        fabric.json(&["request", "maps", "harbour"]);
        let mut strace = Command::new("strace");
        strace.args(["-fy", "-e", "trace=fsync", fabric.program, "relay", "harbour", "mirror"]);
        let output = strace.args(["--dir", "fabric"]).current_dir(fabric.path("")).output();
        String::from_utf8(output.unwrap().stderr).unwrap()
    };
    // The second finds the folder, as after a relay that was killed before its last sync.
    let (first, second) = (relay(), relay());
    for path in ["/deep/file>", "/deep>", "/maps/1>", "/maps>", "/mirror>"] {
        assert!(first.contains(path), "{path}: {first}");
    }
    assert!(second.contains("/maps>"), "{second}");
}
