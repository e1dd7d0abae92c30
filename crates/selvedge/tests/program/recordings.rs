//! Live peers are recorded, and replayed.

use crate::support::{Fabric, assert_refused, eventually, get, noise};
use std::fs;

/// Every long run of letters and digits in the fabric's credentials, and what it stands for as hex.
fn secrets(fabric: &Fabric) -> Vec<Vec<u8>> {
    let words = fabric.peer(0)["command"].as_array().unwrap().iter().filter_map(|it| it.as_str());
    let own = words.map(|word| fabric.path(word.rsplit('=').next().unwrap()));
    let shared = fs::read_dir(fabric.path("fabric/fabric")).unwrap().map(|it| it.unwrap().path());
    let files = own.chain(shared).filter(|it| it.extension().is_some_and(|it| it == "toml"));
    let text = String::from_iter(files.map(|file| fs::read_to_string(file).unwrap()));
    assert!(text.contains("PRIVATE KEY"));
    let runs = text.split(|c: char| !c.is_ascii_alphanumeric()).filter(|it| it.len() > 32);
    let forms = runs.flat_map(|run| {
        let bytes = (0..16).map(|at| u8::from_str_radix(&run[2 * at..][..2], 16).ok());
        [Some(run.as_bytes()[..16].to_vec()), bytes.collect()]
    });
    forms.flatten().collect()
}

#[test]
fn every_process_replays_with_the_same_outputs_and_no_recording_has_a_secret() {
    let home = tempfile::tempdir().unwrap();
    let folder = home.path().to_str().unwrap();
    let environment = [("SELVEDGE_PEER_RECORD_INPUTS", folder)];
    let mut fabric = Fabric::up_with(env!("CARGO_BIN_EXE_selvedge"), &["--peers=3"], &environment);
    fs::write(fabric.path("file"), noise(100_000)).unwrap();
    fabric.json(&["put", "file"]);
    fabric.json(&["call", "list/0", "append", r#"{"value": "tea"}"#]);
    let named = fabric.json(&[
        "token",
        "create",
        "guest",
        "--read",
        "*",
        "--out",
        "fabric/fabric/guest.toml",
    ]);
    let (seed, http) =
        (fabric.peer(0)["address"].as_str().unwrap(), fabric.peer(0)["http"].as_str().unwrap());
    fabric.json(&["dataset", "list", "--client", "fabric/fabric/guest.toml", "--seed", seed]);
    let (_, refusal) = get(http, "/v1/status", named["token"].as_str().unwrap()).unwrap();
    assert!(refusal.contains("guest"), "the gateway has not looked the token up: {refusal}");
    fabric.signal(2, "KILL");
    eventually("its end", || fabric.status(2).is_none());
    fabric.json(&["call", "list/0", "append", r#"{"value": "jam"}"#]);
    fabric.end();
    fabric.start(&[], &environment);
    fabric.json(&["status"]);
    fabric.stop(2);
    fabric.end();

    let replayed = fabric.json(&["replay", folder, "--trace", "live.trace"]);
    let processes = replayed["processes"].as_array().unwrap();
    assert!(
        processes.len() == 6 && processes.iter().all(|it| it["steps"].as_u64() > Some(20)),
        "{replayed}"
    );
    assert_eq!([&processes[4]["has_end"], &processes[5]["has_end"]], [false, true]);
    let log = fabric.run(&["trace", "live.trace", "--role", "list/0"]);
    let log = String::from_utf8(log.stdout).unwrap();
    assert!(log.contains("activated list/0") && log.contains("jam"), "{log}");

    let whole = fs::read(home.path().join("peer-0.1.recording")).unwrap();
    let secrets = std::collections::HashSet::<_>::from_iter(secrets(&fabric));
    assert!(secrets.len() > 6 && !whole.windows(16).any(|it| secrets.contains(it)));
    let mut damaged = whole.clone();
    damaged[whole.len() / 2] ^= 1;
    let foreign = (&whole[1..], "neither a capture nor a recording");
    for (bytes, cause) in [(&whole[..whole.len() / 2], "cut short"), (&damaged, "damaged"), foreign]
    {
        fs::write(fabric.path("bad"), bytes).unwrap();
        assert_refused(&mut fabric.command(&["replay", "bad"]), cause);
    }
}
