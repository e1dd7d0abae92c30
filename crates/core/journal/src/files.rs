//! Which files a journal has, and the operations on them.

use super::format::{Batch, File, Start};
use alloc::collections::VecDeque;
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::disk::{Area, DiskOp, DiskTag};
use selvedge_types::{Cx, SmolStr, Time};
use xxhash_rust::xxh3::xxh3_64;

/// Why an operation was started. Only removals overlap with their own kind.
#[derive(Clone, Copy, Debug)]
pub(super) enum Job {
    List,
    Read,
    Write,
    Mark,
    Remove,
    /// The sync of a file that the start found, and then the read of its last batch from the disk.
    Sync,
    Verify,
}

const JOBS: [Job; 7] =
    [Job::List, Job::Read, Job::Write, Job::Mark, Job::Remove, Job::Sync, Job::Verify];

/// Each file costs a read at the next start, so many small ones should bring a checkpoint on.
const FILE_COST: u64 = 512;

#[derive(Clone, Debug)]
pub(super) struct Files {
    prefix: SmolStr,
    /// The tag of the first job. It comes from the prefix, so that journals can share an area.
    tag: DiskTag,
    sizes: BTreeMap<File, u64>,
    start: Start,
    /// The size of the files from `start` on.
    bytes: u64,
    /// Whether `start` has yet to be recorded, and the files before it removed.
    untidy: bool,
    /// The empty file that is being written, or the one that is being synced for it.
    marking: Option<File>,
    /// A file that a start is to begin with, and whose name an earlier process may not have synced.
    unsynced: Option<u64>,
    /// They go one at a time, so that a commit waits behind no more than one.
    removing: VecDeque<File>,
    /// Those that wait since a removal has failed, and until when.
    unremoved: VecDeque<File>,
    pub remove_at: Time,
    /// The files up to this number are set aside, and whether the disk says so.
    unread: u64,
    is_unread_marked: bool,
    reading: Option<u64>,
    failed_reads: u8,
    /// The file that takes the next write, and its durable size.
    open: u64,
    open_name: SmolStr,
    open_bytes: u64,
}

impl Files {
    pub fn list(cx: &mut Cx, area: Area, prefix: &str) -> Files {
        let files = Files {
            prefix: prefix.into(),
            tag: DiskTag { area, id: xxh3_64(prefix.as_bytes()) << 8 },
            sizes: BTreeMap::new(),
            start: Start::default(),
            bytes: 0,
            untidy: false,
            marking: None,
            unsynced: None,
            removing: VecDeque::new(),
            unremoved: VecDeque::new(),
            remove_at: Time::NEVER,
            unread: 0,
            is_unread_marked: true,
            reading: None,
            failed_reads: 0,
            open: 0,
            open_name: SmolStr::default(),
            open_bytes: 0,
        };
        files.read(cx);
        files
    }

    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The size of the files that a checkpoint would replace, or has yet to remove.
    pub fn disk_bytes(&self) -> u64 {
        let own = self.sizes.iter().filter(|(file, _)| file.number() > self.unread);
        own.fold(0, |sum, (_, size)| sum.saturating_add(*size))
    }

    /// Each of `files`, which are in order, with the size of those that a start there would replace.
    pub fn bytes_before(
        &self,
        files: impl Iterator<Item = u64>,
    ) -> impl Iterator<Item = (u64, u64)> {
        let mut own = self.sizes.iter().filter(|(file, _)| file.number() > self.unread).peekable();
        files.scan(0_u64, move |sum, number| {
            while let Some((_, size)) = own.next_if(|(file, _)| file.number() < number) {
                *sum = sum.saturating_add(*size);
            }
            Some((number, *sum))
        })
    }

    /// Whether the file is after the one that replay starts in, and is not set aside.
    pub fn is_later(&self, file: u64) -> bool {
        file > self.start.file.max(self.unread)
    }

    /// How many files the next start would read.
    pub fn count(&self) -> u64 {
        let files = self.sizes.range(File::Log(self.start.file)..);
        files.take_while(|(file, _)| matches!(file, File::Log(_))).count() as u64
    }

    pub fn is_tidying(&self) -> bool {
        self.marking.is_some() || !self.removing.is_empty()
    }

    pub fn open_bytes(&self) -> u64 {
        self.open_bytes
    }

    pub fn job(&self, tag: DiskTag) -> Option<Job> {
        let job = usize::try_from(tag.id.checked_sub(self.tag.id)?).ok()?;
        JOBS.get(job).copied().filter(|_| tag.area == self.tag.area)
    }

    fn ask(&self, cx: &mut Cx, job: Job, op: DiskOp) {
        cx.disk(DiskTag { id: self.tag.id + job as u64, ..self.tag }, op);
    }

