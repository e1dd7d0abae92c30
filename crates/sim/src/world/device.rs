//! The disk that a host's peers share: its head, its queue and the page cache above it.

use super::clock::{MICROSECOND, Nanos};
use super::conditions::NodeId;
use super::hardware::Usage;
use crate::HostSettings;
use selvedge_types::Table;
use selvedge_types::disk::{Area, DiskOp, DiskRequest};
use selvedge_types::spindle::Spindle;
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const PAGE: u64 = 4096;

/// One operation of one node.
pub struct Access<'a> {
    pub node: NodeId,
    pub request: &'a DiskRequest,
    pub bytes: usize,
    pub syncs: bool,
    /// The length of the file that it changes.
    pub end: u64,
}

#[derive(Default)]
pub struct Device {
    /// When it will have done what is queued.
    pub free_at: Nanos,
    spindle: Spindle,
    pages: PageCache,
    /// What has kept it busy, if it seeks.
    pub usage: BTreeMap<&'static str, Usage>,
}

/// It knows extents by where they begin, so a read hits only what was read or written as one piece.
#[derive(Default)]
struct PageCache {
    /// The length of each, and how many bytes had come in when it was last used.
    extents: Table<u64, (u64, u64)>,
    taken_in: u64,
    swept_at: u64,
}

impl PageCache {
    /// Notes a use, and says whether the extent was there.
    fn touch(&mut self, node: NodeId, file: &str, offset: u64, len: u64, capacity: u64) -> bool {
        let key = xxh3_64_with_seed(file.as_bytes(), u64::from(node) << 32 ^ offset);
        let known = self.extents.get(&key).filter(|it| it.0 >= len);
        let age = known.map_or(u64::MAX, |it| self.taken_in - it.1);
        // One that is kept for another round takes its room in that round too.
        if age >= capacity / 2 {
            self.taken_in += len + PAGE;
            self.extents.insert(key, (len, self.taken_in));
        }
        if self.taken_in >= self.swept_at + capacity {
            self.swept_at = self.taken_in;
            self.extents.retain(|_, it| self.taken_in - it.1 < capacity);
        }
        age < capacity
    }

    /// Whether it answers `access` by itself.
    fn answers(&mut self, &Access { node, request, bytes, end, .. }: &Access, room: u64) -> bool {
        match &request.op {
            DiskOp::Read { file, offset, .. } => {
                self.touch(node, file, *offset, bytes as u64, room)
            }
            DiskOp::Append { file, parts, .. } => {
                parts.iter().map(|part| part.len() as u64).fold(end, |at, len| {
                    self.touch(node, file, at, len, room);
                    at + len
                });
                false
            }
            _ => false,
        }
    }
}

fn purpose(DiskRequest { tag, op }: &DiskRequest) -> &'static str {
    match (tag.area, op) {
        (Area::Views, _) => "views",
        (Area::Roles, _) => "roles",
        (Area::Cache, _) => "cache",
        (_, DiskOp::Read { file, .. }) if file.ends_with(".seg") => "chunk_reads",
        (_, DiskOp::Read { .. }) => "index_reads",
        (_, DiskOp::Append { .. } | DiskOp::Remove { .. }) => "chunk_writes",
        _ => "checks",
    }
}

impl Device {
    /// Queues `access`, and says when its bytes will have been moved.
    pub fn run(&mut self, now: Nanos, access: Access, host: &HostSettings) -> Nanos {
        let room = u64::from(host.page_cache_mb) * 1_000_000;
        if room > 0 && self.pages.answers(&access, room) {
            return now;
        }
        let flush = u64::from(access.syncs) * u64::from(host.sync_busy_us) * MICROSECOND;
        let transfer = access.bytes as u64 * 1000 / u64::from(host.disk_mb_s);
        let seeks = host.seek_us > 0 && self.spindle.seeks(&access.request.op);
        let took = flush + transfer + u64::from(seeks) * u64::from(host.seek_us) * MICROSECOND;
        let begin = now.max(self.free_at);
        if host.seek_us > 0 {
            self.usage.entry(purpose(access.request)).or_default().add(begin, took);
        }
        self.free_at = begin + took;
        self.free_at
    }

    pub fn lose_power(&mut self) {
        self.pages = PageCache::default();
    }
}

#[test]
fn the_page_cache_keeps_what_is_used_again_and_no_more_than_fits() {
    let mut pages = PageCache::default();
    let mut read = |offset| pages.touch(0, "a", offset, 6000, 1_000_000);
    assert!(!read(0));
    assert!((1..500).all(|offset| !read(offset) && read(0)));
    assert!(read(450) && !read(350));
}
