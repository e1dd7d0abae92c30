//! A run must not pass when its checks were skipped without cause, or its faults or roles never worked.

use selvedge::sim::{Excuse, Options, Scenario, Sweep, User, Verdict, Workload};
use selvedge::{Context, Duration, Flow, OutsideEffect, Program, Result, role, stored};
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Six peers in three sites under a light load, with these faults.
fn scenario(faults: &str) -> Scenario {
    let text = format!(
        r#"name = "verdicts"
        duration = "40s"
        fabric = {{ peers = 6, sites = 3, roles = 4, slots = 64 }}
        load = {{ rate = 10 }}
        fault = [{faults}]"#
    );
    Scenario::parse(&text).unwrap()
}

/// Its invariant never holds, so a run passes only if `check` was skipped.
struct Broken;

impl Workload for Broken {
    type Record = ();

    async fn run(&self, _: User) -> Verdict {
        Ok(())
    }

    async fn check(&self, _: User, _: Vec<()>) -> Verdict {
        Err("the invariant is broken".into())
    }
}

fn assert_is_checked(faults: &str) {
    let simulator = Program::new().workload(Broken).simulator();
    let report = simulator.run(&scenario(faults), 1).unwrap().report;
    assert_eq!((report.failed(), report.acknowledged_lost), (0, 0), "every slot served");
    assert!(!report.ok, "the run passed, since the workload's check was skipped");
}

#[test]
fn invariants_are_checked_with_no_fault() {
    assert_is_checked("");
}

