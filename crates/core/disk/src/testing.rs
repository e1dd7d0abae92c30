//! A model disk, and a bench that runs a machine against it, for unit tests.

use alloc::{collections::BTreeMap, vec::Vec};
use core::ops::Range;
use selvedge_types::disk::{DiskDone, DiskError, DiskOp, DiskReply, DiskRequest};
use selvedge_types::net::Sender;
use selvedge_types::{Bytes, Cx, Outputs, Probe, Rng, SmolStr, Time};

const AMPLE_BYTES: usize = 1 << 40;

#[derive(Clone, Debug, Default)]
struct File {
    bytes: Vec<u8>,
    /// `None` until the first sync, when even the name may be lost.
    synced: Option<usize>,
    /// Bytes whose sync failed. As on Linux, they can be read but no later sync writes them.
    doomed: Vec<Range<usize>>,
    rotten_under_cache: bool,
}

/// Files in memory. To model `kill -9`, drop the machine and keep the disk as it is.
#[derive(Clone, Debug)]
pub struct Disk {
    files: BTreeMap<SmolStr, File>,
    rng: Rng,
    /// While set, appends that add bytes find no space, after writing some of them.
    pub full: bool,
    /// How many bytes the files may take. It must not be less than they do.
    pub size: usize,
    /// How many files there may be, on a volume that has only spares left.
    pub most_files: Option<usize>,
    /// This many of the next syncs fail.
    pub failing_syncs: u32,
    /// This many of the next reads fail.
    pub failing_reads: u32,
    /// Whether it fails probes.
    pub is_dead: bool,
    /// This many of the next removals fail.
    pub failing_removals: u32,
    /// A file and an offset in it that can't be read.
    pub bad_sector: Option<(SmolStr, usize)>,
}

impl Disk {
    /// An empty disk, whose faults are drawn from `seed`.
    pub fn new(seed: u64) -> Disk {
        let rng = Rng::new(seed);
        Disk {
            files: BTreeMap::new(),
            rng,
            full: false,
            size: AMPLE_BYTES,
            most_files: None,
            failing_syncs: 0,
            failing_reads: 0,
            is_dead: false,
            failing_removals: 0,
            bad_sector: None,
        }
    }

    /// Creates or replaces a durable file.
    pub fn insert(&mut self, name: &str, parts: &[Bytes]) {
        let bytes = parts.concat();
        self.files
            .insert(name.into(), File { synced: Some(bytes.len()), bytes, ..File::default() });
    }

    /// Deletes a file.
    pub fn remove(&mut self, name: &str) {
        self.files.remove(name);
    }

    /// Deletes the files whose names start with `prefix`.
    pub fn remove_all(&mut self, prefix: &str) {
        self.files.retain(|name, _| !name.starts_with(prefix));
    }

    /// Every file's name and contents, in order of name.
    pub fn files(&self) -> impl Iterator<Item = (&SmolStr, &[u8])> {
        self.files.iter().map(|(name, file)| (name, &file.bytes[..]))
    }

    /// The size of all files together.
    pub fn bytes(&self) -> usize {
        self.files().map(|(_, bytes)| bytes.len()).sum()
    }

    /// Flips a bit of the byte at `offset` in a file.
    pub fn flip(&mut self, name: &str, offset: usize) {
        let bit = 1 << self.rng.below(8);
        self.files.get_mut(name).expect("the file exists").bytes[offset] ^= bit;
    }

    /// Rots a whole file on the disk, while the page cache keeps it as it was.
    pub fn rot_under_cache(&mut self, name: &str) {
        self.files.get_mut(name).expect("the file exists").rotten_under_cache = true;
    }

    /// Flips one bit in some file whose name starts with `prefix`, and says where.
    pub fn rot(&mut self, prefix: &str) -> Option<(SmolStr, usize)> {
        let files =
            self.files().filter(|(name, bytes)| name.starts_with(prefix) && !bytes.is_empty());
        let files: Vec<_> = files.map(|(name, bytes)| (name.clone(), bytes.len())).collect();
        let (name, len) = (!files.is_empty()).then(|| self.rng.pick(&files))?;
        let offset = self.rng.below(len as u64) as usize;
        self.flip(&name, offset);
        Some((name, offset))
    }

