//! One peer, the victim, may be wiped, rolled back, rotten, gone for good or declared lost. What
//! strikes any other peer passes, and loses nothing that was synced.

use super::script::{AWAY, BAD_DISK, DAMAGE, RESTART, Script};
use crate::run::aims;
use crate::sweep::draw::{ms, within};
use crate::world::MOMENTS;
use selvedge_scenario::FaultKind::{self, *};
use selvedge_scenario::{Amount, Fault, Load, Mix, Scenario, Size, Span, Who};

/// Where chunks are given up, slots move, or disks are found wanting.
const MARKS: [&str; 20] = [
    "mending-fetched",
    "mending-want-dropped",
    "move-ready",
    "slots-dropped",
    "planner-refill",
    "planner-out",
    "planner-evict",
    "planner-cancel-move",
    "survivor-excuses",
    "record-restores-trust",
    "level-by-order",
    "level-incomplete-slot",
    "level-waits-for-holder",
    "segment-rot",
    "segment-write-failed",
    "segment-compaction",
    "journal-write-failed",
    "roles-checkpoint",
    "replica-installs-image",
    "owner-adopts-newer-log",
];

/// Longer than any timeout of a peer.
const MINUTES: (u64, u64) = (130_000, 330_000);

#[derive(Clone, Copy, PartialEq)]
enum Style {
    Harmless,
    Storm,
    Quorum,
    Refill,
    Churn,
    Unreadable,
}

struct Plan {
    script: Script,
    duration: u64,
    /// No fault begins before this.
    calm: u64,
    /// Whether a fault may last for minutes.
    is_patient: bool,
    victim: Who,
    others: Vec<Who>,
}

pub fn draw(mut script: Script) -> Scenario {
    use Style::*;
    let rng = &mut script.rng;
    let style =
        rng.pick(&[Harmless, Storm, Quorum, Quorum, Refill, Refill, Churn, Churn, Unreadable]);
    let peers =
        rng.pick(if style == Refill { &[6, 6, 7] } else { &[3, 3, 4, 4, 5, 5, 5, 6, 7][..] });
    let is_slow = matches!(style, Refill | Churn | Unreadable);
    let duration = rng.pick(if is_slow { &[20, 30] } else { &[4, 8, 12, 20][..] }) * 1000;
    let mut others = Vec::from_iter((0..peers).map(Who::Peer));
    rng.shuffle(&mut others);
    let (victim, is_patient) = (others.remove(0), rng.one_in(12));
    let mut plan = Plan { script, duration, calm: 0, is_patient, victim, others };
    plan.set_up(style, peers);
    if plan.script.percent(15) {
        // An order that names a healthy peer, in a whole fabric, gives nothing up.
        plan.add(DeclareLost, plan.others[0], 0, None);
        plan.calm = 1500;
        plan.script.rng.shuffle(&mut plan.others);
    }
    match style {
        Harmless => {}
        Storm => plan.lose_the_victim(None),
        Quorum => plan.break_a_quorum(),
        Refill => plan.refill(),
        Churn => plan.churn(),
        Unreadable => plan.restart_unreadable(),
    }
    (0..plan.script.rng.pick(&[0, 0, 1, 1, 2, 3])).for_each(|_| plan.move_slots());
    let all = [AWAY, AWAY, BAD_DISK, BAD_DISK, BAD_DISK, BAD_DISK, &[Lossy, Kill]];
    let kinds: Vec<_> = (0..plan.script.between(2, 9)).map(|_| plan.script.kind(&all)).collect();
    let counts: &[_] =
        if matches!(style, Harmless | Storm) { &[3, 5, 8, 12] } else { &[0, 1, 2, 4, 6] };
    (0..plan.script.rng.pick(counts)).for_each(|_| plan.passing(&kinds));
    plan.stall_joiners();
    plan.script.finish()
}

