//! Who listens at this peer's address, if the view lists other members there too.
//!
//! Links take a caller's word for its address. So a peer with a wrong one would pass for the heir of
//! the member that listens there, and lock it out. Only a new connection shows which of them is right.

use super::Membership;
use crate::presence::Ending;
use crate::requests::ChangeRequest;
use alloc::{format, string::String, vec::Vec};
use selvedge_types::net::SocketAddr;
use selvedge_types::{AddressCheck, Cx, SmolStr, Time};
use selvedge_view::View;

/// Who answered the last check.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Listener {
    #[default]
    Unchecked,
    Itself,
    Another,
    /// As behind NAT, or if the one that listens is paused.
    Nobody,
}

#[derive(Default)]
pub(super) struct OwnAddress {
    listener: Listener,
    /// Never, while a check is under way.
    check_at: Time,
    /// Whether the request to be admitted is being held back.
    pub is_holding: bool,
    /// Why it exits, once a view has shown its stop.
    exit_cause: Option<String>,
}

impl Membership {
    /// Whether this process must not ask to be admitted yet.
    pub(super) fn doubts_address(&self, view: &View) -> bool {
        matches!(self.own_address.listener, Listener::Unchecked | Listener::Another)
            && !self.presence.was_admitted
            && self.sharers(view).next().is_some()
    }

    /// The other members that `view` lists at this peer's address, while this process may keep them out.
    fn sharers<'a>(&'a self, view: &'a View) -> impl Iterator<Item = &'a SmolStr> {
        let identity = &self.presence.identity;
        let member = self.presence.member(view);
        let is_there = member.is_some_and(|it| it.is_up() && it.address == identity.address);
        let matters = is_there || !self.presence.was_admitted;
        let there = view.listed_at(identity.address);
        let staying = there.filter(|&(peer, _)| self.addresses.new_of(peer).is_none());
        staying
            .map(|(_, member)| &member.name)
            .filter(move |&name| matters && *name != identity.name)
    }

    /// Checks until this peer has answered itself. Returns when to again.
    pub(super) fn check_address(&mut self, cx: &mut Cx, view: &View) -> Time {
        if self.own_address.is_holding && !self.doubts_address(view) {
            self.ask_for_needs(cx);
        }
        if self.own_address.listener == Listener::Itself || self.sharers(view).next().is_none() {
            return Time::NEVER;
        }
        if self.own_address.check_at <= cx.now {
            self.own_address.check_at = Time::NEVER;
            let identity = &self.presence.identity;
            let names = Vec::from_iter(self.sharers(view).chain([&identity.name]).cloned());
            let (address, timeout) = (identity.address, self.tuning.duplicate_check);
            cx.out.address_checks.push(AddressCheck { address, names, timeout });
        }
        self.own_address.check_at
    }

    /// Ends a stop that was made to give the address back.
    pub(super) fn exit_for_address(&mut self, cx: &mut Cx) {
        let has_waited = !matches!(self.presence.ending, Ending::Asked(_));
        if let Some(cause) = self.own_address.exit_cause.take_if(|_| has_waited) {
            self.halt(cx, cause);
        }
    }

    /// Takes the name of the peer that has answered an [`AddressCheck`], if any has.
    pub fn on_address_checked(&mut self, cx: &mut Cx, address: SocketAddr, found: Option<SmolStr>) {
        let identity = &self.presence.identity;
        if self.is_halted || address != identity.address {
            return;
        }
        let listener = match &found {
            None => Listener::Nobody,
            Some(name) if *name == identity.name => Listener::Itself,
            Some(_) => Listener::Another,
        };
        self.own_address.listener = listener;
        self.own_address.check_at = cx.now + self.tuning.repeat;
        self.work_at = Time(0);
        let is_sharer = |name: &SmolStr| {
            self.view.as_ref().is_some_and(|view| self.sharers(view).any(|it| it == name))
        };
        let Some(other) = found.filter(is_sharer) else { return };
        let name = &identity.name;
        let cause = format!(
            "the peer {other} answers at {address}, so {name} needs another address or port"
        );
        if self.presence.was_admitted {
            // Its links have kept the other out, so too few may be left to find it dead.
            self.own_address.exit_cause = Some(cause);
            return self.stop(cx);
        }
        self.drop_own(|request| matches!(request, ChangeRequest::Admit { .. }));
        self.own_address.is_holding = true;
        self.on_address_taken(cx, cause);
    }
}
