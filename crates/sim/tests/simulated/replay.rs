//! One seed gives one trace, on any threads and in any process, and a role that cheats is named.

use selvedge_role::{Context, Flow, Registry, Result, role, stored};
use selvedge_sim::{Options, Run, Scenario, Simulator, User, Verdict, Workload, draw};
use std::collections::HashMap;
use std::io::{BufReader, BufWriter, Write};
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

/// Tells a test that it is the second process, and where its trace goes.
const SECOND_PROCESS: &str = "SELVEDGE_TEST_TRACE";

const THOUSAND_PEERS: &str = r#"
name = "thousand"
duration = "200ms"
fabric = { peers = 1000, sites = 30, roles = 10, slots = 1024, wan_rtt = ["10ms", "30ms"] }
"#;

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Diary {
    entry: String,
}

#[role(kind = "diary", crate = selvedge_role)]
impl Diary {
    pub fn honest(&mut self, cx: &mut Context) -> Result {
        self.entry = format!("{} {}", cx.now_ms(), cx.rng().u64());
        Ok(())
    }

    pub fn tally(&mut self, _cx: &mut Context) -> Result {
        let counts: HashMap<char, u32> = ('a'..='z').zip(0..).collect();
        self.entry = counts.keys().collect();
        Ok(())
    }

    pub async fn stamp_later(flow: Flow<'_, Self>) -> Result {
        flow.sleep(Duration::from_millis(50)).await?;
        flow.step("stamp", |diary, cx| diary.stamp(cx))
    }

    pub fn stamp(&mut self, _cx: &mut Context) -> Result {
        self.entry = format!("{:?}", SystemTime::now());
        Ok(())
    }
}

/// Calls one method, once.
struct Once(fn() -> selvedge_role::Call<()>);

impl Workload for Once {
    type Record = ();

    async fn run(&self, user: User) -> Verdict {
        if user.site() == 0 {
            user.call(self.0()).await?;
        }
        Ok(())
    }

    async fn check(&self, _: User, _: Vec<()>) -> Verdict {
        Ok(())
    }
}

