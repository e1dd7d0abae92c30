//! Keeps a peer's files within its size, by standing between all its stores and the disk port.
//!
//! To the stores the disk is simply that small: a survey says so, and an append that would pass the
//! size fails as on a full disk. So the reserve, the cache and compaction need know nothing of sizes.

use alloc::collections::BTreeMap;
use alloc::{format, vec::Vec};
use selvedge_holder::local_store::LocalStore;
use selvedge_store::has_segment;
use selvedge_types::disk::{Area, DiskDone, DiskError, DiskOp, DiskReply, DiskRequest, DiskTag};
use selvedge_types::{Cx, MAX_CHUNK_BYTES, SmolStr};

/// A file takes whole blocks.
const BLOCK_BYTES: u64 = 4096;

/// What is left for the folder itself, and for the space that the disk port holds in a file with no name.
const UNSEEN_BYTES: u64 = 1 << 20;

/// No store's operation has this tag.
const CENSUS: DiskTag = DiskTag { area: Area::Views, id: u64::MAX };

/// Nor has any a number from this one up to 2^40 more.
const FIRST_CHANGE: u64 = 0xf << 59;

/// The most that a peer with more than its size may add for votes and role records.
const LEEWAY_BYTES: u64 = 16 << 20;

/// With less than this left, a peer may not be able to record its start.
const START_BYTES: u64 = 32 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Census {
    /// The lengths are unknown, and no change may start.
    Needed,
    Running,
    Exact,
    /// Some lengths may be too high, since a failed append counts whole.
    Stale,
}

enum Change {
    Append,
    /// It was emptied, and still goes to the disk so that it ends after those before it.
    Refused,
    /// The file had this length. Appends that follow start it anew.
    Remove(SmolStr, u64),
}

pub struct Quota {
    /// The part of the peer's size that is for its files.
    size: u64,
    /// The size, unless the folder has been too full for it ever since the start.
    limit: u64,
    /// What the file system had free beyond the limit, at the last survey.
    beyond: u64,
    /// Whether the limit may be passed, since nothing could be freed otherwise.
    is_overdrawn: bool,
    census: Census,
    /// Each file's length once the changes under way have ended.
    lengths: BTreeMap<SmolStr, u64>,
    /// What those files take, and the ones that are being removed.
    used: u64,
    /// The changes under way, by the number that they were given in place of their tag's.
    running: BTreeMap<u64, (DiskTag, Change)>,
    started: u64,
    /// Changes that wait for a census.
    held: Vec<DiskRequest>,
}

fn blocks(length: u64) -> u64 {
    length.next_multiple_of(BLOCK_BYTES)
}

impl Quota {
    pub fn new(size: u64) -> Quota {
        Quota {
            size: size - UNSEEN_BYTES.min(size / 64),
            limit: u64::MAX,
            beyond: 0,
            is_overdrawn: false,
            census: Census::Needed,
            lengths: BTreeMap::new(),
            used: 0,
            running: BTreeMap::new(),
            started: 0,
            held: Vec::new(),
        }
    }

    /// Vets the operations from index `first` on, which are about to start.
    pub fn vet(&mut self, cx: &mut Cx, first: usize) {
        let mut requests = core::mem::take(&mut self.held);
        requests.extend(cx.out.disk.drain(first..));
        for request in requests {
            let is_change = request.op.changed_file().is_some();
            let is_due = match self.census {
                Census::Needed => is_change || request.op == DiskOp::Survey,
                Census::Stale => request.op == DiskOp::Survey && self.running.is_empty(),
                Census::Running | Census::Exact => false,
            };
            if is_due {
                self.census = Census::Running;
                cx.disk(CENSUS, DiskOp::List { prefix: SmolStr::default() });
            }
            if self.census == Census::Running && (is_change || request.op == DiskOp::Survey) {
                self.held.push(request);
            } else {
                let request = self.start(cx, request);
                cx.out.disk.push(request);
            }
        }
    }

    fn start(&mut self, cx: &mut Cx, DiskRequest { tag, mut op }: DiskRequest) -> DiskRequest {
        let change = match &mut op {
            DiskOp::Append { file, parts, sync } => {
                let length = self.lengths.entry(file.clone()).or_default();
                let added: u64 = parts.iter().map(|part| part.len() as u64).sum();
                let growth = blocks(*length + added) - blocks(*length);
                let is_free = self.is_overdrawn && tag.area != Area::Cache;
                if growth > self.limit.saturating_sub(self.used) && !is_free {
                    cx.mark("size-refuses-append");
                    (*parts, *sync) = (Vec::new(), false);
                    Change::Refused
                } else {
                    (*length, self.used) = (*length + added, self.used + growth);
                    Change::Append
                }
            }
            DiskOp::Remove { file } => {
                Change::Remove(file.clone(), self.lengths.remove(file).unwrap_or(0))
            }
            _ => return DiskRequest { tag, op },
        };
        self.started += 1;
        let id = FIRST_CHANGE + self.started;
        self.running.insert(id, (tag, change));
        DiskRequest { tag: DiskTag { id, ..tag }, op }
    }

