//! Lays one tree over another, and takes paths out. It reads and writes only the pages on the way
//! to what changes, and cuts them as a publication of the whole result would.

use crate::page::{Page, names};
use crate::{Branch, Chunk, Cuts, Datasets, Entry, Error, FolderBuilder, Kind, Node};
use crate::{Result, Sink, Store, join};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{boxed::Box, format, string::String, sync::Arc, vec::Vec};
use core::sync::atomic::{AtomicU64, Ordering::Relaxed};
use futures_util::future::try_join_all;
use selvedge_types::{Bytes, Hash, PinId};

/// How many names of a folder are changed together, and how many folders among them at once.
const BATCH: usize = 32;
const FOLDERS: usize = 8;

/// The paths to delete in one folder, by their first names. `None` takes all of that name.
#[derive(Default)]
pub(crate) struct Deletions(BTreeMap<Bytes, Option<Deletions>>);

static NO_DELETIONS: Deletions = Deletions(BTreeMap::new());

impl Deletions {
    pub fn add(&mut self, path: &[u8]) -> Result {
        crate::check_depth(path)?;
        let (mut above, mut folder) = (names(path), self);
        let whole =
            || Error::Invalid("a path to delete has no name; to replace all, publish".into());
        let name = above.next_back().ok_or_else(whole)?;
        for name in above {
            match folder.0.entry(Bytes::copy_from_slice(name)).or_insert(Some(Self::default())) {
                Some(inner) => folder = inner,
                None => return Ok(()),
            }
        }
        folder.0.insert(Bytes::copy_from_slice(name), None);
        Ok(())
    }
}

/// One folder in each of the trees that have it.
#[derive(Clone, Copy)]
pub(crate) struct Layers {
    /// As the change's author knew it.
    pub base: Option<Node>,
    /// As it is now.
    pub old: Option<Node>,
    pub puts: Option<Node>,
}

/// The pages of one folder that lead to some names.
struct Paths {
    top: Option<Hash>,
    pages: BTreeMap<Hash, Arc<Page>>,
}

fn keys_of(name: &[u8]) -> [Vec<u8>; 2] {
    [false, true].map(|is_folder| Entry::key_of(name, is_folder))
}

impl Paths {
    fn of(folder: Option<Node>) -> Paths {
        Paths { top: folder.map(|it| it.hash), pages: BTreeMap::new() }
    }

    /// Reads the pages for these names, a level at a time, and forgets all others.
    async fn load<S: Store>(&mut self, datasets: &Datasets<S>, names: &[Bytes]) -> Result {
        let keys = BTreeSet::from_iter(names.iter().flat_map(|name| keys_of(name)));
        let mut before = core::mem::take(&mut self.pages);
        let mut level =
            Vec::from_iter(self.top.filter(|_| !names.is_empty()).map(|hash| (hash, None)));
        while !level.is_empty() {
            let reads = Vec::from_iter(level.drain(..).map(|(hash, branch)| {
                let known = before.remove(&hash);
                async move {
                    match known {
                        Some(page) => Ok((hash, page)),
                        None => datasets.page(hash, branch, false).await.map(|page| (hash, page)),
                    }
                }
            }));
            for (hash, page) in try_join_all(reads).await? {
                if let Page::Branches { depth, branches } = &*page {
                    let has_key = |it: &&Branch| {
                        keys.range(it.first.to_vec()..=it.last.to_vec()).next().is_some()
                    };
                    let below = |it: &Branch| (it.node.hash, Some(((*depth).into(), it.clone())));
                    level.extend(branches.iter().filter(has_key).map(below));
                }
                self.pages.insert(hash, page);
            }
        }
        Ok(())
    }

    fn find(&self, name: &[u8]) -> Option<&Entry> {
        keys_of(name).into_iter().find_map(|key| {
            let mut page = &self.pages[&self.top?];
            loop {
                match &**page {
                    Page::Entries(all) => return all.iter().find(|it| it.name == name),
                    Page::Branches { branches, .. } => {
                        let branch =
                            branches.iter().find(|it| it.first <= key && it.last >= key)?;
                        page = &self.pages[&branch.node.hash];
                    }
                }
            }
        })
    }
}

