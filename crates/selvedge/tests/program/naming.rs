//! Which fabric a command acts on, and what it says of a call that it could not make.

use crate::support::{Fabric, assert_refused};

const PROGRAM: &str = env!("CARGO_BIN_EXE_selvedge");

#[test]
fn a_fabric_that_a_flag_names_beats_one_that_the_environment_names() {
    let [real, scratch] = [(); 2].map(|()| Fabric::up(PROGRAM, &["--peers", "1"]));
    let command = |words: &[&str]| {
        let mut command = scratch.command(words);
        command.env("SELVEDGE_CLIENT", real.path("fabric/fabric/admin.toml"));
        command.env("SELVEDGE_SEEDS", real.peer(0)["address"].as_str().unwrap());
        command
    };
    let append = ["call", "list/0", "append", r#"{"value":1}"#, "--dir", "fabric"];
    assert!(command(&append).output().unwrap().status.success());
    let values = |it: &Fabric| it.json(&["call", "list/0", "read"])["result"]["values"].to_string();
    assert_eq!([&real, &scratch].map(values), ["[]", "[1]"]);
    assert_refused(&mut command(&["status"]), "two fabrics are named");
}

#[test]
fn a_call_with_a_key_is_never_said_not_to_have_run() {
    let fabric = Fabric::up(PROGRAM, &["--peers", "3"]);
    let append = ["call", "list/0", "append", r#"{"value":1}"#, "--key", "k"];
    assert!(fabric.run(&append).status.success());
    [1, 2].into_iter().for_each(|peer| fabric.stop(peer));
    crate::support::eventually("a minority", || fabric.status(0).unwrap()["majority"] == false);
    let said = String::from_utf8(fabric.run(&append).stderr).unwrap();
    assert!(said.contains("an earlier call with this key may have run"), "{said}");
}
