//! Looking many names up in one pass over the runs, ahead of their bodies.
//!
//! A refill brings bodies in the order of another disk. A seek for each name would cost all that
//! this order saves, and a pass costs the same however many names it serves.

use super::index::{Entry, Loading, STRIDE};
use super::loading::Goal;
use super::{PAUSE, Segments, Span};
use alloc::{collections::BTreeSet, vec::Vec};
use selvedge_types::{Cx, Hash, Time};

/// About what a name takes here, and in the lists of two sources.
const NAME_BYTES: u64 = 176;

/// A pass serves one in so many of the names. Their bodies then take far longer than it does.
const PASSES: u64 = 64;

/// Fewer names than this, for each shard, are not worth a pass.
const LEAST_PER_SHARD: u64 = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct Foresight {
    /// The names for the next pass, and those that this one has yet to reach.
    asked: BTreeSet<Hash>,
    ahead: BTreeSet<Hash>,
    /// When it goes on, unless it is reading.
    due: Time,
    is_reading: bool,
    /// Whether what has been foreseen is to be freed.
    pub is_past: bool,
}

impl Foresight {
    pub fn deadline(&self) -> Time {
        if self.ahead.is_empty() || self.is_reading { Time::NEVER } else { self.due }
    }
}

impl<T> Segments<T> {
    /// How many names to [`foresee`](Segments::foresee) for each pass, and at `least` so many.
    /// `None` if no pass is worth its while, or those would not fit in memory.
    pub fn foresight(&self, least: u64) -> Option<u64> {
        let shards = self.holdings.index.runs.shards.len() as u64;
        let spare =
            self.budget.for_new.saturating_sub(self.index_memory() - self.foresight_memory());
        let fitting = Some(spare / 3 / NAME_BYTES).filter(|&it| it >= least && shards > 0)?;
        let useful = least.max(self.holdings.counts.names() / PASSES);
        (self.wanted_count() >= shards * LEAST_PER_SHARD).then_some(useful.min(fitting))
    }

    pub(super) fn foresight_memory(&self) -> u64 {
        let Foresight { asked, ahead, .. } = &self.foresight;
        (asked.len() + ahead.len() + self.holdings.index.cache.foreseen.len()) as u64 * NAME_BYTES
    }

    /// Sees to it that `name` is known after the next pass, for as long as it is wanted.
    pub fn foresee(&mut self, name: Hash) {
        if self.holdings.index.foresee(&name, || Err(Loading)).is_err() {
            self.foresight.asked.insert(name);
        }
    }

    /// Begins that pass. The last must be over.
    pub fn look_ahead(&mut self) {
        self.foresight.ahead = core::mem::take(&mut self.foresight.asked);
        // Names whose bodies never came have piled up.
        let spare = self.budget.for_new.saturating_sub(self.index_memory());
        self.foresight.is_past |= self.foresight_memory() > spare;
    }

    /// Whether a pass is under way.
    pub fn is_looking_ahead(&self) -> bool {
        self.foresight.is_reading || !self.foresight.ahead.is_empty()
    }

    /// Frees all that has been foreseen, or was to be.
    pub fn end_foresight(&mut self) {
        self.foresight.is_past |= !self.holdings.index.cache.foreseen.is_empty();
        (self.foresight.asked, self.foresight.ahead) = Default::default();
    }

    pub(super) fn read_ahead(&mut self, cx: &mut Cx) {
        if cx.now < self.foresight.deadline() {
            return;
        }
        let (ahead, runs) = (&mut self.foresight.ahead, &self.holdings.index.runs);
        let shard = runs.span_at(Span::at(ahead.first().expect("one is due")).first);
        let count = ahead.iter().take(STRIDE).take_while(|it| shard.contains(it)).count();
        let names = Vec::from_iter(core::iter::from_fn(|| ahead.pop_first()).take(count));
        self.foresight.due = cx.now + PAUSE;
        if let Some(blocks) = runs.blocks_for_all(&names) {
            cx.mark("index-reads-ahead");
            self.foresight.is_reading = true;
            self.gather(cx, Goal::Foresight(names), shard, blocks);
        }
    }

    pub(super) fn on_read_ahead(&mut self, names: Vec<Hash>, all: Option<Vec<Entry>>) {
        self.foresight.is_reading = false;
        for (name, all) in names.iter().zip(all.iter().cycle()) {
            let stored = || Ok(all.binary_search_by_key(name, |it| it.name).ok().map(|at| all[at]));
            self.holdings.index.foresee(name, stored).expect("the runs have been read");
        }
    }
}
