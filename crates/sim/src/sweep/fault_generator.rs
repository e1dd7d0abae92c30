//! The faults of a seed.
//!
//! Each seed uses only some kinds. Any number of faults that lose nothing may overlap, but what
//! is lost for good stays within the promises: one disk at a time, or the reach of a minority.

use super::MARKS;
use super::draw::{ms, within};
use crate::Settings;
use crate::world::{ADOPTING, MOMENTS};
use selvedge_scenario::FaultKind::{self, *};
use selvedge_scenario::{Amount, Fault, Phase, Scenario, Span, Who};
use selvedge_types::{Duration, Rng};

/// The kinds that lose nothing that was synced, with how likely each is to be in a seed's mix.
const PASSING: [(FaultKind, usize); 14] = [
    (Kill, 2),
    (PowerLoss, 2),
    (Stop, 1),
    (Pause, 2),
    (Partition, 3),
    (Lossy, 1),
    (SlowDisk, 1),
    (FullDisk, 1),
    (SmallDisk, 1),
    (DeadDisk, 1),
    (FailingSync, 1),
    (FailingReads, 1),
    (ClockJump, 1),
    (Drain, 1),
];

pub struct Plan<'a> {
    pub rng: &'a mut Rng,
    pub scenario: &'a mut Scenario,
    /// A fault that comes after all others, and after a quiet time.
    pub finale: Option<Fault>,
}

pub fn add(rng: &mut Rng, scenario: &mut Scenario, settings: &mut Settings) {
    let peers = scenario.fabric.peers;
    let mut plan = Plan { rng, scenario, finale: None };
    let victim = within(plan.rng, 0, peers - 1);
    let mut fewest = 1;
    // These two change the sites, which the other faults go on to name.
    match plan.rng.below(24) {
        0 | 3 if (5..=9).contains(&peers) => {
            plan.strand_writers();
            // Any other fault or role is likely to upset this one's order of events.
            if plan.rng.one_in(3) {
                (settings.couriers, settings.upgrade, plan.scenario.fabric.roles) = (0, false, 1);
                settings.mayflies = false;
                return;
            }
        }
        1 | 2 if (5..=20).contains(&peers) => plan.test_the_window(),
        21 if (5..=20).contains(&peers) => plan.sleep_through_the_window(),
        22 | 23 if (7..=20).contains(&peers) => plan.oversleep(),
        4 | 5 if (3..=5).contains(&peers) => plan.retire_among_the_unsettled(victim),
        _ => {}
    }
    match plan.rng.below(12) {
        _ if peers < 3 => {}
        5 | 6 if peers <= 5 => {
            (settings.operator, fewest) = (true, 3);
            if plan.break_quorum(victim) {
                return plan.scenario.faults.sort_by_key(|fault| fault.at);
            }
        }
        5 if peers <= 12 => (settings.operator, fewest) = (plan.outlive_two(victim), peers),
        6 if peers <= 20 => (settings.operator, fewest) = (plan.spoil_a_disk(victim), peers),
        0..3 => (settings.operator, fewest) = (plan.damage(victim), 3),
        8 if (4..=5).contains(&peers) => {
            (settings.operator, fewest) = (plan.interrupt_mending(victim), 3)
        }
        7 => (settings.operator, fewest) = (plan.damage_in_turn(victim), 3),
        3 => (settings.operator, fewest) = (plan.lose(Who::Peer(victim)), 3),
        4 => {
            let minority = within(plan.rng, 1, (peers - 1) / 2);
            (settings.operator, fewest) = (plan.lose(Who::Peers(minority)), peers);
        }
        9 if peers >= 5 && plan.rng.one_in(3) => {
            plan.lose_in_turn(victim);
            fewest = peers;
        }
        9 if plan.rng.one_in(2) => {
            plan.restart_far_from_a_loss(victim);
            fewest = 3;
        }
        // Every other disk is whole, so an order that names the wrong peer must lose nothing.
        11 => plan.part_for_good(victim),
        10 => plan.push(DeclareLost, Who::Peer(victim), |_, _| {}),
        _ => {}
    }
    if plan.scenario.faults.iter().any(|fault| fault.kind == OldDisk) && plan.rng.one_in(2) {
        settings.copy_every_ms = Some(plan.rng.pick(&[30, 200, 1000]));
    }
    if plan.rng.one_in(3) {
        plan.change_roster(victim, fewest);
    }
    let all: Vec<_> = PASSING.iter().flat_map(|&(kind, weight)| vec![kind; weight]).collect();
    let kinds: Vec<_> = (0..within(plan.rng, 1, 5)).map(|_| plan.rng.pick(&all)).collect();
    for _ in 0..plan.rng.pick(&[1, 2, 3, 4, 6, 9]) {
        let kind = plan.rng.pick(&kinds);
        plan.passing(kind);
    }
    if plan.scenario.fabric.sites >= 3 && plan.rng.one_in(16) {
        plan.strand_readers();
    }
    plan.add_finale();
    plan.scenario.faults.sort_by_key(|fault| fault.at);
}

