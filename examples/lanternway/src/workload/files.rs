//! Made-up files whose bytes follow from their paths, so that any reader can check them.

use super::{Setback, require};
use crate::roles::{Entry, Mesh, Release};
use selvedge::Hash;
use selvedge::sim::User;

fn contents(path: &str) -> Vec<u8> {
    path.repeat(20).into()
}

/// Stores a few new files, and gives their manifest.
pub(super) async fn invent(user: &User) -> Result<Hash, Setback> {
    let mut entries = Vec::new();
    for _ in 0..=user.random(2) {
        let path = format!("data/{:x}", user.random(u64::MAX));
        entries.push(Entry { hash: user.put_file(&contents(&path)).await?, path });
    }
    Ok(user.put(serde_json::to_vec(&entries).expect("entries are JSON").into()).await?)
}

/// Fetches a release, and compares every byte.
pub(super) async fn verify(
    user: &User,
    mesh: Mesh,
    dataset: &str,
    release: &Release,
) -> Result<(), Setback> {
    let entries = user.call(mesh.indexer(dataset).files(release.manifest, 0)).await?;
    require!(entries.len() == release.files as usize, "{dataset} lacks files of {release:?}");
    for Entry { path, hash } in entries {
        let fetched = user.get_file(hash).await?;
        require!(fetched == contents(&path), "{path} of {dataset} is not what was published");
    }
    Ok(())
}
