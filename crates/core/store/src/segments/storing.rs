//! Keeping the index on the disk: making, merging and writing runs, and writing manifests.
//!
//! No request waits for any of this. A run that does not fit stays in memory. A file that the last
//! manifest needs is removed only after the next, so that a start can use one or the other. If no
//! next one can be written, the last is given up, since deletion must go on.
//!
//! Making the index from the segments brings forgotten names back, and a write may be acknowledged
//! on such a name with no new record. So no earlier manifest may be used after that. Each manifest
//! belongs to a *lineage*, and counts only while the folder has that lineage's marker and no other.

use super::counts::Segment;
use super::format::Place;
use super::index::{ENTRY, Entry, Shard, TABLE_BYTES};
use super::loading::{Goal, LINGER};
use super::span::Span;
use super::{Job, Segments, manifest};
use alloc::collections::VecDeque;
use alloc::{vec, vec::Vec};
use selvedge_disk::failures::Failures;
use selvedge_types::disk::{DiskError, DiskOp};
use selvedge_types::{Bytes, Cx, Duration, Hash, SmolStr, Time};
use smol_str::format_smolstr;

/// Manifests take at most 4 MB/s of the disk.
const REST_PER_BYTE: Duration = Duration::from_nanos(250);

/// A start may have to look up this many names for each segment that it may have to read.
const PROBES_PER_SEGMENT: usize = 8;

/// New names wait while the runs are being worked on, and a shard has more pieces than this, or more
/// runs wait to be written.
const DEEPEST: usize = 48;
const MOST_UNWRITTEN_BYTES: usize = 32 << 20;

/// The kinds of file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stored {
    /// An empty file, which is listed with the markers of segments.
    Lineage,
    Run,
    Manifest,
}

impl Stored {
    pub fn name(self, number: u32) -> SmolStr {
        match self {
            Stored::Lineage => format_smolstr!("{}stored-{number:x}", super::markers::PREFIX),
            Stored::Run => format_smolstr!("{}index-{number:x}.run", super::format::PREFIX),
            Stored::Manifest => format_smolstr!("{}index-{number:x}.top", super::format::PREFIX),
        }
    }

    pub fn parse(name: &str) -> Option<(Stored, u32)> {
        let number = u32::from_str_radix(name.split(['-', '.']).nth(2)?, 16).ok()?;
        let mut kinds = [Stored::Lineage, Stored::Run, Stored::Manifest].into_iter();
        let kind = kinds.find(|it| it.name(number) == name)?;
        (number < 1 << 31).then_some((kind, number))
    }
}

/// The one thing that is under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Task {
    Write(Stored, u32, u64),
    Remove,
    Revoke(Stored, u32),
    Merge,
}

#[derive(Clone, Debug)]
pub(super) struct Storing {
    task: Option<Task>,
    due: Time,
    /// The manifest that a start would use.
    manifest: Option<u32>,
    lineage: Option<u32>,
    /// The files that have yet to be removed, and could make a start use the wrong manifest.
    revoked: Vec<(Stored, u32)>,
    /// Whether the next is wanted, and whether space is waiting for it.
    is_stale: bool,
    is_awaited: bool,
    rests_until: Time,
    /// How many segments have been finalised since the last.
    pub segments: usize,
    pub witness: Option<(Hash, Place)>,
    /// The files to remove, each with the last manifest that may need it.
    garbage: VecDeque<(Stored, u32, u32)>,
    /// How many shards are to be merged for the tables so far.
    merges: usize,
    /// The size of the runs that are not durable, and of those among them that have found no room.
    unwritten: usize,
    pub starved: usize,
    /// When a durable run may next leave memory.
    pub resident_until: Time,
    pub backoff: Failures,
}

impl Storing {
    pub fn new() -> Storing {
        Storing {
            task: None,
            due: Time::NEVER,
            manifest: None,
            lineage: None,
            revoked: Vec::new(),
            is_stale: false,
            is_awaited: false,
            rests_until: Time(0),
            segments: 0,
            witness: None,
            garbage: VecDeque::new(),
            merges: 0,
            unwritten: 0,
            starved: 0,
            resident_until: Time::NEVER,
            backoff: Failures::default(),
        }
    }

    pub fn deadline(&self) -> Time {
        self.resident_until.min(if self.task.is_some() { Time::NEVER } else { self.due })
    }