#[test]
fn invariants_are_checked_under_slight_loss() {
    assert_is_checked(r#"{ at = "0s", kind = "lossy", who = "peers:6", amount = "0.1%" }"#);
}

#[test]
fn invariants_are_checked_with_slightly_slow_disks() {
    assert_is_checked(r#"{ at = "0s", kind = "slow_disk", who = "peers:2", amount = "1ms" }"#);
}

#[test]
fn invariants_are_checked_after_two_disks_were_replaced_in_turn() {
    assert_is_checked(
        r#"{ at = "1s", kind = "wipe", who = "peer:0", lasts = "1s" },
           { at = "35s", kind = "wipe", who = "peer:2", lasts = "1s" }"#,
    );
}

#[test]
fn invariants_are_checked_whenever_the_fabric_serves() {
    assert_is_checked(
        r#"{ at = "1s", kind = "corrupt", who = "peer:0", amount = 1 },
           { at = "35s", kind = "corrupt", who = "peer:2", amount = 1 }"#,
    );
    assert_is_checked(r#"{ at = "0s", kind = "small_disk", who = "peers:6", amount = 100000000 }"#);
}

#[test]
fn a_repaired_disk_excuses_no_later_loss() {
    let faults = r#"{ at = "1s", kind = "wipe", who = "peer:0", lasts = "1s" },
        { at = "35s", kind = "kill", who = "peer:2" }"#;
    let report = Program::new().simulator().run(&scenario(faults), 1).unwrap().report;
    assert!(report.ok && report.excused.is_empty(), "{report}");
}

#[test]
fn a_skipped_check_is_reported() {
    let simulator = Program::new().workload(Broken).simulator();
    let faults = r#"{ at = "39s", kind = "kill", who = "peers:4" }"#;
    let report = simulator.run(&scenario(faults), 1).unwrap().report;
    assert!(report.ok && report.excused[&Excuse::WorkloadChecks] == 1, "{report}");
    assert!(report.to_string().contains("1 workloads were not checked"), "{report}");
}

#[test]
#[should_panic(expected = "every run skipped")]
fn a_sweep_that_checked_nothing_is_not_ok() {
    let excused = [(Excuse::WorkloadChecks, 2)].into();
    Sweep { runs: 2, excused, ..Sweep::default() }.assert_ok();
}

#[test]
fn a_fault_that_waits_for_a_mark_that_does_not_exist_is_refused() {
    let fault = r#"{ at = "1s", kind = "kill", who = "marked", on_mark = "activatng" }"#;
    let error = Program::new().simulator().run(&scenario(fault), 1).unwrap_err();
    assert!(error.to_string().contains("`fault[0].on_mark` is \"activatng\""), "{error}");
}

#[test]
fn holders_are_declared_lost_even_if_the_mark_never_comes_so_that_their_lists_are_judged() {
    let text = r#"name = "x"
        duration = "5s"
        fabric = { peers = 9, sites = 1, roles = 1, slots = 1, grace = "500ms" }
        fault = [
            { at = "1s", kind = "kill", who = "peer:2" },
            { at = "1s", kind = "kill", who = "peer:4" },
            { at = "2s", kind = "declare_lost", who = "peer:2", on_mark = "segment-rot" },
            { at = "2s", kind = "declare_lost", who = "peer:4", on_mark = "segment-rot" },
        ]"#;
    let report = Program::new().simulator().run(&Scenario::parse(text).unwrap(), 1).unwrap().report;
    assert!(report.ok && report.idle_faults.is_empty(), "{report}");
    assert!(!report.excused.contains_key(&Excuse::UnreadLists), "{report}");
}

#[test]
fn faults_that_struck_nobody_are_listed() {
    let faults = r#"{ at = "1s", kind = "remove", who = "peer:0" },
        { at = "2s", kind = "declare_lost", who = "peers:1" },
        { at = "3s", kind = "kill", who = "marked", on_mark = "segment-rot" },
        { at = "4s", kind = "kill", who = "peer:1", lasts = "1s" }"#;
    let report = Program::new().simulator().run(&scenario(faults), 1).unwrap().report;
    assert_eq!(report.idle_faults, [0, 1, 2]);
}

#[stored]
#[derive(Default)]
struct Shop;

#[role(kind = "shop")]
impl Shop {
    pub fn book(&mut self, cx: &mut Context) {
        cx.send_outside("databse", &1);
    }

    pub fn file(&mut self, cx: &mut Context) {
        cx.send_outside("database", &1);
    }

    pub fn restock(&mut self, cx: &mut Context) {
        cx.send(Shop::at("depot").flood());
    }

    pub fn plan(&mut self, cx: &mut Context) {
        cx.set_timer("plan", Duration::from_millis(5), Shop::at(cx.name()).flood());
    }

    /// Its turn is too large to commit.
    fn flood(&mut self, cx: &mut Context) {
        (0..64).for_each(|_| cx.send_outside("database", &"x".repeat(500_000)));
    }

    pub fn order(&mut self, cx: &mut Context) {
        cx.send(Shop::at("depot").ship());
    }

    pub fn bill(&mut self, cx: &mut Context) {
        cx.send(Till::at("front").ring());
    }

    pub fn remind(&mut self, cx: &mut Context) {
        cx.set_timer("reminder", Duration::from_millis(5), Shop::at(cx.name()).fail());
    }

    pub fn complain(&mut self, cx: &mut Context) {
        cx.send(Shop::at("depot").fail());
    }

    pub async fn shrug(cx: Flow<'_, Self>) {
        cx.call(Shop::at("depot").fail()).await.ok();
    }

    fn fail(&mut self, _: &mut Context) {
        panic!("a bug")
    }

    pub fn dig(&mut self, _: &mut Context) {
        dig(48);
    }

    async fn ship(cx: Flow<'_, Self>) -> Result {
        cx.sleep(Duration::from_millis(5)).await?;
        panic!("a bug")
    }
}

/// The program does not register it.
#[stored]
#[derive(Default)]
struct Till;

#[role(kind = "till")]
impl Till {
    pub fn ring(&mut self, _: &mut Context) {}
}

/// Takes 64 KiB of stack for each level.
fn dig(levels: u32) {
    let mut room = [0u8; 64 << 10];
    std::hint::black_box(&mut room);
    if levels > 0 {
        dig(levels - 1);
    }
    std::hint::black_box(&room);
}

/// Makes one call, which succeeds.
struct Once(fn() -> selvedge::Call<()>);

impl Workload for Once {
    type Record = ();

    async fn run(&self, user: User) -> Verdict {
        user.call(self.0()).await.map_err(|error| error.to_string())
    }

    async fn check(&self, _: User, _: Vec<()>) -> Verdict {
        Ok(())
    }
}

fn program(workload: Once) -> Program {
    let database = |_: &OutsideEffect| Ok("null".into());
    Program::new().role::<Shop>().resource("database", database).workload(workload)
}

fn assert_fails(workload: Once, words: &str) {
    let report = program(workload).simulator().run(&scenario(""), 1).unwrap().report;
    assert!(report.violations.iter().any(|it| it.detail.contains(words)), "{report}");
}

#[test]
fn an_effect_for_a_resource_that_the_program_lacks_fails_the_run() {
    assert_fails(Once(|| Shop::at("a").book()), "\"databse\", which is no resource");
}

#[test]
fn a_call_or_a_timer_that_panics_for_good_fails_the_run() {
    assert_fails(Once(|| Shop::at("a").order()), "a bug");
    assert_fails(Once(|| Shop::at("a").remind()), "a bug");
}

#[test]
fn a_message_that_panics_fails_the_run() {
    assert_fails(Once(|| Shop::at("a").complain()), "a bug");
}

#[test]
fn a_panic_that_its_caller_has_heard_of_shows_in_the_verdict() {
    let simulator = program(Once(|| Shop::at("a").shrug())).simulator();
    let report = simulator.run(&scenario(""), 1).unwrap().report.to_string();
    assert!(report.ends_with("ok, but role code panicked"), "{report}");
}

#[test]
fn a_message_for_a_kind_that_the_program_lacks_fails_the_run() {
    assert_fails(Once(|| Shop::at("a").bill()), "does not register");
}

#[test]
fn a_message_or_a_timer_whose_turn_is_always_too_large_fails_the_run() {
    assert_fails(Once(|| Shop::at("a").restock()), "a message is put off");
    assert_fails(Once(|| Shop::at("a").plan()), "a timer is put off");
}

#[test]
fn an_effect_fails_the_run_only_if_its_resource_never_takes_it() {
    let report_after = |refusals: u32| {
        let database = move || {
            let tries = AtomicU32::new(0);
            move |_: &OutsideEffect| match tries.fetch_add(1, Relaxed) < refusals {
                true => Err("no such table".to_owned()),
                false => Ok("null".into()),
            }
        };
        let simulator = program(Once(|| Shop::at("a").file())).simulator();
        simulator.resource("database", database).run(&scenario(""), 1).unwrap().report
    };
    let (late, never) = (report_after(20), report_after(u32::MAX));
    assert!(late.ok && late.simulated_s > Some(50.0), "{late}");
    assert!(never.violations.iter().any(|it| it.detail.contains("no such table")), "{never}");
}

#[stored]
#[derive(Default)]
struct Yard {
    is_clear: bool,
}

#[role(kind = "yard")]
impl Yard {
    pub fn expect_a_load(&mut self, cx: &mut Context) {
        cx.send(Yard::at("back").clear_later());
        cx.send(Yard::at("back").unload());
    }

    fn clear_later(&mut self, cx: &mut Context) {
        cx.set_timer("clearing", Duration::from_secs(150), Yard::at("back").clear());
    }

    fn clear(&mut self, _: &mut Context) {
        self.is_clear = true;
    }

    /// Its turn is too large to commit until the yard is clear.
    fn unload(&mut self, cx: &mut Context) {
        let crates = if self.is_clear { 1 } else { 64 };
        (0..crates).for_each(|_| cx.send_outside("database", &"x".repeat(500_000)));
    }

    pub fn open_gates(&mut self, cx: &mut Context) {
        (0..40).for_each(|gate| cx.send(Yard::at(gate).report()));
    }

    fn report(&mut self, cx: &mut Context) {
        cx.send_outside("database", &1);
        cx.set_timer("report", Duration::from_secs(3), Yard::at(cx.name()).report());
    }
}

#[test]
fn a_message_that_is_put_off_only_for_a_while_passes() {
    let simulator = program(Once(|| Yard::at("front").expect_a_load())).role::<Yard>().simulator();
    let run = simulator.run(&scenario(""), 1).unwrap();
    assert!(run.report.ok && run.marks["role-letter-waits"] > 1, "{}", run.report);
}

#[test]
fn a_resource_may_refuse_some_effect_at_every_moment_if_it_takes_each_in_the_end() {
    let database = || {
        let tried = Mutex::new(BTreeMap::new());
        move |effect: &OutsideEffect| {
            let mut tried = tried.lock().unwrap();
            let tries = tried.entry((effect.fence.role.clone(), effect.seq)).or_insert(0);
            *tries += 1;
            if *tries > 3 { Ok("null".into()) } else { Err("busy".to_owned()) }
        }
    };
    let simulator = program(Once(|| Yard::at("front").open_gates())).role::<Yard>().simulator();
    let report = simulator.resource("database", database).run(&scenario(""), 1).unwrap().report;
    assert!(report.ok, "{report}");
}

#[test]
fn an_expectation_fails_if_nothing_was_measured_for_it() {
    let reads = "load = { rate = 10, preload_chunks = 1, mix = { chunk_get = 1 } }";
    for (key, roles, load) in [
        ("role_read_p99_ms", 1, reads),
        ("role_write_p99_ms", 1, reads),
        ("chunk_put_p99_ms", 1, reads),
        ("chunk_get_p99_ms", 1, ""),
        ("other_roles_p99_ms", 1, "load = { rate = 10, mix = { role_read = 1 } }"),
        ("failed", 1, ""),
        ("acknowledged_lost", 1, ""),
        ("longest_role_gap_ms", 0, reads),
        ("longest_unforced_gap_ms", 0, reads),
        ("generation_changes", 0, reads),
        ("most_generation_changes", 0, reads),
    ] {
        let text = format!(
            "name = 'x'\nduration = '1s'\nfabric = {{ peers = 3, sites = 1, roles = {roles} }}\n\
            expect.{key} = 1000\n{load}"
        );
        let run = Program::new().simulator().run(&Scenario::parse(&text).unwrap(), 1).unwrap();
        let words = format!("expectation: {key} was not measured");
        assert!(run.report.to_string().contains(&words), "{key}: {}", run.report);
    }
}

#[test]
fn a_fault_that_stops_no_peer_excuses_nothing() {
    for (kind, amount) in [
        ("lossy", "14%"),
        ("slow_disk", "1400ms"),
        ("failing_reads", "29%"),
        ("failing_sync", "9%"),
    ] {
        let faults = format!(
            "{{ at = '1s', kind = '{kind}', who = 'peers:6', amount = '{amount}' }},
            {{ at = '3s', kind = 'kill', who = 'peer:1', lasts = '4s' }}"
        );
        let report = Program::new().simulator().run(&scenario(&faults), 1).unwrap().report;
        assert!(report.ok && report.excused.is_empty(), "{kind}: {report}");
    }
}

/// Such disks lose bodies as fast as they fetch them, so the fabric rightly never says it is mended.
#[test]
fn disks_that_go_on_failing_most_reads_excuse_recovery_and_no_unread_chunk() {
    let faults = "{ at = '1s', kind = 'failing_reads', who = 'peers:6', amount = '59%' },
        { at = '3s', kind = 'kill', who = 'peer:1', lasts = '4s' }";
    let report = Program::new().simulator().run(&scenario(faults), 1).unwrap().report;
    assert!(report.ok && report.excused.contains_key(&Excuse::Recovery), "{report}");
    assert!(!report.excused.contains_key(&Excuse::UnreadChunks), "{report}");
}

#[test]
fn a_small_disk_excuses_nothing_while_it_has_room() {
    let excused = |bytes: u32| {
        let fault =
            format!("{{ at = '0s', kind = 'small_disk', who = 'peers:6', amount = {bytes} }}");
        let report = Program::new().simulator().run(&scenario(&fault), 1).unwrap().report;
        assert!(report.ok, "{report}");
        report.excused
    };
    assert_eq!(excused(20_000_000), [].into());
    assert!(excused(100_000).contains_key(&Excuse::Recovery));
}

#[test]
fn deep_role_code_runs_alike_on_any_number_of_threads() {
    let simulator = program(Once(|| Shop::at("a").dig())).simulator();
    let [one, three] = [1, 3].map(|threads| {
        let options = Options { threads, ..Options::default() };
        simulator.run_with(&scenario(""), 1, options).unwrap().report
    });
    assert!(one.ok && one.trace_hash == three.trace_hash, "{one}");
}
