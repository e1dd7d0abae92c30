//! Audits datasets on timers, and lists the files that must be published again.

use super::{Entry, Indexer};
use selvedge::file::ChunkList;
use selvedge::{Context, Duration, Flow, Map, Result, role, stored};
use std::collections::BTreeSet;

const PERIOD: Duration = Duration::from_secs(600);

/// How many files one audit looks at.
const SAMPLE: usize = 4;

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
    /// The files of that version that have a chunk missing.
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
        let indexer = Indexer::at(cx.name());
        let Some(release) = cx.call(indexer.latest(dataset.clone())).await? else { return Ok(()) };
        let from =
            cx.step("pick files", |_, cx| Ok(cx.rng().below(release.files.into()) as u32))?;
        let mut sample = cx.call(indexer.files(release.manifest, from)).await?;
        sample.truncate(SAMPLE);
        let mut damaged = Vec::new();
        for entry in &sample {
            if !probe(cx, entry).await? {
                damaged.push(entry.path.clone());
            }
        }
        cx.step("record", |me, cx| {
            let mut audit = me.report(cx, dataset.clone())?;
            audit.checked += sample.len() as u64;
            // Audits overlap, and one of an older version may end last.
            if release.version > audit.audited {
                (audit.audited, audit.damaged) = (release.version, BTreeSet::new());
            }
            if release.version == audit.audited {
                audit.damaged.retain(|path| sample.iter().all(|entry| entry.path != *path));
                audit.damaged.extend(damaged);
            }
            AUDITS.insert(cx, &dataset, &audit);
            Ok(())
        })
    }
}

/// Follows a random path from a file's name down to its bytes, and says whether all was there.
async fn probe(cx: Flow<'_, Scheduler>, entry: &Entry) -> Result<bool> {
    let mut hash = entry.hash;
    loop {
        let list = cx.get(hash).await?.and_then(|chunk| ChunkList::decode(&chunk).ok());
        let Some(list) = list else { return Ok(false) };
        if list.parts.is_empty() {
            return Ok(true);
        }
        hash = cx.step("pick part", |_, cx| Ok(cx.rng().pick(&list.parts).hash))?;
        if list.depth == 0 {
            return Ok(cx.get(hash).await?.is_some());
        }
    }
}
