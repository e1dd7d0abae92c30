//! Reading from the runs, for those who wait and for those who will ask again.
//!
//! What has been read stays in memory for a while after its last use. The names that the store
//! itself is working on stay until that work has ended.

use super::index::{Blocks, Entry, Known, Loading, merge, part_of};
use super::reading::Purpose;
use super::span::Span;
use super::storing::Stored;
use super::writing::Write;
use super::{Job, SegmentNotice, Segments};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_disk::{READ_TRIES, queue::Need};
use selvedge_types::disk::{DiskError, DiskOp, DiskReply};
use selvedge_types::{Backoff, Bytes, Cx, Duration, Hash, Time};

/// What has been used stays in memory for at least this long.
pub(super) const LINGER: Duration = Duration::from_millis(250);

/// The shortest and the longest wait of those who ask again.
const SOON: Duration = Duration::from_millis(1);
const LATER: Duration = Duration::from_millis(100);

/// The most loads at once that nobody waits for, so that requests are not held up by many.
const UNAWAITED: usize = 8;

/// No span is read while those in memory have this many entries.
const SPANNED: usize = 1 << 19;

/// Blocks are given up once they have failed to read for this many times [`retry`](crate::Tuning).
const PATIENCE: u32 = 256;

/// How many such failures are remembered, and so how much a passing fault of the disk can cost.
const FAILING: usize = 16;

/// What a gathering is for.
#[derive(Clone, Debug)]
pub(super) enum Goal {
    /// With the number of their waiter.
    Names(Vec<Hash>, Option<u64>),
    Span,
    Merge,
    Recount,
    Foresight(Vec<Hash>),
}

/// The reading of one span from all the runs that may have names in it.
#[derive(Clone, Debug)]
struct Gathering {
    goal: Goal,
    need: Option<Need>,
    span: Span,
    /// Newest first.
    parts: Vec<(Blocks, Option<Bytes>)>,
    /// The entries of the runs that have been made since it began.
    newer: Vec<Entry>,
    /// How many of its reads have failed since one succeeded.
    failures: usize,
}

/// What waits for names.
#[derive(Clone, Debug)]
pub(super) enum Then<T> {
    Tell(T, Option<Need>),
    Read(Purpose<T>),
    Write(Write<T>),
}

#[derive(Clone, Debug)]
struct Waiter<T> {
    names: Vec<Hash>,
    gatherings: usize,
    then: Then<T>,
}

#[derive(Clone, Debug)]
pub(super) struct Loads<T> {
    gatherings: BTreeMap<u64, Gathering>,
    waiters: BTreeMap<u64, Waiter<T>>,
    issued: u64,
    unawaited: usize,
    /// When one of those last brought anything, or began with none under way.
    progress_at: Time,
    pub rests_until: Time,
    /// How many gatherings in a row have failed.
    failures: u32,
    swept_at: Time,
    /// Since when the blocks at each offset of a run have failed to read.
    failing: BTreeMap<(u32, usize), Time>,
}

impl<T> Loads<T> {
    pub fn new() -> Loads<T> {
        let (gatherings, waiters, failing) = Default::default();
        let [progress_at, rests_until, swept_at] = [Time(0); 3];
        let (issued, unawaited) = (0, 0);
        Loads {
            gatherings,
            waiters,
            issued,
            unawaited,
            progress_at,
            rests_until,
            failures: 0,
            swept_at,
            failing,
        }
    }

    /// Follows a new run with these entries.
    pub fn on_run(&mut self, entries: &[Entry]) {
        for it in self.gatherings.values_mut() {
            it.newer = merge(part_of(entries, it.span), &it.newer);
        }
    }

    pub fn is_merge(&self, number: u64) -> bool {
        self.gatherings.get(&number).is_some_and(|it| matches!(it.goal, Goal::Merge))
    }

    pub fn is_reading(&self, run: u32) -> bool {
        self.gatherings.values().flat_map(|it| &it.parts).any(|(blocks, _)| blocks.run == run)
    }
}

