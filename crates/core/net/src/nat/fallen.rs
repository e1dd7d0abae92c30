//! Dialling members that are down. One may run, and be unable to dial those that it needs.
//!
//! Every peer does so, since one that some member can dial may still be hidden from that one.

use super::Directory;
use crate::{PathMessage, Remotes};
use alloc::vec::Vec;
use selvedge_types::net::{Endpoint, Lane, SocketAddr};
use selvedge_types::{Cx, Duration, PeerId, Time};
use selvedge_view::View;

const INTERVAL: Duration = Duration::from_secs(5);
/// About this many peers dial each member that is down in each interval, and as many behind NAT.
const VISITORS: usize = 4;
/// In a large roster, handshakes would delay the many that come back by themselves. So only peers
/// behind NAT begin before this.
const PATIENCE: Duration = Duration::from_secs(25);

#[derive(Clone, Default)]
pub struct Fallen {
    pub seeds: Vec<SocketAddr>,
    /// Since when some member has been down.
    since: Option<Time>,
    visited: Time,
    is_large: bool,
}

impl Fallen {
    pub fn on_view(&mut self, cx: &Cx, view: &View) {
        self.is_large = view.roster_len() > cx.probe.scale.thrifty_searches;
        self.since = (view.up_count() < view.roster_len()).then(|| self.since.unwrap_or(cx.now));
    }

    pub fn visit(
        &mut self,
        cx: &mut Cx,
        view: &View,
        me: PeerId,
        directory: &Directory,
        remotes: &Remotes,
    ) {
        self.visited = cx.now;
        let is_hidden = directory.hidden(me).is_some();
        if !is_hidden && remotes.spares(cx, view, me) {
            return;
        }
        let down = view.succession()[view.up_count()..].iter();
        let open = down.filter(|&&peer| peer != me && directory.hidden(peer).is_none());
        let listed = Vec::from_iter(open.filter_map(|&peer| view.endpoint(peer)));
        let fellows = if is_hidden { directory.hidden_count() } else { view.up_count() };
        if cx.rng.below(fellows.max(1) as u64) >= (VISITORS * listed.len()) as u64 {
            return;
        }
        // A seed at an address that no member has may be one of them, which has moved.
        let seeds = self.seeds.iter().map(|&seed| Endpoint::Peer(seed));
        let unlisted = Vec::from_iter(seeds.filter(|&seed| view.peer_at(seed).is_none()));
        for addresses in [listed, unlisted].iter().filter(|it| !it.is_empty()) {
            let to = cx.rng.pick(addresses);
            cx.send(to, Lane::Control, &PathMessage::Probe);
        }
    }

    pub fn deadline(&self, is_hidden: bool) -> Time {
        let first = if self.is_large && !is_hidden { PATIENCE } else { INTERVAL };
        self.since.map_or(Time::NEVER, |since| (since + first).max(self.visited + INTERVAL))
    }
}
