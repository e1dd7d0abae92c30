//! Peers with a fixed quota of CPU. See journal/decisions/tools/steady-ci.md.

use crate::support::{Fabric, noise};
use rustix::process::{Pid, Signal, kill_process};
use std::thread::{scope, sleep};
use std::time::Duration;

/// The peers run in turn, so each gets a tenth of the time, and answers about 0.2 s late.
const TURN: Duration = Duration::from_millis(20);
const GAP: Duration = Duration::from_millis(47);

/// Holds the three peers to their quota until `is_over`.
fn starve(fabric: &Fabric, is_over: impl Fn() -> bool) {
    let pid = |peer| Pid::from_raw(fabric.peer(peer)["pid"].as_i64().unwrap() as i32).unwrap();
    let peers = [0, 1, 2].map(pid);
    for peer in peers.into_iter().cycle().take_while(|_| !is_over()) {
        kill_process(peer, Signal::CONT).unwrap();
        sleep(TURN);
        kill_process(peer, Signal::STOP).unwrap();
        sleep(GAP);
    }
    peers.into_iter().for_each(|peer| kill_process(peer, Signal::CONT).unwrap());
}

/// Their lateness makes the peers refuse nearly everything, though they have nothing else to do.
/// How long a command takes is the machine's matter, so only a refusal or a wrong answer fails the test.
#[test]
fn starved_peers_refuse_no_lone_command_and_keep_what_they_took() {
    let fabric = Fabric::up(env!("CARGO_BIN_EXE_selvedge"), &["--peers", "3"]);
    fabric.json(&["pin", "create", "kept"]);
    let put_and_get = |bytes: usize| {
        let name = bytes.to_string();
        std::fs::write(fabric.path(&name), noise(bytes)).unwrap();
        let run = |words: &[&str]| {
            let output = fabric.run(words);
            let error = String::from_utf8_lossy(&output.stderr);
            let is_wrong =
                error.contains("overloaded") || error.contains(&format!("has no {}", words[1]));
            assert!(!is_wrong, "{words:?}: {error}");
            output.status.success().then_some(output.stdout)
        };
        let hash = String::from_utf8(run(&["put", &name, "--pin", "kept"])?).unwrap();
        let hash = hash.trim().to_owned();
        assert!(run(&["get", &hash]).is_none_or(|read| read == noise(bytes)));
        Some((hash, bytes))
    };
    let stored: Vec<_> = scope(|threads| {
        let user = |first| move || Vec::from_iter((first..first + 12).filter_map(put_and_get));
        let users = [100, 200, 300].map(|first| threads.spawn(user(first)));
        starve(&fabric, || users.iter().all(|user| user.is_finished()));
        users.into_iter().flat_map(|user| user.join().unwrap()).collect()
    });
    assert!(!stored.is_empty());
    for (hash, bytes) in stored {
        let read = fabric.run(&["get", &hash]);
        assert!(read.stdout == noise(bytes), "{}", String::from_utf8_lossy(&read.stderr));
    }
}
