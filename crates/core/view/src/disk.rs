//! What a view records about a member's disk.

use crate::planner::leaves_to_one_host;
use crate::shares::{CAP_PERCENT_BY_SIZE, Shares};
use crate::view::Row;
use crate::{Candidate, Member, View};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::{Holders, PeerId, SlotConfig, SlotId};
use serde::{Deserialize, Serialize};

/// Moves fill a disk up to this many tenths, which leaves the rest for new writes.
const FILL_TENTHS: u128 = 9;

/// A small peer keeps about one part in this many of its size back from chunks.
const KEPT_PART: u64 = 8;

/// About the least and the most that any peer keeps back.
const LEAST_KEPT: u64 = 2 << 20;
const MOST_KEPT: u64 = 256 << 20;

/// What a disk can still do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Condition {
    /// It takes everything.
    #[default]
    Sound,
    /// It has no space for new chunks.
    Full,
    /// Its operations fail.
    Failing,
}

/// How many slots fit on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Space {
    /// The bytes that the peer holds, and those that it could add.
    pub capacity: u64,
    /// The size of its average slot. Hashing makes that the size of any other too.
    pub slot_bytes: u64,
}

/// A member's last word on its disk. It outlasts a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Disk {
    /// What it can still do.
    pub condition: Condition,
    /// `None` while it could take at least as much again as it holds, unless [it is asked](View::asks_for_slot_bytes).
    pub space: Option<Space>,
    /// The most bytes that its files may take, if it was given a size.
    pub size: Option<u64>,
}

impl Space {
    /// What a peer says in place of `space` while it has no memory to copy roles. No slot fits,
    /// but the figure keeps the count of those that its disk alone would take.
    pub fn without_memory(space: Option<Space>) -> Space {
        let slots = space.map_or(u64::MAX, |it| it.slots()).min(u32::MAX.into());
        Space { capacity: 0, slot_bytes: u64::MAX - slots }
    }

    /// That count, if the figure is of a peer without memory.
    pub fn slots_without_memory(&self) -> Option<u32> {
        u32::try_from(u64::MAX - self.slot_bytes).ok().filter(|_| self.capacity == 0)
    }

    /// How many slots moves may put on it.
    fn slots(&self) -> u64 {
        let bytes = (u128::from(self.capacity) * FILL_TENTHS / 10) as u64;
        bytes.checked_div(self.slot_bytes).unwrap_or(u64::MAX)
    }
}

impl Disk {
    /// Whether it has room for this many slots in all.
    pub fn fits(&self, slots: u64) -> bool {
        self.space.is_none_or(|space| slots <= space.slots())
    }

    /// The same for slots that need no memory.
    pub(crate) fn fits_without_memory(&self, slots: u64) -> bool {
        self.slots_by_own_word().is_none_or(|most| slots <= most)
    }

    /// How many slots fit, whatever its memory, if it has said.
    pub(crate) fn slots_by_own_word(&self) -> Option<u64> {
        self.space.map(|it| it.slots_without_memory().map_or_else(|| it.slots(), u64::from))
    }

    /// How many slots of this size fit, if it has said how large it is.
    pub(crate) fn slots_of_size(&self, slot_bytes: u64) -> Option<u64> {
        let told = self.space.filter(|it| it.slots_without_memory().is_none());
        let by_size = self.size.map(|size| size - size / KEPT_PART);
        Some(Space { capacity: told.map(|it| it.capacity).or(by_size)?, slot_bytes }.slots())
    }
}

/// The middle one of `words`, each of which counts as often as it says.
fn median<T: Ord>(words: impl Iterator<Item = (T, usize)>) -> Option<T> {
    let mut words: Vec<_> = words.collect();
    words.sort_unstable();
    let (all, mut counted) = (words.iter().map(|it| it.1).sum::<usize>(), 0);
    let is_median = |word: &(T, usize)| {
        counted += word.1;
        counted * 2 >= all
    };
    Some(words.into_iter().find(is_median)?.0)
}

impl View {
    /// Whether settling would give the member no more slots than fit on its disk. One that is out
    /// and came back for a share too large would fill up and lose it again.
    pub fn may_settle(&self, member: &Member) -> bool {
        let Some(mut space) = member.disk.space.filter(|_| member.out) else { return true };
        // Its own figure dates from when it went out, and much may have been deleted since.
        let words = [self.slot_bytes_by_size(), self.told_slot_bytes()];
        space.slot_bytes = words.into_iter().flatten().fold(space.slot_bytes, u64::min);
        let ration = member.ration.slots.filter(|_| member.ration.is_firm);
        if ration.is_some_and(|it| u64::from(it) <= space.slots()) {
            return true;
        }
        let own = member.candidate(PeerId(0), PeerId(0));
        let mut all = self.candidates(self.takers());
        all.push(own);
        self.share_among(&all)(&own) <= space.slots()
    }

    /// Whether the member is out, but only until its probation is over.
    pub(crate) fn is_about_to_return(&self, member: &Member) -> bool {
        member.out && !member.draining && member.is_returning() && self.may_settle(member)
    }

