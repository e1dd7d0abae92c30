//! The slots that this peer holds, but has yet to catch up on.
//!
//! Being trusted takes only names, and logs in memory. A copy counts once the peer has compared the
//! slot with every holder that is up, and has all that it took on its disk.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use selvedge_holder::local_store::{LocalStore, Slot};
use selvedge_holder::replication::Pulls;
use selvedge_store::Lsn;
use selvedge_types::{Cx, Duration, SlotId, TrustLevel};

/// How long a role's copy may be known to be behind before that is reported.
const LAG: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Backlog {
    /// Once a slot has been compared, the journal entry that ends what it took.
    behind: BTreeMap<SlotId, Option<Lsn>>,
    /// The other slots that lacked a body at the last look, in order.
    unfilled: Vec<SlotId>,
}

impl Backlog {
    /// The slots have entered a new epoch, perhaps after the peer was down.
    pub fn on_epoch(&mut self, store: &LocalStore, slots: &[SlotId], was_away: bool) {
        let is_behind = |held: &Slot| {
            is_holder(store, held) && (was_away || held.trust_level != TrustLevel::Trusted)
        };
        let slots = slots.iter().filter(|&&slot| store.slots.get(slot).is_some_and(is_behind));
        self.behind.extend(slots.map(|&slot| (slot, None)));
    }

    /// The peer has taken what every member that is up has of the slot.
    pub fn on_compared(&mut self, store: &LocalStore, slot: SlotId) {
        if let Some(end @ None) = self.behind.get_mut(&slot)
            && store.trusted_slot(slot).is_some()
        {
            *end = Some(store.replicas.journal().last());
        }
    }

    pub fn has(&self, slot: SlotId) -> bool {
        self.behind.contains_key(&slot)
    }

    /// How many slots the peer has yet to catch up on.
    pub fn count(&self, store: &LocalStore) -> usize {
        self.behind.iter().filter(|&(&slot, &end)| is_behind(store, slot, end)).count()
    }

    /// Whether there are none.
    pub fn is_empty(&self, store: &LocalStore) -> bool {
        !self.behind.iter().any(|(&slot, &end)| is_behind(store, slot, end))
    }

    /// Counts those slots, and the others that have lacked a body since the last look.
    pub fn look(&mut self, cx: &Cx, store: &LocalStore) -> (usize, usize) {
        let untrusted =
            store.slots.iter().filter(|(_, held)| held.trust_level != TrustLevel::Trusted);
        self.behind.extend(untrusted.map(|(slot, _)| (slot, None)));
        self.behind.retain(|&slot, &mut end| is_behind(store, slot, end));
        let unfilled = store.chunks.unfilled().filter(|slot| !self.behind.contains_key(slot));
        let unfilled =
            unfilled.filter(|&slot| store.slots.get(slot).is_some_and(|it| is_holder(store, it)));
        let before = core::mem::replace(&mut self.unfilled, unfilled.collect());
        if cx.bug("health-counts-names") {
            return (self.behind.values().filter(|end| end.is_none()).count(), 0);
        }
        // After a loss, the comparison that has just found the names was the last warning.
        let lacking = self.unfilled.iter().filter(|&&slot| {
            before.binary_search(&slot).is_ok() || store.slots.get(slot).is_some_and(Slot::has_loss)
        });
        // A start that met the damage would have to catch up on every slot.
        let is_damaged = store.chunks.store().is_replacing_damage() && self.unfilled.is_empty();
        (if is_damaged { store.slots.count() } else { self.behind.len() }, lacking.count())
    }

    /// Counts the other slots that have a role whose log has been pulled for a while.
    pub fn lagging(&self, cx: &Cx, store: &LocalStore, pulls: &Pulls) -> usize {
        let roles = pulls.behind(store).filter(|(_, lag)| cx.now - lag.since >= LAG);
        let slots = roles.map(|(role, _)| store.slot_of(role)).filter(|slot| {
            let is_held = store.slots.get(*slot).is_some_and(|held| is_holder(store, held));
            is_held && !self.behind.contains_key(slot)
        });
        slots.collect::<BTreeSet<_>>().len()
    }
}

fn is_holder(store: &LocalStore, held: &Slot) -> bool {
    store.me().is_some_and(|me| held.config.holders.contains(&me))
}

fn is_behind(store: &LocalStore, slot: SlotId, end: Option<Lsn>) -> bool {
    let is_durable = end.is_some_and(|end| end <= store.replicas.journal().durable());
    store.slots.get(slot).is_some_and(|held| is_holder(store, held))
        && !(is_durable && store.chunks.is_filled(slot))
}
