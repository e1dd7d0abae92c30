//! The turns that one peer keeps, within a fixed budget of memory.
//!
//! Half of it is for *open* stretches, which end at a role's present state and so need no copy of
//! it. The other half is for those around a change of owner. They are *closed* with a copy of the
//! state when later turns would push them out, or when the role goes on at another peer.

use crate::turn::Logged;
use alloc::{collections::VecDeque, sync::Arc, vec::Vec};
use core::ops::Bound;
use selvedge_role::State;
use selvedge_types::operation::HistoryCursor;
use selvedge_types::{Bytes, Duration, Pos, RoleId, Table, Time};
use serde::{Deserialize, Serialize};

/// The budget, unless that is over a 32nd of the peer's memory.
const BUDGET: u64 = 32 << 20;
/// The most for one role's open stretch.
const ROLE_BYTES: usize = 2 << 20;
/// Turns are allocated and dropped in blocks of this size, or of one turn.
const BLOCK_BYTES: usize = 4 << 10;
/// A closed stretch makes way only after this time. That bounds how fast states are copied.
const LEAST_LIFE: Duration = Duration::from_secs(60);
/// How much of a state is sent at a time.
const PAGE_BYTES: usize = 1 << 20;

/// A role's state after its last record, and the size of that.
pub type Anchor = (Arc<State>, u64);

#[derive(Default)]
struct Turns {
    /// Each with whether the role came to this peer in one of its turns.
    blocks: VecDeque<(Vec<u8>, bool)>,
    bytes: usize,
    end: Pos,
    /// The peer's count of turns at the last one.
    used: u64,
}

struct Closed {
    turns: Turns,
    state: Arc<State>,
    bytes: usize,
    at: Time,
    /// The turns after this index were undone, since they never committed.
    stands_to: u64,
}

/// Some of a stretch of turns, and of the state at its end.
#[derive(Debug, Serialize, Deserialize)]
pub struct Part {
    pub(crate) end: Pos,
    pub(crate) stands_to: u64,
    pub(crate) turns: Bytes,
    pub(crate) pairs: Vec<(Bytes, Bytes)>,
    pub(crate) is_last: bool,
}

/// The recent turns of the roles that a peer owns or has owned.
pub struct Histories {
    /// Half of the budget.
    half: usize,
    open: Table<RoleId, Turns>,
    open_bytes: usize,
    closed: Table<RoleId, Vec<Closed>>,
    /// The role of each closed stretch and when it was closed, oldest first.
    closings: VecDeque<(Time, RoleId)>,
    closed_bytes: usize,
    turns: u64,
    now: Time,
}

impl Histories {
    /// For a peer that has so many bytes of `memory`.
    pub fn new(memory: u64) -> Histories {
        let (open, open_bytes, closed, closings, closed_bytes, turns, now) = Default::default();
        let half = (BUDGET.min(memory / 32) / 2) as usize;
        Histories { half, open, open_bytes, closed, closings, closed_bytes, turns, now }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.open_bytes + self.closed_bytes
    }

    /// Takes the time, which need not be exact.
    pub fn set_time(&mut self, now: Time) {
        self.now = now;
    }

    /// Whether it has turns that lead up to the role's present state.
    pub fn is_open(&self, role: &RoleId) -> bool {
        self.open.contains_key(role)
    }

    /// Whether it has any turns of the role.
    pub fn has(&self, role: &RoleId) -> bool {
        self.is_open(role) || self.closed.contains_key(role)
    }

    /// Keeps a record, with its turn's input if this peer ran it. Call [`Histories::trim`] once
    /// the role's last record is kept.
    pub fn push(&mut self, role: &RoleId, record: Logged, given: &[u8], is_takeover: bool) {
        let size = record.size_with(given);
        if size > ROLE_BYTES.min(self.half / 2) {
            return drop(self.take_open(role));
        }
        let turns = match self.open.get_mut(role) {
            Some(turns) => turns,
            None => self.open.entry(role.clone()).or_default(),
        };
        if turns.blocks.back().is_none_or(|(block, _)| block.capacity() - block.len() < size) {
            let block = Vec::with_capacity(size.max(BLOCK_BYTES));
            turns.bytes += block.capacity();
            self.open_bytes += block.capacity();
            turns.blocks.push_back((block, false));
        }
        let (block, has_takeover) = turns.blocks.back_mut().expect("one has just been added");
        record.append_with(given, block);
        *has_takeover |= is_takeover;
        self.turns += 1;
        (turns.end, turns.used) = (record.pos, self.turns);
    }

    /// Keeps to the budget. The busiest roles give way first, and then those longest unused.
    pub fn trim(&mut self, role: &RoleId, anchor_of: impl Fn(&RoleId) -> Anchor) {
        self.shorten(role, ROLE_BYTES, &anchor_of);
        if self.open_bytes <= self.half {
            return;
        }
        let (goal, mut most) = (self.half / 4 * 3, ROLE_BYTES);
        let left_at = |most: usize| self.open.values().map(|it| it.bytes.min(most)).sum::<usize>();
        while most > 4 * BLOCK_BYTES && left_at(most) > goal {
            most /= 2;
        }
        let roles = self.open.iter().map(|(role, it)| (it.used, it.bytes, role.clone()));
        let mut roles = Vec::from_iter(roles);
        roles.sort_unstable_by_key(|it| it.0);
        for most in [most, 0] {
            for (_, bytes, role) in &roles {
                if self.open_bytes > goal && *bytes > most {
                    self.shorten(role, most, &anchor_of);
                }
            }
        }
    }

