//! Real files through real peers, while a site restarts.

#[path = "../../../crates/selvedge/tests/support/mod.rs"]
mod support;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use support::{Fabric, eventually, noise};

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
    for _ in 0..4 {
        fabric.json(&["publish", "maps", "source"]);
    }
    eventually("the first release's space", || {
        let space = fabric.json(&["space"]);
        space["pins"].as_array().unwrap().len() == 1 + 3
            && space["total"]["disk_bytes"].as_u64().unwrap() < 9_000_001
    });
    fabric.json(&["fetch", "maps", "newest"]);
    assert!(contents(&fabric.path("newest")) == contents(&source));
}
