//! Finds the files that a hole costs.

use crate::kept::read_some;
use crate::page::Child;
use crate::{Datasets, Kind, Node, Result, Store, join};
use alloc::{collections::BTreeSet, vec, vec::Vec};
use selvedge_types::Hash;

impl<S: Store> Datasets<S> {
    /// The paths of the files under `root` that have one of these `chunks`, and of the folders that
    /// can't be listed for one. It reads every page and list of the tree.
    pub async fn paths_with(&self, root: Node, chunks: &[Hash]) -> Result<Vec<Vec<u8>>> {
        let chunks = BTreeSet::from_iter(chunks);
        let (mut found, mut folders) = (Vec::new(), vec![(Vec::new(), root)]);
        while let Some((path, node)) = folders.pop() {
            let mut entries = self.entries(node);
            loop {
                let entry = match entries.next().await {
                    Ok(Some(entry)) => entry,
                    Ok(None) => break,
                    Err(error) if error.is_hole() || error.is_takedown() => break found.push(path),
                    Err(error) => return Err(error),
                };
                match (&entry.kind, entry.kind.child()) {
                    (&Kind::Folder(inner), _) => folders.push((join(&path, &entry.name), inner)),
                    (_, Some(top)) if self.has_any(top, &chunks).await? => {
                        found.push(join(&path, &entry.name));
                    }
                    _ => {}
                }
            }
        }
        Ok(found)
    }

    async fn has_any(&self, top: Child, chunks: &BTreeSet<&Hash>) -> Result<bool> {
        let (mut named, mut unread) = (vec![top], Vec::new());
        while !named.iter().any(|it| chunks.contains(&it.hash)) {
            unread.extend(named.iter().filter(|it| it.leaf_bytes.is_none()).map(|it| it.hash));
            if unread.is_empty() {
                return Ok(false);
            }
            named = read_some(&self.0, &mut unread).await?;
        }
        Ok(true)
    }
}
