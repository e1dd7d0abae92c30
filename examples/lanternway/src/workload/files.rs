//! Made-up files whose bytes follow from their paths, so that any reader can check them.

use super::{Setback, require};
use selvedge::dataset::{Cuts, Error, Files, Kind, Node};
use selvedge::sim::User;

fn contents(path: &str) -> Vec<u8> {
    path.repeat(20).into()
}

/// A few new files, and one that every release has.
pub(super) fn invent(user: &User) -> Result<Files, Error> {
    let fresh = (0..=user.random(2)).map(|_| format!("data/{:x}", user.random(u64::MAX)));
    let mut files = Files::cut(Cuts::TINY);
    fresh.chain(["LICENCE".into()]).try_for_each(|path| files.file(&path, contents(&path)))?;
    Ok(files)
}

/// The root of a release, unless that has been retired.
pub(super) async fn root(user: &User, dataset: &str, version: u64) -> Result<Option<Node>, Error> {
    match user.datasets().resolve(dataset, Some(version)).await {
        Err(Error::Retired(_) | Error::NotFound(_)) => Ok(None),
        found => Ok(Some(found?.version.root)),
    }
}

/// Fetches a release and compares every byte, unless it turns out to have been retired.
pub(super) async fn verify(user: &User, dataset: &str, version: u64) -> Result<(), Setback> {
    let Some(node) = root(user, dataset, version).await? else { return Ok(()) };
    let compared = compare(user, dataset, node).await;
    if compared.is_err() && root(user, dataset, version).await?.is_none() {
        Ok(())
    } else {
        compared
    }
}

async fn compare(user: &User, dataset: &str, root: Node) -> Result<(), Setback> {
    let (mut walk, mut files) = (user.datasets().walk(root), 0);
    while let Some((path, entry)) = walk.next().await? {
        let (Kind::File(file), path) = (entry.kind, String::from_utf8_lossy(&path)) else {
            continue;
        };
        let fetched = user.datasets().bytes(&file).await?;
        require!(fetched == contents(&path), "{path} of {dataset} is not what was published");
        files += 1;
    }
    require!(files == root.totals.files, "{dataset} lacks files of {root:?}");
    Ok(())
}