/// What is left of the old folder.
enum Rest {
    Entry(Entry),
    /// A page with its height, unless it is the top one. No cut has ended the last of a level.
    Page {
        hash: Hash,
        branch: Option<(u16, Branch)>,
        is_last: bool,
    },
}

/// The pages that are yet to be stored.
#[derive(Default)]
struct Written(Vec<(Hash, Bytes)>);

impl Sink for Written {
    fn chunk(&mut self, chunk: Chunk) -> Result {
        self.0.push((chunk.hash, Bytes::copy_from_slice(chunk.bytes)));
        Ok(())
    }
}

/// Copies a folder while entries are put in and left out, in the order of their keys.
struct Splice {
    /// The next is last.
    rest: Vec<Rest>,
    builder: FolderBuilder,
    written: Written,
    /// The old pages that it has opened. They are stored already, should they come out the same.
    opened: BTreeSet<Hash>,
}

impl Splice {
    /// Copies all that comes before `key`, or else all, and drops the entry that has it.
    async fn advance<S: Store>(
        &mut self,
        datasets: &Datasets<S>,
        known: &Paths,
        key: Option<&[u8]>,
    ) -> Result {
        while let Some(next) = self.rest.pop() {
            match next {
                Rest::Entry(entry) if key.is_none_or(|key| *entry.key() < *key) => {
                    self.builder.push(entry, &mut self.written)?;
                }
                Rest::Entry(entry) => {
                    self.rest.extend((Some(&*entry.key()) != key).then_some(Rest::Entry(entry)));
                    break;
                }
                Rest::Page { branch: Some((height, branch)), is_last: false, .. }
                    if key.is_none_or(|key| branch.last < key)
                        && self.builder.is_between_pages(height.into()) =>
                {
                    self.builder.push_page(height.into(), branch, &mut self.written)?;
                }
                Rest::Page { hash, branch, is_last } => {
                    let page = match known.pages.get(&hash) {
                        Some(page) => page.clone(),
                        None => datasets.page(hash, branch, false).await?,
                    };
                    self.opened.insert(hash);
                    self.open(Arc::unwrap_or_clone(page), is_last);
                }
            }
        }
        Ok(())
    }

    fn open(&mut self, page: Page, is_last: bool) {
        match page {
            Page::Entries(all) => self.rest.extend(all.into_iter().rev().map(Rest::Entry)),
            Page::Branches { depth, branches } => {
                for (place, it) in branches.into_iter().rev().enumerate() {
                    let (hash, is_last) = (it.node.hash, is_last && place == 0);
                    self.rest.push(Rest::Page { hash, branch: Some((depth.into(), it)), is_last });
                }
            }
        }
    }
}

/// One pass over a tree.
pub(crate) struct Graft<'a, S> {
    pub datasets: &'a Datasets<S>,
    pub cuts: Cuts,
    pub pin: PinId,
    /// Whether a put replaces whatever has its name, and what is absent may be deleted.
    pub overwrites: bool,
    /// The size of the pages that it has stored.
    pub added: AtomicU64,
}

/// What becomes of a name.
enum Fate<'a> {
    Stays,
    Becomes(Option<Entry>),
    /// It is this folder, with changes inside.
    Changes(Entry, Box<Layers>, &'a Deletions),
}

fn folder_of(entry: Option<&Entry>) -> Option<Node> {
    if let Kind::Folder(node) = entry?.kind { Some(node) } else { None }
}

fn shown(path: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(path))
}