/// The entries in `span` of `parts`, which come newest first.
pub(super) fn entries_of(
    parts: impl Iterator<Item = (Blocks, Bytes)>,
    span: Span,
    newer: Vec<Entry>,
) -> Vec<Entry> {
    parts.fold(newer, |newer, (blocks, bytes)| {
        let mut all = Vec::with_capacity(newer.len() + bytes.len() / super::index::ENTRY);
        all.extend(super::index::overlay(newer.into_iter(), blocks.entries(&bytes, span)));
        all
    })
}

impl<T> Segments<T> {
    /// Whether the store can answer for `name` now.
    pub fn known(&self, name: &Hash) -> Known<()> {
        if self.recovery.is_some() { Err(Loading) } else { self.holdings.known(name) }
    }

    /// Whether a [`load`](Segments::load) would be of no use. This asks for no read.
    pub fn is_loaded(&self, name: &Hash) -> bool {
        self.recovery.is_some() || self.holdings.index.knows(name)
    }

    /// Reads what the index has on the disk for `names`, if anything, and then says `Loaded`.
    /// Returns whether it will. Names that can't be read just now are still [`Loading`] after that.
    pub fn load(&mut self, cx: &mut Cx, names: &[Hash], ticket: T) -> bool {
        self.load_then(cx, names, Then::Tell(ticket, None))
    }

    /// The same in the disk's spare time.
    pub fn load_for_repair(&mut self, cx: &mut Cx, names: &[Hash], ticket: T) -> bool {
        self.load_then(cx, names, Then::Tell(ticket, Some(Need::Spare)))
    }

    fn load_then(&mut self, cx: &mut Cx, names: &[Hash], then: Then<T>) -> bool {
        let waits = !names.iter().all(|name| self.is_loaded(name));
        if waits {
            self.wait_for(cx, names.into(), then);
        }
        waits
    }

    /// When to ask again, after an answer of [`Loading`].
    pub fn retry_at(&self, now: Time) -> Time {
        let is_new = self.loads.unawaited == 0 && self.loads_due() <= now;
        now + if is_new { SOON } else { ((now - self.loads.progress_at) / 2).clamp(SOON, LATER) }
    }

    pub(super) fn wait_for(&mut self, cx: &mut Cx, names: Vec<Hash>, then: Then<T>) {
        self.loads.issued += 1;
        let (number, mut unknown) = (self.loads.issued, names.clone());
        self.loads.waiters.insert(number, Waiter { names, gatherings: 1, then });
        unknown.sort_unstable();
        let mut unknown = unknown.into_iter().peekable();
        while unknown.peek().is_some() {
            self.gather_names(cx, &mut unknown, Some(number));
        }
        self.release(cx, number);
    }

    /// Reads the first of the sorted `names`, with those after it that lie in the same blocks.
    fn gather_names(
        &mut self,
        cx: &mut Cx,
        names: &mut core::iter::Peekable<impl Iterator<Item = Hash>>,
        waiter: Option<u64>,
    ) {
        let index = &self.holdings.index;
        let Some(first) = names.next().filter(|name| !index.knows(name)) else { return };
        let Some(blocks) = index.runs.blocks_for(&first) else {
            return self.rest(cx.now, waiter.is_none());
        };
        let is_beside = |name: &Hash| index.runs.blocks_for(name).as_ref() == Some(&blocks);
        let group =
            Vec::from_iter(core::iter::successors(Some(first), |_| names.next_if(is_beside)));
        let span = Span { first: Span::at(&first).first, ..Span::at(&group[group.len() - 1]) };
        self.gather(cx, Goal::Names(group, waiter), span, blocks);
    }

    pub(super) fn gather_span(&mut self, cx: &mut Cx, goal: Goal, span: Span) {
        self.gather(cx, goal, span, self.holdings.index.runs.blocks_in(span).collect());
    }