    /// Takes the manifest that a start has used with its lineage, and the files that it has not.
    pub fn begin(&mut self, used: Option<(u32, u32)>, unused: impl Iterator<Item = (Stored, u32)>) {
        for (kind, number) in unused {
            // The one in use may bring back names that a later one has forgotten.
            let is_later = kind == Stored::Manifest && used.is_some_and(|it| number > it.0);
            match kind == Stored::Lineage || is_later {
                true => self.revoked.push((kind, number)),
                false => self.garbage.push_back((kind, number, 0)),
            }
        }
        ((self.manifest, self.lineage), self.due) = (used.unzip(), Time(0));
    }

    /// Sees to it that no start uses a manifest so far, and says whether that is certain yet.
    pub fn revoke(&mut self) -> bool {
        if let Some(lineage) = self.lineage.take() {
            self.revoked.push((Stored::Lineage, lineage));
            self.on_change();
        }
        self.give_manifest_up();
        let is_writing = matches!(self.task, Some(Task::Write(kind, ..)) if kind != Stored::Run);
        self.revoked.is_empty() && !is_writing
    }

    pub fn is_revoking(&self) -> bool {
        !self.revoked.is_empty()
    }

    fn give_manifest_up(&mut self) {
        if let Some(last) = self.manifest.take() {
            self.garbage.push_front((Stored::Manifest, last, 0));
            self.due = Time(0);
        }
    }

    /// The runs have changed.
    pub fn on_change(&mut self) {
        (self.is_stale, self.due) = (true, Time(0));
    }

    /// Takes a file that someone has deleted.
    pub fn on_vanished(&mut self, (kind, number): (Stored, u32)) {
        if kind == Stored::Manifest && self.manifest == Some(number)
            || kind == Stored::Lineage && self.lineage.take_if(|it| *it == number).is_some()
        {
            self.give_manifest_up();
            self.on_change();
        }
    }

    /// Whether an empty segment may be removed. If not, there will be a review once it may.
    pub fn lets_go(&mut self, segment: &Segment) -> bool {
        let next = if let Some(Task::Write(Stored::Manifest, it, _)) = self.task { it } else { !0 };
        let is_named = segment.named_in >= self.manifest.unwrap_or(next);
        if is_named {
            self.on_change();
            self.is_awaited = true;
        }
        !is_named
    }
}

impl<T> Segments<T> {
    /// Whether names come faster than the runs are written and merged.
    pub(super) fn is_index_behind(&self) -> bool {
        self.storing.task.is_some()
            && (self.holdings.index.runs.depth > DEEPEST
                || self.storing.unwritten > MOST_UNWRITTEN_BYTES)
    }

    pub(super) fn store_index(&mut self, cx: &mut Cx) {
        let (index, tuning) = (&self.holdings.index, &self.tuning.index);
        // It takes at most a quarter of what the rest of the index leaves of its budget.
        let spare = self.budget.for_new.saturating_sub(self.index_memory());
        let affordable = (spare / 3 / TABLE_BYTES as u64).max(1024);
        if index.table_len() as u64 >= affordable.min(tuning.table_names as u64)
            && self.storing.task != Some(Task::Merge)
        {
            self.end_table(cx);
        }
        let (storing, most) = (&mut self.storing, self.tuning.index.replay_segments);
        let replay = storing.segments + self.holdings.index.probes / PROBES_PER_SEGMENT;
        if replay >= most && !storing.is_stale {
            storing.on_change();
        }
        if storing.task.is_none() && cx.now >= storing.due {
            storing.due = Time::NEVER;
            self.take_up_task(cx);
        }
        // Upkeep yields to requests until writes are about to wait for it.
        if self.storing.task.is_some()
            && (self.holdings.index.runs.depth > DEEPEST * 2 / 3
                || self.storing.unwritten > MOST_UNWRITTEN_BYTES / 2)
        {
            self.jobs.queue.expedite(cx, |tag| match self.jobs.running.get(&tag.id) {
                Some(Job::Blocks(number, ..)) => self.loads.is_merge(*number),
                job => matches!(job, Some(Job::Storing)),
            });
        }
    }

    /// Makes a run of the table.
    fn end_table(&mut self, cx: &mut Cx) {
        cx.mark("index-makes-run");
        self.keep_names_in_use();
        let (index, tuning) = (&mut self.holdings.index, &self.tuning.index);
        let entries = index.take_table();
        index.runs.push(cx.rng, tuning, &entries);
        self.loads.on_run(&entries);
        let shards = index.runs.shards.len();
        self.storing.merges = shards.min(self.storing.merges + shards / tuning.tables_per_merge);
        self.storing.unwritten += entries.len() * ENTRY;
        self.storing.on_change();
    }

