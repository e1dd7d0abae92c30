//! Which restarts may rightly make a slot wait for a holder that is lost.
//!
//! A restarted holder is in doubt until it has heard from enough others. Given a quiet time before
//! the loss, it has. Given one after the loss, the two that are left have caught up, and the lost
//! holder no longer counts. So only a restart with no quiet time between it and a loss excuses a
//! wait.

use super::{Action, Conditions, Disk, Timeline};
use crate::check::Spans;
use crate::{SETTLE, Topology};
use selvedge_types::Time;
use std::collections::{BTreeMap, BTreeSet};

/// The peers that restarted with no [`SETTLE`] of quiet between that and some peer's loss.
/// The `revoked` are lost too, since they hand nothing over.
pub(crate) fn restarted_near_a_loss(
    topology: &Topology,
    timeline: &Timeline,
    revoked: &BTreeSet<usize>,
) -> BTreeSet<usize> {
    let faults = timeline.iter().filter(|(_, action)| action.is_fault());
    let mut troubles: Vec<_> = faults.map(|&(at, _)| (at, at + SETTLE)).collect();
    let (mut losses, mut last) = (Vec::new(), Conditions::new(topology));
    let mut ended = BTreeMap::new();
    for &(at, ref action) in timeline {
        last.apply(action);
        // A leaver never counts as connected, so only this shows how long it was away.
        match *action {
            Action::Kill(peer) | Action::PowerLoss(peer) | Action::Stop(peer) => {
                ended.entry(peer).or_insert(at);
            }
            Action::Start { peer, .. } => {
                troubles.extend(ended.remove(&peer).map(|from| (from, at)))
            }
            _ => {}
        }
    }
    for (peer, connected) in
        Spans::track(topology, timeline, Conditions::connected).iter().enumerate()
    {
        let absences = connected.iter().zip(connected.iter().skip(1));
        troubles.extend(absences.map(|((_, left), (back, _))| (left, back)));
        // A joiner may be lost without ever having counted as connected.
        let joins =
            |action: &Action| matches!(action, Action::Join { peer: it, .. } if *it == peer);
        let joined_at = || timeline.iter().find(|(_, action)| joins(action)).map(|&(at, _)| at);
        let gone_at = connected.iter().last().map(|(_, to)| to).or_else(joined_at);
        let gone_at = gone_at.filter(|&to| to != Time::NEVER);
        losses.extend(
            gone_at
                .filter(|_| revoked.contains(&peer) || !last.is_leaving_in_reach(peer))
                .map(|at| (at, at + SETTLE)),
        );
    }
    losses.extend(timeline.iter().filter_map(|&(at, ref action)| match action {
        Action::Start { disk: Disk::Old | Disk::Empty, .. } => Some((at, at + SETTLE)),
        // Rot is a loss when it is found, which may be at any later time.
        Action::Corrupt { .. } | Action::LoseFiles { .. } => Some((at, Time::NEVER)),
        _ => None,
    }));
    let (troubles, losses) = (Spans::from_iter(troubles), Spans::from_iter(losses));
    let costly: Spans = troubles.iter().filter(|&(from, to)| losses.touches(from, to)).collect();
    let restarts = timeline.iter().filter_map(|&(at, ref action)| match *action {
        Action::Start { peer, .. } => costly.touches(at, at + SETTLE).then_some(peer),
        _ => None,
    });
    restarts.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Scenario, Workload, load::Bodies};
    use selvedge_types::Duration;

    /// Peer 1 is killed for a second at `restart`, and peer 0 suffers `loss` at 100 s.
    fn is_doubted(restart: u64, loss: Action) -> bool {
        let text = "name = 'x'\nduration = '1s'\nfabric = { peers = 5, sites = 5, roles = 1 }";
        let workload = Workload::new(&Scenario::parse(text).unwrap(), 1, Bodies::Real, 0);
        let at = |seconds| Time(0) + Duration::from_secs(seconds);
        let start = Action::Start { peer: 1, disk: Disk::Kept };
        let mut timeline =
            vec![(at(restart), Action::Kill(1)), (at(restart + 1), start), (at(100), loss)];
        timeline.sort_by_key(|(at, _)| *at);
        restarted_near_a_loss(workload.topology(), &timeline, &BTreeSet::new()).contains(&1)
    }

    #[test]
    fn a_quiet_time_on_either_side_of_a_loss_ends_the_doubt() {
        let around = |loss: Action| [60, 80, 120, 140].map(|at| is_doubted(at, loss.clone()));
        assert_eq!(around(Action::Kill(0)), [false, true, true, false]);
        assert_eq!(around(Action::Start { peer: 0, disk: Disk::Old }), [false, true, true, false]);
        let rot = Action::Corrupt { peer: 0, amount: crate::Amount::Count(1) };
        assert_eq!(around(rot), [false, true, true, true]);
        assert_eq!(around(Action::Leave(0)), [false; 4]);
    }
}
