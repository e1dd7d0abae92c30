//! A peer's share of its site's cache: chunks on disk, within a budget, and never synced.
//!
//! Files are only appended to and removed, so the cache is two queues of segments. Every chunk
//! begins on trial. When a segment leaves either queue, those of its chunks that are among the
//! most often read are copied to the main queue, and the rest are dropped. So a scan passes
//! through the short trial queue, and displaces nothing else.
//!
//! Bodies are returned unchecked, and any of them may be lost at any time.
//!
//! [`Memory`] is the far smaller cache that each reader has for itself.
#![no_std]

extern crate alloc;

mod eviction;
mod format;
mod frequency;
mod memory;
mod recovery;
mod writing;

pub use format::PREFIX;
pub use memory::Memory;

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use eviction::Eviction;
use format::{Place, Queue, SegmentId};
use frequency::Frequency;
use selvedge_types::disk::{Area, DiskDone, DiskError, DiskOp, DiskReply, DiskTag};
use selvedge_types::{Bytes, Cx, Hash, Table, Time};
use writing::Tail;

/// What the cache has of a chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// It is still in memory.
    Found(Bytes),
    /// This many bytes are being read, and [`Cache::on_disk`] will give them.
    Reading(usize),
    /// Nothing.
    Missing,
}

/// The end of a read that a lookup began.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read {
    /// From the lookup.
    pub ticket: u64,
    /// `None` if the disk has lost them.
    pub bytes: Option<Bytes>,
}

/// The cache's size, and what it has done to the disk since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The size of its files.
    pub bytes: u64,
    /// The most that they may take just now.
    pub limit: u64,
    /// The bytes appended.
    pub written: u64,
    /// The segments removed.
    pub removed: u64,
}

#[derive(Default)]
struct Segment {
    /// Of both files.
    bytes: u64,
    /// Some may have been dropped or copied since.
    names: Vec<Hash>,
}

/// A file operation in flight.
enum Job {
    List,
    Load { segment: SegmentId, bodies: u64 },
    Read { hash: Hash, place: Place, ticket: u64 },
    Copy { hash: Hash, place: Place },
    Write { segment: SegmentId, entries: Vec<(Hash, Place)> },
    WriteIndex(SegmentId),
    Remove { segment: SegmentId, is_last: bool },
}

/// It has [`Area::Cache`] to itself.
#[derive(Default)]
pub struct Cache {
    places: Table<Hash, Place>,
    segments: BTreeMap<SegmentId, Segment>,
    /// The bodies that have no place yet, and their size.
    buffer: Table<Hash, Bytes>,
    buffered: u64,
    /// By queue.
    tails: [Tail; 2],
    last_number: u32,
    frequency: Frequency,
    eviction: Eviction,
    jobs: Table<u64, Job>,
    started: u64,
    /// The segments whose indexes are still to be read, with the sizes of their two files.
    unloaded: Vec<(SegmentId, [u64; 2])>,
    is_open: bool,
    /// The chunks that were erased before it was open.
    to_erase: BTreeSet<Hash>,
    /// Whether what an earlier process kept is to be removed unread.
    rejects_old_files: bool,
    /// After a failure the disk is left alone until then.
    rests_until: Time,
    usage: Usage,
}

impl Cache {
    /// Starts to read what an earlier process kept.
    pub fn open(cx: &mut Cx) -> Cache {
        let mut cache = Cache::default();
        cache.list(cx);
        cache
    }

    /// Counts a read of the chunk, and looks for it.
    pub fn lookup(&mut self, cx: &mut Cx, hash: Hash, ticket: u64) -> Lookup {
        self.frequency.count(&hash, self.chunks());
        if let Some(bytes) = self.buffer.get(&hash) {
            // Real rot seldom meets a chunk that is both cached and read again.
            if cx.rare("cache-body-rots") {
                let mut rotten = bytes.to_vec();
                rotten.last_mut().into_iter().for_each(|byte| *byte ^= 1);
                return Lookup::Found(rotten.into());
            }
            return Lookup::Found(bytes.clone());
        } else if !self.is_open {
            return Lookup::Missing;
        }
        let Some(&place) = self.places.get(&hash) else { return Lookup::Missing };
        self.read(cx, place, Job::Read { hash, place, ticket });
        Lookup::Reading(place.len as usize)
    }

    /// Whether a lookup would find the chunk.
    pub fn has(&self, hash: &Hash) -> bool {
        self.buffer.contains_key(hash) || self.places.contains_key(hash)
    }

