//! Checking the records of a run that was spread over hosts.

mod clients;
mod shares;
mod slowest;

use anyhow::{Context, Result, bail, ensure};
use selvedge_live::{Happened, Record, read_records};
use selvedge_scenario::{
    Action, Bodies, Director, Disk, Evidence, Placement, Promise, Report, Scenario, Seen, Sighting,
    Timeline, Violation, Who, Workload, peer_index,
};
use selvedge_types::{Duration, RoleId, SlotId, Time, ViewVersion};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// A start that is due this near the end of a run may come after it.
const TIME_TO_START: Duration = Duration::from_secs(2);

/// What to check.
#[derive(Clone, Debug)]
pub struct MergeOptions {
    /// The load's scenario, with the faults as they were in fact made.
    pub scenario: Scenario,
    /// What [`crate::load`] wrote on each host.
    pub records: Vec<PathBuf>,
    /// Each peer's record file, with `peer-N` as its name or its folder's.
    pub events: Vec<PathBuf>,
    /// The most by which a clock that was not measured differed from any other.
    pub clock_error: Duration,
    /// The most by which two hosts' clocks drifted apart during the load.
    pub clock_drift: Duration,
    /// Where to list the slowest requests.
    pub slowest: Option<PathBuf>,
    /// Where to list the clients, with when each ended each stage.
    pub clients: Option<PathBuf>,
    /// The most by which a fault came into force later than the scenario says.
    pub fault_lag: Duration,
}

/// Turns peers' records into sightings, and adds up their traffic.
#[derive(Default)]
pub(crate) struct Chronicle {
    pub sightings: Vec<Sighting>,
    /// The total of each peer's present start, when it last said.
    counters: BTreeMap<usize, u64>,
    /// When each report came, and by how much it raised the total.
    traffic: Vec<(Time, u64)>,
    frames: Vec<(Time, u64)>,
    /// When each start of a peer first had all its copies.
    ready: Vec<(Time, usize)>,
}

pub(crate) fn time_of(record: &Record) -> Time {
    Time(record.at_us.saturating_mul(1000))
}

impl Chronicle {
    pub fn add(&mut self, peer: usize, record: &Record) -> Time {
        let at = time_of(record);
        match record.what {
            Happened::Started => drop(self.counters.remove(&peer)),
            Happened::Frames(count) => self.frames.push((at, count)),
            Happened::Ready => self.ready.push((at, peer)),
            Happened::WanBytes(total) => {
                let before = self.counters.insert(peer, total).unwrap_or(0);
                self.traffic.push((at, total.saturating_sub(before)));
            }
            _ => {}
        }
        let seen = record.what.event().as_ref().and_then(Seen::of);
        self.sightings.extend(seen.map(|seen| Sighting { at, peer, seen }));
        at
    }

    /// Notes when each replaced disk had everything again. Nothing shows when all rot has been found.
    pub fn note_repairs(&self, timeline: &mut Timeline) {
        for &(at, peer) in &self.ready {
            let past = &timeline[..timeline.partition_point(|(then, _)| *then <= at)];
            let damage = past.iter().rev().find_map(|(_, action)| match *action {
                Action::Start { peer: it, disk: Disk::Old | Disk::Empty } if it == peer => {
                    Some(true)
                }
                Action::Corrupt { peer: it, .. } | Action::Repaired(it) if it == peer => {
                    Some(false)
                }
                _ => None,
            });
            if damage == Some(true) {
                timeline.insert(past.len(), (at, Action::Repaired(peer)));
            }
        }
    }

    /// The frames that peers reported during a load. Reports lag by half a second on average.
    pub fn frames(&self, start: Time, duration: Duration) -> u64 {
        let start = start + Duration::from_millis(500);
        let during = self.frames.iter().filter(|(at, _)| (start..start + duration).contains(at));
        during.map(|(_, count)| count).sum()
    }

    /// The bytes that peers reported from other sites during a load, and the second after it.
    pub fn wan_bytes(&self, start: Time, duration: Duration) -> u64 {
        let during = start..start + duration + Duration::from_secs(1);
        self.traffic.iter().filter(|(at, _)| during.contains(at)).map(|(_, bytes)| bytes).sum()
    }
}

