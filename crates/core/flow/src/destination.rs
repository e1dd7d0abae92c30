//! Which transfers share a window.

use selvedge_types::{PeerId, SiteId};
use selvedge_view::View;

/// What has a window of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Destination {
    /// A peer on this side of the process's line.
    Local(PeerId),
    /// A peer beyond it.
    Peer(PeerId),
    /// All the peers of another site.
    Site(SiteId),
}

pub(super) const FAR: usize = 1;

impl Destination {
    /// Which of the process's two lines leads to it: the local one, or the far one.
    pub(super) fn line(self) -> usize {
        if matches!(self, Destination::Local(_)) { 0 } else { FAR }
    }
}

/// Whom a cache's fetch has turned to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Supplier {
    /// One of the chunk's holders.
    Holder,
    /// Another site's cache, to which a holder has referred it.
    Cache(PeerId),
}

/// Where a process is.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    /// Its id, if it is a peer.
    pub me: Option<PeerId>,
    /// Its site, if it has named one.
    pub home: Option<SiteId>,
}

impl Place {
    /// The window that writes to `peer` are under. One slow holder has one to itself.
    pub fn writing_to(self, view: &View, peer: PeerId) -> Destination {
        let site = view.member(peer).map(|it| it.site);
        match self.me == Some(peer) || view.site_count() > 1 && site == self.home {
            true => Destination::Local(peer),
            false => Destination::Peer(peer),
        }
    }

    /// The window that reads from `peer` are under. Those from one site share its trunk.
    pub fn reading_from(self, view: &View, peer: PeerId) -> Destination {
        match (self.writing_to(view, peer), view.member(peer)) {
            (Destination::Peer(_), Some(it)) if view.site_count() > 1 => Destination::Site(it.site),
            (destination, _) => destination,
        }
    }
}
