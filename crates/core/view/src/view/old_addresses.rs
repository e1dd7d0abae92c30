//! The addresses that members had moved from, which views have only under rules 5.
//!
//! Nothing reads them, but the journals of that release must replay to the same digests.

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

/// How many are kept for one peer.
const KEPT: usize = 4;

/// No list is empty.
pub(super) type OldAddresses = BTreeMap<PeerId, Vec<OldAddress>>;

impl Draft<'_> {
    pub fn list_old_addresses(
        &mut self,
        peer: PeerId,
        incarnation: Incarnation,
        all: &[OldAddress],
    ) -> Applied {
        require(self.body.header.rules == 5, "only rules 5 have this edit")?;
        require(all.len() <= KEPT, "those are too many addresses")?;
        self.listed(peer, incarnation)?;
        let listed = Arc::make_mut(&mut self.body.old_addresses);
        match all {
            [] => listed.remove(&peer),
            all => listed.insert(peer, all.into()),
        };
        Ok(())
    }
}