/// Runs the test `name` again in another process, and this run against its trace. In that other
/// process it writes the trace and returns `None`.
fn against_a_second_process(name: &str, workload: Once) -> Option<Run> {
    let registry = Registry::stock().with_role::<Diary>();
    let simulator = Simulator::new(registry).declare("diary", 8).workload(workload);
    let scenario = Scenario::parse(THOUSAND_PEERS).unwrap();
    let options = Options { steps: true, ..Options::default() };
    if let Some(path) = std::env::var_os(SECOND_PROCESS) {
        let mut file = BufWriter::new(std::fs::File::create(path).unwrap());
        simulator.run_with(&scenario, 7, options.tracing(&mut file)).unwrap();
        return None;
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut second = Command::new(std::env::current_exe().unwrap());
    second
        .args(["--exact", &format!("replay::{name}")])
        .env(SECOND_PROCESS, file.path())
        .stdout(Stdio::null());
    assert!(second.status().unwrap().success());
    Some(simulator.run_against(&scenario, 7, options, &mut BufReader::new(file)).unwrap())
}

fn assert_blames(run: &Run, method: &str) {
    let [violation] = &run.report.violations[..] else { panic!("{:?}", run.report.violations) };
    let first_line = violation.to_string().lines().next().unwrap().to_owned();
    assert!(
        first_line.starts_with("determinism") && first_line.contains(", at peer-"),
        "{violation}"
    );
    assert!(first_line.contains(&format!("diary/3 {method:?}")), "{violation}");
}

#[test]
fn an_honest_role_replays_in_another_process() {
    let name = "an_honest_role_replays_in_another_process";
    if let Some(run) = against_a_second_process(name, Once(|| Diary::at(3).honest())) {
        assert!(run.report.ok, "{:?}", run.report.violations);
    }
}

#[test]
fn a_role_that_iterates_a_hash_map_is_named() {
    let name = "a_role_that_iterates_a_hash_map_is_named";
    if let Some(run) = against_a_second_process(name, Once(|| Diary::at(3).tally())) {
        assert_blames(&run, "tally");
    }
}

#[test]
fn a_role_that_reads_the_wall_clock_is_named() {
    let name = "a_role_that_reads_the_wall_clock_is_named";
    if let Some(run) = against_a_second_process(name, Once(|| Diary::at(3).stamp())) {
        assert_blames(&run, "stamp");
    }
}

#[test]
fn a_method_that_reads_the_wall_clock_after_a_sleep_is_named() {
    let name = "a_method_that_reads_the_wall_clock_after_a_sleep_is_named";
    if let Some(run) = against_a_second_process(name, Once(|| Diary::at(3).stamp_later())) {
        assert_blames(&run, "stamp_later");
    }
}

fn trace(scenario: &Scenario, seed: u64, options: Options) -> (Vec<u8>, Run) {
    let mut trace = Vec::new();
    let run =
        Simulator::new(Registry::stock()).run_with(scenario, seed, options.tracing(&mut trace));
    (trace, run.unwrap())
}

#[test]
fn threads_and_logging_change_nothing() {
    let scenario = Scenario::parse(
        r#"
        name = "busy"
        duration = "2s"
        fabric = { peers = 40, sites = 8, roles = 60, slots = 256, wan_rtt = ["10ms", "60ms"] }
        load = { rate = 6000, preload_chunks = 200 }
        sim = { couriers = 3 }
        fault = [
            { at = "500ms", kind = "power_loss", who = "site:0", lasts = "1s" },
            { at = "500ms", kind = "kill", who = "marked", on_mark = "activating", lasts = "1s" },
        ]
        "#,
    )
    .unwrap();
    let (alone, run) = trace(&scenario, 1, Options { steps: true, ..Options::default() });
    assert!(run.report.ok, "{:?}", run.report.violations);
    let mut log = Vec::new();
    let logged = Some((Default::default(), &mut log as &mut dyn Write));
    let (threaded, _) =
        trace(&scenario, 1, Options { threads: 3, steps: true, log: logged, trace: None });
    assert!(alone == threaded);
    assert!(String::from_utf8(log).unwrap().contains("fault Kill("));

    let (_, without_steps) = trace(&scenario, 1, Options::default());
    assert_eq!(run.report.trace_hash, without_steps.report.trace_hash);
    assert_ne!(run.report.trace_hash, trace(&scenario, 2, Options::default()).1.report.trace_hash);
}

#[test]
fn a_site_that_is_split_among_threads_runs_the_same() {
    let scenario = Scenario::parse(
        r#"
        name = "wings"
        duration = "1s"
        load = { rate = 6000, preload_chunks = 200 }
        fault = [
            { at = "200ms", kind = "kill", who = "peer:7", lasts = "300ms" },
            { at = "200ms", kind = "kill", who = "marked", on_mark = "activating", lasts = "1s" },
        ]
        [fabric]
        peers = 140
        sites = 3
        largest_site = 130
        roles = 400
        slots = 512
        wan_rtt = ["10ms", "60ms"]
        "#,
    )
    .unwrap();
    let on = |threads| trace(&scenario, 1, Options { threads, ..Options::default() });
    let (alone, run) = on(1);
    assert!(run.report.ok, "{:?}", run.report.violations);
    assert!(alone == on(2).0 && alone == on(4).0);
}

#[test]
fn a_seed_runs_the_same_after_other_seeds() {
    let hashes = |seeds: &mut dyn Iterator<Item = u64>| {
        let hash = |seed| (seed, trace(&draw(seed), seed, Options::default()).1.report.trace_hash);
        seeds.map(hash).collect::<std::collections::BTreeMap<_, _>>()
    };
    assert_eq!(hashes(&mut (0..12)), hashes(&mut (0..12).rev()));
}

#[test]
fn a_trace_that_is_cut_short_or_is_none_says_so() {
    let (simulator, scenario) = (Simulator::new(Registry::stock()), draw(1));
    let against =
        |mut trace: &[u8]| simulator.run_against(&scenario, 1, Options::default(), &mut trace);
    let (whole, _) = trace(&scenario, 1, Options::default());
    assert!(against(&whole).unwrap().report.ok);
    let cut = against(&whole[..whole.len() - 5]).unwrap();
    assert!(cut.report.violations[0].detail.contains("first differ"));
    assert!(against(b"name = 1").unwrap_err().to_string().contains("not a trace"));
}
