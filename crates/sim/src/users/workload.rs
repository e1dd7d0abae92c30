//! How a program drives and checks its own roles in the simulator.

use super::User;
use std::collections::BTreeMap;
use std::pin::Pin;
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

pub type Task = Pin<Box<dyn Future<Output = Verdict> + Send>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Prepare,
    Run,
    Check,
}

/// Makes the tasks of one run of one workload.
pub type Script = Box<dyn Fn(Stage, User) -> Task + Send + Sync>;

/// Makes a fresh script for each run.
pub type Scripts = Arc<dyn Fn() -> Script + Send + Sync>;

pub fn scripts<W: Workload>(workload: W) -> Scripts {
    let workload = Arc::new(workload);
    Arc::new(move || {
        let workload = workload.clone();
        let records = Arc::new(Mutex::new(BTreeMap::new()));
        Box::new(move |stage, user| {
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
        })
    })
}
