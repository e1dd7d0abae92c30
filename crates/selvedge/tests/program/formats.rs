//! Whole data folders of each released format still open, with their views, roles and chunks.

use crate::support::sample::{Host, Sample};
use crate::support::{eventually, noise};
use selvedge::Hash;
use selvedge::client::{Client, ClientCredentials, Options};
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};

/// Each folder of samples, from `crates/`, with a hash of its files. A line here never changes.
const FROZEN: [(&str, &str); 7] = [
    (
        "core/dataset/tests/fixtures/format-1",
        "89b2d5b4f3849edaed309b643bbef369d99512c10bdbf3d5015dde7bdffa56b8",
    ),
    (
        "selvedge/tests/fixtures/format-1",
        "c22cb7ee5ba2f443d78d10ad4a190dfdcebebb3330bebd9a90c9032ee3b47eed",
    ),
    (
        "core/store/tests/fixtures/format-1",
        "4c0693b80b633be8b3aeea26bc1b893225dfed09872e96580c9b3efa438b5fd0",
    ),
    (
        "selvedge/tests/fixtures/rules-2",
        "59fb89477e9c1f9f74aa11ea79f97ef06fd9794f2d4b885aba5b0460949bfc54",
    ),
    // `checks/outside/couriers/tests` opens these, since that program has their roles.
    (
        "selvedge/tests/fixtures/rules-3",
        "a5b462cd804730697d6cc6542f07d6536f0bea95499e37d2749e0d20f725ec6b",
    ),
    (
        "selvedge/tests/fixtures/rules-4",
        "9db9b3dc482545d4552a7024c8ca6d324d7483d07fd294ba51f6b14f607bfc3d",
    ),
    (
        "selvedge/tests/fixtures/rules-5",
        "c6c244dc8b96ff646c9c2381029e615d2e9e6f47262c013ae8f168ef41f15985",
    ),
];

const LONE: [Host; 1] = [["a", "one", "127.78.0.1:17000"]];

const SURVIVORS: [Host; 3] = [
    ["a", "oslo", "127.78.1.1:17000"],
    ["b", "Oslo", "127.78.1.2:17000"],
    ["c", "bergen", "127.78.1.3:17000"],
];

const PUBLISHERS: [Host; 4] = [
    ["a", "site-a", "127.78.2.1:17000"],
    ["b", "site-b", "127.78.2.2:17000"],
    ["c", "site-c", "127.78.2.3:17000"],
    ["d", "site-d", "127.78.2.4:17000"],
];

const ARCHIVISTS: [Host; 3] = [
    ["a", "site-a", "127.78.4.1:17000"],
    ["b", "site-b", "127.78.4.2:17000"],
    ["c", "site-c", "127.78.4.3:17000"],
];

const RESTORERS: [Host; 3] = [
    ["a", "site-a", "127.78.5.1:17000"],
    ["b", "site-b", "127.78.5.2:17000"],
    ["c", "site-c", "127.78.5.3:17000"],
];

const CHUNK_SIZES: [usize; 3] = [1, 100, 5000];

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn start(hosts: &'static [Host], folders: &[PathBuf]) -> Sample {
    Sample::start(env!("CARGO_BIN_EXE_selvedge"), hosts, folders, &[])
}

/// A hash of the names and bytes of everything in or below `path`.
fn digest(path: &Path) -> Hash {
    let Ok(entries) = fs::read_dir(path) else { return Hash::of(&fs::read(path).unwrap()) };
    let mut lines: Vec<_> = (entries.map(Result::unwrap))
        .map(|entry| format!("{} {}\n", entry.file_name().display(), digest(&entry.path())))
        .collect();
    lines.sort();
    Hash::of(lines.concat().as_bytes())
}

#[test]
fn the_samples_are_as_they_were_released() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let found = FROZEN.map(|(folder, _)| digest(&crates.join(folder)).to_string());
    assert_eq!(found, FROZEN.map(|(_, digest)| digest), "a released format's samples never change");
}

