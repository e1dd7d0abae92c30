//! One replica's copy of a role: its state, and the recent records that led to it.
//!
//! A record is applied as soon as it is accepted, committed or not, and can be undone while it is
//! in the tail. So owners and replicas keep the same thing, and a replica needs no commit index.

mod stored_state;

use super::record::{Pos, Record};
use alloc::collections::{BTreeMap, VecDeque};
use alloc::{borrow::Cow, sync::Arc, vec::Vec};
use bytes::BytesMut;
use selvedge_capture::Logged;
use selvedge_role::incident::is_of_an_incident;
use selvedge_role::{State, StateKey, Write, is_of_a_call};
use selvedge_types::Bytes;
use serde::{Deserialize, Serialize};
use stored_state::StoredState;

/// What an entry adds to the size of a state, beyond its own bytes.
const OVERHEAD: u64 = 64;
/// What it takes in memory on top of that. A tree's nodes are about half full, and the allocator rounds.
const TREE_BYTES: u64 = 128;
/// So many entries fit in a tree's first node, which each role is counted for.
const FIRST_NODE: usize = 11;
/// The same for a record in the tail: its place there, and the list of what it has replaced.
const APPLIED_BYTES: u64 = 192;
/// How much is allocated at a time for a page's keys and small values.
const PACKED_BYTES: usize = 4096;
const MAX_TAIL_BYTES: u64 = 32 << 20;

/// A key and its value.
pub type Pair = (Bytes, Bytes);

pub fn entry_size(key: &[u8], value_len: usize) -> u64 {
    (key.len() + value_len) as u64 + OVERHEAD
}

/// Takes about `bytes` of `entries`, as they count in memory. At least one, if there are any.
pub fn page_of<'a>(
    entries: &mut impl Iterator<Item = (&'a StateKey, &'a Bytes)>,
    bytes: u64,
) -> Vec<Pair> {
    let (mut pairs, mut total, mut packed) = (Vec::new(), 0, BytesMut::new());
    let mut pack = |part: &[u8]| {
        packed.reserve(if packed.capacity() < part.len() { PACKED_BYTES } else { 0 });
        packed.extend_from_slice(part);
        packed.split().freeze()
    };
    for (key, value) in entries {
        // Sharing a value gives it a counter for good, which may be larger than the value.
        pairs.push((pack(key), if value.len() < 256 { pack(value) } else { value.clone() }));
        total += entry_size(key, value.len());
        if total >= bytes {
            break;
        }
    }
    pairs
}

/// Adds a page's pairs to a state.
pub fn extend(state: &mut State, pairs: Vec<Pair>) {
    state.extend(pairs.into_iter().map(|(key, value)| (StateKey::from_slice(&key), value)));
}

struct Applied {
    record: Record,
    /// The values that writes replaced, each with its write's number.
    replaced: Vec<(usize, Bytes)>,
    size: u64,
}

/// The writes that take a log back to an earlier place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rewind {
    pub to: Pos,
    pub writes: Vec<Write>,
}

/// Enough about a log for another replica to find the last place that they share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSummary {
    /// The earliest index that it can be rewound to.
    pub base: u64,
    /// The last place of each generation since then, newest first.
    pub ends: Vec<Pos>,
}

/// A role's state, and the recent records that led to it.
#[derive(Default)]
pub struct Log {
    state: StoredState,
    state_bytes: u64,
    /// The part of that which async calls hold.
    held_bytes: u64,
    /// The part of it which failed turns take.
    incident_bytes: u64,
    /// The place just before the tail.
    base: Pos,
    tail: VecDeque<Applied>,
    tail_bytes: u64,
    /// No record after this index may leave the tail.
    keep_after: u64,
}

impl Log {
    /// A log that is `state` at `pos`, with no records.
    pub fn from_snapshot(pos: Pos, state: State) -> Log {
        let size = |(key, value): (&StateKey, &Bytes)| entry_size(key, value.len());
        let state_bytes = state.iter().map(size).sum();
        let held_bytes = state.iter().filter(|(key, _)| is_of_a_call(key)).map(size).sum();
        let incident_bytes = state.iter().filter(|(key, _)| is_of_an_incident(key)).map(size).sum();
        let state = StoredState::Open(Arc::new(state));
        let mut log =
            Log { state, state_bytes, held_bytes, incident_bytes, base: pos, ..Log::default() };
        log.trim(0, u64::MAX);
        log
    }

    /// A copy of the state.
    #[cfg(test)]
    pub fn snapshot(&self) -> State {
        State::clone(&self.state())
    }