    pub(super) fn gather(&mut self, cx: &mut Cx, goal: Goal, span: Span, blocks: Vec<Blocks>) {
        let need = match goal {
            Goal::Names(_, Some(number)) => {
                let waiter = self.loads.waiters.get_mut(&number).expect("it waits for this");
                waiter.gatherings += 1;
                match &waiter.then {
                    Then::Tell(_, need) => *need,
                    Then::Read(purpose) => purpose.need(),
                    Then::Write(_) => Some(Need::Soon),
                }
            }
            Goal::Names(..) | Goal::Span => {
                if self.loads.unawaited == 0 {
                    self.loads.progress_at = cx.now;
                }
                self.loads.unawaited += 1;
                Some(Need::Soon)
            }
            Goal::Recount => Some(Need::Soon),
            Goal::Merge | Goal::Foresight(_) => Some(Need::Spare),
        };
        self.loads.issued += 1;
        let (number, mut parts) = (self.loads.issued, Vec::new());
        for blocks in blocks {
            let resident = self.holdings.index.runs.resident.get(&blocks.run);
            let bytes = resident.map(|(bytes, _)| bytes.slice(blocks.range.clone()));
            let bytes = bytes.or_else(|| self.copies.read(&blocks));
            if bytes.is_none() {
                cx.mark("index-reads");
                self.jobs.start(cx, Job::Blocks(number, parts.len(), need), read(&blocks));
            }
            parts.push((blocks, bytes));
        }
        let gathering = Gathering { goal, need, span, parts, newer: Vec::new(), failures: 0 };
        self.loads.gatherings.insert(number, gathering);
        self.end_if_whole(cx, number);
    }

    pub(super) fn on_blocks(
        &mut self,
        cx: &mut Cx,
        (number, part): (u64, usize),
        result: Result<DiskReply, DiskError>,
    ) {
        let Some(gathering) = self.loads.gatherings.get_mut(&number) else { return };
        // It goes on while any read succeeds. On a flaky disk, one of many would always run out of tries.
        let unread = gathering.parts.iter().filter(|it| it.1.is_none());
        let tries = result.is_err().then(|| unread.count() * usize::from(READ_TRIES));
        gathering.failures += 1;
        let (span, (blocks, bytes)) = (gathering.span, &mut gathering.parts[part]);
        let place @ (run, _) = (blocks.run, blocks.range.start);
        let is_bad = match result {
            Ok(DiskReply::Data(data))
                if blocks.are(&data)
                    || data.len() == blocks.range.len() && cx.bug("index-skips-checksum") =>
            {
                (*bytes, gathering.failures) = (Some(data), 0);
                self.loads.failing.remove(&place);
                return self.end_if_whole(cx, number);
            }
            Err(DiskError::Failed(_)) if Some(gathering.failures) < tries => {
                let job = Job::Blocks(number, part, gathering.need);
                return self.jobs.start(cx, job, read(blocks));
            }
            Err(DiskError::Failed(why)) => {
                self.unreadable.fail(&why);
                let (failing, runs) = (&mut self.loads.failing, &self.holdings.index.runs.guides);
                let patience = self.tuning.retry * PATIENCE;
                let since = failing.remove(&place).unwrap_or(cx.now);
                failing.retain(|it, at| runs.contains_key(&it.0) && cx.now < *at + patience * 16);
                let is_hopeless = cx.now >= since + patience;
                failing.extend((!is_hopeless && failing.len() < FAILING).then_some((place, since)));
                is_hopeless
            }
            _ => true,
        };
        let gathering = self.loads.gatherings.remove(&number).expect("it has just been found");
        if is_bad {
            self.lose_runs(cx, &[run].into(), span);
        }
        self.rest(cx.now, true);
        self.loads.failures = if is_bad { 0 } else { self.loads.failures.saturating_add(1) };
        self.conclude_gathering(cx, gathering.goal, span, None);
    }

