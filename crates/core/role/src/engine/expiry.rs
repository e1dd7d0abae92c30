//! Forgets idempotency keys that are old and outnumbered. Where memory is short, it also drops
//! the large replies of old or deleted ones, and keeps just a hash of those that are both.
//!
//! A wall clock that is wrong once must not age a key. So keys age by the role's own clock, which
//! adds up what its owners' steady clocks measure. It misses the time without an owner, so a role
//! that has much to forget keeps a timer, and with it an owner.

use super::calls::{SERIES, Seen};
use super::layout::{self, Space};
use super::overlay::{Direction, Span};
use super::timers::Chore;
use crate::{Context, Error, limits};
use alloc::vec::Vec;
use selvedge_types::{Bytes, Duration, Generation};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const INTERVAL: Duration = Duration::from_secs(60);

/// A smaller reply costs about what its key does, and is kept as long.
const LARGE_REPLY: usize = 256;

/// A smaller role's keys are not worth keeping it loaded.
const LARGE_STATE: u64 = 1 << 20;

/// The same for what a deletion has left, which no operator can see or free.
const LARGE_REMAINS: u64 = 4 << 10;

/// A reading of the role's clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Clock {
    /// The first key that it has timed. Older builds time none, so it starts again after theirs.
    since: u64,
    ms: u64,
    generation: Generation,
    steady_ms: u64,
}

/// What the timer hands on from one round to the next.
#[derive(Default, Serialize, Deserialize)]
struct Round {
    clock: Option<Clock>,
    wall_ms: u64,
    /// The keys up to this one have no large reply.
    lightened: u64,
    /// The keys up to this one came before a deletion.
    deleted: u64,
    /// Whether memory was short when this run of rounds began.
    is_short: bool,
}

/// A key's place in the order of arrival.
struct Arrival {
    number: u64,
    key: Bytes,
    clock: Option<Clock>,
}

impl Arrival {
    fn age_ms(&self, now: Clock) -> u64 {
        let came = self.clock.filter(|it| it.since == now.since);
        now.ms.saturating_sub(came.map_or(0, |it| it.ms))
    }
}

