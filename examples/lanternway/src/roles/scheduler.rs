//! Audits datasets on timers, and lists the files that must be published again.

use super::Indexer;
use futures_util::TryStreamExt;
use selvedge::dataset::{self, Branch, Datasets, Kind, Node, join};
use selvedge::{Context, Duration, Flow, Map, Result, role, stored};
use std::collections::BTreeSet;
use std::path::Path;

const PERIOD: Duration = Duration::from_secs(600);

/// How many files one audit looks at.
const SAMPLE: u64 = 4;

/// What the audits of a dataset have found.
#[stored]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Audit {
    /// How many releases the indexer has announced.
    pub releases: u64,
    /// The newest version that has been audited.
    pub audited: u64,
    /// How many files have been looked at.
    pub checked: u64,
    /// The files and folders of that version that have a chunk missing, or are taken down.
    pub damaged: BTreeSet<String>,
}

/// Audits the datasets of the indexer with the same number.
#[stored]
#[derive(Default)]
pub struct Scheduler;

const AUDITS: Map<String, Audit> = Map::new("audits");

#[role(kind = "scheduler")]
impl Scheduler {
    /// What the audits of a dataset have found.
    pub fn report(&self, cx: &Context, dataset: String) -> Result<Audit> {
        Ok(AUDITS.get(cx, &dataset)?.unwrap_or_default())
    }

    /// Takes the indexer's word of a new release, which is audited now and then regularly.
    pub(super) fn watch(&mut self, cx: &mut Context, dataset: String) -> Result {
        let mut audit = self.report(cx, dataset.clone())?;
        audit.releases += 1;
        AUDITS.insert(cx, &dataset, &audit);
        let call = Scheduler::at(cx.name()).audit(dataset.clone());
        cx.send(call.clone());
        cx.every(&dataset, PERIOD, call);
        Ok(())
    }

    async fn audit(cx: Flow<'_, Self>, dataset: String) -> Result {
        let release = cx.call(Indexer::at(cx.name()).refresh(dataset.clone())).await?;
        let root = Datasets(cx).resolve(&dataset, Some(release.version)).await?.version.root;
        let (mut sample, mut damaged) = (Vec::new(), Vec::new());
        for _ in 0..SAMPLE.min(release.files) {
            let mut path = Vec::new();
            let probed = probe(cx, root, &mut path).await;
            let path = String::from_utf8_lossy(&path).into_owned();
            match probed {
                Err(dataset::Error::Role(error)) => return Err(error),
                Err(_) => damaged.push(path.clone()),
                Ok(()) => {}
            }
            sample.push(path);
        }
        let input = (dataset, release, sample, damaged);
        cx.step_with("record", input, |me, cx, (dataset, release, sample, damaged)| {
            let mut audit = me.report(cx, dataset.clone())?;
            audit.checked += sample.len() as u64;
            // Audits overlap, and one of an older version may end last.
            if release.version > audit.audited {
                (audit.audited, audit.damaged) = (release.version, BTreeSet::new());
            }
            if release.version == audit.audited {
                audit
                    .damaged
                    .retain(|path| !sample.iter().any(|it| Path::new(it).starts_with(path)));
                audit.damaged.extend(damaged);
            }
            AUDITS.insert(cx, &dataset, &audit);
            Ok(())
        })
    }
}

/// Reads a random byte of a random file. `path` says how far it came.
async fn probe(cx: Flow<'_, Scheduler>, root: Node, path: &mut Vec<u8>) -> dataset::Result {
    let mut skip =
        cx.step_with("pick file", root.totals.files, |_, cx, files| Ok(cx.rng().below(files)))?;
    let mut passes = |files| skip.checked_sub(files).map(|rest| skip = rest).is_some();
    let mut listing = Datasets(cx).entries(root);
    while let Some(entry) =
        listing.next_but(&mut |it: &Branch| passes(it.node.totals.files)).await?
    {
        if passes(entry.kind.totals().files) {
            continue;
        }
        *path = join(path, &entry.name);
        match entry.kind {
            Kind::Folder(node) => listing = Datasets(cx).entries(node),
            Kind::File(file) => {
                let at = cx.step_with("pick byte", file.bytes().max(1), |_, cx, bytes| {
                    Ok(cx.rng().below(bytes))
                })?;
                return Datasets(cx).read(&file, at..at + 1, 1).await?.try_next().await.map(drop);
            }
            Kind::Link(_) => {}
        }
    }
    Err(dataset::Error::Broken("a folder has fewer files than it says".into()))
}