impl Plan<'_> {
    /// Often just after another fault begins or ends, when the fabric is busy with that one.
    fn time(&mut self) -> Duration {
        let Scenario { duration, faults, .. } = &*self.scenario;
        let any = ms(self.rng.below(duration.as_millis() as u64 * 4 / 5));
        if faults.is_empty() || self.rng.one_in(2) {
            return any;
        }
        let other = self.rng.pick(faults);
        let lasts = other.lasts.filter(|_| self.rng.one_in(2)).unwrap_or_default().low;
        let most = self.rng.pick(&[1, 50, 400, 2000, 6000]);
        Some(other.at + lasts + ms(self.rng.below(most))).filter(|at| at < duration).unwrap_or(any)
    }

    /// Around each threshold: a round trip, a proof's age, the longest pause, a link's timeout.
    fn span(&mut self) -> Span {
        let spans = [(1, 60), (60, 800), (800, 4000), (4000, 8000), (5000, 13_000)];
        // A few outlast every backoff.
        let is_long = self.finale.is_none() && self.rng.one_in(40);
        let (low, high) = if is_long { (20_000, 70_000) } else { self.rng.pick(&spans) };
        let low = low + self.rng.below(high - low);
        Span { low: ms(low), high: ms(if self.rng.one_in(3) { high } else { low }) }
    }

    fn who(&mut self) -> Who {
        let fabric = &self.scenario.fabric;
        match self.rng.below(16) {
            0..3 => Who::Peers(1),
            3 | 4 => Who::Peers(within(self.rng, 1, fabric.peers.div_ceil(2))),
            5 => Who::Share(self.rng.pick(&[600_000, 1_000_000])),
            6 | 7 => Who::Site(within(self.rng, 0, fabric.sites - 1)),
            8 => Who::Sites(within(self.rng, 1, fabric.sites.div_ceil(2))),
            9..12 => Who::HottestOwner,
            12 | 13 => Who::Holders(within(self.rng, 2, 3)),
            _ => Who::Proposer,
        }
    }

    /// Mostly something that every run does, and otherwise one of the rare paths.
    fn moment(&mut self) -> Option<String> {
        let moments = if MARKS.is_empty() || !self.rng.one_in(4) { &MOMENTS[..] } else { MARKS };
        Some(self.rng.pick(moments).into())
    }

    fn push(&mut self, kind: FaultKind, who: Who, adjust: impl FnOnce(&mut Self, &mut Fault)) {
        let mut fault = Fault::new(self.time(), kind, who);
        adjust(self, &mut fault);
        self.scenario.faults.push(fault);
    }

    fn passing(&mut self, kind: FaultKind) {
        let who = self.who();
        let kind =
            if kind == Pause { self.rng.pick(&[Pause, Pause, Suspend, Freeze]) } else { kind };
        self.push(kind, who, |plan, fault| {
            fault.lasts = Some(plan.span());
            fault.amount = match kind {
                Lossy => Some(Amount::Share(plan.rng.pick(&[10_000, 100_000, 400_000]))),
                FailingSync => Some(Amount::Share(plan.rng.pick(&[50_000, 500_000, 1_000_000]))),
                FailingReads => Some(Amount::Share(plan.rng.pick(&[700_000, 1_000_000]))),
                SmallDisk => Some(Amount::Count(plan.rng.pick(&[8, 32, 128, 512, 2048]) << 10)),
                SlowDisk => Some(Amount::Micros(plan.rng.pick(&[20_000, 300_000, 4_000_000]))),
                ClockJump => {
                    Some(Amount::Micros(plan.rng.pick(&[-3600, -40, -2, 2, 40, 3600]) * 1_000_000))
                }
                _ => None,
            };
            if kind == Partition {
                fault.one_way = plan.rng.one_in(4);
                fault.from = plan.rng.one_in(4).then(|| plan.who());
            }
            if kind == Drain && plan.rng.one_in(2) {
                fault.lasts = None;
            }
            if plan.rng.one_in(5) {
                fault.every = Some(ms(plan.rng.pick(&[700, 2000, 5000])));
            }
            if plan.rng.one_in(3) {
                fault.on_mark = plan.moment();
                fault.who = if plan.rng.one_in(4) { who } else { Who::Marked };
            } else if kind == FailingReads {
                // Most files are read only at a start.
                let (restart, who) = (plan.rng.pick(&[Kill, Stop]), plan.who());
                let lasts = Some(Span { low: ms(1), high: ms(300) });
                plan.scenario.faults.push(Fault { lasts, ..Fault::new(fault.at, restart, who) });
            }
        });
    }

    fn add_finale(&mut self) {
        let Some(finale) = self.finale.take() else { return };
        let Scenario { duration, faults, phases, .. } = &mut *self.scenario;
        for fault in faults.iter_mut().filter(|fault| fault.every.is_some()) {
            fault.until = Some(*duration);
        }
        phases.push(Phase { at: *duration, rate: Some(2.0), ..Phase::default() });
        *duration = finale.at + ms(2000);
        faults.push(finale);
    }

    /// Damages one peer's disk, perhaps more than once. Returns whether there is an operator.
    fn damage(&mut self, victim: usize) -> bool {
        if self.scenario.fabric.peers == 3 && self.rng.one_in(3) {
            self.change_sides(victim);
            return true;
        }
        if self.rng.one_in(3) {
            // Whoever is at the worst moment is struck, be it a joiner or a leaver.
            let kind = self.rng.pick(&[Wipe, OldDisk, OldDisk]);
            self.push(kind, Who::Marked, |plan, fault| {
                (fault.lasts, fault.on_mark) = (Some(plan.span()), plan.moment());
            });
            return true;
        }
        for _ in 0..within(self.rng, 1, 2) {
            let kind = self.rng.pick(&[Wipe, OldDisk, OldDisk, Corrupt, LoseFiles]);
            self.push(kind, Who::Peer(victim), |plan, fault| {
                if kind == Corrupt {
                    fault.amount = Some(plan.rng.pick(&[Amount::Count(1), Amount::Share(300_000)]));
                } else if kind == LoseFiles {
                    fault.amount = Some(Amount::Share(plan.rng.pick(&[1, 400_000, 1_000_000])));
                } else {
                    fault.lasts = Some(plan.span());
                }
                fault.on_mark = plan.moment().filter(|_| plan.rng.one_in(4));
            });
            // Most rot is met only when a restart reads it.
            if matches!(kind, Corrupt | LoseFiles) && !self.rng.one_in(3) {
                self.push(Kill, Who::Peer(victim), |plan, fault| fault.lasts = Some(plan.span()));
            }
        }
        true
    }

    /// Takes `who` away for good, so that only the rest heal. Returns whether there is an operator.
    fn lose(&mut self, who: Who) -> bool {
        let (kind, at) = (self.rng.pick(&[Kill, PowerLoss, Partition, Stop]), self.time());
        self.scenario.faults.push(Fault::new(at, kind, who));
        if kind != Partition && self.rng.one_in(2) {
            let who = if let Who::Peers(_) = who { Who::Share(1_000_000) } else { who };
            self.push(Remove, who, |_, fault| fault.at = fault.at.max(at));
        }
        !self.rng.one_in(4)
    }

    /// Takes the links between one peer and some others, which must then go round the hole.
    fn part_for_good(&mut self, victim: usize) {
        let most = (self.scenario.fabric.peers - 2).min(4);
        self.push(Partition, Who::Peer(victim), |plan, fault| {
            fault.from = Some(Who::Peers(within(plan.rng, 1, most)));
            fault.one_way = plan.rng.one_in(3);
        });
    }

    fn crash_during_a_handover(&mut self, at: Duration) {
        let kind = self.rng.pick(&[Kill, PowerLoss, Stop]);
        let mark = self.rng.pick(&["move-ready", "slots-dropped", "planner-remove", ADOPTING]);
        self.push(kind, Who::Marked, |plan, fault| {
            (fault.at, fault.lasts, fault.on_mark) = (at, Some(plan.span()), Some(mark.into()));
        });
    }

    fn change_roster(&mut self, spared: usize, fewest: usize) {
        let peers = self.scenario.fabric.peers;
        let mut leavers: Vec<_> = (0..peers).filter(|&peer| peer != spared).collect();
        self.rng.shuffle(&mut leavers);
        leavers.truncate(peers - fewest);
        for _ in 0..within(self.rng, 1, 3) {
            match leavers.pop().filter(|_| self.rng.one_in(2)) {
                Some(peer) => {
                    let at = self.time();
                    self.scenario.faults.push(Fault::new(at, Leave, Who::Peer(peer)));
                    if self.rng.one_in(2) {
                        self.crash_during_a_handover(at);
                    }
                }
                None => {
                    let count = within(self.rng, 1, 3);
                    self.push(Join, Who::Peers(count), |_, _| {});
                }
            }
        }
    }
}
