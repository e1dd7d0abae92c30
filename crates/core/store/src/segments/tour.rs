//! What one segment has that is still needed, in the order in which it lies on the disk.

use super::Jobs;
use super::counts::Finalising;
use super::format::{Listed, Place};
use super::holdings::Holdings;
use super::index::{Index, Loading, STRIDE};
use super::scan::{Scan, Visitor};
use super::upkeep::BREATH;
use crate::Tuning;
use alloc::collections::{BTreeSet, VecDeque};
use alloc::vec::Vec;
use selvedge_disk::queue::GAP_BYTES;
use selvedge_types::{Cx, Hash, Time};

/// The most names in a run.
const RUN_NAMES: usize = 1024;

/// How many of a segment's names are asked for at once.
const ASKED: usize = 128;

#[derive(Clone, Debug, Default)]
enum Stage {
    #[default]
    Ready,
    /// The segment's list is being read.
    Reading,
    /// These of its names have yet to be looked up. It says whether any other is still there.
    Listed(Vec<Listed>, bool),
    /// The list was of no use, so all names are looked through, from this one on.
    Searching(Hash),
}

#[derive(Clone, Debug)]
pub(super) struct Tour {
    visitor: Visitor,
    pub segment: u32,
    /// The last that had no index file at its visit. Most have one by the next.
    last_open: Option<u32>,
    stage: Stage,
    due: Time,
    places: VecDeque<(Place, Hash)>,
}

impl Tour {
    pub fn new(visitor: Visitor) -> Tour {
        Tour {
            visitor,
            segment: 0,
            last_open: None,
            stage: Stage::Ready,
            due: Time::NEVER,
            places: VecDeque::new(),
        }
    }

    pub fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Ready) && self.places.is_empty()
    }

    /// When [`prepare`](Tour::prepare) is next needed, unless a read ends first.
    pub fn deadline(&self) -> Time {
        self.due
    }

    pub fn names(&self) -> impl Iterator<Item = Hash> {
        self.places.iter().map(|(_, name)| *name)
    }

    pub fn retain(&mut self, keeps: impl Fn(&Hash) -> bool) {
        self.places.retain(|(_, name)| keeps(name));
    }

    /// Goes on to `segment`. The last tour must be over.
    pub fn begin<T>(
        &mut self,
        cx: &mut Cx,
        jobs: &mut Jobs<T>,
        holdings: &Holdings,
        segment: u32,
        tuning: &Tuning,
    ) {
        assert!(self.is_over(), "one list is read at a time");
        self.segment = segment;
        let Some(it) = holdings.counts.segments.get(&segment).filter(|it| it.names > 0) else {
            return;
        };
        let is_open = self.visitor == Visitor::Scrub && matches!(it.finalising, Finalising::Due(_));
        if is_open && self.last_open.replace(segment) == Some(segment) && it.size > 0 {
            // Its names are in memory, but a start would have to find them on the disk.
            let mut scan = it.scan(self.visitor, segment, tuning);
            (scan.proves_last, scan.index_size, scan.data_size) =
                (false, None, Some(it.size.min(it.sound.into())));
            scan.read(cx, jobs);
            self.stage = Stage::Reading;
        } else if let Finalising::Due(listed) | Finalising::Writing(listed) = &it.finalising {
            self.stage = Stage::Listed(listed.clone(), false);
        } else if it.size > 0 || self.visitor != Visitor::Scrub {
            it.scan(self.visitor, segment, tuning).read(cx, jobs);
            self.stage = Stage::Reading;
        }
    }

    pub fn on_scanned(&mut self, mut scan: Scan, is_whole: bool) {
        scan.proven.append(&mut scan.last);
        self.stage = Stage::Listed(if is_whole { scan.proven } else { Vec::new() }, false);
    }

    /// Takes a step in finding the places, and says whether they are known. A name that has both
    /// its body and its pins in `segments` is visited only at its body. `retry_at` is when to ask
    /// again for what is loading.
    pub fn prepare(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        segments: &BTreeSet<u32>,
        retry_at: Time,
    ) -> bool {
        if self.due != Time::NEVER && cx.now < self.due {
            return false;
        }
        let (index, segment) = (&mut holdings.index, self.segment);
        let visit = |index: &Index, entry: &_| {
            index.place_in(entry, segments).filter(|it: &Place| it.segment == segment)
        };
        match &mut self.stage {
            Stage::Ready => return true,
            Stage::Reading => return false,
            Stage::Listed(listed, has_any) => {
                let (own, mut loading) = (BTreeSet::from([segment]), Vec::new());
                while let Some(next) = listed.pop_if(|_| loading.len() < ASKED) {
                    // It costs less to check a dead body than to look its name up.
                    if self.visitor == Visitor::Scrub && !index.knows(&next.name) {
                        self.places
                            .push_back((Place { segment, body: next.real_body() }, next.name));
                        *has_any = true;
                    } else if let Ok(entry) = index.entry(&next.name) {
                        let entry = entry.filter(|it| index.place_in(it, &own).is_some());
                        self.places
                            .extend(entry.and_then(|it| Some((visit(index, &it)?, it.name))));
                        *has_any |= entry.is_some();
                    } else {
                        loading.push(next);
                    }
                }
                listed.extend(loading.into_iter().rev());
                let has_names =
                    holdings.counts.segments.get(&segment).is_some_and(|it| it.names > 0);
                if !listed.is_empty() {
                    self.due = retry_at;
                    return false;
                } else if !*has_any && has_names {
                    cx.mark("segment-tour-searches");
                    (self.stage, self.due) = (Stage::Searching(Hash::default()), cx.now);
                    return self.prepare(cx, holdings, segments, retry_at);
                }
            }
            Stage::Searching(cursor) => {
                match index.walk(*cursor, STRIDE, |index, it| visit(index, it).is_some()) {
                    Ok((found, next)) => {
                        let places =
                            found.iter().filter_map(|it| Some((visit(index, it)?, it.name)));
                        self.places.extend(places);
                        if let Some(next) = next {
                            (*cursor, self.due) = (next, cx.now + BREATH);
                            return false;
                        }
                    }
                    Err(Loading) => {
                        self.due = retry_at;
                        return false;
                    }
                }
            }
        }
        let mut places = Vec::from(core::mem::take(&mut self.places));
        places.sort_unstable();
        places.dedup();
        (self.places, self.stage, self.due) = (places.into(), Stage::Ready, Time::NEVER);
        true
    }

    /// The next places that may still be needed, and that one read of about `bytes` covers.
    pub fn next_run(&mut self, holdings: &Holdings, bytes: u64) -> Vec<(Hash, Place)> {
        let (mut run, mut extent) = (Vec::new(), None);
        while run.len() < RUN_NAMES
            && let Some(&(place, name)) = self.places.front()
        {
            if !holdings.index.knows(&name) || holdings.relies_on(&name, place) {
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
