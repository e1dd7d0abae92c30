//! One machine's disk: how long operations take, and how they fail.

use super::clock::{MICROSECOND, Nanos};
use super::conditions::NodeId;
use super::device::{Access, Device};
use super::files::{File, Files};
use crate::Settings;
use selvedge_scenario::nominal_len;
use selvedge_types::disk::{Area, DiskDone, DiskError, DiskOp, DiskReply, DiskRequest};
use selvedge_types::{Bytes, Rng, SmolStr};
use std::collections::BTreeSet;

const ACCESS: Nanos = 60 * MICROSECOND;
/// The size of a disk that was given none.
const AMPLE_BYTES: u64 = 1 << 40;

struct Pending {
    id: u64,
    done: Nanos,
    request: DiskRequest,
    /// A read takes its bytes as it starts, since its size decides how long it takes.
    read: Option<Result<Bytes, DiskError>>,
}

/// A change takes effect when it completes, or in part when its process dies.
#[derive(Default)]
pub struct Disk {
    pub files: Files,
    /// Added to every operation.
    slowness: Nanos,
    pub full: bool,
    /// How many bytes its files may take.
    pub size: Option<u64>,
    /// They have come near to that.
    pub is_cramped: bool,
    /// The size that its peer was given. Nothing here enforces it.
    pub allowed: Option<u64>,
    /// Every operation fails.
    pub dead: bool,
    /// Syncs that fail, in a million.
    pub failing: u64,
    /// Reads that fail, in a million.
    pub failing_reads: u64,
    /// The files that the process has appended to, and so still has open if they are deleted.
    opened: BTreeSet<SmolStr>,
    /// Those that had bytes when a sync failed, so that every later one fails too.
    poisoned: BTreeSet<SmolStr>,
    /// The files that were deleted under the process, and those that it has yet to hear of.
    vanished: Files,
    unreported: Vec<SmolStr>,
    /// Some of it has rotted, so what it holds is no longer what its peer wrote.
    pub rotten: bool,
    /// The files and offsets at which a flaky read has failed.
    misread: BTreeSet<(SmolStr, u64)>,
    pending: Vec<Pending>,
    started: u64,
    /// When the bytes queued so far will have been moved.
    free_at: Nanos,
    /// Whether its process pads stand-ins.
    pads: bool,
}

fn must_follow(op: &DiskOp, earlier: &DiskOp) -> bool {
    op.changed_file().is_some_and(|file| earlier.changed_file() == Some(file))
}

impl Disk {
    /// Returns when the operation will complete, and the id to complete it with. Other nodes
    /// may share the device.
    pub fn start(
        &mut self,
        now: Nanos,
        (device, node): (&mut Device, NodeId),
        request: DiskRequest,
        settings: &Settings,
        rng: &mut Rng,
    ) -> (Nanos, u64) {
        let mut read = None;
        let (bytes, syncs) = match &request.op {
            DiskOp::Append { parts, sync, .. } => {
                (parts.iter().map(|part| nominal_len(part)).sum(), *sync)
            }
            DiskOp::Read { file, offset, len } | DiskOp::ReadUncached { file, offset, len } => {
                let range = *offset..offset.saturating_add(u64::from(*len));
                let is_cached = matches!(request.op, DiskOp::Read { .. });
                let source = if is_cached { File::read_sized } else { File::read_uncached };
                let (data, size) = self.files.0.get(file).map(|it| source(it, range)).unzip();
                let fails = settings.flaky_reads
                    && rng.one_in(4)
                    && self.misread.insert((file.clone(), *offset))
                    || self.failing_reads > 0 && rng.below(1_000_000) < self.failing_reads;
                let failure = || DiskError::Failed("the read failed: input/output error".into());
                read = data.map(|data| if fails { Err(failure()) } else { Ok(data) });
                (size.unwrap_or(0), false)
            }
            DiskOp::List { .. } | DiskOp::Survey | DiskOp::Probe => (0, false),
            DiskOp::Remove { .. } => (0, true),
        };
        self.pads = settings.held;
        let file = request.op.changed_file().filter(|_| settings.host.page_cache_mb > 0);
        let end = file.and_then(|file| self.files.0.get(file)).map_or(0, File::len);
        let moved_at =
            device.run(now, Access { node, request: &request, bytes, syncs, end }, &settings.host);
        self.free_at = self.free_at.max(moved_at);
        let usual = if syncs { u64::from(settings.sync_us) * MICROSECOND } else { ACCESS };
        let earlier =
            self.pending.iter().filter(|other| must_follow(&request.op, &other.request.op));
        let begin = earlier.map(|other| other.done).fold(moved_at, Nanos::max);
        let done = begin + usual / 2 + rng.below(usual) + self.slowness;
        self.started += 1;
        self.pending.push(Pending { id: self.started, done, request, read });
        (done, self.started)
    }

