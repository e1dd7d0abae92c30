//! Damaged networks, on which every peer can still reach a majority.

use crate::fabric::{Fabric, applicant};
use crate::machines::PEERS_EACH;
use selvedge_testkit::{admission, ms};
use selvedge_types::{Duration, Incarnation, PeerId, Rng};
use selvedge_view::{Cause, Edit};

/// One way to damage a fabric.
#[derive(Clone, Copy, Debug)]
pub enum Damage {
    /// This share of the pairs of machines have no link, in percent.
    Holes(u64),
    /// The machines of the busiest peers reach only their own site and a third of the others.
    HalfConnected(usize),
    /// This percentage of the busiest peers' machines delay each frame by a second.
    Jammed(usize),
    /// This percentage of the busiest peers' machines run their peers for only 50 ms in 500.
    Starved(usize),
    /// Three times a second, a view marks all peers of a site down, though they run.
    SitesMarkedDown,
    /// Three times a second, a view adds a peer to the roster.
    Joins,
    /// The first frame between two machines waits for up to 3 s.
    SlowFirstContact,
    /// Every round trip takes up to this many more milliseconds, and at least half as many.
    Slow(u64),
    /// A machine handles only this many frames a second.
    Narrow(u32),
    /// This percentage of the peers pause for 2 to 4 s, every 5 s.
    Pauses(usize),
    /// This many peers a second want a fresh proof, and so does any peer that has no proof.
    Demand(u64),
}

/// What a damaged fabric did.
#[derive(Debug)]
pub struct Outcome {
    /// In the first 5 s, and later.
    pub lapses: (u64, u64),
    /// The share of their time that running peers had no proof, in percent.
    pub unproven: f64,
    /// Messages a second: in all, and of the busiest peer.
    pub messages: (u64, u64),
    pub links_a_peer: usize,
}

/// Whether the pair is among `percent` of all pairs.
fn drawn(a: usize, b: usize, percent: u64) -> bool {
    Rng::new((a.min(b) << 32 | a.max(b)) as u64).below(100) < percent
}

impl Fabric {
    /// `percent` of the machines that do several times the usual work, which are the delegates'.
    fn busiest_machines(&mut self, percent: usize) -> Vec<usize> {
        let mut peers: Vec<usize> = (0..self.nodes.len()).collect();
        peers.sort_by_key(|&peer| std::cmp::Reverse(self.nodes[peer].messages));
        let most = self.nodes[peers[0]].messages;
        peers.retain(|&peer| self.nodes[peer].messages * 3 > most);
        self.rng.shuffle(&mut peers);
        peers[..peers.len() * percent / 100].iter().map(|peer| peer / PEERS_EACH).collect()
    }

    fn also_cut(&mut self, parted: impl Fn(usize, usize) -> bool + 'static) {
        let before = std::mem::replace(&mut self.net.cut_rule, Box::new(|_, _| false));
        self.net.cut_rule = Box::new(move |from, to| before(from, to) || parted(from, to));
    }

    fn change_view(&mut self, damage: Damage) {
        let mut any_site = || self.rng.below(self.view.site_count() as u64) as usize;
        match damage {
            Damage::Joins => {
                // It is beyond the fabric's nodes, so it never answers.
                let edit = admission(applicant(self.view.id_limit(), any_site()));
                self.propose(edit);
            }
            Damage::SitesMarkedDown => {
                let site = any_site();
                for peer in self.site(site).into_iter().map(|peer| PeerId(peer as u32)) {
                    self.propose(Edit::Down {
                        peer,
                        incarnation: Incarnation(1),
                        cause: Cause::Silent,
                    });
                }
            }
            _ => {}
        }
    }

    /// Runs calmly until the links that are kept warm are open, and then damaged for `seconds`.
    pub fn suffer(&mut self, damages: &[Damage], seconds: u64) -> Outcome {
        self.run(ms(5000));
        let (mut pauses, mut demand, mut starved) = (0, 0, Vec::new());
        for &damage in damages {
            match damage {
                Damage::Holes(percent) => self.also_cut(move |from, to| {
                    let (from, to) = (from / PEERS_EACH, to / PEERS_EACH);
                    from != to && drawn(from, to, percent)
                }),
                Damage::HalfConnected(percent) => {
                    let mut struck = vec![false; self.nodes.len()];
                    self.busiest_machines(percent).into_iter().for_each(|at| struck[at] = true);
                    let site: Vec<usize> = self.nodes.iter().map(|node| node.site).collect();
                    self.also_cut(move |from, to| {
                        let (a, b) = (from / PEERS_EACH, to / PEERS_EACH);
                        (struck[a] || struck[b]) && site[from] != site[to] && drawn(a, b, 67)
                    });
                }
                Damage::Jammed(percent) => {
                    for machine in self.busiest_machines(percent) {
                        self.machines.slow.insert(machine, ms(1000));
                    }
                }
                Damage::Starved(percent) => starved = self.busiest_machines(percent),
                Damage::SitesMarkedDown | Damage::Joins => {}
                Damage::SlowFirstContact => self.machines.first_contact = ms(3000),
                Damage::Slow(most) => {
                    for machine in 0..self.nodes.len().div_ceil(PEERS_EACH) {
                        let added = self.rng.between(ms(most / 8), ms(most / 4));
                        *self.machines.slow.entry(machine).or_default() += added;
                    }
                }
                Damage::Narrow(frames) => self.machines.frame_cost = ms(1000) / frames,
                Damage::Pauses(percent) => pauses = percent,
                Damage::Demand(wants) => demand = wants,
            }
        }
        self.nodes.iter_mut().for_each(|node| node.messages = 0);
        (self.lapses, self.unproven) = (0, Duration::ZERO);
        let (peers, mut at_first) = (self.nodes.len(), 0);
        for tenth in 0..seconds * 10 {
            if tenth == 50 {
                at_first = std::mem::take(&mut self.lapses);
            }
            if tenth % 50 == 0 {
                self.pause_some(pauses);
            }
            for &machine in
                starved.iter().filter(|&machine| (machine + tenth as usize).is_multiple_of(5))
            {
                let on_it = (machine * PEERS_EACH..peers).take(PEERS_EACH);
                on_it.for_each(|peer| self.net.pause(peer, ms(450)));
            }
            if tenth % 3 == 0 {
                damages.iter().for_each(|&damage| self.change_view(damage));
            }
            for peer in (0..peers).filter(|_| demand > 0) {
                if !self.has_majority(peer) || self.rng.below(peers as u64 * 10) < demand {
                    let after = self.rng.between(ms(0), ms(100));
                    self.want_proof(peer, after);
                }
            }
            self.run(ms(100));
        }
        let messages = || self.nodes.iter().map(|node| node.messages);
        Outcome {
            lapses: (at_first, self.lapses),
            unproven: self.unproven.as_secs_f64() * 100.0 / (peers as u64 * seconds) as f64,
            messages: (messages().sum::<u64>() / 2 / seconds, messages().max().unwrap() / seconds),
            links_a_peer: self.links.len() / peers,
        }
    }
}