    /// Turns what the disk says into what the stores should hear.
    pub fn on_disk(&mut self, cx: &mut Cx, mut done: DiskDone) -> Vec<DiskDone> {
        if done.tag == CENSUS {
            return self.on_census(cx, done.result);
        }
        let has_failed = done.result.is_err();
        if let Some((tag, change)) = self.running.remove(&done.tag.id) {
            done.tag = tag;
            match change {
                Change::Refused => done.result = done.result.and(Err(DiskError::Full)),
                Change::Append if has_failed => self.census = Census::Stale,
                Change::Append => {}
                Change::Remove(file, length) if has_failed => {
                    *self.lengths.entry(file).or_default() += length;
                    self.census = Census::Stale;
                }
                Change::Remove(_, length) => {
                    self.used -= blocks(length);
                    self.tighten();
                }
            }
        }
        match &mut done.result {
            Ok(DiskReply::Space { free, total, .. }) => {
                let left = self.limit.saturating_sub(self.used);
                self.beyond = free.saturating_sub(left);
                // Some file systems give no size.
                (*free, *total) = match *total {
                    0 => (left, self.size),
                    _ => (left.min(*free), self.size.min(*total)),
                };
            }
            Err(DiskError::Vanished(_)) if self.census == Census::Exact => {
                self.census = Census::Stale;
            }
            _ => {}
        }
        Vec::from([done])
    }

    fn on_census(&mut self, cx: &mut Cx, result: Result<DiskReply, DiskError>) -> Vec<DiskDone> {
        let Ok(DiskReply::Files(mut files)) = result else {
            self.census = Census::Needed;
            let fail = |it: DiskRequest| DiskDone { tag: it.tag, result: result.clone() };
            return self.held.drain(..).map(fail).collect();
        };
        if cx.bug("size-forgets-old-files") {
            files.clear();
        }
        let is_first = self.limit == u64::MAX;
        self.used = files.iter().map(|&(_, length)| blocks(length)).sum();
        (self.lengths, self.census) = (files.into_iter().collect(), Census::Exact);
        if is_first && self.used <= self.size + START_BYTES {
            // It comes out of what is left for the folder itself.
            self.size = self.size.max(self.used + START_BYTES).min(self.size + START_BYTES);
        }
        if is_first && self.used + self.room_to_shrink() <= self.size {
            self.limit = self.size;
        } else if is_first && self.used > self.size {
            let over = (self.used - self.size).div_ceil(1 << 20);
            cx.warn(format!("the data folder holds {over} MiB more than the peer's size"));
        }
        self.tighten();
        Vec::new()
    }

    /// What a folder that was filled under another size must have free, to be able to shrink. Its
    /// segments may be larger than the reserve.
    fn room_to_shrink(&self) -> u64 {
        let usual = (self.size / 16).max(blocks(MAX_CHUNK_BYTES as u64 + 1));
        let segments = self.lengths.iter().filter(|it| has_segment(core::slice::from_ref(it.0)));
        let largest = segments.map(|(_, &length)| length).max().filter(|&length| length > usual);
        largest.map_or(0, |length| length + self.leeway())
    }

    fn leeway(&self) -> u64 {
        LEEWAY_BYTES.min(self.size / 16)
    }

    /// Tells the store where the folder stands, and hears whether that must pass the size.
    pub fn settle_with(&mut self, store: &mut LocalStore) {
        store.set_size(self.is_exceeded(), self.beyond);
        self.is_overdrawn = store.overdraws();
    }

    /// Whether the folder was too full for the size at the start, and has yet to shrink enough.
    fn is_exceeded(&self) -> bool {
        self.limit > self.size && self.limit < u64::MAX
    }

