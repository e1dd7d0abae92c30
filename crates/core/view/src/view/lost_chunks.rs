//! The chunks that were stored, and of which no holder has a good copy.
//!
//! Holders forget such a name only once it is listed here, so that it holds nothing up, and no
//! restart or move makes it absent.

use super::draft::{Applied, Draft, require};
use super::snapshot::encode;
use super::{Body, View};
use alloc::{collections::BTreeMap, sync::Arc, vec::Vec};
use once_cell::race::OnceBox;
use selvedge_types::operation::Order;
use selvedge_types::{Hash, Holders, PeerId, Pins, SlotId, ViewVersion};
use serde::{Deserialize, Serialize};

/// The most that views name. Of later ones they keep only the slot, which then denies no chunk.
pub const MAX_LOST_CHUNKS: usize = 1 << 15;
/// They also name no more once those have so many pins in all.
const MAX_LOST_PINS: usize = 4 * MAX_LOST_CHUNKS;

/// What a member of a chunk's slot has found.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sighting {
    /// The chunk.
    pub name: Hash,
    /// The pins that the member has for it.
    pub pins: Pins,
    /// The slot's epoch at the time. It says nothing of a later one.
    pub epoch: ViewVersion,
    /// Whether the member has checked a copy of its own, or has erased an accepted loss. Otherwise
    /// nobody has a copy.
    pub is_held: bool,
}

/// A chunk with no good copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostChunk {
    /// The live pins that it had.
    pub pins: Pins,
    /// The view that listed it.
    pub since: ViewVersion,
    /// The holders that have it again, with those pins. A majority ends the loss.
    pub held_by: Vec<PeerId>,
}

/// Shared by every view until an edit changes it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct LostChunks {
    named: BTreeMap<Hash, LostChunk>,
    /// How many pins those list.
    pins: usize,
    /// The slots that have lost more, each since this view.
    unnamed: BTreeMap<SlotId, ViewVersion>,
    /// The accepted losses, each with the holders that have yet to erase its records. Snapshots list
    /// these apart, from rules 5 on.
    #[serde(skip)]
    pub accepted: BTreeMap<Hash, Holders>,
    #[serde(skip)]
    digest: OnceBox<Hash>,
}

impl LostChunks {
    fn has_room(&self) -> bool {
        self.named.len() < MAX_LOST_CHUNKS && self.pins < MAX_LOST_PINS
    }

    fn remove(&mut self, name: &Hash) {
        let pins = self.named.remove(name).map_or(0, |lost| lost.pins.listed().len());
        self.pins = self.pins.saturating_sub(pins);
    }

    fn retain(&mut self, keeps: impl FnMut(&Hash, &mut LostChunk) -> bool) {
        self.named.retain(keeps);
        self.pins = self.named.values().map(|lost| lost.pins.listed().len()).sum();
    }

    /// `None` while nothing is lost.
    pub fn digest(&self) -> Option<Hash> {
        let bytes =
            || self.accepted.iter().fold(encode(self, Vec::new()), |bytes, it| encode(&it, bytes));
        (self.named.len() + self.unnamed.len() + self.accepted.len() > 0 || self.pins > 0)
            .then(|| *self.digest.get_or_init(|| Hash::of(&bytes()).into()))
    }

    /// Whether an order for `chunk`, or for all, has anything left of what view `seen` listed.
    pub fn has_any(&self, chunk: Option<Hash>, seen: ViewVersion) -> bool {
        match chunk {
            Some(name) => self.named.get(&name).is_some_and(|it| it.since <= seen),
            None => {
                let named = self.named.values().map(|it| &it.since);
                named.chain(self.unnamed.values()).any(|&since| since <= seen)
            }
        }
    }
}

/// The losses, as commands and the gateway show them.
#[derive(Clone, Debug, Serialize)]
pub struct LossReport {
    /// The view that lists them.
    pub view: ViewVersion,
    /// The chunks' hashes.
    pub chunks: Vec<Hash>,
    /// The slots that have lost chunks which views can't name.
    pub slots_with_more: Vec<SlotId>,
}

