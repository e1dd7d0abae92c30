//! Keeps a peer's new links within [their budget](crate::dials).

use super::{Notice, Paths};
use alloc::sync::Arc;
use selvedge_types::Cx;
use selvedge_types::net::{LATE, Protocol};
use selvedge_view::View;

impl Paths {
    /// Holds back the frames from index `first` on that would open a link, until it is that link's turn.
    pub(super) fn space_dials(&mut self, cx: &mut Cx, first: usize) {
        let is_large = |view: &&Arc<View>| view.roster_len() > cx.probe.scale.patient;
        let Some(view) = self.me.and(self.view.as_ref()).filter(is_large).cloned() else { return };
        let (now, delays) = (cx.now, &self.detours.delays);
        // A site that comes back makes its hosts late before any frame can show that.
        let is_starting = self.trunks.home.is_some_and(|home| self.slow_start.covers(now, home));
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
            // Failure detection and views keep their own links.
            let is_control = send.frame.open().is_ok_and(|it| {
                matches!(it.protocol, Protocol::Detector | Protocol::Membership | Protocol::Follow)
            });
            let is_free = is_open || is_control || self.dials.has_begun(now, peer);
            if is_free || !(is_starting || delays.covers(now, &view, peer)) {
                cx.out.sends.extend(self.dials.release(now, peer).into_iter().chain([send]));
            } else if self.dials.hold(now, peer, send) {
                cx.out.sends.extend(self.dials.release(now, peer));
            }
        }
        if let Some(peer) =
            self.dials.take_turn(now, |it| delays.with(now, &view, it).max(LATE / 4))
        {
            cx.mark("dial-takes-its-turn");
            cx.out.sends.extend(self.dials.release(now, peer));
        }
        while let Some(peer) = self.dials.pop_overdue(now) {
            self.notices.extend(view.endpoint(peer).map(Notice::Lost));
        }
    }
}