    fn take_up_task(&mut self, cx: &mut Cx) {
        let (storing, runs) = (&mut self.storing, &mut self.holdings.index.runs);
        storing.garbage.extend(runs.unused.drain(..).map(|run| (Stored::Run, run, runs.last)));
        if let Some(&(kind, number)) = storing.revoked.last() {
            if cx.now < storing.backoff.until {
                return storing.due = storing.backoff.until;
            }
            storing.task = Some(Task::Revoke(kind, number));
            let file = kind.name(number);
            return self.jobs.start(cx, Job::Storing, DiskOp::Remove { file });
        }
        let is_needless = |&(_, number, until): &(Stored, u32, u32)| {
            storing.manifest.is_none_or(|it| !(number..=until).contains(&it))
                && !self.loads.is_reading(number)
        };
        let needless = storing.garbage.iter().position(is_needless);
        if let Some((kind, number, _)) = needless.and_then(|at| storing.garbage.remove(at)) {
            storing.task = Some(Task::Remove);
            return self.jobs.start(cx, Job::Storing, DiskOp::Remove { file: kind.name(number) });
        }
        // A full disk's index may take what compaction and the roles leave of the reserve.
        let (space, is_failing) = (self.space, cx.now < storing.backoff.until);
        let room = |segments: u64| match space.is_measured && !is_failing {
            true => space.for_bodies.max(space.for_copies.saturating_sub(segments)),
            false => 0,
        };
        let for_runs = room(space.segment_bytes.saturating_add(space.segment_bytes / 2));
        let mut unwritten = runs.resident.iter().filter(|(_, it)| it.1 == Time::NEVER);
        storing.unwritten = unwritten.clone().map(|(_, it)| it.0.len()).sum();
        if let Some((&number, (bytes, _))) = unwritten.find(|it| it.1.0.len() as u64 <= for_runs) {
            let parts = vec![bytes.clone()];
            storing.starved = storing.starved.min(storing.unwritten);
            return self.write_file(cx, Stored::Run, number, parts);
        }
        storing.starved = storing.unwritten;
        let is_starved = storing.starved > 0;
        if is_starved || storing.is_stale || !storing.garbage.is_empty() {
            storing.due = cx.now + self.tuning.retry * 8;
        }
        if self.recovery.is_some() {
            return;
        }
        if storing.is_stale && cx.now >= storing.rests_until {
            // A start does not read the segments that a manifest covers, so it would miss their damage.
            let can = !is_starved && !runs.has_lost && !self.keeps_evidence;
            if can && !is_failing && storing.lineage.is_none() {
                let lineage = cx.rng.below(1 << 31) as u32;
                return self.write_file(cx, Stored::Lineage, lineage, Vec::new());
            } else if can && !is_failing && self.write_manifest(cx, room(space.segment_bytes)) {
                return;
            }
            let storing = &mut self.storing;
            let holds_space = storing.is_awaited || !storing.garbage.is_empty();
            // While a shard is mended, the last manifest still spares a start the other shards.
            if storing.manifest.is_some() && holds_space && (can || is_starved) {
                cx.mark("index-gives-manifest-up");
                storing.give_manifest_up();
                self.upkeep.review_by(cx.now + self.tuning.retry);
                return self.take_up_task(cx);
            }
        }
        if let Some(first) = self.shard_to_merge().filter(|_| !is_failing) {
            cx.mark("index-merges");
            self.storing.task = Some(Task::Merge);
            self.storing.merges = self.storing.merges.saturating_sub(1);
            self.gather_span(cx, Goal::Merge, self.holdings.index.runs.span_at(first));
        }
    }

    /// Shards are merged in turn, a few for each table, so that they don't all fall due at once.
    fn shard_to_merge(&self) -> Option<u64> {
        let (runs, tuning, storing) =
            (&self.holdings.index.runs, &self.tuning.index, &self.storing);
        let is_due = |shard: &Shard| {
            let Some((oldest, newer)) = shard.pieces.split_first() else { return false };
            let changes: u32 = newer.iter().map(|piece| piece.names).sum();
            let resident = shard.pieces.iter().filter(|it| runs.resident.contains_key(&it.run));
            let (resident, is_starved) = (resident.count(), storing.starved > 0);
            // With no room, a merge moves a shard into memory, and then frees its files.
            let fits = storing.unwritten < 2 * MOST_UNWRITTEN_BYTES && storing.garbage.is_empty();
            let has_turn = storing.merges > 0 || is_starved && resident > 0;
            (!is_starved || fits || resident == shard.pieces.len())
                && (oldest.names as usize > tuning.shard_names * 3 / 2 && oldest.is_divisible()
                    || changes * 2 >= oldest.names
                    || newer.len() >= if has_turn { 1 } else { tuning.tables_per_merge })
        };
        let due = runs.shards.iter().filter(|(_, shard)| !shard.is_lost() && is_due(shard));
        due.max_by_key(|(_, shard)| shard.pieces.len()).map(|(&first, _)| first)
    }

