//! Reaching members at new addresses while no view can be decided.
//!
//! Chunks can be read meanwhile, and an operator must be able to ask what is wrong and to declare
//! a loss. Only requests are redirected, since an answer goes to where its request came from.

use super::Paths;
use crate::PathMessage;
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::net::{Endpoint, Lane, Protocol, SocketAddr};
use selvedge_types::{Cx, Duration, PeerId, Time};
use selvedge_view::View;

/// For how long a list is believed. A client that has work is given a new one far sooner.
const LIFETIME: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub(super) struct Moved {
    addresses: BTreeMap<PeerId, SocketAddr>,
    until: Time,
}

impl Moved {
    pub fn on_view(&mut self, old: &View, view: &View) {
        self.addresses.retain(|&peer, _| old.endpoint(peer) == view.endpoint(peer));
    }

    fn current(&self, now: Time) -> Option<&BTreeMap<PeerId, SocketAddr>> {
        (now < self.until && !self.addresses.is_empty()).then_some(&self.addresses)
    }

    pub fn send(&self, cx: &mut Cx, to: Endpoint) {
        if let Some(addresses) = self.current(cx.now) {
            let all: Vec<_> = addresses.iter().map(|(&peer, &address)| (peer, address)).collect();
            cx.send(to, Lane::Control, &PathMessage::Moved(all));
        }
    }
}

impl Paths {
    /// Replaces the list of members that are not where the view says.
    pub fn set_moved(&mut self, now: Time, all: impl IntoIterator<Item = (PeerId, SocketAddr)>) {
        self.moved = Moved { addresses: all.into_iter().collect(), until: now + LIFETIME };
    }

    /// Gives the requests from index `first` on the new addresses of their receivers.
    pub fn redirect(&self, cx: &mut Cx, first: usize) {
        let Some((addresses, view)) = self.moved.current(cx.now).zip(self.view.as_ref()) else {
            return;
        };
        let is_client = matches!(self.own, Endpoint::Client(_));
        for send in &mut cx.out.sends[first..] {
            let protocol = send.frame.open().map(|envelope| envelope.protocol);
            if (protocol == Ok(Protocol::Request) || is_client && protocol == Ok(Protocol::Follow))
                && let Some(&address) = view.peer_at(send.to).and_then(|peer| addresses.get(&peer))
            {
                send.to = Endpoint::Peer(address);
            }
        }
    }

    /// The address that the view lists for the member whose answer has come `from` there.
    pub fn as_listed(&self, now: Time, from: Endpoint) -> Endpoint {
        let mut moved = self.moved.current(now).into_iter().flatten();
        let peer = moved.find(|&(_, &address)| Endpoint::Peer(address) == from);
        peer.and_then(|(&peer, _)| self.view.as_ref()?.endpoint(peer)).unwrap_or(from)
    }
}
