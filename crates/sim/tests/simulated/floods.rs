//! Roles that flood each other past the limits on effects and async calls still drain, on whole peers.

use selvedge_role::{Call, Context, Flow, Registry, Result, Tuning, role, stored};
use selvedge_sim::{Scenario, Simulator, User, Verdict, Workload};
use selvedge_types::{Duration, Rng};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const SHOUTS: u32 = 1100;

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Echo {
    heard: u64,
}

#[role(kind = "echo", crate = selvedge_role)]
impl Echo {
    /// Sends `count` messages, each of which is answered by two, `depth` times over.
    pub fn shout(&mut self, cx: &mut Context, to: String, count: u32, depth: u32) {
        self.heard += 1;
        for _ in 0..count {
            let answers = if depth > 0 { 2 } else { 0 };
            cx.send(Echo::at(&to).shout(cx.name().into(), answers, depth.saturating_sub(1)));
        }
    }

    /// Begins `count` async calls, each of which waits for a call that queues behind them all.
    pub fn summon(&mut self, cx: &mut Context, to: String, count: u32) {
        self.heard += 1;
        for _ in 0..count {
            cx.send(Echo::at(&to).visit(cx.name().into(), 2));
        }
    }

    async fn visit(cx: Flow<'_, Self>, from: String, depth: u32) -> Result {
        if depth > 0 {
            cx.call(Echo::at(from).visit(cx.name().into(), depth - 1)).await?;
        }
        cx.step("hear", |me, _| {
            me.heard += 1;
            Ok(())
        })
    }

    pub fn heard(&self) -> u64 {
        self.heard
    }
}

struct Canyon {
    begin: fn(EchoRef, String) -> Call<()>,
    /// The simulator skips `check` when it excuses a slot, and the test would then prove nothing.
    was_checked: Arc<AtomicBool>,
}

impl Workload for Canyon {
    type Record = ();

    async fn run(&self, user: User) -> Verdict {
        if user.site() == 0 {
            let shout =
                |(from, to): (&str, &str)| user.call((self.begin)(Echo::at(from), to.into()));
            for answer in [("a", "b"), ("b", "a"), ("self", "self")].map(shout) {
                answer.await?;
            }
        }
        Ok(())
    }

    async fn check(&self, user: User, _: Vec<()>) -> Verdict {
        user.sleep(Duration::from_secs(60)).await;
        for name in ["a", "b", "self"] {
            assert_eq!(
                user.call(Echo::at(name).heard()).await?,
                1 + 3 * u64::from(SHOUTS),
                "{name}"
            );
        }
        self.was_checked.store(true, Relaxed);
        Ok(())
    }
}

#[test]
fn full_roles_in_a_cycle_drain_through_failovers() {
    assert_drains(|limits| limits.outbox, |echo, to| echo.shout(to, SHOUTS, 1));
}

#[test]
fn roles_full_of_async_calls_drain_through_failovers() {
    assert_drains(|limits| limits.outbox.max(limits.flows), |echo, to| echo.summon(to, SHOUTS));
}

fn assert_drains(limit: fn(Tuning) -> u64, begin: fn(EchoRef, String) -> Call<()>) {
    let is_tight = |&seed: &u64| {
        4 * limit(selvedge_peer::Tuning::draw(&mut Rng::new(seed)).roles) < SHOUTS.into()
    };
    let (tuning, was_checked) = ((0..).find(is_tight).unwrap(), Arc::<AtomicBool>::default());
    let canyon = Canyon { begin, was_checked: was_checked.clone() };
    let scenario = format!(
        "name = 'x'
        duration = '8s'
        fabric = {{ peers = 3, sites = 3, roles = 0, slots = 16 }}
        fault = [{{ at = '1s', kind = 'kill', who = 'next:1', lasts = '1s', every = '3s' }}]
        sim = {{ tuning = {tuning} }}"
    );
    let simulator = Simulator::new(Registry::stock().with_role::<Echo>()).workload(canyon);
    let report = simulator.run(&Scenario::parse(&scenario).unwrap(), 1).unwrap().report;
    assert!(report.ok && was_checked.load(Relaxed), "{report}");
    assert!(report.generation_changes > 0, "no role failed over");
}

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Crier {
    heard: u64,
}

#[role(kind = "crier", crate = selvedge_role)]
impl Crier {
    pub fn cry(&mut self, cx: &mut Context, kind: String, count: u32) {
        (0..count).for_each(|name| cx.send(Call::<()>::untyped(&kind, name, "hear", &())));
    }

    pub fn hear(&mut self) {
        self.heard += 1;
    }

    pub fn heard(&self) -> u64 {
        self.heard
    }
}

/// Sends to more roles than a burst holds, behind twice as many of a kind that nobody runs.
struct Town(Arc<AtomicBool>);

impl Workload for Town {
    type Record = ();

    async fn run(&self, user: User) -> Verdict {
        for (kind, count) in [("cryer", 2 * SHOUTS), ("crier", SHOUTS)] {
            user.call(Crier::at("town").cry(kind.into(), count)).await?;
        }
        Ok(())
    }

    async fn check(&self, user: User, _: Vec<()>) -> Verdict {
        user.sleep(Duration::from_secs(30)).await;
        for name in 0..SHOUTS {
            assert_eq!(user.call(Crier::at(name).heard()).await?, 1, "{name}");
        }
        self.0.store(true, Relaxed);
        Ok(())
    }
}

/// The simulator fails the run if a handler's work outgrows its input.
#[test]
fn messages_to_many_roles_cost_work_in_proportion_through_a_failover() {
    let was_checked = Arc::<AtomicBool>::default();
    let scenario = "name = 'x'
        duration = '8s'
        fabric = { peers = 3, sites = 1, roles = 0, slots = 16 }
        fault = [{ at = '1s', kind = 'kill', who = 'next:1', lasts = '1s', every = '2s' }]";
    let simulator = Simulator::new(Registry::stock().with_role::<Crier>());
    let run =
        simulator.workload(Town(was_checked.clone())).run(&Scenario::parse(scenario).unwrap(), 1);
    let run = run.unwrap();
    // The messages for the kind that nobody runs are reported, and nothing else is.
    let violations = Vec::from_iter(run.report.violations.iter().map(ToString::to_string));
    let waits = "liveness: a message waits for a kind of role that the program does not register";
    assert!(violations == [waits] && was_checked.load(Relaxed), "{}", run.report);
    assert_eq!(run.report.role_panics, Some(0), "only one kind of stuck work is reported");
    // Without a growing rest, each lost message would be tried about a hundred times.
    let tries = run.marks["outbox-sends-again"] / u64::from(2 * SHOUTS);
    assert!((5..40).contains(&tries), "{tries} tries each");
}