    /// Forgets a chunk.
    pub fn remove(&mut self, hash: &Hash) {
        self.places.remove(hash);
        self.unbuffer(hash);
    }

    /// Forgets these chunks, and soon removes every file that has had their bytes. It takes one pass
    /// over all names, so give them together.
    pub fn erase(&mut self, mut hashes: BTreeSet<Hash>) {
        hashes.iter().for_each(|hash| self.remove(hash));
        let is_tainted = |segment: &Segment| segment.names.iter().any(|it| hashes.contains(it));
        let tainted = self.segments.iter().filter(|(_, segment)| is_tainted(segment));
        self.eviction.condemned.extend(tainted.map(|(id, _)| *id));
        if !self.is_open {
            self.to_erase.append(&mut hashes);
        }
    }

    /// Forgets every chunk, and soon removes every file that has had any.
    pub fn clear(&mut self) {
        self.rejects_old_files = true;
        self.places.clear();
        self.buffer.clear();
        self.buffered = 0;
        self.eviction.condemned.extend(self.segments.keys());
    }

    /// Takes the result of a file operation.
    pub fn on_disk(&mut self, cx: &mut Cx, done: DiskDone) -> Option<Read> {
        if let Err(DiskError::Vanished(files)) = &done.result {
            let lost = files.iter().filter_map(|file| SegmentId::of(file));
            lost.for_each(|segment| self.close(segment));
            return None;
        }
        let is_ok = done.result.is_ok();
        let data = |len: u32| match &done.result {
            Ok(DiskReply::Data(bytes)) if bytes.len() == len as usize => Some(bytes.clone()),
            _ => None,
        };
        match self.jobs.remove(&done.tag.id)? {
            Job::List => self.on_listed(cx, done.result.ok()),
            Job::Load { segment, bodies } => self.on_loaded(cx, segment, bodies, done.result.ok()),
            Job::Read { hash, place, ticket } => {
                let bytes = data(place.len);
                if bytes.is_none() {
                    self.vacate(&hash, place.segment);
                }
                // It may have been erased meanwhile.
                let bytes = bytes.filter(|_| self.has(&hash));
                return Some(Read { ticket, bytes });
            }
            Job::Copy { hash, place } => self.on_copied(cx, hash, place, data(place.len)),
            Job::Write { segment, entries } => self.on_written(cx, segment, entries, is_ok),
            Job::WriteIndex(segment) => self.on_indexed(cx, segment, is_ok),
            Job::Remove { segment, is_last } => self.on_removed(cx, segment, is_last, is_ok),
        }
        None
    }

    /// Writes and evicts what is due, so as to take no more than `limit` bytes. Nothing in the cache
    /// is urgent, so it wants no ticks of its own.
    pub fn flush(&mut self, cx: &mut Cx, limit: u64) {
        self.usage.limit = limit;
        if cx.now < self.rests_until {
            return;
        }
        if self.is_open {
            self.write(cx, Queue::Main);
            self.write(cx, Queue::Trial);
            self.evict(cx);
        } else if self.jobs.is_empty() {
            self.list(cx);
        }
    }

    /// How many chunks it has.
    pub fn chunks(&self) -> usize {
        self.places.len() + self.buffer.len()
    }

    /// Its size.
    pub fn usage(&self) -> Usage {
        self.usage
    }

    /// Whether new chunks have had to displace old ones.
    pub fn is_full(&self) -> bool {
        self.usage.removed > 0 && self.usage.bytes > self.usage.limit / 2
    }

    fn start(&mut self, cx: &mut Cx, job: Job, op: DiskOp) {
        self.started += 1;
        self.jobs.insert(self.started, job);
        cx.disk(DiskTag { area: Area::Cache, id: self.started }, op);
    }

    fn read(&mut self, cx: &mut Cx, Place { segment, offset, len }: Place, job: Job) {
        self.start(cx, job, DiskOp::Read { file: segment.bodies(), offset: offset.into(), len });
    }

    fn is_in(&self, hash: &Hash, segment: SegmentId) -> bool {
        self.places.get(hash).is_some_and(|place| place.segment == segment)
    }

    /// Forgets a chunk, unless it has moved out of `segment`.
    fn vacate(&mut self, hash: &Hash, segment: SegmentId) {
        if self.is_in(hash, segment) {
            self.places.remove(hash);
        }
    }

    fn unbuffer(&mut self, hash: &Hash) -> bool {
        self.buffer.remove(hash).inspect(|body| self.buffered -= writing::cost(body)).is_some()
    }
}
