//! Small frames that leave the trunks for datagrams.

use super::sending::member_at;
use super::{Delivery, Notice, Paths};
use crate::datagram::{Keyring, ROOM};
use crate::{Cause, Forward, Leg, PathMessage};
use alloc::sync::Arc;
use selvedge_types::net::{Access, Endpoint, Frame, Lane, Manner};
use selvedge_types::{Cx, Duration, PeerId};
use selvedge_view::View;

/// The largest head that fits a datagram, with a [`Forward`] around it.
const LARGEST_HEAD: usize = ROOM - 128;
/// Under overload all answers are late, and the trunks would only add to it.
const STRAINED_SLACK: Duration = Duration::from_secs(2);

impl Paths {
    /// Lets this peer use datagrams, once a view lists the keyring's card.
    pub fn set_keyring(&mut self, keyring: Arc<dyn Keyring>) {
        self.datagrams.keyring = Some(keyring);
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
                Manner::Asks => self.datagrams.on_large_exchange(cx.now, peer),
                _ => self.datagrams.on_large_answer(cx.now, peer, frame.size()),
            }
            return false;
        }
        lane == Lane::Data
            && frame.body.is_empty()
            && self.datagrams.takes(cx.now, view, peer, envelope.manner)
    }

    /// Sends a frame that [`Paths::goes_direct`]. No copy is kept, so it can't take a second way.
    pub(super) fn send_direct(&mut self, cx: &mut Cx, view: &View, forward: Forward) {
        let Some((peer, site)) = member_at(view, forward.to) else { return };
        let inner = forward.inner(Default::default());
        let asks = inner.open().is_ok_and(|envelope| envelope.manner == Manner::Asks);
        let round_trip = asks.then(|| self.trunks.distance(site).unwrap_or_default());
        let is_lossless = self.shortcuts.is_lossless(cx.now, site);
        cx.mark("datagram-sent");
        if let Some(send) = self.last_hop(cx, view, Leg::Last, forward, inner.body) {
            self.datagrams.push(cx, view, peer, send, round_trip, is_lossless);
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
            && let Some((peer, site)) = self.view.as_ref().and_then(|view| member_at(view, origin))
            && Some(site) != self.trunks.home
        {
            if manner == Manner::Asks {
                self.datagrams.on_asked_by_link(cx.now, peer);
            } else if frame.head.len() > LARGEST_HEAD {
                self.datagrams.on_large_exchange(cx.now, peer);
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
        let received = self.datagrams.open(cx, view, bytes)?;
        (self.is_last_a_datagram, self.is_last_link_lossless) = (true, received.is_lossless);
        if received.is_lossless {
            self.shortcuts.on_lossless(cx.now, received.site);
        }
        let is_overloaded = |frame: &Frame| frame.open().is_ok_and(|it| it.sender.is_overloaded());
        if received.frames.first().is_some_and(is_overloaded) {
            self.detours.on_overload(cx.now);
        }
        let (from, access, unsent) = (view.endpoint(received.from)?, Access::Peer, received.unsent);
        Some(received.frames.into_iter().map(move |frame| Delivery { from, access, unsent, frame }))
    }

    /// Seals the datagrams of a batch of inputs.
    pub fn flush(&mut self, cx: &mut Cx) {
        if let Some(view) = &self.view {
            self.datagrams.flush(cx, view);
        }
    }

    /// Tells the callers of each peer that datagrams no longer reach. Their next are new attempts.
    pub(super) fn tick_datagrams(&mut self, cx: &mut Cx, view: &View, timeout_slack: Duration) {
        let slack = timeout_slack + STRAINED_SLACK * self.is_strained(cx).into();
        while let Some(peer) = self.datagrams.poll_silent(cx.now, slack) {
            cx.mark("datagrams-unanswered");
            let Some(Endpoint::Peer(to)) = view.endpoint(peer) else { continue };
            self.notices.push_back(Notice::Lost(Endpoint::Peer(to)));
            for sender in self.custody.take_senders(cx.now, peer) {
                cx.send(
                    sender,
                    Lane::Data,
                    &PathMessage::Undelivered { to, cause: Cause::EndStalled },
                );
            }
        }
    }
}
