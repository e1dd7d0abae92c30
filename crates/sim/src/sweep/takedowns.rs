//! Seeds in which holders miss takedowns, and are read from as they return.

use super::draw::{ms, within};
use crate::Settings;
use selvedge_scenario::FaultKind::{Kill, OldDisk, Partition, Pause};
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
    around(faults, peers, at, seed)
}

/// One of three peers at a time is away for long enough to miss some, and restarts again soon after.
pub fn long_absences(rng: &mut Rng, seed: u64) -> Scenario {
    let (is_cut_off, mut faults, mut at) = (rng.below(5) < 2, Vec::new(), 1000);
    let fault = |at, kind, who, lasts| Fault {
        lasts: Some(ms(lasts).into()),
        ..Fault::new(ms(at), kind, who)
    };
    while at < 17_000 {
        let (peer, away) = (within(rng, 0, 2), 1500 + rng.below(2000));
        faults.push(fault(at, Kill, Who::Peer(peer), away));
        at += away;
        if is_cut_off {
            // It can't learn all that it has missed before it restarts.
            faults.push(fault(at, Partition, Who::Site(peer), 2500));
        }
        at += if is_cut_off { 1500 } else { 50 + rng.below(700) };
        faults.push(fault(at, Kill, Who::Peer(peer), 10));
        at += 1000 * (1 + u64::from(is_cut_off)) + rng.below(1000);
    }
    around(faults, 3, at, seed)
}

/// Publishers work for `at` ms.
fn around(faults: Vec<Fault>, peers: usize, at: u64, seed: u64) -> Scenario {
    let wan_rtt = Some(Span { low: ms(100), high: ms(300) });
    let mut scenario = Scenario {
        name: format!("seed-{seed}"),
        duration: ms(at),
        fabric: Fabric { peers, sites: 3, roles: 0, wan_rtt, slots: Some(4), ..Fabric::default() },
        faults,
        ..Scenario::default()
    };
    Settings { seed: seed.cast_signed(), publishers: true, ..Settings::default() }
        .store_in(&mut scenario);
    scenario
}
