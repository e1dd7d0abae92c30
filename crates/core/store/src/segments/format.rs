//! The names and contents of segments and their index files.

use alloc::{vec, vec::Vec};
use core::iter::repeat_n;
use selvedge_disk::block::{HEADER, Header, Location};
use selvedge_types::{Bytes, Hash, MAX_CHUNK_BYTES, Pins, SmolStr};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use smol_str::format_smolstr;

pub(super) const PREFIX: &str = "chunks-";

/// Segment numbers stay below this, and offsets below twice this, to fit in an index entry.
pub(super) const LIMIT: u32 = 1 << 28;

/// The most that one name can add to a segment besides its body.
pub(super) const OVERHEAD: u64 = HEADER as u64 + 40;

/// The most that a name's pins add to that, until 2^35 pins have been made.
pub(super) fn cost_of_pins(pins: &Pins) -> u64 {
    pins.listed().len() as u64 * 5 + if *pins == Pins::Permanent { 0 } else { 8 }
}

/// Where a body lies in its segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BodyRange {
    pub offset: u32,
    pub len: u32,
}

impl BodyRange {
    pub fn is_legal(self) -> bool {
        self.offset < 2 * LIMIT && self.len as usize <= MAX_CHUNK_BYTES
    }
}

/// The segment that records a name, and the name's body unless it is only wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub(crate) segment: u32,
    pub(crate) body: Option<BodyRange>,
}

impl Place {
    /// Where its body lies. Empty if it has none.
    pub(crate) fn range(self) -> core::ops::Range<u32> {
        self.body.map_or(0..0, |body| body.offset..body.offset + body.len)
    }

    /// The space that it takes.
    pub(crate) fn cost(self) -> u64 {
        OVERHEAD + self.body.map_or(0, |body| u64::from(body.len))
    }
}

/// One name in a segment.
#[derive(Clone, Debug)]
pub(super) struct Listed {
    pub name: Hash,
    pub body: Option<BodyRange>,
    pub pins: Pins,
}

impl Listed {
    /// Whether it says that the name's body was durable, and is not here. Such a record has an
    /// empty body, under a name that is not the empty chunk's.
    pub fn is_spoiled(&self) -> bool {
        self.body.is_some_and(|body| body.len == 0) && may_be_marked(&self.name)
    }

    /// Whether it has a body that a file of this size lacks.
    pub fn ends_after(&self, size: u64) -> bool {
        self.real_body().is_some_and(|it| u64::from(it.offset) + u64::from(it.len) > size)
    }

    /// The space that it is counted as taking.
    pub fn cost(&self) -> u64 {
        OVERHEAD + cost_of_pins(&self.pins) + self.body.map_or(0, |body| u64::from(body.len))
    }

    /// Its body, unless that is only such a mark.
    pub fn real_body(&self) -> Option<BodyRange> {
        self.body.filter(|_| !self.is_spoiled())
    }
}

/// Whether an empty body can't be the real one of `name`.
pub(super) fn may_be_marked(name: &Hash) -> bool {
    *name != Hash::of(&[])
}

/// The two files of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum File {
    Data,
    Index,
}

impl File {
    pub fn name(self, segment: u32) -> SmolStr {
        format_smolstr!("{PREFIX}{segment:09}.{}", if self == File::Data { "seg" } else { "idx" })
    }

    pub fn parse(name: &str) -> Option<(u32, File)> {
        let segment = name.strip_prefix(PREFIX)?.split_once('.')?.0.parse().ok()?;
        let file = [File::Data, File::Index].into_iter().find(|file| file.name(segment) == name)?;
        (segment < LIMIT).then_some((segment, file))
    }

    pub fn location(self, segment: u32, offset: u64) -> Location {
        let magic = if self == File::Data { *b"SvS" } else { *b"SvI" };
        Location { magic, file: segment.into(), offset }
    }
}

/// The list of names, and then their pins as runs of a count and a set. Both are under one
/// checksum, so no body is ever found without its pins. If all are permanent, no run is written.
fn encode<'a>(list: &impl Serialize, pins: impl ExactSizeIterator<Item = &'a Pins>) -> Bytes {
    let (bytes, mut runs) = (Vec::with_capacity(4 + 44 * pins.len()), Vec::<(u32, &Pins)>::new());
    for pins in pins {
        match runs.last_mut() {
            Some((count, last)) if *last == pins => *count += 1,
            _ => runs.push((1, pins)),
        }
    }
    let bytes = match runs[..] {
        [] | [(_, Pins::Permanent)] => postcard::to_extend(list, bytes),
        _ => postcard::to_extend(&(list, runs), bytes),
    };
    bytes.expect("lists have only encodable fields").into()
}

/// What a list has for a name's body. Earlier releases wrote an `Option`, which is the first two.
#[derive(Serialize, Deserialize)]
enum Stated<Body> {
    None,
    Some(Body),
    /// An empty one in a batch. Most learned names have that, so it takes no more room than none.
    Empty,
}