    /// Cuts the power. Unsynced bytes are kept, cut short or left with holes.
    pub fn crash(&mut self) {
        let rng = &mut self.rng;
        self.files.retain(|_, file| {
            if file.synced.is_none() && rng.one_in(3) {
                return false;
            }
            for range in file.doomed.drain(..) {
                file.bytes[range].fill(0);
            }
            let synced = file.synced.unwrap_or(0);
            if rng.one_in(2) {
                file.bytes
                    .truncate(synced + rng.below((file.bytes.len() - synced) as u64) as usize);
            }
            if rng.one_in(2) {
                let sectors = file.bytes[synced..].chunks_mut(rng.pick(&[16, 512]));
                sectors.filter(|_| rng.one_in(3)).for_each(|sector| sector.fill(0));
            }
            file.synced = Some(file.bytes.len());
            true
        });
    }

    /// Runs an operation that the process did not live to see finish: an append stops short of
    /// its sync, and perhaps of its last bytes.
    pub fn interrupt(&mut self, request: DiskRequest) {
        match request.op {
            _ if self.rng.one_in(4) => {}
            DiskOp::Append { file, parts, .. } if !self.rng.one_in(4) => {
                let whole = self.rng.one_in(2);
                self.write(file, &parts, whole);
            }
            _ => drop(self.run(request)),
        }
    }

    /// What a read would give, with no fault.
    pub fn peek(&self, op: DiskOp) -> Option<Bytes> {
        let DiskOp::Read { file, offset, len } = op else { return None };
        let Ok(DiskReply::Data(bytes)) = self.read(&file, offset, len, true) else { return None };
        Some(bytes)
    }

    /// Runs an operation to its end.
    pub fn run(&mut self, request: DiskRequest) -> DiskDone {
        DiskDone { tag: request.tag, result: self.apply(request.op) }
    }

    fn write(&mut self, name: SmolStr, parts: &[Bytes], whole: bool) -> &mut File {
        let bytes = parts.concat();
        let len = if whole { bytes.len() } else { self.rng.below(bytes.len() as u64) as usize };
        let file = self.files.entry(name).or_default();
        file.bytes.extend_from_slice(&bytes[..len]);
        file
    }

    fn read(
        &self,
        name: &str,
        offset: u64,
        len: u32,
        cached: bool,
    ) -> Result<DiskReply, DiskError> {
        let file = self.files.get(name).ok_or(DiskError::NotFound)?;
        if self.bad_sector.as_ref().is_some_and(|(bad, at)| {
            bad == name && (offset..offset + u64::from(len)).contains(&(*at as u64))
        }) {
            return Err(DiskError::Failed("a bad sector".into()));
        }
        let rest = file.bytes.get(offset as usize..).unwrap_or_default();
        let mut bytes = rest[..rest.len().min(len as usize)].to_vec();
        if file.rotten_under_cache && !cached {
            bytes.fill(0);
        }
        for at in file.doomed.iter().filter(|_| !cached).cloned().flatten() {
            let byte = at.checked_sub(offset as usize).and_then(|at| bytes.get_mut(at));
            byte.into_iter().for_each(|byte| *byte = 0);
        }
        Ok(DiskReply::Data(bytes.into()))
    }

    fn exceeds(&self, parts: &[Bytes]) -> bool {
        self.size < AMPLE_BYTES
            && self.bytes() + parts.iter().map(Bytes::len).sum::<usize>() > self.size
    }

