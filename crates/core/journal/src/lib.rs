//! An append-only log of records, with group commit and checkpoints.
#![no_std]

extern crate alloc;

mod files;
mod format;
mod opening;
mod replay;
mod scarcity;
mod tuning;

pub use tuning::Tuning;

use alloc::{collections::VecDeque, format, vec::Vec};
use files::{Files, Job};
use format::{Batch, File, Start};
use replay::Replay;
use selvedge_disk::{block::Header, failures::Failures};
use selvedge_types::disk::{Area, DiskDone, DiskError, DiskTag};
use selvedge_types::{Bytes, Cx, Duration, SmolStr, Time};
use serde::{Deserialize, Serialize};

/// The longest that a record waits to share another's commit.
const LONGEST_RIDE: Duration = Duration::from_secs(6);

/// A record's place in the order of this process's appends. Recovered records are at 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lsn(pub u64);

/// Names a journal's last batch, and so how much of its history a disk has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalEnd {
    batch: u64,
    checksum: u64,
}

impl JournalEnd {
    /// The batch's number. Later ones have higher ones.
    pub fn batch(self) -> u64 {
        self.batch
    }

    /// `None` for the mark of a clean end, which adds nothing.
    fn of(header: Header) -> Option<JournalEnd> {
        let [batch, previous] = header.words;
        (batch != previous).then_some(JournalEnd { batch, checksum: header.sum })
    }
}

/// What a journal tells its user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum JournalNotice {
    /// A recovered record, in order. It shares its buffer with the rest of its file.
    Record(Bytes),
    /// Replay is over, and all that it gave is durable.
    Opened {
        /// There was no record.
        empty: bool,
        /// Records that were durable are gone. Replay gave those before the first one lost, then
        /// any appended since the damage was first reported. Every start reports it again until
        /// a checkpoint ends.
        damaged: bool,
    },
    /// [`Journal::durable`] has risen.
    Durable,
}

/// What waits for a group commit.
#[derive(Clone, Debug)]
enum Item {
    Record(Bytes),
    BeginCheckpoint,
    EndCheckpoint,
    Close,
}

/// The batch that is being written, or that waits to be written again.
#[derive(Clone, Debug)]
struct Commit {
    batch: Batch,
    through: Lsn,
    record_bytes: u64,
    begins: bool,
    ends: bool,
    since: Time,
    in_flight: bool,
}

/// How far a journal is with replacing files that were deleted under it, or that it gave up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Loss {
    AwaitsCheckpoint,
    Rewriting,
    /// The checkpoint is written, and a start would not yet begin with it.
    AwaitsMark,
}

/// An append-only log of checksummed records.
///
/// Call [`flush`](Journal::flush) after each batch of inputs and at [`deadline`](Journal::deadline).
/// A write that fails is made again in a new file, so [`durable`](Journal::durable) simply
/// stalls while the disk is full. The user bounds the backlog by
/// [`pending_bytes`](Journal::pending_bytes).
#[derive(Clone, Debug)]
pub struct Journal {
    tuning: Tuning,
    files: Files,
    /// Until every file has been read.
    replay: Option<Replay>,
    /// Whether replay waits to try a failed read again, and whether it may go on without the file.
    rereads: bool,
    may_skip_unreadable: bool,
    has_skipped: bool,
    discards_unread: bool,
    is_torn: bool,
    /// Held back until what was replayed is durable.
    opened: Option<JournalNotice>,
    /// Until then, the file and offset of the last batch, unless the disk is known to lack it.
    unproven_at: Option<(u64, u64)>,
    has_tried_proof: bool,
    /// How many bytes may be wasted, once that is known.
    spare: Option<u64>,
    lacks_files: bool,
    replayed_file: u64,
    /// What replay found: where a checkpoint could go on from, and the files that have nothing whole.
    resumable: Vec<Start>,
    torn_files: Vec<u64>,
    empty: bool,
    queue: VecDeque<Item>,
    /// Records that wait to share another's commit, and when they get one of their own.
    lazy_records: Vec<Bytes>,
    lazy_records_leave_at: Time,
    commit: Option<Commit>,
    /// How long the last commit took.
    commit_time: Duration,
    backoff: Failures,
    /// The chain's last batch, and the highest number used.
    head: u64,
    highest: u64,
    end: JournalEnd,
    /// The last two batches that the start found, unless it found damage.
    found: Option<[JournalEnd; 2]>,
    end_past_damage: Option<u64>,
    /// Where the unfinished checkpoint began.
    begun: Option<Start>,
    last: Lsn,
    /// No batch ends for its size before this record.
    unbroken_to: Lsn,
    /// The last record written. It is durable unless files are lost.
    written: Lsn,
    durable: Lsn,
    loss: Option<Loss>,
    written_bytes: u64,
    pending_bytes: u64,
    notices: VecDeque<JournalNotice>,
}

