//! Copies that take the place of a running peer's folder, or of its files.

use crate::support::{Fabric, eventually};
use std::process::Command;

/// Runs `script` on the folder `$1` of a fabric's only peer, which no other holder can make good.
fn writes_outlast(script: &str) {
    let mut fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "1"]);
    let write = |value: &str| {
        std::fs::write(fabric.path("file"), value).unwrap();
        let call = ["call", "list/0", "append", &format!(r#"{{"value":{value}}}"#), "--key", value];
        eventually("a call", || fabric.run(&call).status.success());
        fabric.json(&["put", "file"])["hash"].take()
    };
    write("1");
    fabric.pause(0);
    let folder = fabric.peer(0)["dir"].as_str().unwrap();
    assert!(Command::new("sh").args(["-ec", script, "-", folder]).status().unwrap().success());
    fabric.signal(0, "CONT");
    let chunk = write("2");

    fabric.stop(0);
    fabric.restart(0);
    let read = ["call", "list/0", "read", r#"{"from":0}"#];
    eventually("a read", || fabric.run(&read).status.success());
    assert_eq!(fabric.json(&read)["result"]["values"], serde_json::json!([1, 2]));
    assert_eq!(fabric.run(&["get", chunk.as_str().unwrap()]).stdout, b"2");
}

#[test]
fn writes_go_to_a_copy_that_takes_the_folders_path() {
    writes_outlast("cp -a $1 $1.new; mv $1 $1.old; mv $1.new $1");
}

#[test]
fn writes_go_to_copies_that_take_the_files_paths() {
    writes_outlast("mkdir $1.old; mv $1/* $1.old; cp -a $1.old/* $1");
}