impl Plan {
    fn set_up(&mut self, style: Style, peers: usize) {
        let rng = &mut self.script.rng;
        let (sites, roles) = (rng.pick(&[1, 1, 3, peers]), rng.pick(&[1, 2, 6]));
        let slots = rng.pick(if style == Style::Refill {
            &[16, 32, 64]
        } else {
            &[1, 2, 4, 8, 16, 32][..]
        });
        let grace = match style {
            Style::Refill | Style::Churn => Some(500),
            _ => rng.pick(&[None, Some(500), Some(500), Some(2000)]),
        };
        let far = rng.pick(&[None, Some((2, 10)), Some((10, 120))]).filter(|_| sites > 1);
        let load = Load {
            rate: (rng.pick(&[5, 20, 40]) * 8000 / self.duration.max(8000) + 1) as f64,
            preload_chunks: rng.pick(&[0, 0, 8, 40]),
            read_recent: rng.pick(&[0.0, 0.3, 0.9]),
            mix: Mix {
                chunk_put: 4.0,
                chunk_get: rng.pick(&[0.0, 1.0, 4.0]),
                role_read: rng.pick(&[0.0, 1.0]),
                role_write: rng.pick(&[0.0, 1.0, 4.0]),
            },
            chunk_sizes: [(Size(rng.pick(&[32, 600, 4096])), 1.0)].into(),
            ..Load::default()
        };
        let settings = &mut self.script.settings;
        (settings.operator, settings.misses) = (!rng.one_in(7), rng.pick(&[0, 3]));
        [settings.tuning, settings.rare] =
            [(); 2].map(|()| (rng.below(5) < 2).then(|| rng.u64() as u32));
        (settings.publishers, settings.mayflies) = (rng.one_in(4), rng.one_in(10));
        settings.couriers = if rng.one_in(5) { 2 } else { 0 };
        (settings.cuts_refuse, settings.reordered_writes) = (rng.one_in(3), rng.one_in(4));
        settings.flaky_reads = rng.one_in(10);
        settings.sync_us = if rng.one_in(3) { rng.pick(&[100, 8000, 30_000]) } else { 1000 };
        settings.copy_every_ms = (rng.below(5) < 2).then(|| rng.pick(&[200, 1000, 3000]));

        self.script.found(peers, sites, roles, slots, grace);
        let scenario = &mut self.script.scenario;
        scenario.fabric.wan_rtt = far.map(|(low, high)| Span { low: ms(low), high: ms(high) });
        (scenario.duration, scenario.load) = (ms(self.duration), Some(load));
    }

    /// Mostly just after another fault begins or ends.
    fn time(&mut self) -> u64 {
        let Script { rng, scenario, .. } = &mut self.script;
        let any = rng.below(self.duration * 4 / 5);
        if scenario.faults.is_empty() || rng.below(10) < 3 {
            return any;
        }
        let (other, most) = (rng.pick(&scenario.faults), rng.pick(&[1, 50, 400, 2000, 6000]));
        let lasts = other.lasts.filter(|_| rng.one_in(2)).unwrap_or_default().low;
        let at = (other.at + lasts).as_millis() as u64 + rng.below(most);
        if at < self.duration { at } else { any }
    }

    fn near(&mut self, at: u64) -> u64 {
        let most = self.script.rng.pick(&[0, 0, 50, 500, 3000]);
        (at + self.script.rng.below(2 * most + 1)).saturating_sub(most)
    }

    fn span(&mut self) -> u64 {
        let rng = &mut self.script.rng;
        let (short, long) = ((4000, 8000), (6000, 14_000));
        let spans = [(1, 60), (60, 800), (800, 4000), short, short, long, long, (14_000, 40_000)];
        let (low, high) = if self.is_patient && rng.one_in(3) { MINUTES } else { rng.pick(&spans) };
        self.script.between(low, high)
    }

    fn moment(&mut self) -> Option<String> {
        let name = self.script.rng.pick(&[&MOMENTS[..], &MARKS].concat());
        Some(if aims::exists(name) { name } else { MOMENTS[0] }.into())
    }

    fn add(&mut self, kind: FaultKind, who: Who, at: u64, lasts: Option<u64>) -> &mut Fault {
        let one_way = kind == Partition && self.script.percent(15);
        let is_partial = kind == Partition && lasts.is_some() && self.script.percent(15);
        let from = is_partial.then(|| Who::Peers(within(&mut self.script.rng, 1, 2)));
        let fault = self.script.strike(kind, who, at.max(self.calm), lasts);
        (fault.one_way, fault.from) = (one_way, from);
        fault
    }

    fn add_any(&mut self, kinds: &[&[FaultKind]], who: Who, at: u64, lasts: u64) -> &mut Fault {
        let kind = self.script.kind(kinds);
        self.add(kind, who, at, Some(lasts))
    }

