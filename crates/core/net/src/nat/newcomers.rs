//! Processes that have called, and that no view lists yet.
//!
//! A newcomer can't dial a member behind NAT. If the peer that it called goes, and was the last that
//! it could dial, it gets in only if those members dial it. So they are told of it at its first frame.

use super::Directory;
use crate::PathMessage;
use crate::links::Links;
use alloc::collections::BTreeMap;
use selvedge_types::net::{Endpoint, Lane, SocketAddr};
use selvedge_types::{Cx, Duration, Time};
use selvedge_view::View;

/// How many members behind NAT are told of each.
const TOLD: usize = 3;
/// They dial it this often until a view lists it, which mostly comes before the first dial.
const DIAL_INTERVAL: Duration = Duration::from_secs(2);
/// They give up this long after they were last told, and are told again at this interval.
const DIALLED_FOR: Duration = Duration::from_secs(60);
const TELL_INTERVAL: Duration = Duration::from_secs(10);
const MOST: usize = 256;

#[derive(Clone, Default)]
pub struct Newcomers {
    /// When this peer last told others of each.
    told: BTreeMap<SocketAddr, Time>,
    /// Until when it dials each that it was told of.
    dialled: BTreeMap<SocketAddr, Time>,
    dial_at: Time,
}

impl Newcomers {
    /// A frame has come on a link from `address`, where `view` has no member.
    pub fn introduce(
        &mut self,
        cx: &mut Cx,
        view: &View,
        links: &Links,
        directory: &Directory,
        address: SocketAddr,
    ) {
        self.told.retain(|_, at| cx.now - *at < TELL_INTERVAL);
        if self.told.len() >= MOST || self.told.contains_key(&address) {
            return;
        }
        self.told.insert(address, cx.now);
        let hidden = links.draw_open(cx, TOLD, |peer| directory.hidden(peer).is_some());
        for to in hidden.into_iter().filter_map(|peer| view.endpoint(peer)) {
            directory.send_digest_with(cx, to, PathMessage::newcomer_body(address));
        }
    }

    pub fn on_introduced(&mut self, now: Time, address: SocketAddr) {
        if self.dialled.is_empty() {
            self.dial_at = now + DIAL_INTERVAL;
        }
        if self.dialled.len() < MOST || self.dialled.contains_key(&address) {
            self.dialled.insert(address, now + DIALLED_FOR);
        }
    }

    pub fn dial(&mut self, cx: &mut Cx, view: &View) {
        self.dial_at = cx.now + DIAL_INTERVAL;
        self.dialled.retain(|&address, until| {
            cx.now < *until && view.peer_at(Endpoint::Peer(address)).is_none()
        });
        for &address in self.dialled.keys() {
            cx.mark("newcomer-dialled");
            cx.send(Endpoint::Peer(address), Lane::Control, &PathMessage::Probe);
        }
    }

    pub fn deadline(&self) -> Time {
        if self.dialled.is_empty() { Time::NEVER } else { self.dial_at }
    }
}