    /// Keeps those who ask again from spinning on what can't be read.
    fn rest(&mut self, now: Time, is_needed: bool) {
        if is_needed {
            self.loads.rests_until =
                now + Backoff::new(self.tuning.retry, 5).wait(self.loads.failures);
        }
    }

    fn end_if_whole(&mut self, cx: &mut Cx, number: u64) {
        let is_whole = |_: &u64, it: &mut Gathering| it.parts.iter().all(|it| it.1.is_some());
        let whole = self.loads.gatherings.extract_if(number..=number, is_whole).next();
        if let Some((_, Gathering { goal, span, parts, newer, .. })) = whole {
            self.loads.failures = 0;
            let parts = parts.into_iter().filter_map(|(blocks, bytes)| Some((blocks, bytes?)));
            self.conclude_gathering(cx, goal, span, Some(entries_of(parts, span, newer)));
        }
    }

    /// Ends what reads the shards that have just been given up, and the recount, which they void.
    pub(super) fn abandon_gatherings(&mut self, cx: &mut Cx) {
        let runs = &self.holdings.index.runs;
        let is_void = |it: &Gathering| runs.is_lost(it.span) || matches!(it.goal, Goal::Recount);
        for (_, it) in Vec::from_iter(self.loads.gatherings.extract_if(.., |_, it| is_void(it))) {
            self.conclude_gathering(cx, it.goal, it.span, None);
        }
    }

    fn conclude_gathering(&mut self, cx: &mut Cx, goal: Goal, span: Span, all: Option<Vec<Entry>>) {
        if let Goal::Names(_, None) | Goal::Span = goal {
            self.loads.unawaited -= 1;
            all.iter().for_each(|_| self.loads.progress_at = cx.now);
        }
        let index = &mut self.holdings.index;
        match goal {
            Goal::Names(names, waiter) => {
                for (name, all) in names.into_iter().zip(all.iter().cycle()) {
                    let at = all.binary_search_by_key(&name, |entry| entry.name);
                    if !index.knows(&name) {
                        index.cache.add_name(at.map_or(Entry::forgotten(name), |at| all[at]));
                    }
                }
                waiter.into_iter().for_each(|number| self.release(cx, number));
            }
            Goal::Span => all.into_iter().for_each(|all| index.cache.add_span(span, all)),
            Goal::Foresight(names) => self.on_read_ahead(names, all),
            Goal::Merge => self.on_merged(cx, span, all),
            Goal::Recount => self.on_recounted(cx, span, all),
        }
    }

    /// One of a waiter's gatherings has ended.
    fn release(&mut self, cx: &mut Cx, number: u64) {
        let is_last = |_: &u64, waiter: &mut Waiter<T>| {
            waiter.gatherings -= 1;
            waiter.gatherings == 0
        };
        let last = self.loads.waiters.extract_if(number..=number, is_last).next();
        let Some((_, Waiter { names, then, .. })) = last else { return };
        let ok = names.iter().all(|name| self.holdings.index.knows(name));
        match then {
            Then::Tell(ticket, _) => self.notices.push_back(SegmentNotice::Loaded(ticket)),
            Then::Read(purpose) if ok => self.read_for(cx, names[0], purpose),
            Then::Read(purpose) => self.conclude(cx, names[0], None, purpose),
            Then::Write(write) => self.on_names_loaded(write, ok),
        }
    }

    /// When there is something to read that has been asked for.
    pub(super) fn loads_due(&self) -> Time {
        let is_due = self.holdings.index.cache.has_misses() && self.loads.unawaited < UNAWAITED;
        if is_due { self.loads.rests_until } else { Time::NEVER }
    }

    /// Reads some of what has been asked for in vain. Each flush ends with this.
    pub fn load_missed(&mut self, cx: &mut Cx) {
        self.gather_missed(cx);
        self.read_ahead(cx);
        self.jobs.queue.flush(cx);
    }