/// What [`encode`] wrote. `range` says where each body lies.
fn decode<Body: DeserializeOwned + Default>(
    bytes: &[u8],
    mut range: impl FnMut(Body) -> Option<BodyRange>,
) -> Option<Vec<Listed>> {
    let (count, mut rest): (usize, _) = postcard::take_from_bytes(bytes).ok()?;
    // Growing this would leave the allocator with megabytes of every size after a start.
    let mut listed = Vec::with_capacity(count.min(rest.len() / size_of::<Hash>()));
    for _ in 0..count {
        // Serde would take the name byte by byte, which is a third of the time of making an index.
        let (name, tail) = rest.split_first_chunk()?;
        let body;
        (body, rest) = postcard::take_from_bytes::<Stated<Body>>(tail).ok()?;
        let body = match body {
            Stated::Some(body) => Some(range(body).filter(|it| it.is_legal())?),
            Stated::Empty => Some(range(Body::default()).filter(|it| it.is_legal())?),
            Stated::None => None,
        };
        listed.push(Listed { name: Hash(*name), body, pins: Pins::Permanent });
    }
    if !rest.is_empty() {
        let runs: Vec<(u32, Pins)> = postcard::from_bytes(rest).ok()?;
        let mut pins = runs.into_iter().flat_map(|(count, pins)| repeat_n(pins, count as usize));
        for listed in &mut listed {
            listed.pins = pins.next()?;
        }
    }
    Some(listed)
}

/// One name on its way into a segment.
pub(super) struct Record<'a> {
    pub name: Hash,
    pub body: Option<&'a Bytes>,
    pub pins: Pins,
}

/// One group commit: a block that lists names, lengths and pins, and then the bodies.
pub(super) struct Batch {
    pub parts: Vec<Bytes>,
    pub listed: Vec<Listed>,
    /// The segment's size after it.
    pub end: u32,
}

impl Batch {
    pub fn new(segment: u32, offset: u32, records: Vec<Record>) -> Batch {
        let length = |it: &Record| match it.body.map(Bytes::len) {
            None => Stated::None,
            Some(0) => Stated::Empty,
            Some(len) => Stated::Some(len as u32),
        };
        let lengths: Vec<_> = records.iter().map(|it| (it.name, length(it))).collect();
        let list = encode(&lengths, records.iter().map(|it| &it.pins));
        let bodies: u32 = records.iter().filter_map(|it| Some(it.body?.len() as u32)).sum();
        let header = Header::of([bodies.into(), 0], &[&list]);
        let mut end = offset + HEADER as u32 + header.len;
        let mut parts = Vec::with_capacity(2 + lengths.len());
        parts.extend([header.encode(File::Data.location(segment, offset.into())), list]);
        parts.extend(records.iter().filter_map(|it| it.body.cloned()));
        let mut place = |body: &Bytes| {
            let range = lay_out(&mut end, body.len() as u32).filter(|it| it.is_legal());
            range.expect("batches and segments are bounded")
        };
        let list = |Record { name, body, pins }| Listed { name, body: body.map(&mut place), pins };
        Batch { parts, listed: records.into_iter().map(list).collect(), end }
    }

    /// The names in a batch's list, whose bodies start at `start`.
    pub fn decode(list: &[u8], start: u64) -> Option<Vec<Listed>> {
        let mut end = start.try_into().ok()?;
        decode(list, |len| lay_out(&mut end, len))
    }
}

/// Places a body at `end`, and moves that past it.
fn lay_out(end: &mut u32, len: u32) -> Option<BodyRange> {
    Some(BodyRange { offset: core::mem::replace(end, end.checked_add(len)?), len })
}

/// The contents of a segment's index file.
pub(super) fn index_file(segment: u32, listed: &[Listed], has_unlisted_bytes: bool) -> Vec<Bytes> {
    let places: Vec<_> = listed.iter().map(|it| (it.name, it.body)).collect();
    let list = encode(&places, listed.iter().map(|it| &it.pins));
    vec![
        Header::of([has_unlisted_bytes.into(), 0], &[&list])
            .encode(File::Index.location(segment, 0)),
        list,
    ]
}

/// The names and contents of a finished segment with these permanent chunks, of its index file and
/// of its marker. The segment's last parts are the bodies.
pub fn segment_files(segment: u32, chunks: &[(Hash, Bytes)]) -> [(SmolStr, Vec<Bytes>); 3] {
    let pins = || Pins::Permanent;
    let records =
        chunks.iter().map(|(name, body)| Record { name: *name, body: Some(body), pins: pins() });
    let Batch { parts, listed, .. } = Batch::new(segment, 0, records.collect());
    let (index, marker) = (index_file(segment, &listed, false), super::markers::name(segment));
    [(File::Data.name(segment), parts), (File::Index.name(segment), index), (marker, Vec::new())]
}

/// The largest segment that has nothing after these names. The first release's indexes do not say
/// whether a failed write follows them.
pub(super) fn most_explained_by(listed: &[Listed]) -> u64 {
    let end_of = |body: BodyRange| u64::from(body.offset) + u64::from(body.len);
    let bodies = listed.iter().filter_map(|it| it.body.map(end_of)).max().unwrap_or(0);
    let later = listed.iter().rev().take_while(|it| it.body.is_none());
    // An empty batch may end it.
    bodies + later.map(|it| OVERHEAD + cost_of_pins(&it.pins)).sum::<u64>() + HEADER as u64 + 8
}

/// The names in an index file's list.
pub(super) fn decode_index(list: &[u8]) -> Option<Vec<Listed>> {
    decode(list, Some)
}
