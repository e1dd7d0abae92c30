//! What one segment has that is still needed, in the order in which it lies on the disk.

use super::format::{self, File, Listed, Place};
use super::holdings::{Finalising, Holdings};
use super::upkeep::{BREATH, STRIDE};
use super::{Job, Jobs};
use alloc::collections::{BTreeSet, VecDeque};
use alloc::vec::Vec;
use selvedge_types::disk::{DiskError, DiskOp, DiskReply};
use selvedge_types::{Cx, Hash, Time};

/// A run reads across a gap of up to this size, which takes less time than a seek.
const GAP_BYTES: u32 = 512 << 10;

/// The most names in a run.
const RUN_NAMES: usize = 1024;

/// Whose tour it is.
#[derive(Clone, Copy, Debug)]
pub(super) enum Visitor {
    Scrub,
    Compaction,
}

#[derive(Clone, Debug, Default)]
enum Stage {
    #[default]
    Ready,
    /// The segment's index file is being read.
    Reading,
    /// It has been, and lists these.
    Read(Vec<Listed>),
    /// It was of no use, so all names in memory are looked through, from this one on.
    Searching(Option<Hash>, Time),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Tour {
    pub segment: u32,
    stage: Stage,
    places: VecDeque<(Place, Hash)>,
}

impl Tour {
    pub fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Ready) && self.places.is_empty()
    }

    /// When [`prepare`](Tour::prepare) is next needed, unless a read ends first.
    pub fn deadline(&self) -> Time {
        if let Stage::Searching(_, due) = self.stage { due } else { Time::NEVER }
    }

    /// Goes on to `segment`. The last tour must be over.
    pub fn begin<T>(
        &mut self,
        cx: &mut Cx,
        jobs: &mut Jobs<T>,
        holdings: &Holdings,
        segment: u32,
        visitor: Visitor,
    ) {
        assert!(self.is_over(), "one index file is read at a time");
        self.segment = segment;
        let Some(it) = holdings.counts.segments.get(&segment).filter(|it| it.names > 0) else {
            return;
        };
        if let Finalising::Due(listed) | Finalising::Writing(listed) = &it.finalising {
            self.stage = Stage::Read(listed.clone());
        } else {
            let (file, len) = (File::Index.name(segment), it.index_size);
            jobs.start(cx, Job::Tour(visitor), DiskOp::Read { file, offset: 0, len });
            self.stage = Stage::Reading;
        }
    }

    pub fn on_read(&mut self, result: Result<DiskReply, DiskError>) {
        let listed = match result {
            Ok(DiskReply::Data(bytes)) => format::decode_index_file(self.segment, &bytes),
            _ => None,
        };
        self.stage = Stage::Read(listed.unwrap_or_default());
    }

    /// Takes a step in finding the places, and says whether they are known. A name that has both
    /// its body and its pins in `segments` is visited only at its body.
    pub fn prepare(&mut self, cx: &mut Cx, holdings: &Holdings, segments: &BTreeSet<u32>) -> bool {
        let (index, segment) = (holdings.index(), self.segment);
        let visit = |entry| index.place_in(entry, segments).filter(|it| it.segment == segment);
        match core::mem::take(&mut self.stage) {
            Stage::Ready => return true,
            Stage::Read(listed) => {
                let own = BTreeSet::from([segment]);
                let entries = listed.iter().filter_map(|it| index.entry(&it.name));
                let entries: Vec<_> =
                    entries.filter(|it| index.place_in(it, &own).is_some()).collect();
                let has_names =
                    holdings.counts.segments.get(&segment).is_some_and(|it| it.names > 0);
                if entries.is_empty() && has_names {
                    cx.mark("segment-tour-searches");
                    self.stage = Stage::Searching(None, cx.now);
                    return self.prepare(cx, holdings, segments);
                }
                self.places
                    .extend(entries.into_iter().filter_map(|it| Some((visit(it)?, it.name))));
            }
            Stage::Searching(mut cursor, due) if cx.now >= due => {
                let mut entries = index.after(cursor);
                let stride = entries.by_ref().take(STRIDE).inspect(|it| cursor = Some(it.name));
                self.places.extend(stride.filter_map(|it| Some((visit(it)?, it.name))));
                if entries.next().is_some() {
                    self.stage = Stage::Searching(cursor, cx.now + BREATH);
                    return false;
                }
            }
            waiting => {
                self.stage = waiting;
                return false;
            }
        }
        let mut places = Vec::from(core::mem::take(&mut self.places));
        places.sort_unstable();
        places.dedup();
        self.places = places.into();
        true
    }

    /// The next places that are still needed, and that one read of about `bytes` covers.
    pub fn next_run(&mut self, holdings: &Holdings, bytes: u64) -> Vec<(Hash, Place)> {
        let (mut run, mut extent) = (Vec::new(), None);
        while run.len() < RUN_NAMES
            && let Some(&(place, name)) = self.places.front()
        {
            if holdings.relies_on(&name, place) {
                if let Some(body) = place.body {
                    let (start, end) = extent.unwrap_or((body.offset, body.offset));
                    let is_far = body.offset > end + GAP_BYTES
                        || u64::from(body.offset + body.len - start) > bytes;
                    if is_far && extent.is_some() {
                        break;
                    }
                    extent = Some((start, body.offset + body.len));
                }
                run.push((name, place));
            }
            self.places.pop_front();
        }
        run
    }
}
