//! `selvedge dataset`, on live peers.

use crate::support::{Fabric, assert_refused, eventually, noise};
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// Each path's kind, executable bit, time and bytes.
fn contents(folder: &Path) -> BTreeMap<PathBuf, (u32, SystemTime, Vec<u8>)> {
    let mut all = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let (name, about) = (PathBuf::from(entry.file_name()), entry.metadata().unwrap());
        let bytes = if about.is_dir() {
            all.extend(contents(&entry.path()).into_iter().map(|(at, it)| (name.join(at), it)));
            Vec::new()
        } else if about.is_symlink() {
            fs::read_link(entry.path()).unwrap().into_os_string().into_vec()
        } else {
            fs::read(entry.path()).unwrap()
        };
        all.insert(name, (about.mode() & 0o170_100, about.modified().unwrap(), bytes));
    }
    all
}

/// A fabric with `obs@1`, from the folder `tree`.
fn with_a_dataset() -> Fabric {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "4"]);
    let tree = fabric.path("tree");
    ["many", "deep/empty"].iter().for_each(|it| fs::create_dir_all(tree.join(it)).unwrap());
    (0..1500).for_each(|it| fs::write(tree.join(format!("many/{it}")), noise(it * 3)).unwrap());
    fs::write(tree.join("deep/large"), noise(8 << 20)).unwrap();
    fs::write(tree.join(OsStr::from_bytes(b"caf\xe9 @1\n%2F")), "odd").unwrap();
    fs::set_permissions(tree.join("many/7"), fs::Permissions::from_mode(0o755)).unwrap();
    symlink("../nowhere", tree.join("link")).unwrap();
    assert_eq!(fabric.run(&["dataset", "publish", "obs", "tree"]).stdout, b"obs@1\n");
    fabric
}

fn fetch(fabric: &Fabric, address: &str, to: &str) -> PathBuf {
    fabric.json(&["dataset", "fetch", address, to]);
    fabric.path(to)
}

#[test]
fn a_version_stores_only_its_change_and_outlasts_the_one_that_it_builds_on() {
    let fabric = with_a_dataset();
    let (tree, first) = (fabric.path("tree"), contents(&fabric.path("tree")));
    let mut large = noise(8 << 20);
    large.splice(3_000_000..3_000_000, *b"a few more bytes");
    fs::write(tree.join("deep/large"), large).unwrap();
    fs::rename(tree.join("many"), tree.join("renamed")).unwrap();
    let second = fabric.json(&["dataset", "publish", "obs", "tree"]);
    assert!(second["added_bytes"].as_u64().unwrap() < 1_000_000, "{second}");
    assert!(contents(&fetch(&fabric, "obs@1", "copy")) == first);
    assert!(contents(&fetch(&fabric, "obs", "copy")) == contents(&tree));

    let has_first_pin = || fabric.json(&["space"]).to_string().contains("datasets-1");
    assert!(has_first_pin());
    fabric.json(&["dataset", "retire", "obs@1"]);
    fabric.json(&["dataset", "free"]);
    eventually("the first pin's end", || !has_first_pin());
    fabric.signal(3, "KILL");
    assert!(contents(&fetch(&fabric, "obs", "fresh")) == contents(&tree));
    assert!(!fabric.run(&["dataset", "ls", "obs@1"]).status.success());
}

#[test]
fn a_fetch_follows_no_link_and_removes_the_users_files_only_if_told_to() {
    let fabric = with_a_dataset();
    ["copy", "outside"].iter().for_each(|it| fs::create_dir(fabric.path(it)).unwrap());
    symlink("../outside", fabric.path("copy/deep")).unwrap();
    fs::write(fabric.path("copy/notes"), "mine").unwrap();
    assert_refused(&mut fabric.command(&["dataset", "fetch", "obs", "copy"]), "the link copy/deep");
    fs::remove_file(fabric.path("copy/deep")).unwrap();
    assert!(fetch(&fabric, "obs", "copy").join("notes").exists());
    fs::remove_dir_all(fabric.path("copy/deep")).unwrap();
    symlink("../outside", fabric.path("copy/deep")).unwrap();
    fabric.json(&["dataset", "fetch", "obs", "copy", "--delete"]);
    assert!(contents(&fabric.path("outside")).is_empty());
    assert!(contents(&fabric.path("copy")) == contents(&fabric.path("tree")));
}

#[test]
fn two_publishers_both_get_a_version_and_a_refused_one_gets_none() {
    let fabric = with_a_dataset();
    let publish = || fabric.command(&["dataset", "publish", "obs", "tree", "--keep", "2"]);
    let start = |folder: &str| {
        fs::create_dir(fabric.path(folder)).unwrap();
        fs::write(fabric.path(folder).join("name"), folder).unwrap();
        fabric
            .command(&["dataset", "publish", "obs", folder, "--keep=2", "--allow-shrink"])
            .spawn()
            .unwrap()
    };
    for mut publisher in ["one", "other"].map(start) {
        assert!(publisher.wait().unwrap().success());
    }
    let over = publish().args(["--quota", "1MB"]).output().unwrap();
    assert!(!over.status.success() && String::from_utf8_lossy(&over.stderr).contains("quota"));
    let _socket = std::os::unix::net::UnixListener::bind(fabric.path("tree/socket")).unwrap();
    assert_refused(&mut publish(), "only files, folders and symbolic links");
    let kept = fabric.json(&["dataset", "versions", "obs"]);
    let kept = kept["versions"].as_array().unwrap().iter().map(|it| it["version"].as_u64());
    assert_eq!(Vec::from_iter(kept), [Some(2), Some(3)]);
}

#[test]
fn no_slip_of_an_operator_destroys_a_dataset_or_publishes_the_fabric() {
    let fabric = with_a_dataset();
    let pin = fabric.json(&["pin", "list"])["pins"][0].take();
    let (id, catalog) = (pin["id"].to_string(), pin["role"].as_str().unwrap());
    assert_refused(&mut fabric.command(&["pin", "drop", &id]), "dataset free");
    for role in [catalog, "token-directory/0", "dataset-mirror/obs"] {
        assert_refused(&mut fabric.command(&["delete-role", role]), role);
    }
    fs::create_dir(fabric.path("bare")).unwrap();
    fs::write(fabric.path("bare/.not_mounted"), "").unwrap();
    let publish = |folder| fabric.command(&["dataset", "publish", "obs", folder, "--keep=1"]);
    let stray = publish("bare").output().unwrap();
    assert!(
        !stray.status.success()
            && String::from_utf8_lossy(&stray.stderr).contains("--allow-shrink")
    );
    assert_refused(&mut publish("."), "only your data");
    assert_refused(&mut fabric.command(&["dataset", "commit", "obs", "--put=a=1=no/a=bare"]), "./");
    fabric.json(&["token", "create", "t", "--read=obs", "--out=tree/deep/t.toml"]);
    assert_refused(&mut publish("tree"), "t.toml: it has a fabric's credentials");
    fs::rename(fabric.path("tree/deep/t.toml"), fabric.path("tree/deep/t")).unwrap();
    assert_refused(&mut publish("tree"), "deep/t: it has a fabric's credentials");
    let mut put = fabric.command(&["dataset", "commit", "obs", "--put=a=tree/deep/t"]);
    assert_refused(&mut put, "it has a fabric's credentials");
    fabric.json(&["dataset", "fetch", "obs@1", "copy"]);
    fabric.json(&["pin", "drop", &id, "--for-good"]);
}