impl Context<'_> {
    /// Notes a new key, and forgets up to two old ones, which outpaces their arrival.
    pub(crate) fn note_key(&mut self, key: &Bytes) {
        let now = self.clock(&self.round());
        self.forget_keys(now, 2, false);
        self.note_arrival(key, now);
        if self.has_spare_keys() {
            self.expire_later();
        }
    }

    /// Notes that a key's reply takes so many bytes.
    pub(crate) fn note_reply(&mut self, bytes: usize) {
        if bytes > LARGE_REPLY && self.env.state_bytes > LARGE_STATE {
            self.expire_later();
        }
    }

    pub(crate) fn expire_later(&mut self) {
        if self.due(Chore::Expiry.name()).is_none() {
            let round = Round { wall_ms: self.env.wall_ms, ..Round::default() };
            self.schedule(Chore::Expiry, INTERVAL, layout::encode(&round));
        }
    }

    /// A deleted role's keys stay, so that no retry runs again. Their large replies may go.
    pub(crate) fn expire_after_deletion(&mut self) {
        if let Some(Arrival { number, .. }) = self.newest() {
            let round = Round { deleted: number, ..Round::default() };
            self.schedule(Chore::Expiry, Duration::ZERO, layout::encode(&round));
        }
    }

    /// Takes one round of the timer.
    pub(crate) fn expire(&mut self, round: &[u8]) {
        let Some(mut round) = self.decode::<Round>(round) else { return };
        let (now, batch) = (self.clock(&round), self.tuning.forget_batch);
        // Two readings of the wall clock must call an id old, so one that jumps wipes nothing.
        let wall_ms = round.wall_ms.min(self.env.wall_ms);
        let horizon =
            wall_ms.saturating_sub(self.tuning.session_memory_ms).max(self.age_stamps_ahead());
        let bytes = self.env.state_bytes;
        round.is_short |= !self.machine.has_memory || bytes > limits::STATE_BYTES / 8 * 7;
        let may_pack = self.lifecycle.is_deleted() && bytes > LARGE_STATE;
        let has_more = self.forget_sessions_before(horizon, batch)
            | (self.forget_keys(now, batch, may_pack && round.is_short) == batch)
            | (self.drop_replies(&mut round, now) == batch);
        let has_later = self.has_spare_keys()
            || self.has_many_sessions()
            || bytes > LARGE_STATE
                && self.newest().is_some_and(|it| may_pack || it.number > round.lightened);
        let delay = if has_more {
            Some(Duration::ZERO)
        } else if has_later {
            Some(INTERVAL)
        } else {
            // However small they are, a MiB of such roles takes one turn in each interval.
            (round.deleted > round.lightened && bytes > LARGE_REMAINS)
                .then(|| INTERVAL * (LARGE_STATE / bytes).max(1) as u32)
        };
        if let Some(delay) = delay {
            round.is_short &= has_more;
            round.clock = Some(now);
            round.wall_ms = if has_more { wall_ms } else { self.env.wall_ms };
            self.schedule(Chore::Expiry, delay, layout::encode(&round));
        }
    }

    /// Looks at a batch of old keys, and says how many there were.
    fn drop_replies(&mut self, round: &mut Round, now: Clock) -> usize {
        let is_old = |it: &Arrival| it.number <= round.deleted || self.is_old(it, now);
        let old = self.arrivals(round.lightened + 1, Direction::Up).take_while(is_old);
        let old = old.take_while(|it| round.is_short || self.large_reply(&it.key).is_none());
        let old: Vec<_> = old.take(self.tuning.forget_batch).collect();
        for Arrival { number, key, .. } in &old {
            round.lightened = *number;
            if let Some((seen, _)) = self.large_reply(key).and_then(|it| self.unpack::<Seen>(it)) {
                self.store.set(key.clone(), layout::pack(&seen, &Err(answer_is_gone())));
            }
        }
        old.len()
    }

    fn large_reply(&self, key: &[u8]) -> Option<&Bytes> {
        self.store.get(key).filter(|it| it.len() > LARGE_REPLY)
    }

    /// Forgets up to `most` keys that are old and outnumbered, and says how many there were. With
    /// `packs`, the other old ones leave only their hashes.
    fn forget_keys(&mut self, now: Clock, most: usize, packs: bool) -> usize {
        let (count, kept) = (self.newest().map_or(0, |it| it.number), self.tuning.keys_kept);
        let is_spare = |it: &Arrival| (packs || count - it.number >= kept) && self.is_old(it, now);
        let spare: Vec<_> =
            self.arrivals(0, Direction::Up).take(most).take_while(is_spare).collect();
        for Arrival { number, key, .. } in &spare {
            match self.store.get(key).and_then(|it| self.unpack::<Seen>(it)) {
                // A retry would begin the call again, so its key counts as new.
                Some((Seen { ended_in: None, .. }, _)) => self.note_arrival(key, now),
                _ if count - number >= kept => self.store.remove(key.clone()),
                // A hash would stop the later calls of a series too.
                _ if key.get(1) == Some(&SERIES) => self.note_arrival(key, now),
                _ => self.pack_key(key),
            }
            self.store.remove(Space::KeyOrder.key(&[*number], &[]));
        }
        spare.len()
    }

    fn pack_key(&mut self, key: &Bytes) {
        let (bucket, hash) = bucket_of(key);
        let hashes = [self.store.get(&bucket).map_or(&[][..], |it| it), &hash].concat();
        self.store.set(bucket, hashes.into());
        self.store.remove(key.clone());
    }

    /// Whether this key was used, and only its hash is left.
    pub(crate) fn is_packed(&self, key: &[u8]) -> bool {
        let (bucket, hash) = bucket_of(key);
        self.store.get(&bucket).is_some_and(|it| it.as_chunks().0.contains(&hash))
    }

    fn has_spare_keys(&self) -> bool {
        let (count, kept) = (self.newest().map_or(0, |it| it.number), self.tuning.keys_kept);
        count > kept
            && self.arrivals(0, Direction::Up).next().is_some_and(|it| count - it.number >= kept)
    }

    fn is_old(&self, arrival: &Arrival, now: Clock) -> bool {
        arrival.age_ms(now) > self.tuning.key_memory_ms
    }

    /// Makes room for keys in a role that has none.
    pub(crate) fn forget_old_keys(&mut self) {
        self.forget_keys(self.clock(&self.round()), 2, false);
        self.expire_later();
    }

    /// Whether the timer was set by a clock that has gone far back since.
    pub(crate) fn is_expiry_stranded(&self) -> bool {
        self.round().wall_ms > self.after(INTERVAL)
    }

    fn round(&self) -> Round {
        self.notes_of(Chore::Expiry).and_then(|it| self.decode(&it)).unwrap_or_default()
    }

    /// Goes on from the latest reading that the state has.
    fn clock(&self, round: &Round) -> Clock {
        let (count, newest) = self.newest().map_or((0, None), |it| (it.number, it.clock));
        let since = newest.map_or(count + 1, |it| it.since);
        let readings = [newest, round.clock].into_iter().flatten().filter(|it| it.since == since);
        let (generation, steady_ms) = self.steady();
        let ms = readings.map(|last| last.ms + self.ms_since((last.generation, last.steady_ms)));
        Clock { since, ms: ms.max().unwrap_or(0), generation, steady_ms }
    }

    fn newest(&self) -> Option<Arrival> {
        self.arrivals(0, Direction::Down).next()
    }

    fn arrivals(&self, from: u64, direction: Direction) -> impl Iterator<Item = Arrival> {
        let start = Space::KeyOrder.key(&[from], &[]).into();
        let records = self.store.scan(Span { start, ..Space::KeyOrder.span() }, direction);
        records.map_while(|(order, record)| {
            let (_, key) = self.decode::<(u64, Bytes)>(record)?;
            let clock = layout::decode::<(u64, Bytes, Clock)>(record).map(|(.., clock)| clock);
            Some(Arrival { number: Space::KeyOrder.split(order)?.0, key, clock })
        })
    }

    /// Older builds read the wall clock's time and the key, and ignore the rest.
    fn note_arrival(&mut self, key: &Bytes, now: Clock) {
        let number = self.newest().map_or(0, |it| it.number) + 1;
        let arrival = layout::encode(&(self.env.wall_ms, key, now));
        self.store.set(Space::KeyOrder.key(&[number], &[]), arrival);
    }
}

/// What a retry is told whose call has run.
pub(crate) fn answer_is_gone() -> Error {
    Error::TooLarge("the call with this key has run, and its answer is no longer kept".into())
}

/// Which of 4,096 entries would have a key's hash, and the hash. Their first byte is in no UTF-8.
fn bucket_of(key: &[u8]) -> (Bytes, [u8; 8]) {
    let hash = xxh3_64(key).to_le_bytes();
    (Space::Keys.key(&[], &[0xFE, hash[0], hash[1] >> 4]), hash)
}
