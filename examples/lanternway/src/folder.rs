//! Moves folders of real files into the mesh and out of it.

use crate::roles::{Entry, MAX_FILES, Mesh, Release, is_relative_path};
use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use selvedge::Rest;
use selvedge::client::Client;
use selvedge::file::ChunkList;
use std::fs::File;
use std::io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
use std::path::Path;

/// How many files move at a time.
const FILES_AT_ONCE: usize = 8;

/// Stores the files under `folder` as the dataset's next release.
pub async fn publish(client: &Client, mesh: Mesh, dataset: &str, folder: &Path) -> Result<Release> {
    let paths = list(folder)?;
    let pin = client.invoke(mesh.indexer(dataset).begin(dataset.into())).await?;
    let uploads = stream::iter(paths).map(async |path| {
        let file = tokio::fs::File::open(folder.join(&path)).await;
        let hash = client
            .put_file_pinned(pin, file.with_context(|| format!("can't read {path}"))?, drop)
            .await?
            .hash;
        anyhow::Ok(Entry { path, hash, rest: Rest::NONE })
    });
    let entries: Vec<Entry> = uploads.buffered(FILES_AT_ONCE).try_collect().await?;
    let manifest = client.put_pinned(pin, serde_json::to_vec(&entries)?.into()).await?;
    Ok(client.invoke(mesh.indexer(dataset).publish(dataset.into(), manifest, pin)).await?)
}

/// Writes a release into `folder`, which must not exist. It appears whole or not at all, and is
/// on disk when this returns.
pub async fn fetch(
    client: &Client,
    mesh: Mesh,
    dataset: &str,
    release: &Release,
    folder: &Path,
) -> Result<()> {
    ensure!(!folder.exists(), "{} exists already", folder.display());
    let folder = std::path::absolute(folder)?;
    let parent = folder.parent().context("the folder has no parent")?;
    std::fs::create_dir_all(parent)?;
    let draft = tempfile::tempdir_in(parent)?;
    let mut from = 0;
    while from < release.files {
        let page = client.invoke(mesh.indexer(dataset).files(release.manifest, from)).await?;
        ensure!(!page.is_empty(), "the index of {dataset} ends at file {from}");
        from += page.len() as u32;
        let downloads = stream::iter(&page).map(|entry| download(client, entry, draft.path()));
        downloads.buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
    }
    for found in walkdir::WalkDir::new(draft.path()) {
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

async fn download(client: &Client, Entry { path, hash, .. }: &Entry, folder: &Path) -> Result<()> {
    ensure!(is_relative_path(path), "{path:?} is not a path inside the dataset");
    let list = client.get(*hash).await?.with_context(|| format!("the mesh has lost {path}"))?;
    let target = folder.join(path);
    tokio::fs::create_dir_all(target.parent().unwrap_or(folder)).await?;
    let file = tokio::fs::File::create_new(target).await?;
    client.get_file(&ChunkList::decode(&list)?, file, drop).await
}

/// The paths of the files under `folder`, in a fixed order.
fn list(folder: &Path) -> Result<Vec<String>> {
    ensure!(folder.is_dir(), "{} is not a folder", folder.display());
    let mut paths = Vec::new();
    for found in walkdir::WalkDir::new(folder).min_depth(1).sort_by_file_name() {
        let found = found?;
        if !found.file_type().is_dir() {
            let path = found.path().strip_prefix(folder)?;
            ensure!(found.file_type().is_file(), "{} is not a plain file", path.display());
            let text = path.to_str().filter(|text| is_relative_path(text));
            paths.push(text.with_context(|| format!("{path:?} can't be a dataset's path"))?.into());
            ensure!(paths.len() <= MAX_FILES, "a release has at most {MAX_FILES} files");
        }
    }
    Ok(paths)
}
