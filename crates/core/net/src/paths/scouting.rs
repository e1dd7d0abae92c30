//! Keeps frames from dialling [silent](crate::remote::Silence) members, and reopens the ways to them.

use super::sending::member_at;
use super::{Notice, Paths};
use crate::PathMessage;
use crate::links::Links;
use crate::remote::{Advice, Ended, Scout};
use alloc::vec::Vec;
use selvedge_types::net::{Endpoint, Lane, Outgoing, Protocol};
use selvedge_types::{Cx, PeerId, Time};
use selvedge_view::View;

impl Paths {
    /// Whether `peer` is spared dials.
    pub(super) fn is_silent(&self, now: Time, view: &View, peer: PeerId) -> bool {
        view.member(peer).is_some_and(|it| self.silence.covers(now, peer, it.site))
    }

    /// Drops the frames from index `first` on that would dial a silent member, and sends scouts.
    pub(super) fn spare_silent(&mut self, cx: &mut Cx, first: usize) {
        let now = cx.now;
        let Some(view) = self.view.as_ref().filter(|_| self.remotes.is_large) else { return };
        let dialled = |links: &Links, send: &Outgoing| {
            view.peer_at(send.to).filter(|&it| !links.needs_no_dial(now, it))
        };
        if !cx.out.sends[first..].iter().any(|send| dialled(&self.links, send).is_some()) {
            return;
        }
        let (mut scouts, mut has_spared) = (Vec::new(), false);
        for send in cx.out.sends.split_off(first) {
            let peer = dialled(&self.links, &send).filter(|_| !is_of_views(&send));
            if let Some((peer, member)) = peer.and_then(|it| Some((it, view.member(it)?))) {
                let queues = self.remotes.queues(now, view, peer);
                let advice = match self.remotes.is_rush(now)
                    && !self.silence.covers(now, peer, member.site)
                {
                    true => Advice::Dial,
                    false => self.silence.advise(now, peer, member.site, queues),
                };
                match advice {
                    Advice::Dial => {}
                    // Those that were dialled may be the only ones that have failed.
                    Advice::DialAndPing => {
                        let other = cx.rng.pick(view.site_members(member.site));
                        scouts.extend([(Scout::Dial, peer), (Scout::Datagram, other)]);
                    }
                    Advice::Spare => {
                        cx.mark("dial-spares-silent-member");
                        has_spared = true;
                        continue;
                    }
                }
                self.links.dial(now, peer);
            }
            cx.out.sends.push(send);
        }
        for scout in [Scout::Datagram, Scout::Dial].into_iter().filter(|_| has_spared) {
            scouts.extend(self.silence.take_scout(now, scout).map(|peer| (scout, peer)));
        }
        let view = view.clone();
        scouts.into_iter().for_each(|(scout, peer)| self.scout(cx, &view, scout, peer));
    }

    fn scout(&mut self, cx: &mut Cx, view: &View, scout: Scout, peer: PeerId) {
        let Some(to) = view.endpoint(peer).filter(|&to| to != self.own) else { return };
        match scout {
            Scout::Dial => {
                cx.send(to, Lane::Control, &PathMessage::Ping { stamp: cx.now.0, trunk: None })
            }
            Scout::Datagram => {
                self.datagrams.members.wall_ms = cx.wall_ms;
                self.datagrams.scout(cx.now, view, peer);
            }
        }
    }

    /// The trunk's end has found the site of `to` silent. Says whether that is news, and tries this
    /// process's own ways if so.
    pub(super) fn on_silent_trunk(&mut self, cx: &mut Cx, view: &View, to: Endpoint) -> bool {
        let Some((peer, site)) = member_at(view, to) else { return false };
        let is_news =
            self.silence.on_report(cx.now, peer, site, self.remotes.queues(cx.now, view, peer));
        if is_news {
            self.scout(cx, view, Scout::Dial, peer);
            let other = cx.rng.pick(view.site_members(site));
            self.scout(cx, view, Scout::Datagram, other);
        }
        is_news
    }

    /// `peer` has been heard, by any way but a detour, or a view has brought it back. What a silence has taught
    /// ends with it, since the usual ways are cheaper than a link to each member.
    pub(super) fn on_sign_of_life(&mut self, cx: &Cx, peer: PeerId) {
        let Some(view) = self.view.as_ref().filter(|_| self.remotes.is_large) else { return };
        let Some(member) = view.member(peer) else { return };
        self.datagrams.on_sign_of_life(cx.now, member.site, !member.is_up());
        let Some(Ended { sites, spared }) = self.silence.heard(cx.now, peer, member.site) else {
            return;
        };
        self.links.end_bypasses();
        self.detours.end_doubts(cx.now);
        self.remotes.expect_rush(cx.now);
        for site in sites {
            view.site_members(site).iter().for_each(|&peer| self.ends.excuse(peer));
            self.datagrams.reopen(cx.now, site);
        }
        let spared = spared.into_iter().filter_map(|it| view.endpoint(it));
        self.notices.extend(spared.map(Notice::Lost));
    }
}

/// Those are few, and a peer that has just started has no other way to be heard.
fn is_of_views(send: &Outgoing) -> bool {
    send.frame.open().is_ok_and(|it| matches!(it.protocol, Protocol::Membership | Protocol::Follow))
}
