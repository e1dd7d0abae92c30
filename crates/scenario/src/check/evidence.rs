//! What the checkers are given.

use super::losses::Past;
use crate::faults::{Conditions, Machine, Process};
use crate::{Action, Findings, HostClock, PlacementLog, SiteRecord, Timeline, Workload};
use selvedge_types::{Duration, Event, Generation, Hash, RoleId, Time, ViewVersion};
use serde::{Deserialize, Serialize};
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

/// The events that the checkers use. [`Event`] describes each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Seen {
    ViewAdopted {
        version: ViewVersion,
        digest: Hash,
    },
    Activated {
        role: RoleId,
        generation: Generation,
    },
    Deactivated {
        role: RoleId,
        generation: Generation,
    },
    /// Where the process is watched, only once it has ended.
    Stopped,
    /// Also for a process that ended when nothing had told it to.
    Fatal(String),
}

impl Seen {
    /// `None` for an event that no checker uses.
    pub fn of(event: &Event) -> Option<Seen> {
        Some(match *event {
            Event::ViewAdopted { version, digest } => Seen::ViewAdopted { version, digest },
            Event::Activated { ref role, generation } => {
                Seen::Activated { role: role.clone(), generation }
            }
            Event::Deactivated { ref role, generation } => {
                Seen::Deactivated { role: role.clone(), generation }
            }
            Event::Stopped => Seen::Stopped,
            Event::Fatal(ref cause) => Seen::Fatal(cause.clone()),
            _ => return None,
        })
    }
}

/// An event of one peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// When, on the run's clock and not the peer's.
    pub at: Time,
    /// The peer's number.
    pub peer: usize,
    /// What.
    pub seen: Seen,
}

/// Everything that is known of a run.
#[derive(Clone, Debug, Default)]
pub struct Evidence {
    /// When the load began.
    pub start: Time,
    /// When the watching ended.
    pub end: Time,
    /// What was done to the peers.
    pub timeline: Timeline,
    /// The scenario's faults that struck nobody, by their place in the file.
    pub idle_faults: Vec<usize>,
    /// Where nobody watched the processes: when each peer last recorded anything, even after the end.
    pub last_heard: BTreeMap<usize, Time>,
    /// Every peer's events from its founding on, each peer's own in order.
    pub sightings: Vec<Sighting>,
    /// Who held each slot.
    pub placements: PlacementLog,
    /// One for each client, in any order. That of a host that died may be missing.
    pub records: Vec<SiteRecord>,
    /// From the preload and from the read-back.
    pub findings: Vec<Findings>,
    /// The clocks that stamped the records, if there was more than one.
    pub clocks: Vec<HostClock>,
    /// The most by which two of those may have drifted apart during the load.
    pub clock_drift: Duration,
    /// The most by which the clocks that timed the actions and the sightings may have been off.
    pub clock_error: Duration,
    /// The longest that an action may have taken to come into force.
    pub fault_lag: Duration,
}

/// The evidence, with what several checkers derive from it.
pub(super) struct Case<'a> {
    pub workload: &'a Workload,
    pub evidence: &'a Evidence,
    /// In order of time.
    pub sightings: Vec<&'a Sighting>,
    /// By client.
    pub records: BTreeMap<usize, &'a SiteRecord>,
    /// As the last action left them.
    pub conditions: Conditions,
    /// For each peer, whether the run ends with it among a majority that can decide views.
    pub connected: Vec<bool>,
    /// For each peer, when it was started again.
    pub restarts: Vec<Vec<Time>>,
    /// What excuses rest on. Most runs need none.
    pub past: OnceCell<Past>,
}

/// The first time after `at` that `peer` was killed.
fn next_kill(evidence: &Evidence, peer: usize, at: Time) -> Time {
    let later = &evidence.timeline[evidence.timeline.partition_point(|(then, _)| *then <= at)..];
    let kills = [Action::Kill(peer), Action::PowerLoss(peer)];
    later.iter().find(|(_, action)| kills.contains(action)).map_or(Time::NEVER, |(then, _)| *then)
}

