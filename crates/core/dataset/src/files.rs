//! A tree in memory.

use crate::build::check_depth;
use crate::page::names;
use crate::{Built, Chunk, Cuts, Entry, Error, FileBuilder, FolderBuilder, Kind};
use crate::{Modified, Node, Result, Sink, Source, join};
use alloc::{collections::BTreeMap, format, string::String, vec::Vec};
use futures_util::{Stream, stream};
use selvedge_types::Bytes;

/// A tree in memory, to publish from a role, a workload or a small program. Paths may come in any
/// order, and the folders above them are made as needed.
#[derive(Clone, Debug, Default)]
pub struct Files {
    /// How it is cut.
    pub cuts: Cuts,
    /// The time of whatever is added from now on.
    pub modified: Modified,
    root: Folder,
}

/// By [key](Entry::key).
type Folder = BTreeMap<Vec<u8>, (Modified, Item)>;

#[derive(Clone, Debug)]
enum Item {
    Bytes(Bytes),
    Link(Bytes),
    Folder(Folder),
}

impl Files {
    /// An empty tree that is cut in this way.
    pub fn cut(cuts: Cuts) -> Files {
        Files { cuts, ..Files::default() }
    }

    /// Adds a file, or replaces one. It refuses a fabric's credentials.
    pub fn file(&mut self, path: impl AsRef<[u8]>, bytes: impl Into<Bytes>) -> Result {
        let bytes = bytes.into();
        crate::own_files::check(path.as_ref(), &bytes)?;
        self.set(path.as_ref(), Item::Bytes(bytes))
    }

    /// Adds a folder, or sets its time.
    pub fn folder(&mut self, path: impl AsRef<[u8]>) -> Result {
        self.set(path.as_ref(), Item::Folder(Folder::new()))
    }

    /// Adds a symbolic link.
    pub fn link(&mut self, path: impl AsRef<[u8]>, target: impl Into<Bytes>) -> Result {
        self.set(path.as_ref(), Item::Link(target.into()))
    }

    fn set(&mut self, path: &[u8], item: Item) -> Result {
        check_depth(path)?;
        let invalid = |why| Error::Invalid(format!("{:?} {why}", String::from_utf8_lossy(path)));
        let key_in = |folder: &Folder, name, is_folder: bool| match folder
            .contains_key(&Entry::key_of(name, !is_folder))
        {
            true => Err(invalid("has a name that is both a folder and not one")),
            false => Ok(Entry::key_of(name, is_folder)),
        };
        let (mut above, mut folder) = (names(path), &mut self.root);
        let name = above.next_back().ok_or_else(|| invalid("has no name"))?;
        for name in above {
            let slot = folder.entry(key_in(folder, name, true)?);
            match slot.or_insert((self.modified, Item::Folder(Folder::new()))) {
                (_, Item::Folder(inner)) => folder = inner,
                _ => unreachable!("only a folder's key ends with a slash"),
            }
        }
        let key = key_in(folder, name, matches!(item, Item::Folder(_)))?;
        match folder.get_mut(&key) {
            Some((modified, Item::Folder(_))) => *modified = self.modified,
            _ => drop(folder.insert(key, (self.modified, item))),
        }
        Ok(())
    }

    /// Gives all its chunks to `sink`, and returns its root.
    pub fn write_to(&self, sink: &mut dyn Sink) -> Result<Node> {
        self.write_folder(&self.root, b"", sink)
    }

    fn write_folder(&self, folder: &Folder, path: &[u8], sink: &mut dyn Sink) -> Result<Node> {
        let mut builder = FolderBuilder::new(self.cuts, path)?;
        for (key, (modified, item)) in folder {
            let name = key.strip_suffix(b"/").unwrap_or(key);
            let path = join(path, name);
            let kind = match item {
                Item::Link(target) => Kind::Link(target.clone()),
                Item::Folder(inner) => Kind::Folder(self.write_folder(inner, &path, sink)?),
                Item::Bytes(bytes) => self.write_file(bytes, &path, sink)?,
            };
            let name = Bytes::copy_from_slice(name);
            builder.push(Entry { name, modified: *modified, kind }, sink)?;
        }
        builder.finish(sink)
    }

    fn write_file(&self, bytes: &[u8], path: &[u8], sink: &mut dyn Sink) -> Result<Kind> {
        let mut file = FileBuilder::new(self.cuts, path);
        file.write(bytes, sink)?;
        file.finish(false, sink)
    }
}

impl Sink for Vec<Result<Built>> {
    fn chunk(&mut self, chunk: Chunk) -> Result {
        self.push(Ok(chunk.into()));
        Ok(())
    }
}

impl Source for Files {
    fn build(self) -> impl Stream<Item = Result<Built>> {
        let mut built = Vec::new();
        let root = self.write_to(&mut built).map(Built::Root);
        built.push(root);
        stream::iter(built)
    }
}
