//! Builds a dataset's tree from a tar archive, in one pass and in bounded memory.

mod headers;

use headers::Headers;
use selvedge_dataset::own_files::{self, START_BYTES};
use selvedge_dataset::{Cuts, Entry, Error, FileBuilder, Kind, Node, Result, Sink, TreeBuilder};
use selvedge_types::Bytes;
use std::cell::RefCell;
use std::io::{self, Read};
use tar::EntryType;

/// The most that an entry's headers may take, since the parser holds them whole.
const HEADER_BYTES: usize = 1 << 20;

/// The most that the holes of an archive's sparse files may add up to. They cost their sender
/// nothing, and take about an hour to hash.
const HOLE_BYTES: u64 = 4 << 40;

/// Where an archive comes from. It never ends, so that one which is cut short is an error.
struct Input<'a, R> {
    reader: R,
    /// What has come since the last file's bytes, or `None` amid those.
    headers: &'a RefCell<Option<Vec<u8>>>,
}

impl<R: Read> Read for Input<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.reader.read(buffer)?;
        if let Some(headers) = &mut *self.headers.borrow_mut() {
            headers.extend_from_slice(&buffer[..bytes]);
            if headers.len() > HEADER_BYTES {
                return Err(io::Error::other("an entry's headers are over 1 MiB"));
            }
        }
        if bytes == 0 && !buffer.is_empty() {
            Err(io::Error::other("it is cut short"))
        } else {
            Ok(bytes)
        }
    }
}

fn malformed(why: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("the body is not a whole, uncompressed tar archive: {why}"))
}

/// Gives the tree's chunks to `sink`, and returns its root.
pub fn build(reader: impl Read, sink: &mut dyn Sink) -> Result<Node> {
    let headers = &RefCell::new(Some(Vec::new()));
    let mut archive = tar::Archive::new(Input { reader, headers });
    let (mut tree, mut buffer) = (TreeBuilder::new(Cuts::STANDARD), vec![0; 256 << 10]);
    let mut holes = 0_u64;
    for entry in archive.entries().map_err(malformed)? {
        let mut entry = entry.map_err(malformed)?;
        if entry.header().entry_type() == EntryType::XGlobalHeader {
            let mut records = Vec::new();
            entry.read_to_end(&mut records).map_err(malformed)?;
            headers::check_global(&records).map_err(malformed)?;
        } else {
            let raw = headers.take().unwrap_or_default();
            let own = Headers::parse(&raw, entry.header(), entry.size()).map_err(malformed)?;
            holes = holes.saturating_add(own.holes(entry.header()).map_err(malformed)?);
            if holes > HOLE_BYTES {
                return Err(Error::Invalid(format!(
                    "the archive's sparse files have over {} TiB of holes; leave out tar's --sparse",
                    HOLE_BYTES >> 40
                )));
            }
            add(&mut tree, &own, &mut entry, &mut buffer, sink)?;
        }
        // With nothing of it left, the next entry's headers follow its padding.
        headers.borrow_mut().get_or_insert_default();
        io::copy(&mut entry, &mut io::sink()).map_err(malformed)?;
        headers.replace(Some(Vec::new()));
    }
    let mut rest = archive.into_inner().reader;
    while let bytes @ 1.. = rest.read(&mut buffer).map_err(malformed)? {
        if buffer[..bytes].iter().any(|&byte| byte != 0) {
            return Err(malformed("more follows its end"));
        }
    }
    tree.finish(sink)
}

fn add(
    tree: &mut TreeBuilder,
    headers: &Headers,
    entry: &mut tar::Entry<impl Read>,
    buffer: &mut [u8],
    sink: &mut dyn Sink,
) -> Result {
    let (modified, path) = (headers.modified, &headers.path);
    let names = path.split(|&byte| byte == b'/').filter(|it| !matches!(*it, b"" | b"."));
    let mut names = Vec::from_iter(names);
    // An old archive marks a folder in no other way.
    let is_folder = path.ends_with(b"/") && entry.size() == 0;
    let path = names.join(&b'/');
    let refusal = |why| Error::Invalid(format!("{:?} {why}", String::from_utf8_lossy(&path)));
    let kind = match entry.header().entry_type() {
        // Other readers take what follows for further entries.
        EntryType::Directory | EntryType::Symlink if entry.size() > 0 => {
            return Err(refusal("is a folder or a link, but has a size"));
        }
        EntryType::Directory => return tree.folder(&names, modified, sink),
        EntryType::Regular if is_folder => return tree.folder(&names, modified, sink),
        EntryType::Symlink => Kind::Link(Bytes::copy_from_slice(&headers.target)),
        EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse => {
            let (mut file, mut start) = (FileBuilder::new(Cuts::STANDARD, &path), Vec::new());
            for (hole, data) in headers.stretches(entry).map_err(malformed)? {
                let mut stretch = io::repeat(0).take(hole).chain(entry.by_ref().take(data));
                while let bytes @ 1.. = stretch.read(buffer).map_err(malformed)? {
                    if start.len() < START_BYTES {
                        start.extend_from_slice(&buffer[..bytes.min(START_BYTES)]);
                        own_files::check(&path, &start)?;
                    }
                    file.write(&buffer[..bytes], sink)?;
                }
            }
            file.finish(entry.header().mode().map_err(malformed)? & 0o100 != 0, sink)?
        }
        EntryType::Link => return Err(refusal("is a hard link; give tar --hard-dereference")),
        _ => return Err(refusal("is not a file, a folder or a symbolic link")),
    };
    let name = Bytes::copy_from_slice(names.pop().unwrap_or_default());
    tree.add(&names, Entry { name, modified, kind }, sink)
}

#[cfg(test)]
mod tests;
