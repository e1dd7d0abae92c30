//! Finding a manifest that is true of the segments, and reading the guides of its runs.

use super::format::File;
use super::manifest::{Manifest, Row};
use super::storing::Stored;
use super::{AT_ONCE, Job, Jobs};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use selvedge_types::disk::{DiskError, DiskOp, DiskReply};
use selvedge_types::{Bytes, Cx};

/// What a start has found in the folder.
#[derive(Clone, Debug, Default)]
pub(super) struct Folder {
    /// The sizes of each segment and of its index file.
    pub segments: BTreeMap<u32, [Option<u64>; 2]>,
    pub marked: BTreeSet<u32>,
    pub stored: BTreeMap<(Stored, u32), u64>,
}

impl Folder {
    /// Whether the names that a manifest has in this segment are still there, or are known to have
    /// been deleted with it.
    fn bears_out(&self, row: &Row) -> bool {
        match self.segments.get(&row.number).and_then(|[size, _]| *size) {
            _ if row.names == 0 => true,
            Some(size) => size >= row.size.min(row.sound.into()) && (size == 0) == (row.size == 0),
            None => row.size == 0 || self.marked.contains(&row.number),
        }
    }
}

/// What is being read.
#[derive(Clone, Copy, Debug)]
pub(super) enum Part {
    Manifest,
    Witness,
    Guides(u32),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Opening {
    /// The manifests that have yet to be tried, oldest first, and their sizes.
    untried: Vec<(u32, u64)>,
    pub number: u32,
    pub manifest: Option<Manifest<'static>>,
    /// The runs whose guides have yet to be read.
    unread: Vec<u32>,
    running: usize,
}

impl Opening {
    pub fn begin<T>(cx: &mut Cx, jobs: &mut Jobs<T>, folder: &Folder) -> Opening {
        let manifests = folder.stored.range((Stored::Manifest, 0)..);
        let untried = manifests.map(|(&(_, number), &size)| (number, size)).collect();
        let mut opening = Opening { untried, ..Opening::default() };
        opening.try_next(cx, jobs);
        opening
    }

    pub fn is_over(&self) -> bool {
        self.running == 0
    }

    fn try_next<T>(&mut self, cx: &mut Cx, jobs: &mut Jobs<T>) {
        self.manifest = None;
        if let Some((number, size)) = self.untried.pop() {
            self.number = number;
            let (file, len) = (Stored::Manifest.name(number), size.min(1 << 29) as u32);
            self.read(cx, jobs, Part::Manifest, DiskOp::Read { file, offset: 0, len });
        }
    }

    fn read<T>(&mut self, cx: &mut Cx, jobs: &mut Jobs<T>, part: Part, op: DiskOp) {
        self.running += 1;
        jobs.start(cx, Job::Opening((part, op.clone(), 1).into()), op);
    }

    pub fn on_read<T>(
        &mut self,
        cx: &mut Cx,
        (jobs, folder, slots): (&mut Jobs<T>, &Folder, u32),
        (part, op, tries): (Part, DiskOp, u8),
        result: Result<DiskReply, DiskError>,
    ) {
        let bytes = match result {
            Ok(DiskReply::Data(bytes)) => bytes,
            _ if tries < selvedge_disk::READ_TRIES => {
                return jobs.start(cx, Job::Opening((part, op.clone(), tries + 1).into()), op);
            }
            _ => Bytes::new(),
        };
        self.running -= 1;
        if let Part::Manifest = part {
            self.manifest = Manifest::decode(self.number, &bytes).filter(|it| {
                let is_borne_out = it.segments.iter().all(|row| folder.bears_out(row));
                let lineages =
                    folder.stored.keys().take_while(|(kind, _)| *kind == Stored::Lineage);
                (lineages.eq([&(Stored::Lineage, it.lineage)]) || cx.bug("index-ignores-lineage"))
                    && it.tally.slots == slots
                    && (is_borne_out || cx.bug("index-trusts-stale-manifest"))
            });
        }
        let is_true = |it: &&mut Manifest| {
            !matches!(part, Part::Witness)
                || it.witness.map(|it| it.0) == Some(cx.probe.name_of(&bytes))
        };
        let Some(manifest) = self.manifest.as_mut().filter(is_true) else {
            cx.mark("index-manifest-bad");
            return self.try_next(cx, jobs);
        };
        let runs = manifest.runs.to_mut();
        match (part, manifest.witness) {
            (Part::Manifest, Some((_, place))) => {
                let (file, range) = (File::Data.name(place.segment), place.range());
                let op = DiskOp::Read { file, offset: range.start.into(), len: range.len() as u32 };
                return self.read(cx, jobs, Part::Witness, op);
            }
            (Part::Manifest | Part::Witness, _) => self.unread.extend(runs.guides.keys().rev()),
            (Part::Guides(run), _) => {
                let is_whole = runs.guides[&run].are(&bytes);
                let pieces = runs.shards.values_mut().flat_map(|shard| &mut shard.pieces);
                pieces.filter(|it| it.run == run && is_whole).for_each(|piece| piece.adopt(&bytes));
            }
        }
        while self.running < AT_ONCE
            && let Some((run, manifest)) = self.unread.pop().zip(self.manifest.as_ref())
        {
            let (file, range) = (Stored::Run.name(run), &manifest.runs.guides[&run].range);
            let op = DiskOp::Read { file, offset: range.start.into(), len: range.len() as u32 };
            self.read(cx, jobs, Part::Guides(run), op);
        }
    }
}
