//! On real processes, a method that runs away costs one peer one restart, and is then set aside.

mod support;

use selvedge::{Context, Duration, Program, role};
use serde::{Deserialize, Serialize};
use std::hint::black_box;
use std::process::ExitCode;
use support::{Fabric, eventually};

const PEERS: usize = 3;

#[derive(Default, Serialize, Deserialize)]
struct Oops {
    count: u64,
}

fn depth(left: u64) -> u64 {
    let pad = black_box([left; 32]);
    if left == 0 { 0 } else { black_box(depth(left - 1)) + pad[1] }
}

#[role(kind = "oops")]
impl Oops {
    pub fn add(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    pub fn spin(&mut self) -> u64 {
        loop {
            black_box(self.count);
        }
    }

    pub fn recurse(&mut self) -> u64 {
        depth(u64::MAX)
    }

    pub fn read_for_ever(&self) -> u64 {
        loop {
            black_box(self.count);
        }
    }

    pub fn read_too_deep(&self) -> u64 {
        depth(u64::MAX)
    }

    pub fn recurse_later(&mut self, cx: &mut Context) {
        cx.set_timer("later", Duration::from_millis(500), Oops::at(cx.name()).recurse());
    }
}

fn main() -> ExitCode {
    if std::env::var_os("SELVEDGE_DIR").is_some()
        || std::env::args().nth(1).as_deref() == Some("peer")
    {
        return Program::new().role::<Oops>().main();
    }
    let program = std::env::current_exe().unwrap().to_str().unwrap().to_owned().leak();
    let fabric = Fabric::up_with(
        program,
        &["--peers=3", "--sites=3"],
        &[("SELVEDGE_PEER_METHOD_MS", "1000")],
    );
    let restarts = || (0..PEERS).map(|peer| fabric.log(peer).matches("has started again").count());
    let refusal =
        |role, method| String::from_utf8(fabric.run(&["call", role, method]).stderr).unwrap();
    let cases = [
        ("oops/a", "spin", "spin", "ran for over 1s"),
        ("oops/b", "recurse", "recurse", "overflowed its stack"),
        ("oops/c", "recurse_later", "recurse", "overflowed its stack"),
        ("oops/d", "read_for_ever", "read_for_ever", "ran for over 1s"),
        ("oops/e", "read_too_deep", "read_too_deep", "overflowed its stack"),
    ];
    for (earlier, (role, called, blamed, cause)) in cases.into_iter().enumerate() {
        assert_eq!(fabric.json(&["call", role, "add"])["result"], 1);
        let mut call = fabric.command(&["call", role, called]).spawn().unwrap();
        eventually("a restart", || restarts().sum::<usize>() > earlier);
        eventually("the refusal", || refusal(role, blamed).contains(cause));
        let _ = (call.kill(), call.wait());
        eventually("readiness", || {
            (0..PEERS).all(|it| fabric.status(it).is_some_and(|it| it["ready"] == true))
        });
        assert_eq!(fabric.json(&["call", role, "add"])["result"], 2);
        assert_eq!(restarts().sum::<usize>(), earlier + 1, "{role} cost a second peer");
        let listed = fabric.json(&["roles", "oops", "--stored"]);
        assert!(listed["roles"][earlier]["set_aside"][blamed].is_string(), "{listed}");
    }

    fabric.json(&["suspend", "oops/a"]);
    assert!(refusal("oops/a", "add").contains("oops/a is suspended"));
    fabric.json(&["resume", "oops/a"]);
    assert_eq!(fabric.json(&["call", "oops/a", "add"])["result"], 3);
    fabric.json(&["delete-role", "oops/c"]);
    assert_eq!(fabric.json(&["roles", "oops", "--stored"])["roles"].as_array().unwrap().len(), 4);
    ExitCode::SUCCESS
}
