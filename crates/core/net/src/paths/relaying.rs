//! Reaching peers that can't be dialled, and being one.
//!
//! The way through a relay stands in for a link, below trunks and detours: whatever frame that link
//! would have carried is wrapped once more. Its receiver answers by dialling, where it can, and the
//! link that this opens then serves both ways.

use super::{Delivery, Notice, Paths};
use crate::custody::Held;
use crate::nat::{DialBack, Finding, Listing, RelayCx, dial_timeout};
use crate::{Forward, Leg, PathMessage};
use alloc::vec::Vec;
use selvedge_types::net::{Endpoint, Frame, Lane, Outgoing, Protocol, SocketAddr};
use selvedge_types::{AddressCheck, Cx, Duration, PeerId, Time};
use selvedge_view::View;

/// How this peer is reached.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reach {
    /// Whether other sites can't dial it.
    pub is_behind_nat: bool,
    /// The peers through which they then reach it.
    pub relays: Vec<PeerId>,
    /// How many peers of the fabric are behind NAT.
    pub peers_behind_nat: usize,
}

impl Paths {
    /// Begins to find out whether this peer can be dialled.
    pub fn check_reach(&mut self, now: Time) {
        self.dial_back = Some(DialBack::new(now));
    }

    /// Says where this peer's seeds are at present.
    pub fn set_seeds(&mut self, seeds: Vec<SocketAddr>) {
        self.fallen.seeds = seeds;
    }

    /// Takes the result of a dial that was asked for in [`Outputs::dials`](selvedge_types::Outputs).
    pub fn on_dialled(&mut self, cx: &mut Cx, to: SocketAddr, connected: bool) {
        self.dialling.retain(|&other| other != to);
        cx.send(Endpoint::Peer(to), Lane::Control, &PathMessage::Dialled { connected });
    }

    /// A client has asked for a view. Its first must come with the listings, or it would dial in vain.
    pub fn brief(&self, cx: &mut Cx, client: Endpoint, is_new: bool) {
        self.moved.send(cx, client);
        match is_new {
            true => self.directory.send_all(cx, client),
            false => self.directory.send_digest(cx, client),
        }
    }

    /// How this peer is reached.
    pub fn reach(&self) -> Reach {
        let own = self.me.and_then(|me| self.directory.hidden(me));
        Reach {
            is_behind_nat: own.is_some(),
            relays: own.map(|own| own.relays.to_vec()).unwrap_or_default(),
            peers_behind_nat: self.directory.hidden_count(),
        }
    }

    /// The listing of `peer`, if this process can't dial it.
    pub(super) fn undialable(&self, view: &View, peer: PeerId) -> Option<&Listing> {
        let is_neighbour = || view.member(peer).map(|it| it.site) == self.trunks.home;
        self.directory.hidden(peer).filter(|it| !(it.is_open_to_site && is_neighbour()))
    }

    /// The same, if it has no link to it either.
    pub(super) fn unlinked(&self, now: Time, view: &View, peer: PeerId) -> Option<&Listing> {
        let is_linked = |it: &Listing| {
            self.links.is_open(now, peer) || self.me.is_some_and(|me| it.relays.contains(&me))
        };
        self.undialable(view, peer).filter(|it| !is_linked(it))
    }

