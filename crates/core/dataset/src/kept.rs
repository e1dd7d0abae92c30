//! Finds the chunks that kept versions name, also through pages that the fabric has lost.

use crate::page::{self, Child};
use crate::{Catalog, Datasets, Store};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, vec::Vec};
use futures_util::future::join_all;
use selvedge_types::{Hash, RoleId};

/// How many pages are read at once.
const AT_ONCE: usize = 32;

/// What some pages and lists name, which therefore need not be read from the fabric.
#[derive(Default)]
pub struct Pages(BTreeMap<Hash, Box<[Child]>>);

impl Pages {
    /// Notes a chunk, if it is a page or a list.
    pub fn add(&mut self, hash: Hash, chunk: &[u8]) {
        self.0.extend(page::children(chunk).map(|children| (hash, children.into())));
    }

    /// Gives `on_chunk` each chunk of each kept version, with its catalog. It passes over catalogs
    /// that don't answer, and what lies under a page that can't be read.
    pub async fn walk<S: Store>(
        &self,
        datasets: &Datasets<S>,
        mut on_chunk: impl FnMut(&RoleId, Hash),
    ) {
        for dataset in datasets.list_present(|_| true).await.unwrap_or_default().0 {
            let question = Catalog::of(&dataset.name).is_freeing().into_invocation();
            let catalog = question.expect("it has no arguments").role;
            let versions = datasets.versions(&dataset.name).await.unwrap_or_default();
            let mut named = Vec::from_iter(versions.iter().map(|it| Child::from(&it.root)));
            let (mut opened, mut unread) = (BTreeSet::new(), Vec::new());
            while !named.is_empty() || !unread.is_empty() {
                while let Some(Child { hash, leaf_bytes, .. }) = named.pop() {
                    on_chunk(&catalog, hash);
                    match self.0.get(&hash) {
                        _ if leaf_bytes.is_some() || !opened.insert(hash) => {}
                        Some(children) => named.extend_from_slice(children),
                        None => unread.push(hash),
                    }
                }
                let batch = unread.split_off(unread.len().saturating_sub(AT_ONCE));
                let pages = join_all(batch.into_iter().map(|hash| datasets.0.get(hash))).await;
                let pages = pages.into_iter().flatten().flatten();
                named.extend(pages.filter_map(|it| page::children(&it)).flatten());
            }
        }
    }
}
