//! How a program drives and checks its own roles, simulated or live.

use super::task::Code;
use super::{Task, User};
use selvedge_types::{Rng, Time};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

/// An error is a broken invariant, in words.
pub type Verdict = Result<(), String>;

/// A program's own requests and invariants, run beside a scenario's load and faults.
///
/// Await only what [`User`] returns, and take time and randomness only from it. Sites may run on
/// different threads, so they share nothing until each hands its record to `check`.
pub trait Workload: Send + Sync + 'static {
    /// What one site's user did and was told.
    type Record: Send + 'static;

    /// Runs once, when the fabric is up and before any fault.
    fn prepare(&self, _user: User) -> impl Future<Output = Verdict> + Send {
        async { Ok(()) }
    }

    /// Runs at every site during the faults, and returns once [`User::is_over`].
    fn run(&self, user: User) -> impl Future<Output = Result<Self::Record, String>> + Send;

    /// Runs once, after the fabric has recovered, with the records in the order of their sites.
    /// If the faults have rightly left some slot unavailable, it is skipped, and the report says so.
    fn check(&self, user: User, records: Vec<Self::Record>)
    -> impl Future<Output = Verdict> + Send;
}

/// The methods of a [`Workload`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Stage {
    Prepare,
    Run,
    Check,
}

/// One run of one workload. It keeps the sites' records for the check.
pub struct Script(Box<dyn Fn(Stage, User) -> Code + Send + Sync>);

impl Script {
    /// The work of one site in a run that began at `origin`.
    pub fn task(&self, stage: Stage, site: usize, rng: Rng, origin: Time) -> Task {
        let user = User::new(site as u32, rng);
        Task::new(user.clone(), self.0(stage, user), origin)
    }
}

/// Makes a fresh script for each run.
pub type Scripts = Arc<dyn Fn() -> Script + Send + Sync>;

pub fn scripts<W: Workload>(workload: W) -> Scripts {
    let workload = Arc::new(workload);
    Arc::new(move || {
        let workload = workload.clone();
        let records = Arc::new(Mutex::new(BTreeMap::new()));
        Script(Box::new(move |stage, user| {
            let (workload, records) = (workload.clone(), records.clone());
            Box::pin(async move {
                let records = || records.lock().unwrap_or_else(PoisonError::into_inner);
                match stage {
                    Stage::Prepare => workload.prepare(user).await,
                    Stage::Run => {
                        let site = user.site();
                        let record = workload.run(user).await?;
                        records().insert(site, record);
                        Ok(())
                    }
                    Stage::Check => {
                        let records = std::mem::take(&mut *records()).into_values().collect();
                        workload.check(user, records).await
                    }
                }
            })
        }))
    })
}
