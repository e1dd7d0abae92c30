//! On real processes, a method that runs away costs one peer one restart, and is then set aside.

mod support;

use nix::sys::signal::{Signal, raise};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use selvedge::{Context, Duration, Program, role, stored};
use std::hint::black_box;
use std::process::{ExitCode, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use support::{Fabric, eventually};

const PEERS: usize = 3;

#[stored]
#[derive(Default)]
struct Oops {
    count: u64,
}

fn depth(left: u64) -> u64 {
    let pad = black_box([left; 32]);
    if left == 0 { 0 } else { black_box(depth(left - 1)) + pad[1] }
}

/// Allocates at each level, so the stack runs out inside the allocator.
fn allocating_depth(left: u64) -> usize {
    let held = black_box(Vec::<u8>::with_capacity(24));
    if left == 0 { 0 } else { black_box(allocating_depth(left - 1)) + held.len() }
}

/// A bad build: two of its methods share a function that overflows the stack.
#[stored]
#[derive(Default)]
struct Broken;

#[role(kind = "broken")]
impl Broken {
    fn on_start(&mut self) {
        black_box(depth(u64::MAX));
    }

    pub fn read(&self) -> u64 {
        depth(u64::MAX)
    }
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

    pub fn recurse_at_a_stop(&mut self) -> u64 {
        raise(Signal::SIGTERM).unwrap();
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

    pub fn recurse_in_the_heap(&mut self) -> usize {
        allocating_depth(u64::MAX)
    }

    /// Computes for 0.4 s, on any machine.
    pub fn work(&mut self) -> u64 {
        let used = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        let began = used();
        while Duration::try_from(used() - began).unwrap() < Duration::from_millis(400) {}
        self.add()
    }

    pub fn fail(&mut self) {
        panic!("{}", "x".repeat(100_000))
    }

    pub fn recurse_later(&mut self, cx: &mut Context) {
        cx.set_timer("later", Duration::from_millis(500), Oops::at(cx.name()).recurse());
    }
}

fn main() -> ExitCode {
    if std::env::var_os("SELVEDGE_DIR").is_some()
        || std::env::args().nth(1).as_deref() == Some("peer")
    {
        return Program::new().role::<Oops>().role::<Broken>().main();
    }
    std::thread::scope(|threads| {
        threads.spawn(each_runaway_costs_one_restart);
        threads.spawn(two_runaways_in_one_role_cost_two_restarts);
        threads.spawn(an_overflow_that_locks_the_heap_still_restarts_its_peer);
        threads.spawn(a_peer_whose_shelves_are_damaged_starts_again);
        threads.spawn(a_limit_on_addresses_leaves_room_for_the_memory_that_a_peer_counts_on);
        threads.spawn(a_restart_forgets_no_stop);
        threads.spawn(a_starved_method_is_not_set_aside);
        threads.spawn(a_panic_beside_an_unread_log_is_no_runaway);
    });
    ExitCode::SUCCESS
}

fn up(environment: &[(&str, &str)]) -> Fabric {
    let program = std::env::current_exe().unwrap().to_str().unwrap().to_owned().leak();
    let environment = [&[("SELVEDGE_PEER_METHOD_MS", "1000")], environment].concat();
    Fabric::up_with(program, &["--peers=3", "--sites=3"], &environment)
}

fn restarts(fabric: &Fabric) -> usize {
    (0..PEERS).map(|peer| fabric.log(peer).matches("has started again").count()).sum()
}

fn refusal(fabric: &Fabric, role: &str, method: &str) -> String {
    String::from_utf8(fabric.run(&["call", role, method]).stderr).unwrap()
}

fn await_readiness(fabric: &Fabric) {
    eventually("readiness", || {
        (0..PEERS).all(|it| fabric.status(it).is_some_and(|it| it["ready"] == true))
    });
}

fn owner(fabric: &Fabric, role: &str) -> usize {
    fabric.find(&fabric.json(&["explain", role])["owner"])
}

/// How many threads of all the peers are running a replica's read, or waiting for a processor to.
fn running_reads(fabric: &Fabric) -> usize {
    let threads = |peer| std::fs::read_dir(format!("/proc/{}/task", fabric.peer(peer)["pid"]));
    let threads = (0..PEERS).flat_map(|peer| threads(peer).unwrap());
    let states =
        threads.filter_map(|it| std::fs::read_to_string(it.ok()?.path().join("stat")).ok());
    states.filter(|state| state.contains("(read) R")).count()
}

fn two_runaways_in_one_role_cost_two_restarts() {
    let fabric = up(&[]);
    eventually("the refusal", || refusal(&fabric, "broken/a", "read").contains("is set aside"));
    eventually("both methods' entries", || {
        let listed = fabric.run(&["roles", "broken", "--stored", "--json"]).stdout;
        let listed: serde_json::Value = serde_json::from_slice(&listed).unwrap();
        listed["roles"][0]["set_aside"].as_object().is_some_and(|it| it.len() == 2)
    });
    await_readiness(&fabric);
    assert!(refusal(&fabric, "broken/a", "read").contains("is set aside"));
    assert_eq!(restarts(&fabric), 2);
}

/// Containers often limit the C library's arenas, so that threads share one lock.
fn an_overflow_that_locks_the_heap_still_restarts_its_peer() {
    let fabric = up(&[("MALLOC_ARENA_MAX", "1")]);
    assert_eq!(fabric.json(&["call", "oops/a", "add"])["result"], 1);
    eventually("the refusal", || {
        refusal(&fabric, "oops/a", "recurse_in_the_heap").contains("overflowed its stack")
    });
    await_readiness(&fabric);
    assert_eq!(fabric.json(&["call", "oops/a", "add"])["result"], 2);
}

fn a_restart_forgets_no_stop() {
    let fabric = up(&[]);
    fabric.run(&["call", "oops/a", "recurse_at_a_stop"]);
    let has_restarted = |peer: &usize| fabric.log(*peer).contains("has started again");
    eventually("a restart", || restarts(&fabric) > 0);
    (0..PEERS).filter(has_restarted).for_each(|peer| {
        eventually("the stop", || fabric.log(peer).contains("stopping in order"));
        fabric.await_end(peer);
    });
}

fn a_starved_method_is_not_set_aside() {
    let fabric = up(&[]);
    assert_eq!(fabric.json(&["call", "oops/a", "add"])["result"], 1);
    // The event loop gets a small part of one core, and its watchdog as much as it needs.
    let owner = fabric.peer(owner(&fabric, "oops/a"))["pid"].as_i64().unwrap();
    let owner = Pid::from_raw(owner as i32);
    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    sched_setaffinity(owner, &core).unwrap();
    let is_over = AtomicBool::new(false);
    std::thread::scope(|threads| {
        for _ in 0..4 {
            threads.spawn(|| {
                sched_setaffinity(None, &core).unwrap();
                while !is_over.load(Relaxed) {
                    std::hint::spin_loop()
                }
            });
        }
        fabric.run(&["call", "oops/a", "work"]);
        is_over.store(true, Relaxed);
    });
    eventually("a sound call", || {
        assert_eq!(restarts(&fabric), 0);
        fabric.run(&["call", "oops/a", "work"]).status.success()
    });
}

fn a_panic_beside_an_unread_log_is_no_runaway() {
    let fabric = up(&[]);
    fabric.stop(0);
    let words = fabric.peer(0)["command"].as_array().unwrap();
    let words: Vec<_> = words.iter().map(|word| word.as_str().unwrap()).collect();
    let mut peer = fabric.command(&words[1..]);
    let mut peer = peer.arg("--method-ms=1000").stderr(Stdio::piped()).spawn().unwrap();
    await_readiness(&fabric);
    let mut role = None;
    eventually("a role on that peer", || {
        role = (0..20).map(|it| format!("oops/{it}")).find(|role| owner(&fabric, role) == 0);
        role.is_some()
    });
    let refusals = [0, 1].map(|_| refusal(&fabric, role.as_ref().unwrap(), "fail"));
    let _ = (peer.kill(), peer.wait());
    assert!(refusals.iter().all(|it| it.contains("xxx")), "{refusals:?}");
}

fn each_runaway_costs_one_restart() {
    let fabric = up(&[]);
    let refusal = |role, method| refusal(&fabric, role, method);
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
        eventually("a restart", || restarts(&fabric) > earlier);
        eventually("the refusal", || refusal(role, blamed).contains(cause));
        let _ = (call.kill(), call.wait());
        await_readiness(&fabric);
        eventually("the end of the replicas' reads", || running_reads(&fabric) == 0);
        assert_eq!(fabric.json(&["call", role, "add"])["result"], 2);
        assert_eq!(restarts(&fabric), earlier + 1, "{role} cost a second peer");
        let listed = fabric.json(&["roles", "oops", "--stored"]);
        assert!(listed["roles"][earlier]["set_aside"][blamed].is_string(), "{listed}");
    }

    fabric.json(&["suspend", "oops/a"]);
    assert!(refusal("oops/a", "add").contains("oops/a is suspended"));
    fabric.json(&["resume", "oops/a"]);
    assert_eq!(fabric.json(&["call", "oops/a", "add"])["result"], 3);
    fabric.json(&["delete-role", "oops/c"]);
    assert_eq!(fabric.json(&["roles", "oops", "--stored"])["roles"].as_array().unwrap().len(), 4);
}

fn a_peer_whose_shelves_are_damaged_starts_again() {
    let fabric = up(&[("SELVEDGE_PEER_MEMORY_MIB", "1")]);
    let [mut deleted, mut called] = [(); 2].map(|()| (0..).map(|number| format!("oops/{number}")));
    let shelves = || {
        let files = std::fs::read_dir(fabric.peer(0)["dir"].as_str().unwrap()).unwrap().flatten();
        files.filter(|file| file.file_name().to_string_lossy().starts_with("shelves-"))
    };
    eventually("a shelf", || {
        deleted.by_ref().take(20).for_each(|role| _ = fabric.run(&["delete-role", &role]));
        shelves().any(|file| file.metadata().is_ok_and(|it| it.len() > 1000))
    });
    eventually("a restart", || {
        shelves().for_each(|file| std::fs::write(file.path(), vec![0; 1 << 20]).unwrap());
        called.by_ref().take(5).for_each(|role| _ = fabric.run(&["resume", &role]));
        restarts(&fabric) > 0
    });
    assert!(fabric.log(0).contains("a shelves-* file"));
    await_readiness(&fabric);
    assert_eq!(fabric.json(&["call", "oops/0", "add"])["result"], 1);
}

fn a_limit_on_addresses_leaves_room_for_the_memory_that_a_peer_counts_on() {
    let fabric = up(&[]);
    fabric.stop(0);
    let words = fabric.peer(0)["command"].as_array().unwrap();
    let mut peer = std::process::Command::new("prlimit");
    peer.arg(format!("--as={}", 1 << 30)).args(words.iter().map(|word| word.as_str().unwrap()));
    let mut peer = peer.stderr(Stdio::null()).spawn().unwrap();
    await_readiness(&fabric);
    let memory = fabric.status(0).unwrap()["role_memory_budget"].as_u64().unwrap() / 2 * 5;
    let pages = std::fs::read_to_string(format!("/proc/{}/statm", peer.id())).unwrap();
    let _ = (peer.kill(), peer.wait());
    let taken = pages.split(' ').next().unwrap().parse::<u64>().unwrap()
        * rustix::param::page_size() as u64;
    assert!(taken + memory < 1 << 30, "an idle peer has taken {taken} bytes of addresses");
}
