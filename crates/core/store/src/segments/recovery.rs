//! Finding every name again at a start: from a manifest, and from the segments that it does not cover.

use super::counts::Finalising;
use super::format::{self, File, Listed, Place};
use super::holdings::Holdings;
use super::index::{Label, Loading, Piece, Recorded};
use super::loading::Loads;
use super::mending::Mending;
use super::opening::{Folder, Opening};
use super::scan::{Scan, Visitor, recorded};
use super::storing::{Stored, Storing};
use super::{AT_ONCE, Extent, Job, Jobs, PAUSE, STEP, Segments, Span, markers};
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::{format, vec::Vec};
use selvedge_disk::failures::Failures;
use selvedge_types::disk::{DiskError, DiskOp, DiskReply};
use selvedge_types::{Cx, Duration, Event, Hash, Pins, SmolStr, Time};

/// How many names of files one step goes through.
const SORTED: usize = 4096;

/// How many records one step adds to a manifest's index, and how many of them may wait for the runs.
const REPLAYED: usize = 2048;
const ASKED: usize = 128;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    ListingMarkers,
    Listing,
    /// The names of the files are gone through.
    Sorting,
    Opening,
    Reading,
    /// All segments have been read, and the index is being made of them.
    Building,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Recovery {
    stage: Stage,
    retry: Duration,
    /// Whether a manifest has turned out to have names that the segments lack.
    shuns_manifests: bool,
    files: Vec<(SmolStr, u64)>,
    /// Its segments are those that have yet to be read.
    pub folder: Folder,
    pub opening: Opening,
    has_manifest: bool,
    /// The segments that it does not cover wholly, and how many of their first records it does.
    pub uncovered: BTreeMap<u32, usize>,
    pub unmarked: BTreeSet<u32>,
    pub misses_segments: bool,
    /// The scans whose reads have failed. With no listing, that is what failed.
    stuck: Vec<Scan>,
    retries: bool,
    pub backoff: Failures,
    pub may_skip_unreadable: bool,
    /// The files that were deleted meanwhile, or since the manifest.
    pub vanished: Vec<SmolStr>,
    running: usize,
    /// The segments that have been read, or given up, and wait for a step. They count as running.
    read: VecDeque<(Scan, bool)>,
    /// How many records the step at this time has taken in.
    step: (Time, usize),
    /// When the next step is due, if there is work for one.
    step_at: Option<Time>,
    /// The records that have yet to be added to the manifest's index.
    replay: VecDeque<(Hash, Recorded)>,
    /// How many names the segments with no index file keep in memory.
    unfinalised: usize,
    unproven: Vec<(Hash, Recorded)>,
    pub highest: u32,
    pub damaged: bool,
    pub torn: Vec<Extent>,
}

impl Recovery {
    pub fn start<T>(cx: &mut Cx, jobs: &mut Jobs<T>, retry: Duration) -> Recovery {
        let recovery = Recovery { retry, ..Recovery::default() };
        recovery.list(cx, jobs);
        recovery
    }

    fn list<T>(&self, cx: &mut Cx, jobs: &mut Jobs<T>) {
        let prefix = if self.stage == Stage::Listing { format::PREFIX } else { markers::PREFIX };
        jobs.start(cx, Job::List, DiskOp::List { prefix: prefix.into() });
    }

    pub fn on_listed<T>(
        &mut self,
        cx: &mut Cx,
        jobs: &mut Jobs<T>,
        result: Result<DiskReply, DiskError>,
    ) {
        match result {
            Ok(DiskReply::Files(files)) if self.stage == Stage::ListingMarkers => {
                self.folder.marked = files.iter().filter_map(|it| markers::parse(&it.0)).collect();
                self.folder.segments =
                    self.folder.marked.iter().map(|&it| (it, [None; 2])).collect();
                self.folder
                    .stored
                    .extend(files.iter().filter_map(|it| Some((Stored::parse(&it.0)?, 0))));
                self.stage = Stage::Listing;
                self.list(cx, jobs);
            }
            Ok(DiskReply::Files(files)) => {
                (self.stage, self.files) = (Stage::Sorting, files);
                self.backoff.succeed();
            }
            Err(error @ DiskError::Failed(_)) => self.wait(cx, "the data folder", &error),
            result => {
                let why = selvedge_disk::cause(result);
                cx.emit(Event::Fatal(format!("can't list the segments: {why}")));
            }
        }
    }

