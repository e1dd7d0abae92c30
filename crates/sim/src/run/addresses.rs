//! Seeds, and peers whose addresses change.

use super::Runner;
use crate::world::{Conditions, Life, Nanos, NodeId, SECOND, node_at};
use selvedge_peer::Input;
use selvedge_types::Rng;
use selvedge_types::net::{LinkEvent, SocketAddr};
use selvedge_view::View;

/// How many addresses a process is given to find the fabric by.
const SEEDS: usize = 8;

/// More are added until this many are not behind NAT, since a seed may leave before it is dialled.
const OPEN_SEEDS: usize = 3;

/// How long a link takes to be given up, and a seed's name to be looked up again.
const NOTICED_AFTER: Nanos = 5 * SECOND;

/// The present addresses of peers that are spread over the roster, as an operator would name them.
/// `is_blank` says that `me` has no view of its own.
pub fn seeds(
    net: &Conditions,
    view: &View,
    me: NodeId,
    is_blank: bool,
    rng: &mut Rng,
) -> Vec<SocketAddr> {
    let roster = view.succession();
    let (first, count) = (rng.below(roster.len() as u64) as usize, roster.len().min(SEEDS));
    let other = |peer| node_at(view.member(peer)?.address).filter(|&node| node != me);
    let spread = (0..count).map(|nth| roster[(first + nth * roster.len() / count) % roster.len()]);
    let mut seeds: Vec<_> = spread.filter_map(other).collect();
    let is_open = |&node: &NodeId| net.nat(node, me).is_none();
    let lacking = OPEN_SEEDS.saturating_sub(seeds.iter().copied().filter(is_open).count());
    let members = roster.iter().filter_map(|&peer| other(peer));
    let spare = members.filter(|node| is_open(node) && !seeds.contains(node));
    seeds.extend(Vec::from_iter(spare.take(lacking)));
    // An operator sees to it that one of them answers a process that may know no other way in.
    let is_stranger = is_blank || net.hosts.iter().any(|host| host.moves > 0);
    let answers = |node: &NodeId| {
        let is_cut = net.is_cut(me, *node) || net.is_cut(*node, me);
        is_open(node) && net.host(*node).life == Life::Running && !is_cut
    };
    if is_stranger && !seeds.iter().any(answers) {
        seeds.extend(roster.iter().filter_map(|&peer| other(peer)).find(answers));
    }
    seeds.into_iter().map(|node| net.address(node)).collect()
}

impl Runner<'_> {
    /// Those who move lose their links at once, and the others find out when theirs time out.
    pub(super) fn readdress(&mut self, peers: &[usize]) {
        let net = &mut self.world.shared.net;
        let before: Vec<_> = (0..net.hosts.len() as NodeId).map(|it| net.endpoint(it)).collect();
        peers.iter().for_each(|&peer| net.hosts[peer].moves += 1);
        let view = self.checkers.chain.newest().clone();
        for id in 0..before.len() as NodeId {
            let inputs = self.world.with(id, |node, local, shared| {
                let has_moved = |node: NodeId| shared.net.endpoint(node) != before[node as usize];
                let links = &mut node.process.as_mut()?.links;
                let delay = if has_moved(id) { 0 } else { NOTICED_AFTER };
                let broken = links.drop_if(|to| has_moved(id) || has_moved(to)).into_iter();
                let broken = broken.map(|to| before[to as usize]);
                let broken = broken.map(|to| Input::Link { to, event: LinkEvent::Broken });
                let moved = has_moved(id).then(|| Input::Moved(shared.net.address(id)));
                let seeds = Input::Seeds(seeds(&shared.net, &view, id, false, &mut local.rng));
                let inputs = moved.into_iter().chain(broken).map(|input| (delay, input));
                Some(Vec::from_iter(inputs.chain([(NOTICED_AFTER, seeds)])))
            });
            inputs.into_iter().flatten().for_each(|(delay, input)| self.give(id, delay, input));
        }
    }
}
