//! Reading one segment's records: from its index file, or else from the segment itself.

use super::counts::Segment;
use super::format::{self, Batch, BodyRange, File, Listed, Place};
use super::index::Recorded;
use super::{Job, Jobs};
use crate::Tuning;
use alloc::vec::Vec;
use selvedge_disk::block::{HEADER, Header};
use selvedge_types::disk::{DiskError, DiskOp, DiskReply};
use selvedge_types::{Cx, Hash, Pins, SmolStr};

/// Who reads a segment's records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Visitor {
    #[default]
    Start,
    Mending,
    Scrub,
    Compaction,
    Listing,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Scan {
    pub visitor: Visitor,
    pub segment: u32,
    pub data_size: Option<u64>,
    /// Set unless the index file has been tried in vain.
    pub index_size: Option<u64>,
    /// Whether the last batch is synced and read from the disk itself, which may prove it too.
    pub proves_last: bool,
    /// A batch within this much needs no proof.
    pub synced: u32,
    window: u32,
    /// The read in flight.
    offset: u64,
    len: u32,
    failures: u8,
    is_proving: bool,
    /// Names in batches that another followed, which proves that they were synced.
    pub proven: Vec<Listed>,
    pub last: Vec<Listed>,
    /// How many of the former, at their end, were the last batch until it was read again.
    pub reread: usize,
    /// Whether there have been unreadable bytes since the last good batch.
    pub gap: bool,
    /// Whether there have been any before that.
    pub is_damaged: bool,
    pub has_unlisted_bytes: bool,
    /// Where that batch begins and ends.
    pub last_at: u64,
    pub sound: u64,
}

/// What `listed` says, in a segment whose file has this size, if it is there.
pub(super) fn recorded(listed: &Listed, segment: u32, size: Option<u64>) -> Recorded {
    let body = listed.real_body().filter(|_| size.is_some_and(|size| !listed.ends_after(size)));
    let was_held = listed.body.is_some() && body.is_none();
    Recorded { place: Place { segment, body }, pins: listed.pins.clone(), was_held }
}

impl Segment {
    /// Whether a scan of the segment itself has found all the lists that it is known to have.
    pub fn is_covered_by(&self, scan: &Scan) -> bool {
        let end = if self.synced > 0 { self.synced } else { self.sound };
        !scan.is_damaged && scan.sound >= self.size.min(end.into())
    }

    /// A scan of it, which has yet to begin.
    pub fn scan(&self, visitor: Visitor, number: u32, tuning: &Tuning) -> Scan {
        let sizes = [self.size, self.index_size.into()].map(|size| Some(size).filter(|&it| it > 0));
        Scan { synced: self.synced, ..Scan::new(visitor, number, sizes, tuning.scan_bytes) }
    }
}

enum Step {
    Read,
    End,
    Foreign,
}

impl Scan {
    /// `sizes` are those of the segment and of its index file. One read scans a `window`.
    pub fn new(visitor: Visitor, segment: u32, sizes: [Option<u64>; 2], window: u32) -> Scan {
        let [data_size, index_size] = sizes;
        let len = index_size.map_or(window, |size| size.min(1 << 28) as u32);
        let proves_last = matches!(visitor, Visitor::Mending | Visitor::Scrub);
        Scan {
            visitor,
            segment,
            data_size,
            index_size,
            proves_last,
            window,
            len,
            ..Scan::default()
        }
    }

    pub fn file(&self) -> SmolStr {
        (if self.index_size.is_some() { File::Index } else { File::Data }).name(self.segment)
    }

    /// Starts its next read, or the one that has failed.
    pub fn read<T>(self, cx: &mut Cx, jobs: &mut Jobs<T>) {
        let (file, offset, len) = (self.file(), self.offset, self.len);
        let op = match self.is_proving {
            true => DiskOp::ReadUncached { file, offset, len },
            false => DiskOp::Read { file, offset, len },
        };
        jobs.start(cx, Job::Scan(self.into()), op);
    }

    /// Gives the scan back once it has ended, with the error if it could not.
    pub fn on_read<T>(
        mut self,
        cx: &mut Cx,
        jobs: &mut Jobs<T>,
        result: Result<DiskReply, DiskError>,
    ) -> Option<(Scan, Option<DiskError>)> {
        self.failures = if result.is_ok() { 0 } else { self.failures.saturating_add(1) };
        let step = match result {
            Ok(DiskReply::Done) if self.is_proving => Step::Read,
            // To the others, a batch that stays unproven is no loss.
            result if self.is_proving && (result.is_ok() || self.visitor != Visitor::Mending) => {
                if matches!(result, Ok(DiskReply::Data(bytes)) if self.is_last_batch(cx, &bytes)) {
                    self.reread = self.last.len();
                    self.proven.append(&mut self.last);
                }
                Step::End
            }
            Ok(DiskReply::Data(bytes)) if self.index_size.is_some() => self.on_index(cx, &bytes),
            Ok(DiskReply::Data(bytes)) => self.parse(cx, &bytes),
            Err(_) if self.failures < selvedge_disk::READ_TRIES => Step::Read,
            Err(DiskError::NotFound) if self.index_size.is_some() => self.without_index(cx),
            // An index says nothing that its segment does not.
            _ if self.index_size.is_some() && self.data_size.is_some() => self.without_index(cx),
            Err(error) => return Some((self, Some(error))),
            odd => return Some((self, Some(DiskError::Failed(selvedge_disk::cause(odd))))),
        };
        if matches!(step, Step::End) && self.sound <= self.synced.into() {
            self.proven.append(&mut self.last);
        }
        match step {
            Step::Foreign => {}
            Step::Read => self.read(cx, jobs),
            Step::End if self.proves_last && !self.is_proving && !self.last.is_empty() => {
                cx.mark("segment-proves-last-batch");
                let (offset, len) = (self.last_at, (self.sound - self.last_at).min(1 << 28) as u32);
                let sync = DiskOp::Append { file: self.file(), parts: Vec::new(), sync: true };
                jobs.start(
                    cx,
                    Job::Scan(Scan { offset, len, is_proving: true, ..self }.into()),
                    sync,
                );
            }
            Step::End => return Some((self, None)),
        }
        None
    }