    fn wait(&mut self, cx: &mut Cx, what: &str, error: &DiskError) {
        cx.mark("segment-read-waits");
        let error = DiskError::Failed(format!("can't read {what}: {error}"));
        if !core::mem::replace(&mut self.retries, true) && self.backoff.fail(cx, self.retry, &error)
        {
            cx.warn(format!("{error}; trying again"));
        }
    }

    pub fn deadline(&self) -> Time {
        let retry_at = if self.retries { self.backoff.until } else { Time::NEVER };
        retry_at.min(self.step_at.unwrap_or(Time::NEVER))
    }

    /// Makes the failed reads again, if that is due.
    pub fn retry<T>(&mut self, cx: &mut Cx, jobs: &mut Jobs<T>) {
        if self.retries && cx.now >= self.backoff.until {
            self.retries = false;
            self.stuck.drain(..).for_each(|scan| scan.read(cx, jobs));
            if self.stage <= Stage::Listing {
                self.list(cx, jobs);
            }
        }
    }

    pub fn on_scanned(&mut self, cx: &mut Cx, scan: Scan, error: Option<DiskError>) {
        let may_skip = (self.may_skip_unreadable || cx.bug("segment-skipped-unasked"))
            && self.backoff.is_hopeless(cx.now);
        match &error {
            Some(error @ DiskError::Failed(_)) if !may_skip => {
                self.wait(cx, &scan.file(), error);
                return self.stuck.push(scan);
            }
            Some(error) => cx.warn(format!("going on without {}: {error}", scan.file())),
            None => {}
        }
        self.read.push_back((scan, error.is_some()));
    }

    /// The names that must all be known before it can end.
    pub fn names(&self) -> impl Iterator<Item = Hash> {
        self.unproven.iter().map(|(name, _)| *name)
    }

    fn add_unproven(&mut self, holdings: &mut Holdings) {
        // Any of these records may be the only durable one, so each that differs from what is
        // proven stays, with the proven ones, until the name has been written again.
        for (name, Recorded { place, pins, .. }) in &self.unproven {
            let listing = (*name, Place { body: None, ..*place });
            if holdings.pins(name) != Some(&holdings.dropped.strip(pins.clone())) {
                let is_new_body = place.body.is_some() && holdings.pins(name).is_none();
                holdings
                    .salvage
                    .extend((!is_new_body || *pins == Pins::TakenDown).then_some(listing));
            }
        }
        for (name, Recorded { place, pins, .. }) in &self.unproven {
            let is_moot = holdings.dropped.strip(pins.clone()).is_none();
            match holdings.index.find(name).map(|(own, label)| (own, label.clone())) {
                _ if is_moot => {}
                Some((own, label)) if *pins != Pins::TakenDown || label.pins == *pins => {
                    holdings.set(*name, own, Label { pins: label.pins.join(pins), ..label });
                }
                _ => holdings.set(*name, Place { body: None, ..*place }, pins.clone().into()),
            }
            holdings.bury(name, place.segment);
        }
        for (name, Recorded { place, was_held, .. }) in self.unproven.drain(..) {
            // A body whose own pin is dropped may have another, in any segment's last batch.
            let is_kept = holdings.pins(&name).is_some_and(|pins| *pins != Pins::TakenDown);
            if is_kept && place.body.is_some() {
                holdings.salvage.insert((name, place));
                holdings.unproven.insert(place);
            } else if was_held {
                holdings.spoil(&name);
            }
        }
    }
}

/// How a step has ended.
enum Step {
    /// It goes on at this time, or else when a file operation ends.
    Rests(Option<Time>),
    /// The manifest is of no use after all.
    Again,
    Done,
}

