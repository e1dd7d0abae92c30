//! Ages the remembered calls whose stamps are far ahead of the owner's wall clock.
//!
//! One clock that was wrong for a while leaves such stamps, and every later call must pass them.
//! So the role notes its newest stamp now and then, and times that note by its owners' steady clocks.

use super::layout::{self, Space};
use super::overlay::Direction;
use crate::Context;
use alloc::vec::Vec;
use selvedge_types::{Bytes, Generation};
use serde::{Deserialize, Serialize};

const INTERVAL_MS: u64 = 5_000;

/// Forgetting them takes the lower stamps along, and sends all callers ahead. A few are not worth that.
const LEAST_BYTES: usize = 64 << 10;

#[derive(Default, Serialize, Deserialize)]
struct Notes {
    generation: Generation,
    steady_ms: u64,
    /// The calls that are stamped before this are old.
    aged: u64,
    /// The later values of that, each with the time that it has yet to wait.
    ageing: Vec<(u64, u64)>,
}

/// No async call has this number.
fn locate() -> Bytes {
    Space::Attempts.key(&[u64::MAX - 1], &[])
}

impl Context<'_> {
    pub(crate) fn is_ahead(&self, stamp: u64) -> bool {
        stamp > self.env.wall_ms.saturating_add(self.tuning.session_memory_ms)
    }

    pub(crate) fn newest_stamp(&self) -> u64 {
        self.newest_calls().next().map_or(0, |(stamp, _)| stamp)
    }

    /// Gives the stamp before which calls are old by the steady clocks.
    pub(crate) fn age_stamps_ahead(&mut self) -> u64 {
        if !self.is_ahead(self.newest_stamp()) {
            self.store.take(&locate());
            return 0;
        }
        let notes = self.store.get(&locate()).and_then(|it| self.decode::<Notes>(it));
        let Notes { generation, steady_ms, mut aged, mut ageing } = notes.unwrap_or_default();
        let passed = match self.machine.steady_ms.saturating_sub(steady_ms) {
            _ if generation != self.env.generation => 0,
            ..INTERVAL_MS => return aged,
            passed => passed,
        };
        ageing.iter_mut().for_each(|(_, left)| *left = left.saturating_sub(passed));
        aged = ageing.extract_if(.., |(_, left)| *left == 0).last().map_or(aged, |it| it.0);
        let mut bytes = 0;
        if self.newest_calls().take_while(|it| self.is_ahead(it.0)).any(|(_, size)| {
            bytes += size;
            bytes > LEAST_BYTES
        }) {
            ageing.push((self.newest_stamp().saturating_add(1), self.tuning.session_memory_ms));
            ageing.dedup_by_key(|(_, left)| *left);
        }
        let (generation, steady_ms) = (self.env.generation, self.machine.steady_ms);
        self.store.set(locate(), layout::encode(&Notes { generation, steady_ms, aged, ageing }));
        aged
    }

    /// The stamp and size of each remembered call.
    fn newest_calls(&self) -> impl Iterator<Item = (u64, usize)> {
        let calls = self.store.scan(Space::Sessions.span(), Direction::Down);
        calls.filter_map(|(key, it)| Some((Space::Sessions.split(key)?.0, key.len() + it.len())))
    }
}
