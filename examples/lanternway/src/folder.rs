//! Moves folders of real files into the mesh and out of it.

use crate::roles::{Mesh, Release, release_options};
use anyhow::{Context, Result, ensure};
use selvedge::client::{Client, Leftovers, OnDisk};
use selvedge::dataset::{Address, Source};
use std::fs::File;
use std::io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
use std::path::Path;

/// Stores the files under `folder` as the dataset's next release.
pub async fn publish(
    client: &Client,
    mesh: Mesh,
    dataset: &str,
    folder: &Path,
    may_shrink: bool,
) -> Result<Release> {
    let tree = OnDisk::open(folder, drop)?.allow_shrink(may_shrink);
    let version = client.datasets().publish(dataset, tree, release_options()).await?;
    let newest = client.invoke(mesh.indexer(dataset).refresh(dataset.into())).await;
    let newest = newest
        .with_context(|| format!("version {} is published, but not indexed", version.number))?;
    Ok(Release { version: version.number, files: version.root.totals.files, ..newest })
}

/// Writes a release into `folder`, which must not exist. It appears whole or not at all, and is
/// on disk when this returns.
pub async fn fetch(client: &Client, dataset: &str, version: u64, folder: &Path) -> Result<()> {
    ensure!(!folder.exists(), "{} exists already", folder.display());
    let folder = std::path::absolute(folder)?;
    let parent = folder.parent().context("the folder has no parent")?;
    std::fs::create_dir_all(parent)?;
    let draft = tempfile::tempdir_in(parent)?;
    let address = Address { name: dataset.into(), version: Some(version), path: Vec::new() };
    let fetched = client.fetch(&address, draft.path(), Leftovers::RemoveAll, |_, _| ()).await?;
    ensure!(fetched.taken_down.is_empty(), "{address} has files that are taken down");
    for found in
        walkdir::WalkDir::new(draft.path()).into_iter().filter_entry(|it| !it.path_is_symlink())
    {
        File::open(found?.path())?.sync_all()?;
    }
    std::fs::rename(draft.keep(), &folder)?;
    sync_name(&folder)
}

/// Makes a loss of power keep `folder` at its path, any part of which may be new.
pub fn sync_name(folder: &Path) -> Result<()> {
    // No name was made in a folder that this user can't read, or that takes no writes.
    let is_old = |kind| matches!(kind, PermissionDenied | ReadOnlyFilesystem | InvalidInput);
    for above in folder.canonicalize()?.ancestors() {
        let synced = File::open(above).and_then(|it| it.sync_all());
        synced.or_else(|error| if is_old(error.kind()) { Ok(()) } else { Err(error) })?;
    }
    Ok(())
}
