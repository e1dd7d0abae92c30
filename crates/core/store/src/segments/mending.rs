//! Making the index, or the shards of it that are lost, from the segments' records.
//!
//! Each pass keeps as many names as fit in memory, lowest first. The first reads every segment's
//! list, and leaves the rest in a scratch file for the others.
//! A store that is open goes on meanwhile, and says [`Loading`](super::Loading) of the lost names.
//! Forgotten names may come back, so all are counted again before the new pieces are used.

use super::counts::{Finalising, Recount, fingerprint};
use super::format::{Listed, Place};
use super::holdings::Holdings;
use super::index::{Builder, ENTRY, Entry, Finding, LabelId, Recorded, combine, overlay};
use super::loading::Goal;
use super::scan::{Scan, Visitor, recorded};
use super::span::{Span, word};
use super::spill::Spill;
use super::{AT_ONCE, Job, PAUSE, STEP, SegmentNotice, Segments};
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::{format, vec::Vec};
use core::ops::Range;
use selvedge_disk::failures::Failures;
use selvedge_types::disk::{DiskError, DiskReply};
use selvedge_types::{Cx, Event, Hash, Time};

/// A stripe of the scratch file has one in so many of the records that a pass may.
const STRIPES: usize = 16;

#[derive(Clone, Debug, Default)]
enum Stage {
    /// The lost shards have yet to be chosen.
    #[default]
    Planning,
    /// The segments are read, from this one on.
    Reading(u32),
    /// The scratch file is read instead, from this part on.
    Rereading(usize),
    /// One such read is under way.
    Waiting,
    Sorting,
    Counting,
    /// No start may use an earlier manifest any more.
    Revoking,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Mending {
    stage: Stage,
    pub due: Time,
    /// The first and last words of the shards that are being made.
    shards: BTreeMap<u64, u64>,
    /// The words that this pass takes, and whether they were too many.
    first: u64,
    last: u64,
    was_narrowed: bool,
    builder: Builder,
    /// All that the first pass has left out, unless that has been given up.
    spill: Option<Spill>,
    /// The segments that have been read, or have failed to be, and how many are not done with.
    read: VecDeque<Scan>,
    stuck: Vec<Scan>,
    running: usize,
    pub backoff: Failures,
    /// The entries of the first of the shards so far.
    entries: Vec<Entry>,
    /// If there was no index at all, the counts so far, and the entries of the last cell.
    fresh: Option<(Recount, Vec<Entry>)>,
    /// The places that must be written again, and those that must be if an entry comes to rest on them.
    needed: Vec<(Hash, Place)>,
    doubted: BTreeSet<(Hash, Place)>,
    taken_down: Vec<Hash>,
    /// Whether a segment has been found to lack records, and whether one was known to.
    pub is_damaged: bool,
    misses_segments: bool,
    /// Whether a body that the lost index may have had as held is not where its list says.
    misses_bodies: bool,
}

impl Mending {
    /// For a start with no index, which reads the segments for the first pass itself.
    pub fn fresh(holdings: &Holdings) -> Mending {
        Mending {
            stage: Stage::Sorting,
            due: Time::NEVER,
            shards: [(0, u64::MAX)].into(),
            last: u64::MAX,
            spill: Some(Spill::default()),
            fresh: Some((Recount::beside(&holdings.counts.tally), Vec::new())),
            ..Mending::default()
        }
    }

    pub fn is_fresh(&self) -> bool {
        self.fresh.is_some()
    }

    /// Whether `name` is for this pass, or for the scratch file.
    fn is_lost(&self, name: &Hash) -> bool {
        let word = word(name, 0);
        ((self.first..=self.last).contains(&word) || self.first == 0 && self.spill.is_some())
            && self.shards.range(..=word).next_back().is_some_and(|(_, &last)| word <= last)
    }

    /// Takes such a record. A pass may have `most`.
    pub fn push(&mut self, name: Hash, record: impl FnOnce() -> Recorded, most: usize) {
        if !self.is_lost(&name) {
            return;
        }
        let mut spill = self.spill.as_mut().filter(|_| self.first == 0);
        let mut leave = |name, record| {
            if let Some(spill) = &mut spill {
                spill.push(name, record);
            }
        };
        if word(&name, 0) > self.last {
            return leave(name, record());
        }
        self.builder.push(name, record());
        if self.builder.records > most && self.first < self.last {
            (self.last, self.was_narrowed) = (self.builder.narrow(leave), true);
        }
    }

