//! The contents of one data folder, and what a power cut or rot does to them.
//!
//! A file is the list of buffers that were appended to it, so three holders of a chunk share one
//! copy in memory, and a copy of a whole folder is cheap.

use super::held::HeldFile;
use selvedge_scenario::nominal_len;
use selvedge_types::{Bytes, Rng, SmolStr, Table, stand_in};
use std::{collections::BTreeMap, ops::Range, sync::Arc};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SECTOR: u64 = 512;
const BLOCK: u64 = 4096;
const STRIDE: usize = 8;

#[derive(Clone, Default)]
pub struct File {
    /// Each buffer, after its offset. What lies between them is zeros, or else `held`.
    parts: Vec<(u64, Bytes)>,
    held: Option<Arc<HeldFile>>,
    /// Whether its stand-ins are padded. It keeps none of their zeros.
    pub is_sparse: bool,
    /// The offset of every `STRIDE`th part. Searching these first saves most cache misses.
    signposts: Vec<u64>,
    len: u64,
    /// `None` until the first sync, which also makes the name durable.
    synced: Option<u64>,
    /// What a failed sync left only in the page cache. A later sync reports success without
    /// writing it, as Linux does.
    unwritten: Vec<Range<u64>>,
    /// Where to look first for a chunk's body: the offsets of parts, by fingerprint.
    bodies: Table<u64, u64>,
}

/// A folder.
#[derive(Clone, Default)]
pub struct Files(pub BTreeMap<SmolStr, File>);

fn fingerprint(bytes: &[u8]) -> u64 {
    xxh3_64_with_seed(&bytes[..bytes.len().min(64)], bytes.len() as u64)
}

/// Copies what `part`, which lies `at`, has of the `bytes` from `start`.
pub fn overlay(bytes: &mut [u8], start: u64, part: &[u8], at: u64) {
    let bytes = bytes.get_mut(at.saturating_sub(start) as usize..).unwrap_or_default();
    let part = part.get(start.saturating_sub(at) as usize..).unwrap_or_default();
    let len = bytes.len().min(part.len());
    bytes[..len].copy_from_slice(&part[..len]);
}

impl File {
    pub fn len(&self) -> u64 {
        self.len
    }

    /// A synced file whose bytes are made as they are read.
    pub fn held(len: u64, held: HeldFile) -> File {
        File { len, synced: Some(len), held: Some(held.into()), is_sparse: true, ..File::default() }
    }

    pub fn append(&mut self, part: Bytes, may_be_body: bool) {
        let (len, bare) = (part.len() as u64, stand_in::unpadded(&part).filter(|_| self.is_sparse));
        let part = bare.map(Bytes::copy_from_slice).unwrap_or(part);
        if may_be_body {
            self.bodies.insert(fingerprint(&part), self.len);
        }
        if !part.is_empty() {
            let offset = self.len;
            self.len += len;
            self.signposts.extend(self.parts.len().is_multiple_of(STRIDE).then_some(offset));
            self.parts.push((offset, part));
        }
    }

    pub fn sync(&mut self) {
        self.synced = Some(self.len);
    }

    pub fn fail_sync(&mut self) {
        self.unwritten.push(self.synced.unwrap_or(0)..self.len);
    }

    /// The places in `parts` of those that overlap `range`.
    fn overlapping(&self, range: &Range<u64>) -> Range<usize> {
        let near =
            self.signposts.partition_point(|&at| at <= range.start).saturating_sub(1) * STRIDE;
        let is_before = |(at, part): &&(u64, Bytes)| at + part.len() as u64 <= range.start;
        let first = near + self.parts[near..].iter().take_while(is_before).count();
        first..first + self.parts[first..].iter().take_while(|(at, _)| *at < range.end).count()
    }

    /// The bytes in `range`, and the size that they stand for.
    pub fn read_sized(&self, range: Range<u64>) -> (Bytes, usize) {
        let within = |at: u64, part: &Bytes| {
            range.start.saturating_sub(at) as usize..part.len().min((range.end - at) as usize)
        };
        let parts = &self.parts[self.overlapping(&range)];
        if self.is_sparse {
            let len = range.end.min(self.len).saturating_sub(range.start) as usize;
            if let [(at, part)] = parts
                && within(*at, part).len() == len
            {
                return (part.slice(within(*at, part)), len);
            }
            let mut bytes = vec![0; len];
            self.held.iter().for_each(|held| held.fill(range.start, &mut bytes));
            parts.iter().for_each(|(at, part)| overlay(&mut bytes, range.start, part, *at));
            return (bytes.into(), len);
        }
        let size = parts.iter().map(|(at, part)| nominal_len(&part[within(*at, part)])).sum();
        let bytes = match parts {
            [(at, part)] => part.slice(within(*at, part)),
            _ => Vec::from_iter(parts.iter().map(|(at, part)| &part[within(*at, part)]))
                .concat()
                .into(),
        };
        (bytes, size)
    }

