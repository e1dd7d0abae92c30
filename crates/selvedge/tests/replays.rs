//! On real processes, a failure that only a live answer causes is replayed with no fabric.

mod support;

use futures_util::{StreamExt, stream};
use selvedge::{Bytes, Context, Flow, Map, OutsideEffect, Program, Result, ensure, role, stored};
use serde_json::{Value, json};
use std::path::Path;
use std::process::{Command, ExitCode};
use support::{Fabric, assert_refused, eventually};

const SIZES: Map<u64, u64> = Map::new("sizes");

#[stored]
struct Listing {
    bytes: u64,
    parts: u64,
}

/// Two builds of one kind. The first can't take a file with no parts.
macro_rules! mirror {
    ($name:ident, $least:literal) => {
        #[stored]
        #[derive(Default)]
        struct $name {
            notes: u64,
        }

        #[role(kind = "mirror")]
        impl $name {
            pub async fn fetch(cx: Flow<'_, Self>, file: u64) -> Result<u64> {
                let Listing { bytes, parts, .. } = cx.outside("origin", &file).await?;
                cx.step_with("store", (file, bytes, parts), |_, cx, (file, bytes, parts)| {
                    let known = SIZES.get(cx, &file)?.unwrap_or(0);
                    tracing::info!(known, "dividing");
                    let size = known + bytes / [parts, $least].into_iter().max().unwrap();
                    SIZES.insert(cx, &file, &size);
                    Ok(size)
                })
            }

            pub fn note(&mut self, cx: &mut Context, file: u64, size: u64) -> Result {
                ensure!(size % 10 != 3, "the size {size} is unlucky");
                self.notes += 1;
                SIZES.insert(cx, &file, &size);
                Ok(())
            }

            pub fn halve(&mut self, mut size: u64) -> u64 {
                while std::hint::black_box(size).is_multiple_of(2) && size + 1 > $least {
                    size /= 2;
                }
                size + self.notes
            }

            pub fn parse(&mut self, text: String) -> Result {
                assert!(!text.starts_with('!'), "a bad sign");
                Err(selvedge::reject("no text is good"))
            }

            pub fn guess(&mut self) {
                self.notes = std::process::id().into();
            }
        }
    };
}

mirror!(Mirror, 0);
mirror!(Mended, 1);

fn origin(effect: &OutsideEffect) -> Result<Bytes, String> {
    assert_eq!(std::env::args().nth(1).as_deref(), Some("peer"), "a replay has caused an effect");
    let parts = if effect.payload == "13" { 0 } else { 4 };
    Ok(json!({ "bytes": 100, "parts": parts }).to_string().into())
}

fn main() -> ExitCode {
    let program = Program::new().resource("origin", origin);
    if std::env::var_os("MENDED").is_some() {
        return program.role::<Mended>().main();
    } else if std::env::var_os("SELVEDGE_DIR").is_some()
        || matches!(std::env::args().nth(1).as_deref(), Some("peer" | "replay"))
    {
        return program.role::<Mirror>().main();
    }
    std::thread::scope(|threads| {
        threads.spawn(a_live_answers_bug_is_replayed_after_many_calls_and_its_owners_death);
        threads.spawn(a_method_that_was_set_aside_is_kept_with_its_argument);
        threads.spawn(only_an_admin_looks_inside_and_bad_files_are_refused);
        threads.spawn(failures_keep_within_their_callers_quota);
        threads.spawn(metrics_count_each_methods_outcomes_and_callers_add_no_label);
    });
    ExitCode::SUCCESS
}

fn up(environment: &[(&str, &str)]) -> Fabric {
    let program = std::env::current_exe().unwrap().to_str().unwrap().to_owned().leak();
    Fabric::up_with(program, &["--peers=3", "--sites=3"], environment)
}

/// Replays in a process that knows no fabric. Gives its exit code, its report and its log.
fn replay(file: &Path, is_mended: bool, flags: &[&str]) -> (i32, Value, String) {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.env_clear().current_dir("/").envs(is_mended.then_some(("MENDED", "1")));
    let output = command.args(["replay", "--json"]).arg(file).args(flags).output().unwrap();
    let report = serde_json::from_slice(&output.stdout).unwrap();
    (output.status.code().unwrap(), report, String::from_utf8(output.stderr).unwrap())
}

fn failures(fabric: &Fabric) -> Vec<Value> {
    let shown = fabric.run(&["role", "show", "mirror/a", "--json"]).stdout;
    let shown: Value = serde_json::from_slice(&shown).unwrap();
    shown["failures"].as_array().cloned().unwrap_or_default()
}

