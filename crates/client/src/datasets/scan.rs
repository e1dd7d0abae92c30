//! Reads a folder on disk into a tree's chunks.

use super::folder::{Folder, modified, name_in, stamp};
use rustix::fs::{FileType, Stat, fstat};
use selvedge_dataset::{
    Cuts, Entry, Error, FileBuilder, FolderBuilder, Kind, Node, Result, Sink, join,
};
use selvedge_types::Bytes;
use std::ffi::OsStr;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

const READ_BYTES: usize = 1 << 20;

const CHANGED: &str = "it changed while it was read";

/// How often a folder that keeps changing is listed, and how often one that only grows.
const LISTINGS: usize = 32;
const GROWING: usize = 8;

/// The sorted names of a folder, once two looks agree on them and on its stamp, or several in a row
/// have only added some. A listing can miss a name that is replaced meanwhile.
fn settled<Name: Ord, Stamp: PartialEq>(
    mut look: impl FnMut() -> io::Result<(Vec<Name>, Stamp)>,
) -> io::Result<Vec<Name>> {
    let mut last = look()?;
    let (mut since, mut least) = (0, last.0.len());
    for round in 1..LISTINGS {
        let before = std::mem::replace(&mut last, look()?);
        if before.0.iter().any(|it| last.0.binary_search(it).is_err()) {
            (since, least) = (round, last.0.len());
        } else if before == last || round - since >= GROWING && last.0.len() > least {
            return Ok(last.0);
        }
    }
    Err(io::Error::other(CHANGED))
}

/// A sink that also follows the reading.
pub trait Reader: Sink {
    /// Whether each file and folder is read again and compared. Writes through a memory map move no
    /// time, so nothing else shows that the bytes are all from one moment.
    const READS_TWICE: bool = false;

    /// Hears of each entry that has been read, before it goes into its page.
    fn note(&mut self, _path: &[u8], _entry: &mut Entry) {}

    /// Hears that so many more bytes of files are done.
    fn advance(&mut self, _bytes: u64) -> Result {
        Ok(())
    }

    /// What stands for something that can't be read.
    fn unreadable(&mut self, error: Error) -> Result<Kind> {
        Err(error)
    }
}

pub struct Scan<'a, R> {
    /// The root, for errors.
    root: &'a Path,
    reader: &'a mut R,
    buffer: Vec<u8>,
}

impl<'a, R: Reader> Scan<'a, R> {
    pub fn new(root: &'a Path, reader: &'a mut R) -> Self {
        Scan { root, reader, buffer: vec![0; READ_BYTES] }
    }

    fn fault(&self, path: &[u8], why: impl Display) -> Error {
        let path = self.root.join(OsStr::from_bytes(path));
        Error::Invalid(format!("can't read {}: {why}", path.display()))
    }

    pub fn folder(&mut self, folder: &Folder, path: &[u8]) -> Result<Node> {
        let mut builder = FolderBuilder::new(Cuts::STANDARD, path)?;
        let keys = match R::READS_TWICE {
            true => settled(|| folder.look()),
            false => folder.keys(),
        };
        for key in keys.map_err(|why| self.fault(path, why))? {
            let mut entry = self.entry(folder, path, name_in(&key))?;
            if entry.key() != key {
                entry.kind = self.stand_in(path, &key)?;
            }
            builder.push(entry, self.reader)?;
        }
        builder.finish(self.reader)
    }

    /// Fails if a folder has left its place, which has `now`. Whoever has replaced it may have been
    /// emptying it, at any depth.
    pub fn check_stayed(&self, folder: &Folder, path: &[u8], now: Option<Stat>) -> Result {
        let own = folder.own_stat().map_err(|why| self.fault(path, why))?;
        let is_there = now.is_some_and(|it| (it.st_dev, it.st_ino) == (own.st_dev, own.st_ino));
        // `.` still leads to a removed folder. Some disks count no links of any folder.
        let is_removed =
            path.is_empty() && own.st_nlink == 0 && folder.keys().is_ok_and(|it| it.is_empty());
        if is_there && !is_removed { Ok(()) } else { Err(self.fault(path, CHANGED)) }
    }

    /// What takes the place of `key` in its page. With a gap, that could pass for a version's.
    fn stand_in(&mut self, above: &[u8], key: &[u8]) -> Result<Kind> {
        let kind = self.reader.unreadable(self.fault(&join(above, key), CHANGED))?;
        if !key.ends_with(b"/") {
            return Ok(kind);
        }
        let (name, modified) = (Bytes::copy_from_slice(name_in(key)), Default::default());
        let mut builder = FolderBuilder::new(Cuts::STANDARD, above)?;
        builder.push(Entry { name, modified, kind }, self.reader)?;
        builder.finish(self.reader).map(Kind::Folder)
    }