    fn anyone(&mut self) -> Who {
        Who::Peer(within(&mut self.script.rng, 0, self.others.len()))
    }

    fn passing(&mut self, kinds: &[FaultKind]) {
        let aims = [self.victim, Who::HottestOwner, Who::Holders(2)];
        let mut who = self.script.rng.pick(&[&aims, &self.others[..2], &self.others].concat());
        let (at, mut lasts, mut on_mark, mut every) = (self.time(), self.span(), None, None);
        if self.script.percent(30) {
            (on_mark, who) =
                (self.moment(), self.script.rng.pick(&[Who::Marked, Who::Marked, who]));
        } else if self.script.percent(10) {
            let period = self.script.rng.pick(&[2000, 5000]);
            (every, lasts) = (Some(ms(period)), self.script.between(1, period));
        }
        let fault = self.add_any(&[kinds], who, at, lasts);
        (fault.on_mark, fault.every) = (on_mark, every);
    }

    fn lose_the_victim(&mut self, at: Option<u64>) {
        let (victim, mut at) = (self.victim, at.unwrap_or_else(|| self.time()));
        let how = self.script.rng.below(6);
        if how < 3 {
            at = self.damage_the_victim(at);
        } else if how == 3 {
            let kind = self.script.rng.pick(&[Kill, PowerLoss, Stop, Partition, DeadDisk]);
            self.add(kind, victim, at, None);
            if matches!(kind, Kill | PowerLoss) && self.script.percent(40) {
                let at = at + self.script.between(1, 6000);
                self.add(Remove, victim, at, None);
            }
        } else {
            let lasts = self.span();
            self.add_any(&[AWAY, BAD_DISK, BAD_DISK], victim, at, lasts);
        }
        if how > 3 || self.script.percent(30) {
            let most = self.script.rng.pick(&[300, 3000, 9000]);
            let at = at + self.script.rng.below(most);
            self.add(DeclareLost, victim, at, None);
        }
    }

    /// Up to three times. Returns when the last one is.
    fn damage_the_victim(&mut self, mut at: u64) -> u64 {
        let (victim, mut lasts) = (self.victim, 0);
        for turn in 0..self.script.rng.pick(&[1, 1, 2, 3]) {
            let (kind, span) = (self.script.kind(&[DAMAGE]), self.span());
            (at, lasts) =
                (if turn > 0 { self.time() } else { at }, self.script.rng.pick(&[20, 300, span]));
            let on_mark = self.moment().filter(|_| turn > 0 && self.script.percent(40));
            self.add(kind, victim, at, Some(lasts)).on_mark = on_mark;
            if matches!(kind, Corrupt | LoseFiles) && self.script.percent(70) {
                // It restarts just after the damage, or is off when that happens.
                let (after, across) =
                    ((at + self.script.rng.below(500), 20), (at.saturating_sub(200), 400));
                let (at, lasts) = self.script.rng.pick(&[after, across, across]);
                self.add_any(&[RESTART], victim, at, lasts);
            }
        }
        if self.script.percent(40) {
            // A further restart may hide the damage.
            let at = at + lasts + self.script.between(200, 3000);
            self.add_any(&[&[Kill, Stop]], victim, at, 20);
        }
        at
    }

    fn move_slots(&mut self) {
        let (kind, at) = (self.script.rng.pick(&[Join, Drain, Drain, Leave]), self.time());
        let has_leaver = self.script.scenario.faults.iter().any(|fault| fault.kind == Leave);
        let (who, lasts) = match kind {
            Leave if self.others.len() >= 4 && !has_leaver => {
                (self.script.rng.pick(&self.others), None)
            }
            Drain => (self.anyone(), Some(self.span()).filter(|_| self.script.percent(50))),
            _ => {
                let joiners = Who::Peers(self.script.rng.pick(&[1, 1, 2, 3]));
                self.add(Join, joiners, at, None);
                return;
            }
        };
        self.add(kind, who, at, lasts);
    }

    fn stall_joiners(&mut self) {
        let mut joins = self.script.scenario.faults.clone();
        joins.sort_by_key(|fault| fault.at);
        let times = joins.iter().flat_map(|fault| match (fault.kind, fault.who) {
            (Join, Who::Peers(count)) => vec![fault.at; count],
            _ => Vec::new(),
        });
        for (peer, at) in (self.script.scenario.fabric.peers..).zip(times) {
            if self.script.percent(50) {
                self.script.stall_joiner(peer, at);
            }
        }
    }

