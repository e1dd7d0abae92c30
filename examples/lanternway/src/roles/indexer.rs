//! Maps datasets to chunks.

use super::{Mesh, Scheduler, is_name, is_relative_path};
use selvedge::{
    Context, Duration, Flow, Hash, Map, PinId, Rest, Result, Stored, ensure, reject, role, stored,
};
use std::collections::BTreeSet;

/// The most files in a release, so that indexing one fits in a turn.
pub const MAX_FILES: usize = 5000;

/// How many of a dataset's newest releases are kept.
pub const KEPT_RELEASES: u64 = 3;

/// An upload that has not been published after this long is deleted.
const UPLOAD_TIME: Duration = Duration::from_secs(24 * 3600);

/// The most files in one reply.
const PAGE: usize = 200;

/// One file of a dataset. A manifest is a chunk with a JSON array of these.
#[stored]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Where it goes in the dataset's folder.
    pub path: String,
    /// The hash of its chunk list.
    pub hash: Hash,
}

/// One version of a dataset. It never changes.
#[stored]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Release {
    /// Counted from 1 for each dataset.
    pub version: u64,
    /// The chunk that lists its files.
    pub manifest: Hash,
    /// How many files it has.
    pub files: u32,
    /// What keeps its chunks. A release from before there were pins is permanent.
    #[serde(default)]
    pub pin: PinId,
}

/// Keeps the last few releases of its datasets, and drops the rest.
#[stored]
#[derive(Default)]
pub struct Indexer;

const RELEASES: Map<(String, u64), Release> = Map::new("releases");
const FILES: Map<(Hash, u32), Entry> = Map::new("files");
/// The dataset of each pin whose release is still being uploaded.
const UPLOADS: Map<u64, String> = Map::new("uploads");
/// How many releases have each manifest, beyond the first.
const REPEATS: Map<Hash, u64> = Map::new("repeats");
/// Its one entry is the mesh that was proposed first.
const FOUNDED: Map<u8, Mesh> = Map::new("founded");

#[role(kind = "indexer")]
impl Indexer {
    /// Proposes a mesh, and gives the first that was ever proposed here.
    pub fn found(&mut self, cx: &mut Context, mesh: Mesh) -> Result<Mesh> {
        let first = FOUNDED.get(cx, &0)?.unwrap_or(mesh);
        FOUNDED.insert(cx, &0, &first);
        Ok(first)
    }

    /// Gives the pin under which to upload the dataset's next release.
    pub async fn begin(cx: Flow<'_, Self>, dataset: String) -> Result<PinId> {
        ensure!(is_name(&dataset), "{dataset:?} can't be a dataset's name");
        let name = cx.step("name", |_, cx| Ok(format!("release-{:016x}", cx.rng().u64())))?;
        let pin = cx.create_pin(&name).await?;
        cx.step("note", |_, cx| {
            UPLOADS.insert(cx, &pin.0, &dataset);
            cx.set_timer(&pin.to_string(), UPLOAD_TIME, Indexer::at(cx.name()).abandon(pin));
            Ok(pin)
        })
    }

    /// Makes the files in `manifest`, which were uploaded under `pin`, the dataset's next release.
    pub async fn publish(
        cx: Flow<'_, Self>,
        dataset: String,
        manifest: Hash,
        pin: PinId,
    ) -> Result<Release> {
        let chunk = cx.get(manifest).await?.ok_or_else(|| reject("the manifest is not stored"))?;
        let entries = parse_manifest(&chunk)?;
        cx.step("index", |me, cx| {
            ensure!(UPLOADS.get(cx, &pin.0)? == Some(dataset.clone()), "no upload has pin {pin}");
            UPLOADS.remove(cx, &pin.0);
            cx.cancel_timer(&pin.to_string());
            let version = me.latest(cx, dataset.clone())?.map_or(1, |last| last.version + 1);
            let release =
                Release { version, manifest, files: entries.len() as u32, pin, rest: Rest::NONE };
            RELEASES.insert(cx, &(dataset.clone(), version), &release);
            if FILES.get(cx, &(manifest, 0))?.is_some() {
                let repeats = REPEATS.get(cx, &manifest)?.unwrap_or(0);
                REPEATS.insert(cx, &manifest, &(repeats + 1));
            }
            for (number, entry) in (0..).zip(&entries) {
                FILES.insert(cx, &(manifest, number), entry);
            }
            cx.send(Scheduler::at(cx.name()).watch(dataset.clone()));
            if let Some(old) = version.checked_sub(KEPT_RELEASES) {
                cx.send(Indexer::at(cx.name()).retire(dataset.clone(), old));
            }
            Ok(release)
        })
    }

    /// Deletes a release. The chunks that a newer one shares have that one's pin too.
    fn retire(&mut self, cx: &mut Context, dataset: String, version: u64) -> Result {
        let key = (dataset, version);
        let release = RELEASES.get(cx, &key)?.filter(|it| it.pin != PinId::PERMANENT);
        let Some(Release { manifest, files, pin, .. }) = release else { return Ok(()) };
        RELEASES.remove(cx, &key);
        match REPEATS.get(cx, &manifest)? {
            Some(1) => _ = REPEATS.remove(cx, &manifest),
            Some(repeats) => REPEATS.insert(cx, &manifest, &(repeats - 1)),
            None => (0..files).for_each(|number| _ = FILES.remove(cx, &(manifest, number))),
        }
        cx.drop_pin(pin);
        Ok(())
    }

    fn abandon(&mut self, cx: &mut Context, pin: PinId) -> Result {
        UPLOADS.remove(cx, &pin.0);
        cx.drop_pin(pin);
        Ok(())
    }

    /// The dataset's newest release.
    pub fn latest(&self, cx: &Context, dataset: String) -> Result<Option<Release>> {
        let mut releases = RELEASES.range_rev(cx, (dataset.clone(), 0)..=(dataset, u64::MAX));
        Ok(releases.next().transpose()?.map(|(_, release)| release))
    }

    /// One of the dataset's releases, while it is kept.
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
    let mut entries: Vec<Entry> = serde_json::from_slice(chunk).map_err(reject)?;
    // A publisher wrote it, who must not set the fields of a later build.
    entries.drop_rest();
    ensure!(entries.len() <= MAX_FILES, "a release has at most {MAX_FILES} files");
    let mut paths = BTreeSet::new();
    for Entry { path, .. } in &entries {
        ensure!(is_relative_path(path), "{path:?} is not a path inside the dataset");
        ensure!(paths.insert(path), "{path:?} is listed twice");
    }
    Ok(entries)
}