impl View {
    /// The lost chunks that it names.
    pub fn lost_chunks(&self) -> impl ExactSizeIterator<Item = (&Hash, &LostChunk)> {
        self.body.lost_chunks.named.iter()
    }

    /// The entry of one of them.
    pub fn lost_chunk(&self, name: &Hash) -> Option<&LostChunk> {
        self.body.lost_chunks.named.get(name)
    }

    /// The slots that have lost chunks which it does not name.
    pub fn slots_with_unnamed_losses(&self) -> impl ExactSizeIterator<Item = SlotId> {
        self.body.lost_chunks.unnamed.keys().copied()
    }

    /// Whether the slot is one of them.
    pub fn has_unnamed_losses(&self, slot: SlotId) -> bool {
        self.body.lost_chunks.unnamed.contains_key(&slot)
    }

    /// Whether holders that lack the chunk must not call it absent.
    pub fn may_have_lost(&self, name: &Hash) -> bool {
        self.lost_chunk(name).is_some() || self.has_unnamed_losses(name.slot(self.slot_count()))
    }

    /// The chunks whose loss was accepted, and of which `peer` may still have records.
    pub fn accepted_losses(&self, peer: PeerId) -> impl Iterator<Item = Hash> {
        self.body.lost_chunks.accepted.iter().filter(move |it| it.1.contains(&peer)).map(|it| *it.0)
    }

    /// Whether the chunk is one of them.
    pub fn has_accepted_loss(&self, peer: PeerId, name: &Hash) -> bool {
        self.body.lost_chunks.accepted.get(name).is_some_and(|it| it.contains(&peer))
    }

    /// Whether an order may yet accept, or has accepted, whatever becomes of `peer`'s copy.
    pub fn counts_as_lost(&self, peer: PeerId, name: &Hash) -> bool {
        self.lost_chunk(name).is_some() || self.has_accepted_loss(peer, name)
    }

    /// Those of `pins` that still keep the chunk.
    pub fn keeping(&self, name: &Hash, pins: &Pins) -> Pins {
        self.body.deletions.keeping(name, pins)
    }

    /// All that it says of lost chunks.
    pub fn report_losses(&self) -> LossReport {
        let chunks = self.lost_chunks().map(|(name, _)| *name).collect();
        let slots_with_more = self.slots_with_unnamed_losses().collect();
        LossReport { view: self.version(), chunks, slots_with_more }
    }

    /// Whether the sighting by `peer` is of this epoch, and would change the list.
    pub fn needs_sighting(&self, peer: PeerId, sighting: &Sighting) -> bool {
        let config = self.slot(sighting.name.slot(self.slot_count()));
        sighting.is_held && self.has_accepted_loss(peer, &sighting.name)
            || config.epoch == sighting.epoch
                && (config.holders.contains(&peer) || !sighting.is_held && config.has_member(peer))
                && self.body.is_news(peer, sighting)
    }
}

impl Body {
    fn is_news(&self, peer: PeerId, Sighting { name, pins, is_held, .. }: &Sighting) -> bool {
        let LostChunks { named, unnamed, .. } = &*self.lost_chunks;
        let live = self.deletions.keeping(name, pins);
        match (named.get(name), is_held) {
            (Some(lost), true) => live.covers(&lost.pins) && !lost.held_by.contains(&peer),
            (Some(lost), false) => !lost.pins.covers(&live) || !lost.held_by.is_empty(),
            (None, true) => false,
            (None, false) => {
                let is_covered = unnamed.contains_key(&name.slot(self.rows.len() as u32));
                !live.is_none() && (self.lost_chunks.has_room() || !is_covered)
            }
        }
    }
}

