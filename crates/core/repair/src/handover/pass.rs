//! One walk over a leftover, in one epoch, and the rule for deleting.

use super::offer::{Item, Offer, Receipt};
use alloc::{vec, vec::Vec};
use selvedge_chunks::{Known, Loading};
use selvedge_holder::local_store::{LocalStore, Pos};
use selvedge_types::{Cx, Event, Fence, Hash, PeerId, PinId, SlotConfig, SlotId, ViewVersion};
use selvedge_view::View;

/// About the most that an offer takes to list an item, or so many pins.
const ITEM_BYTES: u64 = 512;
const PINS_PER_ITEM: usize = 64;

/// The roles go first, and then the chunks in order.
pub(super) struct Pass {
    pub epoch: ViewVersion,
    /// The logs and fences that are listed and yet to be offered, and the point to list more from.
    roles: Vec<Item>,
    unlisted: Option<u64>,
    after: Option<Hash>,
    /// How many items have had to stay.
    pub kept: u32,
    pub has_freed: bool,
    /// Whether some have stayed only since the slot is expected back.
    pub has_spared: bool,
    /// The members that have all of those.
    pub served: Vec<PeerId>,
}

/// An offer, and its receipts.
pub(super) struct Page {
    offer: Offer,
    receipts: Vec<(PeerId, Vec<bool>)>,
}

impl Pass {
    pub fn new(config: &SlotConfig) -> Pass {
        let (epoch, served) = (config.epoch, config.up.to_vec());
        Pass {
            epoch,
            roles: Vec::new(),
            unlisted: Some(0),
            after: None,
            kept: 0,
            has_freed: false,
            has_spared: false,
            served,
        }
    }

    /// The next offer, and how many items it has looked at, which is none at the end. Names that
    /// have no body or no live pin go unasked.
    pub fn next_page(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        slot: SlotId,
    ) -> Known<(Option<Page>, usize)> {
        let most = (store.tuning.page_bytes / ITEM_BYTES).max(1) as usize;
        // Some stay listed until all have been, so the last page of roles is known as such.
        while self.roles.len() <= most
            && let Some(first) = self.unlisted
        {
            let last = store.replicas.fetch_from(slot, first).ok_or(Loading)?;
            self.roles.extend(role_items(store, slot, first, last));
            self.unlisted = last.checked_add(1);
        }
        let mut items = self.roles.split_off(self.roles.len().saturating_sub(most));
        let mut count = items.len();
        let names =
            items.is_empty().then(|| store.chunks.store().names_after(slot, self.after, most));
        let names = names.transpose()?.unwrap_or_default();
        names.iter().try_for_each(|name| store.chunks.store().known(name))?;
        for name in names {
            (self.after, count) = (Some(name), count + 1);
            if store.view.check_not_deleted(&name, PinId::PERMANENT).is_err() {
                store.chunks.erase(cx, name);
            } else if let Some(pins) = store.chunks.store().owed(&name)? {
                count += pins.listed().len() / PINS_PER_ITEM;
                items.push(Item::Chunk(name, pins));
            } else {
                store.chunks.store_mut().forget(cx, &name)?;
            }
            if count >= most {
                break;
            }
        }
        let offer =
            (!items.is_empty()).then(|| Offer { slot, epoch: self.epoch, id: cx.rng.u64(), items });
        Ok((offer.map(|offer| Page { offer, receipts: Vec::new() }), count))
    }

