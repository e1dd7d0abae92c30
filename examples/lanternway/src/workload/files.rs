//! Made-up files whose bytes follow from their paths, so that any reader can check them.

use super::{Setback, require};
use crate::roles::{Entry, Mesh, Release};
use selvedge::sim::User;
use selvedge::{Hash, PinId, Rest};

fn contents(path: &str) -> Vec<u8> {
    path.repeat(20).into()
}

/// Stores a few new files and one that every release has, and gives their manifest.
pub(super) async fn invent(user: &User, pin: PinId) -> Result<Hash, Setback> {
    let mut entries = Vec::new();
    let fresh = (0..=user.random(2)).map(|_| format!("data/{:x}", user.random(u64::MAX)));
    for path in fresh.chain(["LICENCE".into()]).collect::<Vec<_>>() {
        entries.push(Entry {
            hash: user.put_file_pinned(pin, &contents(&path)).await?,
            path,
            rest: Rest::NONE,
        });
    }
    Ok(user.put_pinned(pin, serde_json::to_vec(&entries).expect("entries are JSON").into()).await?)
}

/// Fetches a release and compares every byte, unless it turns out to have been deleted.
pub(super) async fn verify(
    user: &User,
    mesh: Mesh,
    dataset: &str,
    release: &Release,
) -> Result<(), Setback> {
    let compared = compare(user, mesh, dataset, release).await;
    let kept = mesh.indexer(dataset).release(dataset.into(), release.version);
    if compared.is_err() && user.call(kept).await?.is_none() { Ok(()) } else { compared }
}

async fn compare(user: &User, mesh: Mesh, dataset: &str, release: &Release) -> Result<(), Setback> {
    let entries = user.call(mesh.indexer(dataset).files(release.manifest, 0)).await?;
    require!(entries.len() == release.files as usize, "{dataset} lacks files of {release:?}");
    for Entry { path, hash, .. } in entries {
        let fetched = user.get_file(hash).await?;
        require!(fetched == contents(&path), "{path} of {dataset} is not what was published");
    }
    Ok(())
}