    /// Sends each of the frames from index `first` on through a relay, if it needs one.
    pub(super) fn relay(&mut self, cx: &mut Cx, first: usize) {
        let Some(view) = self.view.clone().filter(|_| self.directory.hidden_count() > 0) else {
            return;
        };
        for send in cx.out.sends.split_off(first) {
            let view = self.moved.view_for(&view, send.to).clone();
            let listing = view.peer_at(send.to).and_then(|peer| self.unlinked(cx.now, &view, peer));
            let Some((relays, is_up)) = listing.map(|it| (it.relays.clone(), view.is_up(it.peer)))
            else {
                cx.out.sends.push(send);
                continue;
            };
            let known = relays.iter().copied().filter(|&it| view.member(it).is_some());
            // If all are down the listing is old. Any open peer has a link, or sends the new one.
            let last_resort = known.clone().find(|&relay| view.is_up(relay)).or_else(|| {
                let is_open = |it| view.is_up(it) && self.directory.hidden(it).is_none();
                self.links.draw_open(cx, 1, is_open).pop().filter(|_| is_up && !relays.is_empty())
            });
            let mut known =
                known.filter(|&relay| view.is_up(relay) || !is_up || last_resort.is_none());
            let fit = known.find(|&relay| self.ends.is_fit(cx, &view, relay, Duration::MAX));
            let relay = fit.or(last_resort).and_then(|it| Some((it, view.endpoint(it)?)));
            let Some((relay, link)) = relay else {
                cx.out.sends.push(send);
                continue;
            };
            // A relay passes on only a client's requests, and has the views itself.
            match send.frame.open().map(|it| it.protocol).ok().filter(|_| self.me.is_none()) {
                None | Some(Protocol::Request) => {}
                Some(protocol) => {
                    cx.out.sends.extend(
                        (protocol == Protocol::Follow).then_some(Outgoing { to: link, ..send }),
                    );
                    continue;
                }
            }
            let Outgoing { to, lane, frame: Frame { head, body } } = send;
            let forward = Forward { leg: Leg::ToRelay, ..Forward::new(self.own, to, lane, head) };
            if fit.is_some() {
                let held =
                    Held { sent: cx.now, end: relay, forward: forward.clone(), body: body.clone() };
                self.custody.hold(&self.ends, held);
                self.ends.watch(cx.now, relay, None);
            }
            cx.out.sends.push(forward.by(cx.sender, link, Leg::ToRelay, body));
        }
    }

    /// Takes a frame that a relay has passed on, as if it had come on a link of its sender's.
    pub(super) fn on_relayed(
        &mut self,
        cx: &mut Cx,
        view: &View,
        relay: Endpoint,
        forward: Forward,
        frame: Frame,
    ) -> Option<Delivery> {
        cx.mark("relay-delivers");
        let envelope = frame.open().ok()?;
        if envelope.protocol == Protocol::Path
            && let Ok(PathMessage::Forward(Forward { leg: Leg::FromRelay, .. })) =
                envelope.message()
        {
            return None;
        }
        match view.peer_at(forward.from) {
            Some(peer) => self.ends.heard(cx.now, peer),
            // The answer to a client goes straight back to the relay.
            None => self.bypass(cx.now, view, relay),
        }
        let Forward { from, access, unsent, .. } = forward;
        Some(Delivery { from, access, unsent: unsent as usize, frame })
    }

    pub(super) fn on_listings(&mut self, cx: &mut Cx, listings: &[Listing]) {
        let view = self.view.clone();
        for peer in self.directory.merge(cx.now, view.as_deref(), listings.iter().cloned()) {
            // What was sent by the old listing waits for a dial that can't succeed.
            let is_unlinked = |view: &&View| self.unlinked(cx.now, view, peer).is_some();
            let to = view.as_deref().filter(is_unlinked).and_then(|view| view.endpoint(peer));
            to.into_iter().for_each(|to| self.detours.forget(to));
            self.notices.extend(to.map(Notice::Lost));
        }
        match self.me {
            Some(_) => self.publish(cx),
            None => self.directory.forget_news(),
        }
    }

    /// A frame has come on a `link` that is no member's.
    pub(super) fn on_newcomer(&mut self, cx: &mut Cx, link: Endpoint) {
        let is_open = self.me.is_some_and(|me| self.directory.hidden(me).is_none());
        if let (Some(view), Endpoint::Peer(address)) = (&self.view, link)
            && is_open
            && self.directory.hidden_count() > 0
        {
            self.newcomers.introduce(cx, view, &self.links, &self.directory, address);
        }
    }

    pub(super) fn on_dial_me(
        &mut self,
        cx: &mut Cx,
        view: &View,
        from: SocketAddr,
        is_hurried: bool,
    ) {
        if let Some(member) = view.peer_at(Endpoint::Peer(from)).and_then(|it| view.member(it))
            && !self.dialling.contains(&from)
        {
            self.dialling.push(from);
            let (names, timeout) = ([member.name.clone()].into(), dial_timeout(is_hurried));
            cx.out.dials.push(AddressCheck { address: from, names, timeout });
        }
    }

