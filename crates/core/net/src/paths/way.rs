//! Chooses the way for a frame.

use super::Paths;
use super::near::asks_for_chunk;
use crate::PathMessage;
use crate::shortcuts::{Shortcut, WORTH_A_LINK};
use crate::trunks::Side;
use selvedge_types::net::{Endpoint, Lane, Outgoing, Protocol};
use selvedge_types::{Cx, PeerId, SiteId, Time};
use selvedge_view::View;

/// How a frame gets to a member.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    Link,
    Trunk,
    /// Under this name.
    Datagram(Endpoint),
    /// By a detour through this member.
    Via(Endpoint),
}

/// Failure detection and views must rest on no third peer, and wait for no budget.
pub(super) fn keeps_own_link(protocol: Protocol) -> bool {
    matches!(protocol, Protocol::Detector | Protocol::Membership | Protocol::Follow)
}

fn reads_chunk(send: &Outgoing) -> bool {
    send.frame.body.is_empty() && send.frame.open().is_ok_and(|it| asks_for_chunk(&it))
}

impl Paths {
    /// The forwarder for a frame to `peer`, if its link is cut.
    pub(super) fn detour(&mut self, now: Time, view: &View, peer: PeerId) -> Option<Endpoint> {
        self.detours.take(now, view.member(peer)?.address).map(Endpoint::Peer)
    }

    /// Takes the first that will do of a detour, a datagram, a link that costs little, and the trunk.
    pub(super) fn way(
        &mut self,
        cx: &mut Cx,
        view: &View,
        peer: PeerId,
        site: SiteId,
        protocol: Protocol,
        send: &Outgoing,
    ) -> Way {
        if let Some(via) = self.detour(cx.now, view, peer) {
            return Way::Via(via);
        }
        // After a cut, a link for each frame to one that is not yet up would cost thousands of handshakes.
        if !view.is_up(peer)
            && self.remotes.is_large
            && matches!(protocol, Protocol::Request | Protocol::Answer)
            && send.lane != Lane::Control
            && !self.links.is_open(cx.now, peer)
            && let Some(from) = self.direct_name(cx, view, peer, site, send)
        {
            return Way::Datagram(from);
        }
        let (is_home, has_body) = (Some(site) == self.trunks.home, !send.frame.body.is_empty());
        let is_near = is_home || self.is_near(site);
        let is_measured = self.trunks.distance(site).is_some();
        let has_trunk = !is_home
            && !((has_body || is_near) && self.trunks.is_closed(cx.now, site))
            && !self.trunks.ends(view, site, Side::Remote).is_empty();
        if send.lane == Lane::Control
            || keeps_own_link(protocol)
            || !view.is_up(peer)
            || self.silence.has_no_way(cx.now, site)
            || self.links.is_bypassed(cx.now, peer) && self.affords_link(cx, view, peer)
            || !if is_near { self.spares_link(cx, view, peer) } else { has_trunk }
        {
            return Way::Link;
        }
        if !is_near && !is_measured && self.pair(cx.now, view, site, Side::Local).is_empty() {
            // This frame opens a link that can measure the site.
            if self.trunks.take_upkeep(cx.now, site, Side::Local, || false) {
                self.ends.ping(cx, view, peer, None);
            }
            return Way::Link;
        }
        let gate = has_body.then(|| self.gates.allowance(cx.now, site));
        if is_home && self.me.is_none() {
            self.keep_warm(cx, view, site, Side::Remote);
        } else if !is_near || !is_home && gate == Some(None) {
            // Near sites need it only for the size of the path's packets.
            self.keep_warm(cx, view, site, Side::Local);
        }
        let may_go_direct = match is_near {
            true => self.is_near(site),
            // Late hosts must not wait for the link that would measure the site.
            false => is_measured || self.remotes.is_large && self.remotes.spares(cx, view, peer),
        };
        if may_go_direct && let Some(from) = self.direct_name(cx, view, peer, site, send) {
            return Way::Datagram(from);
        }
        // Two more hops cost a lone frame less than a handshake, and a stream of chunks more. While the
        // gate is shut, a body is no sign of one.
        let is_stream = || reads_chunk(send) || gate.flatten().is_some_and(|it| it.bytes() > 0);
        let takes_link = !has_trunk
            || is_near && (is_stream() || self.is_link_cheap(cx, view, peer, protocol))
            // Nobody waits for a comparison, and a site that is not measured may be near.
            || (protocol == Protocol::AntiEntropy || !is_measured) && self.links.is_open(cx.now, peer)
            || is_measured && self.takes_shortcut(cx, view, peer, site, send);
        if takes_link { Way::Link } else { Way::Trunk }
    }

