//! Which files a journal has, and the operations on them.

use super::format::{Batch, File, Start};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::disk::{Area, DiskOp, DiskTag};
use selvedge_types::{Cx, SmolStr};
use smol_str::format_smolstr;
use xxhash_rust::xxh3::xxh3_64;

/// Why an operation was started. Only removals overlap with their own kind.
#[derive(Clone, Copy, Debug)]
pub(super) enum Job {
    List,
    Read,
    Write,
    Mark,
    Remove,
}

const JOBS: [Job; 5] = [Job::List, Job::Read, Job::Write, Job::Mark, Job::Remove];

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
    /// Whether there are files before `start`.
    untidy: bool,
    marking: Option<Start>,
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
            reading: None,
            failed_reads: 0,
            open: 0,
            open_name: SmolStr::default(),
            open_bytes: 0,
        };
        files.ask(cx, Job::List, DiskOp::List { prefix: format_smolstr!("{prefix}-") });
        files
    }

    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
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
        self.failed_reads += 1;
        (self.failed_reads < crate::READ_TRIES).then(|| self.read(cx)).is_some()
    }

    fn read(&self, cx: &mut Cx) {
        let (number, file) = self.reading();
        let len = u32::try_from(self.sizes[&File::Log(number)]).unwrap_or(u32::MAX);
        self.ask(cx, Job::Read, DiskOp::Read { file, offset: 0, len });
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
            self.ask(cx, Job::Remove, DiskOp::Remove { file: self.open_name.clone() });
        }
        self.next_file();
    }

    fn next_file(&mut self) {
        self.open += 1;
        self.open_name = File::Log(self.open).name(&self.prefix);
        self.open_bytes = 0;
    }

    /// Makes the files before `start` obsolete.
    pub fn start_at(&mut self, start: Start) {
        self.start = start;
        self.untidy = self.sizes.keys().any(|file| file.number() < start.file);
        let live = self.sizes.iter().filter(|(file, _)| file.number() >= start.file);
        self.bytes = live.fold(0, |sum, (_, size)| sum.saturating_add(*size) + FILE_COST);
    }

    /// Records the start durably, if obsolete files wait for that.
    pub fn tidy(&mut self, cx: &mut Cx) {
        if self.untidy && self.marking.is_none() {
            self.marking = Some(self.start);
            self.sizes.insert(File::Start(self.start), 0);
            let file = File::Start(self.start).name(&self.prefix);
            self.ask(cx, Job::Mark, DiskOp::Append { file, parts: Vec::new(), sync: true });
        }
    }

    /// After a failure, the next durable batch tries again.
    pub fn on_marked(&mut self, cx: &mut Cx, ok: bool) {
        let Some(start) = self.marking.take().filter(|_| ok) else { return };
        let obsolete = self.sizes.extract_if(.., |file, _| file.number() < start.file);
        for (file, _) in obsolete.collect::<Vec<_>>() {
            self.ask(cx, Job::Remove, DiskOp::Remove { file: file.name(&self.prefix) });
        }
        self.untidy = start != self.start;
        self.tidy(cx);
    }
}
