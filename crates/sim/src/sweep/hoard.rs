//! A role that is larger than its log's tail and never rests, and the seeds that copy it over
//! thin lines.

use super::draw::{ms, within};
use crate::{HostSettings, Settings, User, Verdict, Workload};
use selvedge_role::{Context, Map, role, stored};
use selvedge_scenario::FaultKind::{Kill, OldDisk, Partition, Pause, Stop, Wipe};
use selvedge_scenario::{Fabric, Fault, Scenario, Span, Who};
use selvedge_types::Rng;

const ITEMS: Map<u64, String> = Map::new("items");
/// The mean size of an item, in kB.
const ITEM_KB: u64 = 2;
/// How many items one call stores while the role is filled.
const BATCH: u64 = 8;

#[stored(crate = selvedge_role)]
#[derive(Default)]
pub struct Hoard {}

#[role(kind = "sim-hoard", crate = selvedge_role)]
impl Hoard {
    /// Stores `count` items of `bytes` each, from the key `first` on.
    pub fn store(&mut self, cx: &mut Context, first: u64, count: u64, bytes: usize) {
        (first..first + count).for_each(|key| ITEMS.insert(cx, &key, &"x".repeat(bytes)));
    }

    /// Removes an item.
    pub fn discard(&mut self, cx: &mut Context, key: u64) {
        ITEMS.remove(cx, &key);
    }
}

/// Fills the hoard, and then changes it all over. The run compares its copies.
pub struct Hoarder {
    pub kb: u64,
    pub kb_s: u64,
}

impl Workload for Hoarder {
    type Record = ();

    async fn prepare(&self, user: User) -> Verdict {
        for first in (0..self.kb / ITEM_KB).step_by(BATCH as usize) {
            user.call(Hoard::at(0).store(first, BATCH, ITEM_KB as usize * 1000)).await?;
        }
        Ok(())
    }

    async fn run(&self, user: User) -> Verdict {
        while !user.is_over() && user.site() == 0 && self.kb_s > 0 {
            let (key, began) = (user.random(self.kb / ITEM_KB + 1), user.now());
            let _any_outcome = match user.random(8) {
                0 => user.call(Hoard::at(0).discard(key)).await,
                _ => {
                    user.call(Hoard::at(0).store(key, 1, user.random(ITEM_KB * 2000) as usize))
                        .await
                }
            };
            user.sleep(
                ms(ITEM_KB * 1000 / self.kb_s).saturating_sub(user.now() - began).max(ms(1)),
            )
            .await;
        }
        Ok(())
    }

    async fn check(&self, _: User, _: Vec<()>) -> Verdict {
        Ok(())
    }
}

/// Gives some seeds a hoard, beside all their other work and faults.
pub fn add(rng: &mut Rng, settings: &mut Settings) {
    if rng.one_in(6) {
        (settings.hoard_kb, settings.hoard_kb_s) = (rng.pick(&[48, 200]), rng.pick(&[4, 20, 60]));
    }
}

/// One holder loses its copy or falls far behind, on a line that needs seconds for the hoard and is
/// several times faster than the writes. The copy may be interrupted, and must have caught up in
/// the end.
pub fn on_thin_lines(rng: &mut Rng, seed: u64) -> Scenario {
    let (mbit_s, copy_s) = (rng.pick(&[1, 1, 2, 4]), rng.pick(&[2, 4, 6]));
    let (peers, line_kb_s) = (within(rng, 3, 5), mbit_s * 125);
    let fault = |at, kind, who, lasts| Fault {
        lasts: Some(ms(lasts).into()),
        ..Fault::new(ms(at), kind, who)
    };
    let (kind, lasts) =
        rng.pick(&[(Wipe, 100), (Wipe, 100), (OldDisk, 100), (Stop, 12_000), (Partition, 12_000)]);
    let who = rng.pick(&[Who::Peer(0), Who::Peer(1), Who::Peer(2)]);
    let mut faults = vec![fault(1000, kind, who, lasts)];
    let (kind, pause) = (rng.pick(&[Pause, Partition, Kill, Stop]), rng.pick(&[500, 3500, 7000]));
    let (at, anyone) = (1500 + lasts + rng.below(3000), Who::Peer(within(rng, 0, peers - 1)));
    match rng.below(3) {
        0 => faults.push(fault(at, kind, anyone, pause)),
        // The source, in the middle of the copy.
        1 => faults.push(Fault {
            on_mark: Some("replica-pages-changing-image".into()),
            ..fault(at, kind, Who::Marked, pause)
        }),
        _ => {}
    }
    let (low, high) = rng.pick(&[(2, 10), (10, 120), (80, 200)]);
    let wan_rtt = Some(Span { low: ms(low), high: ms(high) });
    let mut scenario = Scenario {
        name: format!("seed-{seed}"),
        // The faults, the time to come back, and a few copies.
        duration: ms(lasts + 25_000 + 4000 * u64::from(copy_s)),
        fabric: Fabric { peers, sites: 3, roles: 0, wan_rtt, slots: Some(4), ..Fabric::default() },
        faults,
        ..Scenario::default()
    };
    let settings = Settings {
        seed: seed.cast_signed(),
        hoard_kb: line_kb_s * copy_s,
        hoard_kb_s: line_kb_s / rng.pick(&[5, 10]),
        hoard_keeps_up: true,
        host: HostSettings { card_mbit_s: mbit_s, ..HostSettings::default() },
        ..Settings::default()
    };
    settings.store_in(&mut scenario);
    scenario
}
