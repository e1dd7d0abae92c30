//! A workload that publishes and edits datasets, retires versions and frees their space.
//!
//! All trees draw on one small pool of files, so that publishers leave out the very chunks that a
//! walk is about to free. In the end every kept version is whole, and nothing else is stored.

use crate::{User, Verdict, Workload};
use futures_util::future::try_join_all;
use selvedge_dataset::{
    Catalog, Chunk, Cuts, Datasets, Edit, Error, Fabric, Files, Kind, Options, Sink, Source,
    Version,
};
use selvedge_types::operation::{Done, Failure, Operation, Outcome};
use selvedge_types::{Duration, Hash, Rng};
use std::collections::{BTreeMap, BTreeSet};

/// How many of a run's sites publish.
const BUSY_SITES: u32 = 3;

/// One catalog has both.
const NAMES: [&str; 2] = ["tides", "winds-23"];

/// Each site counts up in a file of its own there, by edits. One catalog has it too.
const EDITED: &str = "counts-48";

const PATHS: [&str; 6] = ["a", "b.csv", "b/c", "b/d", "b/e/f", "g"];

/// Each path has one of this many contents, or with 0 is absent.
const CONTENTS: u64 = 6;

/// How long after recovery every version must be read, and all else freed.
const LIMIT: Duration = Duration::from_secs(600);

type Recipe = [u64; PATHS.len()];

fn content(number: u64) -> Vec<u8> {
    let mut bytes = vec![0; [0, 9, 100, 200, 400, 1600][number as usize]];
    Rng::new(number ^ 0x6461_7461).fill(&mut bytes);
    bytes
}

fn contents(recipe: Recipe) -> BTreeMap<Vec<u8>, Vec<u8>> {
    let present = PATHS.iter().zip(recipe).filter(|&(_, number)| number > 0);
    present.map(|(&path, number)| (path.into(), content(number))).collect()
}

fn files(recipe: Recipe) -> Files {
    let mut files = Files::cut(Cuts::TINY);
    contents(recipe).into_iter().for_each(|(path, bytes)| files.file(path, bytes).expect("legal"));
    files
}

/// A tree's chunks, with its root last.
fn chunks(recipe: Recipe) -> Vec<Hash> {
    struct Names(Vec<Hash>);
    impl Sink for Names {
        fn chunk(&mut self, chunk: Chunk) -> Result<(), Error> {
            self.0.push(chunk.hash);
            Ok(())
        }
    }
    let mut names = Names(Vec::new());
    files(recipe).write_to(&mut names).expect("legal");
    names.0
}

