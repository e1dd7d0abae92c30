//! A rolling upgrade that raises a role's `version`, in the simulator.

use crate::simulated::ROLLING;
use selvedge::sim::{Scenario, User, Verdict, Workload};
use selvedge::{Context, Program, Value, role, stored};

const PURSES: u32 = 8;

#[stored]
#[derive(Default)]
struct Euros {
    euros: u64,
}

#[role(kind = "purse")]
impl Euros {
    pub fn add_euro(&mut self) -> u64 {
        self.euros += 1;
        self.euros
    }
}

#[stored]
#[derive(Default)]
struct Cents {
    cents: u64,
}

#[role(kind = "purse", version = 2)]
impl Cents {
    fn on_migrate(_: &mut Context, _from: u32, value: &mut Value) -> selvedge::Result {
        *value = serde_json::json!({ "cents": value["euros"].as_u64().unwrap_or(0) * 100 });
        Ok(())
    }

    pub fn add_euro(&mut self) -> u64 {
        self.cents += 100;
        self.cents / 100
    }

    pub fn cents(&self) -> u64 {
        self.cents
    }
}

struct Savers;

fn purses(site: u32) -> impl Iterator<Item = String> {
    (0..PURSES).map(move |purse| format!("{site}-{purse}"))
}

impl Workload for Savers {
    /// How many euros each of a site's purses has.
    type Record = u64;

    async fn run(&self, user: User) -> Result<u64, String> {
        let mut saved = 0;
        while !user.is_over() {
            saved += 1;
            for purse in purses(user.site()) {
                match user.call(Euros::at(&purse).add_euro()).await {
                    Ok(total) if total == saved => {}
                    answer => return Err(format!("euro {saved} of {purse} gave {answer:?}")),
                }
            }
        }
        Ok(saved)
    }

    async fn check(&self, user: User, records: Vec<u64>) -> Verdict {
        for (site, saved) in (0..).zip(records) {
            for purse in purses(site) {
                match user.call(Cents::at(&purse).cents()).await {
                    Ok(cents) if cents == saved * 100 => {}
                    answer => return Err(format!("{purse} saved {saved}, and has {answer:?}")),
                }
            }
        }
        Ok(())
    }
}

#[test]
fn a_raised_version_fails_no_request() {
    let (old, new) = (Program::new().role::<Euros>(), Program::new().role::<Cents>());
    let simulator = new.workload(Savers).simulator().upgrading_from(old.registry());
    for seed in 0..3 {
        let report = simulator.run(&Scenario::parse(ROLLING).unwrap(), seed).unwrap().report;
        assert!(report.ok, "{report}");
    }
}
