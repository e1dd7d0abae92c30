//! Chunks as readers use them, so that one who reads often need fetch and decode each only once.

use crate::page::Page;
use crate::{Branch, Content, Datasets, Entry, Error, File, Node, Result, Store};
use alloc::{format, sync::Arc, vec::Vec};
use core::ops::Range;
use selvedge_types::file::{ChunkList, FileError, Part};
use selvedge_types::{Bytes, Hash};

/// What the allocator adds to the two fields of an entry or a branch.
const OVERHEAD: usize = 48;

/// A page, a list, or a piece that a small read has needed.
#[derive(Clone, Debug)]
pub struct Decoded {
    form: Form,
    bytes: usize,
}

#[derive(Clone, Debug)]
enum Form {
    Page(Arc<Page>),
    List(Arc<List>),
    Piece(Bytes),
}

impl Decoded {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The same in memory of its own. A piece may be a slice of a far larger buffer.
    pub fn detached(mut self) -> Decoded {
        if let Form::Piece(bytes) = &mut self.form {
            *bytes = Bytes::copy_from_slice(bytes);
        }
        self
    }
}

#[derive(Debug)]
struct List {
    list: ChunkList,
    /// Where each part ends.
    ends: Vec<u64>,
}

impl List {
    fn bytes(&self) -> u64 {
        self.ends.last().copied().unwrap_or(0)
    }
}

impl<S: Store> Datasets<S> {
    /// Reads a page, which must be what the `branch` that leads to it says, at that height. Only
    /// lookups have it remembered, since a listing seldom comes back.
    pub(crate) async fn page(
        &self,
        hash: Hash,
        branch: Option<(u16, Branch)>,
        is_lookup: bool,
    ) -> Result<Arc<Page>> {
        let broken = || Error::Broken(format!("chunk {hash} is not the page that its tree needs"));
        let page = match self.0.recalled(&hash) {
            Some(Decoded { form: Form::Page(page), .. }) => page,
            _ => {
                let chunk = self.chunk(hash).await?;
                let page = Arc::new(Page::decode(&chunk).ok_or_else(broken)?);
                if is_lookup {
                    let bytes = chunk.len() + page.len() * (size_of::<Entry>() + OVERHEAD);
                    self.0.note(hash, Decoded { form: Form::Page(page.clone()), bytes });
                }
                page
            }
        };
        let fits = branch.is_none_or(|(height, it)| page.height() == height && page.spans(&it));
        fits.then_some(page).ok_or_else(broken)
    }

    pub(crate) async fn piece(&self, hash: Hash) -> Result<Bytes> {
        if let Some(Decoded { form: Form::Piece(piece), .. }) = self.0.recalled(&hash) {
            return Ok(piece);
        }
        let piece = self.chunk(hash).await?;
        self.0.note(hash, Decoded { form: Form::Piece(piece.clone()), bytes: piece.len() });
        Ok(piece)
    }

    async fn chunk_list(&self, hash: Hash) -> Result<Arc<List>> {
        if let Some(Decoded { form: Form::List(list), .. }) = self.0.recalled(&hash) {
            return Ok(list);
        }
        let (list, mut end) = (ChunkList::decode(&self.chunk(hash).await?)?, 0);
        let ends = Vec::from_iter(list.parts.iter().map(|part| {
            end += part.bytes;
            end
        }));
        let bytes = size_of_val(&ends[..]) + size_of_val(&list.parts[..]);
        let list = Arc::new(List { list, ends });
        self.0.note(hash, Decoded { form: Form::List(list.clone()), bytes });
        Ok(list)
    }

    /// The bytes of one of a file's lists, if that has the hash `wanted` and covers the byte `at`.
    pub async fn list_of(&self, file: &File, wanted: Hash, mut at: u64) -> Result<Option<Bytes>> {
        self.check_not_banned(file).await?;
        let Content::Listed { list: Node { mut hash, .. }, .. } = file.content else {
            return Ok(None);
        };
        let mut above = u8::MAX;
        while hash != wanted {
            let List { list, ends } = &*self.chunk_list(hash).await?;
            let place = ends.partition_point(|&end| end <= at);
            let Some(part) = list.parts.get(place).filter(|_| (1..above).contains(&list.depth))
            else {
                return Ok(None);
            };
            (hash, at, above) = (part.hash, at - (ends[place] - part.bytes), list.depth);
        }
        // A tree could name any chunk as a list.
        self.chunk_list(hash).await?;
        self.chunk(hash).await.map(Some)
    }

    /// The fewest parts under the list `top` that have `range`, and where it lies in them.
    pub(crate) async fn parts_with(
        &self,
        mut top: Part,
        mut range: Range<u64>,
    ) -> Result<(ChunkList, Range<u64>)> {
        let mut expected = None;
        loop {
            let found = self.chunk_list(top.hash).await?;
            let List { list: ChunkList { depth, parts }, ends } = &*found;
            if found.bytes() != top.bytes || expected.is_some_and(|it| it != *depth) {
                return Err(FileError::Mismatch(top.hash).into());
            } else if range.is_empty() {
                return Ok((ChunkList::default(), 0..0));
            }
            let [first, last] =
                [range.start, range.end - 1].map(|at| ends.partition_point(|&end| end <= at));
            let start = ends[first] - parts[first].bytes;
            range = range.start - start..range.end - start;
            if first < last || *depth == 0 {
                return Ok((ChunkList { depth: *depth, parts: parts[first..=last].into() }, range));
            }
            (top, expected) = (parts[first], Some(depth - 1));
        }
    }
}