    /// Lowers the limit towards the size. To shrink at all, the peer needs room to copy what is
    /// live in a segment, beside a checkpoint, which may be as large as the role journal.
    fn tighten(&mut self) {
        if self.limit > self.size {
            let largest = self.lengths.values().copied().max().unwrap_or(0);
            let roles = self.lengths.iter().filter(|(name, _)| name.starts_with("roles-"));
            let checkpoint = roles.map(|(_, length)| length).sum::<u64>().max(largest);
            let needed = self.used + largest + checkpoint + self.leeway();
            self.limit = self.limit.min(needed).max(self.size);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_types::net::Sender;
    use selvedge_types::{Outputs, Probe, Rng, Time};

    const TAG: DiskTag = DiskTag { area: Area::Chunks, id: 7 };
    const MIB: u64 = 1 << 20;

    /// Runs `op` against a folder with these files, and returns what its store hears.
    fn run(quota: &mut Quota, files: &mut BTreeMap<SmolStr, u64>, op: DiskOp) -> DiskDone {
        let (rng, probe, out) = (&mut Rng::new(1), &Probe::default(), &mut Outputs::default());
        let cx = &mut Cx { now: Time(0), wall_ms: 0, sender: Sender::default(), rng, probe, out };
        cx.disk(TAG, op);
        loop {
            quota.vet(cx, 0);
            let DiskRequest { tag, op } = cx.out.disk.pop().unwrap();
            let mut reply = DiskReply::Done;
            match op {
                DiskOp::List { .. } => reply = DiskReply::Files(Vec::from_iter(files.clone())),
                DiskOp::Append { file, parts, .. } => {
                    *files.entry(file).or_default() += parts.concat().len() as u64;
                }
                DiskOp::Remove { file } => _ = files.remove(&file),
                _ => reply = DiskReply::Space { free: 1 << 40, total: 1 << 40, lacks_files: false },
            }
            if let Some(done) = quota.on_disk(cx, DiskDone { tag, result: Ok(reply) }).pop() {
                assert_eq!(done.tag, TAG);
                return done;
            }
        }
    }

    fn append(bytes: u64) -> DiskOp {
        let parts = Vec::from([alloc::vec![0; bytes as usize].into()]);
        DiskOp::Append { file: "new".into(), parts, sync: true }
    }

    #[test]
    fn an_append_past_the_size_fails_until_a_file_is_removed() {
        let (quota, files) = (&mut Quota::new(64 * MIB), &mut [("old".into(), 62 * MIB)].into());
        let space = DiskReply::Space { free: MIB, total: 63 * MIB, lacks_files: false };
        assert_eq!(run(quota, files, DiskOp::Survey).result, Ok(space));
        assert_eq!(run(quota, files, append(MIB)).result, Ok(DiskReply::Done));
        assert_eq!(run(quota, files, append(1)).result, Err(DiskError::Full));
        assert_eq!(files["new"], MIB);
        run(quota, files, DiskOp::Remove { file: "old".into() });
        assert_eq!(run(quota, files, append(1)).result, Ok(DiskReply::Done));
    }

    #[test]
    fn a_peer_that_starts_within_its_size_but_could_not_shrink_has_room_to() {
        let file = "chunks-000000001.seg";
        let (quota, files) = (&mut Quota::new(64 * MIB), &mut [(file.into(), 40 * MIB)].into());
        assert_eq!(run(quota, files, append(30 * MIB)).result, Ok(DiskReply::Done));
        run(quota, files, DiskOp::Remove { file: file.into() });
        run(quota, files, DiskOp::Remove { file: "new".into() });
        assert!(!quota.is_exceeded());
    }

    #[test]
    fn a_peer_that_starts_at_its_size_can_record_that_and_no_more() {
        let (quota, files) = (&mut Quota::new(64 * MIB), &mut [("old".into(), 63 * MIB)].into());
        assert_eq!(run(quota, files, append(START_BYTES)).result, Ok(DiskReply::Done));
        assert_eq!(run(quota, files, append(1)).result, Err(DiskError::Full));
    }

    #[test]
    fn a_peer_whose_roles_pass_its_size_has_room_for_their_checkpoint() {
        let name = |number| SmolStr::from(format!("roles-{number:08}.log"));
        let mut files = (0..15).map(|number| (name(number), 8 * MIB)).collect();
        let (quota, files) = (&mut Quota::new(100 * MIB), &mut files);
        for number in 15..20 {
            let parts = Vec::from([alloc::vec![0; 6 << 20].into()]);
            let checkpoint = DiskOp::Append { file: name(number), parts, sync: true };
            assert_eq!(run(quota, files, checkpoint).result, Ok(DiskReply::Done));
        }
        (0..15).for_each(|number| _ = run(quota, files, DiskOp::Remove { file: name(number) }));
        assert!(!quota.is_exceeded());
    }

    #[test]
    #[should_panic(expected = "the folder has passed its size")]
    fn known_issue_a_folder_that_just_fits_a_lowered_size_may_pass_it_for_a_while() {
        let mut files = [("chunks-000000001.seg".into(), 40 * MIB)].into();
        run(&mut Quota::new(64 * MIB), &mut files, append(30 * MIB));
        assert!(files.values().sum::<u64>() <= 64 * MIB, "the folder has passed its size");
    }

    #[test]
    fn a_peer_that_starts_past_its_size_has_room_to_compact_until_it_fits() {
        let mut files = (0..25).map(|number| (format!("{number}").into(), 4 * MIB)).collect();
        let (quota, files) = (&mut Quota::new(64 * MIB), &mut files);
        assert_eq!(run(quota, files, append(4 * MIB)).result, Ok(DiskReply::Done));
        assert_eq!(run(quota, files, append(8 * MIB)).result, Err(DiskError::Full));
        for number in 0..14 {
            assert!(quota.is_exceeded());
            run(quota, files, DiskOp::Remove { file: format!("{number}").into() });
        }
        assert!(!quota.is_exceeded());
    }
}
