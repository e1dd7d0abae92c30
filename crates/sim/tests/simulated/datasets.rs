//! Datasets in whole fabrics: published by a role, and freed when the disks are full.

use crate::support::each_seed;
use selvedge_dataset::{Catalog, Cuts, Datasets, Files, Options};
use selvedge_role::{Context, Flow, Map, Registry, Result, role, stored};
use selvedge_sim::{Scenario, Simulator, User, Verdict, Workload};
use selvedge_types::operation::{Operation, Order};
use selvedge_types::{Duration, Rng};

fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    Rng::new(seed).fill(&mut noise);
    noise
}

fn one_file(cuts: Cuts, bytes: Vec<u8>) -> Files {
    let mut files = Files::cut(cuts);
    files.file("data", bytes).unwrap();
    files
}

fn assert_passes(workload: impl Workload, scenario: &str) {
    let registry = Registry::stock().with_role::<Catalog>().with_role::<Mirror>();
    let simulator = Simulator::new(registry).workload(workload);
    each_seed(1..=4, |seed| {
        let report = simulator.run(&Scenario::parse(scenario).unwrap(), seed).unwrap().report;
        assert!(report.ok && report.excused.is_empty(), "seed {seed}: {report}");
    });
}

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Mirror {}

#[role(kind = "mirror", crate = selvedge_role)]
impl Mirror {
    pub async fn note(flow: Flow<'_, Self>) -> Result {
        Datasets(flow).publish("notes", one_file(Cuts::TINY, vec![1]), Options::default()).await?;
        Ok(())
    }

    pub fn hoard(&mut self, cx: &mut Context) {
        let key = cx.rng().u64();
        Map::<u64, String>::new("hoard").insert(cx, &key, &"x".repeat(5000));
    }

    pub async fn reverse(flow: Flow<'_, Self>) -> Result {
        let mut bytes = Datasets(flow).read_all(&"source/data".parse()?).await?;
        bytes.reverse();
        let mut files = one_file(Cuts::TINY, bytes);
        files.file("by", flow.name().as_bytes().to_vec())?;
        Datasets(flow).publish("reversed", files, Options::default()).await?;
        Ok(())
    }
}

struct Mirrored;

impl Workload for Mirrored {
    type Record = ();

    async fn prepare(&self, user: User) -> Verdict {
        let files = one_file(Cuts::TINY, noise(1, 20_000));
        Ok(user.datasets().publish("source", files, Options::default()).await.map(drop)?)
    }

    async fn run(&self, user: User) -> Verdict {
        match user.call(Mirror::at(user.site()).reverse()).await {
            Err(error) if !error.may_have_run() => Err(error.into()),
            _ => Ok(()),
        }
    }

    async fn check(&self, user: User, sites: Vec<()>) -> Verdict {
        user.sleep(Duration::from_secs(30)).await;
        assert_eq!(user.datasets().versions("reversed").await?.len(), sites.len());
        // A repeat of the latest tree makes no version, but it does make a revision.
        let revision = user.call(Catalog::of("reversed").revision("reversed".into())).await?;
        assert_eq!(revision, sites.len() as u64);
        let read = user.datasets().read_all(&"reversed/data".parse()?).await?;
        assert!(read.into_iter().rev().eq(noise(1, 20_000)));
        Ok(())
    }
}

#[test]
fn a_role_reads_and_publishes_once_through_failovers() {
    let scenario = "name = 'mirrors'
        duration = '12s'
        fabric = { peers = 4, sites = 3, roles = 1, slots = 8 }
        fault = [{ at = '1s', kind = 'kill', who = 'next:1', lasts = '1s', every = '2500ms' }]";
    assert_passes(Mirrored, scenario);
}

struct Filling;

impl Workload for Filling {
    type Record = ();

    async fn run(&self, _: User) -> Verdict {
        Ok(())
    }

    async fn check(&self, user: User, _: Vec<()>) -> Verdict {
        let (datasets, bytes, mut last) = (user.datasets(), |seed| noise(seed, 2 << 20), 0);
        let files = |seed| one_file(Cuts::STANDARD, bytes(seed));
        while datasets.publish("obs", files(last + 1), Options::default()).await.is_ok() {
            last += 1;
        }
        assert!(last > 4, "only {last} versions fitted");
        // Not even the record of a pin fits after this.
        for size in [100_000, 3000, 40] {
            while user.put(noise(user.random(u64::MAX), size).into()).await.is_ok() {}
        }
        for version in 1..=4 {
            datasets.retire("obs", version).await?;
        }
        user.sleep(Duration::from_secs(90)).await;
        datasets.publish("obs", files(last + 1), Options::default()).await?;
        for version in 5..=last + 1 {
            assert!(
                datasets.read_all(&format!("obs@{version}/data").parse()?).await? == bytes(version)
            );
        }
        Ok(())
    }
}