    /// About the most slots that the target for `all` gives one of them.
    fn share_among(&self, all: &[Candidate]) -> impl Fn(&Candidate) -> u64 + use<> {
        let (shares, slots) = (Shares::among(all), u128::from(self.slot_count()));
        let total: u128 = all.iter().map(|it| u128::from(shares.of(it))).sum();
        let percent = u128::from(shares.cap_percent());
        move |own| {
            let share = slots * 3 * u128::from(shares.of(own)) * percent;
            share.div_ceil(total * 100).min(slots) as u64
        }
    }

    /// The most slots for each peer, whatever it says of their size: its share, or as many as fit by
    /// the word of the others. Its own word lags while it fills, and is missing until half way.
    pub(crate) fn slot_limits(&self) -> BTreeMap<PeerId, u64> {
        // Most holders must have said something.
        let Some(slot_bytes) = median(self.slot_sizes()).flatten() else { return BTreeMap::new() };
        let all = self.candidates(self.takers());
        let share = self.share_among(&all);
        // What a large peer can't hold of its share falls to the others.
        let caps = Shares::among(&all).levelled(&all, self.slot_count(), CAP_PERCENT_BY_SIZE);
        let limit = |(((peer, member), own), cap): (((PeerId, &Member), &Candidate), u64)| {
            Some((peer, member.disk.slots_of_size(slot_bytes)?.max(cap).max(share(own))))
        };
        // The word of a peer that is out dates from when it went, and slots may have grown since.
        let spares = self.members().filter(|(_, it)| it.out);
        let of_spares =
            spares.filter_map(|(peer, it)| Some((peer, it.disk.slots_of_size(slot_bytes)?)));
        self.takers().zip(&all).zip(caps).filter_map(limit).chain(of_spares).collect()
    }

    /// What a slot takes: the median over the copies whose holders say.
    pub(crate) fn told_slot_bytes(&self) -> Option<u64> {
        median(self.slot_sizes().filter_map(|(bytes, held)| Some((bytes?, held))))
    }

    /// What each peer whose word is current says that a slot takes, and how many it has.
    fn slot_sizes(&self) -> impl Iterator<Item = (Option<u64>, usize)> {
        let current = self.members().filter(|(_, member)| member.is_up() && !member.out);
        current.map(|(peer, member)| {
            let space = member.disk.space.filter(|_| !member.lacks_memory());
            (space.map(|it| it.slot_bytes), self.slots_of(peer).len())
        })
    }

    /// About the most that a slot takes, going by the peers with a size. One that says nothing of
    /// its space is under half full.
    fn slot_bytes_by_size(&self) -> Option<u64> {
        let word = |(peer, member): (PeerId, &Member)| {
            let bound = (member.disk.size? / 2).checked_div(self.slots_of(peer).len() as u64)?;
            let space = member.disk.space.filter(|_| !member.lacks_memory());
            Some(space.map_or(bound, |space| space.slot_bytes))
        };
        let mut words: Vec<u64> = self.takers().filter_map(word).collect();
        words.sort_unstable();
        words.get(words.len() / 2).copied()
    }

    /// Whether the peers that have reached their size hold more than all others have room for.
    /// Putting them out would then only waste their disks, and fill the others sooner.
    /// It looks at every member.
    pub fn is_full(&self) -> bool {
        self.is_full_with(&[])
    }

    /// The same, once `filled` have no room either.
    fn is_full_with(&self, filled: &[PeerId]) -> bool {
        let Some(slot_bytes) = self.slot_bytes_by_size() else { return false };
        // A slot that is moving counts for its new holder alone.
        let mut leaving = BTreeMap::<PeerId, u64>::new();
        for config in self.unusual_slots().map(|slot| self.slot(slot)) {
            let leaves = |peer: &PeerId| config.next.as_ref().is_some_and(|it| !it.contains(peer));
            for peer in config.holders.iter().copied().filter(leaves) {
                *leaving.entry(peer).or_default() += 1;
            }
        }
        let (mut needed, mut spare) = (0, 0);
        for (peer, member) in self.members().filter(|(_, member)| member.is_up()) {
            let held = self.slots_of(peer).len() as u64 - leaving.get(&peer).unwrap_or(&0);
            let is_filled = filled.contains(&peer);
            if member.has_reached_size() || is_filled && member.may_reach_size() {
                needed += held;
            } else if member.can_write() && member.takes_slots() && !is_filled {
                // A weight says nothing of a disk. One with no size has room until it says otherwise.
                let capacity = member.disk.size.unwrap_or(u64::MAX);
                let space = member.disk.space.unwrap_or(Space { capacity, slot_bytes });
                spare += space.slots().min(self.slot_count().into()).saturating_sub(held);
            }
        }
        needed > spare
    }

    /// Whether a chunk that the members with `has_it` store may be acknowledged. A quorum on one
    /// host will do only if no member on another is up with a disk that works, or is to stay.
    pub fn is_stored_safely(&self, config: &SlotConfig, has_it: impl Fn(PeerId) -> bool) -> bool {
        config.is_quorum(&has_it) && !self.lacks_second_host(config, has_it)
    }