    /// Takes the folder's listing, and says where replay starts.
    pub fn listed(&mut self, listing: &[(SmolStr, u64)]) -> Start {
        let parse = |(name, size): &(SmolStr, u64)| Some((File::parse(&self.prefix, name)?, *size));
        self.sizes = listing.iter().filter_map(parse).collect();
        self.open = self.sizes.keys().map(|file| file.number()).max().unwrap_or(0);
        self.next_file();
        let marks = self.sizes.keys().filter(|file| matches!(file, File::Unread(_)));
        self.unread = marks.map(|file| file.number()).max().unwrap_or(0);
        self.start_at(match self.sizes.last_key_value() {
            Some((File::Start(start), _)) => *start,
            _ => Start::default(),
        });
        self.start
    }

    /// Whether the file in which the last checkpoint began is gone.
    pub fn lacks_first(&self) -> bool {
        self.start.file > 0 && !self.sizes.contains_key(&File::Log(self.start.file))
    }

    /// Starts to read the next file, if there is one.
    pub fn read_next(&mut self, cx: &mut Cx) -> bool {
        let from = File::Log(self.reading.map_or(self.start.file, |file| file + 1));
        let Some((&File::Log(file), _)) = self.sizes.range(from..).next() else { return false };
        (self.reading, self.failed_reads) = (Some(file), 0);
        self.read(cx);
        true
    }

    /// Starts a failed read again, unless it has been tried often enough.
    pub fn read_again(&mut self, cx: &mut Cx) -> bool {
        self.failed_reads = self.failed_reads.saturating_add(1);
        (self.failed_reads < selvedge_disk::READ_TRIES).then(|| self.read(cx)).is_some()
    }

    /// Reads the file that replay has come to, or the folder before that.
    pub fn read(&self, cx: &mut Cx) {
        let Some(number) = self.reading else {
            return self.ask(cx, Job::List, DiskOp::List { prefix: self.prefix.clone() });
        };
        let len = u32::try_from(self.sizes[&File::Log(number)]).unwrap_or(u32::MAX);
        self.ask(cx, Job::Read, DiskOp::Read { file: self.reading().1, offset: 0, len });
    }

    /// Syncs a file that the start found.
    pub fn sync(&self, cx: &mut Cx, number: u64) {
        let file = File::Log(number).name(&self.prefix);
        self.ask(cx, Job::Sync, DiskOp::Append { file, parts: Vec::new(), sync: true });
    }

    /// Reads a batch of such a file from the disk itself.
    pub fn verify(&self, cx: &mut Cx, (number, offset): (u64, u64), batch: &Batch) {
        let (file, len) = (File::Log(number).name(&self.prefix), batch.size() as u32);
        self.ask(cx, Job::Verify, DiskOp::ReadUncached { file, offset, len });
    }

    /// Keeps every file that is here now. One of them could not be read, and its records
    /// make sense only with the others'.
    pub fn set_aside(&mut self) {
        (self.unread, self.is_unread_marked) = (self.open - 1, false);
    }

    /// Lets the next checkpoint replace the files that were set aside. Says whether there are any.
    pub fn release_unread(&mut self) -> bool {
        self.is_unread_marked = true;
        core::mem::take(&mut self.unread) > 0
    }

    /// Whether the next start would need any of `names`.
    pub fn needs_any(&self, names: &[SmolStr]) -> bool {
        let mut files = names.iter().filter_map(|name| File::parse(&self.prefix, name));
        files.any(|file| file.number() >= self.start.file)
    }

    pub fn reading(&self) -> (u64, SmolStr) {
        let file = self.reading.unwrap_or(0);
        (file, File::Log(file).name(&self.prefix))
    }

    pub fn write(&self, cx: &mut Cx, batch: &Batch) {
        let parts = batch.parts(self.open, self.open_bytes);
        let sync = !cx.bug("journal-skips-sync");
        self.ask(cx, Job::Write, DiskOp::Append { file: self.open_name.clone(), parts, sync });
    }

    /// Records a durable write, and says which file it is in.
    pub fn written(&mut self, size: u64) -> u64 {
        self.bytes += size + if self.open_bytes == 0 { FILE_COST } else { 0 };
        self.open_bytes += size;
        self.sizes.insert(File::Log(self.open), self.open_bytes);
        self.open
    }

    /// Has the next write go to an empty file.
    pub fn roll(&mut self) {
        if self.open_bytes > 0 {
            self.next_file();
        }
    }

    /// Gives up the open file after a failed write.
    pub fn abandon(&mut self, cx: &mut Cx) {
        if self.open_bytes == 0 {
            self.remove(cx, File::Log(self.open));
        }
        self.next_file();
    }

