//! A manifest: all that the index and its counts had in memory at one moment.
//!
//! It says nothing that the segments do not, so one of another layout is simply not used.

use super::counts::{Finalising, Fingerprint, Segment, Tally, fingerprint};
use super::format::Place;
use super::holdings::Holdings;
use super::index::{ENTRY, Entry, Index, Label, Labels, Runs};
use super::span::Span;
use alloc::borrow::Cow;
use alloc::{collections::BTreeSet, vec, vec::Vec};
use selvedge_disk::block::{Header, Location};
use selvedge_types::{Bytes, Hash};
use serde::{Deserialize, Serialize};

/// Raise it with any change to what a manifest or a run has, or means.
const LAYOUT: u64 = 2;

/// One segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Row<'a> {
    pub number: u32,
    pub size: u64,
    pub sound: u32,
    synced: u32,
    pub names: u64,
    live: u64,
    /// Whether it was finalised. A start reads it again otherwise.
    pub is_done: bool,
    /// If not, how many of its first records the manifest has taken in.
    pub records: usize,
    has_unlisted_bytes: bool,
    dead: Cow<'a, [Fingerprint]>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Manifest<'a> {
    pub runs: Cow<'a, Runs>,
    labels: Vec<Option<Label>>,
    pub tally: Cow<'a, Tally>,
    pub segments: Vec<Row<'a>>,
    salvage: Cow<'a, BTreeSet<(Hash, Place)>>,
    unproven: Vec<Place>,
    taken_down: Cow<'a, BTreeSet<Hash>>,
    pub lineage: u32,
    /// Some body that is held. No other folder has it in the same place.
    pub witness: Option<(Hash, Place)>,
    /// The entries of the table, which follow the rest as they are.
    #[serde(skip)]
    table: Bytes,
}

fn location(number: u32) -> Location {
    Location { magic: *b"SvM", file: number.into(), offset: 0 }
}

/// The contents of the manifest with this `number`.
pub(super) fn encode(
    number: u32,
    holdings: &Holdings,
    (lineage, witness): (u32, Option<(Hash, Place)>),
) -> Vec<Bytes> {
    let Holdings { index, counts, salvage, unproven, taken_down, .. } = holdings;
    let segments = counts.segments.iter().map(|(&number, it)| {
        let Segment { size, sound, synced, names, live, has_unlisted_bytes, .. } = *it;
        let (is_done, dead) = (matches!(it.finalising, Finalising::Done), it.dead[..].into());
        let records = match &it.finalising {
            Finalising::Due(listed) | Finalising::Writing(listed) => listed.len(),
            Finalising::Done | Finalising::Unreadable => 0,
        };
        Row { records, number, size, sound, synced, names, live, is_done, has_unlisted_bytes, dead }
    });
    let manifest = Manifest {
        runs: Cow::Borrowed(&index.runs),
        labels: index.labels.all(),
        tally: Cow::Borrowed(&counts.tally),
        segments: segments.collect(),
        salvage: Cow::Borrowed(salvage),
        unproven: salvage.iter().map(|it| it.1).filter(|it| unproven.contains(it)).collect(),
        taken_down: Cow::Borrowed(taken_down),
        lineage,
        witness,
        table: Bytes::new(),
    };
    let head = postcard::to_allocvec(&manifest).expect("it has only encodable fields");
    let mut table = Vec::with_capacity(index.table_len() * ENTRY);
    index.table(Span::ALL).for_each(|entry| entry.encode(&mut table));
    let header = Header::of([LAYOUT, 0], &[&head, &table]).encode(location(number));
    vec![header, head.into(), table.into()]
}

impl Manifest<'static> {
    pub fn decode(number: u32, file: &Bytes) -> Option<Manifest<'static>> {
        let header = Header::decode(file, location(number)).filter(|it| it.words[0] == LAYOUT)?;
        let (manifest, table) = postcard::take_from_bytes(header.payload(file)?).ok()?;
        Some(Manifest { table: file.slice_ref(table), ..manifest })
    }

    /// Makes it what the empty `holdings` have.
    pub fn install(self, holdings: &mut Holdings) {
        let table = self.table.as_chunks().0.iter().map(Entry::decode);
        let (mut runs, counts) = (self.runs.into_owned(), &mut holdings.counts);
        runs.last = runs.last.max(holdings.index.runs.last);
        runs.take_stock();
        holdings.index = Index::of(table, Labels::of(self.labels), runs);
        counts.tally = self.tally.into_owned();
        counts.live = self.segments.iter().map(|row| row.live).sum();
        counts.dead = self.segments.iter().map(|row| row.dead.len() as u64).sum();
        let segment =
            |Row { number, size, sound, synced, names, live, has_unlisted_bytes, dead, .. }| {
                let (dead, rest) = (Cow::into_owned(dead), Segment::default());
                (
                    number,
                    Segment { size, sound, synced, names, live, has_unlisted_bytes, dead, ..rest },
                )
            };
        counts.segments = self.segments.into_iter().map(segment).collect();
        holdings.salvage = self.salvage.into_owned();
        holdings.unproven = self.unproven.into_iter().collect();
        holdings.taken_down = self.taken_down.into_owned();
        holdings.erasing.extend(holdings.taken_down.iter().map(fingerprint));
    }
}
