//! What the store says of names. An answer that is on the disk is [`Loading`] until it has been read.

use super::cells::Cell;
use super::index::{Entry, Known, LabelId, Loading, first_name, overlay};
use super::loading::{entries_of, read};
use super::{Presence, Segments, Span, Summary};
use alloc::vec::Vec;
use selvedge_types::disk::DiskOp;
use selvedge_types::{Bytes, Cx, Hash, Pins, SlotId, Time};

fn presence(entry: &Entry) -> Presence {
    match entry.size() {
        Some(_) => Presence::Held,
        None if entry.label() == LabelId::TAKEN_DOWN => Presence::TakenDown,
        None => Presence::Wanted,
    }
}

impl<T> Segments<T> {
    /// What is known of `name`. A takedown is never loading.
    pub fn lookup(&self, name: &Hash) -> Presence {
        match self.known(name) {
            Ok(()) => self.holdings.index.loaded(name).as_ref().map_or(Presence::Absent, presence),
            Err(Loading) if self.is_taken_down(name) => Presence::TakenDown,
            Err(Loading) => Presence::Loading,
        }
    }

    /// Whether `name` is taken down here. This asks for no read.
    pub fn is_taken_down(&self, name: &Hash) -> bool {
        self.holdings.taken_down.contains(name)
    }

    /// The names in `span` that are, in order.
    pub fn taken_down(&self, span: Span) -> impl Iterator<Item = Hash> {
        let from = self.holdings.taken_down.range(first_name(span.first)..);
        from.copied().take_while(move |name| span.contains(name))
    }

    /// The pins that `name` has here.
    pub fn pins(&self, name: &Hash) -> Known<Option<&Pins>> {
        self.known(name).map(|()| self.holdings.pins(name))
    }

    /// Whether `name` is wanted, and its body was durable, here or on a fellow's disk. That outlasts
    /// compaction and restarts.
    pub fn was_held(&self, name: &Hash) -> Known<bool> {
        self.known(name).map(|()| self.holdings.index.loaded(name).is_some_and(|it| it.was_held()))
    }

    /// Whether `pins` would add nothing to what is known of `name`.
    pub fn covers(&self, name: &Hash, pins: &Pins) -> Known<bool> {
        self.known(name).map(|()| self.holdings.covers(name, pins))
    }

    /// The length that a read of `name` would give, if there is a body to read.
    pub fn size(&self, name: &Hash) -> Known<Option<u32>> {
        self.known(name).map(|()| Some(self.holdings.readable(name)?.body?.len))
    }

    /// What forgetting `name` would lose: the live pins of a body that is here or may be, or a
    /// takedown.
    pub fn owed(&self, name: &Hash) -> Known<Option<Pins>> {
        let pins = self.pins(name)?.map(|pins| self.holdings.with_listed(name, pins.clone()));
        let pins = pins.map(|pins| self.holdings.dropped.strip(pins));
        let has_body = self.holdings.readable(name).is_some() || self.is_writing(name);
        Ok(pins.filter(|pins| *pins == Pins::TakenDown || has_body && !pins.is_none()))
    }

    /// Whether the body of `name` is durable here with those of `pins` that are live, or needs to
    /// be nowhere, since none is live or the chunk is taken down.
    pub fn has_synced(&self, name: &Hash, pins: &Pins) -> Known<bool> {
        self.known(name)?;
        let is_settled = matches!(self.lookup(name), Presence::Held | Presence::TakenDown);
        Ok(is_settled && self.holdings.has_recorded(name, pins)
            || self.holdings.dropped.strip(pins.clone()).is_none())
    }

    /// The names that belong to `slot`.
    pub fn span(&self, slot: SlotId) -> Span {
        Span::of_slot(slot, self.slots)
    }

    fn cells(&self, span: Span) -> impl Iterator<Item = (Span, &Cell)> {
        self.holdings.counts.tally.cells.of(span)
    }