    /// One holder misses writes. Of the two that have them, one is lost and one is away.
    fn break_a_quorum(&mut self) {
        let start = self.script.between(0, self.duration / 4);
        let lag = self.script.between(200, self.duration / 2);
        let lasts = lag + self.script.rng.pick(&[0, 0, 500, 5000]);
        self.add_any(&[AWAY, AWAY, BAD_DISK, BAD_DISK, &[FullDisk]], self.others[0], start, lasts);
        let (low, high) = if self.is_patient { MINUTES } else { (3000, 25_000) };
        let (at, lasts) = (self.near(start + lag), self.script.between(low, high));
        self.add_any(&[AWAY, BAD_DISK], self.others[1], at, lasts);
        let at = self.near(start + lag) + self.script.rng.pick(&[0, 0, 1500, 6000]);
        self.lose_the_victim(Some(at));
    }

    /// Two holders are away past the grace time, and the rest strikes about their return.
    fn refill(&mut self) {
        let start = self.script.between(500, 3000);
        let mut peers = [self.victim, self.others[0], self.others[1], self.others[2]];
        self.script.rng.shuffle(&mut peers);
        let [first, second, one, other] = peers;
        let third = if one == self.victim { other } else { one };
        if self.script.percent(70) {
            let lasts = start + self.script.rng.pick(&[0, 500]);
            self.add_any(&[AWAY, &[FullDisk]], third, 0, lasts);
        }
        let ends = [(); 2].map(|()| self.script.between(6000, 14_000));
        for (who, lasts) in [(first, ends[0]), (second, self.script.rng.pick(&ends))] {
            let at = start + self.script.rng.pick(&[0, 0, 300]);
            self.add_any(&[AWAY], who, at, lasts);
        }
        let near_a_return = |plan: &mut Plan| {
            let end = plan.script.rng.pick(&ends);
            plan.near(start + end)
        };
        for _ in 0..self.script.between(1, 4) {
            let aims = [first, second, first, second, third];
            let who = self.script.rng.pick(&[&aims[..], &self.others].concat());
            let (at, lasts) = (near_a_return(self), self.span());
            self.add_any(&[AWAY, BAD_DISK, BAD_DISK], who, at, lasts);
        }
        let near = Some(near_a_return(self));
        let at = self.script.rng.pick(&[near, near, Some(start), None]);
        self.lose_the_victim(at);
        if self.script.percent(40) {
            let lasts = self.script.between(10_000, 30_000);
            self.add_any(&[BAD_DISK], third, start, lasts);
        }
    }

    /// Peers are away past the grace time in turn, so slots never get back to their targets.
    fn churn(&mut self) {
        let mut at = 0;
        while at < self.duration - 4000 {
            let lasts = self.script.rng.pick(&[20, 1500, 1500, 4000, 7000, 12_000]);
            let who = self.anyone();
            self.add_any(
                &[AWAY, &[Stop, Stop, Stop, Kill, Kill, FullDisk, DeadDisk]],
                who,
                at,
                lasts,
            );
            at += self.script.rng.pick(&[0, 300, 1500, 3000, 3000]);
        }
        self.lose_the_victim(None);
    }

    /// One holder misses writes. One that has them can't read its disk for minutes, and restarts in
    /// that time. The other that has them is lost, or fares the same.
    fn restart_unreadable(&mut self) {
        let missed = self.script.between(2500, 6000);
        self.script.change_rate(missed - 500, 0.0);
        self.add_any(&[&[Stop, Kill, FullDisk]], self.others[0], 0, missed + 2000);
        let fares_the_same = self.script.percent(30);
        for who in
            [Some(self.others[1]), fares_the_same.then_some(self.victim)].into_iter().flatten()
        {
            let lasts = self.script.between(MINUTES.0 + self.duration, MINUTES.1);
            self.add(FailingReads, who, missed, Some(lasts)).amount =
                Some(Amount::Share(1_000_000));
            let at = self.script.between(missed, self.duration);
            self.add_any(&[RESTART], who, at, 1000);
        }
        if !fares_the_same {
            let at = missed + self.script.rng.below(2000);
            self.lose_the_victim(Some(at));
        }
    }
}
