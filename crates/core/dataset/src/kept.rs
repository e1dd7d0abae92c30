//! Finds the chunks that kept versions name, also through pages that the fabric has lost.

use crate::catalog::CATALOGS;
use crate::page::{self, Child};
use crate::{Catalog, Datasets, Error, Result, Store};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, string::String, vec::Vec};
use futures_util::future::join_all;
use selvedge_role::Role;
use selvedge_types::operation::Failure;
use selvedge_types::{Hash, PinId, RoleId};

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

    /// Gives `on_chunk` each chunk of each kept version, with what `pin_of` gives for its catalog.
    /// It passes over what lies under a page that is gone or lost. Any other failure is returned,
    /// once the other catalogs have been gone through.
    pub async fn walk<S: Store>(
        &self,
        datasets: &Datasets<S>,
        pin_of: impl Fn(&RoleId) -> Option<PinId>,
        mut on_chunk: impl FnMut(Hash, PinId),
    ) -> Result {
        let mut ended = Ok(());
        for catalog in 0..CATALOGS {
            if let Some(pin) = RoleId::new(Catalog::KIND, catalog).ok().and_then(|it| pin_of(&it)) {
                ended = ended.and(self.walk_one(datasets, catalog, |it| on_chunk(it, pin)).await);
            }
        }
        ended
    }

    async fn walk_one<S: Store>(
        &self,
        datasets: &Datasets<S>,
        catalog: u64,
        mut on_chunk: impl FnMut(Hash),
    ) -> Result {
        for dataset in datasets.list_one(catalog, String::new(), usize::MAX).await? {
            let versions = datasets.versions(&dataset.name).await?;
            let mut named = Vec::from_iter(versions.iter().map(|it| Child::from(&it.root)));
            let (mut opened, mut unread) = (BTreeSet::new(), Vec::new());
            while !named.is_empty() || !unread.is_empty() {
                while let Some(Child { hash, leaf_bytes, .. }) = named.pop() {
                    on_chunk(hash);
                    match self.0.get(&hash) {
                        _ if leaf_bytes.is_some() || !opened.insert(hash) => {}
                        Some(children) => named.extend_from_slice(children),
                        None => unread.push(hash),
                    }
                }
                named.extend(read_some(&datasets.0, &mut unread).await?);
            }
        }
        Ok(())
    }
}

/// What the last few of the `unread` pages name. One that is gone or lost names nothing.
pub(crate) async fn read_some(store: &impl Store, unread: &mut Vec<Hash>) -> Result<Vec<Child>> {
    let (batch, mut named) = (unread.split_off(unread.len().saturating_sub(AT_ONCE)), Vec::new());
    for read in join_all(batch.into_iter().map(|hash| store.get(hash))).await {
        match read {
            Err(Error::Fabric(
                Failure::Gone(_) | Failure::Refused { retry_after: Failure::OPERATOR_WAIT, .. },
            )) => {}
            read => named.extend(read?.and_then(|it| page::children(&it)).unwrap_or_default()),
        }
    }
    Ok(named)
}