impl Journal {
    /// Starts to replay the files named `prefix-*`. Journals with other prefixes may share `area`.
    pub fn open(cx: &mut Cx, area: Area, prefix: &str, tuning: impl Into<Tuning>) -> Journal {
        Journal {
            tuning: tuning.into(),
            files: Files::list(cx, area, prefix),
            replay: Some(Replay::default()),
            rereads: false,
            may_skip_unreadable: false,
            has_skipped: false,
            discards_unread: false,
            is_torn: false,
            opened: None,
            unproven_at: None,
            has_tried_proof: false,
            spare: Some(u64::MAX),
            lacks_files: false,
            replayed_file: 0,
            resumable: Vec::new(),
            torn_files: Vec::new(),
            empty: true,
            queue: VecDeque::new(),
            lazy_records: Vec::new(),
            lazy_records_leave_at: Time::NEVER,
            commit: None,
            commit_time: Duration::ZERO,
            backoff: Failures::default(),
            head: 0,
            highest: 0,
            end: JournalEnd::default(),
            found: None,
            end_past_damage: None,
            begun: None,
            last: Lsn(0),
            unbroken_to: Lsn(0),
            written: Lsn(0),
            durable: Lsn(0),
            loss: None,
            written_bytes: 0,
            pending_bytes: 0,
            notices: VecDeque::new(),
        }
    }

    /// The name and contents of a cleanly closed journal that holds `records`.
    pub fn file_of(prefix: &str, records: &[Bytes]) -> (SmolStr, Vec<Bytes>) {
        let batch = Batch::new(1, 0, records);
        let mut parts = batch.parts(1, 0);
        parts.extend(Batch::new(1, 1, &[]).parts(1, batch.size()));
        (File::Log(1).name(prefix), parts)
    }

    /// Adds a record, which is safe once [`durable`](Journal::durable) reaches the result.
    pub fn append(&mut self, record: Bytes) -> Lsn {
        self.push(Item::Record(record));
        self.last
    }

    /// Adds a record that nothing waits for. It keeps its place in the order, but is written only
    /// with the next thing that is appended, or after a wait. Until then it has no [`Lsn`].
    ///
    /// All of a fabric's `members` write such records at the same moment, and many may share a
    /// disk. So the wait is drawn, and grows with their number.
    pub fn append_later(&mut self, cx: &mut Cx, record: Bytes, members: usize) {
        if self.lazy_records.is_empty() {
            let wait = self.tuning.ride_per_member.saturating_mul(members as u32).min(LONGEST_RIDE);
            self.lazy_records_leave_at = cx.now + cx.rng.between(wait / 3, wait);
        }
        self.lazy_records.push(record);
    }

    fn push(&mut self, item: Item) {
        self.queue_lazy_records();
        if let Item::Record(record) = &item {
            self.pending_bytes += record.len() as u64;
        }
        self.last.0 += u64::from(matches!(item, Item::Record(_) | Item::Close));
        self.queue.push_back(item);
    }

    fn queue_lazy_records(&mut self) {
        if !self.lazy_records.is_empty() {
            self.lazy_records_leave_at = Time::NEVER;
            let lazy_records = core::mem::take(&mut self.lazy_records);
            lazy_records.into_iter().for_each(|record| self.push(Item::Record(record)));
        }
    }

    /// Starts a new file, in which the user appends its whole state again over any number of
    /// batches. After a crash before the end, replay gives the old records and then the new.
    pub fn begin_checkpoint(&mut self) {
        self.loss = self.loss.map(|loss| loss.max(Loss::Rewriting));
        (self.resumable, self.torn_files) = Default::default();
        self.push(Item::BeginCheckpoint);
    }

    /// Whether files were deleted or given up, so that nothing becomes durable until the user has
    /// written a new checkpoint. One that had begun counts for nothing.
    pub fn needs_checkpoint(&self) -> bool {
        self.loss == Some(Loss::AwaitsCheckpoint)
    }

    /// Whether a checkpoint is on its way to the disk, or the files that it replaces are going.
    pub fn is_replacing_files(&self) -> bool {
        self.begun.is_some() || self.files.is_tidying()
    }

    /// Has the files before the checkpoint removed, once everything appended so far is durable.
    pub fn end_checkpoint(&mut self) {
        self.push(Item::EndCheckpoint);
    }

    /// Appends the mark of a clean end, which counts as a record. It proves that the batch before
    /// it was durable, so rot there is reported and the next start has nothing to write again.
    /// Records may still follow.
    pub fn close(&mut self) {
        self.push(Item::Close);
    }

