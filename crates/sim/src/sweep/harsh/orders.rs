//! Orders that give nothing up, among faults that pass.

use super::script::{AWAY, BAD_DISK, DAMAGE, Script};
use crate::run::aims;
use selvedge_scenario::FaultKind::*;
use selvedge_scenario::{Scenario, Who};

/// Of nine peers at one site, these hold the only slot.
const HOLDERS: [usize; 3] = [1, 2, 4];

const MARKS: [&str; 5] = [
    "planner-refill",
    "move-ready",
    "mending-fetched",
    "level-incomplete-slot",
    "mending-want-dropped",
];

fn begin(script: &mut Script) {
    let grace = script.rng.pick(&[500, 2000, 8000]);
    script.found(9, 1, 1, 1, Some(grace));
    let (preloaded, role_write) = (script.rng.pick(&[0, 60]), script.rng.pick(&[0.0, 1.0]));
    script.write(25_000, 10.0, preloaded, role_write);
}

fn mark(script: &mut Script) -> Option<String> {
    let mark = script.rng.pick(&MARKS);
    (script.percent(35) && aims::exists(mark)).then(|| mark.into())
}

/// Two holders die for good when the third has everything, and both are declared lost.
pub fn name_two_dead(mut script: Script) -> Scenario {
    begin(&mut script);
    let [survivor, dead @ ..] = HOLDERS;
    let (rate, ordered) = (script.rng.pick(&[0.0, 5.0]), script.between(2500, 12_000));
    script.change_rate(1500, 0.0);
    script.change_rate(2100, rate);
    for peer in dead.map(Who::Peer) {
        script.strike(Kill, peer, 2000, None);
        let (at, mark) = (ordered + script.rng.pick(&[0, 0, 2000]), mark(&mut script));
        script.strike(DeclareLost, peer, at, None).on_mark = mark;
    }
    for turn in 0..=script.rng.below(4) {
        let other = script.rng.pick(&[survivor, survivor, 0, 3, 5, 6, 7, 8]);
        let who = Who::Peer(if turn == 0 { survivor } else { other });
        let spans = [20, script.between(500, 5000), script.between(5000, 20_000)];
        let (at, lasts) = (script.between(2000, 10_000), script.rng.pick(&spans));
        let (kind, mark) = (script.kind(&[AWAY, BAD_DISK]), mark(&mut script));
        script.strike(kind, who, at, Some(lasts)).on_mark = mark;
    }
    script.finish()
}

/// A holder is declared lost while it runs, with a sound or a bad disk. It recovers and stores
/// more. Then it is out of reach again, while another holder loses its disk.
pub fn name_one_that_runs(mut script: Script) -> Scenario {
    begin(&mut script);
    let [named, damaged, behind] = HOLDERS.map(Who::Peer);
    if script.percent(70) {
        let (kind, lasts) = (script.kind(&[BAD_DISK]), script.between(2000, 4000));
        script.strike(kind, named, 0, Some(lasts));
    }
    let at = script.between(0, 3500);
    script.strike(DeclareLost, named, at, None);
    for (at, rate) in [(4000, 0.0), (12_000, 10.0), (15_000, 0.0)] {
        script.change_rate(at, rate);
    }
    let (kind, lasts) = (script.rng.pick(&[Stop, FullDisk]), script.between(4000, 10_000));
    script.strike(kind, behind, 11_500, Some(lasts));
    let kind = script.rng.pick(&[FailingReads, FailingReads, DeadDisk, Stop, Pause, Partition]);
    let (at, lasts) = (script.between(14_000, 16_000), script.between(5000, 30_000));
    script.strike(kind, named, at, Some(lasts));
    let (kind, at) = (script.kind(&[DAMAGE]), script.between(15_000, 18_000));
    script.strike(kind, damaged, at, Some(500));
    script.finish()
}
