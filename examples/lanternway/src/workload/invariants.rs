//! What must hold once the faults are over.

use super::{Record, Setback, Tries, files, require};
use crate::roles::{KEPT_RELEASES, Mesh};
use selvedge::Duration;
use selvedge::dataset::{Catalog, Error, Version};
use selvedge::sim::{User, Verdict};
use std::collections::{BTreeMap, BTreeSet};

/// How long messages and audits that are still under way get to end.
const TIMEOUT: Duration = Duration::from_secs(30);
/// A walk waits for the leases of publishers to end.
const FREED_WITHIN: Duration = Duration::from_secs(600);

pub(super) async fn check(user: &User, mesh: Mesh, records: Vec<Record>) -> Verdict {
    let mut all = Record::default();
    for record in records {
        merge(&mut all.published, record.published);
        merge(&mut all.requested, record.requested);
        merge(&mut all.completed, record.completed);
        for (dataset, seen) in record.newest_seen {
            let newest = all.newest_seen.entry(dataset).or_default();
            *newest = seen.max(*newest);
        }
    }
    let deadline = user.now() + TIMEOUT;
    let datasets = all.published.iter().map(|(dataset, published)| {
        let seen = all.newest_seen.get(dataset).copied().unwrap_or(0);
        by(user, deadline, move || check_dataset(user, mesh, dataset, published, seen))
    });
    futures_util::future::try_join_all(datasets).await?;
    let none = Tries::default();
    for (site, requested) in &all.requested {
        let completed = all.completed.get(site).unwrap_or(&none);
        by(user, deadline, || check_site(user, mesh, site, requested, completed)).await?;
    }
    let deadline = user.now() + FREED_WITHIN;
    let freeings = all.published.iter().map(|(dataset, published)| async move {
        let walk = || async { Ok(user.call(Catalog::of(dataset).free_now()).await?) };
        by(user, deadline, walk).await?;
        by(user, deadline, || check_freed(user, dataset, published)).await
    });
    futures_util::future::try_join_all(freeings).await.map(drop)
}

/// Each release has files of its own, so no kept one has the root of one that is retired.
async fn check_freed(
    user: &User,
    dataset: &str,
    published: &Tries<Version>,
) -> Result<(), Setback> {
    for &Version { number, root, .. } in &published.done {
        let is_kept = files::root(user, dataset, number).await?.is_some();
        let is_held = user.get_held(root.hash).await?.is_some();
        require!(is_kept || !is_held, "{dataset}@{number} is retired, and is not freed");
    }
    Ok(())
}

fn merge<T>(all: &mut BTreeMap<String, Tries<T>>, more: BTreeMap<String, Tries<T>>) {
    for (name, tries) in more {
        let all = all.entry(name).or_default();
        all.done.extend(tries.done);
        all.unknown += tries.unknown;
    }
}

async fn by<F: Future<Output = Result<(), Setback>>>(
    user: &User,
    deadline: Duration,
    check: impl Fn() -> F,
) -> Verdict {
    loop {
        match check().await {
            Ok(()) => return Ok(()),
            Err(_) if user.now() < deadline => user.sleep(Duration::from_secs(1)).await,
            Err(Setback::Broken(why)) => return Err(why),
            Err(Setback::Unavailable(error)) => return Err(format!("after recovery: {error}")),
        }
    }
}

impl<T> Tries<T> {
    /// Each acknowledged call took effect once, each unknown one at most once, and no other.
    fn explains(&self, count: u64) -> bool {
        count.checked_sub(self.done.len() as u64).is_some_and(|more| more <= self.unknown)
    }
}

async fn check_dataset(
    user: &User,
    mesh: Mesh,
    dataset: &str,
    published: &Tries<Version>,
    seen: u64,
) -> Result<(), Setback> {
    let version = match user.datasets().resolve(dataset, None).await {
        Err(Error::NotFound(_)) if published.done.is_empty() => return Ok(()),
        found => found?.version.number,
    };
    let told = published.done.len();
    require!(
        published.explains(version),
        "{dataset} has {version} releases after {told} publications"
    );
    for &Version { number, root, .. } in &published.done {
        let kept = files::root(user, dataset, number).await?;
        let wanted = (number + KEPT_RELEASES > version).then_some(root);
        require!(kept == wanted, "{dataset}@{number} is {kept:?} in place of {wanted:?}");
        files::verify(user, dataset, number).await?;
    }
    let indexed =
        user.call(mesh.indexer(dataset).latest(dataset.into())).await?.unwrap_or_default();
    require!(
        (seen..=version).contains(&indexed.version),
        "{dataset} had version {seen} in its index, and has {indexed:?}"
    );
    let audit = user.call(mesh.scheduler(dataset).report(dataset.into())).await?;
    require!(
        (audit.releases, audit.audited, audit.damaged.len())
            == (indexed.announced, indexed.version, 0),
        "{dataset} has {indexed:?} in its index, and its scheduler has {audit:?}"
    );
    Ok(())
}

async fn check_site(
    user: &User,
    mesh: Mesh,
    site: &str,
    requested: &Tries<u64>,
    completed: &Tries<u64>,
) -> Result<(), Setback> {
    for (what, transfers) in [("numbered", requested), ("completed", completed)] {
        let distinct = transfers.done.iter().collect::<BTreeSet<_>>().len();
        require!(distinct == transfers.done.len(), "a transfer to {site} was {what} twice");
    }
    let tally = user.call(mesh.coordinator(site).tally(site.into())).await?;
    let open = user.call(mesh.coordinator(site).open(site.into())).await?;
    require!(
        requested.explains(tally.requested) && completed.explains(tally.completed),
        "{site} has {tally:?} after {} requests and {} completions",
        requested.done.len(),
        completed.done.len()
    );
    require!(tally.requested == tally.completed + open, "{site} has {tally:?} and {open} open");
    Ok(())
}
