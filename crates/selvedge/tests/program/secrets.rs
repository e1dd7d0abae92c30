//! A rotation revokes or fails, and no error shows a secret.

use crate::support::{Fabric, assert_refused, eventually};
use serde_json::json;
use std::{fs, path::Path, process::Command};

const PROGRAM: &str = env!("CARGO_BIN_EXE_selvedge");

fn selvedge(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(dir).args(line.split(' '));
    command
}

#[test]
fn a_rotation_is_shown_until_it_is_finished_and_a_second_one_fails_meanwhile() {
    let mut fabric = Fabric::up(PROGRAM, &["--peers", "2"]);
    let dir = fabric.path("fabric/fabric");
    let leaked = fabric.path("leaked.toml");
    fs::copy(dir.join("admin.toml"), &leaked).unwrap();
    let mut rotate = |line: &str, unfinished: &[&str]| {
        assert!(selvedge(&dir, line).output().unwrap().status.success());
        fabric.end();
        fabric.start(&[], &[]);
        let shown = || fabric.json(&["status"])["peers_with_old_tokens"] == json!(unfinished);
        eventually("the rotation's state", shown);
        let seed = fabric.peer(0)["address"].as_str().unwrap();
        let line = format!("status --client {} --seed {seed}", leaked.display());
        selvedge(&dir, &line).output().unwrap().status.success()
    };
    assert!(rotate("rotate --dir .", &["peer-0", "peer-1"]));
    assert_refused(&mut selvedge(&dir, "rotate --dir ."), "nothing was replaced");
    assert!(!rotate("rotate --dir . --finish", &[]));
}

#[test]
fn a_peer_that_is_not_asked_is_named_too_while_it_has_the_old_tokens() {
    let mut fabric = Fabric::up(PROGRAM, &["--peers", "3"]);
    let rotated = selvedge(&fabric.path("fabric/fabric"), "rotate --dir .").output().unwrap();
    assert!(rotated.status.success());
    fabric.end();
    fabric.start(&[], &[]);
    fabric.pause(2);
    let all = json!(["peer-0", "peer-1", "peer-2"]);
    eventually("all three", || fabric.json(&["status"])["peers_with_old_tokens"] == all);
}

#[test]
fn no_error_quotes_a_secret_file_that_is_damaged_or_misplaced() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    assert!(
        selvedge(dir, "init --dir f --host a,s,127.77.9.1:9").output().unwrap().status.success()
    );
    let authority = fs::read_to_string(dir.join("f/authority.toml")).unwrap();
    let token = authority.lines().find(|line| line.starts_with("admin_token")).unwrap();
    let secret = token.split('"').nth(1).unwrap();
    fs::write(dir.join("token.toml"), token).unwrap();
    fs::write(dir.join("fabric.json"), format!("{secret:?}")).unwrap();
    fs::write(dir.join("authority.toml"), format!("sole = {secret:?}\n{authority}")).unwrap();
    for (line, file) in [
        ("rotate --dir .", "authority.toml"),
        ("status --dir .", "fabric.json"),
        ("peer --config token.toml", "token.toml"),
    ] {
        let said = String::from_utf8(selvedge(dir, line).output().unwrap().stderr).unwrap();
        assert!(said.contains(file) && !said.contains(secret), "{line}: {said}");
    }
}
