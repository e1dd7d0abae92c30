//! Seeds in which two things meet that independent faults bring together once in thousands of runs.

use super::draw::{ms, within};
use crate::Settings;
use selvedge_scenario::FaultKind::{Drain, FullDisk, Stop};
use selvedge_scenario::{Fabric, Fault, Load, Scenario, Who};
use selvedge_types::Rng;

pub fn draw(rng: &mut Rng, seed: u64) -> Scenario {
    let mut settings = Settings { seed: seed.cast_signed(), ..Settings::default() };
    let mut scenario = match rng.one_in(2) {
        true => restart_from_a_busy_checkpoint(rng, &mut settings),
        false => drain_beside_a_full_disk(rng, &mut settings),
    };
    scenario.name = format!("seed-{seed}");
    settings.store_in(&mut scenario);
    scenario
}

/// A role changes while it is checkpointed, and a holder restarts too late for new writes to hide
/// what the checkpoint lacks.
fn restart_from_a_busy_checkpoint(rng: &mut Rng, settings: &mut Settings) -> Scenario {
    (settings.hoard_kb, settings.hoard_kb_s) = (rng.pick(&[48, 200]), 60);
    (settings.tuning, settings.sync_us) = (Some(rng.below(1 << 30) as u32), 8000);
    let stop = Fault::new(ms(19_500), Stop, Who::Peer(within(rng, 0, 2)));
    Scenario {
        duration: ms(20_000),
        fabric: Fabric { peers: 3, sites: 3, roles: 0, slots: Some(4), ..Fabric::default() },
        faults: vec![Fault { lasts: Some(ms(100).into()), ..stop }],
        ..Scenario::default()
    }
}

/// Slots must move while a holder that stays can take nothing more.
fn drain_beside_a_full_disk(rng: &mut Rng, settings: &mut Settings) -> Scenario {
    settings.operator = true;
    let (full, at, grace) = (within(rng, 0, 3), ms(500 + rng.below(2000)), Some(ms(2000)));
    Scenario {
        duration: ms(10_000),
        fabric: Fabric {
            peers: 4,
            sites: 4,
            roles: 4,
            slots: Some(16),
            grace,
            ..Fabric::default()
        },
        load: Some(Load { rate: 40.0, preload_chunks: 40, ..Load::default() }),
        faults: vec![
            Fault::new(at, FullDisk, Who::Peer(full)),
            Fault::new(at + ms(500), Drain, Who::Peer((full + 1) % 4)),
        ],
        ..Scenario::default()
    }
}
