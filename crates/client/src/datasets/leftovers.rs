//! Removes from a copy what the fetched version lacks.

use super::copy::Copy;
use super::folder::{is_unfinished, name_in, split};
use super::off_thread;
use crate::Client;
use anyhow::{Context, Result};
use selvedge_dataset::{Address, Datasets, Entry, Kind, Version, join};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::sync::OnceCell;

/// How many of the nearest versions are searched for a leftover.
const SEARCHED: usize = 16;

/// Which of the files that a version lacks are removed from the folder that it is fetched into.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Leftovers {
    /// Those that another kept version has at the same path, so that nothing is lost.
    #[default]
    RemovePublished,
    /// All of them.
    RemoveAll,
}

pub struct Sweeper<'a> {
    datasets: Datasets<Client>,
    copy: Arc<Copy>,
    address: &'a Address,
    fetched: u64,
    pub rule: Leftovers,
    others: OnceCell<Vec<Version>>,
}

impl<'a> Sweeper<'a> {
    pub fn new(
        client: &Client,
        copy: Arc<Copy>,
        address: &'a Address,
        fetched: u64,
        rule: Leftovers,
    ) -> Self {
        Sweeper {
            datasets: client.datasets(),
            copy,
            address,
            fetched,
            rule,
            others: OnceCell::new(),
        }
    }

    /// Removes what it may of `keys` in a folder, and gives the rest.
    pub async fn sweep(
        &self,
        folder: &[u8],
        mut keys: BTreeSet<Vec<u8>>,
    ) -> Result<BTreeSet<Vec<u8>>> {
        let is_doomed = |key: &Vec<u8>| self.rule == Leftovers::RemoveAll || is_unfinished(key);
        for key in Vec::from_iter(keys.extract_if(.., is_doomed)) {
            let path = self.copy.locate(&join(folder, name_in(&key)));
            let (copy, folder, is_folder) =
                (self.copy.clone(), folder.to_vec(), key.ends_with(b"/"));
            let removed = off_thread(move || copy.root.at(&folder)?.remove_all(&key)).await;
            match removed {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound && !is_folder => {}
                removed => removed.with_context(|| format!("can't remove {}", path.display()))?,
            }
        }
        let others = if keys.is_empty() { &[][..] } else { self.others().await? };
        for version in others {
            let found = self.datasets.find(version, &join(&self.address.path, folder)).await?;
            let Some(Kind::Folder(node)) = found.map(|entry| entry.kind) else { continue };
            let (mut listing, mut next) = (self.datasets.entries(node), None::<Entry>);
            for key in keys.clone() {
                if next.as_ref().is_none_or(|entry| entry.key() < key) {
                    listing.seek(&key);
                    next = listing.next().await?;
                }
                if let Some(entry) = next.take_if(|entry| entry.key() == key)
                    && self.remove_published(join(folder, &entry.name), entry.kind).await?
                {
                    keys.remove(&key);
                }
            }
            if keys.is_empty() {
                break;
            }
        }
        Ok(keys)
    }

    async fn others(&self) -> Result<&Vec<Version>> {
        let nearest = async {
            let mut others = self.datasets.versions(&self.address.name).await?;
            others.retain(|it| it.number != self.fetched);
            others.sort_by_key(|it| it.number.abs_diff(self.fetched));
            others.truncate(SEARCHED);
            Ok(others)
        };
        self.others.get_or_try_init(|| nearest).await
    }

    /// Removes all at and under `path` that is as `published` has it. Says whether nothing is left.
    async fn remove_published(&self, path: Vec<u8>, published: Kind) -> Result<bool> {
        let Kind::Folder(node) = published else {
            return Ok(self.copy.has(&path, &published) && self.remove(vec![path]).await);
        };
        let (mut walk, mut doomed) = (self.datasets.walk(node), vec![Entry::key_of(&path, true)]);
        while let Some((inner, entry)) = walk.next().await? {
            let (path, is_folder) = (join(&path, &inner), matches!(entry.kind, Kind::Folder(_)));
            if is_folder || self.copy.has(&path, &entry.kind) {
                doomed.push(Entry::key_of(&path, is_folder));
            }
        }
        Ok(self.remove(doomed).await)
    }

    /// Goes from the last, and says whether the first went. A folder that has more stays.
    async fn remove(&self, doomed: Vec<Vec<u8>>) -> bool {
        let copy = self.copy.clone();
        let remove = move |path: Vec<u8>| remove_judged(&copy, &path).unwrap_or(false);
        off_thread(move || doomed.into_iter().rev().fold(false, |_, path| remove(path))).await
    }
}

/// A folder's path ends with a `/`.
fn remove_judged(copy: &Copy, path: &[u8]) -> std::io::Result<bool> {
    let (above, name) = split(name_in(path));
    let folder = copy.root.at(above)?;
    if !path.ends_with(b"/") {
        return copy.change_if_as_found(&folder, path, || folder.remove(name));
    }
    let inner = folder.at(name)?;
    inner.keys()?.iter().filter(|key| is_unfinished(key)).try_for_each(|key| inner.remove(key))?;
    folder.remove(&Entry::key_of(name, true)).map(|()| true)
}
