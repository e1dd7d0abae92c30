//! The scratch files that shelves lie in. Nothing is synced, and no process reads another's.

use super::Key;
use alloc::{collections::BTreeMap, format, vec::Vec};
use selvedge_types::disk::{Area, DiskDone, DiskError, DiskOp, DiskReply, DiskTag};
use selvedge_types::{Bytes, Cx, Duration, SmolStr, Time};
use xxhash_rust::xxh3::xxh3_64;

const PREFIX: &str = "shelves-";
/// No journal's operation has a tag near this.
const FIRST_TAG: u64 = 0xe << 59;
/// How long nothing is tried after a failure.
const REST: Duration = Duration::from_secs(1);

/// So many failed reads in a row show a failing disk. That moves its slots, which reads more shelves.
const FAILURES_TO_REPORT: u32 = 8;

/// Where a shelf is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Place {
    file: u32,
    offset: u32,
    len: u32,
    checksum: u64,
}

enum Job {
    List,
    Remove(SmolStr),
    Write(Vec<Place>),
    Read(Key, Place),
}

/// How an operation ended.
pub enum Ended {
    /// The places of the shelves in order, or none if the write failed.
    Write(Vec<Place>),
    /// There are no bytes if they are gone or have changed.
    Read(Key, Place, Option<Bytes>),
    FailedRead(Key),
}

#[derive(Default)]
struct File {
    len: u64,
    /// How much of it is still needed.
    live: u64,
    /// Every shelf that was written to it.
    keys: Vec<Key>,
}

#[derive(Default)]
pub struct Files {
    jobs: BTreeMap<u64, Job>,
    issued: u64,
    is_listed: bool,
    files: BTreeMap<u32, File>,
    /// The file that is appended to.
    open: u32,
    unwanted: Vec<SmolStr>,
    /// The size of the files that the start found.
    pub found_bytes: u64,
    pub rest_until: Time,
    /// How many reads in a row have failed, and why, once they are too many.
    failed_reads: u32,
    pub failure: Option<DiskError>,
    /// All the bytes that have been written, and how many files have been removed.
    pub traffic: (u64, u64),
}

fn name(file: u32) -> SmolStr {
    format!("{PREFIX}{file:08}").into()
}

impl Files {
    fn start(&mut self, cx: &mut Cx, job: Job, op: DiskOp) {
        self.issued += 1;
        self.jobs.insert(FIRST_TAG + self.issued, job);
        cx.disk(DiskTag { area: Area::Roles, id: FIRST_TAG + self.issued }, op);
    }

    pub fn owns(&self, tag: DiskTag) -> bool {
        self.jobs.contains_key(&tag.id)
    }

    pub fn bytes(&self) -> u64 {
        self.files.values().map(|file| file.len).sum()
    }

    pub fn is_busy(&self) -> bool {
        !self.jobs.is_empty()
    }

    pub fn reads(&self) -> impl Iterator<Item = Key> {
        self.jobs
            .values()
            .filter_map(|it| if let Job::Read(key, _) = it { Some(*key) } else { None })
    }

    /// The files of earlier processes must have gone first, since they have the same names.
    pub fn can_write(&self, now: Time) -> bool {
        self.is_listed
            && self.unwanted.is_empty()
            && now >= self.rest_until
            && self.jobs.values().all(|job| matches!(job, Job::Read(..)))
    }

    /// Removes the files that nothing is needed of. A peer without deleted roles looks for no old ones.
    pub fn tidy(&mut self, cx: &mut Cx, has_deleted_roles: bool) {
        if cx.now < self.rest_until {
            return;
        }
        if has_deleted_roles && !self.is_listed && self.jobs.is_empty() {
            self.start(cx, Job::List, DiskOp::List { prefix: PREFIX.into() });
        }
        while let Some(file) = self.unwanted.pop() {
            self.start(cx, Job::Remove(file.clone()), DiskOp::Remove { file });
        }
    }

