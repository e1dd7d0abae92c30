//! Which `version` of each kind of role the members run, and which a slot's owners should.
//!
//! An owner migrates a role to its own version, and no lower one can run it afterwards. So a slot's
//! roles rise to a version only once two holders run it, and then outlast the loss of any holder.

use super::View;
use super::draft::{Applied, Draft, require};
use crate::Member;
use alloc::{collections::BTreeMap, sync::Arc, vec::Vec};
use selvedge_types::{Incarnation, PeerId, SlotId, SmolStr};
use serde::{Deserialize, Serialize};

/// The version of a kind that names none.
pub const FIRST_VERSION: u32 = 1;

/// What a view knows of the versions of one process's roles.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// Of the kinds that are not at [`FIRST_VERSION`].
    kinds: Vec<(SmolStr, u32)>,
    /// The highest versions that it has found stored in a slot, and could not run.
    outgrown: BTreeMap<SlotId, Vec<(SmolStr, u32)>>,
}

/// A role of this kind and slot is stored in a version that its owner can't run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Outgrown {
    pub slot: SlotId,
    pub kind: SmolStr,
    pub version: u32,
}

fn find(versions: &[(SmolStr, u32)], kind: &str) -> Option<u32> {
    versions.iter().find(|(own, _)| own == kind).map(|(_, version)| *version)
}

impl Member {
    /// The version of this kind that it runs, or ran before it went down.
    pub fn version_of(&self, kind: &str) -> Option<u32> {
        let listed = || find(&self.versions.as_ref()?.kinds, kind);
        self.runs(kind).then(|| listed().unwrap_or(FIRST_VERSION))
    }

    fn has_found(&self, slot: SlotId, kind: &str) -> Option<u32> {
        find(self.versions.as_ref()?.outgrown.get(&slot)?, kind)
    }
}

impl View {
    fn holders_of(&self, slot: SlotId) -> impl Iterator<Item = &Member> {
        let holders = self.row(slot).map(|row| row.holders()).unwrap_or_default();
        holders.into_iter().filter_map(|peer| self.member(peer))
    }

    /// The least version that an owner of the slot's roles of this kind should have: the highest
    /// that two holders run. It is higher if a role is known to need that, and one holder has it.
    pub(super) fn version_needed(&self, slot: SlotId, kind: &str) -> u32 {
        let (mut highest, mut shared) = (None, None);
        for version in self.holders_of(slot).map(|it| it.version_of(kind)) {
            (highest, shared) = (highest.max(version), shared.max(highest.min(version)));
        }
        let found = self.holders_of(slot).filter_map(|it| it.has_found(slot, kind));
        found.filter(|&it| Some(it) <= highest).chain(shared).max().unwrap_or(0)
    }

    /// Whether a holder that is up can run the role that has outgrown its owner.
    pub fn has_heir(&self, Outgrown { slot, kind, version }: &Outgrown) -> bool {
        self.holders_of(*slot).any(|it| it.is_up() && it.version_of(kind) >= Some(*version))
    }

    /// Whether `peer` has anything to tell the view by `outgrown`.
    pub(super) fn is_news(&self, peer: PeerId, outgrown: &Outgrown) -> bool {
        let Outgrown { slot, kind, version } = outgrown;
        self.row(*slot).is_some_and(|row| row.holders().contains(&peer))
            && self.member(peer).is_some_and(|member| {
                member.version_of(kind).is_some_and(|own| own < *version)
                    && member.has_found(*slot, kind) < Some(*version)
            })
    }
}

impl Draft<'_> {
    pub fn list_versions(
        &mut self,
        name: &str,
        incarnation: Incarnation,
        kinds: &[(SmolStr, u32)],
    ) -> Applied {
        require(self.body.header.rules >= 4, "the fabric's rules are too old for this edit")?;
        let peer = self.body.find(name).map_err(|_| "no such member")?;
        let member = self.listed(peer, incarnation)?;
        require(member.admitted == self.version(), "only an admission lists versions")?;
        require(kinds.len() <= member.kinds.len(), "the peer has fewer kinds")?;
        require(kinds.iter().all(|(kind, _)| member.runs(kind)), "the peer lacks such a kind")?;
        let versions = Versions { kinds: kinds.into(), outgrown: BTreeMap::new() };
        self.change_member(peer, |member| member.versions = Some(versions.into()));
        Ok(())
    }

    pub fn outgrow(&mut self, peer: PeerId, process: Incarnation, outgrown: &Outgrown) -> Applied {
        require(self.body.header.rules >= 4, "the fabric's rules are too old for this edit")?;
        require(self.listed(peer, process)?.admitted < self.version(), "the peer is too new")?;
        require(self.base.is_news(peer, outgrown), "the peer holds no such role, or has said so")?;
        self.change_member(peer, |member| {
            let versions = Arc::make_mut(member.versions.get_or_insert_default());
            let found = versions.outgrown.entry(outgrown.slot).or_default();
            found.retain(|(kind, _)| *kind != outgrown.kind);
            found.push((outgrown.kind.clone(), outgrown.version));
        });
        Ok(())
    }
}