#[test]
fn every_sample_opens_whole_and_takes_new_writes() {
    for folder in ["killed", "stopped"] {
        let lone = start(&LONE, &[fixtures().join("format-1").join(folder)]);
        assert_eq!(lone.json("roles")["total"], 6);
        for bytes in CHUNK_SIZES.map(noise) {
            assert!(lone.output(&format!("get --raw {}", Hash::of(&bytes))) == bytes);
        }
        let file = lone.json("call list/files read")["result"]["values"][0].take();
        assert!(lone.output(&format!("get {}", file.as_str().unwrap())) == noise(5000));

        let repeated = lone.json(r#"call list/0 append {"value":"keyed"} --key once"#);
        let added = lone.json(r#"call list/0 append {"value":"new"}"#);
        assert!(added["generation"].as_u64() > repeated["generation"].as_u64());
        assert_eq!(lone.values("list/0"), json!(["keyed", [1, 2], "new"]));
    }
}

/// Five peers took five rounds of writes. Between them c was killed, b stopped, e declared lost and
/// d removed, so the 21 views have moves in them. In the end a was stopped, and b and c killed.
/// Each stored change has the digest of the view that it makes, which a start checks.
#[test]
fn a_fabric_with_a_history_opens_whole_and_takes_new_writes() {
    let folders = SURVIVORS.map(|[host, ..]| fixtures().join(format!("format-1/fabric/{host}-0")));
    let fabric = start(&SURVIVORS, &folders);
    let roster = String::from_utf8(fabric.output("peers")).unwrap();
    assert!(roster.contains("declared lost") && !roster.contains("d-0"), "{roster}");
    assert_eq!(fabric.json("roles")["total"], 6);
    for role in (0..6).map(|name| format!("list/{name}")) {
        fabric.json(&format!(r#"call {role} append {{"value":5}}"#));
        assert_eq!(fabric.values(&role), json!([0, 1, 2, 3, 4, 5]));
    }
    let files = fabric.values("list/files");
    for round in 0..5 {
        let file = fabric.output(&format!("get {}", files[round].as_str().unwrap()));
        assert_eq!(file, format!("chunk {round}").as_bytes());
    }
    fabric.json(r#"call list/keyed append {"value":"keyed"} --key once"#);
    assert_eq!(fabric.values("list/keyed"), json!(["keyed"]));
}

/// Five peers stored eight chunks of each kind below. Then e was killed and declared lost, and d was
/// killed. So d missed the drop of a pin and 1,116 takedowns, of which the views list the last 1,024:
/// the late chunks' and not the early ones'. In the end a was stopped, and b and c killed.
#[test]
fn a_fabric_with_drops_and_forgotten_takedowns_opens_whole() {
    let folders = PUBLISHERS.map(|[host, ..]| fixtures().join(format!("rules-2/{host}-0")));
    let fabric = start(&PUBLISHERS, &folders);
    let roster = String::from_utf8(fabric.output("peers")).unwrap();
    assert!(roster.contains("declared lost"), "{roster}");
    for role in (0..6).map(|name| format!("list/{name}")) {
        fabric.json(&format!(r#"call {role} append {{"value":3}}"#));
        assert_eq!(fabric.values(&role), json!([0, 1, 2, 3]));
    }
    fabric.json(r#"call list/keyed append {"value":"keyed"} --key once"#);
    assert_eq!(fabric.values("list/keyed"), json!(["keyed"]));

    let pins = fabric.json("pin list")["pins"].take();
    assert_eq!((&pins[0]["name"], &pins[1]), (&json!("kept"), &Value::Null));
    // Exactly two ids have been used. The next one may skip, since the peers have restarted.
    fabric.json("pin drop 2");
    let unused = fabric.command("pin drop 3").output().unwrap();
    assert!(String::from_utf8_lossy(&unused.stderr).contains("no pin 3"), "{unused:?}");
    let id = fabric.json("pin create dropped")["id"].as_u64();
    assert!(id >= Some(3), "an id is never used again");

    let chunks = |kind| (0..8).map(move |number| format!("{kind} chunk {number}"));
    let read = |chunk: &str| format!("get --raw {}", Hash::of(chunk.as_bytes()));
    for chunk in ["permanent", "kept", "shared"].into_iter().flat_map(chunks) {
        assert_eq!(fabric.output(&read(&chunk)), chunk.as_bytes());
    }
    for chunk in ["early", "late"].into_iter().flat_map(chunks) {
        let output = fabric.command(&read(&chunk)).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("taken down"), "{output:?}");
    }
    eventually("a view that lists the forgotten takedowns again", || {
        let views = fs::read_dir(fabric.home.path().join("d")).unwrap().map(Result::unwrap);
        let views = views.filter(|file| file.file_name().to_string_lossy().starts_with("views-"));
        let bytes: Vec<u8> = views.flat_map(|file| fs::read(file.path())).flatten().collect();
        chunks("early").all(|chunk| bytes.windows(32).any(|it| it == Hash::of(chunk.as_bytes()).0))
    });
    eventually("the erasure of what d had missed", || {
        let files = fs::read_dir(fabric.home.path().join("d")).unwrap().map(Result::unwrap);
        // A file that compaction has just removed may have a successor that was not listed.
        files.map(|file| fs::read(file.path())).all(|bytes| {
            let text = bytes.map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
            text.is_ok_and(|text| !text.contains("early chunk") && !text.contains("late chunk"))
        })
    });
}

/// Three peers stored 1,200 chunks with so little memory that each wrote an index of most of them.
/// After a restart they took three calls and two datasets, and retired a version. In the end a was
/// stopped, and b and c killed.
#[tokio::test]
async fn a_fabric_with_stored_indexes_and_datasets_opens_whole() {
    let folders = ARCHIVISTS.map(|[host, ..]| fixtures().join(format!("rules-4/{host}-0")));
    let fabric = start(&ARCHIVISTS, &folders);
    fabric.json(r#"call list/3 append {"value":3} --key k3"#);
    fabric.json(r#"call list/3 append {"value":4}"#);
    assert_eq!(fabric.values("list/3"), json!([1, 2, 3, 4]));

    let listed = fabric.json("dataset list")["datasets"].take();
    let fields = ["name", "version", "kept_versions", "public", "quota_bytes"];
    assert_eq!(
        json!([0, 1].map(|at| fields.map(|field| &listed[at][field]))),
        json!([["obs", 3, 2, true, null], ["private", 1, 1, false, 10_000_000]])
    );
    let home = fabric.home.path();
    let fetch = |name: &str, version: u32| {
        fabric.output(&format!("dataset fetch {name} {name}"));
        let read = |path| fs::read_to_string(home.join(name).join(path)).unwrap();
        assert_eq!(read("own"), format!("version {version} ").repeat(20));
        assert_eq!(["deep/shared", "link"].map(read), [&*"shared ".repeat(100); 2]);
    };
    fetch("obs@2", 2);
    fetch("obs@3", 3);
    fetch("private@1", 3);
    fabric.output("dataset publish obs obs@2");
    fetch("obs@4", 2);

    let credentials = ClientCredentials::load(home.join("f/read.toml")).unwrap();
    let seeds = vec![ARCHIVISTS[0][2].parse().unwrap()];
    let client = Client::connect(Options::new(credentials, seeds)).await.unwrap();
    for chunk in (0..1200).map(|number| format!("chunk {number}")) {
        assert_eq!(client.get(Hash::of(chunk.as_bytes())).await.unwrap().unwrap(), chunk);
    }
}

/// Three peers, of which c ran with `--max-upload`, took a call, a file, a dataset, a pin and a takedown.
/// They were restored, and took another call, file and version. Then a was stopped, and after a third
/// call b and c were killed.
#[test]
fn a_restored_fabric_with_a_limited_uplink_opens_whole_and_keeps_its_history() {
    let folders = RESTORERS.map(|[host, ..]| fixtures().join(format!("rules-5/{host}-0")));
    let fabric = start(&RESTORERS, &folders);
    fabric.json(r#"call list/3 append {"value":3} --key k3"#);
    fabric.json(r#"call list/3 append {"value":4}"#);
    assert_eq!(fabric.values("list/3"), json!([1, 2, 3, 4]));
    assert_eq!(fabric.json("pin list")["pins"].to_string().matches("kept").count(), 1);
    for chunk in ["chunk 1", "chunk 2"] {
        assert_eq!(fabric.output(&format!("get {}", Hash::of(chunk.as_bytes()))), chunk.as_bytes());
    }
    let banned = "17425fc52928d51afcac2890ea37765b1cd1af7fff603f61dfa45d7e98470c03";
    let gone = fabric.command(&format!("get {banned}")).output().unwrap();
    assert!(String::from_utf8_lossy(&gone.stderr).contains("taken down"), "{gone:?}");
    let home = fabric.home.path();
    for (name, text) in [("obs@1", "version 1"), ("obs@130369125001", "version 2")] {
        fabric.output(&format!("dataset fetch {name} {name}"));
        assert_eq!(fs::read_to_string(home.join(name).join("own")).unwrap(), text);
    }
    // A new dataset's numbers begin where that restore skipped to.
    assert!(fabric.output("dataset publish new obs@1").starts_with(b"new@130369125001"));
}
