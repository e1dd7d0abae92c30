//! Gives the core's [`Claimant`] what links show of those who claim addresses.

use super::link::{Link, Phase};
use super::{Links, endpoint_of};
use crate::wake::Key;
use crate::wire::{Hello, Signal, Who};
use selvedge_types::net::{Endpoint, SocketAddr, subscriber};
use selvedge_view::{Claim, Claimant, View};
use std::sync::Arc;

impl Links {
    /// Has this peer's new links say this for its address.
    pub fn set_claim(&mut self, claim: Claim) {
        self.hello.claim = claim;
    }

    /// Says who has which address, while this peer has a majority. That ends the links which copies of
    /// those processes have opened meanwhile.
    pub fn reserve(&mut self, current: Option<Arc<View>>) {
        self.current = current;
        let accepted = self.links.iter().filter(|(_, it)| !it.dialled && it.phase == Phase::InUse);
        let unfounded = accepted.filter_map(|(key, link)| {
            let claimant = link.claimant().filter(|it| !it.claim.was_admitted && !it.is_there())?;
            Some((key, claimant.objection(self.current.as_deref(), false)?))
        });
        for (key, cause) in Vec::from_iter(unfounded) {
            self.turn_away(key, &cause, &Signal::AddressTaken(cause.clone()));
        }
    }

    /// Why the peer whose `hello` has come on this link may not have its address.
    pub(super) fn objection(&self, key: Key, hello: &Hello) -> Option<String> {
        let Who::Peer { ref name, address } = hello.who else { return None };
        let claimant = Claimant {
            name,
            address,
            claim: hello.claim,
            has_answered: self.has_answered(key, hello),
            comes_from_there: self.links[key].comes_from(address),
        };
        let holder = self.link_to(endpoint_of(hello)).and_then(Link::claimant);
        let is_held = holder.is_some_and(|it| it.claim.has_address && it.is_there());
        claimant.objection(self.current.as_deref(), is_held)
    }

    /// Whether the process of `hello` has answered this link's dial, or that of the link in use.
    pub(super) fn has_answered(&self, key: Key, hello: &Hello) -> bool {
        let known = self.link_to(endpoint_of(hello)).and_then(|link| link.remote.as_ref());
        self.links[key].dialled
            || known.is_some_and(|it| it.instance == hello.instance && it.has_answered)
    }

    fn link_to(&self, endpoint: Endpoint) -> Option<&Link> {
        self.links.get(*self.routes.get(&endpoint)?).map(|link| &**link)
    }
}

impl Link {
    fn claimant(&self) -> Option<Claimant<'_>> {
        let remote = self.remote.as_ref()?;
        let Endpoint::Peer(address) = remote.claimed else { return None };
        Some(Claimant {
            name: remote.name.as_ref()?,
            address,
            claim: remote.claim,
            has_answered: remote.has_answered,
            comes_from_there: self.comes_from(address),
        })
    }

    /// All of loopback is one machine's, whichever of its addresses a link comes from.
    fn comes_from(&self, address: SocketAddr) -> bool {
        address.ip().is_loopback() || self.source == Some(subscriber(address.ip()))
    }
}
