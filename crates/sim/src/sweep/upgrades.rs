//! Roles that are not declared, in two versions, and a workload that calls them while peers go from
//! the first to the second as they restart.

use crate::{User, Verdict, Workload};
use selvedge_role::{Context, Flow, Result, Value, role, stored};
use selvedge_types::Duration;

const HEIRLOOMS: u64 = 2;

/// How many of a run's sites call them.
const BUSY_SITES: u32 = 2;

/// The first version.
#[stored(crate = selvedge_role)]
#[derive(Default)]
pub struct Pounds {
    pounds: u64,
}

#[role(kind = "sim-heirloom", crate = selvedge_role)]
impl Pounds {
    /// Adds a pound, and returns how many there are.
    pub fn add(&mut self) -> u64 {
        self.pounds += 1;
        self.pounds
    }

    /// The second version lacks this method, so a call that it finds asleep can never go on.
    pub async fn doze(flow: Flow<'_, Self>) -> Result {
        flow.sleep(Duration::from_secs(2)).await
    }
}

/// The second version, which the first refuses to touch.
#[stored(crate = selvedge_role)]
#[derive(Default)]
pub struct Pence {
    pence: u64,
}

#[role(kind = "sim-heirloom", version = 2, crate = selvedge_role)]
impl Pence {
    fn on_migrate(_: &mut Context, _from: u32, value: &mut Value) -> Result {
        *value = serde_json::json!({ "pence": value["pounds"].as_u64().unwrap_or(0) * 100 });
        Ok(())
    }

    /// As [`Pounds::add`]. It also sends an heir one message that only the second version takes,
    /// and then one that either does.
    pub fn add(&mut self, cx: &mut Context) -> u64 {
        self.pence += 100;
        cx.send(Heir::at(cx.name()).inherit(self.pence));
        cx.send(Heir::at(cx.name()).count(self.pence));
        self.pence / 100
    }
}

/// The first version of an heir, which lacks a method.
#[stored(crate = selvedge_role)]
#[derive(Default)]
pub struct Minor {
    pence: u64,
    missed: Option<u64>,
}

#[role(kind = "sim-heir", crate = selvedge_role)]
impl Minor {
    fn count(&mut self, pence: u64) {
        self.missed = self.missed.or((self.pence != pence).then_some(pence));
    }

    /// The first sum that it was to have been sent and was not.
    pub fn missed(&self) -> Option<u64> {
        self.missed
    }
}

/// The second version of an heir.
#[stored(crate = selvedge_role)]
#[derive(Default)]
pub struct Heir(Minor);

#[role(kind = "sim-heir", crate = selvedge_role)]
impl Heir {
    fn inherit(&mut self, pence: u64) {
        self.0.pence = pence;
    }

    fn count(&mut self, pence: u64) {
        self.0.count(pence);
    }

    /// As [`Minor::missed`].
    pub fn missed(&self) -> Option<u64> {
        self.0.missed
    }
}

/// Shows that no migration loses or repeats a call, that a refused call did nothing, and that a
/// message waits for a build that can take it.
pub struct Heirlooms;

/// For each call that may have run: its role, and the sum that it was told.
type Sums = Vec<(u64, Option<u64>)>;

impl Workload for Heirlooms {
    type Record = Sums;

    async fn run(&self, user: User) -> Result<Sums, String> {
        let mut sums = Sums::new();
        while !user.is_over() && user.site() < BUSY_SITES {
            let name = user.random(HEIRLOOMS);
            if user.random(16) == 0 {
                let _any_outcome = user.call(Pounds::at(name).doze()).await;
            }
            match user.call(Pounds::at(name).add()).await {
                Ok(sum) => sums.push((name, Some(sum))),
                Err(error) if error.may_have_run() => sums.push((name, None)),
                Err(_) => {}
            }
            user.sleep(Duration::from_millis(user.random(300))).await;
        }
        Ok(sums)
    }

    async fn check(&self, user: User, records: Vec<Sums>) -> Verdict {
        for name in 0..HEIRLOOMS {
            if let Ok(Some(pence)) = user.call(Heir::at(name).missed()).await {
                return Err(format!("heir {name} never got its message of {pence} pence"));
            }
            let calls = || records.iter().flatten().filter(|(own, _)| *own == name);
            let mut sums: Vec<u64> = calls().filter_map(|(_, sum)| *sum).collect();
            sums.sort_unstable();
            let most = calls().count() as u64;
            if !sums.is_sorted_by(|a, b| a < b) || sums.last() > Some(&most) {
                return Err(format!("heirloom {name} answered {sums:?} to at most {most} calls"));
            }
        }
        Ok(())
    }
}