    /// At most how many names there are in `span`. For a slot that is exact.
    pub fn count(&self, span: Span) -> u64 {
        self.cells(span).map(|(_, cell)| cell.names()).sum()
    }

    /// A digest of what [`pinned`](Segments::pinned) lists. That of a slot is never loading.
    pub fn summary(&self, span: Span) -> Known<Summary> {
        let (mut summary, index) = (Summary::default(), &self.holdings.index);
        for (own, cell) in self.cells(span) {
            if span.covers(own) || cell.summary.count == 0 {
                summary += cell.summary;
                continue;
            }
            for entry in
                index.within(span.clip(own), own)?.filter(|it| it.label() != LabelId::UNPINNED)
            {
                summary += Summary::of(&entry.name, index.labels.digest(entry.label()));
            }
        }
        Ok(summary)
    }

    /// The entries in `span`, in order, of the cells that `may_have` any that are sought. Nothing
    /// that follows a `Loading` may be taken for the next.
    pub(super) fn entries(
        &self,
        span: Span,
        may_have: impl Fn(&Cell) -> bool,
    ) -> impl Iterator<Item = Known<Entry>> {
        self.cells(span).filter(move |(_, cell)| may_have(cell)).flat_map(move |(own, _)| {
            let entries = self.holdings.index.within(span.clip(own), own);
            let loading = entries.is_err().then_some(Err(Loading));
            entries.into_iter().flatten().map(Ok).chain(loading)
        })
    }

    /// The names in `span` that have a pin or are taken down, in order. All that it has are
    /// read at once, so [`count`](Segments::count) them first.
    pub fn pinned(&self, span: Span) -> Known<Vec<(Hash, Pins)>> {
        let index = &self.holdings.index;
        let pinned = index.within(span, span)?.filter(|it| it.label() != LabelId::UNPINNED);
        Ok(pinned.map(|it| (it.name, index.label_of(&it).pins.clone())).collect())
    }

    fn entries_after(
        &self,
        slot: SlotId,
        name: Option<Hash>,
        may_have: impl Fn(&Cell) -> bool,
    ) -> impl Iterator<Item = Known<Entry>> {
        let from = Span { last: u64::MAX, ..Span::at(&name.unwrap_or_default()) };
        let entries = self.entries(self.span(slot).clip(from), may_have);
        entries.skip_while(move |it| it.is_ok_and(|it| Some(it.name) <= name))
    }

    /// Up to `most` of the names in `slot` that follow `name`, in order. None only if there are none.
    pub fn names_after(&self, slot: SlotId, name: Option<Hash>, most: usize) -> Known<Vec<Hash>> {
        let mut entries = self.entries_after(slot, name, |cell| cell.names() > 0).peekable();
        entries.peek().copied().transpose()?;
        Ok(entries.take(most).map_while(|it| Some(it.ok()?.name)).collect())
    }

    /// The first wanted name in `slot` that follows `name`.
    pub fn next_wanted(&self, slot: SlotId, name: Option<Hash>) -> Known<Option<Hash>> {
        let mut entries = self.entries_after(slot, name, |cell| cell.wanted > 0);
        let next = entries.find(|it| it.ok().is_none_or(|it| it.is_wanted())).transpose()?;
        Ok(next.map(|entry| entry.name))
    }

    /// Whether a start after a power cut would find every name of `slot`. One that has yet to be
    /// salvaged may be only in the page cache, and one that lay beside damage only in memory.
    pub fn has_synced_names(&self, slot: SlotId) -> bool {
        self.salvaged_in(slot).next().is_none()
            && self.holdings.gone.is_empty()
            && self.damaged.is_empty()
            && !self.has_lost_bodies()
    }

    fn salvaged_in(&self, slot: SlotId) -> impl Iterator<Item = &(Hash, super::Place)> {
        let span = self.span(slot);
        let from = (first_name(span.first), super::Place { segment: 0, body: None });
        self.holdings.salvage.range(from..).take_while(move |it| span.contains(&it.0))
    }

