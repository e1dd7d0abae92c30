//! What Lanternway's users do in a simulation, and what must be true afterwards.

mod files;
mod invariants;

use crate::roles::{Mesh, release_options};
use selvedge::dataset::Source;
use selvedge::dataset::{self, Version};
use selvedge::sim::{User, Verdict, Workload};
use selvedge::{CallError, Duration, Failure};
use std::collections::BTreeMap;

/// Short enough for many assignments to run out in a run.
const LEASE_SECONDS: u64 = 2;

/// At every site, someone publishes, fetches, requests and relays datasets.
#[derive(Clone, Copy, Debug)]
pub struct Volunteers(pub Mesh);

/// What one volunteer was told, by dataset or by site.
#[derive(Default)]
pub struct Record {
    published: BTreeMap<String, Tries<Version>>,
    requested: BTreeMap<String, Tries<u64>>,
    completed: BTreeMap<String, Tries<u64>>,
    newest_seen: BTreeMap<String, u64>,
}

/// The calls of one sort that took effect, and how many more may have.
struct Tries<T> {
    done: Vec<T>,
    unknown: u64,
}

impl<T> Default for Tries<T> {
    fn default() -> Self {
        Tries { done: Vec::new(), unknown: 0 }
    }
}

/// Why an action ended early.
enum Setback {
    /// The fabric did not answer, which is allowed during faults.
    Unavailable(CallError),
    /// An invariant is broken.
    Broken(String),
}

impl From<CallError> for Setback {
    fn from(error: CallError) -> Setback {
        match error {
            CallError::Fabric(Failure::Refused { .. } | Failure::Unknown(_)) => {
                Setback::Unavailable(error)
            }
            _ => Setback::Broken(format!("a call failed: {error}")),
        }
    }
}

impl From<dataset::Error> for Setback {
    fn from(error: dataset::Error) -> Setback {
        match error {
            dataset::Error::Fabric(failure) => CallError::Fabric(failure).into(),
            _ => Setback::Broken(error.to_string()),
        }
    }
}

/// Fails with a broken invariant unless a condition holds.
macro_rules! require {
    ($condition:expr, $($why:tt)+) => {
        if !$condition {
            return Err($crate::workload::Setback::Broken(format!($($why)+)));
        }
    };
}
use require;

impl<T> Tries<T> {
    fn note(&mut self, result: Result<T, CallError>) -> Result<(), Setback> {
        self.unknown += u64::from(result.as_ref().is_err_and(CallError::may_have_run));
        self.done.push(result?);
        Ok(())
    }
}

impl Workload for Volunteers {
    type Record = Record;

    async fn prepare(&self, user: User) -> Verdict {
        for declaration in self.0.declarations() {
            user.execute(declaration).await.map_err(|failure| failure.to_string())?;
        }
        Ok(())
    }

    async fn run(&self, user: User) -> Result<Record, String> {
        let (mesh, mut record) = (self.0, Record::default());
        // Few enough names that volunteers meet on them.
        let names = u64::from(mesh.0.get()).min(200) + 2;
        while !user.is_over() {
            let dataset = format!("dataset-{}", user.random(names));
            let site = format!("site-{}", user.random(names / 2));
            let acted = match user.random(4) {
                0 => record.publish(&user, mesh, dataset).await,
                1 => record.request(&user, mesh, dataset, site).await,
                _ => record.relay(&user, mesh, site).await,
            };
            if let Err(Setback::Broken(why)) = acted {
                return Err(why);
            }
            user.sleep(Duration::from_millis(user.random(200))).await;
        }
        Ok(record)
    }

    async fn check(&self, user: User, records: Vec<Record>) -> Verdict {
        invariants::check(&user, self.0, records).await
    }
}

impl Record {
    async fn publish(&mut self, user: &User, mesh: Mesh, dataset: String) -> Result<(), Setback> {
        let published = match user
            .datasets()
            .publish(&dataset, files::invent(user)?.allow_shrink(true), release_options())
            .await
        {
            Err(dataset::Error::Fabric(failure)) => Err(CallError::Fabric(failure)),
            // A publisher that was cut off for long must begin again.
            Err(error) if error.to_string().ends_with("publish it again") => return Ok(()),
            published => Ok(published?),
        };
        self.published.entry(dataset.clone()).or_default().note(published.clone())?;
        user.call(mesh.indexer(&dataset).refresh(dataset.clone())).await?;
        self.newest_seen.insert(dataset, published?.number);
        Ok(())
    }

    async fn request(
        &mut self,
        user: &User,
        mesh: Mesh,
        dataset: String,
        site: String,
    ) -> Result<(), Setback> {
        let latest = user.call(mesh.indexer(&dataset).latest(dataset.clone())).await?;
        let version = latest.map_or(0, |release| release.version);
        let seen = self.newest_seen.insert(dataset.clone(), version).unwrap_or(0);
        require!(version >= seen, "{dataset} went back from version {seen} to {version}");
        if version == 0 {
            return Ok(());
        }
        let transfer =
            user.call(mesh.coordinator(&site).request(mesh, site.clone(), dataset)).await;
        self.requested.entry(site).or_default().note(transfer)
    }

    async fn relay(&mut self, user: &User, mesh: Mesh, site: String) -> Result<(), Setback> {
        let coordinator = mesh.coordinator(&site);
        let claimed = user.call(coordinator.claim(site.clone(), LEASE_SECONDS)).await?;
        let Some(work) = claimed else { return Ok(()) };
        files::verify(user, &work.dataset, work.release.version).await?;
        if user.random(8) == 0 {
            // A slow relay races with its lease's timer, and with the next relay.
            user.sleep(Duration::from_millis(user.random(2000 * LEASE_SECONDS))).await;
        }
        match user.call(coordinator.complete(work.lease)).await {
            Err(CallError::Role(selvedge::Error::Rejected(_))) => Ok(()),
            ended => self.completed.entry(site).or_default().note(ended.map(|()| work.transfer)),
        }
    }
}
