//! A journal's file names and batches.

use alloc::{vec, vec::Vec};
use selvedge_disk::block::{HEADER, Header, Location};
use selvedge_types::{Bytes, SmolStr};
use smol_str::format_smolstr;

/// Records this long are passed to the disk by reference.
const LARGE: usize = 2048;

/// Where replay starts: in this file, with the batch that follows `after`. It is recorded as the
/// name of an empty file, which can be neither torn nor rotten.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Start {
    pub file: u64,
    pub after: u64,
}

/// One of a journal's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum File {
    /// Empty. The files up to this number were set aside unread, and are kept.
    Unread(u64),
    Log(u64),
    Start(Start),
}

impl File {
    pub fn name(self, prefix: &str) -> SmolStr {
        match self {
            File::Unread(file) => format_smolstr!("{prefix}-{file:08}.unread"),
            File::Log(file) => format_smolstr!("{prefix}-{file:08}.log"),
            File::Start(Start { file, after }) => {
                format_smolstr!("{prefix}-{file:08}.after-{after}")
            }
        }
    }

    pub fn parse(prefix: &str, name: &str) -> Option<File> {
        let (file, kind) = name.strip_prefix(prefix)?.strip_prefix('-')?.split_once('.')?;
        let file = file.parse().ok().filter(|&file| is_sane(file))?;
        let parsed = match kind.strip_prefix("after-") {
            Some(after) => {
                File::Start(Start { file, after: after.parse().ok().filter(|&n| is_sane(n))? })
            }
            None if kind == "unread" => File::Unread(file),
            None => File::Log(file),
        };
        (parsed.name(prefix) == name).then_some(parsed)
    }

    pub fn number(self) -> u64 {
        match self {
            File::Unread(file) | File::Log(file) | File::Start(Start { file, .. }) => file,
        }
    }
}

/// Whether a number from the disk leaves room to count on.
pub(super) fn is_sane(number: u64) -> bool {
    number < 1 << 62
}

/// A number above that of any batch in `file` or before it, since no file has room for 2^24.
pub(super) fn past(file: u64) -> u64 {
    (file + 1).min(1 << 37) << 24
}

pub(super) fn location(file: u64, offset: u64) -> Location {
    Location { magic: *b"SvJ", file, offset }
}

/// The records of one group commit. Batches form a chain: each names the one before it, which
/// was durable when it was written. A batch that names itself marks a clean end.
#[derive(Clone, Debug)]
pub(super) struct Batch {
    pub header: Header,
    pub payload: Vec<Bytes>,
}

impl Batch {
    pub fn new(number: u64, previous: u64, records: &[Bytes]) -> Batch {
        let inline = |record: &Bytes| 4 + if record.len() < LARGE { record.len() } else { 0 };
        let mut small = Vec::with_capacity(records.iter().map(inline).sum());
        let mut payload = Vec::new();
        for record in records {
            small.extend(u32::try_from(record.len()).expect("records are bounded").to_le_bytes());
            if record.len() < LARGE {
                small.extend_from_slice(record);
            } else {
                payload.extend([core::mem::take(&mut small).into(), record.clone()]);
            }
        }
        if !small.is_empty() {
            payload.push(small.into());
        }
        Batch { header: Header::of([number, previous], &payload), payload }
    }

    pub fn size(&self) -> u64 {
        HEADER as u64 + u64::from(self.header.len)
    }

    pub fn parts(&self, file: u64, offset: u64) -> Vec<Bytes> {
        let mut parts = vec![self.header.encode(location(file, offset))];
        parts.extend_from_slice(&self.payload);
        parts
    }
}

/// The records in a batch's payload.
pub(super) fn records(mut payload: Bytes) -> impl Iterator<Item = Bytes> {
    core::iter::from_fn(move || {
        let end = (u32::from_le_bytes(*payload.first_chunk()?) as usize).checked_add(4)?;
        (end <= payload.len()).then(|| payload.split_to(end).slice(4..))
    })
}