    /// Returns the operations that now complete sooner, as [`Disk::start`] does.
    pub fn set_slowness(&mut self, now: Nanos, slowness: Nanos) -> Vec<(Nanos, u64)> {
        let recovers = slowness < std::mem::replace(&mut self.slowness, slowness);
        let latest = self.free_at.max(now) + ACCESS + slowness;
        let late = self.pending.iter_mut().filter(|pending| recovers && pending.done > latest);
        let hasten = |pending: &mut Pending| {
            pending.done = latest;
            (latest, pending.id)
        };
        late.map(hasten).collect()
    }

    /// Whether it has no fault, and nothing to do.
    pub fn is_at_rest(&self) -> bool {
        self.pending
            .iter()
            .all(|pending| matches!(pending.request.op, DiskOp::Survey | DiskOp::Probe))
            && !(self.full || self.rotten || self.dead)
            && self.failing + self.failing_reads + self.slowness == 0
    }

    /// Deletes `ppm` in a million of the files, and at least one.
    pub fn lose_files(&mut self, rng: &mut Rng, ppm: u32, is_running: bool) {
        let mut names: Vec<_> = self.files.0.keys().cloned().collect();
        rng.shuffle(&mut names);
        names.truncate((names.len() * ppm as usize).div_ceil(1_000_000));
        let lost: Vec<_> =
            names.iter().filter_map(|name| self.files.0.remove_entry(name)).collect();
        if is_running {
            self.vanished.0.extend(lost);
            self.unreported.extend(names);
        }
    }

    /// What the process must hear before its next result.
    pub fn report_vanished(&mut self) -> impl Iterator<Item = DiskDone> + use<> {
        DiskDone::vanished(std::mem::take(&mut self.unreported))
    }

    /// Whether `body` would survive a power cut, or would have until its file was deleted.
    pub fn has_synced(&self, body: &[u8]) -> bool {
        self.files.has_durably(body) || self.vanished.has_durably(body)
    }

    /// How many more bytes it takes.
    pub fn free(&self) -> u64 {
        if self.full { 0 } else { self.total().saturating_sub(self.files.bytes()) }
    }

    /// Whether its peer may be short of space with no fault but a small disk or size.
    pub fn is_tight(&self) -> bool {
        self.is_cramped || self.has_reached_size()
    }

    /// Whether its peer's size has no more left than the reserve in the store's README. It is
    /// worked out from the files alone, so that a peer's own sums are checked.
    pub fn has_reached_size(&self) -> bool {
        self.has_only(0)
    }

    /// The same, if the reserve has `more` bytes for what the files don't show.
    pub fn has_only(&self, more: u64) -> bool {
        const MIB: u64 = 1 << 20;
        let Some(size) = self.allowed else { return false };
        let (data, roles) = (self.files.blocks(""), self.files.blocks("roles"));
        let data = data - self.files.blocks(selvedge_cache::PREFIX);
        let reserve = (size / 16).clamp(MIB, 128 * MIB) + roles * 5 / 4;
        let (two_chunks, folder) = (2 * (size / 16).min(4 * MIB), (size / 64).min(MIB));
        data + reserve + more + two_chunks + folder >= size
    }

    fn total(&self) -> u64 {
        self.size.unwrap_or(AMPLE_BYTES)
    }