impl Draft<'_> {
    fn lost_chunks(&mut self) -> &mut LostChunks {
        let lost = Arc::make_mut(&mut self.body.lost_chunks);
        lost.digest = OnceBox::new();
        lost
    }

    pub fn sight(&mut self, peer: PeerId, sightings: &[Sighting]) -> Applied {
        require(self.body.header.rules >= 4, "the fabric's rules are too old for this edit")?;
        let (base, since, mut has_news) = (self.base, self.version(), false);
        for sighting @ Sighting { name, pins, is_held, .. } in sightings {
            if *is_held && base.has_accepted_loss(peer, name) {
                let accepted = &mut self.lost_chunks().accepted;
                let mut left = accepted.remove(name).unwrap_or_default();
                left.retain(|it| *it != peer);
                accepted.extend((!left.is_empty()).then_some((*name, left)));
                has_news = true;
                continue;
            }
            if !base.needs_sighting(peer, sighting) || !self.body.is_news(peer, sighting) {
                continue;
            }
            has_news = true;
            let (slot, pins) =
                (name.slot(base.slot_count()), self.body.deletions.keeping(name, pins));
            let list = self.lost_chunks();
            let has_room = list.has_room();
            match list.named.get_mut(name) {
                Some(lost) if *is_held => {
                    let holders = base.slot(slot).holders;
                    lost.held_by.push(peer);
                    lost.held_by.retain(|it| holders.contains(it));
                    if lost.held_by.len() * 2 > holders.len() {
                        list.remove(name);
                    }
                }
                Some(lost) => {
                    let pins = lost.pins.join(&pins);
                    let all = list.pins.saturating_add(pins.listed().len());
                    list.pins = all.saturating_sub(lost.pins.listed().len());
                    (lost.pins, lost.held_by) = (pins, Vec::new());
                }
                None if has_room => {
                    list.accepted.remove(name);
                    list.pins += pins.listed().len();
                    list.named.insert(*name, LostChunk { pins, since, held_by: Vec::new() });
                }
                None => _ = list.unnamed.insert(slot, since),
            }
        }
        require(has_news, "it adds nothing")
    }

    /// The new epoch keeps a holder that has not seen this from joining in a denial.
    pub fn lose_names(&mut self, slot: SlotId) -> Applied {
        require(self.body.header.rules >= 4, "the fabric's rules are too old for this edit")?;
        self.renew(slot)?;
        let since = self.version();
        self.lost_chunks().unnamed.insert(slot, since);
        Ok(())
    }

    /// Forgets `chunk`, or all, as far as view `seen` listed them.
    pub fn accept_loss(&mut self, chunk: Option<Hash>, seen: ViewVersion) {
        let (base, list) = (self.base, self.lost_chunks());
        let mut accepted = core::mem::take(&mut list.accepted);
        // Those that wait only for peers that are away make room.
        if accepted.len() > MAX_LOST_CHUNKS {
            accepted.retain(|_, holders| holders.iter().any(|&it| base.is_up(it)));
        }
        list.retain(|name, lost| {
            let stays = lost.since > seen || chunk.is_some_and(|it| it != *name);
            if !stays && base.rules() >= 5 && accepted.len() < 2 * MAX_LOST_CHUNKS {
                accepted.insert(*name, base.slot(name.slot(base.slot_count())).holders);
            }
            stays
        });
        list.accepted = accepted;
        list.unnamed.retain(|_, since| *since > seen || chunk.is_some());
    }

    /// No accepted loss waits for `peer` any more.
    pub fn forget_accepted_losses(&mut self, peer: PeerId) {
        if !self.body.lost_chunks.accepted.is_empty() {
            self.lost_chunks().accepted.retain(|_, holders| {
                holders.retain(|it| *it != peer);
                !holders.is_empty()
            });
        }
    }

    /// Forgets those that `order` has dropped or taken down.
    pub fn forget_deleted_losses(&mut self, order: &Order) {
        let LostChunks { named, pins, .. } = &*self.body.lost_chunks;
        match order {
            // One view may take thousands down, so these must not each walk the list.
            Order::TakeDown(name) if named.contains_key(name) => self.lost_chunks().remove(name),
            Order::DropPin { .. } if *pins > 0 => {
                let deletions = self.body.deletions.clone();
                self.lost_chunks().retain(|name, lost| {
                    lost.pins = deletions.keeping(name, &lost.pins);
                    !lost.pins.is_none()
                });
            }
            _ => {}
        }
    }
}