#[test]
fn a_full_fabric_frees_a_retired_version() {
    let scenario = "name = 'full'
        duration = '1s'
        fabric = { peers = 3, sites = 3, roles = 1, slots = 8, sizes = ['24MiB'] }";
    assert_passes(Filling, scenario);
}

/// Fills the fabric with small folders and then with a role, and retires the first version.
struct Crowding;

impl Workload for Crowding {
    type Record = ();

    async fn run(&self, _: User) -> Verdict {
        Ok(())
    }

    async fn check(&self, user: User, _: Vec<()>) -> Verdict {
        let (datasets, mut last) = (user.datasets(), 1);
        let large = |seed, bytes| one_file(Cuts::STANDARD, noise(seed, bytes));
        let small = |version: u64| {
            let mut files = Files::cut(Cuts::STANDARD);
            for folder in 0..1000 {
                files.file(format!("{folder}/data"), noise(version << 20 | folder, 400)).unwrap();
            }
            files
        };
        datasets.publish("obs", large(0, 3 << 20), Options::default()).await?;
        while datasets.publish("obs", small(last + 1), Options::default()).await.is_ok() {
            last += 1;
        }
        while user.call(Mirror::at(0).hoard()).await.is_ok() {}
        datasets.retire("obs", 1).await?;
        datasets.free().await?;
        user.sleep(Duration::from_secs(180)).await;
        user.call(Mirror::at(0).hoard()).await?;
        datasets.publish("obs", large(1, 1 << 19), Options::default()).await?;
        for version in 2..=last {
            let read = datasets.read_all(&format!("obs@{version}/7/data").parse()?).await?;
            assert!(read == noise(version << 20 | 7, 400));
        }
        Ok(())
    }
}

#[test]
fn a_fabric_that_small_folders_and_a_role_have_filled_frees_a_retired_version() {
    let scenario = "name = 'crowded'
        duration = '1s'
        fabric = { peers = 3, sites = 3, roles = 1, slots = 8, sizes = ['12MiB'] }";
    assert_passes(Crowding, scenario);
}

struct Unpinned;

impl Workload for Unpinned {
    type Record = ();

    async fn run(&self, _: User) -> Verdict {
        Ok(())
    }

    async fn check(&self, user: User, _: Vec<()>) -> Verdict {
        let pin = user.call(Catalog::of("notes").begin("notes".into(), None)).await?.pin;
        user.execute(Operation::Order(Order::DropPin { pin, fence: None })).await.unwrap();
        user.sleep(Duration::from_secs(3)).await;
        assert!(user.call(Mirror::at(0).note()).await.is_err());
        user.sleep(Duration::from_secs(3)).await;
        Ok(user.call(Mirror::at(0).note()).await?)
    }
}

#[test]
fn a_role_publishes_again_after_its_catalogs_pin_was_dropped() {
    let scenario = "name = 'unpinned'
        duration = '1s'
        fabric = { peers = 3, sites = 3, roles = 1, slots = 8 }";
    assert_passes(Unpinned, scenario);
}

/// Has far more chunks under way than a caller may, as one `dataset publish` or `fetch` does.
struct AtHome;

impl Workload for AtHome {
    type Record = ();

    async fn run(&self, _: User) -> Verdict {
        Ok(())
    }

    async fn check(&self, user: User, _: Vec<()>) -> Verdict {
        let (datasets, mut files) = (&user.datasets(), Files::cut(Cuts::STANDARD));
        let bytes = |file| noise(file, if file % 6 == 0 { 300 << 10 } else { 20 << 10 });
        (0..600).try_for_each(|file| files.file(file.to_string(), bytes(file)))?;
        datasets.publish("obs", one_file(Cuts::STANDARD, vec![1]), Options::default()).await?;
        datasets.publish("obs", files, Options::default()).await?;
        let read = |file| async move {
            let address = format!("obs/{file}").parse().unwrap();
            datasets.read_all(&address).await.map(|read| assert!(read == bytes(file)))
        };
        futures_util::future::try_join_all((0..600).map(read)).await?;
        Ok(())
    }
}

#[test]
fn a_dataset_is_not_refused_for_the_line_that_it_fills_itself() {
    let scenario = "name = 'home'
        duration = '1s'
        fabric = { peers = 3, sites = 3, roles = 1, slots = 8 }
        network = { client_line = '10Mbit/s' }";
    assert_passes(AtHome, scenario);
}