/// What one site asked for, and what it was told.
#[derive(Default)]
pub struct Record {
    tried: BTreeSet<Recipe>,
    published: Vec<(&'static str, u64, Recipe)>,
    /// Versions that it asked to retire, and whether that was acknowledged.
    retired: Vec<(&'static str, u64, bool)>,
    /// Its file in [`EDITED`], the last count that was acknowledged there, and the last that it sent.
    counted: Option<(String, u64, u64)>,
}

/// A user that reads from the holders. With `stalls`, it is silent before each commit for so long
/// that its lease ends, which is brought about at once.
#[derive(Clone)]
struct Curator {
    user: User,
    stalls: Option<Duration>,
}

impl Fabric for Curator {
    async fn execute(&self, operation: Operation) -> Outcome {
        if let (Some(stall), Operation::Call { invocation, .. }) = (self.stalls, &operation)
            && invocation.method == "commit"
        {
            let args: serde_json::Value = serde_json::from_slice(&invocation.args).expect("JSON");
            let draft: selvedge_dataset::catalog::Draft =
                serde_json::from_value(args["commit"]["draft"].clone()).expect("it has a draft");
            let catalog = Catalog::of(&draft.name);
            let _may_fail = self.user.call(catalog.abandon(draft.name, draft.id, 0)).await;
            let _may_fail = self.user.call(catalog.free_now()).await;
            self.user.sleep(stall).await;
        }
        let held =
            if let Operation::Get(hash) = operation { Operation::GetHeld(hash) } else { operation };
        self.user.execute(held).await
    }

    async fn sleep(&self, span: Duration) {
        self.user.sleep(span).await;
    }

    fn lists_takedown(&self, _: &Hash) -> Option<bool> {
        Some(false)
    }
}

fn held(user: &User) -> Datasets<Curator> {
    Datasets(Curator { user: user.clone(), stalls: None })
}

pub(super) async fn read(
    user: &User,
    version: Version,
) -> Result<BTreeMap<Vec<u8>, Vec<u8>>, Error> {
    let (datasets, mut found) = (held(user), BTreeMap::new());
    let mut walk = datasets.walk(version.root);
    while let Some((path, entry)) = walk.next().await? {
        if let Kind::File(file) = entry.kind {
            found.insert(path, datasets.bytes(&file).await?);
        }
    }
    Ok(found)
}

/// Tries again while the fabric can't answer.
pub(super) async fn patiently<T, Tried: Future<Output = Result<T, Error>>>(
    user: &User,
    attempt: impl Fn() -> Tried,
) -> Result<T, Error> {
    let give_up = user.now() + LIMIT;
    loop {
        match attempt().await {
            Err(Error::Fabric(Failure::Refused { .. } | Failure::Unknown(_)))
                if user.now() < give_up => {}
            ended => return ended,
        }
        user.sleep(Duration::from_millis(500)).await;
    }
}

pub struct Curators;

impl Workload for Curators {
    type Record = Record;

    async fn run(&self, user: User) -> Result<Record, String> {
        let (mut record, mut recipe) = (Record::default(), [1, 2, 3, 4, 5, 0]);
        while user.site() < BUSY_SITES && !user.is_over() {
            recipe[user.random(PATHS.len() as u64) as usize] = user.random(CONTENTS);
            record.tried.insert(recipe);
            // The first keeps one version, and the second has them retired one by one.
            let which = user.random(2) as usize;
            let (name, keep) = (NAMES[which], (which == 0).then_some(1));
            let stalls = (user.random(5) == 0).then(|| Duration::from_millis(user.random(4000)));
            let datasets = Datasets(Curator { user: user.clone(), stalls });
            let options = Options { keep, ..Options::default() };
            match datasets.publish(name, files(recipe).allow_empty(true), options).await {
                Ok(version) => {
                    record.published.push((name, version.number, recipe));
                    for old in
                        (1..version.number).rev().skip(user.random(2) as usize).take(2 * which)
                    {
                        record.retired.push((name, old, datasets.retire(name, old).await.is_ok()));
                    }
                }
                Err(Error::Role(selvedge_role::Error::Crashed(why))) => return Err(why),
                Err(_) => {}
            }
            if user.random(2) == 0 {
                count_up(&datasets, &user, &mut record).await?;
            }
            if user.random(3) == 0 {
                let _may_fail = user.call(Catalog::of(name).free_now()).await;
            }
            user.sleep(Duration::from_millis(user.random(500))).await;
            check_latest(&user, name).await?;
        }
        Ok(record)
    }

    async fn check(&self, user: User, records: Vec<Record>) -> Verdict {
        let tried = records.iter().flat_map(|record| &record.tried);
        let recipes = BTreeMap::from_iter(tried.map(|&it| (chunks(it).pop().expect("a root"), it)));
        let (datasets, mut kept) = (held(&user), Vec::new());
        for name in NAMES {
            let versions = match patiently(&user, || datasets.versions(name)).await {
                Err(Error::NotFound(_) | Error::Retired(_)) => Vec::new(),
                versions => versions?,
            };
            check_versions(name, &versions, &records)?;
            for version in versions {
                let recipe = recipes.get(&version.root.hash);
                kept.push((name, version, *recipe.ok_or("a version has a tree that nobody made")?));
            }
        }
        let mut dead = BTreeSet::from_iter(recipes.values().copied().flat_map(chunks));
        kept.iter().flat_map(|it| chunks(it.2)).for_each(|live| _ = dead.remove(&live));
        await_freeing(&user, dead).await?;
        check_counts(&user, &records).await?;
        let reads = kept
            .into_iter()
            .map(|(name, version, recipe)| check_whole(&user, name, version, recipe));
        try_join_all(Vec::from_iter(reads)).await.map(drop)
    }
}

/// A count, in a file that is too large for its folder's page.
fn tally(count: u64) -> Vec<u8> {
    format!("{count:040}").into()
}

async fn count_up(datasets: &Datasets<Curator>, user: &User, record: &mut Record) -> Verdict {
    let (path, acknowledged, sent) =
        record.counted.get_or_insert((format!("sites/{}/n", user.site()), 0, 0));
    *sent += 1;
    let mut puts = Files::cut(Cuts::TINY);
    puts.file(path, tally(*sent))?;
    let (edit, options) = (
        Edit { cuts: Cuts::TINY, ..Edit::default() },
        Options { keep: Some(1), ..Options::default() },
    );
    match datasets.edit(EDITED, puts, edit, options).await {
        Ok(_) => *acknowledged = *sent,
        Err(Error::Role(selvedge_role::Error::Crashed(why))) => return Err(why),
        Err(_) => {}
    }
    Ok(())
}

/// No edit has undone another, and all that they share has outlasted the versions that brought it.
async fn check_counts(user: &User, records: &[Record]) -> Verdict {
    let latest = async || read(user, held(user).resolve(EDITED, None).await?.version).await;
    let found = match patiently(user, latest).await {
        Err(Error::NotFound(_)) => BTreeMap::new(),
        found => found.map_err(|error| format!("{EDITED} is kept, but {error}"))?,
    };
    for (path, acknowledged, sent) in records.iter().flat_map(|it| &it.counted) {
        let has = found.get(path.as_bytes()).cloned().unwrap_or(tally(0));
        if !(tally(*acknowledged)..=tally(*sent)).contains(&has) {
            let has = String::from_utf8_lossy(&has);
            return Err(format!("{EDITED}/{path} has {has}, though {acknowledged} was committed"));
        }
    }
    Ok(())
}

async fn check_whole(user: &User, name: &str, version: Version, recipe: Recipe) -> Verdict {
    match patiently(user, || read(user, version)).await {
        Ok(found) if found == contents(recipe) => Ok(()),
        Ok(_) => Err(format!("{name}@{} has other bytes than were published", version.number)),
        Err(error) => Err(format!("{name}@{} is kept, but {error}", version.number)),
    }
}

/// A version that is still kept after a read was kept all through it.
async fn check_latest(user: &User, name: &str) -> Verdict {
    let Ok(latest) = held(user).resolve(name, None).await else { return Ok(()) };
    let number = latest.version.number;
    match read(user, latest.version).await {
        Err(Error::Broken(why)) if held(user).resolve(name, Some(number)).await.is_ok() => {
            Err(format!("{name}@{number} is kept, but {why}"))
        }
        _ => Ok(()),
    }
}

fn check_versions(name: &str, kept: &[Version], records: &[Record]) -> Verdict {
    let find = |number| kept.iter().find(|it| it.number == number);
    let retired = || records.iter().flat_map(|it| &it.retired).filter(|it| it.0 == name);
    if let Some((_, number, _)) = retired().find(|it| it.2 && find(it.1).is_some()) {
        return Err(format!("{name}@{number} was retired, and is kept"));
    }
    // One number may answer two publications of a tree, but only while it is the latest.
    for record in records {
        let own = record.published.iter().filter(|it| it.0 == name);
        if !own.is_sorted_by_key(|it| it.1) {
            return Err(format!("a publisher of {name} was given a number that it had passed"));
        }
    }
    let mut numbers = BTreeMap::new();
    for &(_, number, recipe) in
        records.iter().flat_map(|it| &it.published).filter(|it| it.0 == name)
    {
        let is_superseded = name == NAMES[0] && kept.last().is_some_and(|it| it.number > number);
        let fault = match find(number) {
            _ if *numbers.entry(number).or_insert(recipe) != recipe => "was given to two trees",
            Some(version) if chunks(recipe).pop() != Some(version.root.hash) => "has another tree",
            None if !is_superseded && retired().all(|it| it.1 != number) => "is gone unasked",
            _ => continue,
        };
        return Err(format!("{name}@{number} {fault}"));
    }
    Ok(())
}

/// Asks for walks until none of the `dead` chunks is stored.
async fn await_freeing(user: &User, dead: BTreeSet<Hash>) -> Verdict {
    let (catalog, give_up) = (Catalog::of(NAMES[0]), user.now() + LIMIT);
    let mut has_asked = false;
    for hash in dead {
        while user.execute(Operation::GetHeld(hash)).await != Ok(Done::Absent) {
            if user.now() > give_up {
                return Err(format!("no version has chunk {hash:?}, and it is not freed"));
            }
            has_asked = has_asked || user.call(catalog.free_now()).await.is_ok();
            user.sleep(Duration::from_millis(500)).await;
        }
    }
    Ok(())
}

#[test]
fn one_catalog_has_all_the_datasets() {
    let [first, second] = NAMES.map(|name| Catalog::of(name).free_now().into_invocation());
    assert_eq!(first, second);
    assert_eq!(first, Catalog::of(EDITED).free_now().into_invocation());
}