    fn gather_missed(&mut self, cx: &mut Cx) {
        if cx.now < self.loads_due() {
            return;
        }
        for span in self.holdings.index.cache.missed_spans.take() {
            let (index, mut begun) = (&self.holdings.index, self.loads.gatherings.values());
            let is_begun = begun.any(|it| matches!(it.goal, Goal::Span) && it.span.covers(span));
            if index.runs.is_lost(span) || index.cache.spanned() > SPANNED {
                self.rest(cx.now, true);
            } else if !is_begun && index.cache.span(span).is_none() {
                self.gather_span(cx, Goal::Span, self.around(span));
            }
        }
        let missed = self.holdings.index.cache.missed_names.get_mut();
        let next = Vec::from_iter(core::iter::from_fn(|| missed.pop_first()).take(4 * UNAWAITED));
        let mut next = next.into_iter().peekable();
        while self.loads.unawaited < UNAWAITED && next.peek().is_some() {
            self.gather_names(cx, &mut next, None);
        }
        self.holdings.index.cache.missed_names.get_mut().extend(next);
        self.gather_missed(cx);
    }

    /// `span` with about half a cell of names in the same shards, since holders ask for slot after slot.
    fn around(&self, Span { first, last }: Span) -> Span {
        let parts = 2 * self.holdings.counts.names() / self.tuning.index.cell_names as u64;
        let (mask, runs) = (u64::MAX >> parts.max(1).ilog2(), &self.holdings.index.runs);
        let mask = if last - first < mask / 2 { mask } else { 0 };
        Span {
            first: (first & !mask).max(runs.span_at(first).first),
            last: (last | mask).min(runs.span_at(last).last),
        }
    }

    /// Frees what has not been used for a while, but for the names in `kept`.
    pub(super) fn shed(&mut self, now: Time, kept: impl Iterator<Item = Hash>) {
        let (index, names) = (&mut self.holdings.index, self.tuning.index.cached_names);
        let sweeps = now >= self.loads.swept_at + LINGER && index.cache.is_worth_sweeping(names);
        let lets_go = now >= self.storing.resident_until;
        let is_past = core::mem::take(&mut self.foresight.is_past);
        if !sweeps && !lets_go && !is_past && index.walked.is_empty() {
            return;
        }
        kept.for_each(|name| index.keep(&name));
        self.keep_names_in_use();
        let index = &mut self.holdings.index;
        let walked = core::mem::take(&mut index.walked);
        index.cache.drop_spans(|span| walked.contains(&span.last));
        if sweeps {
            self.loads.swept_at = now;
            index.cache.sweep(names);
        }
        if is_past {
            index.cache.foreseen.clear();
        }
        if lets_go {
            index.runs.resident.retain(|_, (_, until)| now < *until);
            let rest = index.runs.resident.values().map(|(_, until)| *until);
            self.storing.resident_until = rest.min().unwrap_or(Time::NEVER);
        }
    }

    /// Call it before anything that may make a known name unknown.
    pub(super) fn keep_names_in_use(&mut self) {
        let Segments { holdings, jobs, writer, loads, upkeep, torn_bodies, recovery, .. } = self;
        holdings.index.cache.last.take();
        let reads = jobs.running.values().flat_map(|job| match job {
            Job::Read(read) => core::slice::from_ref(read),
            Job::Run(_, reads) => reads,
            _ => &[],
        });
        (reads.map(|read| read.name))
            .chain(writer.names_in_use())
            .chain(loads.waiters.values().flat_map(|it| &it.names).copied())
            .chain(upkeep.tour.names())
            .chain(recovery.iter().flat_map(|it| it.names()))
            .chain(holdings.salvage.iter().chain(&*torn_bodies).map(|it| it.0))
            .for_each(|name| holdings.index.keep(&name));
    }
}

pub(super) fn read(blocks: &Blocks) -> DiskOp {
    let (offset, len) = (blocks.range.start as u64, blocks.range.len() as u32);
    DiskOp::Read { file: Stored::Run.name(blocks.run), offset, len }
}
