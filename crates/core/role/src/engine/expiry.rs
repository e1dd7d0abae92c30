//! Forgets idempotency keys and large replies once they are old.
//!
//! A wall clock that is wrong once must not age a key. So keys age by the role's own clock, which
//! adds up what its owners' steady clocks measure. It misses the time without an owner, so a role
//! that has much to forget keeps a timer, and with it an owner.

use super::calls::Seen;
use super::layout::{self, Space};
use super::overlay::{Direction, Span};
use super::timers::Chore;
use crate::{Context, Error};
use alloc::vec::Vec;
use selvedge_types::{Bytes, Duration, Generation};
use serde::{Deserialize, Serialize};

const INTERVAL: Duration = Duration::from_secs(60);

/// A smaller reply costs about what its key does, and is kept as long.
const LARGE_REPLY: usize = 256;

/// What a smaller role remembers is not worth keeping it loaded.
pub(crate) const LARGE_STATE: u64 = 1 << 20;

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
        self.forget_keys(now, 2);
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

    /// A deleted role's keys stay, so that no retry runs again. Their large replies go at once.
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
        let horizon = wall_ms.saturating_sub(self.tuning.session_memory_ms);
        let has_more = self.forget_sessions_before(horizon, batch)
            | (self.forget_keys(now, batch) == batch)
            | (self.drop_replies(&mut round, now) == batch);
        let is_large = self.env.state_bytes > LARGE_STATE;
        let has_later = self.has_spare_keys()
            || self.has_many_sessions()
            || is_large && self.newest().is_some_and(|it| it.number > round.lightened);
        if has_more || has_later {
            round.clock = Some(now);
            round.wall_ms = if has_more { wall_ms } else { self.env.wall_ms };
            let delay = if has_more { Duration::ZERO } else { INTERVAL };
            self.schedule(Chore::Expiry, delay, layout::encode(&round));
        }
    }

    /// Looks at a batch of old keys, and says how many there were.
    fn drop_replies(&mut self, round: &mut Round, now: Clock) -> usize {
        let is_old = |it: &Arrival| it.number <= round.deleted || self.is_old(it, now);
        let old = self.arrivals(round.lightened + 1, Direction::Up).take_while(is_old);
        let old: Vec<_> = old.take(self.tuning.forget_batch).collect();
        for Arrival { number, key, .. } in &old {
            round.lightened = *number;
            let record = self.store.get(key).filter(|it| it.len() > LARGE_REPLY);
            if let Some((seen, _)) = record.and_then(|it| self.unpack::<Seen>(it)) {
                let why = "the call with this key has run, and its answer is no longer kept";
                self.store.set(key.clone(), layout::pack(&seen, &Err(Error::TooLarge(why.into()))));
            }
        }
        old.len()
    }

    /// Forgets up to `most` keys that are old and outnumbered, and says how many there were.
    fn forget_keys(&mut self, now: Clock, most: usize) -> usize {
        let (count, kept) = (self.newest().map_or(0, |it| it.number), self.keys_kept());
        let is_spare = |it: &Arrival| count - it.number >= kept && self.is_old(it, now);
        let spare: Vec<_> =
            self.arrivals(0, Direction::Up).take(most).take_while(is_spare).collect();
        for Arrival { number, key, .. } in &spare {
            match self.store.get(key).and_then(|it| self.unpack::<Seen>(it)) {
                // A retry would begin the call again, so its key counts as new.
                Some((Seen { ended_in: None, .. }, _)) => self.note_arrival(key, now),
                _ => self.store.remove(key.clone()),
            }
            self.store.remove(Space::KeyOrder.key(&[*number], &[]));
        }
        spare.len()
    }

    fn keys_kept(&self) -> u64 {
        let is_dead_weight = self.lifecycle.is_deleted() && self.env.state_bytes > LARGE_STATE;
        if is_dead_weight { 0 } else { self.tuning.keys_kept }
    }

    fn has_spare_keys(&self) -> bool {
        let (count, kept) = (self.newest().map_or(0, |it| it.number), self.keys_kept());
        count > kept
            && self.arrivals(0, Direction::Up).next().is_some_and(|it| count - it.number >= kept)
    }

    fn is_old(&self, arrival: &Arrival, now: Clock) -> bool {
        arrival.age_ms(now) > self.tuning.key_memory_ms
    }

    /// Makes room for keys in a role that has none.
    pub(crate) fn forget_old_keys(&mut self) {
        self.forget_keys(self.clock(&self.round()), 2);
        self.expire_later();
    }

    fn round(&self) -> Round {
        self.notes_of(Chore::Expiry).and_then(|it| self.decode(&it)).unwrap_or_default()
    }

    /// Goes on from the latest reading that the state has.
    fn clock(&self, round: &Round) -> Clock {
        let (count, newest) = self.newest().map_or((0, None), |it| (it.number, it.clock));
        let since = newest.map_or(count + 1, |it| it.since);
        let readings = [newest, round.clock].into_iter().flatten().filter(|it| it.since == since);
        let (generation, steady_ms) = (self.env.generation, self.machine.steady_ms);
        let ms = readings.map(|last| match last.generation == generation {
            true => last.ms + steady_ms.saturating_sub(last.steady_ms),
            false => last.ms,
        });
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
