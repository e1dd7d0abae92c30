//! Addresses that change, and addresses that another member has.

use super::Membership;
use crate::requests::ChangeRequest;
use crate::{Foothold, Sighting};
use alloc::{format, string::String, vec::Vec};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Cx, Duration, PeerId, Time};
use selvedge_view::{Claim, MemberRequest};

/// A member that has left an address is marked down well within this time.
const TAKEN_FOR: Duration = Duration::from_secs(15);

impl Membership {
    /// This process is at `address` from now on. One that is admitted stays the listed one, with its
    /// vote, since it has left no folder behind.
    pub fn set_address(&mut self, cx: &mut Cx, address: SocketAddr) {
        let old = core::mem::replace(&mut self.presence.identity.address, address);
        cx.info(format!("this peer's address has changed from {old} to {address}"));
        self.own_address = Default::default();
        self.on_moved(cx);
    }

    /// Takes a change of its [`crate::Identity::foothold`].
    pub fn set_foothold(&mut self, cx: &mut Cx, foothold: Foothold) {
        self.presence.identity.foothold = foothold;
        self.on_moved(cx);
    }

    /// What this process says for its address on new links.
    pub fn claim(&self) -> Claim {
        self.presence.claim(self.view.as_deref(), &self.view_log)
    }

    fn on_moved(&mut self, cx: &mut Cx) {
        self.drop_own(|request| match request {
            ChangeRequest::Member { member_request, .. } => {
                matches!(member_request, MemberRequest::Address(_) | MemberRequest::Anchor(_))
            }
            request => matches!(request, ChangeRequest::Admit { .. }),
        });
        self.forget_vouchers();
        self.proposer_client.forgive();
        self.ask_for_needs(cx);
        self.work_at = Time(0);
    }

    /// The seeds' names stand for these addresses now.
    pub fn set_seeds(&mut self, cx: &mut Cx, seeds: Vec<SocketAddr>) {
        self.presence.identity.seeds = seeds;
        if self.view_log.is_open() {
            self.begin_greeting(cx);
            self.work_at = Time(0);
        }
    }

    /// The members that are known to be at another address than the view lists.
    pub fn moved(&self) -> impl Iterator<Item = (PeerId, SocketAddr)> {
        self.addresses.moved()
    }

    /// A member would not open a link, since another process has this peer's address.
    pub fn on_address_taken(&mut self, cx: &mut Cx, cause: String) {
        let span = self.address_taken.filter(|&(_, last)| cx.now - last < TAKEN_FOR);
        let since = span.map_or(cx.now, |(since, _)| since);
        self.address_taken = Some((since, cx.now));
        if cx.now - since >= TAKEN_FOR && !self.presence.was_admitted && !self.is_halted {
            self.halt(cx, cause);
        }
    }

    pub(super) fn on_addresses(&mut self, cx: &mut Cx, sightings: &[Sighting]) {
        if self.view.as_ref().is_some_and(|view| self.addresses.merge(cx.now, view, sightings)) {
            self.pending.reconsider(cx.now);
        }
    }
}
