//! Who may have a link under an address.
//!
//! Peers know each other by the addresses that they claim, and a link gets all frames for its address. A
//! copy of a peer has its original's credentials and options, so its claim alone must take no link away.

use crate::View;
use alloc::{format, string::String};
use selvedge_types::Incarnation;
use selvedge_types::net::{Endpoint, SocketAddr};
use serde::{Deserialize, Serialize};

/// What a process says for its claim to an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Whether its machine has the address.
    pub has_address: bool,
    /// Whether a view has listed it. If it has been replaced since, it needs a link to find that out.
    pub was_admitted: bool,
    /// The process that has left it a boot record, and so has ended.
    pub heir_of: Option<Incarnation>,
}

/// The other end of a link, and what this end has seen of it.
#[derive(Clone, Copy, Debug)]
pub struct Claimant<'a> {
    /// The peer that its credentials name.
    pub name: &'a str,
    /// Where it says that it is.
    pub address: SocketAddr,
    /// What else it says.
    pub claim: Claim,
    /// Whether this process has answered a dial of that address.
    pub has_answered: bool,
    /// Whether its link has come from that address. Two networks may have the same private ones.
    pub comes_from_there: bool,
}

impl Claimant<'_> {
    /// Whether it is known to be where it says.
    pub fn is_there(&self) -> bool {
        self.has_answered || self.claim.has_address && self.comes_from_there
    }

    /// Why it gets no link, if so. Only the view of a peer with a majority is `current`, since otherwise
    /// nobody can be marked down. The address `is_held` if a process that is there has an open link.
    pub fn objection(&self, current: Option<&View>, is_held: bool) -> Option<String> {
        let Claimant { name, address, claim, .. } = *self;
        if let Some((_, rival)) = current.and_then(|view| view.rival_at(address, name)) {
            let rival = &rival.name;
            return Some(format!(
                "the peer {rival} is up at {address}, so {name} needs another address or port"
            ));
        }
        let listed = current.and_then(|view| view.member(view.peer_at(Endpoint::Peer(address))?));
        let listed = listed.filter(|it| it.is_up()).and_then(|it| it.incarnation);
        let is_taken = match listed {
            Some(listed) => claim.heir_of != Some(listed),
            None => is_held && !claim.has_address,
        };
        (is_taken && !claim.was_admitted && !self.is_there()).then(|| {
            format!(
                "peer {name:?} is already running, at {address}, which this process only advertises"
            )
        })
    }
}