    /// The wanted names in `slot` whose bodies may yet be salvaged here.
    pub fn unchecked(&self, slot: SlotId) -> impl Iterator<Item = Hash> {
        let places = self.salvaged_in(slot);
        let names = places.filter(|(_, place)| place.body.is_some()).map(|(name, _)| *name);
        names.filter(|name| matches!(self.lookup(name), Presence::Wanted | Presence::Loading))
    }

    /// The first slot from `slot` on that wants anything, or may have had a body in a deleted segment.
    pub fn next_unfilled(&self, slot: SlotId) -> Option<SlotId> {
        if self.holdings.gone.is_empty() || slot.0 >= self.slots {
            return self.holdings.counts.tally.wanted.range(slot..).next().map(|(slot, _)| *slot);
        }
        let (next, _) = self.cells(Span { last: u64::MAX, ..self.span(slot) }).next()?;
        Some(first_name(next.first).slot(self.slots))
    }

    /// The slots that have any name, in order.
    pub fn occupied(&self) -> impl Iterator<Item = SlotId> {
        let from = |first| {
            let (next, _) = self.cells(Span { first, ..Span::ALL }).find(|it| it.1.names() > 0)?;
            Some(first_name(next.first).slot(self.slots))
        };
        core::iter::successors(from(0), move |&slot| from(self.span(slot).last.checked_add(1)?))
    }

    /// All that the index has in `span`, for an onlooker who can `run` reads of its files at once.
    /// It changes nothing, and fails if part of the index is lost.
    pub fn inspect(
        &self,
        span: Span,
        run: &dyn Fn(DiskOp) -> Option<Bytes>,
    ) -> Known<Vec<(Hash, Presence, Pins)>> {
        let index = &self.holdings.index;
        if index.runs.is_lost(span) || self.recovery.is_some() {
            return Err(Loading);
        }
        let parts = index.runs.blocks_in(span).map(|blocks| {
            let resident = index.runs.resident.get(&blocks.run);
            let bytes =
                resident.map(|it| it.0.slice(blocks.range.clone())).or_else(|| run(read(&blocks)));
            bytes.filter(|bytes| blocks.are(bytes)).map(|bytes| (blocks, bytes)).ok_or(Loading)
        });
        let stored = entries_of(parts.collect::<Known<Vec<_>>>()?.into_iter(), span, Vec::new());
        let entries = overlay(index.table(span), stored.into_iter()).filter(Entry::is_live);
        Ok(entries.map(|it| (it.name, presence(&it), index.label_of(&it).pins.clone())).collect())
    }

    pub(super) fn split_due(&self) -> Time {
        if self.holdings.counts.large_cells.is_empty() { Time::NEVER } else { self.split_at }
    }

    /// Splits one cell that has grown too large.
    pub(super) fn split_cells(&mut self, cx: &mut Cx) {
        if cx.now < self.split_due() {
            return;
        }
        let (index, counts) = (&self.holdings.index, &mut self.holdings.counts);
        let span = counts.tally.cells.span(*counts.large_cells.first().expect("one is due"));
        let Ok(entries) = index.within(span, span).map(Vec::from_iter) else {
            return self.split_at = self.retry_at(cx.now);
        };
        cx.mark("index-splits-cell");
        counts.large_cells.pop_first();
        let before = counts.tally.cells.of(span).map(|(_, cell)| cell.names()).sum::<u64>();
        assert_eq!(before, entries.len() as u64, "the counts are in step with the index");
        counts.tally.cells.split(span, &entries, &index.labels, self.tuning.index.cell_names);
        self.holdings.index.walked.push(span.last);
        // Cells fill evenly, so thousands become too large at about the same time.
        self.split_at = cx.now + self.tuning.retry * 4;
    }
}
