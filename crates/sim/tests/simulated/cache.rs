//! A site fetches a file once, and its cache costs only time when it fails.

use futures_util::future::try_join_all;
use selvedge_role::{Flow, Registry, Result, role, stored};
use selvedge_sim::{Run, Scenario, Simulator, User, Verdict, Workload};
use selvedge_types::file::{ListBuilder, PART_BYTES, Part};
use selvedge_types::{Duration, Hash, Rng};
use std::sync::LazyLock;

const FILE_BYTES: usize = 16 * PART_BYTES;

static FILE: LazyLock<(Hash, Vec<u8>)> = LazyLock::new(|| {
    let (mut bytes, mut list) = (vec![0; FILE_BYTES], ListBuilder::default());
    Rng::new(1).fill(&mut bytes);
    for part in bytes.chunks(PART_BYTES) {
        list.push(Part { hash: Hash::of(part), bytes: part.len() as u64 });
    }
    (Hash::of(&list.finish().1), bytes)
});

/// Site 1 downloads the file so many times at once, every 10 s. Each later round has this long.
struct Downloads(&'static [usize], Duration);

impl Workload for Downloads {
    type Record = ();

    async fn prepare(&self, user: User) -> Verdict {
        assert_eq!(user.put_file(&FILE.1).await?, FILE.0);
        user.sleep(Duration::from_secs(5)).await;
        Ok(())
    }

    async fn run(&self, user: User) -> Verdict {
        let start = user.now();
        for (round, &count) in (0..).zip(self.0).filter(|_| user.site() == 1) {
            let due = start + Duration::from_secs(10 * round);
            user.sleep(due.saturating_sub(user.now())).await;
            let download = async |_| user.get_file(FILE.0).await.map(|it| assert!(it == FILE.1));
            try_join_all((0..count).map(download)).await?;
            if round > 0 && user.now() - due > self.1 {
                return Err(format!("round {round} took {:?}", user.now() - due));
            }
        }
        Ok(())
    }

    async fn check(&self, _: User, _: Vec<()>) -> Verdict {
        Ok(())
    }
}

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Auditor;

#[role(kind = "auditor", crate = selvedge_role)]
impl Auditor {
    pub async fn is_stored(cx: Flow<'_, Self>, hash: Hash) -> Result<bool> {
        Ok(cx.get(hash).await?.is_some())
    }
}

/// A role reads each part of the file three times.
struct Audits;

impl Workload for Audits {
    type Record = ();

    async fn prepare(&self, user: User) -> Verdict {
        Downloads(&[], Duration::ZERO).prepare(user).await
    }

    async fn run(&self, user: User) -> Verdict {
        for part in FILE.1.chunks(PART_BYTES).filter(|_| user.site() == 1) {
            for _ in 0..3 {
                assert!(user.call(Auditor::at(0).is_stored(Hash::of(part))).await?);
            }
        }
        Ok(())
    }

    async fn check(&self, _: User, _: Vec<()>) -> Verdict {
        Ok(())
    }
}

fn run(workload: impl Workload, more: &str) -> Run {
    run_seed(workload, more, 1)
}

fn run_seed(workload: impl Workload, more: &str, seed: u64) -> Run {
    let text = format!(
        "name = 'downloads'
        duration = '20s'
        fabric = {{ peers = 60, sites = 10, roles = 0, slots = 256, wan_rtt = '80ms' }}
        load = {{ rate = 10, mix = {{ chunk_get = 1 }} }}
        {more}"
    );
    let simulator = Simulator::new(Registry::stock().with_role::<Auditor>()).workload(workload);
    let run = simulator.run(&Scenario::parse(&text).unwrap(), seed).unwrap();
    assert!(run.report.ok, "{}", run.report);
    run
}

const LOSSY: &str = "network = { profile = 'thin' }";

/// What crosses between sites beside these rounds of downloads, in files.
fn files_crossed(rounds: &'static [usize], network: &str, seed: u64) -> f64 {
    let run = run_seed(Downloads(rounds, Duration::from_secs(1)), network, seed);
    run.report.wan_bytes as f64 / FILE_BYTES as f64
}

/// With `--nocapture` it prints the figures.
#[test]
fn a_file_enters_a_site_once() {
    for network in ["", LOSSY, "sim.host.card_mbit_s = 1000"] {
        let [none, one, two, many] =
            [&[][..], &[1], &[1, 1], &[100]].map(|rounds| files_crossed(rounds, network, 1));
        let (first, second, hundred) = (one - none, two - one, many - none);
        println!("first {first:.3}, second {second:.3}, 100 at once {hundred:.3} {network}");
        assert!(first > 0.5 && second < 0.01 && (network == LOSSY || hundred < 1.1));
    }
}

/// Which packets are lost decides what is sent again, so one run says little.
#[test]
fn a_hundred_downloads_bring_a_file_in_once_over_a_lossy_line_too() {
    let cost = |seed| files_crossed(&[100], LOSSY, seed) - files_crossed(&[], LOSSY, seed);
    let costs = Vec::from_iter((1..=12).map(cost));
    let mean = costs.iter().sum::<f64>() / costs.len() as f64;
    assert!(mean < 1.0 && costs.iter().all(|&it| it < 1.3), "{costs:.3?}");
}

#[test]
fn a_site_that_is_cut_off_serves_what_it_has() {
    let cut = "fault = [{ at = '3s', kind = 'partition', who = 'site:1', lasts = '15s' }]";
    run(Downloads(&[1, 1], Duration::from_millis(200)), cut);
}

#[test]
fn homes_that_fail_cost_only_time() {
    for kind in ["pause", "kill"] {
        let at = "at = '9990ms', who = 'site:1', lasts = '4s'";
        let fault = format!("fault = [{{ kind = '{kind}', {at} }}]");
        run(Downloads(&[1, 1], Duration::from_secs(2)), &fault);
    }
}

/// A role acts for good on what it reads, and a cached chunk may be stored nowhere.
#[test]
fn a_role_reads_from_the_holders() {
    let [cached, uncached] = ["", "sim.cache_kib = 0"]
        .map(|more| run(Audits, more).report.wan_bytes as f64 / FILE_BYTES as f64);
    assert!(uncached - cached < 0.5, "{cached} {uncached}");
}
