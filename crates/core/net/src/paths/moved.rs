//! Reaching members at new addresses while no view can be decided.
//!
//! Chunks can be read meanwhile, and an operator must be able to ask what is wrong and to declare
//! a loss. Only requests are redirected, since an answer goes to where its request came from.
//! Relays, trunks and detours take a member to be at its new address, for frames of any kind.

use super::Paths;
use crate::PathMessage;
use alloc::{collections::BTreeMap, sync::Arc, vec::Vec};
use selvedge_types::net::{Endpoint, Lane, Protocol, SocketAddr};
use selvedge_types::{Cx, Duration, PeerId, Time};
use selvedge_view::View;

/// For how long a list is believed. A client that has work is given a new one far sooner.
const LIFETIME: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub(super) struct Moved {
    addresses: BTreeMap<PeerId, SocketAddr>,
    until: Time,
    /// The view as it was decided.
    listed: Option<Arc<View>>,
}

impl Moved {
    /// Returns whether `view` is new.
    pub fn on_view(&mut self, view: &Arc<View>) -> bool {
        if self.listed.as_ref().is_some_and(|old| Arc::ptr_eq(old, view)) {
            return false;
        }
        if let Some(old) = self.listed.replace(view.clone()) {
            self.addresses.retain(|&peer, _| old.endpoint(peer) == view.endpoint(peer));
        }
        true
    }

    pub fn has(&self, peer: PeerId) -> bool {
        self.addresses.contains_key(&peer)
    }

    /// The view with the new addresses. None is taken from a member that may still have it.
    pub fn view(&self) -> Option<Arc<View>> {
        let listed = self.listed.as_ref()?;
        if self.addresses.is_empty() {
            return Some(listed.clone());
        }
        let is_free = |at| listed.peer_at(Endpoint::Peer(at)).is_none_or(|peer| self.has(peer));
        let moved = self.addresses.iter().map(|(&peer, &address)| (peer, address));
        Some(Arc::new(listed.with_addresses(moved.filter(|&(_, address)| is_free(address)))))
    }

    /// The view that knows `to`. A second copy of a peer must not cost the first its relays.
    pub fn view_for<'a>(&'a self, view: &'a Arc<View>, to: Endpoint) -> &'a Arc<View> {
        let is_former = !self.addresses.is_empty() && view.peer_at(to).is_none();
        self.listed.as_ref().filter(|_| is_former).unwrap_or(view)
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
    pub fn set_moved(&mut self, cx: &Cx, all: impl IntoIterator<Item = (PeerId, SocketAddr)>) {
        let old = core::mem::replace(&mut self.moved.addresses, all.into_iter().collect());
        self.moved.until = cx.now + LIFETIME;
        if old != self.moved.addresses {
            self.locate_members(cx);
        }
    }

    /// Gives the requests from index `first` on the new addresses of their receivers.
    pub fn redirect(&mut self, cx: &mut Cx, first: usize) {
        if cx.now >= self.moved.until {
            self.set_moved(cx, []);
        }
        let Some((addresses, view)) = self.moved.current(cx.now).zip(self.moved.listed.as_ref())
        else {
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
        peer.and_then(|(&peer, _)| self.moved.listed.as_ref()?.endpoint(peer)).unwrap_or(from)
    }
}
