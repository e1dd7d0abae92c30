//! Seeds in which holders miss takedowns, and are read from as they return.
//!
//! The fabric begins under rules 2, whose views forget takedowns, and is upgraded on the way.

use super::draw::{ms, within};
use crate::Settings;
use selvedge_scenario::FaultKind::{Kill, OldDisk, Pause};
use selvedge_scenario::{Fabric, Fault, Scenario, Span, Who};
use selvedge_types::Rng;

pub fn draw(rng: &mut Rng, seed: u64) -> Scenario {
    let peers = rng.pick(&[3, 6]);
    let (old, mut faults, mut at) = (within(rng, 0, peers - 1), Vec::new(), 1000);
    while at < 17_000 {
        let kind = rng.pick(&[Kill, Kill, OldDisk, Pause]);
        let peer = if kind == OldDisk { old } else { within(rng, 0, peers - 1) };
        let mut strike = |kind, lasts, gap| {
            let fault = Fault::new(ms(at), kind, Who::Peer(peer));
            faults.push(Fault { lasts: Some(ms(lasts).into()), ..fault });
            at += lasts + gap;
        };
        strike(kind, 100 + rng.below(2000), 50 + rng.below(700));
        // It restarts again, perhaps before it has learned what it missed.
        strike(Kill, 10, 1000 + rng.below(1000));
    }
    let wan_rtt = Some(Span { low: ms(100), high: ms(300) });
    let mut scenario = Scenario {
        name: format!("seed-{seed}"),
        duration: ms(at),
        fabric: Fabric { peers, sites: 3, roles: 0, wan_rtt, slots: Some(4), ..Fabric::default() },
        faults,
        ..Scenario::default()
    };
    let (seed, listed_takedowns) = (seed.cast_signed(), Some(rng.pick(&[0, 0, 2])));
    let old_rules_until = Some(20 + rng.below(50) as u32);
    Settings { seed, publishers: true, listed_takedowns, old_rules_until, ..Settings::default() }
        .store_in(&mut scenario);
    scenario
}