fn fate<'a>(
    path: &[u8],
    [base, old, put]: [Option<&Entry>; 3],
    deletion: Option<&'a Option<Deletions>>,
    overwrites: bool,
) -> Result<Fate<'a>> {
    let conflict = || Error::conflict(&format!("{} has changed", shown(path)));
    let layers = Layers { base: folder_of(base), old: folder_of(old), puts: folder_of(put) };
    let (is_deleted, inside) = (matches!(deletion, Some(None)), deletion.and_then(Option::as_ref));
    if overwrites && (layers.old.is_none() || put.is_some() && layers.puts.is_none()) {
        return Ok(if put.is_some() || is_deleted {
            Fate::Becomes(put.cloned())
        } else {
            Fate::Stays
        });
    }
    if deletion.is_some() && base.is_none() || inside.is_some() && layers.base.is_none() {
        return Err(Error::NotFound(format!(
            "there is nothing to delete at or in {}",
            shown(path)
        )));
    }
    if !is_deleted
        && base.is_some()
        && put.is_some()
        && layers.base.is_some() != layers.puts.is_some()
    {
        return Err(Error::Invalid(format!(
            "{} would replace a folder with a file, or a file with a folder; delete it in the same commit",
            shown(path)
        )));
    }
    let [was, is, will] = [base, old, put].map(|it| it.map(|it| &it.kind));
    if is_deleted || put.is_some() && layers.puts.is_none() {
        // A file that stays the same keeps its time, as in a publication.
        return match is == will {
            _ if is != was => Err(conflict()),
            true => Ok(Fate::Stays),
            false => Ok(Fate::Becomes(put.cloned())),
        };
    }
    match old.or(put) {
        Some(_) if old.is_some() && layers.old.is_none() => Err(conflict()),
        Some(put) if old.is_none() && base.is_none() => Ok(Fate::Becomes(Some(put.clone()))),
        Some(entry) => {
            Ok(Fate::Changes(entry.clone(), layers.into(), inside.unwrap_or(&NO_DELETIONS)))
        }
        None => Err(conflict()),
    }
}

impl<S: Store> Graft<'_, S> {
    /// Gives the folder's new top page.
    pub async fn folder(&self, path: &[u8], layers: Layers, deletions: &Deletions) -> Result<Node> {
        let top = layers.old.map(|it| Rest::Page { hash: it.hash, branch: None, is_last: true });
        let mut splice = Splice {
            rest: Vec::from_iter(top),
            builder: FolderBuilder::new(self.cuts, path)?,
            written: Written::default(),
            opened: BTreeSet::new(),
        };
        let (mut old, mut base) = (Paths::of(layers.old), Paths::of(layers.base));
        let (mut changes, has_moved) =
            (Changes::new(self, layers, deletions), layers.base != layers.old);
        // A name's two keys may have others between them, so an edit can wait for later batches.
        let mut edits = BTreeMap::<Vec<u8>, Option<Entry>>::new();
        let mut is_changed = layers.old.is_none();
        loop {
            let batch = changes.next_batch().await?;
            let names = Vec::from_iter(batch.keys().cloned());
            if !names.is_empty() {
                old.load(self.datasets, &names).await?;
                base.load(self.datasets, if has_moved { &names } else { &[] }).await?;
            }
            let mut fates = Vec::new();
            for (name, put) in &batch {
                let was = if has_moved { base.find(name) } else { old.find(name) };
                let (path, entries) = (join(path, name), [was, old.find(name), put.as_ref()]);
                fates.push((fate(&path, entries, deletions.0.get(name), self.overwrites)?, path));
            }
            for (name, new) in names.iter().zip(self.settle(fates).await?) {
                if let Some(new) = new.filter(|new| new.as_ref() != old.find(name)) {
                    edits.extend(old.find(name).map(|it| (it.key(), None)));
                    edits.extend(new.map(|it| (it.key(), Some(it))));
                    is_changed = true;
                }
            }
            let bound = changes.lowest_key();
            while let Some(edit) =
                edits.first_entry().filter(|it| bound.as_ref().is_none_or(|bound| it.key() < bound))
            {
                let (key, entry) = edit.remove_entry();
                splice.advance(self.datasets, &old, Some(&key)).await?;
                entry
                    .into_iter()
                    .try_for_each(|it| splice.builder.push(it, &mut splice.written))?;
            }
            if bound.is_none() {
                break;
            }
            self.store(&mut splice.written, &splice.opened).await?;
        }
        if let Some(same) = layers.old.filter(|_| !is_changed) {
            return Ok(same);
        }
        splice.advance(self.datasets, &old, None).await?;
        let node = splice.builder.finish(&mut splice.written)?;
        self.store(&mut splice.written, &splice.opened).await.map(|()| node)
    }

    /// Each name's new entry, or its absence, unless it stays.
    async fn settle(&self, fates: Vec<(Fate<'_>, Vec<u8>)>) -> Result<Vec<Option<Option<Entry>>>> {
        let mut settled = Vec::new();
        for some in fates.chunks(FOLDERS) {
            let mut folders = Vec::new();
            for (fate, path) in some {
                folders.push(self.settle_one(fate, path));
            }
            settled.extend(try_join_all(folders).await?);
        }
        Ok(settled)
    }

    async fn settle_one(&self, fate: &Fate<'_>, path: &[u8]) -> Result<Option<Option<Entry>>> {
        Ok(match fate {
            Fate::Stays => None,
            Fate::Becomes(entry) => Some(entry.clone()),
            Fate::Changes(entry, layers, deletions) => {
                let kind = Kind::Folder(Box::pin(self.folder(path, **layers, deletions)).await?);
                Some(Some(Entry { kind, ..entry.clone() }))
            }
        })
    }

    async fn store(&self, written: &mut Written, stored: &BTreeSet<Hash>) -> Result {
        let mut writes = Vec::new();
        for (_, page) in written.0.drain(..).filter(|it| !stored.contains(&it.0)) {
            self.added.fetch_add(page.len() as u64, Relaxed);
            writes.push(self.datasets.0.put(self.pin, page));
        }
        try_join_all(writes).await.map(drop)
    }
}

