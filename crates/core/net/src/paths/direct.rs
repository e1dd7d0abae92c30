//! Small frames that leave the trunks for datagrams.

use super::sending::member_at;
use super::{Delivery, Notice, Paths};
use crate::datagram::channel::{BUSY_SLACK, Terms};
use crate::datagram::{Hearing, Keyring, ROOM};
use crate::{Cause, Forward, Leg, PathMessage};
use alloc::sync::Arc;
use selvedge_types::net::{Access, Endpoint, Frame, Lane, Manner};
use selvedge_types::{Cx, Duration, PeerId};
use selvedge_view::View;

/// The largest head that fits a datagram, with a [`Forward`] around it.
const LARGEST_HEAD: usize = ROOM - 128;

impl Paths {
    /// Lets this peer use datagrams, once a view lists the keyring's card.
    pub fn set_keyring(&mut self, keyring: Arc<dyn Keyring>) {
        self.datagrams.members.keyring = Some(keyring);
    }

    /// Whether a frame that would cross a trunk to `peer` goes as a datagram instead.
    pub(super) fn goes_direct(
        &mut self,
        cx: &Cx,
        view: &View,
        peer: PeerId,
        lane: Lane,
        frame: &Frame,
    ) -> bool {
        let Ok(envelope) = frame.open() else { return false };
        let is_hidden = |peer| self.directory.hidden(peer).is_some();
        if envelope.manner == Manner::Ordered || self.me.is_none_or(is_hidden) || is_hidden(peer) {
            return false;
        }
        if frame.head.len() > LARGEST_HEAD {
            match envelope.manner {
                Manner::Asks => self.following.on_large_exchange(cx.now, peer),
                _ => self.following.on_large_answer(cx.now, peer, frame.size()),
            }
            return false;
        }
        lane == Lane::Data
            && frame.body.is_empty()
            && !self.following.keeps_to_trunk(cx.now, peer, envelope.manner)
            && self.datagrams.reaches(cx.now, view, peer)
    }

    /// Sends a frame that [`Paths::goes_direct`]. No copy is kept, so it can't take a second way.
    pub(super) fn send_direct(&mut self, cx: &mut Cx, view: &View, forward: Forward) {
        let Some((peer, site)) = member_at(view, forward.to) else { return };
        let inner = forward.inner(Default::default());
        let asks = inner.open().is_ok_and(|envelope| envelope.manner == Manner::Asks);
        let round_trip = asks.then(|| self.trunks.distance(site).unwrap_or_default());
        let terms = Terms { round_trip, is_doubled: !self.shortcuts.is_lossless(cx.now, site) };
        cx.mark("datagram-sent");
        if let Some(send) = self.last_hop(cx, view, Leg::Last, forward, inner.body) {
            self.datagrams.push(cx, view, peer, send, terms);
        }
    }

    /// Whether this trunk's end passes a client's frame on as a datagram.
    pub(super) fn carries_direct(
        &mut self,
        cx: &Cx,
        view: &View,
        forward: &Forward,
        frame: &Frame,
    ) -> bool {
        let Some((peer, site)) = member_at(view, forward.to) else { return false };
        matches!(forward.from, Endpoint::Relayed { .. })
            && view.is_up(peer)
            && self.trunks.distance(site).is_some()
            && !self.links.is_bypassed(cx.now, peer)
            && self.goes_direct(cx, view, peer, forward.lane, &forward.inner(frame.body.clone()))
    }

    /// Notes a frame from `origin` that has come by a link, which later ones may have to follow.
    pub fn on_linked(&mut self, cx: &Cx, origin: Endpoint, frame: &Frame) {
        let manner = frame.open().map_or(Manner::Ordered, |envelope| envelope.manner);
        if manner != Manner::Ordered
            && !self.is_last_a_datagram
            && self.datagrams.members.is_party()
            && let Some((peer, site)) = self.view.as_ref().and_then(|view| member_at(view, origin))
            && Some(site) != self.trunks.home
        {
            if manner == Manner::Asks {
                self.following.on_asked_by_link(cx.now, peer);
            } else if frame.head.len() > LARGEST_HEAD {
                self.following.on_large_exchange(cx.now, peer);
            }
        }
    }

    /// Takes a datagram. Gives its frames, if it is a member's and has not come before.
    pub fn on_datagram(
        &mut self,
        cx: &mut Cx,
        bytes: &[u8],
    ) -> Option<impl Iterator<Item = Delivery> + use<>> {
        let view = self.view.as_ref()?;
        let (peer, taken) = self.datagrams.open(cx, view, bytes)?;
        let (from, site) = (view.endpoint(peer)?, view.member(peer)?.site);
        self.is_last_a_datagram = true;
        self.is_last_link_lossless = taken.hearing == Hearing::Lossless;
        match taken.hearing {
            Hearing::Lossless => self.shortcuts.on_lossless(cx.now, site),
            Hearing::Lossy => self.shortcuts.on_lossy(site),
            Hearing::Unknown => {}
        }
        if taken.needs_retry {
            self.report_loss(cx, peer, from);
        }
        let is_overloaded = |frame: &Frame| frame.open().is_ok_and(|it| it.sender.is_overloaded());
        if taken.frames.first().is_some_and(is_overloaded) {
            self.detours.on_overload(cx.now);
        }
        let (access, unsent) = (Access::Peer, self.following.unsent(cx.now, peer));
        Some(taken.frames.into_iter().map(move |frame| Delivery { from, access, unsent, frame }))
    }

    /// Seals the datagrams of a batch of inputs.
    pub fn flush(&mut self, cx: &mut Cx) {
        self.datagrams.flush(cx);
    }

    pub(super) fn tick_datagrams(&mut self, cx: &mut Cx, view: &View, timeout_slack: Duration) {
        let slack = timeout_slack + BUSY_SLACK * self.is_strained(cx).into();
        while let Some(peer) = self.datagrams.poll_silent(cx.now, view, slack) {
            view.endpoint(peer).into_iter().for_each(|to| self.report_loss(cx, peer, to));
        }
    }

    /// Tells the callers of `peer` that a datagram may be lost. Their next are new attempts.
    fn report_loss(&mut self, cx: &mut Cx, peer: PeerId, at: Endpoint) {
        cx.mark("datagrams-unanswered");
        let Endpoint::Peer(to) = at else { return };
        self.notices.push_back(Notice::Lost(at));
        for sender in self.custody.take_senders(cx.now, peer) {
            cx.send(sender, Lane::Data, &PathMessage::Undelivered { to, cause: Cause::EndStalled });
        }
    }
}
