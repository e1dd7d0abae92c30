//! Whether the faults took more from a chunk or a slot than the promises cover.

use super::{Spans, before, evidence::Case, minority};
use crate::faults::{Action, Conditions, Process, restarted_near_a_loss};
use selvedge_types::{Hash, SlotId, Time};
use std::collections::{BTreeMap, BTreeSet};

/// What happened during the run, as far as excuses need it.
pub(super) struct Past {
    /// The peers that restarted near to a loss.
    doubted: BTreeSet<usize>,
    /// When each peer was damaged or out of reach.
    out: Vec<Spans>,
    /// When each chunk of the load was sent and acknowledged.
    writes: BTreeMap<Hash, (Time, Time)>,
}

impl Case<'_> {
    fn past(&self) -> &Past {
        self.past.get_or_init(|| {
            let (topology, timeline) = (self.workload.topology(), &self.evidence.timeline);
            let is_out = |now: &Conditions| {
                let peers = now.peers.iter().zip(now.connected());
                peers.map(|(machine, is_connected)| machine.damaged || !is_connected).collect()
            };
            let writes = self.evidence.records.iter().flat_map(|record| {
                record.stored.iter().map(|&(put, hash)| {
                    let request = &record.requests[put as usize];
                    (hash, (request.sent(), request.ended()))
                })
            });
            Past {
                doubted: restarted_near_a_loss(
                    topology,
                    timeline,
                    &self.evidence.placements.revoked,
                ),
                out: Spans::track(topology, timeline, is_out),
                writes: writes.collect(),
            }
        })
    }

    /// Those of `peers` that end the run damaged or not `connected`.
    fn lost(&self, peers: impl Iterator<Item = usize>, connected: &[bool]) -> BTreeSet<usize> {
        let is_listed = |peer| self.evidence.placements.roster.iter().any(|(it, _)| *it == peer);
        let is_handing_over = |peer: usize| {
            self.conditions.peers[peer].process == Process::Leaving
                && (!is_listed(peer)
                    || self.conditions.is_leaving_in_reach(peer)
                        && !self.evidence.placements.revoked.contains(&peer))
        };
        let is_lost = |&peer: &usize| {
            self.conditions.peers.get(peer).is_some_and(|machine| {
                machine.damaged || !(connected[peer] || is_handing_over(peer))
            })
        };
        peers.filter(is_lost).collect()
    }

    /// Whether one of the `lost` was out while the slot had these holders, or it still has them.
    /// That a slot was once small excuses nothing if it grew before any of them was struck.
    fn met(&self, lost: &BTreeSet<usize>, (from, to, _): &(Time, Time, Vec<usize>)) -> bool {
        *to == Time::NEVER || lost.iter().any(|&peer| self.past().out[peer].touches(*from, *to))
    }

    /// From when to when all clocks of `peer` stood still.
    fn freezes_of(&self, peer: usize) -> impl Iterator<Item = (Time, Time)> {
        let timeline = &self.evidence.timeline;
        let freezes =
            timeline.iter().filter(move |it| it.1 == Action::Sleep { peer, is_frozen: true });
        freezes.filter_map(move |&(from, _)| {
            Some((from, timeline.iter().find(|it| it.0 >= from && it.1 == Action::Resume(peer))?.0))
        })
    }

    /// Whether as many of the chunk's holders are gone as owed it a copy. Nothing less excuses an
    /// unreadable chunk, since serving one takes neither a new view nor a trusted disk. But holders
    /// that were replaced while away stay gone until a view takes them back.
    pub fn has_lost_copies_of(&self, hash: &Hash) -> bool {
        let (evidence, placements) = (self.evidence, &self.evidence.placements);
        let slot = hash.slot(placements.slot_count());
        let preload = (Time(0), evidence.start);
        let (sent, acknowledged) = self.past().writes.get(hash).copied().unwrap_or(preload);
        let (sent, acknowledged) =
            (before(sent, evidence.clock_error), acknowledged + evidence.clock_error);
        // Holders that have been replaced go on acknowledging until they hear of it.
        let since = before(sent, minority::WINDOW);
        let history = || placements.history(slot).filter(|(_, to, _)| *to > since);
        let began_alone = history().next().is_some_and(|(.., holders)| holders.len() == 1);
        let seconds = placements.seconds(slot).filter(|_| began_alone);
        let readable = self.conditions.connected_unless(|it| it.impairment.stops_reads());
        // No time passes for one that is frozen. But it takes two to acknowledge a write.
        let sleepers = placements.history(slot).flat_map(|(_, to, holders)| {
            let was_frozen_since = move |&peer: &usize| {
                let mut woken =
                    self.freezes_of(peer).filter(|it| (since..=acknowledged).contains(&it.1));
                woken.any(|(from, _)| to > before(from, minority::WINDOW))
            };
            let woken = Vec::from_iter(holders.into_iter().filter(was_frozen_since));
            if woken.len() >= 2 { woken } else { Vec::new() }
        });
        let lost =
            self.lost(history().flat_map(|(.., holders)| holders).chain(sleepers), &readable);
        // However many moves were tried, a write waited for one of them.
        let is_second_lost = !self.lost(seconds, &readable).is_subset(&lost);

        // Once the roster has two members, even a slot's only holder waits for a second copy.
        let had_one_copy = |period: &(Time, Time, Vec<usize>)| {
            let is_only = matches!(period.2[..], [holder] if lost.contains(&holder));
            is_only
                && (period.0 > sent || placements.was_alone(sent, acknowledged))
                && self.met(&lost, period)
        };
        let is_incomplete = placements.incomplete.binary_search(&slot).is_ok();
        lost.len() + usize::from(is_second_lost) >= 2
            || history().any(|period| had_one_copy(&period))
            || (is_incomplete && !self.connected.contains(&true))
    }

    /// Whether the run ends with more taken from `slot` than the promises allow for, so that its
    /// roles may rightly be unavailable: the fabric's majority, or a quorum of the slot's holders.
    pub fn is_beyond_promise(&self, slot: SlotId) -> bool {
        let placements = &self.evidence.placements;
        let holders = || placements.history(slot).flat_map(|(.., holders)| holders);
        let lost = self.lost(holders(), &self.connected);
        if !self.connected.contains(&true) {
            return true;
        } else if lost.iter().all(|&peer| self.conditions.peers[peer].given_up) {
            return false;
        }
        let periods = placements.history(slot).filter(|period| self.met(&lost, period));
        let fewest = periods.map(|(.., holders)| holders.len()).min().unwrap_or(3);
        // A restarted holder is in doubt until it has heard from the others, so one loss is enough
        // to hold up a slot whose other holder restarted before they could catch up.
        let doubted = holders().any(|it| !lost.contains(&it) && self.past().doubted.contains(&it));
        // So is one loss, if another holder was once away past the grace time with it.
        let is_incomplete = placements.incomplete.binary_search(&slot).is_ok();
        (lost.len() + usize::from(doubted || is_incomplete)) * 2 >= fewest
    }
}