impl<T> Segments<T> {
    /// Takes a step, if one is due.
    pub(super) fn recover(&mut self, cx: &mut Cx) {
        let is_due = |it: &mut Recovery| it.step_at.is_none_or(|due| cx.now >= due);
        let Some(mut recovery) = self.recovery.take_if(|it| is_due(it)) else { return };
        if recovery.step.0 != cx.now {
            recovery.step = (cx.now, 0);
        }
        match self.take_step(cx, &mut recovery) {
            Step::Done => return self.on_recovered(cx, *recovery),
            Step::Rests(until) => recovery.step_at = until,
            Step::Again => {
                cx.mark("index-outlived-its-segments");
                self.jobs.running.clear();
                (self.mending, self.loads, self.storing) = (None, Loads::new(), Storing::new());
                let fresh = Holdings::new(self.slots, &self.tuning);
                let Holdings { index, dropped, erasing, .. } =
                    core::mem::replace(&mut self.holdings, fresh);
                (self.holdings.dropped, self.holdings.erasing) = (dropped, erasing);
                self.holdings.index.runs.last = index.runs.last;
                let Recovery { retry, vanished, highest, .. } = *recovery;
                let again = Recovery::start(cx, &mut self.jobs, retry);
                *recovery = Recovery { shuns_manifests: true, vanished, highest, ..again };
            }
        }
        self.recovery = Some(recovery);
    }

    fn take_step(&mut self, cx: &mut Cx, recovery: &mut Recovery) -> Step {
        let soon = Step::Rests(Some(cx.now + PAUSE));
        if recovery.stage == Stage::Sorting {
            let Recovery { files, folder, .. } = recovery;
            for (name, size) in files.drain(files.len().saturating_sub(SORTED)..) {
                folder.stored.extend(Stored::parse(&name).map(|file| (file, size)));
                if let Some((segment, file)) = File::parse(&name) {
                    folder.segments.entry(segment).or_default()[file as usize] = Some(size);
                }
            }
            if !files.is_empty() {
                return soon;
            } else if !recovery.shuns_manifests {
                recovery.opening = Opening::begin(cx, &mut self.jobs, folder);
            }
            recovery.stage = Stage::Opening;
        }
        if recovery.stage == Stage::Opening && recovery.opening.is_over() {
            recovery.stage = Stage::Reading;
            self.take_manifest(cx, recovery);
            if recovery.has_manifest {
                return soon;
            }
        }
        if recovery.stage == Stage::Reading
            && let Some(step) = self.read_segments(cx, recovery)
        {
            return step;
        }
        if recovery.stage == Stage::Building && !recovery.has_manifest {
            recovery.damaged |= self.mending.as_ref().is_some_and(|it| it.is_damaged);
            self.mend(cx);
        }
        if recovery.stage != Stage::Building || self.mending.is_some() && !recovery.has_manifest {
            return Step::Rests(None);
        }
        let names = recovery.names().chain(self.holdings.salvage.iter().map(|it| it.0));
        if names.filter(|name| self.holdings.known(name).is_err()).count() > 0 {
            return Step::Rests(Some(self.retry_at(cx.now)));
        }
        if self.storing.is_revoking() {
            return Step::Rests(None);
        }
        recovery.add_unproven(&mut self.holdings);
        Step::Done
    }