    pub(super) fn on_dial_report(&mut self, cx: &mut Cx, view: &View, from: Endpoint, ok: bool) {
        if let Some((dial_back, (me, helper))) =
            self.dial_back.as_mut().zip(self.me.zip(view.peer_at(from)))
        {
            dial_back.on_report(cx.now, view, me, helper, ok);
            self.publish(cx);
        }
    }

    /// Brings this peer's own listing up to date. Until it has a finding of its own, that of its
    /// last process stands, so a restart leaves no time in which it can't be reached. One that has
    /// moved leaves that listing alone, since it may be a second copy.
    pub(super) fn publish(&mut self, cx: &mut Cx) {
        let Some((peer, dial_back)) = self.me.zip(self.dial_back.as_ref()) else { return };
        let (is_behind_nat, is_open_to_site) =
            match (dial_back.finding, self.directory.hidden(peer)) {
                (Some(Finding::Dialable), _) => (false, false),
                (Some(Finding::BehindNat { is_open_to_site }), _) => (true, is_open_to_site),
                (None, Some(listed)) if !self.moved.has(peer) => (true, listed.is_open_to_site),
                (None, _) => return,
            };
        if is_behind_nat && self.relays.is_none() {
            cx.mark("found-behind-nat");
            cx.info("other sites can't dial this peer, so they reach it through relays".into());
            let chosen =
                self.directory.hidden(peer).map(|it| it.relays.clone()).unwrap_or_default();
            self.relays.get_or_insert_default().chosen = chosen;
        }
        self.relays.take_if(|_| !is_behind_nat);
        let relays = self.relays.as_ref().map(|it| it.chosen.clone()).unwrap_or_default();
        let listing = Listing { peer, serial: 0, is_behind_nat, is_open_to_site, relays };
        if self.directory.publish(cx.now, listing.clone())
            && let Some(view) = &self.view
        {
            // Gossip may go to peers that have just failed with the old relays.
            let relays = listing.relays.iter().filter_map(|&relay| view.endpoint(relay));
            relays.for_each(|relay| self.directory.send_one(cx, relay, peer));
            self.directory.is_lazy = !self.directory.is_strong(view, peer);
        }
    }

    pub(super) fn tick_nat(&mut self, cx: &mut Cx, view: &View) {
        let Some(me) = self.me else { return };
        if let Some(dial_back) = self.dial_back.as_mut().filter(|it| cx.now >= it.deadline()) {
            dial_back.ask(cx, view, me, &self.links);
        }
        if let Some(relays) = self.relays.as_mut().filter(|relays| cx.now >= relays.due) {
            // Peers that can dial it when others can't are behind the same NAT.
            let is_open_to_site = self.directory.hidden(me).is_some_and(|it| it.is_open_to_site);
            let shunned = self.trunks.home.filter(|_| is_open_to_site);
            relays.renew(
                cx,
                view,
                me,
                shunned,
                RelayCx { ends: &mut self.ends, trunks: &self.trunks, directory: &self.directory },
            );
            self.publish(cx);
        }
        if cx.now >= self.newcomers.deadline() {
            self.newcomers.dial(cx, view);
        }
        if cx.now >= self.fallen.deadline(self.relays.is_some()) {
            self.fallen.visit(cx, view, me, &self.directory, &self.remotes);
        }
        if cx.now >= self.directory.deadline() {
            self.directory.gossip(cx, view, &self.links);
        }
    }

    pub(super) fn nat_deadline(&self) -> Time {
        let dial_back = self.dial_back.as_ref().map_or(Time::NEVER, DialBack::deadline);
        let relays = self.relays.as_ref().map_or(Time::NEVER, |relays| relays.due);
        let gossip = self
            .directory
            .deadline()
            .min(self.newcomers.deadline())
            .min(self.fallen.deadline(self.relays.is_some()));
        self.me.map_or(Time::NEVER, |_| dial_back.min(relays).min(gossip))
    }

    /// Replaces a relay that has failed, without waiting for the next round.
    pub(super) fn on_relay_lost(&mut self, now: Time, peer: PeerId) {
        if let Some(relays) = self.relays.as_mut().filter(|it| it.chosen.contains(&peer)) {
            relays.due = now;
        }
    }
}