    /// Whether `bytes` are on their way to the disk, and nowhere on it yet.
    pub fn is_still_writing(&self, bytes: &[u8]) -> bool {
        let mut parts = self.pending.iter().flat_map(|pending| match &pending.request.op {
            DiskOp::Append { parts, .. } if pending.request.tag.area == Area::Roles => &parts[..],
            _ => &[],
        });
        parts.any(|part| memchr::memmem::find(part, bytes).is_some()) && !self.has_synced(bytes)
    }

    /// `None` if the operation has completed, or the process that started it has died.
    pub fn complete(&mut self, id: u64, rng: &mut Rng) -> Option<DiskDone> {
        let place = self.pending.iter().position(|pending| pending.id == id)?;
        let Pending { request: DiskRequest { tag, op }, read, .. } = self.pending.remove(place);
        let result = match read {
            Some(read) if !self.dead => read.map(DiskReply::Data),
            _ => self.apply(op, tag.area, false, rng),
        };
        Some(DiskDone { tag, result })
    }

    /// The process died. Of the changes to each file that it had started, some first ones were
    /// made, the last of them perhaps in part.
    pub fn abandon(&mut self, rng: &mut Rng) {
        let mut unfinished: Vec<DiskOp> = Vec::new();
        for Pending { request: DiskRequest { tag, op }, .. } in std::mem::take(&mut self.pending) {
            let begun = !unfinished.iter().any(|other| must_follow(&op, other)) && !rng.one_in(4);
            if !begun || self.apply(op.clone(), tag.area, true, rng).is_err() {
                unfinished.push(op);
            }
        }
        (self.opened, self.poisoned, self.vanished, self.unreported) = Default::default();
    }

    fn apply(
        &mut self,
        op: DiskOp,
        area: Area,
        dying: bool,
        rng: &mut Rng,
    ) -> Result<DiskReply, DiskError> {
        if self.dead {
            return Err(DiskError::Failed("input/output error".into()));
        }
        let free = if self.size.is_some() { self.free() } else { u64::MAX };
        let files = &mut self.files.0;
        match op {
            DiskOp::Survey => {
                return Ok(DiskReply::Space {
                    free: self.free(),
                    total: self.total(),
                    lacks_files: false,
                });
            }
            DiskOp::Probe => {}
            DiskOp::List { prefix } => {
                let named = files.iter().filter(|(name, _)| name.starts_with(prefix.as_str()));
                return Ok(DiskReply::Files(
                    named.map(|(name, file)| (name.clone(), file.len())).collect(),
                ));
            }
            DiskOp::Read { .. } | DiskOp::ReadUncached { .. } => return Err(DiskError::NotFound),
            DiskOp::Append { file, .. }
                if self.opened.contains(&file) && !files.contains_key(&file) => {}
            DiskOp::Append { file: name, parts, sync } => {
                self.opened.insert(name.clone());
                let file = files.entry(name.clone()).or_default();
                file.is_sparse = self.pads;
                let before = file.len();
                for part in parts {
                    file.append(part, area == Area::Chunks);
                }
                let added = file.len() - before;
                if added > 0 && (self.full || dying && rng.one_in(3)) {
                    file.truncate(before + if rng.one_in(2) { 0 } else { rng.below(added) });
                    return Err(DiskError::Full);
                }
                if added > free {
                    file.truncate(before + free);
                    return Err(DiskError::Full);
                }
                let mut fails = || self.failing > 0 && rng.below(1_000_000) < self.failing;
                if sync && (fails() || self.poisoned.contains(&name)) {
                    self.poisoned.extend((before + added > 0).then_some(name));
                    file.fail_sync();
                    return Err(DiskError::Failed("the sync failed: input/output error".into()));
                }
                if sync && dying {
                    return Err(DiskError::Failed("the process died before the sync".into()));
                }
                if sync {
                    file.sync();
                }
            }
            DiskOp::Remove { file } => {
                files.remove(&file);
                self.opened.remove(&file);
                self.poisoned.remove(&file);
            }
        }
        Ok(DiskReply::Done)
    }
}
