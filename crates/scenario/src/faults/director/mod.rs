//! Turns a scenario's faults into actions, as their times come.

mod victims;

use super::{Action, Conditions, Cut, Disk, Impairment, Place, Process, Timeline};
use crate::{Amount, Fault, FaultKind, Placement, Who, Workload, stream};
use selvedge_types::{Duration, Rng, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

#[derive(Clone, Copy)]
struct Firing {
    fault: usize,
    round: usize,
    /// The peer that reached the fault's mark.
    marked: Option<usize>,
}

enum Cue {
    Fire(Firing),
    /// The load is over, so the faults that still wait for a mark never fire. A `declare_lost` is
    /// given now, or the slots that wait for it could not be judged.
    Disarm,
    CopyDisks,
    Restart(usize),
    Resume {
        peer: usize,
        life: u32,
    },
    Heal(u32),
    Undrain(usize),
    Mend {
        peer: usize,
        id: u32,
    },
}

/// The faults that hold one peer. Where they overlap, it is released when the last one ends.
#[derive(Clone, Default)]
struct Holds {
    down: u32,
    paused: u32,
    /// Counts its ends, so that the pause of one process does not resume the next.
    life: u32,
    disk: Disk,
    impairments: BTreeMap<u32, Impairment>,
}

/// Decides every fault of one run.
pub struct Director {
    workload: Arc<Workload>,
    start: Time,
    cues: BTreeMap<(Time, u32), Cue>,
    /// Firings that wait for a mark.
    armed: Vec<Firing>,
    /// The faults that have struck nobody so far, by their place in the file.
    idle: BTreeSet<usize>,
    last_id: u32,
    holds: Vec<Holds>,
    conditions: Conditions,
    ready: VecDeque<Action>,
    timeline: Timeline,
}

fn those(peers: Vec<bool>) -> Vec<usize> {
    (0..peers.len()).filter(|&peer| peers[peer]).collect()
}

impl Director {
    /// Plans the faults of a load that begins at `start`.
    pub fn new(workload: &Arc<Workload>, start: Time) -> Director {
        let scenario = workload.scenario();
        let mut director = Director {
            workload: workload.clone(),
            start,
            cues: BTreeMap::new(),
            armed: Vec::new(),
            idle: (0..scenario.faults.len()).collect(),
            last_id: 0,
            holds: vec![Holds::default(); scenario.most_peers()],
            conditions: Conditions::new(workload.topology()),
            ready: VecDeque::new(),
            timeline: Vec::new(),
        };
        let rollbacks = scenario.faults.iter().filter(|fault| fault.kind == FaultKind::OldDisk);
        if let Some(first) = rollbacks.map(|fault| fault.at).min() {
            director.cue(start + first / 2, Cue::CopyDisks);
        }
        for (index, fault) in scenario.faults.iter().enumerate() {
            for (round, at) in fault.firings(scenario.duration).enumerate() {
                director.cue(start + at, Cue::Fire(Firing { fault: index, round, marked: None }));
            }
        }
        if scenario.faults.iter().any(|fault| fault.on_mark.is_some()) {
            director.cue(start + scenario.duration, Cue::Disarm);
        }
        director
    }

    /// When to call [`Director::poll`] next, or [`Time::NEVER`] once the last fault has ended.
    pub fn deadline(&self) -> Time {
        let next = self.cues.first_key_value().map_or(Time::NEVER, |((at, _), _)| *at);
        if self.ready.is_empty() { next } else { self.start }
    }

    /// The next action that is due. `view` is the newest that any peer is known to hold.
    pub fn poll(&mut self, now: Time, view: &dyn Placement) -> Option<Action> {
        while self.ready.is_empty() {
            let cue = self.cues.first_entry().filter(|cue| cue.key().0 <= now)?.remove();
            self.take(now, cue, view);
        }
        let action = self.ready.pop_front()?;
        self.timeline.push((now, action.clone()));
        Some(action)
    }

    /// The marks that faults are waiting for.
    pub fn awaited(&self) -> impl Iterator<Item = &str> {
        let faults = &self.workload.scenario().faults;
        self.armed.iter().filter_map(|firing| faults[firing.fault].on_mark.as_deref())
    }

    /// Says that `peer` reached the coverage mark `name`. The deadline may come forward.
    pub fn marked(&mut self, now: Time, name: &str, peer: usize) {
        let faults = &self.workload.scenario().faults;
        let waits = |firing: &Firing| faults[firing.fault].on_mark.as_deref() == Some(name);
        if let Some(index) = self.armed.iter().position(waits) {
            let firing = Firing { marked: Some(peer), ..self.armed.remove(index) };
            self.cue(now, Cue::Fire(firing));
        }
    }

    /// Says that `peer` no longer counts as a loss, so that the promises hold through another.
    pub fn repaired(&mut self, peer: usize) {
        self.order(Action::Repaired(peer));
    }

    /// Notes that `peer`'s small disk has run short of room.
    pub fn cramped(&mut self, now: Time, peer: usize) {
        self.conditions.apply(&Action::Cramped(peer));
        self.timeline.push((now, Action::Cramped(peer)));
    }

    /// The peers that were told to stop, and must end.
    pub fn stopping_peers(&self) -> Vec<usize> {
        those(self.conditions.stopping())
    }

    /// Whether the peer was declared lost while it was dead, and has not started since.
    pub fn has_given_up(&self, peer: usize) -> bool {
        self.conditions.peers.get(peer).is_some_and(|it| it.given_up)
    }

    /// Whether that is so, and another has started or woken since. Nothing else lets a fabric that
    /// has the peer down refuse that order.
    pub fn may_have_refused_loss_of(&self, peer: usize) -> bool {
        let actions = self.timeline.iter().rev().map(|(_, action)| action);
        let mut since = actions.take_while(|&action| *action != Action::DeclareLost(peer));
        self.has_given_up(peer)
            && since.any(|action| matches!(action, Action::Start { .. } | Action::Resume(_)))
    }

    /// The peers that were told to leave, if no fault stands in their way.
    pub fn unhindered_leavers(&self) -> Vec<usize> {
        those(self.conditions.free_to_leave())
    }

    /// The peers that run unhindered on the majority's side, and so must come to hold one view.
    pub fn connected_peers(&self) -> Vec<usize> {
        those(self.conditions.connected())
    }

    /// The peers that run on the majority's side, whatever is wrong with their machines.
    pub fn reachable_peers(&self) -> Vec<usize> {
        those(self.conditions.connected_unless(|_| false))
    }

    /// The faults that have struck nobody so far, by their place in the file.
    pub fn idle_faults(&self) -> Vec<usize> {
        self.idle.iter().copied().collect()
    }

    /// Whether `peer` was told to leave, and is on the majority's side.
    pub fn is_leaving_in_reach(&self, peer: usize) -> bool {
        self.conditions.is_leaving_in_reach(peer)
    }

    /// The sites from which to read back: those neither stranded nor partly cut, or site 0 if all are.
    pub fn connected_sites(&self) -> Vec<usize> {
        let sites = self.conditions.stranded().into_iter().enumerate();
        let is_clear = |site: &usize| !self.conditions.is_partly_cut(Place::Clients(*site));
        let sites = sites.filter_map(|(site, out)| (!out).then_some(site));
        let sites: Vec<_> = sites.filter(is_clear).collect();
        if sites.is_empty() { vec![0] } else { sites }
    }

    /// The peers that restarted so near to a loss that their slots may rightly wait.
    pub fn doubted_peers(&self, placements: &crate::PlacementLog) -> BTreeSet<usize> {
        super::restarted_near_a_loss(self.workload.topology(), &self.timeline, &placements.revoked)
    }

    /// What has been ordered so far.
    pub fn into_timeline(self) -> Timeline {
        self.timeline
    }

    fn id(&mut self) -> u32 {
        self.last_id += 1;
        self.last_id
    }

    fn cue(&mut self, at: Time, cue: Cue) {
        let id = self.id();
        self.cues.insert((at, id), cue);
    }

    fn order(&mut self, action: Action) {
        self.conditions.apply(&action);
        self.ready.push_back(action);
    }

    fn take(&mut self, now: Time, cue: Cue, view: &dyn Placement) {
        match cue {
            Cue::Fire(firing)
                if firing.marked.is_none() && self.fault(firing).on_mark.is_some() =>
            {
                self.armed.push(firing)
            }
            Cue::Fire(firing) => self.fire(now, firing, view),
            Cue::Disarm => {
                for firing in std::mem::take(&mut self.armed) {
                    if self.fault(firing).kind == FaultKind::DeclareLost {
                        self.fire(now, firing, view);
                    }
                }
            }
            Cue::CopyDisks => self.order(Action::CopyDisks),
            Cue::Heal(id) => self.order(Action::Heal(id)),
            Cue::Undrain(peer) => self.order(Action::Undrain(peer)),
            Cue::Restart(peer) => {
                let holds = &mut self.holds[peer];
                holds.down -= 1;
                if holds.down == 0 {
                    let disk = std::mem::take(&mut holds.disk);
                    self.order(Action::Start { peer, disk });
                }
            }
            Cue::Resume { peer, life } if life == self.holds[peer].life => {
                self.holds[peer].paused -= 1;
                if self.holds[peer].paused == 0 {
                    self.order(Action::Resume(peer));
                }
            }
            Cue::Resume { .. } => {}
            Cue::Mend { peer, id } => {
                self.holds[peer].impairments.remove(&id);
                self.impair(peer);
            }
        }
    }

    fn fault(&self, firing: Firing) -> &Fault {
        &self.workload.scenario().faults[firing.fault]
    }

    fn fire(&mut self, now: Time, firing: Firing, view: &dyn Placement) {
        if self.strikes_anybody(now, firing, view) {
            self.idle.remove(&firing.fault);
        }
    }

    fn strikes_anybody(&mut self, now: Time, firing: Firing, view: &dyn Placement) -> bool {
        let Firing { fault: index, round, .. } = firing;
        let workload = self.workload.clone();
        let fault = &workload.scenario().faults[index];
        // The stream depends on the firing and not on the fault's place in the file, so taking
        // one fault out of a failing scenario leaves the others' draws as they were.
        let name = format!("{:?} {:?} {} {:?}", fault.at, fault.kind, fault.who, fault.lasts);
        let twins = workload.scenario().faults[..index].iter().filter(|other| *other == fault);
        let rng = &mut stream(workload.seed(), &name, (twins.count() << 32 | round) as u64);
        let end = |rng: &mut Rng| fault.lasts.map(|span| now + rng.between(span.low, span.high));

        if let (FaultKind::Join, Who::Peers(count)) = (fault.kind, fault.who) {
            let first = self.conditions.peers.len();
            for peer in first..first + count {
                self.order(Action::Join { peer, site: workload.topology().site_of(peer) });
            }
            return true;
        }
        let peers = self.resolve(now, firing, fault.who, view, rng);
        let has_victims = !peers.is_empty();
        if fault.kind == FaultKind::NewAddress {
            self.order(Action::Readdress(peers));
            return has_victims;
        }
        if fault.kind == FaultKind::NameRegions {
            let sites = BTreeSet::from_iter(peers.iter().map(|&it| self.conditions.peers[it].site));
            let placed = |site| Some((site, workload.scenario().fabric.region_of(site)?));
            self.order(Action::NameRegions(sites.into_iter().filter_map(placed).collect()));
            return has_victims;
        }
        if fault.kind == FaultKind::Partition {
            let from = fault.from.map(|who| self.resolve(now, firing, who, view, rng));
            let (id, from) = (self.id(), from.map(|peers| self.group(&peers)));
            let group = self.group(&peers);
            self.order(Action::Cut(Cut { id, group, from, one_way: fault.one_way }));
            if let Some(end) = end(rng) {
                self.cue(end, Cue::Heal(id));
            }
            return has_victims;
        }
        let (ordered, mut is_held) = (self.ready.len(), false);
        for peer in peers {
            let (end, cue) = (end(rng), self.strike(peer, fault));
            is_held |= cue.is_some();
            if let Some((end, cue)) = end.zip(cue) {
                self.cue(end, cue);
            }
        }
        is_held || self.ready.len() > ordered
    }

    /// Begins `fault` on one peer, and returns what ends it.
    fn strike(&mut self, peer: usize, fault: &Fault) -> Option<Cue> {
        let process = self.conditions.peers[peer].process;
        let is_up = matches!(process, Process::Running | Process::Paused);
        let mut impairment = Impairment::default();
        match (fault.kind, fault.amount) {
            (FaultKind::Kill, _) => return self.end(peer, Action::Kill(peer), Disk::Kept),
            (FaultKind::Wipe, _) => return self.end(peer, Action::Kill(peer), Disk::Empty),
            (FaultKind::OldDisk, _) => return self.end(peer, Action::Kill(peer), Disk::Old),
            (FaultKind::PowerLoss, _) => {
                return self.end(peer, Action::PowerLoss(peer), Disk::Kept);
            }
            (FaultKind::Stop, _) => return self.end(peer, Action::Stop(peer), Disk::Kept),
            (FaultKind::Leave | FaultKind::Revoke, _) if is_up => {
                let action =
                    if fault.kind == FaultKind::Leave { Action::Leave } else { Action::Revoke };
                self.end(peer, action(peer), Disk::Kept);
                // It is not held down, so a crash that is aimed at it ends with a restart.
                self.holds[peer].down -= 1;
                return None;
            }
            (FaultKind::Pause | FaultKind::Suspend | FaultKind::Freeze, _) if is_up => {
                self.holds[peer].paused += 1;
                if process == Process::Running {
                    self.order(Action::Pause(peer));
                }
                if fault.kind != FaultKind::Pause {
                    self.order(Action::Sleep { peer, is_frozen: fault.kind == FaultKind::Freeze });
                }
                return Some(Cue::Resume { peer, life: self.holds[peer].life });
            }
            (FaultKind::Corrupt, Some(amount)) => {
                self.order(Action::Corrupt { peer, amount });
                return None;
            }
            (FaultKind::LoseFiles, Some(Amount::Share(ppm))) => {
                self.order(Action::LoseFiles { peer, ppm });
                return None;
            }
            (FaultKind::DeclareLost, _) => {
                self.order(Action::DeclareLost(peer));
                return None;
            }
            (FaultKind::Drain, _) => {
                self.order(Action::Drain(peer));
                return Some(Cue::Undrain(peer));
            }
            (FaultKind::Remove, _) if !is_up => {
                self.holds[peer].down += 1;
                self.order(Action::Remove(peer));
                return None;
            }
            (FaultKind::Lossy, Some(Amount::Share(ppm))) => impairment.loss_ppm = ppm,
            (FaultKind::FailingSync, Some(Amount::Share(ppm))) => impairment.failing_sync_ppm = ppm,
            (FaultKind::FailingReads, Some(Amount::Share(ppm))) => {
                impairment.failing_read_ppm = ppm
            }
            (FaultKind::SmallDisk, Some(Amount::Count(size))) => impairment.disk_bytes = Some(size),
            (FaultKind::DeadDisk, _) => impairment.disk_dead = true,
            (FaultKind::FullDisk, _) => impairment.disk_full = true,
            (FaultKind::SlowDisk, Some(Amount::Micros(micros))) => {
                impairment.disk_delay = Duration::from_micros(micros.unsigned_abs());
            }
            (FaultKind::ClockJump, Some(Amount::Micros(micros))) => {
                impairment.clock_offset_ms = micros / 1000;
            }
            _ => return None,
        }
        let id = self.id();
        self.holds[peer].impairments.insert(id, impairment);
        self.impair(peer);
        Some(Cue::Mend { peer, id })
    }

    /// Ends the peer's process with `action`, unless it has ended already.
    fn end(&mut self, peer: usize, action: Action, disk: Disk) -> Option<Cue> {
        let is_orderly = matches!(action, Action::Stop(_) | Action::Leave(_) | Action::Revoke(_));
        match self.conditions.peers[peer].process {
            Process::Paused if is_orderly => {
                self.order(Action::Resume(peer));
                self.order(action);
            }
            Process::Stopping if is_orderly => {}
            Process::Dead => {}
            _ => self.order(action),
        }
        let holds = &mut self.holds[peer];
        (holds.paused, holds.disk) = (0, holds.disk.max(disk));
        holds.life += 1;
        holds.down += 1;
        Some(Cue::Restart(peer))
    }

    fn impair(&mut self, peer: usize) {
        let active = self.holds[peer].impairments.values().copied();
        let impairment = active.fold(Impairment::default(), Impairment::and);
        self.order(Action::Impair { peer, impairment });
    }
}
