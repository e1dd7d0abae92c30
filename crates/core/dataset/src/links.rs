//! A version as `find -L` shows it, for readers that know only files and folders.
//!
//! A link stands for what it leads to. One that goes round, or out of the version, leads nowhere.

use crate::page::names;
use crate::read::Recent;
use crate::{Datasets, Entry, Error, Kind, Listing, MAX_DEPTH, Node};
use crate::{Result, Store, Version};
use alloc::{format, sync::Arc, vec::Vec};
use core::iter::successors;
use selvedge_types::{Bytes, Hash};

/// As many symbolic links as Linux follows for one name.
const MOST_LINKS: usize = 40;

/// How many names one answer, or one page of it, may pass. A few links or pages can make countless paths.
const MOST_STEPS: u32 = 500_000;
const STEPS_IN_A_TURN: u32 = 256;

/// Follows the links of one version.
pub struct Links<S> {
    datasets: Datasets<S>,
    version: Version,
    recent: Recent,
    steps: u32,
    /// Their count when it last let others run.
    rested: u32,
}

/// A file or a folder, and the path by which it was reached.
#[derive(Clone)]
pub struct Reached {
    /// It is never a link, and has the path's last name. If the path has a link, it has the
    /// version's date, since that link may have led to something newer before. Its time is never later.
    pub entry: Entry,
    /// Whether the path has a link.
    pub is_linked: bool,
    /// The folder itself, or the one that has the file.
    place: Arc<Chain>,
    /// The folders that the path has passed.
    passed: Option<Arc<Chain>>,
}

/// A folder, and those that come before it.
struct Chain {
    /// Stands for its path without links. Equal folders at two paths have one node.
    id: Hash,
    node: Node,
    depth: usize,
    before: Option<Arc<Chain>>,
}

impl Chain {
    fn after(before: Option<&Arc<Chain>>, id: Hash, node: Node) -> Result<Arc<Chain>> {
        let depth = before.map_or(0, |it| it.depth + 1);
        if depth > MAX_DEPTH {
            return Err(Error::Invalid(format!("the path passes more than {MAX_DEPTH} folders")));
        }
        Ok(Arc::new(Chain { id, node, depth, before: before.cloned() }))
    }

    fn inner(self: &Arc<Chain>, name: &[u8], node: Node) -> Result<Arc<Chain>> {
        Chain::after(Some(self), Hash::of(&[&self.id.0, name].concat()), node)
    }
}

impl Reached {
    /// Whether it is a folder that its path has passed already. A list leaves such a one out.
    pub fn is_loop(&self) -> bool {
        let mut passed = successors(self.passed.as_ref(), |it| it.before.as_ref());
        self.is_folder() && passed.any(|it| it.id == self.place.id)
    }

    /// Whether it is a folder.
    pub fn is_folder(&self) -> bool {
        matches!(self.entry.kind, Kind::Folder(_))
    }
}

/// What is left of a folder's list.
pub struct Unlisted<S> {
    folder: Reached,
    stored: Listing<S>,
    /// The first of `stored`, once it has been read.
    ahead: Option<Entry>,
    /// Links to folders, whose last `/` sorts them later than they are stored. The next one is last.
    waiting: Vec<Reached>,
}

impl<S: Store> Datasets<S> {
    /// A version, with its links followed.
    pub fn links(&self, version: Version) -> Links<S> {
        Links { datasets: self.clone(), version, recent: Recent::default(), steps: 0, rested: 0 }
    }
}

impl<S: Store> Links<S> {
    /// The version's root.
    pub fn root(&self) -> Reached {
        let place = Chain { id: Hash::of(b""), node: self.version.root, depth: 0, before: None };
        let entry = self.version.entry();
        Reached { entry, is_linked: false, place: Arc::new(place), passed: None }
    }

    /// Renews its budget of steps, for one who has had a page of entries for the last.
    pub fn begin_page(&mut self) {
        self.steps = 0;
    }

    async fn step(&mut self) -> Result {
        self.steps += 1;
        if self.steps.abs_diff(self.rested) >= STEPS_IN_A_TURN {
            self.rested = self.steps;
            self.datasets.0.let_others_run().await;
        }
        match self.steps > MOST_STEPS {
            true => Err(Error::Invalid(format!(
                "folders and links lead to over {MOST_STEPS} names for one page; list it as JSON under /d/"
            ))),
            false => Ok(()),
        }
    }

    /// What `path` leads to from a folder.
    pub async fn reach(&mut self, from: &Reached, path: &[u8]) -> Result<Option<Reached>> {
        let mut here = from.clone();
        for name in names(path) {
            let Some(entry) = self.stored(&here, name).await? else { return Ok(None) };
            let Some(inner) = self.enter(&here, entry).await? else { return Ok(None) };
            here = inner;
        }
        Ok(Some(here))
    }

