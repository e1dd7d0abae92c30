//! When a running holder can't safely be part of a quorum, by the faults alone.

use super::{Spans, evidence::Case};
use crate::faults::Conditions;
use crate::{Action, Disk};
use selvedge_types::{Duration, Time};

/// A doubt ends once all of a slot's holders have run together for this long.
const ANTI_ENTROPY: Duration = Duration::from_secs(3);

pub(super) struct Fitness {
    /// By peer: when it runs on the majority's side with a disk that can write.
    working: Vec<Spans>,
    /// By peer: its starts after a loss of power, or with another disk.
    cold_starts: Vec<Vec<Time>>,
}

impl Fitness {
    pub fn of(case: &Case<'_>) -> Fitness {
        let timeline = &case.evidence.timeline;
        let working =
            Spans::track(case.workload.topology(), timeline, |conditions: &Conditions| {
                let disks = conditions.peers.iter().map(|peer| peer.impairment);
                let serving = conditions.serving(|_| true).into_iter().zip(disks);
                serving.map(|(serves, it)| serves && !it.disk_full && !it.disk_dead).collect()
            });
        let mut cold_starts = vec![Vec::new(); working.len()];
        let mut is_off = vec![false; working.len()];
        for &(at, ref action) in timeline {
            match *action {
                Action::PowerLoss(peer) => is_off[peer] = true,
                Action::Start { peer, disk } => {
                    let is_cold = std::mem::take(&mut is_off[peer]) || disk != Disk::Kept;
                    cold_starts[peer].extend(is_cold.then_some(at));
                }
                _ => {}
            }
        }
        Fitness { working, cold_starts }
    }

    /// When each of a slot's `holders` works and is in no doubt.
    pub fn among(&self, holders: &[usize]) -> Vec<Spans> {
        let working = |&peer: &usize| self.working.get(peer).cloned().unwrap_or_default();
        let all =
            holders.iter().map(working).reduce(|a, b| a.and(&b).collect()).unwrap_or_default();
        let doubt = |&start: &Time| {
            let level =
                all.within(start, Time::NEVER).find(|&(from, to)| to - from >= ANTI_ENTROPY);
            (start, level.map_or(Time::NEVER, |(from, _)| from))
        };
        let fit = |peer: &usize| {
            let doubts: Spans =
                self.cold_starts.get(*peer).into_iter().flatten().map(doubt).collect();
            working(peer).and(&doubts.not()).collect()
        };
        holders.iter().map(fit).collect()
    }
}
