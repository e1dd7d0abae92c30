//! The hosts that are shut out for good.
//!
//! Revoking gives up no data. The host's peers are down, out and leaving from that view on, so the
//! slots treat them as any peers that have died.

use super::draft::{Applied, Draft, require};
use super::roster_edits::go_down;
use super::{Body, View};
use crate::member::{host_of_name, is_scenario};
use crate::{Cause, CopyReports, Member, Need};
use alloc::{format, string::String, sync::Arc, vec::Vec};
use selvedge_types::operation::Assurance;
use selvedge_types::{PeerId, SmolStr};

/// Every later view has their names.
const MAX_REVOKED: usize = 1 << 14;

impl Body {
    pub(super) fn is_revoked(&self, name: &str) -> bool {
        // A scenario's peer is revoked by its own name.
        let member = || self.find(name).ok().and_then(|peer| self.members.get(peer.0));
        self.revoked.contains(host_of_name(name))
            || self.revoked.contains(name) && member().is_some_and(Member::is_revoked)
    }
}

impl View {
    /// Whether the host of the peer with this name is revoked. The peer need not be a member.
    pub fn is_revoked(&self, name: &str) -> bool {
        self.body.is_revoked(name)
    }

    /// How many hosts are revoked. Within one history it never falls.
    pub fn revocations(&self) -> u64 {
        self.body.revoked.len() as u64
    }

    /// The members of the roster that are on `host`.
    pub fn peers_on(&self, host: &str) -> Vec<PeerId> {
        let is_scenario = is_scenario(self.body.members.iter());
        let is_on = |it: &Member| it.host() == host || is_scenario && it.name == host;
        self.members().filter(|it| is_on(it.1)).map(|it| it.0).collect()
    }

    /// Says why `host` may have the only copy of something, if it may.
    pub fn check_spare(&self, host: &str, reports: &CopyReports) -> Result<(), String> {
        let has_run = |peer| self.member(peer).is_some_and(|it| it.incarnation.is_some());
        let mut peers = self.peers_on(host);
        peers.retain(|&peer| has_run(peer) && !self.is_given_up(peer));
        let owes = peers.iter().find_map(|&peer| self.member(peer)?.owes);
        let need = owes
            .map(|_| Need::Owed)
            .or_else(|| peers.first().and_then(|_| self.need_of_slots(reports, &peers)));
        let why = match need {
            // Only the removal waits for that. Until then the host counts as a lost holder.
            None | Some(Need::Unchecked) => return Ok(()),
            Some(Need::Owed) => "what it had when it was declared lost".into(),
            Some(Need::LostChunks(slot)) => format!("chunks that slot {slot} has lost"),
            Some(Need::FewCopies(slot)) => {
                let holders = self.slot(slot).holders.into_iter();
                let names = holders.filter_map(|it| Some(self.member(it)?.name.as_str()));
                format!(
                    "something in slot {slot}, whose holders are {}: no two on other hosts are \
                     known to have all of it",
                    Vec::from_iter(names).join(", ")
                )
            }
        };
        Err(format!(
            "{host} may have the only copy of {why}. Wait for repair, bring the other holders \
             back, or drain the host's peers first"
        ))
    }

    /// Whether `host` is revoked. An error says why it can't be.
    pub(super) fn has_revoked(&self, host: &str, assurance: Assurance) -> Result<bool, String> {
        if self.body.revoked.contains(host) {
            return Ok(true);
        }
        let is_plain = |c: u8| c.is_ascii_alphanumeric() || b"-_.".contains(&c);
        if !(1..=64).contains(&host.len()) || !host.bytes().all(is_plain) {
            return Err("a host's name is 1 to 64 letters, digits, '-', '_' or '.'".into());
        }
        if self.body.revoked.len() >= MAX_REVOKED {
            return Err(format!("{MAX_REVOKED} hosts are revoked already: rotate the key instead"));
        }
        let peers = self.peers_on(host);
        if peers.is_empty() {
            return match self.find(host).and_then(|peer| self.member(peer)) {
                Some(it) => Err(format!("{host} is a peer, and its host is {}", it.host())),
                None => Ok(false),
            };
        }
        let vouched = |seen| self.check_spare(host, &CopyReports { seen, ..Default::default() });
        match assurance {
            // No word of the holders could make up for what the view itself shows.
            Assurance::Wanted => vouched(self.version())?,
            Assurance::Given(seen) => vouched(seen)?,
            Assurance::Waived => {}
        }
        // Its peers count in the roster until they are removed, which takes views.
        let others = self.up_count() - peers.iter().filter(|&&peer| self.is_up(peer)).count();
        if others * 2 <= self.roster_len() {
            return Err(format!(
                "without {host}, only {others} of {} peers would be up, which is no majority: \
                 start or add others, or remove the host's peers one at a time",
                self.roster_len()
            ));
        }
        Ok(false)
    }
}

impl Draft<'_> {
    pub fn revoke(&mut self, host: &SmolStr, assurance: Assurance) -> Applied {
        require(self.body.header.rules >= 6, "the fabric's rules are too old for this edit")?;
        require(!matches!(assurance, Assurance::Wanted), "the holders have yet to vouch")?;
        // An earlier edit of this change may have taken a holder down, or revoked another host.
        let so_far = self.body.clone().seal(None);
        require(so_far.has_revoked(host, assurance) == Ok(false), "the order is invalid, or done")?;
        Arc::make_mut(&mut self.body.revoked).insert(host.clone());
        let version = self.version();
        for peer in so_far.peers_on(host) {
            self.expire_loss(peer);
            self.change_member(peer, |it| {
                go_down(it, Cause::Revoked, version);
                (it.out, it.draining, it.leaving, it.card) = (true, true, true, None);
            });
            for slot in Vec::from_iter(self.slots_naming(peer)) {
                if self.row(slot)?.next().is_some_and(|next| next.contains(&peer)) {
                    self.cancel_move(slot)?;
                }
            }
        }
        Ok(())
    }
}