    /// The state after the last record.
    pub fn state(&self) -> Cow<'_, Arc<State>> {
        self.state.read()
    }

    /// Whether it is what a deleted role has left, in little memory.
    pub fn is_packed(&self) -> bool {
        matches!(self.state, StoredState::Packed(_))
    }

    /// The size of the state.
    pub fn state_bytes(&self) -> u64 {
        self.state_bytes
    }

    /// The memory that the state takes, but for its tree's first node.
    pub fn state_memory(&self) -> u64 {
        self.state_bytes + self.state.tree_len().saturating_sub(FIRST_NODE) as u64 * TREE_BYTES
    }

    /// What async calls hold of the state.
    pub fn held_bytes(&self) -> u64 {
        self.held_bytes
    }

    /// What failed turns take of the state.
    pub fn incident_bytes(&self) -> u64 {
        self.incident_bytes
    }

    /// The memory that its records take.
    pub fn tail_memory(&self) -> u64 {
        self.tail_bytes + self.tail.len() as u64 * APPLIED_BYTES
    }

    /// By how much `writes` would make the state larger.
    pub fn growth(&self, writes: &[Write]) -> u64 {
        let size = |key: &[u8], value: Option<&Bytes>| value.map_or(0, |it| key.len() + it.len());
        let last: BTreeMap<_, _> = writes.iter().map(|(key, value)| (&key[..], value)).collect();
        let new: usize = last.iter().map(|(key, value)| size(key, value.as_ref())).sum();
        let state = self.state();
        new.saturating_sub(last.keys().map(|&key| size(key, state.get(key))).sum()) as u64
    }

    /// The size that its state would have, if `records` followed.
    pub fn state_bytes_after(&self, records: &[Record]) -> u64 {
        let last: BTreeMap<_, _> = records.iter().flat_map(Record::borrowed_writes).collect();
        let state = self.state();
        last.into_iter().fold(self.state_bytes, |total, (key, value)| {
            let size = |value: Option<&[u8]>| value.map_or(0, |it| entry_size(key, it.len()));
            (total + size(value)).saturating_sub(size(state.get(key).map(|it| &it[..])))
        })
    }

    /// Where it ends.
    pub fn last(&self) -> Pos {
        self.tail.back().map_or(self.base, |applied| applied.record.pos)
    }

    /// The place with this index, if it is recent enough to be known.
    pub fn at(&self, index: u64) -> Option<Pos> {
        match index.checked_sub(self.base.index)? {
            0 => Some(self.base),
            ahead => Some(self.tail.get(usize::try_from(ahead - 1).ok()?)?.record.pos),
        }
    }

    /// Whether it is known to pass through `pos`.
    pub fn contains(&self, pos: Pos) -> bool {
        self.at(pos.index) == Some(pos)
    }

    /// Applies the record that follows the last.
    pub fn push(&mut self, record: Record) {
        let last = self.last();
        let follows = record.pos.index == last.index + 1 && record.pos > last;
        assert!(follows, "record {:?} does not follow {last:?}", record.pos);
        let apply = |(number, (key, value))| Some((number, self.write(key, value)?));
        let replaced: Vec<_> = record.writes().enumerate().filter_map(apply).collect();
        let size = record.size() + replaced.iter().map(|(_, old)| entry_size(old, 0)).sum::<u64>();
        self.tail_bytes += size;
        self.tail.push_back(Applied { record, replaced, size });
    }

    fn write(&mut self, key: &[u8], value: Option<Bytes>) -> Option<Bytes> {
        let size = |value: &Option<Bytes>| value.as_ref().map_or(0, |it| entry_size(key, it.len()));
        let added = size(&value);
        let state = self.state.open();
        let old = match value {
            Some(value) => state.insert(StateKey::from_slice(key), value),
            None => state.remove(key),
        };
        self.state_bytes = self.state_bytes + added - size(&old);
        if is_of_a_call(key) {
            self.held_bytes = self.held_bytes + added - size(&old);
        } else if is_of_an_incident(key) {
            self.incident_bytes = self.incident_bytes + added - size(&old);
        }
        old
    }

    /// Forgets old records, but none after the index `keep_after`. Once the tail is half the size
    /// of the state, a snapshot is about as cheap a way to catch up.
    pub fn trim(&mut self, least_bytes: u64, keep_after: u64) {
        if keep_after >= self.last().index && self.state.pack() {
            (self.base, self.tail, self.tail_bytes) = (self.last(), VecDeque::new(), 0);
        }
        self.trim_to(self.usual_tail(least_bytes), keep_after);
    }

    /// Lets a later [`shed`](Self::shed) forget records up to this index.
    pub fn release(&mut self, keep_after: u64) {
        self.keep_after = keep_after;
    }

    /// Forgets as many records as it may, until they take no more than `memory`.
    pub fn shed(&mut self, memory: u64) {
        while self.tail_memory() > memory && self.forget_oldest() {}
        self.tail.shrink_to(2 * self.tail.len());
    }

    /// Whether `trim` may free anything.
    pub fn wants_trim(&self, least_bytes: u64) -> bool {
        self.tail_bytes > self.usual_tail(least_bytes) || self.state.can_pack()
    }

    /// Like `trim`, but keeps the records after the index `pinned` for a puller, as long as the
    /// tail stays within twice its usual size and `spare_bytes`.
    pub fn trim_pinned(
        &mut self,
        least_bytes: u64,
        keep_after: u64,
        pinned: u64,
        spare_bytes: u64,
    ) {
        let usual = self.usual_tail(least_bytes);
        self.trim_to(usual, keep_after.min(pinned));
        self.trim_to(2 * usual + spare_bytes, keep_after);
    }

    fn usual_tail(&self, least_bytes: u64) -> u64 {
        (self.state_bytes / 2).min(MAX_TAIL_BYTES).max(least_bytes)
    }

    fn trim_to(&mut self, limit: u64, keep_after: u64) {
        self.keep_after = keep_after;
        while self.tail_bytes > limit && self.forget_oldest() {}
    }

    fn forget_oldest(&mut self) -> bool {
        let may_go = self.base.index < self.keep_after;
        let Some(oldest) = self.tail.pop_front_if(|_| may_go) else { return false };
        self.tail_bytes -= oldest.size;
        self.base = oldest.record.pos;
        true
    }

    /// Where `records`, which follow `after` in another log, join this one: the last place that
    /// both have, and how many of the records precede it. `None` unless they are well formed,
    /// join, and make this log newer.
    pub fn join(&self, after: Pos, records: &[Record]) -> Option<(Pos, usize)> {
        let mut end = after;
        let mut joint = self.contains(after).then_some((after, 0));
        for (count, record) in (1..).zip(records) {
            if end.index.checked_add(1) != Some(record.pos.index) || record.pos < end {
                return None;
            }
            end = record.pos;
            if self.contains(end) {
                joint = Some((end, count));
            }
        }
        joint.filter(|_| end > self.last())
    }

    /// Undoes every record after `to`, which the log contains.
    pub fn rewind(&mut self, to: Pos) -> Rewind {
        assert!(self.contains(to), "a log can't be rewound to {to:?}, which it lacks");
        let mut writes = Vec::new();
        while let Some(applied) = self.tail.pop_back_if(|applied| applied.record.pos > to) {
            self.tail_bytes -= applied.size;
            let mut undo: Vec<Write> = applied
                .record
                .writes()
                .map(|(key, _)| (Bytes::copy_from_slice(key), None))
                .collect();
            for (number, old) in applied.replaced {
                undo[number].1 = Some(old);
            }
            writes.extend(undo.into_iter().rev());
        }
        for (key, value) in &writes {
            self.write(key, value.clone());
        }
        Rewind { to, writes }
    }

    /// Repeats a rewind on recovery, when the undone records may no longer be in the tail.
    pub fn replay_rewind(&mut self, rewind: Rewind) {
        for (key, value) in rewind.writes {
            self.write(&key, value);
        }
        self.tail.clear();
        (self.base, self.tail_bytes) = (rewind.to, 0);
    }

    /// The places that the log knows, newest first.
    fn places(&self) -> impl Iterator<Item = Pos> + '_ {
        self.tail.iter().rev().map(|applied| applied.record.pos).chain([self.base])
    }

    /// What another holder needs to find where their logs part.
    pub fn summary(&self) -> LogSummary {
        let mut ends: Vec<Pos> = self.places().collect();
        ends.dedup_by_key(|pos| pos.generation);
        LogSummary { base: self.base.index, ends }
    }

    /// The last place that this log shares with the outlined one, if both still know it.
    pub fn shared_with(&self, other: &LogSummary) -> Option<Pos> {
        let within = |pos: &Pos| {
            other.ends.iter().any(|end| end.generation == pos.generation && pos.index <= end.index)
        };
        self.places().take_while(|pos| pos.index >= other.base).find(within)
    }

    /// The records after `index`, which the log knows.
    pub fn since(&self, index: u64) -> impl Iterator<Item = &Record> {
        self.tail_after(index).map(|applied| &applied.record)
    }

    /// The records in the tail with what they replaced, newest first.
    pub fn recent(&self) -> impl Iterator<Item = Logged<'_>> {
        self.tail.iter().rev().map(|Applied { record, replaced, .. }| Logged {
            pos: record.pos,
            writes: record.encoded(),
            replaced,
        })
    }

    fn tail_after(&self, index: u64) -> impl Iterator<Item = &Applied> {
        let skip = index.checked_sub(self.base.index).expect("the log knows the index");
        self.tail.range(skip as usize..)
    }

    /// The records after `index`, which the log knows: about `bytes` of them, but at least enough
    /// to pass the place `beyond`.
    pub fn records_after(&self, index: u64, bytes: u64, beyond: Pos) -> Vec<Record> {
        let (mut records, mut total) = (Vec::<Record>::new(), 0);
        for applied in self.tail_after(index) {
            total += applied.size;
            if total > bytes && records.last().is_some_and(|record| record.pos > beyond) {
                break;
            }
            records.push(applied.record.clone());
        }
        records
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_types::{Generation, Rng};

    fn grow(log: &mut Log, rng: &mut Rng, generation: u64, count: u64) {
        for _ in 0..count {
            let pos = Pos { generation: Generation(generation), index: log.last().index + 1 };
            let byte = |rng: &mut Rng| Bytes::from(alloc::vec![rng.below(6) as u8]);
            let write = |_| (byte(rng), (!rng.one_in(3)).then(|| byte(rng)));
            log.push(Record::new(pos, &[0; 3].map(write)));
        }
    }

    #[test]
    #[should_panic(expected = "the state was copied")]
    fn known_issue_a_record_copies_all_of_a_role_that_a_slow_read_is_using() {
        let entry = |it: u32| (StateKey::from_slice(&(!it).to_be_bytes()), Bytes::new());
        let mut log = Log::from_snapshot(Pos::default(), (0..1000).map(entry).collect());
        let read = log.state().into_owned();
        grow(&mut log, &mut Rng::new(1), 1, 1);
        let last = |state: &State| state.values().next_back().map(core::ptr::from_ref);
        assert_eq!(last(&read), last(&log.state()), "the state was copied");
    }

    #[test]
    fn small_entries_take_no_more_memory_than_is_counted() {
        let mut log = Log::default();
        let taken = allocation_counter::measure(|| {
            for index in 1..20_000_u64 {
                let value = (Bytes::from_static(b"value"), Some(alloc::vec![7; 300].into()));
                let entry = (Bytes::copy_from_slice(&index.to_be_bytes()), Some("1".into()));
                log.push(Record::new(Pos { generation: Generation(1), index }, &[value, entry]));
                log.trim(0, u64::MAX);
            }
        });
        let (taken, counted) = (taken.bytes_current as u64, log.state_memory() + log.tail_memory());
        assert!((counted * 2 / 3..counted).contains(&taken), "{taken} bytes count as {counted}");
    }

    fn catch_up(log: &mut Log, source: &Log) -> Option<Rewind> {
        let after = source.shared_with(&log.summary())?;
        let records = source.records_after(after.index, u64::MAX, log.last());
        let (joint, skip) = log.join(after, &records)?;
        let rewind = log.rewind(joint);
        records.into_iter().skip(skip).for_each(|record| log.push(record));
        Some(rewind)
    }

    /// Two logs with a common start, one going on in generation 1 and one in generation 2.
    fn forked(seed: u64, stale: u64, fresh: u64) -> (Log, Log) {
        let (mut old, mut new, mut rng) = (Log::default(), Log::default(), Rng::new(seed));
        grow(&mut old, &mut rng, 1, 1 + seed % 7);
        catch_up(&mut new, &old).unwrap();
        grow(&mut old, &mut rng, 1, stale);
        grow(&mut new, &mut rng, 2, fresh);
        (old, new)
    }

    #[test]
    fn schedule_11_a_longer_log_of_an_older_generation_loses() {
        let (mut old, mut new) = forked(1, 5, 2);
        assert!(catch_up(&mut new, &old).is_none());
        assert!(catch_up(&mut old, &new).is_some());
        assert_eq!((old.last(), old.state()), (new.last(), new.state()));
    }

    #[test]
    fn trap_14_a_diverged_log_rewinds_to_exactly_the_shared_place() {
        for seed in 0..200 {
            let (mut old, new) = forked(seed, seed % 5, 1 + seed % 3);
            let mut recovered = Log::from_snapshot(old.last(), old.snapshot());
            let rewind = catch_up(&mut old, &new).unwrap();
            assert_eq!(rewind.to.index, 1 + seed % 7);
            assert_eq!((old.state(), old.state_bytes()), (new.state(), new.state_bytes()));

            let records = new.records_after(rewind.to.index, u64::MAX, Pos::default());
            recovered.replay_rewind(rewind);
            records.into_iter().for_each(|record| recovered.push(record));
            assert_eq!((recovered.last(), recovered.state()), (new.last(), new.state()));
        }
    }

    #[test]
    fn a_fork_older_than_the_tail_needs_a_snapshot() {
        let (old, new) = forked(3, 4, 2);
        assert_eq!(
            new.shared_with(&Log::from_snapshot(old.last(), old.snapshot()).summary()),
            None
        );
    }

    #[test]
    fn records_with_a_gap_do_not_join() {
        let (old, _) = forked(2, 3, 0);
        let mut records = old.records_after(0, u64::MAX, Pos::default());
        records.remove(1);
        assert_eq!(Log::default().join(Pos::default(), &records), None);
    }
}
