//! Applying a change: a copy of the view that shares all it does not write.

use super::layout::is_fit_to_propose;
use super::snapshot::{encode, member_term, row_term};
use super::{Body, Delta, Fields, Rare, Row, View};
use crate::{ApplyError, Change, Edit, Loss, Member, RULES};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{sync::Arc, vec::Vec};
use selvedge_types::{Hash, Incarnation, PeerId, SlotId, ViewVersion};

/// An edit that does not apply says why, and has changed nothing.
pub(super) type Applied = Result<(), &'static str>;

pub(super) fn require(holds: bool, otherwise: &'static str) -> Applied {
    if holds { Ok(()) } else { Err(otherwise) }
}

pub(super) struct Draft<'a> {
    pub base: &'a View,
    pub body: Body,
    /// How many new names this change has admitted.
    pub joined: usize,
    /// The losses that it has declared.
    pub losses: Vec<Loss>,
    /// The version that the view gets once the edits are done, if that is not the next.
    skips_to: Option<ViewVersion>,
    /// The stand-in that this change makes the proposer.
    presider: Option<PeerId>,
    pub members: BTreeSet<PeerId>,
    slots: BTreeSet<SlotId>,
}

impl View {
    /// The next view, if this build computes the same one as the change's proposer did.
    pub fn apply(&self, change: &Change) -> Result<View, ApplyError> {
        let mut draft = Draft::new(self);
        let version = draft.version();
        if change.version != version {
            return Err(ApplyError::Version { base: self.version(), change: change.version });
        }
        for (index, edit) in change.edits.iter().enumerate() {
            draft.edit(edit).map_err(|why| ApplyError::Edit { version, index, why })?;
        }
        let view = draft.finish(&change.edits);
        if view.rules() > RULES {
            return Err(ApplyError::Rules(view.rules()));
        }
        if view.digest != change.digest {
            let (agreed, computed) = (change.digest, view.digest);
            return Err(ApplyError::Digest { version, agreed, computed });
        }
        Ok(view)
    }

    /// A change made of those `edits` that apply, and the view that it makes.
    pub fn prepare(&self, mut edits: Vec<Edit>) -> (Change, View) {
        let mut draft = Draft::new(self);
        edits.retain_mut(|edit| {
            if let Edit::Admit { applicant, .. } = edit {
                applicant.site = crate::site_names::spelling(&draft.body.sites, &applicant.site);
            }
            draft.edit(edit).is_ok()
        });
        let version = draft.version();
        let view = draft.finish(&edits);
        (Change { version, edits, digest: view.digest }, view)
    }

    /// Why `edit` would not apply as the first of the next change.
    pub fn check(&self, edit: &Edit) -> Result<(), &'static str> {
        Draft::new(self).edit(edit)
    }
}

