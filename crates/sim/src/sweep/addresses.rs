//! The changes of address of a seed.

use super::draw::{ms, within};
use selvedge_scenario::{Fault, FaultKind, Scenario, Span, Who};
use selvedge_types::Rng;

/// In a tenth of the seeds some peers get new addresses, while they run or during a restart.
pub fn add(scenario: &mut Scenario, seed: u64) {
    // A stream of its own leaves the seed's other choices as they are.
    let rng = &mut Rng::new(seed.rotate_left(16) ^ 0x6d6f_7665);
    if !rng.one_in(10) {
        return;
    }
    let (peers, sites) = (scenario.fabric.peers, scenario.fabric.sites);
    for _ in 0..within(rng, 1, 2) {
        let at = ms(rng.below(scenario.duration.as_millis() as u64 * 4 / 5));
        let (peer, site) = (within(rng, 0, peers - 1), within(rng, 0, sites - 1));
        let who = rng.pick(&[Who::Peer(peer), Who::Site(site), Who::Share(1_000_000)]);
        if rng.one_in(2) {
            let kind = rng.pick(&[FaultKind::Stop, FaultKind::PowerLoss]);
            let lasts = Some(Span { low: ms(100), high: ms(3000) });
            scenario.faults.push(Fault { lasts, ..Fault::new(at, kind, who) });
        }
        scenario.faults.push(Fault::new(at, FaultKind::NewAddress, who));
    }
    scenario.faults.sort_by_key(|fault| fault.at);
}
