//! A user's own role, with a bug that only a failover shows, is caught by a sweep.

use selvedge::sim::{Scenario, User, Verdict, Workload, draw};
use selvedge::{Duration, Program, role, stored};

#[stored]
#[derive(Default)]
struct Tickets {
    issued: u64,
}

#[role(kind = "tickets")]
impl Tickets {
    /// The bug: its author thought that this runs only when the role is created.
    fn on_start(&mut self) {
        self.issued = 0;
    }

    pub fn draw(&mut self) -> u64 {
        self.issued += 1;
        self.issued
    }
}

struct Queue;

impl Workload for Queue {
    type Record = ();

    async fn run(&self, user: User) -> Verdict {
        let mut last = 0;
        while !user.is_over() {
            if let Ok(ticket) = user.call(Tickets::at("desk").draw()).await {
                if ticket <= last {
                    return Err(format!("ticket {ticket} came after {last}"));
                }
                last = ticket;
            }
            user.sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    async fn check(&self, _: User, _: Vec<()>) -> Verdict {
        Ok(())
    }
}

#[test]
fn a_sweep_gives_the_seed_and_a_shrunk_scenario_that_both_replay() {
    let simulator = Program::new().role::<Tickets>().workload(Queue).simulator();
    let failure = simulator.sweep(0..16).unwrap().failures.remove(0);
    let (seed, drawn) = (failure.seed, draw(failure.seed));
    assert!(failure.violation.detail.contains("came after"), "{}", failure.violation);
    assert_eq!(simulator.run(&drawn, seed).unwrap().report.violations[0], failure.violation);

    let text = failure.shrunk.unwrap();
    assert!(text.len() < drawn.to_toml().len());
    let shrunk = Scenario::parse(&text).unwrap();
    let seed = selvedge::sim::Settings::of(&shrunk).unwrap().seed as u64;
    assert!(
        simulator.run(&shrunk, seed).unwrap().report.violations[0].detail.contains("came after")
    );
}
