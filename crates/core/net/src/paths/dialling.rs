//! Keeps new links within [their budget](crate::remote::Dials).

use super::way::keeps_own_link;
use super::{Notice, Paths};
use crate::message::is_write;
use selvedge_types::net::Protocol;
use selvedge_types::{Cx, PeerId};
use selvedge_view::View;

impl Paths {
    /// Whether a frame that has another way may take the link to `peer`. Such a link helps where a
    /// trunk's end has failed. Where hosts are late, or a site is silent, all ends seem to have.
    pub(super) fn affords_link(&mut self, cx: &mut Cx, view: &View, peer: PeerId) -> bool {
        let affords = !self.remotes.is_large
            || self.links.is_open(cx.now, peer)
            || !self.is_silent(cx.now, view, peer)
                && (!self.remotes.spares(cx, view, peer)
                    || self.dials.take_spare_turn(
                        cx.now,
                        peer,
                        self.remotes.delay(cx.now, view, peer),
                    ));
        if !affords {
            cx.mark("dial-is-over-budget");
        }
        affords
    }

    /// Holds back the frames from index `first` on that would open a link, until it is that link's turn.
    pub(super) fn space_dials(&mut self, cx: &mut Cx, first: usize) {
        let (now, remotes, is_peer) = (cx.now, &self.remotes, self.me.is_some());
        let is_spacing = is_peer && remotes.is_large || !self.dials.is_empty();
        let Some(view) = self.view.as_ref().filter(|_| is_spacing).cloned() else { return };
        for send in cx.out.sends.split_off(first) {
            let Some(peer) = view.peer_at(send.to) else {
                cx.out.sends.push(send);
                continue;
            };
            let is_open = self.links.is_open(now, peer);
            if is_open && !self.dials.holds(peer) {
                cx.out.sends.push(send);
                continue;
            }
            let protocol = send.frame.open().map_or(Protocol::Path, |it| it.protocol);
            let is_control = keeps_own_link(protocol);
            // A write needs the very holders that it names, where a read can turn to another.
            let is_free =
                is_open || is_control || is_write(&send.frame) || self.dials.has_begun(now, peer);
            let waits =
                is_peer && remotes.is_late(now, &view, peer) && !self.is_silent(now, &view, peer);
            if is_free || !waits {
                cx.out.sends.extend(self.dials.release(now, peer).into_iter().chain([send]));
            } else if self.dials.hold(now, peer, send) {
                cx.out.sends.extend(self.dials.release(now, peer));
            }
        }
        let delay = |peer| remotes.delay(now, &view, peer);
        if let Some(peer) = self.dials.take_turn(now, delay) {
            cx.mark("dial-takes-its-turn");
            cx.out.sends.extend(self.dials.release(now, peer));
        }
        while let Some(peer) = self.dials.pop_overdue(now) {
            self.notices.extend(view.endpoint(peer).map(Notice::Lost));
        }
    }
}