    /// The same from the disk itself, which lacks what a failed sync left in the page cache.
    pub fn read_uncached(&self, range: Range<u64>) -> (Bytes, usize) {
        if self.unwritten.is_empty() {
            return self.read_sized(range);
        }
        let mut stored = self.clone();
        stored.lose_unwritten();
        stored.read_sized(range)
    }

    fn lose_unwritten(&mut self) {
        for range in std::mem::take(&mut self.unwritten) {
            self.overwrite(range, |bytes| bytes.fill(0));
        }
    }

    fn read(&self, range: Range<u64>) -> Bytes {
        self.read_sized(range).0
    }

    pub fn truncate(&mut self, len: u64) {
        self.parts.truncate(self.parts.partition_point(|(at, _)| *at < len));
        self.signposts.truncate(self.parts.len().div_ceil(STRIDE));
        if let Some((at, last)) = self.parts.last_mut() {
            last.truncate((len - *at) as usize);
        }
        self.len = self.len.min(len);
    }

    /// Changes private copies of the bytes in `range`.
    fn overwrite(&mut self, range: Range<u64>, mut change: impl FnMut(&mut [u8])) {
        for place in self.overlapping(&range) {
            let (at, part) = &mut self.parts[place];
            let mut copy = part.to_vec();
            let end = copy.len().min((range.end - *at) as usize);
            change(&mut copy[range.start.saturating_sub(*at) as usize..end]);
            *part = copy.into();
        }
    }

    /// Returns whether the file still exists.
    fn lose_power(&mut self, rng: &mut Rng, reordered: bool) -> bool {
        if self.synced.is_none() && rng.one_in(2) {
            return false;
        }
        self.lose_unwritten();
        let safe = self.synced.unwrap_or(0);
        let unsynced = self.len - safe;
        let some = safe + rng.below(unsynced + 1);
        match rng.below(6) {
            _ if unsynced == 0 => {}
            0 | 1 => self.truncate(safe),
            2 => self.truncate(some),
            // The new length reached the disk before the data did.
            3 => self.overwrite(some..self.len, |bytes| bytes.fill(0)),
            4 => self.overwrite(some..self.len, |bytes| rng.fill(bytes)),
            _ if reordered => {
                let sector = some / SECTOR * SECTOR;
                self.overwrite(sector.max(safe)..sector + SECTOR, |bytes| bytes.fill(0));
            }
            _ => {}
        }
        self.sync();
        true
    }

    fn is_durable(&self, range: &Range<u64>) -> bool {
        self.synced.is_some_and(|synced| range.end <= synced)
            && !self.unwritten.iter().any(|lost| lost.start < range.end && range.start < lost.end)
    }

    fn has_durably_at(&self, at: u64, body: &[u8]) -> bool {
        let range = at..at + body.len() as u64;
        self.is_durable(&range) && self.read(range) == body
    }
}

/// Synced files, from their names and parts.
impl FromIterator<(SmolStr, Vec<Bytes>)> for Files {
    fn from_iter<I: IntoIterator<Item = (SmolStr, Vec<Bytes>)>>(files: I) -> Files {
        let file = |(name, parts): (SmolStr, Vec<Bytes>)| {
            let mut file = File::default();
            parts.into_iter().for_each(|part| file.append(part, false));
            file.sync();
            (name, file)
        };
        Files(files.into_iter().map(file).collect())
    }
}

impl Files {
    /// Whether it has the mark of its history.
    pub fn is_marked(&self) -> bool {
        self.0.keys().any(|name| name.starts_with("views.history-"))
    }

    /// The size of all files together.
    pub fn bytes(&self) -> u64 {
        self.0.values().map(File::len).sum()
    }

    /// The bytes of the blocks that the files with this prefix take.
    pub fn blocks(&self, prefix: &str) -> u64 {
        let files = self.0.iter().filter(|(name, _)| name.starts_with(prefix));
        files.map(|(_, file)| file.len().next_multiple_of(4096)).sum()
    }

    /// Unsynced bytes are lost, torn or kept. With `reordered`, a later sector may survive an
    /// earlier one.
    pub fn lose_power(&mut self, rng: &mut Rng, reordered: bool) {
        self.0.retain(|_, file| file.lose_power(rng, reordered));
    }