    pub fn on_scanned(&mut self, cx: &mut Cx, scan: Scan, error: Option<DiskError>) {
        if let Some(error @ DiskError::Failed(_)) = error {
            if self.stuck.is_empty() {
                let error = DiskError::Failed(format!("can't read {}: {error}", scan.file()));
                self.backoff.fail(cx, super::loading::LINGER / 8, &error);
            }
            self.stuck.push(scan);
        } else {
            self.is_damaged |= error.is_some();
            self.read.push_back(scan);
        }
        self.due = self.due.min(cx.now + PAUSE);
    }
}

impl<T> Segments<T> {
    /// Gives up the shards in `span` that have a piece in any of `runs`.
    pub(super) fn lose_runs(&mut self, cx: &mut Cx, runs: &BTreeSet<u32>, span: Span) {
        if runs.is_empty() {
            return;
        }
        self.keep_names_in_use();
        let lost = self.holdings.index.lose(|piece| runs.contains(&piece.run), span);
        if lost.is_empty() {
            return;
        } else if self.mending.is_none() {
            cx.mark("index-is-mended");
            cx.warn("a part of the index of chunks is bad or gone; making it again".into());
        }
        self.accidents += 1;
        let mending = self.mending.get_or_insert_default();
        // The records that it has gathered for these may be older than what has now been lost.
        if mending.shards.first_key_value().is_some_and(|(first, _)| lost.contains(first)) {
            mending.entries.clear();
        }
        mending.shards.retain(|first, _| lost.binary_search(first).is_err());
        if self.holdings.counts.recount.take().is_some() {
            (mending.stage, mending.due) = (Stage::Planning, cx.now);
        }
        self.abandon_gatherings(cx);
    }

    /// How many records a pass may have. The allocator keeps much mapped that a pass has freed.
    pub(super) fn most_sorted(&self) -> usize {
        let spare = self.budget.for_known.saturating_sub(self.index_memory()) / 2;
        let most = spare.max(self.budget.at_most / 16) / ENTRY as u64;
        most.clamp(2, self.tuning.index.sorted_names as u64) as usize
    }

    /// Takes a step, if one is due.
    pub(super) fn mend(&mut self, cx: &mut Cx) {
        let Some(mut mending) = self.mending.take_if(|it| cx.now >= it.due) else { return };
        mending.due = cx.now + PAUSE;
        let next = self.holdings.counts.recount.as_ref().and_then(|it| it.next);
        match mending.stage {
            Stage::Planning => self.plan(&mut mending),
            Stage::Rereading(next) => self.reread(cx, &mut mending, next),
            Stage::Waiting => mending.due = Time::NEVER,
            Stage::Reading(next) => self.read_lists(cx, &mut mending, next),
            Stage::Sorting if self.is_index_behind() => {
                mending.due = cx.now + self.tuning.retry / 8
            }
            Stage::Sorting => self.sort(cx, &mut mending),
            Stage::Counting if let Some(next) = next => {
                mending.due = Time::NEVER;
                self.mending = Some(mending);
                return self.gather_span(cx, Goal::Recount, self.holdings.index.runs.span_at(next));
            }
            Stage::Counting => mending.stage = Stage::Revoking,
            Stage::Revoking => {
                mending.due = cx.now + self.tuning.retry / 8;
                mending.backoff.error = self.storing.backoff.error.clone();
            }
        }
        if matches!(mending.stage, Stage::Revoking) && self.storing.revoke() {
            return self.end_mending(cx, *mending);
        }
        self.mending = Some(mending);
    }

    /// Writes to the scratch file if that is due, and says whether reading must wait for it.
    pub(super) fn is_spill_behind(&mut self, cx: &mut Cx, mending: &mut Mending) -> bool {
        let most = self.most_sorted();
        // These would be kept for all the passes at once.
        if mending.doubted.len() > most / STRIPES {
            self.drop_spill(&mut mending.spill);
        }
        self.write_stripe(cx, &mut mending.spill, most / STRIPES);
        mending.spill.as_ref().is_some_and(Spill::is_behind)
    }