    /// Deletes what enough members have, of a page that [is loaded](Page::is_loaded), unless the peer
    /// `spares` the slot. The journal drops a slot's roles only all at once.
    pub fn conclude(&mut self, cx: &mut Cx, store: &mut LocalStore, page: Page, spares: bool) {
        let Offer { slot, epoch, ref items, .. } = page.offer;
        let config = store.view.slot(slot);
        assert!(config.epoch == epoch, "receipts count only in their own epoch");
        assert!(store.slots.get(slot).is_none(), "a member hands nothing over");
        let mut has_roles = false;
        for (at, item) in items.iter().enumerate() {
            has_roles |= !matches!(item, Item::Chunk(..));
            // After a restart a bad body seems to be held, so this may be the last good one.
            let is_in_doubt =
                matches!(item, Item::Chunk(hash, _) if store.view.may_have_lost(hash));
            if is_in_doubt || !page.is_safe(cx, &config, at) {
                self.kept = self.kept.saturating_add(1);
                self.served.retain(|&peer| page.has(peer, at));
            } else if spares {
                self.has_spared = true;
            } else if let Item::Chunk(hash, pins) = item
                // A write that was under way may have added a pin, which the next pass offers.
                && store.chunks.store().owed(hash).is_ok_and(|it| it.is_none_or(|it| pins.covers(&it)))
            {
                if cx.probe.marks {
                    cx.emit(Event::HandedOver { slot, epoch, hash: *hash });
                }
                self.has_freed |= store.chunks.store_mut().forget(cx, hash).is_ok();
            }
        }
        if has_roles && self.kept == 0 && !self.has_spared && self.roles.is_empty() {
            store.replicas.drop_slot(slot);
            self.has_freed = true;
        }
    }
}

impl Page {
    pub fn offer(&self) -> Offer {
        self.offer.clone()
    }

    pub fn len(&self) -> usize {
        self.offer.items.len()
    }

    /// Whether the index can answer for all of its chunks. It reads those that it can't.
    pub fn is_loaded(&self, store: &LocalStore) -> bool {
        self.offer.chunks().filter(|hash| store.chunks.store().known(hash).is_err()).count() == 0
    }

    /// Takes a receipt, and says whether there is no other to wait for.
    pub fn take(&mut self, cx: &Cx, view: &View, from: PeerId, receipt: Receipt) -> bool {
        let config = view.slot(self.offer.slot);
        let has_answered = |peer| self.receipts.iter().any(|(other, _)| *other == peer);
        if receipt.id != self.offer.id || !config.up.contains(&from) || has_answered(from) {
            return false;
        }
        self.receipts
            .push((from, if receipt.has.len() == self.len() { receipt.has } else { vec![] }));
        self.receipts.len() == config.up.len()
            || (0..self.len()).all(|at| self.is_safe(cx, &config, at))
    }

    fn has(&self, peer: PeerId, at: usize) -> bool {
        self.receipts.iter().any(|(from, has)| *from == peer && has.get(at) == Some(&true))
    }

    /// The one test for deleting an item. A sole holder is a quorum by itself, but this peer may
    /// have the second copy of what it acknowledged.
    fn is_safe(&self, cx: &Cx, config: &SlotConfig, at: usize) -> bool {
        let disks = if cx.bug("handover-trusts-sole-holder") { 1 } else { 2 };
        config.is_quorum(|peer| self.has(peer, at))
            && config.members().filter(|&peer| self.has(peer, at)).count() >= disks
            || cx.bug("handover-deletes-unconfirmed")
    }
}

/// The logs between two points, and with the first of all, the fences.
fn role_items(store: &LocalStore, slot: SlotId, first: u64, last: u64) -> Vec<Item> {
    let Some(contents) = store.replicas.contents(slot) else { return Vec::new() };
    let roles = contents.roles.from(first).take_while(|(point, _)| *point <= last);
    let logs = roles.map(|(_, role)| (role, store.replicas.last_of(role)));
    let logs = logs.filter(|(_, last)| *last > Pos::default());
    let fence = |(role, &generation)| Item::Fence(Fence { role: Clone::clone(role), generation });
    let logs = logs.map(|(role, last)| Item::Log(role.clone(), last));
    let floor = Some(contents.fences.floor()).filter(|it| it.0 > 0).map(Item::Floor);
    let fences = contents.fences.iter().map(fence).chain(floor);
    logs.chain(fences.take_while(|_| first == 0)).collect()
}
