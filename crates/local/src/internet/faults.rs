//! The faults that the relay makes: cuts, lossy peers and silence.

use super::hosts::Role;
use super::packet::{Flow, Header, Kind};
use selvedge_scenario::{Cut, Place, Share};
use selvedge_types::{Rng, Table};

#[derive(Clone, Copy, Default)]
pub struct PeerFaults {
    pub loss: Share,
    /// Its power is off.
    pub is_dark: bool,
    pub power_losses: u32,
}

pub struct Faults {
    pub cuts: Vec<Cut>,
    pub peers: Vec<PeerFaults>,
    /// By site: whose clients its own count as.
    pub client_sites: Vec<usize>,
}

impl Faults {
    pub fn new(peers: usize, sites: usize) -> Faults {
        let peers = vec![PeerFaults::default(); peers];
        Faults { cuts: Vec::new(), peers, client_sites: (0..sites).collect() }
    }

    pub fn of(&self, role: Role) -> PeerFaults {
        match role {
            Role::Fabric(Place::Peer(peer)) => self.peers[peer],
            _ => PeerFaults::default(),
        }
    }

    pub fn lose(&self, from: Role, to: Role, rng: &mut Rng) -> bool {
        let mut ends = [self.of(from), self.of(to)].into_iter();
        ends.any(|end| end.is_dark || end.loss.happens(rng))
            || self.cuts.iter().any(|cut| cut.blocks(self.place(from), self.place(to)))
    }

    /// Hosts outside the fabric are like the clients of a site that no cut names.
    fn place(&self, role: Role) -> Place {
        match role {
            Role::Fabric(Place::Clients(site)) => Place::Clients(self.client_sites[site]),
            Role::Fabric(peer) => peer,
            _ => Place::Clients(self.client_sites.len()),
        }
    }
}

/// The kernel outlives an emulated loss of power, and would go on to flush and close the dead
/// process's connections. This silences them, but for the resets that a new kernel would send too.
#[derive(Default)]
pub struct Orphans {
    /// The flows of hosts that have lost power, with how often they had when the flow began.
    opened: Table<Flow, u32>,
}

impl Orphans {
    /// Whether a packet, from a host that has lost power this often, is of an earlier life.
    pub fn sent(&mut self, header: &Header, power_losses: u32) -> bool {
        match header.kind {
            _ if power_losses == 0 || header.flow.is_udp => false,
            Kind::Opening => {
                self.opened.insert(header.flow, power_losses);
                false
            }
            Kind::Segment(_) => self.opened.get(&header.flow) != Some(&power_losses),
            Kind::Reset => false,
        }
    }
}