    fn reread(&mut self, cx: &mut Cx, mending: &mut Mending, next: usize) {
        let Some((run, spill)) = mending.spill.as_ref().and_then(|it| Some((it.run?, it))) else {
            (mending.builder, mending.stage) = (Builder::default(), Stage::Reading(0));
            return mending.doubted.clear();
        };
        match spill.read(Span { first: mending.first, last: mending.last }, next) {
            _ if spill.writing > 0 => mending.due = Time::NEVER,
            Some((parts, op)) => {
                (mending.stage, mending.due) = (Stage::Waiting, Time::NEVER);
                self.jobs.start(cx, Job::Spill(run, Some(parts)), op);
            }
            None => mending.stage = Stage::Sorting,
        }
    }

    pub(super) fn on_spill(
        &mut self,
        cx: &mut Cx,
        run: u32,
        parts: Option<Range<usize>>,
        result: Result<DiskReply, DiskError>,
    ) {
        let is_its = |it: &mut Mending| it.spill.as_ref().is_some_and(|it| it.run == Some(run));
        let Some(mut mending) = self.mending.take_if(|it| is_its(it)) else { return };
        let (spill, most) = (mending.spill.as_mut().expect("it has this run"), self.most_sorted());
        let ok = if let Some(parts) = parts {
            mending.stage = Stage::Rereading(parts.end);
            let records = match result {
                Ok(DiskReply::Data(bytes)) => spill.records(parts, &bytes),
                _ => None,
            };
            let push = |(name, record)| mending.push(name, || record, most);
            records.map(|records| records.into_iter().for_each(push)).is_some()
        } else {
            spill.writing -= 1;
            result.is_ok()
        };
        if !ok {
            cx.mark("index-spill-fails");
            self.drop_spill(&mut mending.spill);
        }
        // A start makes its own first pass, and says when that is over.
        if !mending.is_fresh() || mending.first > 0 {
            mending.due = mending.due.min(cx.now);
        }
        self.mending = Some(mending);
    }

    fn plan(&mut self, mending: &mut Mending) {
        self.drop_spill(&mut mending.spill);
        mending.spill = Some(Spill::default());
        let Holdings { index, counts, .. } = &mut self.holdings;
        let lost = index.runs.shards.iter().filter(|(_, it)| it.is_lost() && it.rebuilt.is_none());
        mending.shards = lost.map(|(&first, _)| (first, index.runs.span_at(first).last)).collect();
        (mending.first, mending.last, mending.stage) = (0, u64::MAX, Stage::Reading(0));
        if mending.shards.is_empty() {
            (mending.stage, counts.recount) =
                (Stage::Counting, Some(Recount::beside(&counts.tally)));
        }
    }

