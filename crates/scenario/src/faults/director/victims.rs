//! Chooses the peers that a fault falls on.

use super::{Director, Firing};
use crate::faults::{Place, Process};
use crate::{FaultKind, Placement, Who};
use selvedge_types::{Rng, Time};
use std::collections::BTreeSet;

impl Director {
    /// The peers that have not been told to leave.
    fn members(&self) -> impl Iterator<Item = usize> + '_ {
        let peers = &self.conditions.peers;
        (0..peers.len()).filter(|&peer| peers[peer].process != Process::Leaving)
    }

    /// The peers, and the clients of each site whose members are all among them.
    pub(super) fn group(&self, peers: &[usize]) -> BTreeSet<Place> {
        let site_of = |peer: usize| Place::Clients(self.conditions.peers[peer].site);
        let mut group: BTreeSet<_> = peers.iter().map(|&peer| Place::Peer(peer)).collect();
        group.extend(peers.iter().map(|&peer| site_of(peer)));
        for peer in self.members() {
            if !group.contains(&Place::Peer(peer)) {
                group.remove(&site_of(peer));
            }
        }
        group
    }

    pub(super) fn resolve(
        &self,
        now: Time,
        Firing { fault, round, marked }: Firing,
        who: Who,
        view: &dyn Placement,
        rng: &mut Rng,
    ) -> Vec<usize> {
        let machines = &self.conditions.peers;
        let members: Vec<usize> = self.members().collect();
        let at_sites = |sites: &[usize]| {
            members.iter().copied().filter(|&peer| sites.contains(&machines[peer].site)).collect()
        };
        let draw = |count: usize, rng: &mut Rng| {
            // An operator gives up the dead, and any machine may move. Other faults fall on the living.
            let is_fit = |&peer: &usize| match self.workload.scenario().faults[fault].kind {
                FaultKind::DeclareLost | FaultKind::Remove => {
                    machines[peer].process == Process::Dead
                }
                FaultKind::NewAddress => true,
                _ => machines[peer].process == Process::Running,
            };
            let mut peers = members.clone();
            rng.shuffle(&mut peers);
            peers.into_iter().filter(is_fit).take(count).collect()
        };
        let hottest = || self.workload.hottest_role(now - self.start);
        let mut peers: Vec<usize> = match who {
            Who::Region(region) => {
                let fabric = &self.workload.scenario().fabric;
                let is_there = |site: &usize| fabric.region_of(*site) == Some(region);
                at_sites(&Vec::from_iter((0..fabric.sites).filter(is_there)))
            }
            Who::Site(site) => at_sites(&[site]),
            Who::Sites(count) => {
                let mut sites: Vec<_> = (0..self.workload.topology().sites()).collect();
                rng.shuffle(&mut sites);
                at_sites(&sites[..count])
            }
            Who::Peer(peer) => vec![peer],
            Who::Peers(count) => draw(count, rng),
            Who::Share(ppm) => {
                draw(((members.len() * ppm as usize + 500_000) / 1_000_000).max(1), rng)
            }
            Who::Next(count) => {
                let turns = (round * count..).take(count.min(machines.len()));
                turns.map(|turn| turn % machines.len()).collect()
            }
            Who::Marked => marked.into_iter().collect(),
            Who::Proposer => view.next_proposer().into_iter().collect(),
            Who::HottestOwner => view.owner_of(&hottest()).into_iter().collect(),
            Who::Holders(count) => {
                let (role, owner) = (hottest(), view.owner_of(&hottest()));
                let mut holders = view.holders(role.slot(view.slots()));
                holders.sort_by_key(|&holder| holder != owner);
                holders.into_iter().flatten().take(count).collect()
            }
        };
        // Only a mark shows that a peer which was told to leave is still there.
        peers.retain(|peer| who == Who::Marked || members.binary_search(peer).is_ok());
        peers
    }
}
