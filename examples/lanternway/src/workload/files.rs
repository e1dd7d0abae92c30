//! Made-up files whose bytes follow from their paths, so that any reader can check them.

use super::{Setback, require};
use crate::roles::{Entry, Mesh, Release};
use selvedge::file::{ChunkList, Part};
use selvedge::sim::User;
use selvedge::{Bytes, Hash};

fn parts(path: &str) -> [Bytes; 2] {
    [format!("the start of {path}").into(), path.repeat(20).into()]
}

/// Stores a few new files, and gives their manifest.
pub(super) async fn invent(user: &User) -> Result<Hash, Setback> {
    let mut entries = Vec::new();
    for _ in 0..=user.random(2) {
        let (path, mut list) = (format!("data/{:x}", user.random(u64::MAX)), ChunkList::default());
        for part in parts(&path) {
            list.parts.push(Part { bytes: part.len() as u64, hash: user.put(part).await? });
        }
        entries.push(Entry { path, hash: user.put(list.encode()).await? });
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
        let list = user.get(hash).await?.and_then(|chunk| ChunkList::decode(&chunk).ok());
        let mut fetched = Vec::new();
        for part in list.unwrap_or_default().parts {
            fetched.extend(user.get(part.hash).await?);
        }
        require!(fetched == parts(&path), "{path} of {dataset} is not what was published");
    }
    Ok(())
}
