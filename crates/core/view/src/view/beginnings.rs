//! The views of a history at which another chain may have branched off, from rules 6 on.
//!
//! Clones of most peers, at the originals' addresses, have the inputs of a loss of power, and go on as
//! after one. So each view that no majority of running processes stands behind is a *cold start*, and
//! draws a number. Every frame shows its sender's last one, and two chains that meet see that they differ.
//!
//! Releases before rules 5 stored no history at all. All their restores skipped past one version, so the
//! upgrade of such a view notes which folders were surely part of it.

use super::View;
use super::draft::{Applied, Draft, require};
use crate::Member;
use alloc::{sync::Arc, vec::Vec};
use selvedge_types::directive::Lacks;
use selvedge_types::net::Sender;
use selvedge_types::{Hash, History, Incarnation, PeerId, SlotId, TrustLevel, ViewVersion};
use serde::{Deserialize, Serialize};

/// How many cold starts a view keeps. A folder from before those is taken for an old one.
const KEPT: usize = 256;

/// No restore that stored no history skipped to less. A fabric may also count so far by itself.
const UNNAMED_SKIPS: ViewVersion = ViewVersion(1 << 24);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Beginnings {
    /// Each one's version and number, oldest first.
    cold_starts: Vec<(ViewVersion, u32)>,
    /// Whether there were earlier ones.
    has_forgotten: bool,
    upgrade: Option<Upgrade>,
}

/// The last view before rules 6, if a restore that stored no history may have led to it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Upgrade {
    version: ViewVersion,
    rules: u16,
    /// By id, each process that it listed as up or as stopped in order, after the view that admitted it.
    processes: Vec<Option<(ViewVersion, Incarnation)>>,
}

/// How a sender's view stands to the receiver's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kinship {
    /// No cold start lies between them, or the sender's is a part of the receiver's past.
    Same,
    /// The sender is ahead, past a cold start or on another chain. Its view can show which.
    Ahead,
    /// The sender is behind, and only its own folder can show whether it belongs here.
    Unproven,
    /// Neither leads to the other.
    Fork,
}

impl Upgrade {
    fn of(view: &View) -> Option<Upgrade> {
        let process = |member: &Member| {
            let is_certain = member.is_up() || member.stop_token.is_some();
            Some((member.admitted, member.incarnation.filter(|_| is_certain)?))
        };
        view.may_hide_a_restore().then(|| Upgrade {
            version: view.version(),
            rules: view.rules(),
            processes: view.body.members.iter().map(process).collect(),
        })
    }
}

impl View {
    fn may_hide_a_restore(&self) -> bool {
        self.rules() < 6 && self.version() >= UNNAMED_SKIPS
    }

