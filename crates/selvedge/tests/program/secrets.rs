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

#[test]
fn a_rotation_is_not_finished_before_the_peers_have_the_key_and_ends_no_named_tokens_file() {
    let mut fabric = Fabric::up(PROGRAM, &["--peers", "2"]);
    let (dir, file) = (fabric.path("fabric/fabric"), fabric.path("own.toml").display().to_string());
    fabric.json(&["token", "create", "own", "--write=list/*", "--out", &file]);
    let run = |line: &str| selvedge(&dir, line).output().unwrap();
    for _ in 0..3 {
        assert!(run("rotate --dir .").status.success());
        let early = String::from_utf8(run("rotate --dir . --finish").stderr).unwrap();
        assert!(early.contains("lack the new key, among them peer-0, peer-1"), "{early}");
        fabric.end();
        assert_eq!(run("rotate --dir . --finish").status.code(), Some(1), "nobody answers");
        fabric.start(&[], &[]);
        assert!(run("rotate --dir . --finish").status.success());
        fabric.end();
        fabric.start(&[], &[]);
    }
    let seed = fabric.peer(0)["address"].as_str().unwrap();
    let called = run(&format!("call list/0 read --client {file} --seed {seed}"));
    assert!(called.status.success(), "{called:?}");
}

#[test]
fn credentials_keep_their_planned_site_and_the_limits_that_were_issued_at_once() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let succeeds = |line: &str| assert!(selvedge(dir, line).output().unwrap().status.success());
    succeeds("init --dir f --host a,oslo,127.77.9.2:9 --host b,cork,127.77.9.3:9");
    std::thread::scope(|threads| {
        for n in 0..12 {
            threads.spawn(move || succeeds(&format!("issue --dir f --host v{n} --site s{n}")));
        }
    });
    for (host, site) in
        (0..12).map(|n| (format!("v{n}"), format!("s{n}"))).chain([("a".into(), "oslo".into())])
    {
        succeeds(&format!("issue --dir f --host {host}"));
        let file = format!("f/hosts/{host}/credentials/{host}-0.toml");
        let line = format!("peer --credentials {file} --dir data --site olso --rehearse");
        assert_refused(&mut selvedge(dir, &line), &format!("site as {site:?}"));
    }
}

#[test]
fn a_bad_value_in_a_peers_file_is_hidden_but_its_cause_is_not() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("own.toml"), r#"size = 'a " secret'"#).unwrap();
    let cause = r#"line 1: "…" is not a size such as "500GB""#;
    assert_refused(&mut selvedge(folder.path(), "peer --config own.toml"), cause);
}