    /// The last record appended.
    pub fn last(&self) -> Lsn {
        self.last
    }

    /// The last record written. It is durable too, unless lost files are being replaced.
    pub fn written(&self) -> Lsn {
        self.written
    }

    /// The last record that is on the disk for sure.
    pub fn durable(&self) -> Lsn {
        self.durable
    }

    /// The last batch that was written or replayed.
    pub fn end(&self) -> JournalEnd {
        self.end
    }

    /// Whether the start found the journal as a process left it whose last [`end`](Journal::end)
    /// was this. One more batch may have been on its way.
    pub fn was_found_at(&self, end: JournalEnd) -> bool {
        self.found.is_some_and(|found| found.contains(&end))
    }

    /// What the next start would replay, counting records that are not yet durable.
    pub fn bytes(&self) -> u64 {
        self.files.bytes() + self.pending_bytes
    }

    /// What its files take on the disk. This visits each.
    pub fn disk_bytes(&self) -> u64 {
        self.files.disk_bytes()
    }

    /// All that this process has added to the disk.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// The size of the records that are not yet written.
    pub fn pending_bytes(&self) -> u64 {
        self.pending_bytes
    }

    /// How long the last write took to become durable.
    pub fn commit_time(&self) -> Duration {
        self.commit_time
    }

    /// When the oldest unfinished write was first tried, or replay began to fail.
    pub fn stalled_since(&self) -> Option<Time> {
        self.commit.as_ref().map(|commit| commit.since).or(self.backoff.since())
    }

    /// Whether the last write failed.
    pub fn is_failing(&self) -> bool {
        self.backoff.is_failing()
    }

    /// Why the last write or replay failed, if it did.
    pub fn failure(&self) -> Option<&DiskError> {
        self.backoff.error.as_ref()
    }

    /// Whether this journal asked for the operation with `tag`.
    pub fn owns(&self, tag: DiskTag) -> bool {
        self.files.job(tag).is_some()
    }

    /// The next notice.
    pub fn poll(&mut self) -> Option<JournalNotice> {
        self.notices.pop_front()
    }

    /// When a failed operation is due to be made again, or a record can wait no longer.
    pub fn deadline(&self) -> Time {
        let is_idle = self.commit.as_ref().is_some_and(|commit| !commit.in_flight);
        let waits = self.rereads || is_idle && !self.awaits_measure();
        let retry = if waits { self.backoff.until } else { Time::NEVER };
        self.lazy_records_leave_at.min(retry).min(self.files.remove_at)
    }

    /// The same as [`flush`](Journal::flush).
    pub fn tick(&mut self, cx: &mut Cx) {
        self.flush(cx);
    }

    /// Starts a group commit, if there is anything to write and none is running.
    pub fn flush(&mut self, cx: &mut Cx) {
        if cx.now >= self.backoff.until && core::mem::take(&mut self.rereads) {
            self.files.read(cx);
        }
        self.files.remove_again(cx);
        if self.lazy_records_leave_at <= cx.now {
            self.queue_lazy_records();
        }
        if self.commit.is_none() && !self.queue.is_empty() && self.replay.is_none() {
            self.gather(cx.now);
        }
        self.spare_space(cx);
        let is_large = self.commit.as_ref().is_some_and(|it| self.begins_file(it.batch.size()));
        let is_long = self.files.open_bytes() >= self.file_bytes();
        if !self.awaits_measure()
            && let Some(commit) = &mut self.commit
            && !commit.in_flight
            && cx.now >= self.backoff.until
        {
            commit.in_flight = true;
            if commit.begins || is_large || is_long {
                self.files.roll();
            }
            self.files.write(cx, &commit.batch);
        }
    }

    /// Takes the result of a file operation. One that it did not ask for is ignored.
    pub fn on_disk(&mut self, cx: &mut Cx, done: DiskDone) {
        match (self.files.job(done.tag), done.result) {
            (_, Err(DiskError::Vanished(names))) => self.on_vanished(cx, &names),
            (Some(Job::List), result) => self.on_listed(cx, result),
            (Some(Job::Read), result) => self.on_read(cx, result),
            (Some(Job::Write), Ok(_)) => {
                self.commit_time =
                    self.stalled_since().map_or(Duration::ZERO, |since| cx.now - since);
                self.on_written(cx);
            }
            (Some(Job::Write), Err(DiskError::Full)) if cx.bug("journal-ignores-full-disk") => {
                self.on_written(cx)
            }
            (Some(Job::Write), Err(error)) => self.on_failure(cx, &error),
            (Some(Job::Mark), result) => {
                self.files.on_marked(cx, result.is_ok());
                if result.is_err() {
                    self.files.tidy_by(cx.now + self.tuning.retry * 32);
                }
                if result.is_err() && self.loss == Some(Loss::AwaitsMark) {
                    // Everything waits for the mark, which the next batch tries again.
                    self.close();
                }
                self.advance();
            }
            (Some(Job::Remove), Ok(_) | Err(DiskError::NotFound)) => self.files.on_removed(cx),
            (Some(Job::Remove), Err(_)) => {
                self.files.on_not_removed(cx, cx.now + self.tuning.retry * 32);
            }
            (Some(Job::Sync), result) => self.on_synced(cx, result.is_ok()),
            (Some(Job::Verify), result) => self.on_verified(cx, result),
            (None, _) => {}
        }
    }