    fn apply(&mut self, op: DiskOp) -> Result<DiskReply, DiskError> {
        match op {
            DiskOp::List { prefix } => {
                let files = self.files().filter(|(name, _)| name.starts_with(prefix.as_str()));
                let files = files.map(|(name, bytes)| (name.clone(), bytes.len() as u64));
                return Ok(DiskReply::Files(files.collect()));
            }
            DiskOp::Read { .. } | DiskOp::ReadUncached { .. }
                if take_one(&mut self.failing_reads) =>
            {
                return Err(DiskError::Failed("the read failed".into()));
            }
            DiskOp::Read { file, offset, len } => return self.read(&file, offset, len, true),
            DiskOp::ReadUncached { file, offset, len } => {
                return self.read(&file, offset, len, false);
            }
            DiskOp::Append { file, .. }
                if self.most_files == Some(self.files.len()) && !self.files.contains_key(&file) =>
            {
                return Err(DiskError::Full);
            }
            DiskOp::Append { file, parts, .. } if self.exceeds(&parts) => {
                let (room, bytes) = (self.size - self.bytes(), parts.concat());
                self.files.entry(file).or_default().bytes.extend_from_slice(&bytes[..room]);
                return Err(DiskError::Full);
            }
            DiskOp::Append { file, parts, .. } if self.full && !parts.is_empty() => {
                self.write(file, &parts, false);
                return Err(DiskError::Full);
            }
            DiskOp::Append { file, parts, sync } => {
                let fails = sync && take_one(&mut self.failing_syncs);
                let file = self.write(file, &parts, true);
                if fails {
                    file.doomed.push(file.synced.unwrap_or(0)..file.bytes.len());
                    return Err(DiskError::Failed("the sync failed".into()));
                } else if sync {
                    file.synced = Some(file.bytes.len());
                }
            }
            DiskOp::Remove { .. } if self.failing_removals > 0 => {
                self.failing_removals -= 1;
                return Err(DiskError::Failed("the removal failed".into()));
            }
            DiskOp::Remove { file } => self.remove(&file),
            DiskOp::Probe if self.is_dead => return Err(DiskError::Failed("it is dead".into())),
            DiskOp::Probe => {}
            DiskOp::Survey => {
                let free = if self.full { 0 } else { (self.size - self.bytes()) as u64 };
                let lacks_files = self.most_files.is_some();
                return Ok(DiskReply::Space { free, total: self.size as u64, lacks_files });
            }
        }
        Ok(DiskReply::Done)
    }
}

fn take_one(count: &mut u32) -> bool {
    core::mem::replace(count, count.saturating_sub(1)) > 0
}

/// All that a machine needs around it: a clock, a generator, its outputs and a disk.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Bench {
    pub now: Time,
    pub sender: Sender,
    pub rng: Rng,
    pub probe: Probe,
    pub out: Outputs,
    pub disk: Disk,
}

impl Bench {
    /// A bench with an empty disk.
    pub fn new(seed: u64) -> Bench {
        let mut rng = Rng::new(seed);
        let disk = Disk::new(rng.u64());
        let (sender, probe, out) = Default::default();
        Bench { now: Time(0), sender, rng, probe, out, disk }
    }

    /// The context for one input.
    pub fn cx(&mut self) -> Cx<'_> {
        let Bench { now, sender, rng, probe, out, .. } = self;
        Cx { now: *now, wall_ms: now.0 / 1_000_000, sender: *sender, rng, probe, out }
    }

    /// Finishes one waiting file operation, in any order that the disk port allows.
    pub fn step(&mut self) -> Option<DiskDone> {
        let waiting = &mut self.out.disk;
        let drawn = waiting.get(self.rng.below(waiting.len() as u64) as usize)?;
        let file = drawn.op.changed_file();
        let first = waiting.iter().position(|other| {
            other == drawn || (file.is_some() && other.op.changed_file() == file)
        })?;
        Some(self.disk.run(waiting.remove(first)))
    }

    /// Ends the process in the middle of its waiting file operations, as `kill -9` does.
    pub fn kill(&mut self) {
        let mut begun = Vec::new();
        for request in core::mem::take(&mut self.out).disk {
            // A file's later changes wait for the one that was interrupted.
            if let Some(file) = request.op.changed_file().filter(|file| !begun.contains(*file)) {
                begun.push(file.clone());
                self.disk.interrupt(request);
            }
        }
    }

    /// Ends the process and cuts the power.
    pub fn crash(&mut self) {
        self.kill();
        self.disk.crash();
    }
}