    /// What this process calls itself, if `send` goes as a datagram.
    fn direct_name(
        &mut self,
        cx: &mut Cx,
        view: &View,
        peer: PeerId,
        site: SiteId,
        send: &Outgoing,
    ) -> Option<Endpoint> {
        self.goes_direct(cx, view, peer, send.lane, &send.frame).then_some(())?;
        let name =
            self.me.map(|_| self.own).or_else(|| self.return_address(cx, view, peer, site))?;
        // A chunk may have to come back through that peer, which nothing else would find silent.
        if let Endpoint::Relayed { via, .. } = name
            && via != peer
            && reads_chunk(send)
        {
            self.ends.rely_on(cx, view, via, peer);
        }
        Some(name)
    }

    /// Whether a link to `peer` is open, or would be used often enough to pay for its handshake.
    pub(super) fn is_link_cheap(
        &self,
        cx: &Cx,
        view: &View,
        peer: PeerId,
        protocol: Protocol,
    ) -> bool {
        // Fellow holders talk seldom, but every pair of them does.
        let is_rare =
            matches!(protocol, Protocol::AntiEntropy | Protocol::Health | Protocol::Repair);
        // A link to every second member is enough, as it spares each frame up to two hops.
        !is_rare && view.roster_len() / 2 <= cx.probe.scale.sparse_links
            || self.links.is_open(cx.now, peer)
    }

    /// Whether `send` is as well off on this process's own link. Opens those that it would use.
    fn takes_shortcut(
        &mut self,
        cx: &mut Cx,
        view: &View,
        peer: PeerId,
        site: SiteId,
        send: &Outgoing,
    ) -> bool {
        let Some(Shortcut { peers, is_for_chunk }) = self.shortcuts.find(cx.now, peer, site, send)
        else {
            return false;
        };
        // Chunks lie evenly on all peers, so links pay for them only where all can be kept.
        let keeps_all = view.roster_len() <= cx.probe.scale.full_mesh
            && ![Some(site), self.trunks.home]
                .into_iter()
                .flatten()
                .any(|it| self.remotes.starting.covers(cx.now, it));
        // A link saves time later, and its handshake takes it from those who have none now.
        let may_open = !self.remotes.spares(cx, view, peer);
        let mut are_open = true;
        for peer in peers {
            let frames = if may_open && (keeps_all || !is_for_chunk) {
                self.shortcuts.count(cx.now, peer)
            } else {
                0
            };
            let is_worth_it = frames == WORTH_A_LINK || keeps_all && frames == 1;
            if !self.links.is_open(cx.now, peer) {
                are_open = false;
                let is_due = is_worth_it && self.undialable(view, peer).is_none();
                if let Some(to) = view.endpoint(peer).filter(|_| is_due) {
                    cx.send(to, Lane::Control, &PathMessage::Ping { stamp: cx.now.0, trunk: None });
                }
            }
        }
        let bytes = cx.probe.size_of(&send.frame.body);
        let round_trip = self.trunks.distance(site).unwrap_or_default();
        let passes =
            are_open && (bytes == 0 || self.links.take_room(cx.now, peer, bytes, round_trip));
        if passes {
            cx.mark(if bytes == 0 { "trunk-passed-by" } else { "body-passes-trunk-by" });
        }
        passes
    }
}
