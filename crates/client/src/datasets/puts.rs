//! Files and folders from anywhere on disk, each at a path of its own in one tree.

use super::folder::Folder;
use super::scan::{Reader, Scan};
use super::source::{Listener, OnDisk, built_by, unheard};
use futures_util::Stream;
use selvedge_dataset::{Built, Chunk, Cuts, Entry, Error, Kind, Modified, Node, Result};
use selvedge_dataset::{Sink, Source, TreeBuilder};
use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// What an [edit](selvedge_dataset::Datasets::edit) puts, from disk. Each file or folder is read as
/// it was at one moment.
#[derive(Debug, Default)]
pub struct Puts(BTreeMap<Vec<Vec<u8>>, PathBuf>);

fn unreadable(path: &Path, why: impl std::fmt::Display) -> Error {
    Error::Invalid(format!("can't read {}: {why}", path.display()))
}

impl Puts {
    /// Adds the file or folder `from` at `path`. With no name in that, a folder is the root.
    pub fn add(&mut self, path: impl AsRef<[u8]>, from: &Path) -> Result {
        let names = path.as_ref().split(|&it| it == b'/').filter(|it| !matches!(*it, b"" | b"."));
        let (names, shown) =
            (Vec::from_iter(names.map(Vec::from)), String::from_utf8_lossy(path.as_ref()));
        let real = from.canonicalize().map_err(|why| unreadable(from, why))?;
        if (names.is_empty() || shown.ends_with('/')) && !real.is_dir() {
            return Err(Error::Invalid(format!(
                "{shown:?} is a folder; give {} a name there",
                from.display()
            )));
        } else if self.0.keys().any(|it| it.starts_with(&names) || names.starts_with(it)) {
            return Err(Error::Invalid(format!(
                "{shown:?} overlaps with another path that is put"
            )));
        }
        self.0.insert(names, real);
        Ok(())
    }

    fn read(&self, listener: &Listener) -> Result<Node> {
        let (mut tree, sink) = (TreeBuilder::new(Cuts::STANDARD), &mut Passer(listener));
        for (names, from) in &self.0 {
            let found = from.metadata().map_err(|why| unreadable(from, why))?;
            let modified = Modified { seconds: found.mtime(), nanos: found.mtime_nsec() as u32 };
            let entry = match from.parent().zip(from.file_name()).filter(|_| !found.is_dir()) {
                Some((above, name)) => {
                    let folder = Folder::open(above).map_err(|why| unreadable(above, why))?;
                    Scan::new(above, sink).entry(&folder, b"", name.as_bytes())?
                }
                None => {
                    let kind = Kind::Folder(OnDisk::open(from, drop)?.read(listener)?);
                    Entry { name: Default::default(), modified, kind }
                }
            };
            let mut above = Vec::from_iter(names.iter().map(Vec::as_slice));
            let name = match (above.pop(), &entry.kind) {
                (None, Kind::Folder(root)) => return Ok(*root),
                (name, _) => name.unwrap_or_default().to_vec().into(),
            };
            for depth in 1..=above.len() {
                tree.folder(&above[..depth], modified, sink)?;
            }
            tree.add(&above, Entry { name, ..entry }, sink)?;
        }
        tree.finish(sink)
    }
}

struct Passer<'a>(&'a Listener);

impl Sink for Passer<'_> {
    fn chunk(&mut self, chunk: Chunk) -> Result {
        self.0.blocking_send(Ok(chunk.into())).map_err(|_| unheard())
    }
}

impl Reader for Passer<'_> {
    const READS_TWICE: bool = true;
    const PUBLISHES: bool = true;
}

impl Source for Puts {
    const IS_DATED: bool = true;

    fn build(self) -> impl Stream<Item = Result<Built>> {
        built_by(move |listener| self.read(listener))
    }
}