impl<'a> Draft<'a> {
    fn new(base: &'a View) -> Draft<'a> {
        let mut body = base.body.clone();
        body.header.version.0 += 1;
        let (members, slots, losses) = Default::default();
        Draft { base, body, joined: 0, losses, skips_to: None, presider: None, members, slots }
    }

    pub fn version(&self) -> ViewVersion {
        self.body.header.version
    }

    fn edit(&mut self, edit: &Edit) -> Applied {
        match *edit {
            Edit::Admit { ref applicant, incarnation, predecessor, trust_level, rules } => {
                self.admit(applicant, incarnation, predecessor, trust_level, rules)
            }
            Edit::Down { peer, incarnation, cause } => self.down(peer, incarnation, cause),
            Edit::Up { peer, incarnation } => self.up(peer, incarnation),
            Edit::Stop { peer, incarnation, token } => self.stop(peer, incarnation, token),
            Edit::Stalled { peer, incarnation, stalled } => self.stall(peer, incarnation, stalled),
            Edit::Settle(peer) => self.settle(peer),
            Edit::Out(peer) => self.out(peer),
            Edit::Remove(peer) => self.remove(peer),
            Edit::Yield { slot, peer } => self.yield_slot(slot, peer),
            Edit::Unyield(slot) => self.unyield(slot),
            Edit::StartMove { slot, ref next } => self.start_move(slot, next),
            Edit::FinishMove { slot, placed } => self.finish_move(slot, placed),
            Edit::Hear { slot, placed } => self.hear(slot, placed),
            Edit::Shift { slot, placed } => self.shift(slot, placed),
            Edit::CancelMove(slot) => self.cancel_move(slot),
            Edit::Refill { slot, ref holders } => self.refill(slot, holders),
            Edit::Order(ref order) => self.order(order),
            Edit::Lose(ref loss) => self.lose(loss),
            Edit::Card { ref name, incarnation, ref card } => {
                self.list_card(name, incarnation, card)
            }
            Edit::Versions { ref name, incarnation, ref kinds } => {
                self.list_versions(name, incarnation, kinds)
            }
            Edit::Outgrown { peer, incarnation, ref outgrown } => {
                self.outgrow(peer, incarnation, outgrown)
            }
            Edit::LoseNames(slot) => self.lose_names(slot),
            Edit::HandedOver { peer, since } => self.hand_over(peer, since),
            Edit::Runs(peer) => self.runs(peer),
            Edit::Repay { peer, since } => self.repay(peer, since),
            Edit::Preside { peer, incarnation } => self.preside(peer, incarnation),
            Edit::Uplink { peer, incarnation, report } => {
                self.report_uplink(peer, incarnation, report)
            }
            Edit::Rules(rules) => self.raise_rules(rules),
            Edit::Disk { .. }
            | Edit::Evict(_)
            | Edit::Excuse { .. }
            | Edit::Renew(_)
            | Edit::Readdress { .. }
                if self.body.header.rules < 2 =>
            {
                Err("the fabric's rules are too old for this edit")
            }
            Edit::Disk { peer, incarnation, disk } => self.report_disk(peer, incarnation, disk),
            Edit::Renew(slot) => self.renew(slot),
            Edit::Readdress { peer, incarnation, address } => {
                self.readdress(peer, incarnation, address)
            }
            Edit::OldAddresses { peer, incarnation, ref all } => {
                self.list_old_addresses(peer, incarnation, all)
            }
            Edit::Anchor { ref name, incarnation, ref anchor } => {
                self.list_anchor(name, incarnation, anchor.clone())
            }
            Edit::Region { peer, ref region } => self.propose_region(peer, region),
            Edit::Replaced(ref part) => self.list_replaced(part),
            Edit::ColdStart(number) => self.start_cold(number),
            Edit::Reach { peer, incarnation, reach } => self.list_reach(peer, incarnation, reach),
            Edit::Recall(ref recall) => self.recall(recall),
            Edit::ForgetTakedowns(count) => self.forget_takedowns(count),
            Edit::Skip(version) => self.skip(version),
            Edit::SkipPins(chance) => {
                require(
                    self.body.header.rules >= 3,
                    "the fabric's rules are too old for this edit",
                )?;
                self.skip_pins(self.version(), chance.into());
                Ok(())
            }
            Edit::Ration { peer, ration } => self.ration(peer, ration),
            Edit::Sightings { peer, ref sightings } => self.sight(peer, sightings),
            Edit::Evict(peer) => self.evict(peer),
            Edit::Excuse { slot, placed, ref peers } => self.excuse(slot, placed, peers),
        }
    }

    fn skip(&mut self, to: ViewVersion) -> Applied {
        require(self.body.header.rules >= 3, "the fabric's rules are too old for this edit")?;
        require(to > self.skips_to.unwrap_or(self.version()), "that version has been reached")?;
        require(to.0 <= u32::MAX.into(), "an effect's number has no room for that version")?;
        self.skips_to = Some(to);
        Ok(())
    }

    fn preside(&mut self, peer: PeerId, incarnation: Incarnation) -> Applied {
        require(self.body.header.rules >= 4, "the fabric's rules are too old for this edit")?;
        let member = self.member(peer)?;
        require(member.incarnation == Some(incarnation), "another process is listed")?;
        require(is_fit_to_propose(member), "it is down, leaving, or can't write")?;
        self.presider = Some(peer);
        Ok(())
    }

    /// Who is the proposer although the view prefers others, which may be dead and not yet down:
    /// a stand-in, until it settles or restarts, or its uplink or the roster changes.
    fn incumbent(&self) -> Option<PeerId> {
        let standing = |body: &Body, peer: PeerId| {
            body.members.get(peer.0).map(|it| (it.since, it.settled, it.uplink, body.roster_len))
        };
        let is_unchanged = |&it: &PeerId| standing(&self.body, it) == standing(&self.base.body, it);
        self.presider.or(self
            .base
            .proposer()
            .filter(|_| self.base.rules() >= 4)
            .filter(is_unchanged))
    }

    pub fn member(&self, peer: PeerId) -> Result<&Member, &'static str> {
        self.body.members.get(peer.0).filter(|m| m.is_listed()).ok_or("no such member")
    }