fn a_live_answers_bug_is_replayed_after_many_calls_and_its_owners_death() {
    let mut fabric = up(&[]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(fabric.client());
    let note_all = |files: std::ops::Range<u64>, size: fn(u64) -> u64| {
        let note = async |it| {
            let call = || client.invoke(Mirror::at("a").note(it % 5000, size(it)));
            while let Err(error) = call().await {
                match error.to_string() {
                    text if text.contains("unlucky") => break,
                    text => assert!(text.contains("refused") || text.contains("unknown"), "{text}"),
                }
            }
        };
        runtime.block_on(stream::iter(files).for_each_concurrent(256, note));
    };
    // The map is too large to be kept whole.
    note_all(0..5000, |_| 7);
    assert_eq!(fabric.json(&["call", "mirror/a", "fetch", r#"{"file":12}"#])["result"], 32);
    drop(runtime.spawn(client.execute(Mirror::at("a").fetch(13).into_operation().unwrap())));
    eventually("the failure", || !failures(&fabric).is_empty());

    note_all(0..100_000, |it| it / 5000 + 10 * it);
    let owner = fabric.find(&fabric.json(&["explain", "mirror/a"])["owner"]);
    fabric.signal(owner, "KILL");
    fabric.await_end(owner);
    eventually("a new owner", || fabric.run(&["call", "mirror/a", "guess"]).status.success());
    let captured = fabric.json(&["role", "capture", "mirror/a", "-o", "file", "--failures-only"]);
    assert!(captured["failures"].as_u64() >= Some(2) && captured["turns"] == 0, "{captured}");
    let shown = fabric.json(&["role", "show", "mirror/a"]);
    let entry = &shown["maps"]["sizes"]["first"][13];
    assert_ne!([&entry["key"]["guess"], &entry["value"]], [13, 7]);
    fabric.end();

    let (code, report, log) = replay(&fabric.path("file"), false, &[]);
    let first = &report["failures"][0];
    assert_eq!((code, &first["class"], &first["method"]), (0, &json!("crashed"), &json!("fetch")));
    assert!(first["error"].as_str().unwrap().contains("divide by zero"), "{first}");
    assert_eq!(first["rerun"]["input"]["result"]["ok"], json!({ "bytes": 100, "parts": 0 }));
    assert_eq!([&first["rerun"]["is_same"], &first["rerun"]["is_exact"]], [true, true]);
    assert!(log.contains("dividing known=7"), "{log}");

    let (code, report, _) = replay(&fabric.path("file"), true, &["--failure", "1"]);
    let rerun = &report["failures"][0]["rerun"];
    assert_eq!(
        (code, &rerun["fault"], &rerun["replies"]),
        (1, &Value::Null, &json!([{ "ok": 107 }]))
    );
    assert_eq!(report["failures"][0]["state"]["value"], json!({ "notes": 5000 }));
}

fn a_method_that_was_set_aside_is_kept_with_its_argument() {
    let fabric = up(&[("SELVEDGE_PEER_METHOD_MS", "1000")]);
    fabric.json(&["call", "mirror/a", "note", r#"{"file":1,"size":1}"#]);
    assert!(!fabric.run(&["call", "mirror/a", "halve", r#"{"size":0}"#]).status.success());
    eventually("the failure", || !failures(&fabric).is_empty());
    fabric.json(&["role", "capture", "mirror/a", "-o", "file"]);
    let (code, report, _) = replay(&fabric.path("file"), false, &[]);
    let kept = &report["failures"][0];
    assert_eq!((code, &kept["class"], &kept["rerun"]), (0, &json!("set_aside"), &Value::Null));

    let (code, report, _) = replay(&fabric.path("file"), true, &["--failure", "1"]);
    let rerun = &report["failures"][0]["rerun"];
    assert_eq!(rerun["input"]["argument"], json!({ "size": 0 }));
    assert_eq!((code, &rerun["replies"]), (1, &json!([{ "ok": 1 }])));
    eventually("forgetting", || fabric.run(&["role", "forget", "mirror/a"]).status.success());
    assert_eq!(fabric.json(&["role", "show", "mirror/a"])["failures"], json!([]));
}

fn only_an_admin_looks_inside_and_bad_files_are_refused() {
    let fabric = up(&[]);
    fabric.json(&["call", "mirror/a", "note", r#"{"file":1,"size":2}"#]);
    let stock = |words: &[&str]| {
        let mut stock = Command::new(env!("CARGO_BIN_EXE_selvedge"));
        stock.env_clear().env("SELVEDGE_DIR", "fabric").current_dir(fabric.path("")).args(words);
        stock
    };
    let shown = String::from_utf8(stock(&["role", "show", "mirror/a"]).output().unwrap().stdout);
    assert!(shown.unwrap().starts_with(concat!(
        "value: {\"notes\":1}\nmap sizes:\n",
        r#"  {"key":{"bytes":"0000000000000001","guess":1},"value":2}"#
    )));
    assert!(
        stock(&["role", "capture", "mirror/a", "-o", "file"]).output().unwrap().status.success()
    );
    assert_refused(&mut stock(&["role", "capture", "mirror/a", "-o", "file"]), "exists already");
    assert_refused(&mut stock(&["replay", "file"]), "does not run mirror/a");
    let (code, report, _) = replay(&fabric.path("file"), false, &["--turn", "2"]);
    assert_eq!(
        (code, &report["matched"], &report["state"]["value"]["notes"]),
        (0, &json!(2), &json!(1))
    );

    let seed = ["--seed", fabric.peer(0)["address"].as_str().unwrap()];
    for words in [&["capture", "-o", "x"][..], &["show"], &["forget"]] {
        let mut writer = stock(&[&["role"], words, &["mirror/a"], &seed].concat());
        assert_refused(writer.args(["--client", "fabric/fabric/write.toml"]), "token");
    }
    let writer = std::fs::read_to_string(fabric.path("fabric/fabric/write.toml")).unwrap();
    let writer: toml::Table = writer.parse().unwrap();
    for path in ["/v1/roles/mirror/a", "/v1/captures/mirror/a"] {
        let gateway = fabric.peer(0)["http"].as_str().unwrap();
        let (is_ok, body) = support::get(gateway, path, writer["token"].as_str().unwrap()).unwrap();
        assert!(!is_ok && body.contains("forbidden"), "{body}");
    }
    let shown: Value = fabric.get(0, "/v1/roles/mirror/a?limit=0").unwrap().parse().unwrap();
    assert_eq!(shown["maps"]["sizes"], json!({ "first": [], "more": true }));

    fabric.json(&["call", "mirror/b", "guess"]);
    fabric.json(&["role", "capture", "mirror/b", "-o", "guess"]);
    let (code, report, _) = replay(&fabric.path("guess"), false, &[]);
    assert!(code == 1 && report["notes"].to_string().contains("depends on more than"), "{report}");

    let whole = std::fs::read(fabric.path("file")).unwrap();
    std::fs::write(fabric.path("cut"), &whole[..whole.len() - 1]).unwrap();
    assert_refused(&mut fabric.command(&["replay", "cut"]), "cut short");
    assert_refused(&mut fabric.command(&["replay", "/dev/zero"]), "not a capture");
    assert_refused(&mut fabric.command(&["replay", "file", "--failure", "9"]), "lacks failure 9");
}

fn metrics_count_each_methods_outcomes_and_callers_add_no_label() {
    let fabric = up(&[]);
    for argument in [r#"{"file":1,"size":1}"#, r#"{"file":1,"size":3}"#, r#"{"file":"x"}"#] {
        (0..2).for_each(|_| drop(fabric.run(&["call", "mirror/a", "note", argument])));
    }
    for method in ["invented", "made-up\"}"] {
        fabric.run(&["call", "mirror/a", method]);
    }
    fabric.json(&["call", "list/0", "read"]);
    let text = String::from_iter((0..3).map(|peer| fabric.get(peer, "/metrics").unwrap()));
    let build = fabric.status(0).unwrap()["build"].clone();
    let total = |name: &str, labels: &str| {
        let name = format!("selvedge_method_{name}_total{{build={build},{labels}}} ");
        text.lines().filter_map(|line| line.strip_prefix(&name)?.parse::<f64>().ok()).sum::<f64>()
    };
    let runs = |kind: &str, method: &str, outcome: &str| {
        total("runs", &format!("kind={kind:?},method={method:?},outcome={outcome:?}"))
    };
    let notes = ["ok", "rejected", "unfit", "crashed"].map(|it| runs("mirror", "note", it));
    assert_eq!(notes, [2.0, 2.0, 2.0, 0.0], "{text}");
    assert_eq!([runs("mirror", "(unknown)", "unfit"), runs("list", "read", "ok")], [2.0, 1.0]);
    assert!(total("seconds", r#"kind="mirror",method="note""#) > 0.0 && !text.contains("invented"));
}

fn failures_keep_within_their_callers_quota() {
    let fabric = up(&[]);
    let words = "token create small --write mirror/* --quota 1MB --out small.toml";
    fabric.json(&Vec::from_iter(words.split(' ')));
    let seed = fabric.peer(0)["address"].as_str().unwrap();
    let kept = |sign: char, name: u32| {
        let argument = json!({ "text": sign.to_string().repeat(100_000) }).to_string();
        let role = format!("mirror/{name}");
        fabric.run(&["call", &role, "parse", &argument, "--client", "small.toml", "--seed", seed]);
        let shown = fabric.run(&["role", "show", &role, "--json"]).stdout;
        serde_json::from_slice::<Value>(&shown).unwrap()["failures"][0]["bytes"]
            .as_u64()
            .unwrap_or(0)
    };
    assert_eq!((0..15).map(|name| kept('?', name)).sum::<u64>(), 0);
    let panics: u64 = (0..15).map(|name| kept('!', name)).sum();
    assert!((500_000..=1_000_000).contains(&panics), "{panics} bytes are kept");
}
