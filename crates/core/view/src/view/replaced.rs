//! Where the histories that take-overs have replaced may still have machines.
//!
//! Each peer of a take-over records a part of that in its folder, and has views list it. So it outlives
//! those folders.

use super::View;
use super::draft::{Applied, Draft, require};
use alloc::{sync::Arc, vec::Vec};
use selvedge_types::net::SocketAddr;
use selvedge_types::{History, SmolStr};
use serde::{Deserialize, Serialize};

/// What a take-over has left behind, or a part of that.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replaced {
    /// The take-over, as it was while it was pending.
    pub by: History,
    /// When that was, by the wall clock of a peer that took part.
    pub wall_ms: u64,
    /// Addresses that it has left. A view has them in order.
    pub addresses: Vec<SocketAddr>,
    /// The DNS names that were listed with those. They may follow their machines to other addresses.
    pub names: Vec<SmolStr>,
    /// Whether the replaced fabric has been found to go on.
    pub goes_on: bool,
}

impl Replaced {
    /// How many take-overs a folder remembers. A view keeps twice as many, so none is listed anew.
    pub const KEPT: usize = 4;

    fn includes(&self, part: &Replaced) -> bool {
        self.by == part.by
            && self.goes_on >= part.goes_on
            && part.addresses.iter().all(|it| self.addresses.binary_search(it).is_ok())
            && part.names.iter().all(|it| self.names.binary_search(it).is_ok())
    }
}

impl View {
    /// What the last take-overs have left, oldest first.
    pub fn replaced(&self) -> &[Replaced] {
        &self.body.replaced
    }

    /// Whether that has all of `part`.
    pub fn lists_replaced(&self, part: &Replaced) -> bool {
        self.replaced().iter().any(|it| it.includes(part))
    }
}

impl Draft<'_> {
    pub(super) fn list_replaced(&mut self, part: &Replaced) -> Applied {
        require(self.body.header.rules >= 6, "the fabric's rules are too old for this edit")?;
        require(!self.body.replaced.iter().any(|it| it.includes(part)), "nothing would change")?;
        let all = Arc::make_mut(&mut self.body.replaced);
        let at = all.iter().position(|it| it.by == part.by).unwrap_or_else(|| {
            all.push(Replaced { addresses: Vec::new(), names: Vec::new(), ..*part });
            all.len() - 1
        });
        merge(&mut all[at].addresses, &part.addresses);
        merge(&mut all[at].names, &part.names);
        all[at].goes_on |= part.goes_on;
        all.drain(..all.len().saturating_sub(2 * Replaced::KEPT));
        Ok(())
    }
}

fn merge<T: Ord + Clone>(sorted: &mut Vec<T>, more: &[T]) {
    for item in more {
        if let Err(at) = sorted.binary_search(item) {
            sorted.insert(at, item.clone());
        }
    }
}