    /// Appends the shelves to a file of about `file_bytes`.
    pub fn write(&mut self, cx: &mut Cx, shelves: Vec<(Key, Bytes)>, file_bytes: u64) {
        if self.files.get(&self.open).is_some_and(|it| it.len >= file_bytes) {
            self.open += 1;
        }
        let file = self.files.entry(self.open).or_default();
        let (mut places, mut parts) = (Vec::new(), Vec::new());
        for (key, bytes) in shelves {
            let (offset, len) = (file.len as u32, bytes.len() as u32);
            places.push(Place { file: self.open, offset, len, checksum: xxh3_64(&bytes) });
            (file.len, file.live) = (file.len + u64::from(len), file.live + u64::from(len));
            file.keys.push(key);
            parts.push(bytes);
        }
        let append = DiskOp::Append { file: name(self.open), parts, sync: false };
        self.start(cx, Job::Write(places), append);
    }

    pub fn read(&mut self, cx: &mut Cx, key: Key, place: Place) {
        let read =
            DiskOp::Read { file: name(place.file), offset: place.offset.into(), len: place.len };
        self.start(cx, Job::Read(key, place), read);
    }

    /// The place is needed no more.
    pub fn release(&mut self, place: Place) {
        let file = self.files.get_mut(&place.file).expect("a file outlasts its places");
        file.live -= u64::from(place.len);
        if file.live == 0 {
            self.files.remove(&place.file);
            self.unwanted.push(name(place.file));
            self.open += u32::from(place.file == self.open);
        }
    }

    /// Whether the place keeps a file that is mostly waste.
    pub fn is_wasteful(&self, place: Place) -> bool {
        place.file != self.open && self.files[&place.file].is_sparse()
    }

    /// A shelf that may be in such a file. Each is named once.
    pub fn next_wasteful(&mut self) -> Option<Key> {
        let closed = self.files.range_mut(..self.open).map(|(_, file)| file);
        closed.filter(|file| file.is_sparse()).find_map(|file| file.keys.pop())
    }

    pub fn on_disk(&mut self, now: Time, done: DiskDone) -> Option<Ended> {
        let job = self.jobs.remove(&done.tag.id)?;
        if done.result.is_err() {
            self.rest_until = now + REST;
        }
        match (job, done.result) {
            (Job::List, Ok(DiskReply::Files(found))) => {
                (self.is_listed, self.found_bytes) = (true, found.iter().map(|it| it.1).sum());
                self.unwanted.extend(found.into_iter().map(|(name, _)| name));
            }
            (Job::List, _) => {}
            (Job::Remove(_), Ok(_)) => self.traffic.1 += 1,
            (Job::Remove(file), Err(_)) => self.unwanted.push(file),
            (Job::Write(places), Ok(_)) => {
                self.traffic.0 += places.iter().map(|it| u64::from(it.len)).sum::<u64>();
                return Some(Ended::Write(places));
            }
            (Job::Write(places), Err(_)) => {
                // The file's length is not known any more.
                self.open += 1;
                places.into_iter().for_each(|place| self.release(place));
                return Some(Ended::Write(Vec::new()));
            }
            (Job::Read(key, place), Ok(DiskReply::Data(bytes))) => {
                (self.failed_reads, self.failure) = (0, None);
                let is_whole = xxh3_64(&bytes) == place.checksum;
                return Some(Ended::Read(key, place, is_whole.then_some(bytes)));
            }
            (Job::Read(key, place), Ok(_) | Err(DiskError::NotFound)) => {
                return Some(Ended::Read(key, place, None));
            }
            (Job::Read(key, _), Err(error)) => {
                self.failed_reads = self.failed_reads.saturating_add(1);
                self.failure = Some(error).filter(|_| self.failed_reads >= FAILURES_TO_REPORT);
                return Some(Ended::FailedRead(key));
            }
        }
        None
    }
}

impl File {
    fn is_sparse(&self) -> bool {
        self.live < self.len / 3
    }
}
