//! Which fellows are short of CPU, so that questions that can wait would only hold up their views
//! and proofs.

use selvedge_types::net::Sender;
use selvedge_types::{Cx, Duration, PeerId, SiteId, Table, Time};
use selvedge_view::View;

/// An overloaded host can be silent for this long.
const BELIEVED_FOR: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Strain {
    /// Those whose last frame said that they are overloaded, and until when that counts.
    peers: Table<PeerId, Time>,
    /// The same for the last frame from each site. Its other peers may share that one's host.
    sites: Table<SiteId, Time>,
    until: Time,
}

impl Strain {
    /// Notes a frame of any protocol.
    pub fn heard(&mut self, now: Time, view: &View, sender: Sender) {
        if !sender.is_overloaded() && now >= self.until {
            return;
        }
        let Some((peer, member)) = sender.peer.and_then(|it| Some((it, view.member(it)?))) else {
            return;
        };
        if sender.is_overloaded() {
            self.until = now + BELIEVED_FOR;
            self.peers.insert(peer, self.until);
            self.sites.insert(member.site, self.until);
        } else {
            self.peers.remove(&peer);
            self.sites.remove(&member.site);
        }
    }

    /// Whether either end of a question to `fellow` is overloaded. A small fabric has too few
    /// pairs for their questions to matter.
    pub fn covers(&self, cx: &Cx, view: &View, fellow: PeerId) -> bool {
        let counts = |until: Option<&Time>| until.is_some_and(|&until| cx.now < until);
        view.roster_len() > cx.probe.scale.thrifty_searches
            && (cx.sender.is_overloaded()
                || counts(self.peers.get(&fellow))
                || view.member(fellow).is_some_and(|it| counts(self.sites.get(&it.site))))
    }
}