    /// Goes on from the manifest if there is one, and leaves only the segments that it does not cover.
    fn take_manifest(&mut self, cx: &mut Cx, recovery: &mut Recovery) {
        let Recovery { folder, opening, highest, .. } = recovery;
        let (manifest, number) = (opening.manifest.take(), opening.number);
        let is_used = |(kind, file): &(Stored, u32)| match (&manifest, kind) {
            (Some(manifest), Stored::Run) => manifest.runs.guides.contains_key(file),
            (Some(manifest), Stored::Lineage) => manifest.lineage == *file,
            _ => manifest.is_some() && *file == number,
        };
        let unused = folder.stored.keys().copied().filter(|file| !is_used(file));
        self.storing.begin(manifest.as_ref().map(|it| (number, it.lineage)), unused.rev());
        self.holdings.index.runs.last = folder
            .stored
            .range((Stored::Run, 0)..)
            .map(|(it, _)| it.1)
            .fold(self.holdings.index.runs.last, u32::max);
        *highest = folder.segments.keys().copied().fold(*highest, u32::max);
        let Some(manifest) = manifest else {
            self.storing.segments = folder.segments.len();
            return self.mending = Some(Mending::fresh(&self.holdings).into());
        };
        cx.mark("index-starts-from-manifest");
        let is_done = Vec::from_iter(manifest.segments.iter().map(|row| row.is_done));
        let begun = manifest.segments.iter().filter(|row| row.records > 0);
        let begun = Vec::from_iter(begun.map(|row| (row.number, row.records)));
        (recovery.has_manifest, self.storing.witness) = (true, manifest.witness);
        manifest.install(&mut self.holdings);
        let Holdings { index, counts, salvage, .. } = &mut self.holdings;
        let sizes = |folder: &Folder, it| folder.segments.get(&it).copied().unwrap_or_default();
        salvage.retain(|(_, at)| at.body.is_none() || sizes(folder, at.segment)[0].is_some());
        let mut is_done = is_done.into_iter();
        counts.segments.retain(|&at, segment| {
            let [size, index_size] = sizes(folder, at);
            let is_done = is_done.next() == Some(true) && size == Some(segment.size);
            *highest = at.max(*highest);
            segment.index_size = index_size.unwrap_or(0).min(1 << 28) as u32;
            if segment.names > 0 {
                segment.named_in = number;
                recovery.vanished.extend(size.is_none().then(|| File::Data.name(at)));
            }
            if (is_done || size.is_some() && cx.bug("index-skips-replay")) && segment.sound > 0 {
                folder.segments.remove(&at);
                recovery.unmarked.extend(Some(at).filter(|at| !folder.marked.contains(at)));
                index_size.into_iter().for_each(|_| segment.sound = u32::MAX);
                return true;
            }
            segment.sound = segment.size.min(segment.sound.into()) as u32;
            segment.size = size.unwrap_or(0);
            segment.names > 0 || folder.segments.contains_key(&at)
        });
        self.storing.segments = folder.segments.len();
        recovery.uncovered = folder.segments.keys().map(|&it| (it, 0)).collect();
        recovery.uncovered.extend(begun);
        let pieces = index.runs.shards.values().flat_map(|shard| &shard.pieces);
        let unread =
            BTreeSet::from_iter(pieces.filter(|it| !Piece::has_guide(it)).map(|it| it.run));
        self.lose_runs(cx, &unread, Span::ALL);
    }

    /// Takes in what has been read, as far as one step goes. Gives nothing once that is all.
    fn read_segments(&mut self, cx: &mut Cx, recovery: &mut Recovery) -> Option<Step> {
        if let Some(mut mending) = self.mending.take_if(|it| it.is_fresh()) {
            let waits = self.is_spill_behind(cx, &mut mending);
            self.mending = Some(mending);
            if waits {
                return Some(Step::Rests(None));
            }
        }
        loop {
            while recovery.running < AT_ONCE
                && let Some((segment, sizes)) = recovery.folder.segments.pop_first()
            {
                recovery.running += 1;
                let mut scan = Scan::new(Visitor::Start, segment, sizes, self.tuning.scan_bytes);
                scan.synced = self.holdings.counts.segments.get(&segment).map_or(0, |it| it.synced);
                scan.proves_last = recovery.unfinalised > self.tuning.index.table_names;
                match sizes {
                    // It counts as an empty segment, so its marker goes once the loss is recorded.
                    [None, None] => recovery.read.push_back((scan, false)),
                    _ => scan.read(cx, &mut self.jobs),
                }
            }
            let is_due = recovery.step.1.max(recovery.replay.len()) < STEP;
            let Some((scan, is_unread)) = recovery.read.pop_front_if(|_| is_due) else { break };
            recovery.step.1 += scan.proven.len();
            recovery.running -= 1;
            if !self.take_scan(cx, recovery, scan, is_unread) {
                return Some(Step::Again);
            }
        }
        let mut loading = Vec::new();
        for _ in 0..REPLAYED {
            let Some((name, record)) = recovery.replay.pop_front_if(|_| loading.len() < ASKED)
            else {
                break;
            };
            match self.holdings.known(&name) {
                Ok(()) => self.holdings.replay(name, record),
                Err(Loading) => loading.push((name, record)),
            }
        }
        let waits = loading.len() == ASKED || !loading.is_empty() && recovery.replay.is_empty();
        loading.into_iter().rev().for_each(|record| recovery.replay.push_front(record));
        if waits {
            Some(Step::Rests(Some(self.retry_at(cx.now))))
        } else if !recovery.replay.is_empty() || !recovery.read.is_empty() {
            Some(Step::Rests(Some(cx.now + PAUSE)))
        } else if recovery.running > 0 {
            Some(Step::Rests(None))
        } else {
            recovery.stage = Stage::Building;
            self.mending
                .iter_mut()
                .filter(|_| !recovery.has_manifest)
                .for_each(|it| it.due = cx.now);
            None
        }
    }

