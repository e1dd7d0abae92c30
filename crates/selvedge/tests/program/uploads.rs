//! `peer --max-upload`.

use crate::support::{Fabric, assert_refused, eventually};
use std::time::Instant;

#[test]
fn a_cap_holds_for_frames_and_http_answers_together_and_is_listed_until_it_is_lifted() {
    let cap = [("SELVEDGE_PEER_MAX_UPLOAD", "20Mbit/s")];
    let mut fabric = Fabric::up_with(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "1"], &cap);
    let listed = |it: &Fabric| it.json(&["peers"])["peers"][0]["max_upload_bits_per_s"].as_u64();
    eventually("the cap's listing", || listed(&fabric) == Some(20_000_000));

    let text = "x".repeat(500_000);
    std::fs::write(fabric.path("file"), &text).unwrap();
    let hash = fabric.json(&["put", "file"])["hash"].as_str().unwrap().to_owned();
    let began = Instant::now();
    std::thread::scope(|scope| {
        for _ in 0..5 {
            scope.spawn(|| assert!(fabric.get(0, &format!("/v1/files/{hash}")).unwrap() == text));
            scope.spawn(|| assert!(fabric.run(&["get", &hash]).stdout == text.as_bytes()));
        }
    });
    // Ten copies take two seconds, and the last may leave at once when its turn has come.
    assert!(began.elapsed().as_millis() > 1750, "{:?}", began.elapsed());

    for (value, cause) in
        [("20", "not a speed"), ("-1Mbit/s", "not a speed"), ("100kbit/s", "at least 0.5Mbit/s")]
    {
        let words = fabric.peer(0)["command"].as_array().unwrap();
        let words = Vec::from_iter(words[1..].iter().map(|word| word.as_str().unwrap()));
        assert_refused(fabric.command(&words).args(["--max-upload", value]), cause);
    }
    fabric.end();
    fabric.start(&[], &[]);
    eventually("the cap's end", || listed(&fabric).is_none());
}
