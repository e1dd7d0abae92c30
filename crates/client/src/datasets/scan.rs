//! Reads a folder on disk into a tree's chunks.

use super::folder::{Folder, modified, name_in, stamp};
use rustix::fs::{FileType, Stat, fstat};
use selvedge_dataset::own_files;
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

pub const CHANGED: &str = "it changed while it was read";

/// Why `path` under `root` was not read.
pub fn fault(root: &Path, path: &[u8], why: impl Display) -> Error {
    let path = root.join(OsStr::from_bytes(path));
    Error::Invalid(format!("can't read {}: {why}", path.display()))
}

/// Why `path` under `root` is refused.
pub fn objection(root: &Path, path: &[u8], why: impl Display) -> Error {
    let path = root.join(OsStr::from_bytes(path));
    Error::Invalid(format!("won't publish {}: {why}", path.display()))
}

/// A sink that also follows the reading.
pub trait Reader: Sink {
    /// Whether each file is read again and compared. Writes through a memory map move no time, so
    /// nothing else shows that the bytes are all from one moment.
    const READS_TWICE: bool = false;
    /// Whether a file with a fabric's credentials is refused.
    const PUBLISHES: bool = false;

    /// What `path` is known to have, which is then not read.
    fn recall(&mut self, _path: &[u8], _stat: &Stat) -> Option<Kind> {
        None
    }

    /// Reads a large file in a way of its own, if it has one.
    fn read_large(&mut self, _file: &File, _path: &[u8], _stat: &Stat) -> Option<io::Result<Kind>> {
        None
    }

    /// Hears of each entry of `folder` that has been read, before it goes into its page.
    fn note(&mut self, _folder: &Folder, _path: &[u8], _stat: &Stat, _entry: &mut Entry) {}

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
        fault(self.root, path, why)
    }

    pub fn folder(&mut self, folder: &Folder, path: &[u8]) -> Result<Node> {
        let mut builder = FolderBuilder::new(Cuts::STANDARD, path)?;
        for key in folder.keys().map_err(|why| self.fault(path, why))? {
            let mut entry = self.entry(folder, path, name_in(&key))?;
            if entry.key() != key {
                entry.kind = self.stand_in(path, &key)?;
            }
            builder.push(entry, self.reader)?;
        }
        builder.finish(self.reader)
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
        let kind = stat.clone().and_then(|stat| self.kind(folder, name, &path, &stat));
        let kind = kind.or_else(|error| self.reader.unreadable(error))?;
        let mut entry = Entry { name: Bytes::copy_from_slice(name), modified: time, kind };
        stat.iter().for_each(|stat| self.reader.note(folder, &path, stat, &mut entry));
        Ok(entry)
    }

    fn kind(&mut self, folder: &Folder, name: &[u8], path: &[u8], stat: &Stat) -> Result<Kind> {
        if let Some(kind) = self.reader.recall(path, stat) {
            return self.reader.advance(kind.totals().bytes).map(|()| kind);
        }
        match FileType::from_raw_mode(stat.st_mode) {
            FileType::RegularFile => self.file(folder, name, path, stat),
            FileType::Directory => {
                let inner = folder.at(name).map_err(|why| self.fault(path, why))?;
                self.folder(&inner, path).map(Kind::Folder)
            }
            FileType::Symlink => {
                Ok(Kind::Link(folder.target(name).map_err(|why| self.fault(path, why))?.into()))
            }
            _ => Err(self.fault(path, "a dataset has only files, folders and symbolic links")),
        }
    }

    fn file(&mut self, folder: &Folder, name: &[u8], path: &[u8], stat: &Stat) -> Result<Kind> {
        let mut file = folder.read(name).map_err(|why| self.fault(path, why))?;
        if let Some(kind) = self.reader.read_large(&file, path, stat) {
            return match fstat(&file).is_ok_and(|now| stamp(&now) == stamp(stat)) {
                true => kind.map_err(|why| self.fault(path, why)),
                false => Err(self.fault(path, CHANGED)),
            };
        }
        let mut builder = FileBuilder::new(Cuts::STANDARD, path);
        let (root, mut is_checked) = (self.root, !R::PUBLISHES);
        self.read_through(&mut file, path, stat, |bytes, reader| {
            if !std::mem::replace(&mut is_checked, true)
                && let Some(why) = own_files::objection(name, bytes)
            {
                return Err(objection(root, path, why));
            }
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
        loop {
            let bytes = file.read(&mut self.buffer).map_err(|why| self.fault(path, why))?;
            size += bytes as u64;
            let is_whole = size == stat.st_size as u64;
            // A large file that grows is given up at once.
            if bytes == 0 || !is_whole {
                let now = fstat(&*file).map_err(|why| self.fault(path, why))?;
                let is_misfit = size > stat.st_size as u64 || bytes == 0 && !is_whole;
                if is_misfit || stamp(&now) != stamp(stat) {
                    return Err(self.fault(path, CHANGED));
                }
            }
            if bytes == 0 {
                return Ok(());
            }
            take(&self.buffer[..bytes], self.reader)?;
        }
    }
}
