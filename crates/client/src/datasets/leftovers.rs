//! Decides what of a copy may go: what the fetched version lacks, or has otherwise.

use super::copy::{Copy, Item, Origin, content_of};
use super::folder::{is_taken_out, is_unfinished, name_in, split};
use super::swaps::{Fate, twice};
use super::{notes, off_thread};
use crate::Client;
use anyhow::{Context, Result};
use selvedge_dataset::{Address, Datasets, Entry, Kind, Version, join};
use selvedge_types::Hash;
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use tokio::sync::OnceCell;

/// How many of the nearest versions are searched for a file of the copy.
const SEARCHED: usize = 16;

/// Which of the files that a version lacks are removed from the folder that it is fetched into.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Leftovers {
    /// Those that another kept version has at the same path, so that nothing is lost. A file is
    /// replaced only if it is from a fetch, or a kept version has it.
    #[default]
    RemovePublished,
    /// All of them. Edits from before the fetch are replaced too, and so are files whose writers
    /// can't be seen.
    RemoveAll,
}

pub struct Sweeper<'a> {
    datasets: Datasets<Client>,
    copy: Arc<Copy>,
    address: &'a Address,
    /// Whether `address` is that of one file.
    is_alone: bool,
    fetched: u64,
    pub rule: Leftovers,
    others: OnceCell<Vec<Version>>,
}

impl<'a> Sweeper<'a> {
    pub fn new(
        client: &Client,
        copy: Arc<Copy>,
        address: &'a Address,
        is_alone: bool,
        fetched: u64,
        rule: Leftovers,
    ) -> Self {
        Sweeper {
            datasets: client.datasets(),
            copy,
            address,
            is_alone,
            fetched,
            rule,
            others: OnceCell::new(),
        }
    }

    /// What is to become of whatever is at `path` if `new` replaces it, or `None` if it must stay.
    pub async fn fate(&self, path: &[u8], new: &Kind) -> Result<Option<Fate>> {
        let is_at_stake = |it: &&Item| it.origin != Origin::Fetch && it.content != content_of(new);
        let Some(item) = self.copy.item(path).filter(is_at_stake) else {
            return Ok(Some(Fate::Removed));
        };
        let (others, above) = (self.others().await?, &self.address.path);
        let inner = if self.is_alone { above.clone() } else { join(above, path) };
        for version in others {
            let found = self.datasets.find(version, &inner).await?;
            if found.is_some_and(|it| content_of(&it.kind) == item.content) {
                return Ok(Some(Fate::Removed));
            }
        }
        let newest = others.iter().map(|it| it.number).fold(self.fetched, u64::max);
        let has_searched_all = newest == others.len() as u64 + 1;
        Ok((item.origin == Origin::Unknown && !has_searched_all).then_some(Fate::Shelved))
    }

    /// Removes a file that is taken down, be it as it was found or as it was `fetched`.
    pub async fn remove_banned(&self, path: Vec<u8>, fetched: &Kind) -> Result<()> {
        let fetched = Some(content_of(fetched));
        self.on_disk(path, move |copy, path| remove_file(copy, path, fetched, false).map(drop))
            .await
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        path: Vec<u8>,
        remove: impl FnOnce(&Copy, &[u8]) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (copy, place) = (self.copy.clone(), self.copy.locate(name_in(&path)));
        let removed = off_thread(move || remove(&copy, &path)).await;
        removed.with_context(|| format!("can't remove {}", place.display()))
    }

