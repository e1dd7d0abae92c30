//! What an older copy has, so that a fetch moves only the rest.

use super::folder::{Folder, split};
use super::off_thread;
use super::scan::{Reader, Scan};
use crate::Client;
use anyhow::Context;
use selvedge_dataset::{Chunk, Entry, Error, Fabric, Kind, Result, Sink};
use selvedge_types::operation::{Done, Operation, Outcome};
use selvedge_types::{Bytes, Duration, Hash};
use std::ffi::OsStr;
use std::os::unix::{ffi::OsStrExt, fs::FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The folder that is fetched into, as it was found.
pub struct Copy {
    pub path: PathBuf,
    pub root: Folder,
    found: Found,
}

#[derive(Default)]
struct Found {
    /// Each says that some path has some page, content or entry.
    facts: Vec<Hash>,
    pieces: Vec<Piece>,
    paths: Vec<Box<[u8]>>,
}

struct Piece {
    hash: Hash,
    offset: u64,
    bytes: u32,
    path: u32,
}

fn fact(path: &[u8], about: &str, what: &[&[u8]]) -> Hash {
    Hash::of(&[&[path, about.as_bytes()], what].concat().join(&0))
}

fn content_fact(path: &[u8], kind: &Kind) -> Hash {
    match kind {
        Kind::File(file) => fact(path, "file", &[&file.hash().0, &[file.is_executable.into()]]),
        Kind::Folder(node) => fact(path, "page", &[&node.hash.0]),
        Kind::Link(target) => fact(path, "link", &[target]),
    }
}

impl Sink for Found {
    fn chunk(&mut self, Chunk { hash, bytes, path, offset }: Chunk) -> Result {
        let Some(offset) = offset else {
            self.facts.push(fact(path, "page", &[&hash.0]));
            return Ok(());
        };
        if self.paths.last().is_none_or(|last| **last != *path) {
            self.paths.push(path.into());
        }
        let (bytes, path) = (bytes.len() as u32, self.paths.len() as u32 - 1);
        self.pieces.push(Piece { hash, offset, bytes, path });
        Ok(())
    }
}

impl Reader for Found {
    fn note(&mut self, path: &[u8], entry: &Entry) {
        self.facts.push(content_fact(path, &entry.kind));
    }

    /// It need only differ from whatever a version has there.
    fn unreadable(&mut self, _: Error) -> Result<Kind> {
        Ok(Kind::Link(super::folder::unfinished_name().into()))
    }
}

impl Copy {
    /// Reads all of the folder at `path`, or `only` one name in it.
    pub fn read(path: PathBuf, only: Option<&[u8]>) -> anyhow::Result<Copy> {
        let root = std::fs::create_dir_all(&path).and_then(|()| Folder::open(&path));
        let root = root.with_context(|| format!("can't make the folder {}", path.display()))?;
        let mut found = Found::default();
        let mut scan = Scan::new(&path, &mut found);
        match only {
            Some(name) => drop(scan.entry(&root, b"", name)?),
            None => drop(scan.folder(&root, b"")?),
        }
        found.facts.sort_unstable();
        found.pieces.sort_unstable_by_key(|piece| piece.hash);
        Ok(Copy { path, root, found })
    }

    /// Whether `path` had this content, whatever its own time.
    pub fn has(&self, path: &[u8], kind: &Kind) -> bool {
        self.found.facts.binary_search(&content_fact(path, kind)).is_ok()
    }

    pub fn locate(&self, path: &[u8]) -> PathBuf {
        self.path.join(Path::new(OsStr::from_bytes(path)))
    }

    fn piece(&self, hash: Hash) -> Option<&Piece> {
        let pieces = &self.found.pieces;
        Some(&pieces[pieces.binary_search_by_key(&hash, |piece| piece.hash).ok()?])
    }

    /// Its file may have been replaced since.
    fn read_piece(&self, hash: Hash, mut bytes: Vec<u8>) -> Option<Bytes> {
        let piece = self.piece(hash)?;
        let (folder, name) = split(&self.found.paths[piece.path as usize]);
        self.root.at(folder).ok()?.read(name).ok()?.read_exact_at(&mut bytes, piece.offset).ok()?;
        (Hash::of(&bytes) == hash).then(|| bytes.into())
    }
}

/// A client that reads from the copy whatever pieces that has.
#[derive(Clone)]
pub struct Beside(pub Client, pub Arc<Copy>);

impl Fabric for Beside {
    async fn execute(&self, operation: Operation) -> Outcome {
        if let Operation::Get(hash) = operation
            && let Some(piece) = self.1.piece(hash)
            // Made here, or the allocator would keep such memory for each thread.
            && let buffer = vec![0; piece.bytes as usize]
            && let copy = self.1.clone()
            && let Some(bytes) = off_thread(move || copy.read_piece(hash, buffer)).await
        {
            return Ok(Done::Chunk(bytes));
        }
        Fabric::execute(&self.0, operation).await
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        self.0.sleep(span)
    }

    fn lists_takedown(&self, hash: &Hash) -> Option<bool> {
        self.0.lists_takedown(hash)
    }
}
