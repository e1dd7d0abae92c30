//! The data folders that this program left under view rules 3 open whole.
//!
//! Four peers took three rounds of appends and four chunks of each kind. One was dead during the
//! second round, the drop of a pin and the takedowns, and came back. Two sentries then set timers
//! that repeat, and a second later all peers were stopped, or killed.

#[path = "../../../../crates/selvedge/tests/support/mod.rs"]
mod support;

use selvedge::Hash;
use serde_json::{Value, json};
use std::path::Path;
use support::eventually;
use support::sample::{Host, Sample};

const HOSTS: [Host; 4] = [
    ["a", "site-a", "127.78.3.1:17000"],
    ["b", "site-b", "127.78.3.2:17000"],
    ["c", "site-c", "127.78.3.3:17000"],
    ["d", "site-d", "127.78.3.4:17000"],
];

fn opens_whole(ending: &str, hosts: &'static [Host]) {
    let samples =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../crates/selvedge/tests/fixtures");
    let folder = |[host, ..]: &Host| samples.join(format!("rules-3/{ending}/{host}-0"));
    let folders = Vec::from_iter(hosts.iter().map(folder));
    let fabric = Sample::start(env!("CARGO_BIN_EXE_couriers"), hosts, &folders, &[]);
    for role in (0..4).map(|name| format!("list/{name}")) {
        fabric.json(&format!(r#"call {role} append {{"value":3}}"#));
        assert_eq!(fabric.values(&role), json!([0, 1, 2, 3]));
    }
    fabric.json(r#"call list/keyed append {"value":"keyed"} --key once"#);
    assert_eq!(fabric.values("list/keyed"), json!(["keyed"]));

    let pins = fabric.json("pin list")["pins"].take();
    assert_eq!((&pins[0]["name"], &pins[1]), (&json!("kept"), &Value::Null));
    let chunks = |kind| (0..4).map(move |number| format!("{kind} chunk {number}"));
    let read = |chunk: &str| format!("get --raw {}", Hash::of(chunk.as_bytes()));
    for chunk in ["permanent", "kept", "shared"].into_iter().flat_map(chunks) {
        assert_eq!(fabric.output(&read(&chunk)), chunk.as_bytes());
    }
    for chunk in chunks("banned") {
        let output = fabric.command(&read(&chunk)).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("taken down"), "{output:?}");
    }

    for sentry in 0..2 {
        let reported = || fabric.values(&format!("list/ticks-{sentry}"));
        eventually("a timer that goes on uncalled", || reported().get(15).is_some());
        let ticks = fabric.json(&format!("call sentry/{sentry} rest"))["result"].as_u64().unwrap();
        eventually("each tick once", || reported() == Value::from_iter(1..=ticks));
    }
}

#[test]
fn folders_that_were_stopped_in_order() {
    opens_whole("stopped", &HOSTS);
}

#[test]
fn folders_whose_peers_were_killed() {
    opens_whole("killed", &HOSTS);
}

/// A copied folder has no boot record, so killed holders would wait for the absent one.
#[test]
fn folders_that_were_stopped_in_order_with_one_peer_absent() {
    opens_whole("stopped", &HOSTS[..3]);
}
