//! Where members were before most of them moved together, from rules 5 on.
//!
//! Their old folders may start there again. Views keep the addresses, since a mover's disk may go.

use super::View;
use super::draft::{Applied, Draft, require};
use alloc::{collections::BTreeMap, sync::Arc, vec::Vec};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Incarnation, PeerId, ViewVersion};
use serde::{Deserialize, Serialize};

/// An address that a peer has left together with most members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OldAddress {
    /// Where it was.
    pub address: SocketAddr,
    /// The last view from before that.
    pub view: ViewVersion,
    /// When it left, by its wall clock.
    pub wall_ms: u64,
}

impl OldAddress {
    /// How many are kept for one peer.
    pub const KEPT: usize = 4;
}

/// No list is empty.
pub(super) type OldAddresses = BTreeMap<PeerId, Vec<OldAddress>>;

impl View {
    /// Those that `peer` has last told of, oldest first.
    pub fn old_addresses(&self, peer: PeerId) -> &[OldAddress] {
        self.body.old_addresses.get(&peer).map_or(&[], Vec::as_slice)
    }

    /// Those of removed members that `peer` stands in for. Each has one member that is up.
    pub fn old_addresses_left_to(&self, peer: PeerId) -> impl Iterator<Item = (&str, &OldAddress)> {
        let heir = |of: PeerId| self.succession().get(of.0 as usize % self.up_count().max(1));
        let removed = self.body.old_addresses.iter().filter_map(move |(&of, all)| {
            let member = self.member(of).filter(|it| !it.is_listed() && heir(of) == Some(&peer))?;
            Some(all.iter().map(|it| (member.name.as_str(), it)))
        });
        removed.flatten()
    }
}

impl Draft<'_> {
    pub fn list_old_addresses(
        &mut self,
        peer: PeerId,
        incarnation: Incarnation,
        all: &[OldAddress],
    ) -> Applied {
        require(self.body.header.rules >= 5, "the fabric's rules are too old for this edit")?;
        require(all.len() <= OldAddress::KEPT, "those are too many addresses")?;
        self.listed(peer, incarnation)?;
        let listed = Arc::make_mut(&mut self.body.old_addresses);
        match all {
            [] => listed.remove(&peer),
            all => listed.insert(peer, all.into()),
        };
        Ok(())
    }
}