    fn shorten(&mut self, role: &RoleId, most: usize, anchor_of: &impl Fn(&RoleId) -> Anchor) {
        while let Some(turns) = self.open.get_mut(role).filter(|it| it.bytes > most) {
            if core::mem::take(&mut turns.blocks[0].1) {
                self.close(role, anchor_of(role));
            } else if turns.blocks.len() == 1 {
                self.take_open(role);
            } else if let Some((block, _)) = turns.blocks.pop_front() {
                turns.bytes -= block.capacity();
                self.open_bytes -= block.capacity();
            }
        }
    }

    fn take_open(&mut self, role: &RoleId) -> Option<Turns> {
        self.open.remove(role).inspect(|turns| self.open_bytes -= turns.bytes)
    }

    /// Closes the role's open stretch, if there is room for it.
    fn close(&mut self, role: &RoleId, (state, state_bytes): Anchor) {
        let Some(turns) = self.open.get(role) else { return };
        let bytes = turns.bytes + state_bytes as usize;
        while bytes <= self.half
            && self.closed_bytes + bytes > self.half
            && let Some((at, oldest)) =
                self.closings.pop_front_if(|it| self.now - it.0 > LEAST_LIFE)
        {
            self.drop_closed(&oldest, at);
        }
        if self.closed_bytes + bytes <= self.half
            && let Some(turns) = self.take_open(role)
        {
            let closed = Closed { turns, state, bytes, at: self.now, stands_to: u64::MAX };
            self.closed.entry(role.clone()).or_default().push(closed);
            self.closings.push_back((self.now, role.clone()));
            self.closed_bytes += bytes;
        }
    }

    fn drop_closed(&mut self, role: &RoleId, up_to: Time) {
        let Some(all) = self.closed.get_mut(role) else { return };
        all.extract_if(.., |it| it.at <= up_to).for_each(|it| self.closed_bytes -= it.bytes);
        if all.is_empty() {
            self.closed.remove(role);
        }
    }

    /// The role's log, which is still at `anchor`, goes on from the index `joint` with another
    /// owner's records.
    pub fn hand_over(&mut self, role: &RoleId, anchor: Anchor, joint: u64) {
        self.close(role, anchor);
        self.take_open(role);
        for closed in self.closed.get_mut(role).into_iter().flatten() {
            closed.stands_to = closed.stands_to.min(joint);
        }
    }

    /// Drops all that it has of the role.
    pub fn forget(&mut self, role: &RoleId) {
        self.take_open(role);
        if self.closed.contains_key(role) {
            self.drop_closed(role, Time::NEVER);
            self.closings.retain(|it| it.1 != *role);
        }
    }

    /// Where each of the role's closed stretches ends.
    pub fn closed(&self, role: &RoleId) -> Vec<Pos> {
        self.closed.get(role).into_iter().flatten().map(|it| it.turns.end).collect()
    }

    /// What `cursor` asks for, if it is still kept. The role's log has `state` at its `end`.
    pub fn part(&self, cursor: &HistoryCursor, state: &State, end: Pos) -> Option<Part> {
        let HistoryCursor { role, closed, known_to, after_key } = cursor;
        let (turns, state, end, stands_to) = match *closed {
            None => (self.open.get(role).filter(|it| it.end == end), state, end, u64::MAX),
            Some(end) => {
                let it = self.closed.get(role)?.iter().find(|it| it.turns.end == end)?;
                (Some(&it.turns), &*it.state, end, it.stands_to)
            }
        };
        let mut blocks = Vec::new();
        for (block, _) in turns.iter().flat_map(|it| &it.blocks).rev() {
            blocks.push(&block[..]);
            if postcard::from_bytes::<(&[u8], Pos)>(block).is_ok_and(|it| it.1.index <= *known_to) {
                break;
            }
        }
        blocks.reverse();
        let mut rest = state.range::<[u8], _>((Bound::Excluded(&after_key[..]), Bound::Unbounded));
        let (mut pairs, mut bytes) = (Vec::new(), 0);
        while bytes < PAGE_BYTES
            && let Some((key, value)) = rest.next()
        {
            bytes += key.len() + value.len() + 64;
            pairs.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
        }
        let (turns, is_last) = (blocks.concat().into(), rest.next().is_none());
        Some(Part { end, stands_to, turns, pairs, is_last })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_types::Rng;

    #[test]
    fn it_keeps_to_its_budget_and_busy_roles_push_out_no_quiet_one() {
        for roles in [20, 50_000] {
            let (mut histories, mut rng) = (Histories::new(256 << 20), Rng::new(roles));
            let (zeros, quiet) = (Bytes::from(alloc::vec![0; 3 << 20]), "list/q".parse().unwrap());
            for index in 0..100_000 {
                let other = RoleId::new("list", rng.below(roles)).unwrap();
                let role = if index == 0 { &quiet } else { &other };
                let size = if rng.one_in(5000) { rng.below(3 << 20) } else { rng.below(500) };
                let (pos, writes) =
                    (Pos { index, ..Pos::default() }, &zeros.slice(..size as usize));
                histories.set_time(Time(index * 10_000_000));
                histories.push(role, Logged { pos, writes, replaced: &[] }, b"", rng.one_in(500));
                histories.trim(role, |_| (Arc::default(), 100_000));
                assert!(histories.bytes() <= 8 << 20);
            }
            let blocks = histories.open.values().flat_map(|it| &it.blocks);
            assert_eq!(histories.open_bytes, blocks.map(|it| it.0.capacity()).sum::<usize>());
            assert_eq!(histories.has(&quiet), roles == 20);
            assert!(
                histories.closings.back().is_some_and(|it| histories.now - it.0 < 2 * LEAST_LIFE)
            );
        }
    }
}
