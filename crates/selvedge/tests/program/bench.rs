//! The benchmark runs, checks its answers and cleans up. How fast it goes is not tested.

use serde_json::Value;
use std::process::{Command, Output};

fn bench(args: &[&str]) -> Output {
    let scratch = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_selvedge"));
    let output = command.arg("bench").args(args).env("TMPDIR", scratch.path()).output().unwrap();
    assert_eq!(scratch.path().read_dir().unwrap().count(), 0, "it left files behind");
    output
}

#[test]
fn it_reports_each_chosen_case_and_reads_writes_back() {
    let output = bench(&["chunk-write-4k", "--duration", "1s", "--in-flight", "4", "--json"]);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let lines: Vec<_> = lines.map(Result::unwrap).collect();
    let cases: Vec<_> = lines.iter().map(|line| &line["case"]).collect();
    assert_eq!(cases, ["native/chunk-write-4k", "http/chunk-write-4k"]);
    assert!(lines.iter().all(|line| line["verified"].as_u64() > Some(0)));
}

#[test]
fn a_filter_that_matches_nothing_lists_the_cases() {
    let output = bench(&["chunk-read-2k"]);
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("native/chunk-read-4k"));
}
