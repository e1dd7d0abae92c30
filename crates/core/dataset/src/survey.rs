//! Counts what a new tree adds to a stored one, reading only the pages in which they differ.

use crate::kept::read_some;
use crate::page::{self, Child};
use crate::{Result, Store};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, vec, vec::Vec};
use selvedge_types::Hash;

/// The chunks of a new tree that the fabric had already, without their bytes.
#[derive(Default)]
pub(crate) struct Survey {
    /// What each page and list names.
    pages: BTreeMap<Hash, Box<[Child]>>,
    sizes: Vec<(Hash, u32)>,
}

impl Survey {
    pub fn add(&mut self, hash: Hash, bytes: &[u8], is_piece: bool) {
        self.sizes.push((hash, bytes.len() as u32));
        if !is_piece {
            self.pages.insert(hash, page::children(bytes).unwrap_or_default().into());
        }
    }

    /// The size of those that the tree under `base` lacks.
    pub async fn beyond(self, store: &impl Store, base: Hash) -> Result<u64> {
        let Survey { pages, mut sizes } = self;
        sizes.sort_unstable();
        sizes.dedup();
        let (mut left, mut opened) =
            (sizes.iter().map(|it| u64::from(it.1)).sum(), BTreeSet::new());
        let (mut named, mut unread) =
            (vec![Child { hash: base, is_piece: false, leaf_bytes: None }], Vec::new());
        loop {
            while let Some(Child { hash, is_piece, .. }) = named.pop() {
                if let Ok(at) = sizes.binary_search_by_key(&hash, |it| it.0) {
                    left -= u64::from(core::mem::take(&mut sizes[at].1));
                }
                match pages.get(&hash) {
                    _ if is_piece || !opened.insert(hash) => {}
                    Some(children) => named.extend_from_slice(children),
                    None => unread.push(hash),
                }
            }
            if left == 0 || unread.is_empty() {
                return Ok(left);
            }
            // Whatever a page that is gone or lost had named counts as new.
            named = read_some(store, &mut unread).await?;
        }
    }
}