    /// Flips a bit in as many blocks as `count` asks for, given how many there are.
    pub fn rot(&mut self, rng: &mut Rng, count: impl FnOnce(u64) -> u64) {
        let mut blocks = self.0.values().map(|file| file.len.div_ceil(BLOCK)).sum();
        let mut wanted = count(blocks);
        for file in self.0.values_mut() {
            for block in (0..file.len).step_by(BLOCK as usize) {
                if rng.below(blocks) < wanted {
                    let at = block + rng.below(BLOCK.min(file.len - block));
                    file.overwrite(at..at + 1, |bytes| bytes[0] ^= 1 << rng.below(8));
                    wanted -= 1;
                }
                blocks -= 1;
            }
        }
    }

    /// A cached chunk is never a copy, even if it has outlived a power cut.
    pub fn data(&self) -> impl Iterator<Item = &File> {
        self.0.iter().filter(|(name, _)| !name.starts_with(selvedge_cache::PREFIX)).map(|it| it.1)
    }

    /// Whether `body` can be read from any file that `counts`, the cache's included.
    pub fn has_anywhere(&self, body: &[u8], counts: impl Fn(&str) -> bool) -> bool {
        let mut parts = self.0.iter().filter(|file| counts(file.0)).flat_map(|file| &file.1.parts);
        let finder = memchr::memmem::Finder::new(body);
        parts.any(|(_, part)| finder.find(part).is_some())
    }

    /// Whether `body` was appended as one part and would survive a power cut.
    pub fn has_durable_part(&self, body: &[u8]) -> bool {
        let fingerprint = fingerprint(body);
        let found = |file: &File| Some(file.has_durably_at(*file.bodies.get(&fingerprint)?, body));
        self.data().any(|file| found(file) == Some(true))
    }

    /// Whether the chunk of this name was appended as one part.
    pub fn has_chunk(&self, hash: &selvedge_types::Hash) -> bool {
        let is_it = |part: &Bytes| selvedge_types::Hash::of(part) == *hash;
        self.data().any(|file| file.parts.iter().any(|(_, part)| is_it(part)))
    }

    /// Whether `body` is anywhere in bytes that would survive a power cut. This knows nothing of
    /// the storage format, so it can't share the format's mistakes.
    pub fn has_durably(&self, body: &[u8]) -> bool {
        let search = |file: &File| {
            let finder = memchr::memmem::Finder::new(body);
            file.parts.iter().rev().any(|(at, part)| {
                finder.find_iter(part).any(|found| file.has_durably_at(at + found as u64, body))
            })
        };
        // A padded stand-in is always a part of its own, and there are millions.
        self.has_durable_part(body) || self.data().filter(|file| !file.is_sparse).any(search)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn folder() -> Files {
        let mut file = File::default();
        file.append(Bytes::from_static(b"head:"), true);
        file.append(Bytes::from_static(b"synced body"), true);
        file.sync();
        file.append(Bytes::from_static(b"unsynced body"), true);
        Files([("a".into(), file)].into())
    }

    #[test]
    fn a_read_spans_parts_and_stops_at_the_end() {
        let files = folder();
        assert_eq!(files.0["a"].read(3..11), "d:synced");
        assert_eq!(files.0["a"].read(25..99), "body");
        assert_eq!(files.0["a"].read(99..100), "");
    }

    #[test]
    fn a_power_cut_keeps_what_was_synced_and_may_do_anything_to_the_rest() {
        let mut tails = std::collections::BTreeSet::new();
        for seed in 0..200 {
            let mut files = folder();
            assert!(files.has_durably(b"ced bod") && !files.has_durably(b"unsynced body"));
            files.lose_power(&mut Rng::new(seed), true);
            assert_eq!(files.0["a"].read(0..16), "head:synced body");
            tails.insert(files.0["a"].read(16..99));
        }
        assert!(tails.contains(&b""[..]) && tails.contains(&b"unsynced body"[..]));
        assert!(tails.len() > 20);
    }

    #[test]
    fn a_sync_after_a_failed_one_saves_nothing() {
        let mut files = folder();
        let file = files.0.get_mut("a").unwrap();
        file.fail_sync();
        file.sync();
        assert!(!files.has_durably(b"unsynced body"));
        files.lose_power(&mut Rng::new(1), false);
        assert_eq!(files.0["a"].read(16..99), [0; 13][..]);
    }

    #[test]
    fn rot_touches_one_copy_of_a_shared_buffer() {
        let whole = folder();
        let mut rotten = whole.clone();
        rotten.rot(&mut Rng::new(1), |_| 1);
        assert_ne!(rotten.0["a"].read(0..99), whole.0["a"].read(0..99));
        assert_eq!(whole.0["a"].read(0..99), "head:synced bodyunsynced body");
    }
}