    fn lacks_second_host(&self, config: &SlotConfig, has_it: impl Fn(PeerId) -> bool) -> bool {
        let Some(&first) = config.up.iter().find(|&&peer| has_it(peer)) else { return false };
        let is_elsewhere = |peer: &PeerId| self.host_of(*peer) != self.host_of(first);
        let mut others = config.up.iter().copied().filter(is_elsewhere);
        !others.clone().any(has_it)
            && others.any(|peer| self.has_working_disk(peer))
            && config.next.as_ref().is_none_or(|next| next.iter().any(is_elsewhere))
    }

    fn has_working_disk(&self, peer: PeerId) -> bool {
        self.member(peer).is_some_and(|it| it.can_write() || it.disk.condition == Condition::Full)
    }

    /// Whether the slot takes no new chunk while its holders that are `full` refuse it.
    /// In a full fabric nobody would ever make the third copy, so there one is too many.
    pub fn are_too_many_full(
        &self,
        config: &SlotConfig,
        full: &[PeerId],
        is_full: impl FnOnce() -> bool,
    ) -> bool {
        let is_at_size = |&peer: &PeerId| self.member(peer).is_some_and(Member::has_reached_size);
        let takes_it = |peer| !full.contains(&peer) && self.has_working_disk(peer);
        !full.is_empty()
            && (full.len() * 2 >= config.holders.len()
                || config.is_quorum(takes_it) && self.lacks_second_host(config, takes_it)
                || full.iter().any(is_at_size) && is_full())
    }

    /// Whether every slot that takes new chunks would go on doing so if `peers` filled up.
    pub fn can_do_without(&self, peers: &[PeerId]) -> bool {
        let can_write = |peer| self.member(peer).is_some_and(Member::can_write);
        let goes_on = |slot| {
            let config = self.slot(slot);
            !self.is_stored_safely(&config, can_write)
                || self.is_stored_safely(&config, |it| can_write(it) && !peers.contains(&it))
        };
        peers.iter().all(|&peer| self.slots_of(peer).all(goes_on))
            && (self.is_full() || !self.is_full_with(peers))
    }

    /// How many slots have too many full holders. It looks at every slot.
    pub fn full_slots(&self) -> usize {
        let is_full = self.is_full();
        let has_no_room = |peer: &PeerId| {
            self.member(*peer).is_some_and(|it| it.is_up() && it.disk.condition == Condition::Full)
        };
        let refuses = |&(slot, row): &(SlotId, &Row)| {
            let full: Holders = row.holders().into_iter().filter(has_no_room).collect();
            !full.is_empty() && self.are_too_many_full(&self.slot(slot), &full, || is_full)
        };
        self.rows().filter(refuses).count()
    }

    /// Whether some peer besides `holders` could take one more slot.
    pub fn has_room_beside(&self, holders: &[PeerId]) -> bool {
        self.roomy_beside(holders).next().is_some()
    }

    /// Whether one of those could take the place of `leaver`, and not leave the slot to one host.
    pub fn has_successor(&self, holders: &[PeerId], leaver: PeerId) -> bool {
        self.roomy_beside(holders).any(|peer| {
            let next = holders.iter().map(|&it| if it == leaver { peer } else { it });
            !leaves_to_one_host(self, holders, &next.collect::<Holders>())
        })
    }

    fn roomy_beside(&self, holders: &[PeerId]) -> impl Iterator<Item = PeerId> {
        let has_room = |&(peer, member): &(PeerId, &Member)| {
            let slots = self.slots_of(peer).len() as u64 + 1;
            !holders.contains(&peer) && member.can_write() && member.disk.fits(slots)
        };
        self.takers().filter(has_room).map(|(peer, _)| peer)
    }
}

impl Member {
    /// Whether it is up, and has lately had no memory to copy a role.
    pub fn lacks_memory(&self) -> bool {
        self.is_up() && self.disk.space.is_some_and(|it| it.slots_without_memory().is_some())
    }

    /// Whether its size is what limits it. Room that another program takes may soon be back.
    pub(crate) fn is_limited_by_size(&self) -> bool {
        let told = self.disk.space.filter(|it| it.slots_without_memory().is_none());
        self.disk.size.is_some_and(|size| {
            let usable = size.saturating_sub((size / KEPT_PART).clamp(LEAST_KEPT, MOST_KEPT));
            told.is_none_or(|it| u128::from(it.capacity) * 10 >= u128::from(usable) * FILL_TENTHS)
        })
    }

    /// Whether it is full because it holds most of its size, and not because its disk is smaller.
    pub fn has_reached_size(&self) -> bool {
        self.disk.condition == Condition::Full && self.disk.space.is_some() && self.may_reach_size()
    }

    /// Whether it has a size, and has not said that its disk is much smaller.
    fn may_reach_size(&self) -> bool {
        let Disk { space, size, .. } = self.disk;
        size.is_some_and(|size| space.is_none_or(|space| space.capacity >= size / 2))
    }
}
