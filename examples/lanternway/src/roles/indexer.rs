//! Lists the mesh's datasets, and tells the schedulers of new releases.

use super::{Mesh, Scheduler};
use selvedge::dataset::{self, Datasets, Options};
use selvedge::{Context, Flow, Map, Rest, Result, role, stored};

/// How many of a dataset's newest releases are kept.
pub const KEPT_RELEASES: u64 = 3;

/// How every release is published.
pub fn release_options() -> Options {
    let settings = dataset::Settings { is_public: Some(true), quota: None };
    Options { keep: Some(KEPT_RELEASES), settings }
}

/// One version of a dataset, as the mesh knows it.
#[stored(removed = "manifest", removed = "pin")]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Release {
    /// Its number.
    pub version: u64,
    /// How many files it has.
    pub files: u64,
    /// How many of the dataset's releases the scheduler has been told of, with this one.
    #[serde(default)]
    pub announced: u64,
}

/// Knows the newest release of each of its datasets.
#[stored]
#[derive(Default)]
pub struct Indexer;

const NEWEST: Map<String, Release> = Map::new("newest");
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

    /// Looks up the dataset's latest version, and has it audited if it is new. Requests and audits
    /// call this too, in case a publisher ended before it could.
    pub async fn refresh(cx: Flow<'_, Self>, dataset: String) -> Result<Release> {
        let found = Datasets(cx).resolve(&dataset, None).await?.version;
        cx.step_with("index", (dataset, found), |me, cx, (dataset, found)| {
            let known = me.latest(cx, dataset.clone())?.unwrap_or_default();
            if found.number <= known.version {
                return Ok(known);
            }
            let (files, announced) = (found.root.totals.files, known.announced + 1);
            let release = Release { version: found.number, files, announced, rest: Rest::NONE };
            NEWEST.insert(cx, &dataset, &release);
            cx.send(Scheduler::at(cx.name()).watch(dataset.clone()));
            Ok(release)
        })
    }

    /// The newest release that it has seen of a dataset.
    pub fn latest(&self, cx: &Context, dataset: String) -> Result<Option<Release>> {
        NEWEST.get(cx, &dataset)
    }
}
