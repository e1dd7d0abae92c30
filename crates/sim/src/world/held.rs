//! Segments that a holder starts with. Each keeps eight bytes for a chunk, and makes the rest when
//! it is read.

use super::files::{File, overlay};
use selvedge_scenario::Workload;
use selvedge_store::{Tuning, segment_files};
use selvedge_types::{Bytes, MAX_CHUNK_BYTES, Rng, SmolStr};
use selvedge_view::View;
use std::sync::Arc;

static ZEROS: [u8; MAX_CHUNK_BYTES] = [0; MAX_CHUNK_BYTES];

struct Segment {
    workload: Arc<Workload>,
    number: u32,
    chunks: Vec<u32>,
}

/// The contents of a segment, or of its index file.
pub struct HeldFile {
    segment: Arc<Segment>,
    /// Its place among the segment's files.
    place: usize,
    /// Where each body begins, if it has the bodies.
    starts: Vec<u32>,
}

impl Segment {
    /// Its files, with zeros for bodies.
    fn files(&self) -> [(SmolStr, Vec<Bytes>); 3] {
        let chunks = self.chunks.iter().map(|&number| self.workload.held_chunk(number));
        let chunks = chunks.map(|(hash, size)| (hash, Bytes::from_static(&ZEROS[..size as usize])));
        segment_files(self.number, &Vec::from_iter(chunks))
    }
}

fn offsets(parts: &[Bytes]) -> impl Iterator<Item = u64> {
    parts.iter().scan(0, |end, part| Some(std::mem::replace(end, *end + part.len() as u64)))
}

impl HeldFile {
    /// Puts what it has from `start` on into `bytes`, which are zeros.
    pub fn fill(&self, start: u64, bytes: &mut [u8]) {
        if self.starts.first().is_none_or(|&first| start < first.into()) {
            let parts = &self.segment.files()[self.place].1;
            let lists = &parts[..parts.len() - self.starts.len()];
            lists.iter().zip(offsets(lists)).for_each(|(part, at)| overlay(bytes, start, part, at));
        }
        let first = self.starts.partition_point(|&at| u64::from(at) <= start).saturating_sub(1);
        let end = start + bytes.len() as u64;
        let bodies = self.starts[first..].iter().zip(&self.segment.chunks[first..]);
        for (&at, &number) in bodies.take_while(|it| u64::from(*it.0) < end) {
            overlay(bytes, start, &self.segment.workload.held_body(number), at.into());
        }
    }
}

/// The chunks that each founder starts with. They were written in no order of popularity.
pub fn deal_held(workload: &Workload, founding: &View) -> Vec<Vec<u32>> {
    let (mut all, slots) = (Vec::from_iter(workload.held()), founding.slot_count());
    Rng::new(workload.seed()).shuffle(&mut all);
    let mut held = vec![Vec::new(); founding.roster_len()];
    for number in all {
        for peer in founding.slot(workload.held_chunk(number).0.slot(slots)).holders {
            held[peer.0 as usize].push(number);
        }
    }
    held
}

/// The files of a store with these chunks. Its peer makes the index as it starts.
pub fn held_files(workload: &Arc<Workload>, mut chunks: &[u32]) -> Vec<(SmolStr, File)> {
    let (tuning, mut files, mut number) = (Tuning::default(), Vec::new(), 0);
    while !chunks.is_empty() {
        let mut bytes = 0;
        let fitting = chunks.iter().take(tuning.segment_names).take_while(|&&chunk| {
            let after = bytes + workload.held_chunk(chunk).1;
            std::mem::replace(&mut bytes, after) < tuning.segment_bytes
        });
        let own;
        (own, chunks) = chunks.split_at(fitting.count());
        number += 1;
        let segment = Arc::new(Segment { workload: workload.clone(), number, chunks: own.into() });
        for (place, (name, parts)) in segment.files().into_iter().enumerate() {
            let lists = parts.len() - if place == 0 { own.len() } else { 0 };
            let starts = offsets(&parts).skip(lists).map(|at| at as u32).collect();
            let len = parts.iter().map(|part| part.len() as u64).sum();
            files.push((
                name,
                File::held(len, HeldFile { segment: segment.clone(), place, starts }),
            ));
        }
    }
    files
}
