//! How a new tree differs from a stored one. It reads only the pages in which they differ.

use crate::{Datasets, Entry, Kind, Listing, Node, Result, Store};
use alloc::vec::Vec;
use futures_util::future::try_join_all;

/// How many folders are compared at once.
const AT_ONCE: usize = 16;

/// What a comparison has found.
#[derive(Clone, Copy)]
pub(crate) struct Difference {
    /// The earliest time of a file that the old tree does not have just so.
    pub oldest: i64,
    /// The latest.
    pub newest: i64,
    /// Whether nothing but times differs.
    pub is_only_times: bool,
}

impl Difference {
    const NONE: Difference = Difference { oldest: i64::MAX, newest: i64::MIN, is_only_times: true };
}

/// A folder, and the one that the old tree has at its path.
type Pair = (Node, Option<Node>);

async fn next_of<S: Store>(listing: &mut Option<Listing<S>>) -> Result<Option<Entry>> {
    match listing {
        Some(listing) => listing.next().await,
        None => Ok(None),
    }
}

impl<S: Store> Datasets<S> {
    /// Unless it `needs_oldest`, it stops at the first real change.
    pub(crate) async fn compare(
        &self,
        new: Node,
        old: Node,
        needs_oldest: bool,
    ) -> Result<Difference> {
        let (mut all, mut pairs) = (Difference::NONE, Vec::from([(new, Some(old))]));
        pairs.retain(|_| new.hash != old.hash);
        while !pairs.is_empty() && (needs_oldest || all.is_only_times) {
            let batch = pairs.split_off(pairs.len().saturating_sub(AT_ONCE));
            let folders = batch.into_iter().map(|it| self.compare_folder(it));
            for (found, inner) in try_join_all(folders).await? {
                all.oldest = all.oldest.min(found.oldest);
                all.newest = all.newest.max(found.newest);
                all.is_only_times &= found.is_only_times;
                pairs.extend(inner);
            }
        }
        Ok(all)
    }

    /// Compares one folder's own entries, and gives the folders in it that differ.
    async fn compare_folder(&self, (new, old): Pair) -> Result<(Difference, Vec<Pair>)> {
        let (mut entries, mut former) = (self.entries(new), old.map(|it| self.entries(it)));
        let (mut found, mut inner) = (Difference::NONE, Vec::new());
        if let Some(former) = &mut former {
            former.leave_out_shared(&mut entries).await?;
        }
        let mut next = next_of(&mut former).await?;
        while let Some(entry) = entries.next().await? {
            let (key, mut before) = (entry.key(), None);
            while let Some(passed) = next.take_if(|it| it.key() <= key) {
                before = Some(passed).filter(|it| it.key() == key);
                found.is_only_times &= before.is_some();
                next = next_of(&mut former).await?;
            }
            match (&entry.kind, before.as_ref().map(|it| &it.kind)) {
                (Kind::Folder(new), Some(Kind::Folder(old))) => {
                    inner.extend((new != old).then_some((*new, Some(*old))));
                    continue;
                }
                (Kind::Folder(new), _) => inner.push((*new, None)),
                (Kind::File(_), _) if before.as_ref() != Some(&entry) => {
                    found.oldest = found.oldest.min(entry.modified.seconds);
                    found.newest = found.newest.max(entry.modified.seconds);
                }
                _ => {}
            }
            found.is_only_times &= before.is_some_and(|it| it.kind == entry.kind);
        }
        found.is_only_times &= next.is_none();
        Ok((found, inner))
    }
}