    fn read_lists(&mut self, cx: &mut Cx, mending: &mut Mending, mut next: u32) {
        if self.is_spill_behind(cx, mending) {
            return mending.due = Time::NEVER;
        }
        if !mending.stuck.is_empty() && cx.now >= mending.backoff.until {
            mending.stuck.drain(..).for_each(|scan| scan.read(cx, &mut self.jobs));
        }
        let (segments, most, mut taken) = (&self.holdings.counts.segments, self.most_sorted(), 0);
        while taken < STEP
            && let Some(mut scan) = mending.read.pop_front()
        {
            let Scan { segment, data_size, .. } = scan;
            mending.is_damaged |=
                scan.index_size.is_none() && !segments[&segment].is_covered_by(&scan);
            if mending.fresh.is_none() {
                // Its index file may only have failed to read, and may not list these.
                for listed in scan.proven.iter().rev().take(scan.reread).chain(&scan.last) {
                    let places = [None, listed.real_body()].map(|body| Place { segment, body });
                    let is_lost = mending.is_lost(&listed.name);
                    mending
                        .doubted
                        .extend(places.map(|it| (listed.name, it)).iter().filter(|_| is_lost));
                }
            }
            let is_cut =
                |it: &Listed| it.real_body().is_some() && it.ends_after(data_size.unwrap_or(0));
            mending.misses_bodies |= !scan.last.is_empty() || scan.proven.iter().any(is_cut);
            // A last batch that is bad leaves its names.
            let last = scan.last.drain(..).filter(|_| scan.proves_last);
            scan.proven.extend(last.map(|listed| Listed { body: None, ..listed }));
            for listed in &scan.proven {
                mending.push(listed.name, || recorded(listed, segment, data_size), most);
            }
            (taken, mending.running) = (taken + scan.proven.len(), mending.running - 1);
        }
        let mut rest = segments.range(next..);
        while mending.running < AT_ONCE
            && let Some((&number, segment)) = rest.next()
        {
            next = number + 1;
            let mut scan = segment.scan(Visitor::Mending, number, &self.tuning);
            // A start deals with the last batches of the segments that it reads.
            scan.proves_last =
                self.recovery.as_ref().is_none_or(|it| !it.uncovered.contains_key(&number));
            let is_unread = matches!(segment.finalising, Finalising::Unreadable);
            mending.misses_segments |= segment.names > 0 && (segment.size == 0 || is_unread);
            match &segment.finalising {
                _ if segment.names == 0 && mending.fresh.is_none() => continue,
                Finalising::Due(listed) | Finalising::Writing(listed) => {
                    (scan.proven, scan.sound) = (listed.clone(), u64::MAX);
                    mending.read.push_back(scan);
                }
                _ if is_unread || scan.data_size.or(scan.index_size).is_none() => continue,
                _ => scan.read(cx, &mut self.jobs),
            }
            mending.running += 1;
        }
        mending.stage = if mending.running == 0 { Stage::Sorting } else { Stage::Reading(next) };
        if mending.stuck.is_empty() && (taken > 0 || mending.running == 0) {
            mending.backoff.succeed();
        }
        if mending.running > 0 && mending.read.is_empty() {
            mending.due =
                if mending.stuck.is_empty() { Time::NEVER } else { mending.backoff.until };
        }
    }

    fn sort(&mut self, cx: &mut Cx, mending: &mut Mending) {
        let mut builder = core::mem::take(&mut mending.builder);
        let is_over = builder.step(|name, records| self.take_name(cx, mending, name, records));
        mending.builder = builder;
        if !is_over {
            return;
        }
        if let Some(first) = mending.last.checked_add(1) {
            cx.mark("index-takes-another-pass");
            let width = (first - mending.first).saturating_add((first - mending.first) / 4);
            let width = if core::mem::take(&mut mending.was_narrowed) { width } else { u64::MAX };
            (mending.first, mending.last) = (first, first.saturating_add(width));
            self.write_stripe(cx, &mut mending.spill, 1);
            let planned = mending.spill.as_ref().map(|it| it.last_for(first, self.most_sorted()));
            (mending.last, mending.stage) = (planned.unwrap_or(mending.last), Stage::Rereading(0));
            return;
        }
        mending.doubted.clear();
        self.drop_spill(&mut mending.spill);
        if mending.fresh.is_some() {
            // What was kept of the half-made index says that its later names are absent.
            self.holdings.index.cache = Default::default();
            mending.entries.drain(..).for_each(|entry| self.holdings.index.set(entry));
            return mending.stage = Stage::Revoking;
        }
        self.end_shards(cx, mending, None);
        mending.stage = Stage::Planning;
    }

    /// Makes the pieces of the shards that end before `word`, or of all.
    fn end_shards(&mut self, cx: &mut Cx, mending: &mut Mending, word: Option<u64>) {
        while let Some(shard) = mending.shards.first_entry()
            && word.is_none_or(|word| *shard.get() < word)
        {
            let (first, entries) = (shard.remove_entry().0, core::mem::take(&mut mending.entries));
            self.holdings.index.runs.rebuild(cx.rng, &self.tuning.index, first, entries);
            self.storing.on_change();
        }
    }

