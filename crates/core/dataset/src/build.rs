//! Turns files and folders into chunks, with one open page of each height in memory.

use crate::cut::{Cuts, Open};
use crate::page::{Branch, Content, Entry, Kind, Node, Page, Totals};
use crate::{Error, Result};
use alloc::{format, string::String, vec::Vec};
use selvedge_types::file::{ChunkList, DEPTHS, Part};
use selvedge_types::{Bytes, Hash};

/// A chunk of a tree that is being built.
#[derive(Clone, Copy, Debug)]
pub struct Chunk<'a> {
    /// Its name.
    pub hash: Hash,
    /// Its bytes.
    pub bytes: &'a [u8],
    /// The file or folder that it is part of.
    pub path: &'a [u8],
    /// Where it begins in its file, if it is a piece and not a page or a list.
    pub offset: Option<u64>,
}

/// Takes a tree's chunks, each after all that it names.
pub trait Sink {
    /// Takes one chunk.
    fn chunk(&mut self, chunk: Chunk) -> Result;
}

fn emit(sink: &mut dyn Sink, path: &[u8], bytes: &[u8], offset: Option<u64>) -> Result<Node> {
    let hash = Hash::of(bytes);
    sink.chunk(Chunk { hash, bytes, path, offset })?;
    Ok(Node { hash, totals: Totals::of_chunk(bytes.len() as u64) })
}

/// Cuts one file, however its bytes are handed in.
pub struct FileBuilder<'a> {
    cuts: Cuts,
    path: &'a [u8],
    uncut: Vec<u8>,
    offset: u64,
    hasher: blake3::Hasher,
    lists: Vec<Open<Node>>,
}

impl<'a> FileBuilder<'a> {
    /// For the file at `path`.
    pub fn new(cuts: Cuts, path: &'a [u8]) -> Self {
        let (uncut, offset, hasher, lists) = Default::default();
        FileBuilder { cuts, path, uncut, offset, hasher, lists }
    }

    /// Adds the next bytes.
    pub fn write(&mut self, bytes: &[u8], sink: &mut dyn Sink) -> Result {
        self.hasher.update(bytes);
        self.uncut.extend_from_slice(bytes);
        self.cut_down_to(self.cuts.largest_piece(), sink)
    }

    /// Ends the file.
    pub fn finish(mut self, is_executable: bool, sink: &mut dyn Sink) -> Result<Kind> {
        let content = match self.offset == 0 && self.uncut.len() <= self.cuts.inline {
            true => Content::Inline(Bytes::copy_from_slice(&self.uncut)),
            false => self.cut_rest(sink)?,
        };
        Ok(Kind::File(crate::File { is_executable, content }))
    }

    fn cut_rest(&mut self, sink: &mut dyn Sink) -> Result<Content> {
        self.cut_down_to(0, sink)?;
        let (hash, mut depth) = (Hash(*self.hasher.finalize().as_bytes()), 0);
        loop {
            match self.lists[depth].items[..] {
                [_] if self.lists.len() == 1 => {
                    return Ok(Content::Piece { hash, bytes: self.offset });
                }
                [list] if depth + 1 == self.lists.len() => {
                    return Ok(Content::Listed { hash, list });
                }
                [] => {}
                _ => self.close(depth, sink)?,
            }
            depth += 1;
        }
    }

    fn cut_down_to(&mut self, most: usize, sink: &mut dyn Sink) -> Result {
        let mut start = 0;
        while self.uncut.len() - start > most {
            let rest = &self.uncut[start..];
            let piece = &rest[..self.cuts.first_piece(rest)];
            let mut node = emit(sink, self.path, piece, Some(self.offset))?;
            node.totals.bytes = piece.len() as u64;
            start += piece.len();
            self.offset += node.totals.bytes;
            self.add(0, node, sink)?;
        }
        self.uncut.drain(..start);
        Ok(())
    }

    fn add(&mut self, depth: usize, node: Node, sink: &mut dyn Sink) -> Result {
        if depth == self.lists.len() {
            self.lists.push(Open::default());
        }
        let ends = self.lists[depth].push(&self.cuts, depth, &node.hash.0, node);
        if ends && depth + 1 < DEPTHS.into() { self.close(depth, sink) } else { Ok(()) }
    }