    fn on_vanished(&mut self, cx: &mut Cx, names: &[SmolStr]) {
        if !self.files.needs_any(names) {
            return;
        }
        cx.mark("journal-vanished");
        let prefix = self.files.prefix();
        cx.warn(format!("files of the {prefix} journal were deleted; writing it again"));
        (self.loss, self.begun) = (Some(Loss::AwaitsCheckpoint), None);
        self.resumable.clear();
        self.queue.retain(|item| !matches!(item, Item::BeginCheckpoint | Item::EndCheckpoint));
        if let Some(commit) = &mut self.commit {
            (commit.begins, commit.ends) = (false, false);
        }
    }

    /// Lets `durable` catch up with what is written, unless a start would not find that.
    fn advance(&mut self) {
        self.loss.take_if(|loss| *loss == Loss::AwaitsMark && self.files.is_tidy());
        if self.loss.is_none() && self.written > self.durable {
            self.durable = self.written;
            self.notices.push_back(JournalNotice::Durable);
        }
    }

    fn chain(&mut self, records: &[Bytes]) -> Batch {
        self.highest += 1;
        Batch::new(self.highest, core::mem::replace(&mut self.head, self.highest), records)
    }

    fn commit_of(&self, batch: Batch, since: Time) -> Commit {
        let through = self.written;
        Commit {
            batch,
            through,
            record_bytes: 0,
            begins: false,
            ends: false,
            since,
            in_flight: false,
        }
    }

    fn gather(&mut self, now: Time) {
        if self.queue.pop_front_if(|item| matches!(item, Item::Close)).is_some() {
            let mark = self.commit_of(Batch::new(self.head, self.head, &[]), now);
            self.commit = Some(Commit { through: Lsn(self.written.0 + 1), ..mark });
            return;
        }
        let begins = self.queue.pop_front_if(|item| matches!(item, Item::BeginCheckpoint));
        let (mut records, mut size) = (Vec::new(), 0);
        let unbroken = self.unbroken_to.0.saturating_sub(self.written.0) as usize;
        while (size < self.tuning.batch_bytes || records.len() < unbroken)
            && let Some(Item::Record(record)) =
                self.queue.pop_front_if(|item| matches!(item, Item::Record(_)))
        {
            size += record.len();
            records.push(record);
        }
        let ends = self.queue.pop_front_if(|item| matches!(item, Item::EndCheckpoint));
        let batch = self.chain(&records);
        self.commit = Some(Commit {
            through: Lsn(self.written.0 + records.len() as u64),
            record_bytes: size as u64,
            begins: begins.is_some(),
            ends: ends.is_some(),
            ..self.commit_of(batch, now)
        });
    }

    fn on_written(&mut self, cx: &mut Cx) {
        let commit = self.commit.take().expect("a write belongs to a commit");
        assert!((self.written..=self.last).contains(&commit.through), "batches keep their order");
        self.written = commit.through;
        self.end = JournalEnd::of(commit.batch.header).unwrap_or(self.end);
        self.written_bytes += commit.batch.size();
        self.backoff.succeed();
        let file = self.files.written(commit.batch.size());
        if commit.begins {
            self.begun = Some(Start { file, after: commit.batch.header.words[1] });
        }
        if let Some(start) = self.begun.take_if(|_| commit.ends) {
            self.files.end_checkpoint(start);
            self.loss = self.loss.map(|_| Loss::AwaitsMark);
        }
        self.files.tidy(cx);
        self.unproven_at = None;
        self.notices.extend(self.opened.take());
        self.pending_bytes -= commit.record_bytes;
        self.advance();
    }

    fn on_failure(&mut self, cx: &mut Cx, error: &DiskError) {
        self.commit.as_mut().expect("a write belongs to a commit").in_flight = false;
        cx.mark("journal-write-failed");
        if self.backoff.fail(cx, self.tuning.retry, error) {
            cx.warn(format!("can't write the {} journal: {error}", self.files.prefix()));
        }
        self.files.abandon(cx);
        if *error == DiskError::Full {
            self.prove_in_place(cx);
        }
    }
}