    pub(super) fn on_merged(&mut self, cx: &mut Cx, span: Span, entries: Option<Vec<Entry>>) {
        self.storing.task = None;
        let Some(mut entries) = entries else {
            return self.storing.due = self.loads.rests_until.max(cx.now + self.tuning.retry * 8);
        };
        entries.retain(Entry::is_live);
        self.keep_names_in_use();
        self.holdings.index.runs.replace(cx.rng, &self.tuning.index, span.first, &entries);
        (self.storing.is_stale, self.storing.due) = (true, cx.now + super::PAUSE);
    }

    /// Says whether it fits in `room`.
    fn write_manifest(&mut self, cx: &mut Cx, room: u64) -> bool {
        let (storing, holdings) = (&mut self.storing, &mut self.holdings);
        let has_names =
            |number| holdings.counts.segments.get(&number).is_some_and(|it| it.names > 0);
        let witness = storing.witness.filter(|(_, place)| has_names(place.segment));
        let lineage = storing.lineage.expect("its marker is made first");
        let parts = manifest::encode(holdings.index.runs.last + 1, holdings, (lineage, witness));
        let size = parts.iter().map(Bytes::len).sum::<usize>();
        storing.rests_until = cx.now + self.tuning.retry + REST_PER_BYTE * size as u32;
        if size as u64 > room {
            return false;
        }
        cx.mark("index-writes-manifest");
        let number = holdings.index.runs.number();
        let named = holdings.counts.segments.values_mut().filter(|it| it.names > 0);
        named.for_each(|segment| segment.named_in = number);
        (storing.is_stale, storing.segments, holdings.index.probes) = (false, 0, 0);
        self.write_file(cx, Stored::Manifest, number, parts);
        true
    }

    fn write_file(&mut self, cx: &mut Cx, kind: Stored, number: u32, parts: Vec<Bytes>) {
        let size = parts.iter().map(Bytes::len).sum::<usize>() as u64;
        self.storing.task = Some(Task::Write(kind, number, size));
        let op = DiskOp::Append { file: kind.name(number), parts, sync: true };
        self.jobs.start(cx, Job::Storing, op);
    }

    /// The size of the index's file that is being written.
    pub(super) fn index_bytes_in_flight(&self) -> u64 {
        if let Some(Task::Write(.., size)) = self.storing.task { size } else { 0 }
    }

    pub(super) fn on_stored(&mut self, cx: &mut Cx, error: Option<DiskError>) {
        let (is_copied, storing) = (self.do_copies_pay(), &mut self.storing);
        storing.due = cx.now;
        let (kind, number, size) = match (storing.task.take(), &error) {
            (Some(Task::Write(kind, number, size)), _) => (kind, number, size),
            (Some(Task::Revoke(kind, number)), None) => {
                storing.backoff.succeed();
                return storing.revoked.retain(|it| *it != (kind, number));
            }
            (Some(Task::Revoke(..)), Some(error)) => {
                storing.backoff.fail(cx, self.tuning.retry, error);
                return;
            }
            // Another removal that fails is left to the next start.
            _ => return self.removed += 1,
        };
        self.writer.written += size;
        self.space.spend(size);
        if let Some(error) = error {
            cx.mark("index-write-failed");
            storing.backoff.fail(cx, self.tuning.retry * 8, &error);
            (storing.is_stale, storing.task) = (true, Some(Task::Remove));
            return self.jobs.start(cx, Job::Storing, DiskOp::Remove { file: kind.name(number) });
        }
        storing.backoff.succeed();
        if kind == Stored::Lineage {
            storing.lineage = Some(number);
        } else if kind == Stored::Manifest {
            storing.give_manifest_up();
            storing.manifest = Some(number);
            if core::mem::take(&mut storing.is_awaited) {
                self.upkeep.review_by(cx.now);
            }
        } else if let Some((bytes, until)) = self.holdings.index.runs.resident.get_mut(&number) {
            if is_copied {
                self.copies.keep(cx.now, number, bytes.clone());
            }
            // The names that were written last are asked about again at once.
            let is_newest = number == self.holdings.index.runs.newest;
            *until = if is_newest { cx.now + LINGER } else { cx.now };
            storing.resident_until = storing.resident_until.min(*until);
        }
    }
}