    pub fn row(&self, slot: SlotId) -> Result<&Row, &'static str> {
        self.body.rows.get(slot.0).ok_or("no such slot")
    }

    /// Changes a member that exists.
    pub fn change_member(&mut self, peer: PeerId, change: impl FnOnce(&mut Member)) {
        let member = self.body.members.get_mut(peer.0);
        self.body.up_count -= usize::from(member.is_up());
        self.body.roster_len -= usize::from(member.is_listed());
        let (process, was_listed) = ((member.incarnation, member.is_up()), member.is_listed());
        let was_lost = member.lost;
        change(member);
        member.may_be_dead &= member.lost && member.is_up();
        if was_lost && !member.lost && self.body.header.rules >= 4 {
            member.owes = Some(self.body.header.version);
        }
        let is_new_epoch = member.since == self.body.header.version;
        assert!(
            is_new_epoch || (member.incarnation, member.is_up()) == process,
            "a holder's process changes only with its slots' epoch"
        );
        assert!(was_listed || !member.is_listed(), "a removal is for good");
        self.body.up_count += usize::from(member.is_up());
        self.body.roster_len += usize::from(member.is_listed());
        self.members.insert(peer);
    }

    /// Changes a slot that exists.
    pub fn change_row(&mut self, slot: SlotId, change: impl FnOnce(&mut Fields, &mut Rare)) {
        let row = self.body.rows.get_mut(slot.0);
        let mut fields = row.fields();
        let mut rare = fields.rare.take().unwrap_or_default();
        let config = |fields: &Fields, rare: &Rare| {
            let Rare { next, missing, heard, floor, .. } = rare.clone();
            (fields.holders.clone(), next, missing, heard, floor)
        };
        let before = config(&fields, &rare);
        change(&mut fields, &mut rare);
        rare.heard.retain(|peer| rare.missing.contains(peer));
        let is_new_epoch = [fields.placed, rare.ordered].contains(&self.body.header.version);
        assert!(is_new_epoch || config(&fields, &rare) == before, "an epoch has one config");
        fields.rare = (*rare != Rare::default()).then_some(rare);
        *row = fields.into();
        assert!(row.is_well_formed(), "an edit left slot {slot} as {row:?}");
        self.slots.insert(slot);
    }

    /// The slots that list `peer` as a member or as missing, after the edits so far.
    pub fn slots_naming(&self, peer: PeerId) -> impl Iterator<Item = SlotId> + '_ {
        let before = self.base.slots_of(peer).chain(self.base.unusual_slots());
        before.chain(self.slots.iter().copied()).filter(move |&slot| {
            self.row(slot)
                .is_ok_and(|row| row.members().any(|m| m == peer) || row.missing().contains(&peer))
        })
    }

    fn finish(mut self, edits: &[Edit]) -> View {
        if self.body.header.rules != self.base.rules() {
            self.body.layout = Arc::default();
        }
        self.index_members();
        self.index_slots();
        // Any change of the roster may make a region large, or end that.
        if !self.body.regions.is_empty()
            && self.body.site_regions() != self.base.body.site_regions()
        {
            self.body.header.retargeted = self.version();
        }
        match self.body.header.rules == self.base.rules() {
            true => self.follow_partings(self.members.clone().into_iter()),
            false => self.follow_partings((0..self.body.members.len() as u32).map(PeerId)),
        }
        self.body.header.link = Hash::of(&encode(&(self.base.digest, edits), Vec::new()));
        self.body.header.proposer = self.body.choose_proposer(self.incumbent());
        // As if views with no edits followed. Whoever adopts it has then missed some.
        if let Some(version) = self.skips_to {
            // The link covers the random incarnations of this restore's processes.
            let chance = self.body.header.link.0.first_chunk().map(|it| u64::from_le_bytes(*it));
            self.skip_pins(version, chance.unwrap_or(0));
            self.note_skip(version);
            self.body.header.version = version;
            return self.body.seal(None);
        }
        let delta = Delta {
            members: self.members.into_iter().collect(),
            slots: self.slots.into_iter().collect(),
            losses: self.losses,
        };
        self.body.seal(Some(delta))
    }

    fn index_members(&mut self) {
        let (body, mut scratch) = (&mut self.body, Vec::new());
        for &peer in &self.members {
            let (old, new) = (self.base.member(peer), body.members.get(peer.0));
            let mut term = |member: Option<&Member>| {
                member.map_or(0, |m| member_term(peer.0, m, &mut scratch))
            };
            body.sum = body.sum.wrapping_sub(term(old)).wrapping_add(term(new));
            let share = |m: &Member| {
                m.takes_slots().then_some((
                    m.site,
                    m.weight,
                    m.disk.size,
                    m.ration.slots,
                    m.ration.is_firm,
                ))
            };
            if old.and_then(share) != new.and_then(share) {
                body.header.retargeted = body.header.version;
            }
            let place =
                |m: &Member| (m.is_listed(), m.site, m.address, m.kinds.clone(), m.uplink.speed());
            if old.map(place) != new.map(place) {
                body.layout = Arc::default();
            }
        }
    }

    fn index_slots(&mut self) {
        let (body, mut scratch) = (&mut self.body, Vec::new());
        // For each peer, the slots that it enters or leaves, ascending.
        let mut toggled = BTreeMap::<PeerId, Vec<SlotId>>::new();
        for &slot in &self.slots {
            let rows = self.base.row(slot).zip(body.rows.get(slot.0));
            let (old, new) = rows.expect("only slots that exist are changed");
            let mut term = |row| row_term(slot.0, row, &mut scratch);
            body.sum = body.sum.wrapping_sub(term(old)).wrapping_add(term(new));
            body.short_slots += usize::from(!new.holders().is_full());
            body.short_slots -= usize::from(!old.holders().is_full());
            for (one, other) in [(old, new), (new, old)] {
                for peer in one.members().filter(|&peer| other.members().all(|own| own != peer)) {
                    toggled.entry(peer).or_default().push(slot);
                }
            }
            match (old.is_unusual(), new.is_unusual()) {
                (false, true) => drop(Arc::make_mut(&mut body.unusual).insert(slot)),
                (true, false) => drop(Arc::make_mut(&mut body.unusual).remove(&slot)),
                _ => {}
            }
        }
        for (peer, mut slots) in toggled {
            let held = body.slots_of.get_mut(peer.0);
            slots.extend_from_slice(held);
            slots.sort();
            let once = slots.chunk_by(|a, b| a == b).filter(|run| run.len() == 1);
            *held = once.map(|run| run[0]).collect();
        }
    }
}