/// After the fact, a fault must name its peers without a view.
struct NoView;

impl Placement for NoView {
    fn slots(&self) -> u32 {
        1
    }
    fn holders(&self, _: SlotId) -> [Option<usize>; 3] {
        [None; 3]
    }
    fn owner_of(&self, _: &RoleId) -> Option<usize> {
        None
    }
    fn next_proposer(&self) -> Option<usize> {
        None
    }
    fn roster(&self) -> Vec<(usize, ViewVersion)> {
        Vec::new()
    }
}

/// The faults that [`merge`] takes to have been made, each with its time from the start.
pub fn planned_faults(scenario: &Scenario, seed: u64) -> Result<Vec<(Duration, Action)>> {
    for who in scenario.faults.iter().flat_map(|fault| [Some(fault.who), fault.from]).flatten() {
        if matches!(who, Who::HottestOwner | Who::Holders(_) | Who::Proposer | Who::Marked) {
            bail!("a fault falls on \"{who}\"; write the peer that it struck, as \"peer:N\"");
        }
    }
    let mut director = Director::new(&Workload::new(scenario, seed, Bodies::StandIn, 0), Time(0));
    let mut now = Time(0);
    while director.deadline() < Time::NEVER {
        // The deadline lies in the past while more actions of one fault are waiting.
        now = now.max(director.deadline());
        director.poll(now, &NoView);
    }
    Ok(director.into_timeline().into_iter().map(|(at, action)| (at - Time(0), action)).collect())
}

/// Merges the hosts' records, and checks them as a run on one machine would.
pub fn merge(options: &MergeOptions) -> Result<Report> {
    let MergeOptions { ref scenario, clock_error, clock_drift, fault_lag, .. } = *options;
    let mut evidence = Evidence { clock_error, clock_drift, fault_lag, ..Evidence::default() };
    let shares::Summary { seed, mut wan_bytes, hosts } = shares::read(options, &mut evidence)?;
    let (start, end) = (evidence.start, evidence.end);
    let planned = planned_faults(scenario, seed)?;
    let faults = planned.iter().map(|(at, what)| (start + *at, what.clone()));
    evidence.timeline = faults.filter(|(at, _)| *at < end).collect();

    let (mut chronicle, mut starts) = (Chronicle::default(), Vec::new());
    let mut unheard: BTreeSet<_> = (0..scenario.most_peers()).collect();
    for path in &options.events {
        let peer = peer_of(path).filter(|peer| unheard.remove(peer));
        let peer = peer.with_context(|| {
            format!("{} must be named for a peer-N of the scenario, and only it", path.display())
        })?;
        ensure!(path.is_file(), "{} is not a file", path.display());
        for record in read_records(path, &mut 0)? {
            let at = chronicle.add(peer, &record);
            evidence.last_heard.insert(peer, at);
            if record.what == Happened::Started && (start..end).contains(&at) {
                starts.push((at, peer));
            }
        }
    }
    if let Some(first) = unheard.first() {
        let count = unheard.len();
        bail!(
            "{count} peers have no event file, peer-{first} among them; give an empty one for a peer that was destroyed"
        );
    }
    wan_bytes += chronicle.wan_bytes(start, scenario.duration);
    evidence.sightings = std::mem::take(&mut chronicle.sightings);
    evidence.sightings.retain(|sighting| sighting.at < end);

    // Only the load's shape matters here, so the chunks need not be made again.
    let workload = Workload::new(scenario, seed, Bodies::StandIn, start.0);
    let absent = never_returned(&evidence, &starts);
    evidence.sightings.extend(unplanned(&planned, &starts));
    use_real_starts(&mut evidence, starts);
    chronicle.note_repairs(&mut evidence.timeline);
    let wall_s = (end - start).as_secs_f64();
    if let Some(path) = &options.slowest {
        slowest::write(path, &evidence)
            .with_context(|| format!("can't write {}", path.display()))?;
    }
    let mut report = Report::new(&workload, &evidence);
    if let missing @ 1.. = hosts.missing_clients {
        let detail = format!(
            "{missing} clients left no record, so their requests, their preload and their share of the read-back are unchecked"
        );
        report.add_violation(Violation { promise: Promise::Evidence, detail });
    }
    if let Some(first) = absent.first() {
        let count = absent.len();
        let detail = format!(
            "{count} peers did not start again as the scenario says, peer-{first} among them"
        );
        report.add_violation(Violation { promise: Promise::Liveness, detail });
    }
    Ok(Report { wan_bytes, wall_s, stand_in_bodies: false, hosts: Some(hosts), ..report })
}

