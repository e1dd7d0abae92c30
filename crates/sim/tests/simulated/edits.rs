//! Edits of one dataset that come faster than one at a time.

use crate::support::each_seed;
use futures_util::future::{try_join, try_join_all};
use selvedge_dataset::catalog::Commit;
use selvedge_dataset::{Catalog, Change, Cuts, Edit, Error, Files, Kind, Options};
use selvedge_role::Registry;
use selvedge_sim::{Scenario, Simulator, User, Verdict, Workload};
use selvedge_types::Duration;
use selvedge_types::operation::{Done, Operation};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

fn files(folder: &str, count: u32) -> Files {
    let mut files = Files::cut(Cuts::TINY);
    for path in (0..count).map(|it| format!("{folder}/{it}")) {
        files.file(&path, format!("{path:100}")).unwrap();
    }
    files
}

async fn prepare(user: &User, folder: &str, count: u32) -> Result<(Commit, Change), Error> {
    let edit = Edit { cuts: Cuts::TINY, ..Edit::default() };
    let options = Options { keep: Some(1), ..Options::default() };
    user.datasets().prepare_edit("obs", files(folder, count), edit, options).await
}

/// Gives how long the commit took, once all was stored.
async fn put(user: &User, folder: &str, count: u32) -> Result<Duration, Error> {
    let (commit, change) = prepare(user, folder, count).await?;
    timed(user, user.datasets().commit_edit(commit, &change)).await
}

async fn timed<T>(
    user: &User,
    work: impl Future<Output = Result<T, Error>>,
) -> Result<Duration, Error> {
    let began = user.now();
    work.await.map(|_| user.now() - began)
}

/// Runs `work` beside a writer that never pauses.
async fn beside_a_writer<T>(
    user: &User,
    work: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let is_over = AtomicBool::new(false);
    let writer = async {
        while !is_over.load(Relaxed) {
            put(user, &format!("log/{}", user.random(u64::MAX)), 1).await?;
        }
        Ok(())
    };
    let work = async { work.await.inspect(|_| is_over.store(true, Relaxed)) };
    Ok(try_join(work, writer).await?.0)
}

#[derive(Clone, Copy)]
enum Load {
    Burst,
    Large,
    Walk,
}

impl Workload for Load {
    type Record = ();

    async fn run(&self, _: User) -> Verdict {
        Ok(())
    }

    async fn check(&self, user: User, _: Vec<()>) -> Verdict {
        let (user, datasets) = (&user, user.datasets());
        put(user, "first", 1).await?;
        match self {
            Load::Burst => {
                let one = timed(user, put(user, "alone", 1)).await?;
                let all = (0..40).map(|it| async move { put(user, &it.to_string(), 1).await });
                let all = timed(user, try_join_all(all)).await?;
                assert!(all < 2 * 40 * one, "{all:?} for 40, and {one:?} for one");
            }
            Load::Large => {
                let alone = put(user, "alone", 2000).await?;
                let beside = beside_a_writer(user, put(user, "beside", 2000)).await?;
                assert!(beside < 2 * alone, "{beside:?}, and {alone:?} alone");
            }
            Load::Walk => {
                put(user, "large", 2000).await?;
                let dead = datasets.resolve("obs", None).await?.version.root.hash;
                put(user, "later", 1).await?;
                let freed = async {
                    datasets.free().await?;
                    for _ in 0..120 {
                        user.sleep(Duration::from_secs(1)).await;
                        if user.execute(Operation::GetHeld(dead)).await == Ok(Done::Absent) {
                            return Ok(());
                        }
                    }
                    panic!("the walk never ends")
                };
                beside_a_writer(user, freed).await?;
            }
        }
        let latest = datasets.resolve("obs", None).await?.version;
        let mut walk = datasets.walk(latest.root);
        while let Some((path, entry)) = walk.next().await? {
            if let Kind::File(file) = entry.kind
                && path.ends_with(b"0")
            {
                assert!(datasets.bytes(&file).await?.starts_with(&path));
            }
        }
        Ok(())
    }
}

fn assert_passes(load: Load) {
    let scenario = "name = 'edits'
        duration = '1s'
        fabric = { peers = 3, sites = 3, roles = 1, slots = 8 }";
    let simulator = Simulator::new(Registry::stock().with_role::<Catalog>()).workload(load);
    each_seed(1..=2, |seed| {
        let report = simulator.run(&Scenario::parse(scenario).unwrap(), seed).unwrap().report;
        assert!(report.ok && report.excused.is_empty(), "seed {seed}: {report}");
    });
}

#[test]
fn a_burst_of_edits_takes_no_longer_than_twice_one_after_another() {
    assert_passes(Load::Burst);
}

#[test]
fn the_commit_of_a_large_edit_beside_a_writer_takes_no_longer_than_twice_its_time() {
    assert_passes(Load::Large);
}

#[test]
fn a_walk_ends_though_edits_keep_coming_and_keeps_all_that_they_share() {
    assert_passes(Load::Walk);
}
