//! Maps datasets to chunks.

use super::{Scheduler, is_name, is_relative_path};
use selvedge::{Context, Flow, Hash, Map, Result, ensure, reject, role};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The most files in a release, so that indexing one fits in a turn.
pub const MAX_FILES: usize = 5000;

/// The most files in one reply.
const PAGE: usize = 200;

/// One file of a dataset. A manifest is a chunk with a JSON array of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Where it goes in the dataset's folder.
    pub path: String,
    /// The hash of its chunk list.
    pub hash: Hash,
}

/// One version of a dataset. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Counted from 1 for each dataset.
    pub version: u64,
    /// The chunk that lists its files.
    pub manifest: Hash,
    /// How many files it has.
    pub files: u32,
}

/// Keeps every release of its datasets.
#[derive(Default, Serialize, Deserialize)]
pub struct Indexer;

const RELEASES: Map<(String, u64), Release> = Map::new("releases");
const FILES: Map<(Hash, u32), Entry> = Map::new("files");

#[role(kind = "indexer")]
impl Indexer {
    /// Makes the files in `manifest` the dataset's next release.
    pub async fn publish(cx: Flow<'_, Self>, dataset: String, manifest: Hash) -> Result<Release> {
        ensure!(is_name(&dataset), "{dataset:?} can't be a dataset's name");
        let chunk = cx.get(manifest).await?.ok_or_else(|| reject("the manifest is not stored"))?;
        let entries = parse_manifest(&chunk)?;
        cx.step("index", |me, cx| {
            let version = me.latest(cx, dataset.clone())?.map_or(1, |last| last.version + 1);
            let release = Release { version, manifest, files: entries.len() as u32 };
            RELEASES.insert(cx, &(dataset.clone(), version), &release);
            for (number, entry) in (0..).zip(&entries) {
                FILES.insert(cx, &(manifest, number), entry);
            }
            cx.send(Scheduler::at(cx.name()).watch(dataset.clone()));
            Ok(release)
        })
    }

    /// The dataset's newest release.
    pub fn latest(&self, cx: &Context, dataset: String) -> Result<Option<Release>> {
        let mut releases = RELEASES.range_rev(cx, (dataset.clone(), 0)..=(dataset, u64::MAX));
        Ok(releases.next().transpose()?.map(|(_, release)| release))
    }

    /// One of the dataset's releases.
    pub fn release(&self, cx: &Context, dataset: String, version: u64) -> Result<Option<Release>> {
        RELEASES.get(cx, &(dataset, version))
    }

    /// A page of a release's files, from the one numbered `from`.
    pub fn files(&self, cx: &Context, manifest: Hash, from: u32) -> Result<Vec<Entry>> {
        let entries = FILES.range(cx, (manifest, from)..=(manifest, u32::MAX));
        entries.take(PAGE).map(|entry| Ok(entry?.1)).collect()
    }
}

fn parse_manifest(chunk: &[u8]) -> Result<Vec<Entry>> {
    let entries: Vec<Entry> = serde_json::from_slice(chunk).map_err(reject)?;
    ensure!(entries.len() <= MAX_FILES, "a release has at most {MAX_FILES} files");
    let mut paths = BTreeSet::new();
    for Entry { path, .. } in &entries {
        ensure!(is_relative_path(path), "{path:?} is not a path inside the dataset");
        ensure!(paths.insert(path), "{path:?} is listed twice");
    }
    Ok(entries)
}