    fn close(&mut self, depth: usize, sink: &mut dyn Sink) -> Result {
        let nodes = self.lists[depth].take();
        let parts = nodes.iter().map(|it| Part { hash: it.hash, bytes: it.totals.bytes }).collect();
        let list = ChunkList { depth: depth as u8, parts }.encode();
        let mut node = emit(sink, self.path, &list, None)?;
        node.totals = nodes.iter().map(|it| it.totals).fold(node.totals, Totals::plus);
        self.add(depth + 1, node, sink)
    }
}

/// Builds one folder's pages.
pub struct FolderBuilder {
    cuts: Cuts,
    path: Vec<u8>,
    last: Vec<u8>,
    /// The lengths of the keys that `last` begins with. A folder of such a name may yet come.
    stems: Vec<usize>,
    entries: Open<Entry>,
    branches: Vec<Open<Branch>>,
}

impl FolderBuilder {
    /// For the folder at `path`.
    pub fn new(cuts: Cuts, path: &[u8]) -> Result<Self> {
        check_depth(path)?;
        let (last, stems, entries, branches) = Default::default();
        Ok(FolderBuilder { cuts, path: path.into(), last, stems, entries, branches })
    }

    /// Adds the entry with the next [key](Entry::key).
    pub fn push(&mut self, entry: Entry, sink: &mut dyn Sink) -> Result {
        entry.check()?;
        let key = entry.key();
        self.stems.retain(|&length| key.starts_with(&self.last[..length]));
        if key <= self.last || self.stems.contains(&entry.name.len()) {
            return Err(self.misplaced(&key));
        }
        self.stems.push(key.len());
        self.last = key;
        match self.entries.push(&self.cuts, 0, &self.last, entry) {
            true => self.close(0, sink),
            false => Ok(()),
        }
    }

    pub(crate) fn misplaced(&self, key: &[u8]) -> Error {
        let path = crate::join(&self.path, key);
        let path = String::from_utf8_lossy(&path);
        Error::Invalid(format!("{path:?} comes twice, or out of order; tar sorts with --sort=name"))
    }

    /// Ends the folder, and gives its top page.
    pub fn finish(mut self, sink: &mut dyn Sink) -> Result<Node> {
        if !self.entries.items.is_empty() || self.branches.is_empty() {
            self.close(0, sink)?;
        }
        let mut height = 1;
        loop {
            match &self.branches[height - 1].items[..] {
                [top] if height == self.branches.len() => return Ok(top.node),
                [] => {}
                _ => self.close(height, sink)?,
            }
            height += 1;
        }
    }

    fn close(&mut self, height: usize, sink: &mut dyn Sink) -> Result {
        let (totals, page): (Vec<_>, _) = match height.checked_sub(1) {
            None => {
                let entries = self.entries.take();
                (entries.iter().map(|it| it.kind.totals()).collect(), Page::Entries(entries))
            }
            Some(depth) => {
                let branches = self.branches[depth].take();
                let totals = branches.iter().map(|it| it.node.totals).collect();
                (totals, Page::Branches { depth: depth as u8, branches })
            }
        };
        let mut node = emit(sink, &self.path, &page.encode(), None)?;
        node.totals = totals.into_iter().fold(node.totals, Totals::plus);
        let (first, last) = page.span().unwrap_or_default();
        self.push_page(height, Branch { first, last, node }, sink)
    }

    /// Whether a page of this height would begin with the next entry.
    pub(crate) fn is_between_pages(&self, height: usize) -> bool {
        self.entries.items.is_empty()
            && self.branches.iter().take(height).all(|it| it.items.is_empty())
    }

    /// Adds a whole page, [between](Self::is_between_pages) two others.
    pub(crate) fn push_page(
        &mut self,
        height: usize,
        branch: Branch,
        sink: &mut dyn Sink,
    ) -> Result {
        self.branches.resize_with(self.branches.len().max(height + 1), Open::default);
        let last = branch.last.clone();
        match self.branches[height].push(&self.cuts, height + 1, &last, branch) {
            true => self.close(height + 1, sink),
            false => Ok(()),
        }
    }
}

/// Refuses a folder that lies too deep.
pub fn check_depth(path: &[u8]) -> Result {
    let most = crate::MAX_DEPTH;
    (crate::page::names(path).len() <= most).then_some(()).ok_or_else(|| {
        let start = String::from_utf8_lossy(&path[..most]);
        Error::Invalid(format!("folders nest more than {most} deep under {start:?}"))
    })
}