    /// The entry called `name` in a folder, which may be a link.
    pub async fn stored(&mut self, folder: &Reached, name: &[u8]) -> Result<Option<Entry>> {
        let Kind::Folder(node) = folder.entry.kind else { return Ok(None) };
        self.step().await?;
        self.datasets.child_among(&mut self.recent, node, name).await
    }

    /// What an entry of a folder stands for.
    pub async fn enter(&mut self, folder: &Reached, entry: Entry) -> Result<Option<Reached>> {
        let (from, Entry { name, modified, kind }) = (&folder.place, entry);
        let is_linked = folder.is_linked || matches!(kind, Kind::Link(_));
        let found = match kind {
            Kind::Link(target) => self.follow(from.clone(), target).await?,
            Kind::Folder(node) => Some((from.inner(&name, node)?, kind)),
            Kind::File(_) => Some((from.clone(), kind)),
        };
        let Some((place, kind)) = found else { return Ok(None) };
        let passed = Some(Chain::after(folder.passed.as_ref(), from.id, from.node)?);
        let date = self.version.date();
        let modified = if is_linked || modified.seconds > date.seconds { date } else { modified };
        Ok(Some(Reached { entry: Entry { name, modified, kind }, is_linked, place, passed }))
    }

    async fn follow(
        &mut self,
        mut place: Arc<Chain>,
        target: Bytes,
    ) -> Result<Option<(Arc<Chain>, Kind)>> {
        let (mut ahead, mut links) = (Vec::new(), 0);
        let mut found = Some(Kind::Link(target));
        loop {
            if let Some(Kind::Link(target)) = found.take_if(|it| matches!(it, Kind::Link(_))) {
                links += 1;
                if links > MOST_LINKS || target.starts_with(b"/") {
                    return Ok(None);
                }
                // Names that a dead end leaves unread have cost their time too.
                self.steps += (target.len() / 64) as u32;
                ahead.extend(names(&target).rev().map(|name| target.slice_ref(name)));
            }
            let Some(name) = ahead.pop() else {
                let kind = found.unwrap_or(Kind::Folder(place.node));
                return Ok(Some((place, kind)));
            };
            self.step().await?;
            match (&name[..], &place.before) {
                _ if found.is_some() => return Ok(None),
                (b".", _) => {}
                (b"..", Some(above)) => place = above.clone(),
                _ => match self.datasets.child_among(&mut self.recent, place.node, &name).await? {
                    None => return Ok(None),
                    Some(Entry { kind: Kind::Folder(node), .. }) => {
                        place = place.inner(&name, node)?
                    }
                    Some(entry) => found = Some(entry.kind),
                },
            }
        }
    }

    /// Begins a folder's list at the [key](Entry::key) `from`.
    pub async fn list(&mut self, folder: Reached, from: &[u8]) -> Result<Unlisted<S>> {
        let stored = self.datasets.entries(folder.place.node);
        let mut list = Unlisted { folder, stored, ahead: None, waiting: Vec::new() };
        self.seek(&mut list, from).await?;
        Ok(list)
    }

    /// Leaves out the keys below `from`, which must be above all that the list has given.
    pub(crate) async fn seek(&mut self, list: &mut Unlisted<S>, from: &[u8]) -> Result {
        list.stored.seek(from);
        list.ahead.take_if(|it| *it.key() < *from);
        list.waiting.clear();
        for end in 1..from.len().min(crate::page::MAX_NAME_BYTES + 1) {
            if (from[end] < b'/' || from[end..] == *b"/")
                && let Some(entry) = self.stored(&list.folder, &from[..end]).await?
                && matches!(entry.kind, Kind::Link(_))
            {
                let found = self.enter(&list.folder, entry).await?;
                list.waiting.extend(found.filter(Reached::is_folder));
            }
        }
        Ok(())
    }

    /// The next of a list, in the order of keys. It may be [a loop](Reached::is_loop).
    pub async fn next(&mut self, list: &mut Unlisted<S>) -> Result<Option<Reached>> {
        loop {
            if list.ahead.is_none() {
                list.ahead = list.stored.next().await?;
            }
            let is_due = |it: &mut Reached| {
                list.ahead.as_ref().is_none_or(|ahead| it.entry.key() < ahead.key())
            };
            if let Some(due) = list.waiting.pop_if(is_due) {
                return Ok(Some(due));
            }
            let Some(entry) = list.ahead.take() else { return Ok(None) };
            self.step().await?;
            let is_link = matches!(entry.kind, Kind::Link(_));
            match self.enter(&list.folder, entry).await? {
                Some(found) if is_link && found.is_folder() => list.waiting.push(found),
                Some(found) => return Ok(Some(found)),
                None => {}
            }
        }
    }
}
