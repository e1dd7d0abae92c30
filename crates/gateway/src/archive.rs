//! Builds a dataset's tree from a tar archive, in one pass and in bounded memory.

use selvedge_dataset::{
    Cuts, Entry, Error, FileBuilder, Kind, Modified, Node, Result, Sink, TreeBuilder,
};
use selvedge_types::Bytes;
use std::cell::Cell;
use std::io::{self, Read};
use tar::EntryType;

/// The most that an entry's headers may take, since the parser holds them whole.
const HEADER_BYTES: u64 = 1 << 20;

/// Where an archive comes from. It never ends, so that one which is cut short is an error.
struct Input<'a, R> {
    reader: R,
    allowed: &'a Cell<u64>,
}

impl<R: Read> Read for Input<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.reader.read(buffer)?;
        let left = self.allowed.get().checked_sub(bytes as u64);
        self.allowed
            .set(left.ok_or_else(|| io::Error::other("an entry's headers are over 1 MiB"))?);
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
    let allowed = &Cell::new(HEADER_BYTES);
    let mut archive = tar::Archive::new(Input { reader, allowed });
    let (mut tree, mut buffer) = (TreeBuilder::new(Cuts::STANDARD), vec![0; 256 << 10]);
    for entry in archive.entries().map_err(malformed)? {
        let mut entry = entry.map_err(malformed)?;
        if entry.header().entry_type() != EntryType::XGlobalHeader {
            allowed.set(u64::MAX);
            add(&mut tree, &mut entry, &mut buffer, sink)?;
        }
        allowed.set(HEADER_BYTES);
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
    entry: &mut tar::Entry<impl Read>,
    buffer: &mut [u8],
    sink: &mut dyn Sink,
) -> Result {
    let (modified, path) = (modified(entry).map_err(malformed)?, entry.path_bytes().into_owned());
    let names = path.split(|&byte| byte == b'/').filter(|it| !matches!(*it, b"" | b"."));
    let mut names = Vec::from_iter(names);
    // An old archive marks a folder in no other way.
    let is_folder = path.ends_with(b"/") && entry.size() == 0;
    let path = names.join(&b'/');
    let refusal = |why| Error::Invalid(format!("{:?} {why}", String::from_utf8_lossy(&path)));
    let kind = match entry.header().entry_type() {
        EntryType::Directory => return tree.folder(&names, modified, sink),
        EntryType::Regular if is_folder => return tree.folder(&names, modified, sink),
        EntryType::Symlink => {
            Kind::Link(entry.link_name_bytes().unwrap_or_default().into_owned().into())
        }
        EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse => {
            let mut file = FileBuilder::new(Cuts::STANDARD, &path);
            while let bytes @ 1.. = entry.read(buffer).map_err(malformed)? {
                file.write(&buffer[..bytes], sink)?;
            }
            file.finish(entry.header().mode().map_err(malformed)? & 0o100 != 0, sink)?
        }
        EntryType::Link => return Err(refusal("is a hard link; give tar --hard-dereference")),
        _ => return Err(refusal("is not a file, a folder or a symbolic link")),
    };
    let name = Bytes::copy_from_slice(names.pop().unwrap_or_default());
    tree.add(&names, Entry { name, modified, kind }, sink)
}

fn modified(entry: &mut tar::Entry<impl Read>) -> io::Result<Modified> {
    let mut modified = Modified { seconds: entry.header().mtime()?.cast_signed(), nanos: 0 };
    for field in entry.pax_extensions()?.into_iter().flatten() {
        let field = field?;
        if field.key_bytes() == b"mtime" {
            let time = field.value().ok().and_then(parse_time);
            modified = time.ok_or_else(|| io::Error::other("a time is malformed"))?;
        } else if field.key_bytes().starts_with(b"GNU.sparse") {
            // The parser would give the map of its holes as its bytes.
            return Err(io::Error::other("it has a sparse file in the pax format"));
        }
    }
    Ok(modified)
}

/// Reads a decimal number of seconds.
fn parse_time(text: &str) -> Option<Modified> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let nanos: i128 = format!("{whole}{fraction:0<9.9}").parse().ok()?;
    let seconds = nanos.div_euclid(1_000_000_000).try_into().ok()?;
    Some(Modified { seconds, nanos: nanos.rem_euclid(1_000_000_000) as u32 })
}

#[test]
fn an_old_archive_marks_a_folder_only_by_its_slash() {
    let root = |kind| {
        let mut header = tar::Header::new_old();
        header.set_entry_type(kind);
        header.set_size(0);
        header.set_mode(0o755);
        let mut archive = tar::Builder::new(Vec::new());
        archive.append_data(&mut header, "empty/", io::empty()).unwrap();
        build(&archive.into_inner().unwrap()[..], &mut Vec::new()).unwrap()
    };
    assert_eq!(root(EntryType::Regular), root(EntryType::Directory));
}
