//! Finds which of a new tree's chunks its base has, reading only the base's pages where they differ.
//!
//! A tree comes from its leaves up, and a page shows that all under it is unchanged only once it has
//! come. So chunks are held back in batches. For each, the base is opened as far as the tree has come.

use crate::page::{self, Page};
use crate::publish::Unsent;
use crate::{Built, Entry, Result, Store, join};
use alloc::{collections::BTreeSet, vec, vec::Vec};
use futures_util::future::join_all;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use selvedge_types::Hash;

/// How many pages are read at once.
const AT_ONCE: usize = 32;

/// It opens nothing more once the base has named so many chunks.
const MOST_NAMED: usize = 1 << 20;

/// A page or a list of the base.
struct Unopened {
    hash: Hash,
    /// Its folder, and the lowest path that can lie under it.
    folder: Vec<u8>,
    start: Vec<u8>,
}

struct Sieve<S> {
    store: S,
    unopened: Vec<Unopened>,
    /// With whether each is a piece.
    named: BTreeSet<(Hash, bool)>,
}

/// Marks the chunks of `built` that the tree under `base` has. It holds back about `most` bytes.
pub(crate) fn sift<S: Store>(
    store: S,
    base: Option<Hash>,
    built: impl Stream<Item = Result<Built>> + Unpin,
    most: usize,
) -> impl Stream<Item = Result<Built>> {
    let Some(hash) = base else { return built.left_stream() };
    let unopened = vec![Unopened { hash, folder: Vec::new(), start: Vec::new() }];
    let sieve = Sieve { store, unopened, named: [(hash, false)].into() };
    let batches =
        stream::try_unfold((sieve, built.fuse()), move |(mut sieve, mut built)| async move {
            let (mut held, mut bytes) = (Vec::new(), 0);
            while bytes <= most
                && let Some(next) = built.try_next().await?
            {
                bytes += if let Built::Chunk(it) = &next { it.bytes.len() + OVERHEAD } else { 0 };
                held.push(next);
            }
            sieve.mark(&mut held).await;
            Result::<_>::Ok(
                (!held.is_empty())
                    .then(|| (stream::iter(held).map(Result::<_>::Ok), (sieve, built))),
            )
        });
    batches.try_flatten().right_stream()
}

/// About what a chunk takes in memory, beyond its bytes.
const OVERHEAD: usize = 256;

/// The highest path that `chunk` is part of.
fn reach_of(chunk: &Unsent) -> Vec<u8> {
    let page = (!chunk.is_piece).then(|| Page::decode(&chunk.bytes)).flatten();
    page.and_then(|it| it.span()).map_or_else(|| chunk.path.clone(), |it| join(&chunk.path, &it.1))
}

impl<S: Store> Sieve<S> {
    async fn mark(&mut self, held: &mut [Built]) {
        let has_ended = matches!(held.last(), Some(Built::Root(_)));
        let mut held = Vec::from_iter(held.iter_mut().filter_map(|it| match it {
            Built::Chunk(chunk) => Some(chunk),
            Built::Root(_) => None,
        }));
        let Some(reach) = held.last().map(|it| reach_of(it)) else { return };
        let pages = BTreeSet::from_iter(held.iter().filter(|it| !it.is_piece).map(|it| it.hash));
        while self.named.len() < MOST_NAMED {
            self.unopened.retain(|it| !pages.contains(&it.hash));
            let due = self.unopened.extract_if(.., |it| has_ended || it.start <= reach);
            let due = Vec::from_iter(due.take(AT_ONCE));
            if due.is_empty() {
                break;
            }
            let read = join_all(due.iter().map(|it| self.store.get(it.hash))).await;
            // What lies under a page that can't be read is asked about.
            for (page, bytes) in due.into_iter().zip(read) {
                bytes.into_iter().flatten().for_each(|bytes| self.open(&page, &bytes));
            }
        }
        let mut inner = BTreeSet::new();
        for chunk in held.iter_mut().rev() {
            let key = (chunk.hash, chunk.is_piece);
            chunk.is_in_base = self.named.contains(&key) || inner.contains(&key);
            if chunk.is_in_base && !chunk.is_piece {
                let children = page::children(&chunk.bytes).unwrap_or_default();
                inner.extend(children.iter().map(|it| (it.hash, it.is_piece)));
            }
        }
    }

    fn open(&mut self, Unopened { folder, start, .. }: &Unopened, bytes: &[u8]) {
        let mut add = |child: page::Child, folder: Vec<u8>, start: Vec<u8>| {
            if self.named.insert((child.hash, child.is_piece)) && child.leaf_bytes.is_none() {
                self.unopened.push(Unopened { hash: child.hash, folder, start });
            }
        };
        match Page::decode(bytes) {
            Some(Page::Entries(entries)) => {
                for entry @ Entry { name, kind, .. } in &entries {
                    let Some(child) = kind.child() else { continue };
                    add(child, join(folder, name), join(folder, &entry.key()));
                }
            }
            Some(Page::Branches { branches, .. }) => {
                for it in &branches {
                    add((&it.node).into(), folder.clone(), join(folder, &it.first));
                }
            }
            None => {
                for child in page::children(bytes).unwrap_or_default() {
                    add(child, Vec::new(), start.clone());
                }
            }
        }
    }
}
