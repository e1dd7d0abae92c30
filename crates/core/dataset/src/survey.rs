//! Finds what a new tree shares with a stored one, reading only the pages in which they differ.

use crate::page::{self, Child};
use crate::{Chunk, Entry, Error, Result, Sink, Store};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, vec, vec::Vec};
use futures_util::future::join_all;
use selvedge_types::Hash;
use selvedge_types::operation::Failure;

/// How many pages are read at once.
const AT_ONCE: usize = 32;

/// The shape of a tree, without its bytes.
#[derive(Default)]
pub struct Survey {
    /// What each page and list names, until the stored tree is found to have it too.
    pages: BTreeMap<Hash, Option<Box<[Child]>>>,
    /// Folders and files of several chunks, by the hash of their paths.
    built: Vec<(Hash, Entry)>,
}

impl Sink for Survey {
    fn chunk(&mut self, chunk: Chunk) -> Result {
        if chunk.offset.is_none() {
            let children = page::children(chunk.bytes).expect("what was just built can be read");
            self.pages.insert(chunk.hash, Some(children.into()));
        }
        Ok(())
    }
}

impl Survey {
    /// Notes what was built at `path`, so that the source need not read it again.
    pub fn note(&mut self, path: &[u8], entry: &Entry) {
        let totals = entry.kind.totals();
        // What is smaller is read again, which bounds the memory for a million tiny folders.
        if totals.chunks.max(totals.files) >= 8 {
            self.built.push((Hash::of(path), entry.clone()));
        }
    }

    /// Compares it with the stored tree whose root is `base`.
    pub(crate) async fn against(mut self, store: &impl Store, base: Hash) -> Result<Known> {
        let (mut chunks, mut asked) = (Vec::new(), BTreeSet::new());
        let (mut named, mut unread) = (vec![Child { hash: base, is_piece: false }], Vec::new());
        while !named.is_empty() || !unread.is_empty() {
            while let Some(Child { hash, is_piece }) = named.pop() {
                if is_piece {
                    chunks.push(hash);
                } else if let Some(children) = self.pages.get_mut(&hash) {
                    chunks.push(hash);
                    named.extend(children.take().unwrap_or_default());
                } else if asked.insert(hash) {
                    unread.push(hash);
                }
            }
            let batch = unread.split_off(unread.len().saturating_sub(AT_ONCE));
            for read in join_all(batch.into_iter().map(|hash| store.get(hash))).await {
                // Whatever a page that is gone had named is stored again.
                if !matches!(read, Err(Error::Fabric(Failure::Gone(_)))) {
                    named.extend(read?.and_then(|it| page::children(&it)).unwrap_or_default());
                }
            }
        }
        chunks.sort_unstable();
        // A file may have the very bytes of a page, so only a page that was opened vouches for more.
        let is_opened = |child: Child| self.pages.get(&child.hash).is_some_and(Option::is_none);
        self.built.retain(|(_, entry)| entry.kind.child().is_some_and(is_opened));
        self.built.sort_unstable_by_key(|(path, _)| *path);
        Ok(Known { chunks, built: self.built })
    }
}

/// What a publisher need not store, since the version that it builds on has it.
#[derive(Default)]
pub struct Known {
    chunks: Vec<Hash>,
    built: Vec<(Hash, Entry)>,
}

impl Known {
    /// Whether a chunk may be left out.
    pub fn has(&self, hash: &Hash) -> bool {
        self.chunks.binary_search(hash).is_ok()
    }

    /// What the survey found at `path`, if all of that may be left out.
    pub fn recall(&self, path: &[u8]) -> Option<Entry> {
        let at = self.built.binary_search_by_key(&Hash::of(path), |(path, _)| *path).ok()?;
        Some(self.built[at].1.clone())
    }
}
