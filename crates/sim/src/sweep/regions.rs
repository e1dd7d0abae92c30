//! The regions of a seed, and their blackouts.

use super::draw::{ms, within};
use selvedge_scenario::FaultKind::{NameRegions, Partition, PowerLoss};
use selvedge_scenario::{Fault, Scenario, Span, Who};
use selvedge_types::Rng;

/// The seeds before this have no regions. Programs sweep those to test their roles, which see none.
const FIRST_SEED: u64 = 1000;

/// A quarter of the fabrics with several sites name regions, and a third of those do so under load.
pub fn name(scenario: &mut Scenario, seed: u64) {
    // A stream of its own leaves the seed's other choices as they are.
    let rng = &mut Rng::new(seed.rotate_left(12) ^ 0x7265_6769);
    let has_rows = scenario.network.as_ref().is_some_and(|it| !it.region_rtt_ms.is_empty());
    if seed < FIRST_SEED || scenario.fabric.sites < 2 || has_rows || !rng.one_in(4) {
        return;
    }
    let (mut left, most) =
        (scenario.fabric.sites, within(rng, 1, scenario.fabric.sites.div_ceil(2)));
    while left > 0 && (scenario.fabric.regions.is_empty() || !rng.one_in(8)) {
        let sites = within(rng, most.div_ceil(2), most).min(left);
        scenario.fabric.regions.push(sites);
        left -= sites;
    }
    if rng.one_in(3) {
        let fault = Fault::new(time(scenario, rng), NameRegions, Who::Share(1_000_000));
        push(scenario, fault);
    }
}

/// Most of those lose a region for a while.
pub fn black_out(scenario: &mut Scenario, seed: u64) {
    let rng = &mut Rng::new(seed.rotate_left(28) ^ 0x626c_6163);
    if scenario.fabric.regions.is_empty() || rng.one_in(4) {
        return;
    }
    let who = Who::Region(within(rng, 0, scenario.fabric.regions.len() - 1));
    let (at, kind) = (time(scenario, rng), rng.pick(&[PowerLoss, PowerLoss, Partition]));
    let lasts = Some(Span::from(ms(rng.pick(&[300, 2000, 6000, 12_000]))));
    push(scenario, Fault { lasts, ..Fault::new(at, kind, who) });
}

fn time(scenario: &Scenario, rng: &mut Rng) -> selvedge_types::Duration {
    ms(rng.below(scenario.duration.as_millis() as u64 * 4 / 5))
}

fn push(scenario: &mut Scenario, fault: Fault) {
    let place = scenario.faults.iter().take_while(|it| it.at <= fault.at).count();
    scenario.faults.insert(place, fault);
}
