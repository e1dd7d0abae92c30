//! Roles that flood each other past the outbox's limit still drain, on whole peers.

use selvedge_role::{Context, Registry, role};
use selvedge_sim::{Scenario, Simulator, User, Verdict, Workload};
use selvedge_types::{Duration, Rng};
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const SHOUTS: u32 = 1100;

/// The simulator skips `check` when it excuses a slot, and the test would then prove nothing.
static WAS_CHECKED: AtomicBool = AtomicBool::new(false);

#[derive(Default, Serialize, Deserialize)]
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

    pub fn heard(&self) -> u64 {
        self.heard
    }
}

struct Canyon;

impl Workload for Canyon {
    type Record = ();

    async fn run(&self, user: User) -> Verdict {
        if user.site() == 0 {
            let shout =
                |(from, to): (&str, &str)| user.call(Echo::at(from).shout(to.into(), SHOUTS, 1));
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
        WAS_CHECKED.store(true, Relaxed);
        Ok(())
    }
}

#[test]
fn full_roles_in_a_cycle_drain_through_failovers() {
    let outbox = |seed: u64| selvedge_peer::Tuning::draw(&mut Rng::new(seed)).roles.outbox;
    let tuning = (0..).find(|&seed| 4 * outbox(seed) < SHOUTS.into()).unwrap();
    let scenario = format!(
        "name = 'x'
        duration = '8s'
        fabric = {{ peers = 3, sites = 3, roles = 0, slots = 16 }}
        fault = [{{ at = '1s', kind = 'kill', who = 'next:1', lasts = '1s', every = '3s' }}]
        sim = {{ tuning = {tuning} }}"
    );
    let simulator = Simulator::new(Registry::stock().with_role::<Echo>()).workload(Canyon);
    let report = simulator.run(&Scenario::parse(&scenario).unwrap(), 1).unwrap().report;
    assert!(report.ok && WAS_CHECKED.load(Relaxed), "{report}");
    assert!(report.generation_changes > 0, "no role failed over");
}