/// The names that one folder's puts and deletions have, each once.
struct Changes<'a, S> {
    datasets: &'a Datasets<S>,
    folder: Option<Node>,
    puts: Option<crate::Listing<S>>,
    next_put: Option<Entry>,
    deletions: &'a Deletions,
    /// Those whose turn has yet to come, with the next one last.
    deleted: Vec<&'a Bytes>,
}

impl<'a, S: Store> Changes<'a, S> {
    fn new(graft: &Graft<'a, S>, layers: Layers, deletions: &'a Deletions) -> Self {
        let (datasets, folder) = (graft.datasets, layers.puts);
        let (puts, deleted) =
            (folder.map(|it| datasets.entries(it)), deletions.0.keys().rev().collect());
        Changes { datasets, folder, puts, next_put: None, deletions, deleted }
    }

    /// A name that is deleted comes as that, at the lower of its keys. Any other put keeps its
    /// entry's sort, and so has only the one key.
    async fn next_batch(&mut self) -> Result<BTreeMap<Bytes, Option<Entry>>> {
        let (mut batch, mut deleted) = (BTreeMap::new(), Vec::new());
        loop {
            while let (None, Some(puts)) = (&self.next_put, &mut self.puts) {
                match puts.next().await? {
                    Some(put) if self.deletions.0.contains_key(&put.name) => {}
                    Some(put) => self.next_put = Some(put),
                    None => self.puts = None,
                }
            }
            let lowest = self.lowest_key().filter(|_| batch.len() + deleted.len() < BATCH);
            let Some(lowest) = lowest else { break };
            match self.next_put.take_if(|it| it.key() == lowest) {
                Some(put) => drop(batch.insert(put.name.clone(), Some(put))),
                None => deleted.extend(self.deleted.pop().cloned()),
            }
        }
        let mut puts = Paths::of(self.folder);
        puts.load(self.datasets, &deleted).await?;
        batch.extend(deleted.iter().map(|name| (name.clone(), puts.find(name).cloned())));
        Ok(batch)
    }

    /// No later batch changes a key below this.
    fn lowest_key(&self) -> Option<Vec<u8>> {
        let deleted = self.deleted.last().map(|it| it.to_vec());
        self.next_put.iter().map(Entry::key).chain(deleted).min()
    }
}
