//! Which peers can take another slot.

use super::apart::leaves_to_one_host;
use super::steps::{lacks_memory, staying};
use crate::View;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use selvedge_types::{Holders, PeerId, SiteId, SlotId};

/// The search for a spare looks at so many that have room, before it goes through the sites.
const SPARES_COMPARED: usize = 16;

/// Some peers that had room at first, and the same by site.
#[derive(Default)]
struct Spares {
    all: Vec<PeerId>,
    by_site: BTreeMap<SiteId, Vec<PeerId>>,
}

/// `holders` with `incoming` in the place of the `outgoing` one, or else added.
pub(super) fn with(holders: &[PeerId], outgoing: Option<usize>, incoming: PeerId) -> Holders {
    let mut next: Holders = holders.iter().copied().collect();
    match outgoing {
        Some(index) => next[index] = incoming,
        None => next.push(incoming),
    }
    next
}

/// The peers' room during one pass of housekeeping.
pub(super) struct Room<'a> {
    view: &'a View,
    /// The moves to each peer that this pass has started.
    taken: BTreeMap<PeerId, u64>,
    /// The most slots for those peers that have such a limit.
    limits: BTreeMap<PeerId, u64>,
    /// Those that had room at first, and mean to stay: the ones that take slots, and those that are out.
    spares: [Spares; 2],
    /// The same for those that have had no memory for some role.
    last_resorts: [Spares; 2],
}

impl View {
    /// Says of any peer whether it is offered another slot.
    pub(crate) fn admitter(&self) -> impl Fn(PeerId) -> bool {
        let room = Room::new(self);
        move |peer| room.admits(peer)
    }

    /// Whether `peer` has slots, and no other peer has room for any of them.
    pub fn has_no_room_for_slots_of(&self, peer: PeerId) -> bool {
        let room = Room::new(self);
        let has_taker = |slot| {
            let holders = self.slot(slot).holders;
            let staying = staying(&holders, holders.iter().position(|&it| it == peer).or(Some(0)));
            let spare = room.any_spare(slot, &holders, false, &staying);
            spare.is_some_and(|it| {
                !self.is_up(peer) || !leaves_to_one_host(self, &holders, &with(&staying, None, it))
            })
        };
        self.slots_of(peer).len() > 0 && !self.slots_of(peer).any(has_taker)
    }
}

impl<'a> Room<'a> {
    pub fn new(view: &'a View) -> Room<'a> {
        let (taken, spares, last_resorts) = Default::default();
        let mut room = Room { view, taken, limits: view.slot_limits(), spares, last_resorts };
        for (peer, member) in view.members() {
            if !member.draining && room.has_disk(peer) {
                let lists =
                    if member.lacks_memory() { &mut room.last_resorts } else { &mut room.spares };
                let spares = &mut lists[usize::from(member.out)];
                spares.all.push(peer);
                spares.by_site.entry(member.site).or_default().push(peer);
            }
        }
        room
    }

    /// Whether `peer` is offered slots.
    pub fn admits(&self, peer: PeerId) -> bool {
        self.has_disk(peer) && !lacks_memory(self.view, peer)
    }

    /// Whether a move to `peer` may start.
    pub fn has_disk(&self, peer: PeerId) -> bool {
        let taken = self.taken.get(&peer).copied().unwrap_or(0);
        let slots = self.view.slots_of(peer).len() as u64 + taken + 1;
        self.view
            .member(peer)
            .is_some_and(|member| member.can_write() && member.disk.fits_without_memory(slots))
            && self.limits.get(&peer).is_none_or(|&most| slots <= most)
    }

    /// Lets no more moves to `peer` start.
    pub fn close(&mut self, peer: PeerId) {
        self.limits.insert(peer, 0);
    }

    /// Counts a move to `peer`.
    pub fn take(&mut self, peer: PeerId) {
        *self.taken.entry(peer).or_default() += 1;
    }

    /// A peer for a slot that can't wait for those of its target, as far apart as can be from the
    /// holders that are `staying`. One that is out will have to pass the slot on, so it serves only if a copy `is_lacking`.
    pub fn spare(
        &self,
        slot: SlotId,
        holders: &[PeerId],
        is_lacking: bool,
        staying: &[PeerId],
    ) -> Option<PeerId> {
        self.choose(&self.spares, slot, holders, is_lacking, staying)
    }

    /// A spare, or one without memory if no other has room. This slot's roles may fit there.
    pub fn any_spare(
        &self,
        slot: SlotId,
        holders: &[PeerId],
        is_lacking: bool,
        staying: &[PeerId],
    ) -> Option<PeerId> {
        self.spare(slot, holders, is_lacking, staying).or_else(|| {
            let peer = self.choose(&self.last_resorts, slot, holders, is_lacking, staying)?;
            // The move would be given up for such a one.
            self.spare(slot, holders, true, staying).is_none().then_some(peer)
        })
    }

    fn choose(
        &self,
        lists: &[Spares; 2],
        slot: SlotId,
        holders: &[PeerId],
        is_lacking: bool,
        staying: &[PeerId],
    ) -> Option<PeerId> {
        let view = self.view;
        let crowding = |peer: &PeerId| view.crowding(&with(staying, None, *peer));
        let is_usable = |peer: &PeerId| !holders.contains(peer) && self.has_disk(*peer);
        let has_own_host =
            |peer: &PeerId| staying.iter().all(|&it| view.host_of(it) != view.host_of(*peer));
        let best_of = |spares: &Spares| {
            let near = in_turn(&spares.all, slot).filter(is_usable).take(SPARES_COMPARED);
            let near = near.min_by_key(crowding)?;
            if crowding(&near) == view.crowding(staying) {
                return Some(near);
            }
            let of_site = |peers| in_turn(peers, slot).filter(has_own_host).find(is_usable);
            let far = spares.by_site.values().map(Vec::as_slice).filter_map(of_site);
            [near].into_iter().chain(far).min_by_key(crowding)
        };
        lists.iter().take(1 + usize::from(is_lacking)).find_map(best_of)
    }
}

/// All of `peers`, from a place that differs between slots.
fn in_turn(peers: &[PeerId], slot: SlotId) -> impl Iterator<Item = PeerId> {
    let start = crate::target::mix(slot.0.into()).checked_rem(peers.len() as u64).unwrap_or(0);
    let (before, after) = peers.split_at(start as usize);
    after.iter().chain(before).copied()
}
