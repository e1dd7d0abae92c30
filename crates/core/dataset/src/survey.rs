//! Finds what a new tree shares with a stored one, reading only the pages in which they differ.
//!
//! The stored tree only says what is worth asking about. A chunk is left out on its holders' word.

use crate::page::{self, Child, Page};
use crate::{Chunk, Entry, Error, Result, Sink, Store};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, vec, vec::Vec};
use futures_util::future::join_all;
use futures_util::{TryStreamExt, stream};
use selvedge_types::file::overlap;
use selvedge_types::operation::Failure;
use selvedge_types::{Hash, PinId};

/// How many pages are read at once.
const AT_ONCE: usize = 32;

/// How many chunks are asked about at once.
const ASKED: usize = 512;

/// The shape of a tree, without its bytes.
#[derive(Default)]
pub struct Survey {
    /// What each page and list names, and whether the stored tree is found to have it too.
    pages: BTreeMap<Hash, (Box<[Child]>, bool)>,
    /// The [bans](crate::File::ban) of the files in each page.
    bans: BTreeMap<Hash, Box<[Hash]>>,
    /// Folders and files of several chunks, by the hash of their paths.
    built: Vec<(Hash, Entry)>,
}

impl Sink for Survey {
    fn chunk(&mut self, chunk: Chunk) -> Result {
        if chunk.offset.is_none() {
            let children = page::children(chunk.bytes).expect("what was just built can be read");
            self.pages.insert(chunk.hash, (children.into(), false));
            if let Some(page) = Page::decode(chunk.bytes) {
                self.bans.insert(chunk.hash, page.files().map(|(_, file)| file.ban()).collect());
            }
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

    /// Has the holders put under `pin` what it shares with the stored tree whose root is `base`.
    pub(crate) async fn against(
        mut self,
        store: &impl Store,
        base: Hash,
        pin: PinId,
    ) -> Result<Known> {
        let shared = self.shared(store, base).await?;
        let (count, mut chunks) = (shared.len(), Vec::new());
        let asks = shared.into_iter().map(|hash| Ok(self.confirm(store, pin, hash)));
        let mut answers = overlap(stream::iter(asks), ASKED);
        while let Some(confirmed) = answers.try_next().await? {
            chunks.extend(confirmed);
        }
        drop(answers);
        chunks.sort_unstable();
        // A file may have the very bytes of a page, so only a page that was opened vouches for more.
        let is_opened = |child: Child| self.pages.get(&child.hash).is_some_and(|it| it.1);
        let is_whole = chunks.len() == count;
        self.built.retain(|(_, entry)| is_whole && entry.kind.child().is_some_and(is_opened));
        self.built.sort_unstable_by_key(|(path, _)| *path);
        Ok(Known { chunks, built: self.built })
    }

    /// Gives `hash` if it may be left out. What is gone is met again, where its path is known.
    async fn confirm(&self, store: &impl Store, pin: PinId, hash: Hash) -> Result<Option<Hash>> {
        for &ban in self.bans.get(&hash).map_or(&[][..], |bans| bans) {
            if store.is_banned(ban).await? {
                return Ok(None);
            }
        }
        match store.keep(pin, hash).await {
            Err(error) if error.is_takedown() => Ok(None),
            kept => Ok(kept?.then_some(hash)),
        }
    }

    /// Its chunks that the tree under `base` names too, in order.
    async fn shared(&mut self, store: &impl Store, base: Hash) -> Result<Vec<Hash>> {
        let (mut chunks, mut asked) = (Vec::new(), BTreeSet::new());
        let (mut named, mut unread) = (vec![Child { hash: base, is_piece: false }], Vec::new());
        while !named.is_empty() || !unread.is_empty() {
            while let Some(Child { hash, is_piece }) = named.pop() {
                if is_piece {
                    chunks.push(hash);
                } else if let Some((children, is_opened)) = self.pages.get_mut(&hash) {
                    chunks.push(hash);
                    if !core::mem::replace(is_opened, true) {
                        named.extend_from_slice(children);
                    }
                } else if asked.insert(hash) {
                    unread.push(hash);
                }
            }
            let batch = unread.split_off(unread.len().saturating_sub(AT_ONCE));
            for read in join_all(batch.into_iter().map(|hash| store.get(hash))).await {
                match read {
                    // Whatever a page that is gone or lost had named is stored again.
                    Err(Error::Fabric(
                        Failure::Gone(_)
                        | Failure::Refused { retry_after: Failure::OPERATOR_WAIT, .. },
                    )) => {}
                    read => {
                        named.extend(read?.and_then(|it| page::children(&it)).unwrap_or_default())
                    }
                }
            }
        }
        chunks.sort_unstable();
        let own = self
            .pages
            .iter()
            .flat_map(|(&page, (children, _))| children.iter().map(|it| it.hash).chain([page]));
        let mut shared = Vec::from_iter(own.filter(|hash| chunks.binary_search(hash).is_ok()));
        shared.sort_unstable();
        shared.dedup();
        Ok(shared)
    }
}

/// What a publisher need not store, since its holders have just put it under the draft's pin.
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