    /// The number of its last cold start. Views that may hide a restore have nothing in common.
    fn strand(&self) -> u32 {
        match self.body.beginnings.cold_starts.last() {
            Some(&(_, number)) => number,
            None if self.may_hide_a_restore() => {
                self.digest.0.first_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes))
            }
            None => 0,
        }
    }

    /// `sender` as one that has this view, in `history`.
    pub fn sent_in(&self, history: History, sender: Sender) -> Sender {
        Sender { view: self.version(), history, strand: self.strand() ^ history.tag(), ..sender }
    }

    /// How the view of `sender` stands to this one, if both are of `history`.
    #[inline]
    pub fn kinship(&self, history: History, sender: Sender) -> Kinship {
        self.kinship_of(sender.view, sender.strand ^ history.tag())
    }

    fn kinship_of(&self, version: ViewVersion, strand: u32) -> Kinship {
        if strand == self.strand() {
            return Kinship::Same;
        } else if version > self.version() {
            return Kinship::Ahead;
        }
        let Beginnings { cold_starts, has_forgotten, upgrade } = &*self.body.beginnings;
        match cold_starts.iter().rfind(|(began, _)| *began <= version) {
            Some(&(_, number)) if number == strand => Kinship::Same,
            Some(_) => Kinship::Fork,
            None if upgrade.as_ref().is_some_and(|it| version <= it.version) => Kinship::Unproven,
            None if self.may_hide_a_restore() && version < self.version() => Kinship::Unproven,
            None if *has_forgotten => Kinship::Unproven,
            None if strand == 0 && !self.may_hide_a_restore() => Kinship::Same,
            None => Kinship::Fork,
        }
    }

    /// Whether its cold starts show that it does not follow from `earlier`.
    pub fn has_branched_from(&self, earlier: &View) -> bool {
        self.kinship_of(earlier.version(), earlier.strand()) == Kinship::Fork
    }

    /// Whether it may have begun with a cold start since `earlier`.
    pub fn has_started_cold_since(&self, earlier: &View) -> bool {
        self.strand() != earlier.strand()
    }

    pub(super) fn has_started_cold_right_after(&self, earlier: &View) -> bool {
        self.body.beginnings.cold_starts.iter().any(|it| it.0.0 == earlier.version().0 + 1)
    }

    /// The version of its last cold start.
    pub fn last_cold_start(&self) -> Option<ViewVersion> {
        self.body.beginnings.cold_starts.last().map(|it| it.0)
    }

    /// Whether most members of `earlier` still have the processes that it lists.
    pub fn keeps_most_of(&self, earlier: &View) -> bool {
        let is_kept = |&(peer, member): &(_, &Member)| {
            self.member(peer).is_some_and(|it| it.incarnation == member.incarnation)
        };
        earlier.members().filter(is_kept).count() * 2 > earlier.roster_len()
    }

    /// How many slots may have acknowledged writes that only absent members have. `lacks_of` is `None` for those.
    pub fn slots_left_short<'a>(&self, lacks_of: impl Fn(PeerId) -> Option<&'a Lacks>) -> usize {
        let is_absent = |&peer: &PeerId| lacks_of(peer).is_none();
        let is_short = |&slot: &SlotId| {
            let config = self.slot(slot);
            let has_all =
                |peer| lacks_of(peer).filter(|it| !it.covers(slot)).map(|_| TrustLevel::Trusted);
            config.missing.iter().any(is_absent)
                || config.holders.iter().any(is_absent) && !config.is_enough(has_all)
        };
        (0..self.slot_count()).map(SlotId).filter(is_short).count()
    }

    /// Stands for the processes that are up.
    pub fn processes(&self) -> Hash {
        let up = self.members().filter(|(_, member)| member.is_up());
        Hash::of(&Vec::from_iter(
            up.flat_map(|it| it.1.incarnation).flat_map(|it| it.0.to_le_bytes()),
        ))
    }

    /// Whether a restore that stored no history may have left the folder of `name` behind. That has the
    /// view `own`, and `has_used` says which processes ran on it.
    pub fn may_have_abandoned(
        &self,
        own: &View,
        name: &str,
        has_used: impl Fn(Incarnation) -> bool,
    ) -> bool {
        let Some(upgrade) = self.body.beginnings.upgrade.clone().or_else(|| Upgrade::of(self))
        else {
            return false;
        };
        // Rules 5 stored every restore's history.
        if own.rules() >= 6 || own.rules().min(upgrade.rules) == 5 {
            return false;
        }
        let last = |name: &str| *upgrade.processes.get(self.find(name)?.0 as usize)?;
        // No process outlives a restore, so the views in which one of those was up are this history's.
        let has_witness = own.members().any(|(_, member)| {
            member.is_up() && last(&member.name).is_some_and(|it| Some(it.1) == member.incarnation)
        });
        let listed = own.find(name).and_then(|peer| own.member(peer));
        let is_its_last = last(name).is_some_and(|(admitted, process)| {
            has_used(process) && listed.is_none_or(|it| it.admitted <= admitted)
        });
        own.version() > upgrade.version || !has_witness && !is_its_last
    }

    /// A version that the skip of a restore which stored no history may have passed.
    pub fn unnamed_skip(&self) -> Option<ViewVersion> {
        self.body.beginnings.upgrade.as_ref().filter(|it| it.rules < 5).map(|_| UNNAMED_SKIPS)
    }
}

impl Draft<'_> {
    pub(super) fn start_cold(&mut self, number: u32) -> Applied {
        require(self.body.header.rules >= 6, "the fabric's rules are too old for this edit")?;
        let version = self.version();
        let beginnings = Arc::make_mut(&mut self.body.beginnings);
        require(beginnings.cold_starts.last().is_none_or(|it| it.0 < version), "it has one")?;
        beginnings.cold_starts.push((version, number));
        if beginnings.cold_starts.len() > KEPT {
            beginnings.cold_starts.remove(0);
            beginnings.has_forgotten = true;
        }
        self.members.clone().into_iter().for_each(|peer| self.note_succession(peer, version));
        Ok(())
    }

    pub(super) fn last_cold_start(&self) -> Option<ViewVersion> {
        self.body.beginnings.cold_starts.last().map(|it| it.0)
    }

    /// Call it as the rules rise to 6 or more.
    pub(super) fn note_upgrade(&mut self) {
        if let Some(upgrade) = Upgrade::of(self.base) {
            Arc::make_mut(&mut self.body.beginnings).upgrade = Some(upgrade);
        }
    }
}