    /// Removes a file that the start found, and that adds nothing.
    pub fn discard(&mut self, cx: &mut Cx, number: u64) {
        if let Some(size) = self.sizes.remove(&File::Log(number)) {
            self.bytes = self.bytes.saturating_sub(size + FILE_COST);
            self.remove(cx, File::Log(number));
        }
    }

    /// A start that lacked this file would report damage, so its name is made durable first.
    pub fn sync_before_mark(&mut self, file: u64) {
        self.unsynced = Some(file);
    }

    fn remove(&mut self, cx: &mut Cx, file: File) {
        assert!(file.number() > self.unread, "an unread file is never removed");
        self.removing.push_back(file);
        if self.removing.len() == 1 {
            self.remove_next(cx);
        }
    }

    pub fn on_removed(&mut self, cx: &mut Cx) {
        self.removing.pop_front();
        self.remove_next(cx);
    }

    /// The file may have bytes that were taken down, so it is tried again at `retry`, after the others.
    pub fn on_not_removed(&mut self, cx: &mut Cx, retry: Time) {
        cx.mark("journal-removal-failed");
        self.removing.rotate_left(1);
        self.unremoved.extend(self.removing.drain(..));
        self.remove_at = self.remove_at.min(retry);
    }

    /// Has the obsolete files go at `retry`, even if no batch comes to see to that.
    pub fn tidy_by(&mut self, retry: Time) {
        if self.untidy {
            self.remove_at = self.remove_at.min(retry);
        }
    }

    /// Goes on with the removals that have waited, if that is due.
    pub fn remove_again(&mut self, cx: &mut Cx) {
        if self.remove_at <= cx.now {
            self.remove_at = Time::NEVER;
            core::mem::take(&mut self.unremoved).into_iter().for_each(|file| self.remove(cx, file));
            self.tidy(cx);
        }
    }

    fn remove_next(&mut self, cx: &mut Cx) {
        if let Some(file) = self.removing.front() {
            self.ask(cx, Job::Remove, DiskOp::Remove { file: file.name(&self.prefix) });
        }
    }

    fn next_file(&mut self) {
        self.open += 1;
        self.open_name = File::Log(self.open).name(&self.prefix);
        self.open_bytes = 0;
    }

    fn start_at(&mut self, start: Start) {
        self.start = start;
        self.untidy = self.sizes.keys().any(|file| is_obsolete(file, self.unread, start));
        let live = self.sizes.iter().filter(|(file, _)| file.number() >= start.file);
        self.bytes = live.fold(0, |sum, (_, size)| sum.saturating_add(*size) + FILE_COST);
    }

    /// Makes the files before `start` obsolete.
    pub fn end_checkpoint(&mut self, start: Start) {
        assert!(start > self.start, "a checkpoint begins after the one before");
        // Only a journal that begins here needs no record of where it does.
        let is_first =
            start.after == 0 && self.sizes.keys().all(|file| file.number() >= start.file);
        self.start_at(start);
        self.untidy = !is_first;
    }

    /// Whether a start would begin where the last checkpoint did.
    pub fn is_tidy(&self) -> bool {
        !self.untidy
    }

    /// Records the start durably, if that is due.
    pub fn tidy(&mut self, cx: &mut Cx) {
        if self.untidy && self.marking.is_none() {
            let mark = match self.is_unread_marked {
                true if self.unsynced == Some(self.start.file) => File::Log(self.start.file),
                true => File::Start(self.start),
                false => File::Unread(self.unread),
            };
            self.marking = Some(mark);
            self.sizes.entry(mark).or_default();
            let file = mark.name(&self.prefix);
            self.ask(cx, Job::Mark, DiskOp::Append { file, parts: Vec::new(), sync: true });
        }
    }

    /// After a failure, the next durable batch tries again, or [`tidy_by`](Files::tidy_by) does.
    pub fn on_marked(&mut self, cx: &mut Cx, ok: bool) {
        let mark = self.marking.take().expect("a mark was being written");
        match mark {
            _ if !ok => return,
            File::Start(start) => {
                let unread = self.unread;
                let obsolete =
                    self.sizes.extract_if(.., |file, _| is_obsolete(file, unread, start));
                for (file, _) in obsolete.collect::<Vec<_>>() {
                    self.remove(cx, file);
                }
                self.untidy = start != self.start;
            }
            File::Log(_) => self.unsynced = None,
            File::Unread(_) => self.is_unread_marked = true,
        }
        self.tidy(cx);
    }
}

fn is_obsolete(file: &File, unread: u64, start: Start) -> bool {
    (unread + 1..start.file).contains(&file.number())
}