    pub fn entry(&mut self, folder: &Folder, above: &[u8], name: &[u8]) -> Result<Entry> {
        let path = join(above, name);
        let stat = folder.stat(name).map_err(|why| self.fault(&path, why));
        let time = stat.as_ref().map(modified).unwrap_or_default();
        let kind = stat.and_then(|stat| self.kind(folder, name, &path, &stat));
        let kind = kind.or_else(|error| self.reader.unreadable(error))?;
        let mut entry = Entry { name: Bytes::copy_from_slice(name), modified: time, kind };
        self.reader.note(&path, &mut entry);
        Ok(entry)
    }

    fn kind(&mut self, folder: &Folder, name: &[u8], path: &[u8], stat: &Stat) -> Result<Kind> {
        match FileType::from_raw_mode(stat.st_mode) {
            FileType::RegularFile => self.file(folder, name, path, stat),
            FileType::Directory => {
                let inner = folder.at(name).map_err(|why| self.fault(path, why))?;
                let node = self.folder(&inner, path)?;
                if R::READS_TWICE {
                    self.check_stayed(&inner, path, folder.stat(name).ok())?;
                }
                Ok(Kind::Folder(node))
            }
            FileType::Symlink => {
                Ok(Kind::Link(folder.target(name).map_err(|why| self.fault(path, why))?.into()))
            }
            _ => Err(self.fault(path, "a dataset has only files, folders and symbolic links")),
        }
    }

    fn file(&mut self, folder: &Folder, name: &[u8], path: &[u8], stat: &Stat) -> Result<Kind> {
        let mut file = folder.read(name).map_err(|why| self.fault(path, why))?;
        let mut builder = FileBuilder::new(Cuts::STANDARD, path);
        self.read_through(&mut file, path, stat, |bytes, reader| {
            builder.write(bytes, reader)?;
            reader.advance(bytes.len() as u64)
        })?;
        let kind = builder.finish(stat.st_mode & 0o100 != 0, self.reader)?;
        if R::READS_TWICE
            && let Kind::File(first) = &kind
        {
            let mut second = blake3::Hasher::new();
            self.read_through(&mut file, path, stat, |bytes, reader| {
                second.update(bytes);
                reader.advance(0)
            })?;
            if second.finalize() != first.hash().0 {
                return Err(self.fault(path, CHANGED));
            }
        }
        Ok(kind)
    }

    fn read_through(
        &mut self,
        file: &mut File,
        path: &[u8],
        stat: &Stat,
        mut take: impl FnMut(&[u8], &mut R) -> Result,
    ) -> Result {
        file.rewind().map_err(|why| self.fault(path, why))?;
        let mut size = 0;
        while size <= stat.st_size as u64 {
            let bytes = file.read(&mut self.buffer).map_err(|why| self.fault(path, why))?;
            if bytes == 0 {
                break;
            }
            take(&self.buffer[..bytes], self.reader)?;
            size += bytes as u64;
        }
        let after = fstat(&*file).map_err(|why| self.fault(path, why))?;
        if size != stat.st_size as u64 || stamp(&after) != stamp(stat) {
            return Err(self.fault(path, CHANGED));
        }
        Ok(())
    }
}

#[test]
fn a_listing_counts_only_if_its_folder_stood_still() {
    let place = tempfile::tempdir().unwrap();
    let (folder, mut looks) = (Folder::open(place.path()).unwrap(), 0);
    let saved_late = settled(|| {
        let seen = folder.look();
        std::fs::write(place.path().join("saved"), "")?;
        seen
    });
    assert_eq!(saved_late.unwrap(), [b"saved"]);
    let restless = settled(|| {
        looks += 1;
        let modified = selvedge_dataset::Modified { seconds: looks, nanos: 0 };
        folder.set_time(b".", modified).and_then(|()| folder.look())
    });
    assert_eq!(restless.err().unwrap().to_string(), CHANGED);
}

#[test]
fn a_folder_that_only_grows_is_listed_though_it_never_rests() {
    let listed = |names: fn(u32) -> Vec<u32>| {
        let mut looks = 1..;
        settled(|| Ok(looks.next().map(|it| (names(it), it)).unwrap())).ok()
    };
    assert_eq!(listed(|it| Vec::from_iter(0..it)), Some(Vec::from_iter(0..9)));
    assert_eq!(listed(|it| Vec::from_iter(it % 2..2 * it)), None);
}
