//! Fires a timer, or ends an async call's wait, once its time has passed, although the wall clock has gone back.
//!
//! Timers are due by the wall clock, since only that runs while a role has no owner. Each also
//! has a limit on a clock that adds up what the owners' steady clocks measure. That clock can only
//! miss time, so it ends no wait early. An older build ignores the limits, and leaves them behind.

use super::layout::{self, Space};
use super::overlay::{Direction, Span};
use crate::Context;
use selvedge_types::{Bytes, Generation};
use serde::{Deserialize, Serialize};

/// How much later the limit is, so that a wall clock that is right comes first.
const MARGIN_MS: u64 = 1000;

/// The time waited is stored this often, since any next owner's clock may be behind. Owners look at
/// their timers every 10 s, so a change of owner leaves at most a minute uncounted.
const READING_MS: u64 = 50_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Reading {
    ms: u64,
    generation: Generation,
    steady_ms: u64,
}

impl Context<'_> {
    /// Gives the timer `name`, which is due at `due`, a limit, and returns that.
    pub(crate) fn limit_wait(&mut self, name: &[u8], due: u64) -> u64 {
        let now = self.waited_ms();
        let limit =
            due.saturating_sub(self.env.wall_ms).saturating_add(now).saturating_add(MARGIN_MS);
        self.note_waited(now);
        self.store.set(Space::Limits.key(&[limit], name), Bytes::new());
        limit
    }

    /// The limit of the timer `name`, if it is set and has one.
    pub(crate) fn limit_of(&self, name: &[u8]) -> Option<u64> {
        let record = self.store.get(&Space::TimerNames.key(&[], name))?;
        layout::decode::<(u64, u64)>(record).map(|(_due, limit)| limit)
    }

    pub(crate) fn drop_limit(&mut self, name: &[u8], limit: u64) {
        self.store.remove(Space::Limits.key(&[limit], name));
        if self.first_limit().is_none() {
            self.store.remove(Bytes::from_static(Space::Limits.prefix()));
        }
    }

    /// A new owner counts on from the last reading.
    pub(crate) fn take_over_waits(&mut self) {
        if self.ledger.timers > 0 && self.reading().is_some() {
            self.note_waited(self.waited_ms());
        }
    }

    /// When the first limit is reached, by the wall clock as it is now.
    pub(crate) fn next_limit(&self) -> Option<u64> {
        let left = self.first_limit()?.0.saturating_sub(self.waited_ms());
        Some(self.env.wall_ms.saturating_add(left))
    }

    /// When the timer `name` will fire, by the wall clock as it is now.
    pub(crate) fn expected(&self, name: &[u8]) -> Option<u64> {
        let left = self.limit_of(name).map_or(u64::MAX, |it| it.saturating_sub(self.waited_ms()));
        Some(self.due(name)?.min(self.env.wall_ms.saturating_add(left)))
    }

    /// The name of a timer that has reached its limit.
    pub(crate) fn overdue(&mut self) -> Option<Bytes> {
        let (limit, name) = self.first_limit().map(|it| (it.0, Bytes::copy_from_slice(it.1)))?;
        let now = self.waited_ms();
        if self.limit_of(&name) != Some(limit) {
            self.drop_limit(&name, limit);
        } else if limit <= now {
            return Some(name);
        } else if now - self.reading()?.ms >= READING_MS {
            self.note_waited(now);
        }
        None
    }

    fn first_limit(&self) -> Option<(u64, &[u8])> {
        let limits = Span { start: Space::Limits.key(&[0], &[]).into(), ..Space::Limits.span() };
        Space::Limits.split(self.store.scan(limits, Direction::Up).next()?.0)
    }

    fn reading(&self) -> Option<Reading> {
        self.decode(self.store.get(Space::Limits.prefix())?)
    }

    fn waited_ms(&self) -> u64 {
        let is_measured = |last: &Reading| last.generation == self.env.generation && !self.is_away;
        self.reading().map_or(0, |last| match is_measured(&last) {
            true => last.ms.saturating_add(self.machine.steady_ms.saturating_sub(last.steady_ms)),
            false => last.ms,
        })
    }

    fn note_waited(&mut self, ms: u64) {
        let (generation, steady_ms) = (self.env.generation, self.machine.steady_ms);
        let reading = layout::encode(&Reading { ms, generation, steady_ms });
        self.store.set(Bytes::from_static(Space::Limits.prefix()), reading);
    }
}
