//! Takes frames over trunks, and round the ends that have failed.

use super::sending::member_at;
use super::{Notice, Paths};
use crate::custody::Held;
use crate::trunks::{Pair, Side, WIDE_AREA};
use crate::{Cause, Forward, Leg, PathMessage};
use selvedge_types::net::{Endpoint, Lane, Outgoing, Protocol};
use selvedge_types::{Bytes, Cx, Duration, PeerId, SiteId, Time};
use selvedge_view::View;

impl Paths {
    /// The ends on one side of the trunk to `site`, without those that NAT makes useless. A way
    /// through a relay is worth it only for the trunk itself, between two peers.
    pub(super) fn pair(&mut self, now: Time, view: &View, site: SiteId, side: Side) -> Pair {
        // A client has reached the far ends by itself while its site was down, and goes on doing so.
        let is_starting = self
            .trunks
            .home
            .is_some_and(|home| self.remotes.starting.spares(now, home, site.0.into()));
        if side == Side::Local && self.me.is_none() && is_starting {
            return Pair::new();
        }
        let mut ends = self.trunks.ends(view, site, side);
        ends.retain(|&mut end| {
            let is_alone = self.directory.hidden(end).is_some_and(|it| !it.is_open_to_site);
            let is_out_of_reach = self.me.is_none() && self.undialable(view, end).is_some();
            Some(end) == self.me || !(is_alone || is_out_of_reach)
        });
        ends
    }

    /// Pings a trunk's end and its spare on one side, if that has not been done lately.
    ///
    /// Within a site a link is quick to open, so a peer pings there only to learn how long the
    /// trunk is. The end alone tells its spare to keep warm too.
    pub(super) fn keep_warm(&mut self, cx: &mut Cx, view: &View, site: SiteId, side: Side) {
        // What a late host measures is mostly its queues.
        let is_late =
            || view.site_members(site).first().is_some_and(|&it| self.remotes.spares(cx, view, it));
        if self.trunks.take_upkeep(cx.now, site, side, is_late) {
            let pair = self.pair(cx.now, view, site, side);
            let is_sender =
                side == Side::Local && self.me.is_some_and(|me| pair.first() != Some(&me));
            let pinged = match is_sender {
                true => usize::from(!self.trunks.is_surely_far(site)),
                // A spare's handshakes can wait until an overload is over.
                false if pair.iter().any(|&end| self.remotes.spares(cx, view, end)) => 1,
                false => pair.len(),
            };
            for (place, &end) in pair.iter().enumerate() {
                if Some(end) != self.me {
                    let (guess, fellow) = match side {
                        Side::Local => (Some(WIDE_AREA), None),
                        // No line lies between, which could excuse the silence of both.
                        Side::Remote if Some(site) == self.trunks.home && self.is_near(site) => {
                            (Some(WIDE_AREA), None)
                        }
                        Side::Remote => {
                            let distance = self.trunks.distance(site).map(|it| it + it / 8);
                            (distance, pair.iter().copied().find(|&other| other != end))
                        }
                    };
                    self.ends.expect(end, guess, fellow);
                    if place < pinged {
                        self.ends.ping(cx, view, end, (side == Side::Local).then_some(site));
                    }
                } else if side == Side::Local {
                    self.keep_warm(cx, view, site, Side::Remote);
                }
            }
        }
    }

