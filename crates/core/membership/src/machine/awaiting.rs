//! A holder's word on the folders that its slots wait for, by which a proposer judges empty starts.

use super::Membership;
use crate::wire::MembershipMessage as Message;
use alloc::{collections::BTreeSet, vec::Vec};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Cx, Incarnation, PeerId, Time};

#[derive(Default)]
pub(super) struct Awaiting {
    askers: BTreeSet<SocketAddr>,
    peers: Vec<PeerId>,
    /// Whether it has yet to take up its slots, and so can't say.
    is_unknown: bool,
}

impl Membership {
    /// Whether a proposer waits for [`Membership::set_awaited`], which the next flush tells it.
    pub fn is_asked_whom_it_awaits(&self) -> bool {
        !self.awaiting.askers.is_empty()
    }

    /// Takes the holders of the slots that this process can't answer for, if it knows them yet.
    pub fn set_awaited(&mut self, peers: Option<Vec<PeerId>>) {
        (self.awaiting.is_unknown, self.awaiting.peers) =
            (peers.is_none(), peers.unwrap_or_default());
    }

    /// Whether this is an empty start that views leave out.
    pub fn is_held_back(&self) -> bool {
        let member = self.view.as_ref().and_then(|view| self.presence.member(view));
        !self.presence.was_admitted
            && !self.view_log.lineage.has_data
            && member.is_some_and(|it| it.awaits_folder())
    }

    pub(super) fn on_ask_whom_it_awaits(&mut self, from: SocketAddr) {
        self.awaiting.askers.insert(from);
    }

    pub(super) fn say_whom_it_awaits(&mut self, cx: &mut Cx) {
        let (Awaiting { askers, peers, is_unknown }, process) =
            (&mut self.awaiting, self.presence.incarnation);
        for to in core::mem::take(askers).into_iter().filter(|_| !*is_unknown) {
            Message::Awaits { process, peers: peers.clone() }.send(cx, to);
        }
    }

    pub(super) fn on_awaits(&mut self, now: Time, process: Incarnation, peers: Vec<PeerId>) {
        if self.doubts.on_answer(process, peers) {
            self.pending.reconsider(now);
        }
    }
}
