//! Builds a tree from paths that come one folder at a time, as an archive's do.

use crate::page::Page;
use crate::{Cuts, Entry, FolderBuilder, Kind, Modified, Node, Result, Sink};
use alloc::{collections::BTreeMap, vec, vec::Vec};
use selvedge_types::{Bytes, Hash};

/// About what an entry takes in memory, beyond its encoding.
const OVERHEAD: usize = 256;

/// Builds a tree in bounded memory. All that is under a folder must come together, though the
/// folder itself may come earlier. Its names may come in any order until they fill 256 pages, and
/// after that must be about sorted.
pub struct TreeBuilder {
    cuts: Cuts,
    /// From the root down.
    open: Vec<Folder>,
    /// The size of all that waits.
    bytes: usize,
}

struct Folder {
    name: Bytes,
    modified: Modified,
    builder: FolderBuilder,
    /// Entries by their keys, with their sizes.
    waiting: BTreeMap<Vec<u8>, (usize, Entry)>,
}

impl Folder {
    fn new(cuts: Cuts, names: &[&[u8]]) -> Result<Folder> {
        Ok(Folder {
            name: Bytes::copy_from_slice(names.last().copied().unwrap_or_default()),
            modified: Modified::default(),
            builder: FolderBuilder::new(cuts, &names.join(&b'/'))?,
            waiting: BTreeMap::new(),
        })
    }
}

impl TreeBuilder {
    /// An empty tree.
    pub fn new(cuts: Cuts) -> TreeBuilder {
        let root = Folder::new(cuts, &[]).expect("a root has no depth");
        TreeBuilder { cuts, open: vec![root], bytes: 0 }
    }

    /// Adds the folder whose path has these names, or sets its time.
    pub fn folder(&mut self, names: &[&[u8]], modified: Modified, sink: &mut dyn Sink) -> Result {
        self.enter(names, sink)?;
        self.open[names.len()].modified = modified;
        Ok(())
    }

    /// Adds an entry to the folder whose path has these names.
    pub fn add(&mut self, names: &[&[u8]], entry: Entry, sink: &mut dyn Sink) -> Result {
        self.enter(names, sink)?;
        self.insert(entry, sink)
    }

    /// Ends the tree, and gives its root.
    pub fn finish(mut self, sink: &mut dyn Sink) -> Result<Node> {
        self.enter(&[], sink)?;
        self.close(sink)
    }

    fn enter(&mut self, names: &[&[u8]], sink: &mut dyn Sink) -> Result {
        let shared =
            self.open[1..].iter().zip(names).take_while(|(it, name)| it.name == **name).count();
        for depth in (shared + 1..self.open.len()).rev() {
            let (name, modified) = (self.open[depth].name.clone(), self.open[depth].modified);
            let kind = Kind::Folder(self.close(sink)?);
            self.insert(Entry { name, modified, kind }, sink)?;
        }
        for depth in shared..names.len() {
            let modified = self.take_back(names[depth]).unwrap_or_default();
            self.open.push(Folder { modified, ..Folder::new(self.cuts, &names[..=depth])? });
        }
        Ok(())
    }

    /// Gives the time of a folder that has come empty, as `bsdtar` sends each before it goes in.
    fn take_back(&mut self, name: &[u8]) -> Option<Modified> {
        let (waiting, key) = (&mut self.open.last_mut()?.waiting, Entry::key_of(name, true));
        let Kind::Folder(node) = waiting.get(&key)?.1.kind else { return None };
        let is_empty = node.hash == Hash::of(&Page::Entries(Vec::new()).encode());
        let (bytes, entry) = is_empty.then(|| waiting.remove(&key))??;
        self.bytes -= bytes;
        Some(entry.modified)
    }

    fn close(&mut self, sink: &mut dyn Sink) -> Result<Node> {
        let mut folder = self.open.pop().expect("the root is closed last");
        for (bytes, entry) in folder.waiting.into_values() {
            self.bytes -= bytes;
            folder.builder.push(entry, sink)?;
        }
        folder.builder.finish(sink)
    }

    fn insert(&mut self, entry: Entry, sink: &mut dyn Sink) -> Result {
        entry.check()?;
        let folder = self.open.last_mut().expect("the root is open");
        let bytes = OVERHEAD + crate::cut::size(&entry);
        if let Some((_, twin)) = folder.waiting.insert(entry.key(), (bytes, entry)) {
            return Err(folder.builder.misplaced(&twin.key()));
        }
        self.bytes += bytes;
        for depth in 0..self.open.len() {
            // A folder that is open has yet to take its place.
            let inner = self.open.get(depth + 1).map(|it| it.name.clone());
            let Folder { waiting, builder, .. } = &mut self.open[depth];
            while self.bytes > 256 * self.cuts.page
                && let Some(lowest) = waiting.first_entry()
                && inner.as_ref().is_none_or(|name| lowest.key() < name)
            {
                let (bytes, entry) = lowest.remove();
                self.bytes -= bytes;
                builder.push(entry, sink)?;
            }
        }
        Ok(())
    }
}