    /// Says whether the segment still lists all that the manifest has in it.
    fn take_scan(
        &mut self,
        cx: &mut Cx,
        it: &mut Recovery,
        mut scan: Scan,
        is_unread: bool,
    ) -> bool {
        if cx.bug("segment-trusts-page-cache") {
            scan.proven.append(&mut scan.last);
        }
        let Scan { segment: number, data_size, index_size, gap, sound, .. } = scan;
        let (most, mut is_cut) = (self.most_sorted(), false);
        let covered = it.uncovered.get(&number).copied().unwrap_or(0);
        for (at, listed) in scan.proven.iter().enumerate() {
            let record = || recorded(listed, number, data_size);
            is_cut |= data_size.is_some_and(|size| listed.ends_after(size));
            match self.mending.as_mut().filter(|_| !it.has_manifest) {
                Some(mending) => mending.push(listed.name, record, most),
                None if at < covered => {}
                None => it.replay.push_back((listed.name, record())),
            }
        }
        it.damaged |= scan.is_damaged || is_unread;
        if gap {
            cx.mark("segment-torn-tail");
            it.torn.push(Extent { segment: number, size: sound });
        }
        let is_indexed = index_size.is_some() && !is_unread && !gap;
        if it.folder.marked.contains(&number) {
            it.misses_segments |= !is_indexed && !is_unread && sound == 0;
        } else if !scan.proven.is_empty() {
            it.unmarked.insert(number);
        }
        let segment = self.holdings.counts.segments.entry(number).or_default();
        segment.size = data_size.unwrap_or(0);
        let sound = if is_indexed && !is_cut { u32::MAX } else { sound.min(segment.size) as u32 };
        let is_short = sound < core::mem::replace(&mut segment.sound, sound) && data_size.is_some();
        let lacks_names = segment.named_in > 0 && (is_short || scan.is_damaged || is_unread);
        let proven = if scan.last.is_empty() { scan.sound } else { scan.last_at };
        segment.synced = segment.synced.max(proven.min(segment.size) as u32);
        segment.index_size = index_size.unwrap_or(0).min(1 << 28) as u32;
        segment.has_unlisted_bytes |= scan.has_unlisted_bytes || gap || is_unread;
        let is_all_proven = scan.proves_last && scan.last.is_empty() && !segment.has_unlisted_bytes;
        segment.finalising = if is_unread {
            Finalising::Unreadable
        } else if index_size.is_some() || data_size.is_none() || is_all_proven {
            Finalising::Done
        } else {
            // The last batch may not be on the disk, so nothing may come to rest on it through the
            // index file. That only says whose bytes may be there.
            let bare = |it: &Listed| Listed { name: it.name, body: None, pins: Pins::none() };
            scan.proven.extend(scan.last.iter().map(bare));
            it.unfinalised += scan.proven.len();
            Finalising::Due(scan.proven)
        };
        it.unproven.extend(scan.last.into_iter().map(|listed| {
            let place = Place { segment: number, body: listed.real_body() };
            (listed.name, Recorded { place, was_held: listed.is_spoiled(), pins: listed.pins })
        }));
        !lacks_names || cx.bug("index-trusts-stale-manifest")
    }
}
