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

/// How many outgrown roles a view lists for one process. Past that it lists their slots' whole kinds.
const MOST_OUTGROWN: usize = 1024;

/// What a view knows of the versions of one process's roles.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// Of the kinds that are not at [`FIRST_VERSION`].
    kinds: Vec<(SmolStr, u32)>,
    /// The highest versions that it has found stored in a slot and could not run, by role or by kind.
    outgrown: BTreeMap<SlotId, Vec<(SmolStr, u32)>>,
}

/// A role of this slot is stored in a version that its owner can't run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Outgrown {
    pub slot: SlotId,
    /// Its address. A kind alone stands for all of the slot's roles of that kind.
    pub role: SmolStr,
    /// With 0, it takes back what any holder has found of this role.
    pub version: u32,
}

fn find(versions: &[(SmolStr, u32)], kind: &str) -> Option<u32> {
    versions.iter().find(|(own, _)| own == kind).map(|(_, version)| *version)
}

fn kind_of(role: &str) -> &str {
    role.split_once('/').map_or(role, |(kind, _)| kind)
}

impl Member {
    /// The version of this kind that it runs, or ran before it went down.
    pub fn version_of(&self, kind: &str) -> Option<u32> {
        let listed = || find(&self.versions.as_ref()?.kinds, kind);
        self.runs(kind).then(|| listed().unwrap_or(FIRST_VERSION))
    }

    fn has_found(&self, slot: SlotId, role: &str) -> Option<u32> {
        let found = self.versions.as_ref()?.outgrown.get(&slot)?;
        find(found, role).max(find(found, kind_of(role)))
    }
}

impl View {
    fn holders_of(&self, slot: SlotId) -> impl Iterator<Item = &Member> {
        let holders = self.row(slot).map(|row| row.holders()).unwrap_or_default();
        holders.into_iter().filter_map(|peer| self.member(peer))
    }

    /// Whether an owner may raise one of the slot's roles through these versions. Two holders must
    /// have the new one, unless no holder that is up could run the role without it.
    pub fn may_raise(&self, slot: SlotId, kind: &str, through: core::ops::Range<u32>) -> bool {
        let has_new = |it: &&Member| it.version_of(kind) >= Some(through.end);
        let has_old = |it: &Member| it.version_of(kind).is_some_and(|own| through.contains(&own));
        self.holders_of(slot).filter(has_new).count() >= 2
            || !self.holders_of(slot).any(|it| it.is_up() && has_old(it))
    }

    /// The least version that the role's owner should have: the highest that two holders run. It is
    /// higher if the role is known to need that, and one holder has it.
    pub(super) fn version_needed(&self, slot: SlotId, role: &str) -> u32 {
        let kind = kind_of(role);
        let (mut highest, mut shared) = (None, None);
        for version in self.holders_of(slot).map(|it| it.version_of(kind)) {
            (highest, shared) = (highest.max(version), shared.max(highest.min(version)));
        }
        let found = self.holders_of(slot).filter_map(|it| it.has_found(slot, role));
        found.filter(|&it| Some(it) <= highest).chain(shared).max().unwrap_or(0)
    }

    /// Whether a holder that is up can run the role that has outgrown its owner.
    pub fn has_heir(&self, Outgrown { slot, role, version }: &Outgrown) -> bool {
        let kind = kind_of(role);
        self.holders_of(*slot).any(|it| it.is_up() && it.version_of(kind) >= Some(*version))
    }

    /// Whether `peer` has anything to tell the view by `outgrown`.
    pub fn is_news(&self, peer: PeerId, outgrown: &Outgrown) -> bool {
        let Outgrown { slot, role, version } = outgrown;
        let names_it = |it: &Member| find(it.versions.as_ref()?.outgrown.get(slot)?, role);
        self.row(*slot).is_some_and(|row| row.holders().contains(&peer))
            && self.member(peer).is_some_and(|member| {
                if *version == 0 {
                    return self.holders_of(*slot).any(|it| names_it(it).is_some());
                }
                member.version_of(kind_of(role)).is_some_and(|own| own < *version)
                    && member.has_found(*slot, role) < Some(*version)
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
        if let Outgrown { slot, role, version: 0 } = outgrown {
            for holder in self.base.slot(*slot).holders {
                if self.member(holder).is_ok_and(|it| it.has_found(*slot, role).is_some()) {
                    self.change_member(holder, |member| {
                        let versions = Arc::make_mut(member.versions.get_or_insert_default());
                        versions.outgrown.entry(*slot).or_default().retain(|(it, _)| it != role);
                    });
                }
            }
            return Ok(());
        }
        self.change_member(peer, |member| {
            let versions = Arc::make_mut(member.versions.get_or_insert_default());
            let has_room = versions.outgrown.values().map(Vec::len).sum::<usize>() < MOST_OUTGROWN;
            let name = if has_room { &outgrown.role } else { kind_of(&outgrown.role) };
            let found = versions.outgrown.entry(outgrown.slot).or_default();
            found.retain(|(listed, _)| listed != name);
            found.push((name.into(), outgrown.version));
        });
        Ok(())
    }
}
