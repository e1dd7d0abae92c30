//! Prints the figures that the journal quotes, in modelled time: `cargo test --release -p
//! selvedge-detector -- --ignored --nocapture`.

use crate::damage::{Damage, Damage::*, Outcome};
use crate::fabric::{Fabric, sites};
use rayon::prelude::*;
use selvedge_detector::Tuning;
use selvedge_testkit::ms;
use selvedge_types::Duration;
use std::fmt::Debug;

fn shapes() -> [(usize, Vec<usize>); 2] {
    [(200, sites(200, 20, 15)), (4000, sites(4000, 60, 300))]
}

fn spread<T: Ord + Debug>(mut values: Vec<T>) -> String {
    values.sort_unstable();
    let at = |percent: usize| values.get(values.len().saturating_sub(1) * percent / 100);
    match (at(50), at(99), at(100)) {
        (Some(median), Some(p99), Some(most)) => {
            format!("median {median:.0?}, p99 {p99:.0?}, most {most:.0?}")
        }
        _ => "none".into(),
    }
}

fn millis(spans: impl IntoIterator<Item = Duration>) -> String {
    spread(spans.into_iter().map(|span| span.as_millis()).collect()) + " ms"
}

fn messages(fabric: &Fabric) -> u64 {
    fabric.nodes.iter().map(|node| node.messages).sum::<u64>() / 2
}

#[test]
#[ignore = "a measurement"]
fn contact() {
    for (peers, shape) in shapes() {
        let mut fabric = Fabric::new(&shape, 1);
        fabric.run(ms(10_000));
        let each = spread(fabric.nodes.iter().map(|node| node.messages / 10).collect());
        let (all, bytes) = (messages(&fabric) / 10, fabric.bytes / 10);
        let (links, lapses) = (fabric.links.len() / peers, fabric.lapses);
        println!(
            "{peers} idle: {all} messages/s, {bytes} B/s, {links} links a peer, {lapses} lapses"
        );
        println!("{peers} idle: messages/s sent and received by a peer: {each}");
        let wakeups = fabric.nodes.iter().map(|node| node.wakeups).sum::<u64>() / peers as u64;
        println!("{peers} idle: {wakeups} wake-ups a peer in 10 s");

        let before = messages(&fabric);
        for peer in fabric.some(23) {
            let after = fabric.rng.between(ms(0), ms(60));
            fabric.want_proof(peer, after);
        }
        fabric.run(ms(4000));
        let extra = (messages(&fabric) - before).saturating_sub(4 * all);
        let times = millis(fabric.proof_times.drain(..));
        println!("{peers} fresh proofs for 23%: {times}; {extra} more messages");

        for percent in [20, 30] {
            fabric.lapses = 0;
            (0..24).for_each(|_| fabric.storm(percent));
            let (lapses, convictions) = (fabric.lapses, fabric.convictions.len());
            println!(
                "{peers} with {percent}% paused for 2 min: {lapses} lapses, {convictions} verdicts"
            );
        }

        let side: Vec<usize> = (1..=shape.len() / 3).flat_map(|site| fabric.site(site)).collect();
        fabric.run(ms(5000));
        fabric.net.isolate(&side, true, true);
        let began = fabric.net.now();
        fabric.lapses = 0;
        fabric.run(ms(15_000));
        let held = millis(side.iter().map(|&peer| fabric.nodes[peer].last_majority - began));
        let lapses = fabric.lapses.saturating_sub(side.len() as u64);
        println!(
            "{peers} with a third cut off: proofs held {held}; {lapses} lapses in the majority"
        );
    }
}

#[test]
#[ignore = "a measurement"]
fn damage() {
    let cases = [
        &[][..],
        &[Holes(1)],
        &[Holes(5)],
        &[Holes(20)],
        &[Holes(20), SlowFirstContact],
        &[HalfConnected(50)],
        &[HalfConnected(100)],
        &[Jammed(25)],
        &[Jammed(25), SlowFirstContact],
        &[Jammed(100)],
        &[Starved(100)],
        &[SitesMarkedDown],
        &[Joins],
        &[Slow(300)],
        &[Slow(600)],
        &[Slow(2000), Demand(20)],
        &[Pauses(20)],
        &[Pauses(20), SlowFirstContact],
        &[Pauses(30), SlowFirstContact],
        &[Pauses(20), Holes(20)],
        &[Demand(20)],
        &[Demand(20), Narrow(1500)],
        &[Demand(20), Narrow(1500), Holes(5), SlowFirstContact],
        &[Demand(20), Jammed(25), Slow(400), Holes(5), SlowFirstContact],
    ];
    for (peers, shape) in [(400, vec![50; 8]), (4000, sites(4000, 60, 300))] {
        let measure = |damages: &[Damage]| {
            let mut fabric = Fabric::new(&shape, 1);
            let Outcome { lapses, unproven, messages: (all, most), links_a_peer } =
                fabric.suffer(damages, 20);
            let fresh = millis(fabric.proof_times.drain(..));
            format!(
                "{peers} {damages:?}: {lapses:?} lapses, {unproven:.2}% unproven, {all} messages/s, \
                 busiest {most}, {links_a_peer} links a peer; fresh proofs: {fresh}"
            )
        };
        let lines: Vec<String> = cases.into_par_iter().map(measure).collect();
        println!("{}", lines.join("\n"));
    }
}