    fn on_index(&mut self, cx: &mut Cx, bytes: &[u8]) -> Step {
        let header = Header::decode(bytes, File::Index.location(self.segment, 0));
        if header.is_some_and(|header| header.is_foreign(cx, &self.file())) {
            return Step::Foreign;
        }
        match header.and_then(|header| format::decode_index(header.payload(bytes)?)) {
            Some(listed) => self.proven = listed,
            None => return self.without_index(cx),
        }
        self.has_unlisted_bytes = header.is_some_and(|header| header.words[0] != 0)
            || self.data_size > Some(format::most_explained_by(&self.proven));
        Step::End
    }

    fn without_index(&mut self, cx: &mut Cx) -> Step {
        cx.mark("segment-index-bad");
        if self.data_size.is_none() {
            // A power cut leaves this of a segment that was never synced.
            self.gap = true;
            return Step::End;
        }
        (self.index_size, self.len, self.failures) = (None, self.window, 0);
        Step::Read
    }

    /// Whether `bytes` are the last batch, with every body as it should be.
    fn is_last_batch(&self, cx: &Cx, bytes: &[u8]) -> bool {
        let header = Header::decode(bytes, File::Data.location(self.segment, self.last_at));
        let is_whole = |listed: &Listed| {
            let Some(BodyRange { offset, len }) = listed.real_body() else { return true };
            let rest = bytes.get((u64::from(offset) - self.last_at) as usize..);
            let body = rest.and_then(|it| it.get(..len as usize));
            body.is_some_and(|it| cx.probe.name_of(it) == listed.name)
        };
        header.is_some_and(|it| it.payload(bytes).is_some()) && self.last.iter().all(is_whole)
    }

    /// Takes the batches whose lists are in `window`, and hops over their bodies.
    fn parse(&mut self, cx: &mut Cx, window: &[u8]) -> Step {
        let (start, end) = (self.offset, self.offset + window.len() as u64);
        let size = if window.len() < self.len as usize { end } else { self.data_size.unwrap_or(0) };
        self.len = self.window;
        while self.offset < end {
            let rest = &window[(self.offset - start) as usize..];
            let location = File::Data.location(self.segment, self.offset);
            let Some((skipped, header)) = Header::find(rest, location) else {
                // A header may straddle the window's end.
                let junk = rest.len().saturating_sub(if end < size { HEADER - 1 } else { 0 });
                self.gap |= junk > 0;
                self.offset += junk as u64;
                break;
            };
            if header.is_foreign(cx, &self.file()) {
                return Step::Foreign;
            }
            self.is_damaged |= core::mem::take(&mut self.gap) || skipped > 0;
            self.has_unlisted_bytes |= self.is_damaged;
            self.proven.append(&mut self.last);
            self.offset += skipped as u64;
            let (at, bodies) = (self.offset, self.offset + HEADER as u64 + u64::from(header.len));
            if bodies > end && bodies <= size {
                self.len = self.len.max(header.len.saturating_add(HEADER as u32));
                break;
            }
            self.offset = bodies.saturating_add(header.words[0]);
            match header.payload(&rest[skipped..]).and_then(|list| Batch::decode(list, bodies)) {
                Some(listed) => (self.last, self.last_at, self.sound) = (listed, at, self.offset),
                None => self.gap = true,
            }
        }
        if self.offset < size { Step::Read } else { Step::End }
    }
}

/// One record of a segment: a name, some of its pins, and its body if that is here and good.
pub type Record<'a> = (Hash, Pins, Option<&'a [u8]>);

/// The records in the `bytes` of a file of a data folder, of the names that are `is_wanted`.
/// A damaged list still says where bodies may lie. Those go by their own hashes, with no pins.
pub fn records_in<'a>(
    file: &str,
    bytes: &'a [u8],
    is_wanted: impl Fn(&Hash) -> bool,
) -> Vec<Record<'a>> {
    let (mut records, mut offset) = (Vec::new(), 0);
    let Some((segment, File::Data)) = File::parse(file) else { return records };
    while let Some(rest) = bytes.get(offset..)
        && let Some((skipped, header)) =
            Header::find(rest, File::Data.location(segment, offset as u64))
    {
        let start = offset + skipped + HEADER;
        offset = start + header.len as usize;
        let is_intact = header.payload(&rest[skipped..]).is_some();
        let list = bytes.get(start..offset).and_then(|it| Batch::decode(it, offset as u64));
        for listed in list.into_iter().flatten().filter(|it| !is_intact || is_wanted(&it.name)) {
            let range = listed.real_body().map(|it| Place { segment, body: Some(it) }.range());
            let body = range.and_then(|it| bytes.get(it.start as usize..it.end as usize));
            let hash = body.map(Hash::of);
            if is_intact {
                records.push((
                    listed.name,
                    listed.pins,
                    body.filter(|_| hash == Some(listed.name)),
                ));
            } else {
                records.extend(hash.filter(&is_wanted).map(|it| (it, Pins::none(), body)));
            }
        }
        offset = offset.saturating_add(header.words[0] as usize);
    }
    records
}
