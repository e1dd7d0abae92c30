//! Tells the view how the disk is doing, once that has lasted or has changed by enough to matter.
//! The same report says when there is no memory for more slots.

use selvedge_holder::local_store::LocalStore;
use selvedge_types::disk::{DiskHealth, DiskState};
use selvedge_types::{Duration, PeerId, SlotId, Time, ViewVersion};
use selvedge_view::{Condition, Disk, Member, MemberRequest, Space};

/// Trouble is reported once it has lasted this long, or has come back this long after it began.
const TROUBLE_AFTER: Duration = Duration::from_secs(1);
/// It is over once the disk has been sound for this long.
const SOUND_AFTER: Duration = Duration::from_secs(5);
/// Space is worked out this often at most, when the peer is awake anyway.
const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// A figure is reported again when it has changed by one part in this many.
const TOLERANCE: u64 = 16;
/// A peer that had no room for its first slots says so for this long. They may have shrunk by then.
const TOO_SMALL_FOR: Duration = Duration::from_secs(600);
/// The same for one that had no memory to copy a role.
const NO_MEMORY_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct DiskReport {
    /// What the view should say, and which view that was, at the last look.
    last: Option<(Disk, ViewVersion)>,
    troubled_since: Option<Time>,
    /// When the condition changes, unless the disk does.
    due: Option<Time>,
    measure_at: Time,
    /// Until when a peer without slots goes by those that filled it as they came in.
    too_small_until: Time,
    no_memory_until: Time,
    /// What it has to say of its disk's space, which a lack of memory hides.
    space: Option<Space>,
}

impl DiskReport {
    pub fn look(&mut self, now: Time, store: &LocalStore) -> Option<MemberRequest> {
        self.due = None;
        let (me, member) = store.me().and_then(|me| Some((me, store.view.member(me)?)))?;
        let last = *self.last.get_or_insert((member.disk, store.view.version()));
        let mut disk = Disk { size: store.tuning.size, ..last.0 };
        if disk.space.is_some_and(|it| it.slots_without_memory().is_some()) {
            disk.space = self.space;
        }
        disk.condition = self.condition(now, store.disk_health(), disk.condition);
        let is_due = now >= self.measure_at || disk.condition != last.0.condition;
        if is_due && store.knows_free_space() {
            self.measure_at = now + MEASURE_EVERY;
            // With no figure, a peer that has reached its size would seem to have a smaller disk.
            let kept = disk.space.filter(|_| disk.condition == Condition::Full);
            let first_slots = self.first_slots(now, store, me, disk.space);
            disk.space = space(store, me, member, disk.space, first_slots).or(kept);
        }
        self.space = disk.space;
        if now < self.no_memory_until && disk.condition == Condition::Sound {
            disk.space = Some(Space::without_memory(disk.space));
        }
        self.last = Some((disk, store.view.version()));
        // One view may have met the request, and the next undone that with a late copy of an older one.
        let is_unmet = disk != member.disk && last.1 != store.view.version();
        (disk != last.0 || is_unmet).then_some(MemberRequest::Disk(disk))
    }

    /// There was no memory to copy a role of `slot`. A holder then yields the slot, which asks for
    /// another peer in its place.
    pub fn on_no_memory(
        &mut self,
        now: Time,
        store: &LocalStore,
        slot: SlotId,
    ) -> Option<MemberRequest> {
        let (me, config) = (store.me()?, &store.slots.get(slot)?.config);
        self.no_memory_until = now + NO_MEMORY_FOR;
        (config.holders.contains(&me) && store.view.has_room_beside(&config.holders))
            .then_some(MemberRequest::Yield { slot })
    }

    /// The least size of a slot, if the peer holds none since those that came in did not fit.
    fn first_slots(
        &mut self,
        now: Time,
        store: &LocalStore,
        me: PeerId,
        told: Option<Space>,
    ) -> Option<u64> {
        if store.slots.iter().any(|(_, slot)| slot.config.holders.contains(&me)) {
            self.too_small_until = Time(0);
            return None;
        }
        let known = told.filter(|_| now < self.too_small_until).map(|it| it.slot_bytes);
        let average =
            || store.chunks.stats().bytes.checked_div(store.chunks.occupied().count() as u64);
        let seen = (store.is_short_of_space() && store.slots.count() > 0).then(average).flatten();
        if seen.is_some() {
            self.too_small_until = now + TOO_SMALL_FOR;
        }
        known.max(seen)
    }

    fn condition(&mut self, now: Time, health: &DiskHealth, told: Condition) -> Condition {
        let (condition, from) = match health.state {
            DiskState::Sound => (Condition::Sound, health.since + SOUND_AFTER),
            ref state => {
                let since = *self.troubled_since.get_or_insert(health.since);
                let is_full = *state == DiskState::Full;
                (if is_full { Condition::Full } else { Condition::Failing }, since + TROUBLE_AFTER)
            }
        };
        if now < from {
            self.due = (condition != told || self.troubled_since.is_some()).then_some(from);
            return told;
        }
        self.troubled_since.take_if(|_| condition == Condition::Sound);
        condition
    }

    pub fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }
}

/// What to say of the disk's space, given what was `told` last.
fn space(
    store: &LocalStore,
    me: PeerId,
    member: &Member,
    told: Option<Space>,
    first_slots: Option<u64>,
) -> Option<Space> {
    // The roles' reserve counts on both sides, or the capacity would double as their slots left.
    let (chunks, (needed_by_roles, roles)) = (store.chunks.stats(), store.space_of_roles());
    let held = chunks.bytes + needed_by_roles;
    // The cache gives its space up as data needs it.
    let capacity = (chunks.disk_bytes + roles + store.cache_bytes())
        .saturating_add(store.disk_health().room())
        .min(held.saturating_add(store.chunks.store().room_in_index()));
    let is_asked = |times: u64| {
        let slot_bytes = (held * times).checked_div(store.view.slots_of(me).len() as u64);
        slot_bytes.is_some_and(|bytes| store.view.asks_for_slot_bytes(me, bytes))
    };
    let average = || {
        let slots = store.slots.iter().filter(|(_, slot)| slot.config.holders.contains(&me));
        held.checked_div(slots.count() as u64)
    };
    let slot_bytes = match told {
        // A peer that is losing its slots still has their data, so its average is only a bound.
        Some(told) if member.out => {
            told.slot_bytes.min(average().unwrap_or(u64::MAX)).max(first_slots.unwrap_or(0))
        }
        _ if first_slots.is_some() => first_slots?,
        None if capacity >= 2 * held && !is_asked(2) => return None,
        Some(_) if capacity >= 3 * held && !is_asked(3) => return None,
        _ => average()?,
    };
    let is_near = |old: u64, new: u64| old.abs_diff(new) <= old / TOLERANCE;
    let same =
        told.filter(|it| is_near(it.capacity, capacity) && is_near(it.slot_bytes, slot_bytes));
    same.or(Some(Space { capacity, slot_bytes }))
}