    fn take_name(&mut self, cx: &mut Cx, mending: &mut Mending, name: Hash, all: &mut [Recorded]) {
        let word = word(&name, 0);
        self.end_shards(cx, mending, Some(word));
        let Holdings { index, counts, dropped, .. } = &mut self.holdings;
        // A name that the lost pieces' filters rule out had been forgotten.
        let is_lost = || {
            mending.shards.first_key_value().is_some_and(|it| *it.0 <= word)
                && index.runs.pieces_for(&name).any(|piece| piece.is_lost())
        };
        if mending.fresh.is_none() && !is_lost() {
            return;
        }
        let combined = combine(all, dropped, |place, finding| match finding {
            Finding::Dead => counts.bury(&name, place.segment),
            Finding::Needed => mending.needed.push((name, Place { body: None, ..place })),
        });
        let Some((place, label, was_held)) = combined else { return };
        let listing = Place { segment: label.segment.unwrap_or(place.segment), body: None };
        let places = [(name, place), (name, listing)].into_iter();
        mending.needed.extend(places.filter(|it| mending.doubted.contains(it)));
        let entry = Entry::new(name, place, index.labels.intern(label), was_held);
        if let Some((recount, cell)) = &mut mending.fresh {
            let tuning = &self.tuning.index;
            mending.taken_down.extend((entry.label() == LabelId::TAKEN_DOWN).then_some(name));
            let (first, names) = recount.count(&entry, &index.labels, 1);
            cell.push(entry);
            cell.drain(..cell.len() - names as usize);
            if cell.len() > tuning.cell_names {
                let cells = &mut recount.tally.cells;
                cells.split(cells.span(first), cell, &index.labels, tuning.cell_names);
            }
            if mending.entries.len() >= tuning.shard_names * 3 / 4
                && mending.entries.last().is_some_and(|last| last.word() < word)
            {
                let (first, _) = mending.shards.pop_first().expect("it covers the rest");
                mending.shards.insert(word, u64::MAX);
                index.runs.replace(cx.rng, tuning, first, &mending.entries);
                mending.entries.clear();
                self.storing.on_change();
                self.check_start_fits(cx);
            }
        }
        mending.entries.push(entry);
    }

    fn check_start_fits(&self, cx: &mut Cx) {
        if self.index_memory() > self.budget.at_most {
            let mib = self.index_memory() >> 20;
            cx.emit(Event::Fatal(format!(
                "the index of this data folder takes over {mib} MiB, which the peer's memory can't \
                 hold; make room for it on the disk, or give the peer more and raise its --memory-mib"
            )));
        }
    }

    pub(super) fn on_recounted(&mut self, cx: &mut Cx, span: Span, stored: Option<Vec<Entry>>) {
        let Holdings { index, counts, taken_down, erasing, .. } = &mut self.holdings;
        let Some((mending, recount)) = self.mending.as_mut().zip(counts.recount.as_mut()) else {
            return;
        };
        let Some(stored) = stored else { return mending.due = cx.now + self.tuning.retry * 8 };
        for entry in overlay(index.table(span), stored.into_iter()).filter(Entry::is_live) {
            recount.count(&entry, &index.labels, 1);
            if entry.label() == LabelId::TAKEN_DOWN && taken_down.insert(entry.name) {
                erasing.insert(fingerprint(&entry.name));
            }
        }
        (recount.next, mending.due) = (span.last.checked_add(1), cx.now + PAUSE);
    }

    fn end_mending(&mut self, cx: &mut Cx, mending: Mending) {
        self.keep_names_in_use();
        let Holdings { index, counts, salvage, taken_down, erasing, .. } = &mut self.holdings;
        let is_fresh = mending.fresh.is_some();
        let recount = mending.fresh.map(|it| it.0).or(counts.recount.take());
        counts.adopt(recount.expect("all names have been counted"));
        index.runs.mend();
        index
            .labels
            .ids()
            .filter(|&id| !counts.tally.has(id))
            .for_each(|id| index.labels.release(id));
        salvage.extend(mending.needed);
        erasing.extend(mending.taken_down.iter().map(fingerprint));
        taken_down.extend(mending.taken_down);
        if !is_fresh {
            let has_lost_names = (mending.is_damaged || mending.misses_segments)
                && !cx.bug("index-hides-lost-names");
            let has_lost_bodies = has_lost_names || mending.misses_bodies;
            self.keeps_evidence |= has_lost_names;
            self.has_torn_body = true;
            self.notices.push_back(SegmentNotice::Mended { has_lost_names, has_lost_bodies });
            self.storing.on_change();
            self.upkeep.salvage_by(cx.now);
            self.upkeep.review_by(cx.now);
            self.freeing.due = cx.now + PAUSE;
            // The bodies that had been found bad seem to be held again.
            if self.rotten > 0 {
                self.upkeep.scrub.found_rot(cx.now, counts.segments.len());
            }
        }
    }
}
