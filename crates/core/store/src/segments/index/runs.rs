//! Which runs there are, and which of them may have a name.
//!
//! The names are cut into shards, each small enough to merge in one turn. A table that is full
//! becomes one run, with a piece for each shard. Merging a shard makes one run of all its pieces.

use super::entry::{Entry, part_of};
use super::piece::{Blocks, Draft, Guides, Piece};
use super::{Known, Loading};
use crate::IndexTuning;
use crate::segments::span::{Span, word};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{vec, vec::Vec};
use selvedge_types::{Bytes, Hash, Rng, Time};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Shard {
    /// Oldest first. Those that are lost come before all others.
    pub pieces: Vec<Piece>,
    /// What is to replace the lost pieces, once it has been made from the segments.
    #[serde(skip)]
    pub rebuilt: Option<Vec<Piece>>,
}

impl Shard {
    pub fn is_lost(&self) -> bool {
        self.pieces.first().is_some_and(Piece::is_lost)
    }

    /// Its pieces as they will be once it is mended.
    pub fn mended(&self) -> impl DoubleEndedIterator<Item = &Piece> {
        self.rebuilt.iter().flatten().chain(self.pieces.iter().filter(|it| !it.is_lost()))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Runs {
    /// By the first word of each. They cover all names, or there are none.
    pub shards: BTreeMap<u64, Shard>,
    pub guides: BTreeMap<u32, Guides>,
    /// The runs that are in memory, and until when. That is for ever until one is durable.
    #[serde(skip)]
    pub resident: BTreeMap<u32, (Bytes, Time)>,
    /// The last number that a run or a manifest was given.
    pub last: u32,
    /// The run that was last made of the table.
    #[serde(skip)]
    pub newest: u32,
    /// The runs that no shard needs any more.
    #[serde(skip)]
    pub unused: Vec<u32>,
    /// What the pieces' guides take.
    #[serde(skip)]
    pub memory: usize,
    /// The most pieces that a shard which can be merged has.
    #[serde(skip)]
    pub depth: usize,
    #[serde(skip)]
    pub has_lost: bool,
}

impl Runs {
    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    pub fn number(&mut self) -> u32 {
        self.last += 1;
        self.last
    }

    /// The names of the shard that has `word`.
    pub fn span_at(&self, word: u64) -> Span {
        let first = self.shards.range(..=word).next_back().map_or(0, |it| *it.0);
        let next = self.shards.range(first..).nth(1);
        Span { first, last: next.map_or(u64::MAX, |(next, _)| next - 1) }
    }

    /// The pieces that may have `name`, newest first.
    pub fn pieces_for(&self, name: &Hash) -> impl Iterator<Item = &Piece> {
        let shard = self.shards.range(..=word(name, 0)).next_back();
        // Each filter misses the processor's cache. With no branch between them, the misses overlap.
        let shard =
            shard.filter(|it| it.1.pieces.iter().filter(|it| it.may_have(name)).count() > 0);
        shard.into_iter().flat_map(|it| it.1.pieces.iter().rev()).filter(|it| it.may_have(name))
    }

    fn shards_of(&self, span: Span) -> impl Iterator<Item = &Shard> {
        self.shards.range(self.span_at(span.first).first..=span.last).map(|(_, shard)| shard)
    }

    pub fn is_lost(&self, span: Span) -> bool {
        self.shards_of(span).any(Shard::is_lost)
    }

    /// The name's newest entry, if the filters and the runs in memory show it.
    pub fn find(&self, name: &Hash) -> Known<Option<Entry>> {
        for piece in self.pieces_for(name) {
            let (bytes, _) = self.resident.get(&piece.run).ok_or(Loading)?;
            let Some(blocks) = piece.blocks(Span::at(name)) else { continue };
            let mut entries = blocks.entries(&bytes[blocks.range.clone()], Span::at(name));
            if let Some(entry) = entries.find(|it| it.name == *name) {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    /// What to read for `name`, newest first. `None` if some of that is lost.
    pub fn blocks_for(&self, name: &Hash) -> Option<Vec<Blocks>> {
        let blocks = |piece: &Piece| match piece.is_lost() {
            true => Some(None),
            false => piece.blocks(Span::at(name)).map(Some),
        };
        self.pieces_for(name).filter_map(blocks).collect()
    }

    /// The same for sorted `names` of one shard, with one read for each piece.
    pub fn blocks_for_all(&self, names: &[Hash]) -> Option<Vec<Blocks>> {
        let shard = self.shards_of(Span::at(names.first()?)).find(|it| !it.is_lost())?;
        let blocks = |piece: &Piece| {
            let mut names = names.iter().filter(|name| piece.may_have(name)).map(Span::at);
            let first = names.next()?;
            piece.blocks(Span { last: names.next_back().unwrap_or(first).last, ..first })
        };
        Some(shard.pieces.iter().rev().filter_map(blocks).collect())
    }

    /// What to read for `span`, newest first, once no shard of it is lost.
    pub fn blocks_in(&self, span: Span) -> impl Iterator<Item = Blocks> {
        let pieces = self.shards_of(span).flat_map(|shard| shard.mended().rev());
        pieces.filter_map(move |piece| piece.blocks(span))
    }

    /// Makes a run with a piece for each list.
    fn add<'a>(
        &mut self,
        rng: &mut Rng,
        tuning: &IndexTuning,
        lists: impl Iterator<Item = &'a [Entry]> + Clone,
    ) -> Vec<Option<Piece>> {
        let names = lists.clone().map(<[_]>::len).sum();
        let mut draft = Draft::new(self.number(), rng.u64(), tuning.block_names, names);
        let pieces = lists.map(|list| draft.add(list)).collect();
        let (number, bytes, guides) = draft.finish();
        if names > 0 {
            self.guides.insert(number, guides);
            self.resident.insert(number, (bytes, Time::NEVER));
        }
        pieces
    }

    fn add_one(&mut self, rng: &mut Rng, tuning: &IndexTuning, entries: &[Entry]) -> Vec<Piece> {
        self.add(rng, tuning, [entries].into_iter()).into_iter().flatten().collect()
    }

    /// Adds entries that are newer than all others.
    pub fn push(&mut self, rng: &mut Rng, tuning: &IndexTuning, entries: &[Entry]) {
        self.shards.entry(0).or_default();
        let lists: Vec<_> =
            self.shards.keys().map(|&first| part_of(entries, self.span_at(first))).collect();
        let pieces = self.add(rng, tuning, lists.into_iter());
        self.newest = self.last;
        self.shards.values_mut().zip(pieces).for_each(|(shard, new)| shard.pieces.extend(new));
        self.take_stock();
    }

    /// Makes `entries` all that there is from `first` up to the next shard, in shards of their own.
    pub fn replace(&mut self, rng: &mut Rng, tuning: &IndexTuning, first: u64, entries: &[Entry]) {
        let size = entries.len().div_ceil(entries.len().div_ceil(tuning.shard_names).max(1));
        let mut firsts = vec![first];
        firsts.extend(entries.iter().step_by(size.max(1)).skip(1).map(Entry::word));
        firsts.dedup();
        for (at, &first) in firsts.iter().enumerate() {
            let last = firsts.get(at + 1).map_or(u64::MAX, |next| next - 1);
            let pieces = self.add_one(rng, tuning, part_of(entries, Span { first, last }));
            self.shards.insert(first, Shard { pieces, rebuilt: None });
        }
        if entries.is_empty() && first > 0 && !self.has_lost {
            self.shards.remove(&first);
        }
        self.take_stock();
    }

    /// Sets aside what the segments say of a lost shard.
    pub fn rebuild(&mut self, rng: &mut Rng, tuning: &IndexTuning, first: u64, all: Vec<Entry>) {
        let rebuilt = Some(self.add_one(rng, tuning, &all));
        self.shards.entry(first).and_modify(|shard| shard.rebuilt = rebuilt);
        self.take_stock();
    }

    /// Replaces all lost pieces.
    pub fn mend(&mut self) {
        for shard in self.shards.values_mut().filter(|shard| shard.is_lost()) {
            let lost = shard.pieces.iter().take_while(|it| it.is_lost()).count();
            shard.pieces.splice(..lost, shard.rebuilt.take().expect("all have been rebuilt"));
        }
        self.take_stock();
    }

    /// Call it after any change to the pieces.
    pub fn take_stock(&mut self) {
        let shards = || self.shards.values();
        let pieces = || shards().flat_map(|it| it.pieces.iter().chain(it.rebuilt.iter().flatten()));
        let used: BTreeSet<u32> = pieces().map(|piece| piece.run).collect();
        for (number, _) in self.guides.extract_if(.., |number, _| !used.contains(number)) {
            self.resident.remove(&number);
            self.unused.push(number);
        }
        self.memory = pieces().map(Piece::memory).sum();
        self.has_lost = shards().any(Shard::is_lost);
        self.depth =
            shards().filter(|it| !it.is_lost()).map(|it| it.pieces.len()).max().unwrap_or(0);
    }
}