fn peer_of(path: &Path) -> Option<usize> {
    path.ancestors().take(2).find_map(|path| peer_index(path.file_stem()?.to_str()?))
}

/// The peers that started less often than the scenario has them start.
fn never_returned(evidence: &Evidence, starts: &[(Time, usize)]) -> Vec<usize> {
    let mut owed = BTreeMap::<usize, i32>::new();
    for (at, action) in &evidence.timeline {
        if let Action::Start { peer, .. } | Action::Join { peer, .. } = *action
            && *at + evidence.fault_lag + TIME_TO_START < evidence.end
        {
            *owed.entry(peer).or_default() += 1;
        }
    }
    starts.iter().for_each(|&(_, peer)| *owed.entry(peer).or_default() -= 1);
    owed.into_iter().filter(|&(_, count)| count > 0).map(|(peer, _)| peer).collect()
}

/// A process that is killed or aborts records nothing, so only a start too many shows that.
fn unplanned(planned: &[(Duration, Action)], starts: &[(Time, usize)]) -> Vec<Sighting> {
    let mut allowed = BTreeMap::<usize, i32>::new();
    for (_, action) in planned {
        if let Action::Start { peer, .. } | Action::Join { peer, .. } = *action {
            *allowed.entry(peer).or_default() += 1;
        }
    }
    let crash = |&(at, peer): &(Time, usize)| {
        let left = allowed.entry(peer).or_default();
        *left -= 1;
        let seen = Seen::Fatal("it started again more often than the scenario says".into());
        (*left < 0).then_some(Sighting { at, peer, seen })
    };
    starts.iter().filter_map(crash).collect()
}

/// Peers say when they started again, which is better than the scenario's draw.
fn use_real_starts(evidence: &mut Evidence, starts: Vec<(Time, usize)>) {
    let (mut disks, mut joined) = (BTreeMap::new(), BTreeMap::new());
    evidence.timeline.retain(|(at, action)| match *action {
        Action::Start { peer, disk } => {
            disks
                .entry(peer)
                .and_modify(|worst: &mut Disk| *worst = disk.max(*worst))
                .or_insert(disk);
            false
        }
        Action::Join { peer, .. } => joined.insert(peer, *at).is_none(),
        _ => true,
    });
    for (at, peer) in starts {
        // A joiner's first start is its join.
        if joined.remove(&peer).is_none() {
            let disk = disks.get(&peer).copied().unwrap_or_default();
            evidence.timeline.push((at, Action::Start { peer, disk }));
        }
    }
    evidence.timeline.sort_by_key(|(at, _)| *at);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_too_many_is_a_crash() {
        let planned = [(Duration::ZERO, Action::Start { peer: 1, disk: Disk::Kept })];
        let crashes = unplanned(&planned, &[(Time(1), 1), (Time(2), 1), (Time(3), 2)]);
        let crashes = Vec::from_iter(crashes.iter().map(|crash| (crash.at, crash.peer)));
        assert_eq!(crashes, [(Time(2), 1), (Time(3), 2)]);
    }

    #[test]
    fn a_replaced_disk_is_repaired_once_its_peer_is_ready() {
        let start = |peer, disk| (Time(1), Action::Start { peer, disk });
        let mut timeline = vec![start(0, Disk::Empty), start(1, Disk::Kept), start(2, Disk::Old)];
        let ready = vec![(Time(0), 2), (Time(5), 0), (Time(5), 1), (Time(9), 0)];
        Chronicle { ready, ..Chronicle::default() }.note_repairs(&mut timeline);
        assert_eq!(timeline[3..], [(Time(5), Action::Repaired(0))]);
    }
}