impl<'a> Case<'a> {
    pub fn new(workload: &'a Workload, evidence: &'a Evidence) -> Case<'a> {
        let mut conditions = Conditions::new(workload.topology());
        let mut restarts = vec![Vec::new(); workload.scenario().most_peers()];
        let stops = evidence.sightings.iter().filter(|sighting| sighting.seen == Seen::Stopped);
        let stops: BTreeSet<_> = stops.map(|sighting| (sighting.peer, sighting.at)).collect();
        let mut asked_to_stop = BTreeMap::new();
        for (at, action) in &evidence.timeline {
            conditions.apply(action);
            match *action {
                Action::Stop(peer) => drop(asked_to_stop.insert(peer, *at)),
                Action::Kill(peer) | Action::PowerLoss(peer) => drop(asked_to_stop.remove(&peer)),
                // A start waits for an orderly stop to finish, unless a kill ends that first.
                Action::Start { peer, .. } => {
                    let stopped = asked_to_stop.remove(&peer).and_then(|asked| {
                        stops.range((peer, asked)..(peer, next_kill(evidence, peer, *at))).next()
                    });
                    restarts[peer].push(stopped.map_or(*at, |(_, stopped)| *stopped.max(at)));
                }
                _ => {}
            }
        }
        let is_known = |sighting: &&Sighting| sighting.peer < conditions.peers.len();
        let mut sightings: Vec<_> = evidence.sightings.iter().filter(is_known).collect();
        sightings.sort_by_key(|sighting| sighting.at);
        let records = evidence.records.iter().map(|record| (record.client(), record)).collect();
        let connected = conditions.connected();
        let mut case = Case {
            workload,
            evidence,
            sightings,
            records,
            conditions,
            connected,
            restarts,
            past: OnceCell::new(),
        };
        case.apply_roster_rules();
        case
    }

    /// The faults alone don't tell who is in the roster, since joins and leaves take views.
    fn apply_roster_rules(&mut self) {
        let roster: BTreeMap<_, _> = self.evidence.placements.roster.iter().copied().collect();
        if roster.is_empty() {
            return;
        }
        let mut decided = BTreeMap::new();
        // A view that only the other side of a cut has seen admits nobody on this one.
        for sighting in self.sightings.iter().filter(|sighting| self.connected[sighting.peer]) {
            if let Seen::ViewAdopted { version, .. } = sighting.seen {
                decided.entry(version).or_insert(sighting.at);
            }
        }
        let peers = &self.conditions.peers;
        let side =
            self.connected.iter().position(|&connected| connected).map(|peer| peers[peer].side);
        let votes = |peer: usize| {
            let is_leaving = |it: &Machine| it.process == Process::Leaving && Some(it.side) == side;
            peers.get(peer).is_some_and(|machine| self.connected[peer] || is_leaving(machine))
        };
        let voters: Vec<_> = roster.iter().filter(|(peer, _)| votes(**peer)).collect();
        // A quorum must hold without some of the votes of processes that no view has admitted.
        let is_doubted = |(peer, admitted): &&(&usize, &ViewVersion)| {
            self.restarts[**peer].last() > decided.range(**admitted..).map(|(_, at)| at).min()
        };
        let (size, majority) = (roster.len(), roster.len() / 2 + 1);
        let discarded = voters.iter().filter(is_doubted).count().min((size / 10).max(1));
        let can_decide =
            voters.len() - discarded.min(size - majority).min(voters.len()) >= majority;
        // A view admits a joiner only if those who are up stay a majority.
        let can_admit = voters.len() * 2 > size + 1;
        // And only one that can dial a member.
        let network = self.workload.scenario().network.as_ref();
        let is_open = |site| !network.is_some_and(|it| it.is_behind_nat(site));
        let sites: BTreeSet<_> = voters.iter().map(|(voter, _)| peers[**voter].site).collect();
        for (peer, connected) in self.connected.iter_mut().enumerate() {
            let can_dial = || sites.iter().any(|&it| it == peers[peer].site || is_open(it));
            *connected &= can_decide && (roster.contains_key(&peer) || can_admit && can_dial());
        }
    }

    /// Seconds from the start of the load, for messages.
    pub fn clock(&self, at: Time) -> String {
        format!("{:.3} s", (at.0 as i128 - self.evidence.start.0 as i128) as f64 / 1e9)
    }
}