#[test]
#[ignore = "a measurement"]
fn detection() {
    for (peers, shape) in shapes() {
        let faults = [
            "kill",
            "silent peer",
            "silent site",
            "deaf site",
            "silent site, busy",
            "a third cut off",
        ];
        for fault in faults {
            let mut times = Vec::new();
            for seed in 0..if peers > 1000 { 10 } else { 100 } {
                let mut fabric = Fabric::new(&shape, seed);
                if fault.ends_with("busy") {
                    fabric.jitter = ms(50);
                    fabric.run(ms(3000));
                }
                let victims = match fault {
                    "kill" | "silent peer" => vec![fabric.rng.below(peers as u64) as usize],
                    "a third cut off" => {
                        let mut order: Vec<usize> = (0..shape.len()).collect();
                        fabric.rng.shuffle(&mut order);
                        order[..shape.len() / 3].iter().flat_map(|&at| fabric.site(at)).collect()
                    }
                    _ => fabric.site(0),
                };
                let began = fabric.net.now();
                match fault {
                    "kill" => fabric.kill(victims[0]),
                    "deaf site" => fabric.net.isolate(&victims, false, true),
                    "a third cut off" => fabric.net.isolate(&victims, true, true),
                    _ => fabric.power_off(&victims),
                }
                while fabric.convictions.len() < victims.len()
                    && fabric.net.now() - began < ms(30_000)
                {
                    fabric.run(ms(100));
                }
                times.push(fabric.conviction_time(&victims, began));
            }
            println!("{peers} {fault}: the last verdict after {}", millis(times));
        }
    }
}

/// The price of each shorter timeout or smaller site, in false convictions.
#[test]
#[ignore = "a measurement"]
fn choices() {
    let usual = Tuning::default;
    for timeout in [0, 50, 150, 500, 1500] {
        let tuning = || Tuning { site_timeout: ms(timeout), ..usual() };
        let (mut times, mut wrong) = (Vec::new(), [0; 2]);
        for seed in 0..20 {
            let mut fabric = Fabric::tuned(&sites(200, 20, 15), seed, tuning());
            let (site, began) = (fabric.site(0), fabric.net.now());
            fabric.power_off(&site);
            fabric.run(ms(3000));
            times.push(fabric.conviction_time(&site, began));
            for (wrong, percent) in wrong.iter_mut().zip([40, 70]) {
                let mut fabric = Fabric::tuned(&sites(200, 20, 15), seed, tuning());
                (0..100).for_each(|_| fabric.stutter(percent));
                *wrong += usize::from(!fabric.convictions.is_empty());
            }
        }
        let times = millis(times);
        println!("timeout {timeout} ms: {times}; of 20 runs stuttering 40%, 70%: {wrong:?} wrong");
    }
    let storms = |shape: &[usize], tuning: Tuning, jitter| {
        let wrong = (0..20).filter(|&seed| {
            let mut fabric = Fabric::tuned(shape, seed, tuning.clone());
            fabric.jitter = ms(jitter);
            (0..12).for_each(|_| fabric.storm(20));
            !fabric.convictions.is_empty()
        });
        wrong.count()
    };
    for size in [2, 3, 4, 6, 8] {
        let wrong = storms(&vec![size; 240 / size], Tuning { sizeable_site: size, ..usual() }, 0);
        println!("site monitors over sites of {size}: {wrong} of 20 pause storms wrong");
    }
    for pause in [3800, 4000, 4350] {
        let tuning = Tuning { longest_pause: ms(pause), ..usual() };
        let wrong = storms(&sites(200, 20, 15), tuning, 200);
        println!("longest pause {pause} ms: {wrong} of 20 busy pause storms wrong");
    }
}

#[test]
#[ignore = "a measurement"]
fn confirmations() {
    for (peers, shape) in shapes() {
        [0, 1, 10, 100, 1000, 10_000].into_par_iter().for_each(|rate| {
            let mut fabric = Fabric::new(&shape, 1);
            for _ in 0..rate * 10 {
                let peer = fabric.rng.below(peers as u64) as usize;
                let after = fabric.rng.between(ms(0), ms(10_000));
                fabric.confirm(peer, after);
            }
            fabric.run(ms(10_000));
            let (all, bytes) = (messages(&fabric) / 10, fabric.bytes / 10);
            fabric.run(ms(3000));
            let (done, lapses) = (fabric.confirm_times.len(), fabric.lapses);
            let times = millis(fabric.confirm_times);
            println!("{peers}, {rate} misses/s: {all} messages/s, {bytes} B/s, {done} confirmed, {times}, {lapses} lapses");
        });
    }
}