    /// Removes what it may of `keys` in a folder, and gives the rest.
    pub async fn sweep(
        &self,
        folder: &[u8],
        mut keys: BTreeSet<Vec<u8>>,
    ) -> Result<BTreeSet<Vec<u8>>> {
        if folder.is_empty() && self.copy.notes.may_list() {
            keys.remove(notes::LIST);
        }
        let is_exact = self.rule == Leftovers::RemoveAll;
        for key in keys.clone().into_iter().filter(|key| is_exact || is_own(key)) {
            let remove = |copy: &Copy, path: &[u8]| remove_all(copy, path, false);
            if self.on_disk(join(folder, &key), remove).await? {
                keys.remove(&key);
            }
        }
        if is_exact {
            return Ok(keys);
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
            return Ok(self.is_published(&path, &published) && self.remove(vec![path]).await);
        };
        let (mut walk, mut doomed) = (self.datasets.walk(node), vec![Entry::key_of(&path, true)]);
        while let Some((inner, entry)) = walk.next().await? {
            let (path, is_folder) = (join(&path, &inner), matches!(entry.kind, Kind::Folder(_)));
            if is_folder || self.is_published(&path, &entry.kind) {
                doomed.push(Entry::key_of(&path, is_folder));
            }
        }
        Ok(self.remove(doomed).await)
    }

    /// The mode does not count, since on FAT every file is executable.
    fn is_published(&self, path: &[u8], published: &Kind) -> bool {
        self.copy.item(path).is_some_and(|it| it.content == content_of(published))
    }

    /// Goes from the last, and says whether the first went. A folder that has more stays.
    async fn remove(&self, doomed: Vec<Vec<u8>>) -> bool {
        let (copy, is_urgent) = (self.copy.clone(), doomed.len() > 1);
        let remove = move |path: Vec<u8>| remove_judged(&copy, &path, is_urgent).unwrap_or(false);
        off_thread(move || doomed.into_iter().rev().fold(false, |_, path| remove(path))).await
    }
}

/// Whether a fetch has made the name.
fn is_own(key: &[u8]) -> bool {
    is_unfinished(key) || is_taken_out(key)
}

/// Here and below, a folder's path ends with a `/`.
fn remove_judged(copy: &Copy, path: &[u8], is_urgent: bool) -> io::Result<bool> {
    let (above, name) = split(name_in(path));
    let folder = copy.root.at(above)?;
    if !path.ends_with(b"/") {
        return copy.remove(&folder, path, None, is_urgent);
    }
    for key in folder.at(name)?.keys()?.iter().filter(|key| is_own(key)) {
        remove_all(copy, &[path, key].concat(), true)?;
    }
    folder.remove(&Entry::key_of(name, true)).map(|()| true)
}

/// Removes all at and under `path` but what was changed since it was found, which is reported.
/// Says whether nothing is left.
fn remove_all(copy: &Copy, path: &[u8], is_urgent: bool) -> io::Result<bool> {
    let (above, name) = split(name_in(path));
    let (folder, key) = (copy.root.at(above)?, &path[name_in(path).len() - name.len()..]);
    let removed = match path.ends_with(b"/") {
        _ if is_taken_out(name) => copy.recover(above, name, is_urgent),
        _ if is_unfinished(key) => folder.remove(key),
        false => return remove_file(copy, path, None, is_urgent),
        // It could not be read, so nothing is known of what it had.
        true if copy.unchanged(name_in(path), &folder.stat(name)?).is_some() => {
            folder.remove_all(key)
        }
        true => {
            let mut is_empty = true;
            for inner in folder.at(name)?.keys()? {
                is_empty &= remove_all(copy, &[path, &inner].concat(), true)?;
            }
            if !is_empty {
                return Ok(false);
            }
            twice(|| folder.remove(key))
        }
    };
    removed
        .map(|()| true)
        .or_else(|it| (it.kind() == ErrorKind::NotFound).then_some(true).ok_or(it))
}

fn remove_file(
    copy: &Copy,
    path: &[u8],
    fetched: Option<Hash>,
    is_urgent: bool,
) -> io::Result<bool> {
    let is_gone = copy.remove(&copy.root.at(split(path).0)?, path, fetched, is_urgent)?;
    if !is_gone {
        copy.spare(path.into());
    }
    Ok(is_gone)
}