    /// Gives a frame to the first fit end on `side`. Where there is none, that hop is left out.
    pub(super) fn cross(
        &mut self,
        cx: &mut Cx,
        view: &View,
        side: Side,
        mut forward: Forward,
        body: Bytes,
    ) {
        let Some((peer, site)) = member_at(view, forward.to) else { return };
        let mut ends = self.pair(cx.now, view, site, side);
        let (leg, nearer) = match side {
            // A client may name a site that it is far from.
            Side::Local => {
                let half = self.trunks.distance(site).map_or(Duration::MAX, |it| it / 2);
                (Leg::ToTrunk, half.max(WIDE_AREA))
            }
            Side::Remote => {
                self.keep_warm(cx, view, site, Side::Local);
                self.keep_warm(cx, view, site, side);
                (Leg::Trunk, Duration::MAX)
            }
        };
        // A client that came through one end has a link to the other as well.
        let is_clients_end = matches!(forward.to, Endpoint::Relayed { .. }) && ends.contains(&peer);
        if is_clients_end {
            ends.sort_unstable_by_key(|&end| end != peer);
        }
        let is_fit =
            |&end: &PeerId| Some(end) == self.me || self.ends.is_fit(cx, view, end, nearer);
        let fit = ends.iter().copied().find(is_fit);
        let end = fit.or_else(|| {
            let likeliest = self.ends.last_heard(&ends)?;
            let far = (side == Side::Local).then(|| self.pair(cx.now, view, site, Side::Remote));
            let next = far.and_then(|far| far.first().copied()).unwrap_or(peer);
            (!self.affords_link(cx, view, next)).then_some(likeliest)
        });
        let end = end.filter(|&it| Some(it) != self.me);
        if side == Side::Remote
            && end.is_some_and(|end| self.ends.is_tcp_only(end))
            && !(body.is_empty() && self.trunks.fits_tcp(cx.now, site, forward.head.len()))
        {
            cx.mark("trunk-has-only-tcp");
            self.trunks.close(cx.now, site);
            if forward.from != self.own && !body.is_empty() {
                cx.send(forward.from, Lane::Control, &PathMessage::TrunkClosed(site));
            }
            return self.deliver(cx, view, Leg::Last, forward, body);
        }
        let end = end.filter(|&end| end != peer || is_clients_end);
        let Some((end, link)) = end.and_then(|end| Some((end, view.endpoint(end)?))) else {
            return match side {
                Side::Local => self.cross(cx, view, Side::Remote, forward, body),
                Side::Remote => self.deliver(cx, view, Leg::Last, forward, body),
            };
        };
        if let (Endpoint::Relayed { via, .. }, true) = (&mut forward.to, is_clients_end) {
            *via = end;
        }
        forward.leg = leg;
        let is_last_word = side == Side::Local
            && matches!(forward.protocol(), Some(Protocol::Answer | Protocol::Health));
        if !body.is_empty() {
            self.gates.on_body(cx.now);
            if side == Side::Remote {
                cx.mark("body-takes-trunk");
            }
        }
        self.ends.on_body(cx.now, end, cx.probe.size_of(&body) as usize);
        let held = Held { sent: cx.now, end, forward: forward.clone(), body: body.clone() };
        // There is no other way to try, and copies would only queue behind it.
        if !self.ends.is_silent(end) {
            self.custody.hold(&self.ends, held);
        }
        cx.out.sends.push(forward.by(cx.sender, link, leg, body));
        self.ends.watch(cx.now, end, self.trunks.distance(site));
        // No answer will show that the end runs. A ping in the same packet wakes it only once.
        if is_last_word && self.ends.is_listened_for(end) && !self.remotes.spares(cx, view, end) {
            self.ends.ping(cx, view, end, None);
        }
    }

    /// Passes a frame from a trunk on to its receiver, round this end's own link if that is cut.
    pub(super) fn land(&mut self, cx: &mut Cx, view: &View, forward: Forward, body: Bytes) {
        let Some((peer, _)) = member_at(view, forward.to) else { return };
        if self.links.owes(cx.now, peer, &forward) && view.is_up(peer) {
            self.detours.on_unanswered(cx, view, peer, false);
        }
        match self.detour(cx.now, view, peer) {
            Some(via) => cx.out.sends.push(forward.by(cx.sender, via, Leg::Aside, body)),
            None => self.deliver(cx, view, Leg::Last, forward, body),
        }
    }

    /// Finds another way for what `end` may have swallowed.
    pub(super) fn pass_over(&mut self, cx: &mut Cx, view: &View, end: PeerId) {
        self.on_relay_lost(cx.now, end);
        let answerers = self.ends.take_answerers(end).into_iter().filter(|&peer| peer != end);
        self.notices.extend(answerers.filter_map(|peer| view.endpoint(peer)).map(Notice::Lost));
        for Held { forward, body, .. } in self.custody.reclaim(&self.ends, end) {
            let inner = forward.innermost();
            if inner.is_repeatable() || cx.bug("trunk-repeats-writes") {
                cx.mark("trunk-sends-again");
                match forward.leg {
                    Leg::ToTrunk => self.cross(cx, view, Side::Local, forward, body),
                    Leg::Trunk => self.cross(cx, view, Side::Remote, forward, body),
                    // The way through a relay is chosen last, for whatever is sent.
                    _ => {
                        let (to, lane) = (forward.to, forward.lane);
                        cx.out.sends.push(Outgoing { to, lane, frame: forward.inner(body) });
                    }
                }
            } else if inner.from == self.own {
                self.notices.push_back(Notice::Lost(inner.to));
            } else if let Endpoint::Peer(to) = inner.to {
                let report = PathMessage::Undelivered { to, cause: Cause::EndStalled };
                cx.send(inner.from, Lane::Data, &report);
            }
        }
    }
}
