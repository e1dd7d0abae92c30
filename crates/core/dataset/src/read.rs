//! Looks up, lists and reads what a version has. All of it is immutable, so any cache may serve it.

use crate::page::{Page, names};
use crate::{Address, Branch, Content, Datasets, Entry, Error, File, Kind, Node, Result};
use crate::{Dataset, Store, Version, join};
use alloc::{boxed::Box, collections::VecDeque, format, vec, vec::Vec};
use core::ops::Range;
use futures_util::future::try_join_all;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use selvedge_types::file::{self, ChunkList, FileError, Part};
use selvedge_types::operation::Failure;
use selvedge_types::{Bytes, Hash};

/// The most pages that a listing reads at once. It begins with one, and doubles.
const READ_AHEAD: usize = 32;

/// As many symbolic links as Linux follows for one path.
const MOST_LINKS: usize = 40;

impl<S: Store> Datasets<S> {
    /// A dataset at a version, or at its latest if that one is not kept. Its settings are those of
    /// the moment at which this was so.
    pub async fn resolve_or_latest(&self, name: &str, version: Option<u64>) -> Result<Dataset> {
        let latest = match self.resolve(name, version).await {
            Err(Error::NotFound(_)) if version.is_some() => self.resolve(name, None).await?,
            found => return found,
        };
        // It may have been published in between.
        match self.resolve(name, version).await {
            Err(Error::NotFound(_)) => Ok(latest),
            found => found,
        }
    }

    /// The version and the entry at an address. It follows no link.
    pub async fn open(&self, address: &Address) -> Result<(Version, Entry)> {
        let version = self.resolve(&address.name, address.version).await?.version;
        let Some(entry) = self.find(&version, &address.path).await? else {
            let address = Address { version: Some(version.number), ..address.clone() };
            return Err(Error::NotFound(format!("there is no {address}")));
        };
        Ok((version, entry))
    }

    /// The entry at `path`. It follows no link.
    pub async fn find(&self, version: &Version, path: &[u8]) -> Result<Option<Entry>> {
        let mut entry = version.entry();
        for name in names(path) {
            let Kind::Folder(folder) = entry.kind else { return Ok(None) };
            let Some(inner) = self.child(folder, name).await? else { return Ok(None) };
            entry = inner;
        }
        Ok(Some(entry))
    }

    /// Where `path` leads, as a path without links, and the entry there. Links that go round, or
    /// out of the version, lead nowhere.
    pub async fn follow(&self, version: &Version, path: &[u8]) -> Result<Option<(Vec<u8>, Entry)>> {
        let mut ahead = Vec::from_iter(names(path).rev().map(Vec::from));
        let (mut trail, mut here, mut links) = (Vec::<Entry>::new(), version.entry(), 0);
        while let Some(name) = ahead.pop() {
            let Kind::Folder(folder) = here.kind else { return Ok(None) };
            if name == b"." {
                continue;
            }
            if name == b".." {
                let Some(above) = trail.pop() else { return Ok(None) };
                here = above;
                continue;
            }
            match self.child(folder, &name).await? {
                None => return Ok(None),
                Some(Entry { kind: Kind::Link(target), .. }) => {
                    links += 1;
                    if links > MOST_LINKS || target.starts_with(b"/") {
                        return Ok(None);
                    }
                    ahead.extend(names(&target).rev().map(Vec::from));
                }
                Some(entry) => trail.push(core::mem::replace(&mut here, entry)),
            }
        }
        let path = trail.iter().chain([&here]).fold(Vec::new(), |path, it| join(&path, &it.name));
        Ok(Some((path, here)))
    }

    /// The entry called `name` in a folder.
    pub async fn child(&self, folder: Node, name: &[u8]) -> Result<Option<Entry>> {
        let mut listing = self.entries(folder);
        for is_folder in [false, true] {
            listing.seek(&Entry::key_of(name, is_folder));
            listing.fill(&mut |_| false).await?;
            match listing.ready.front() {
                Some(entry) if entry.name == name => return Ok(listing.ready.pop_front()),
                Some(entry) if entry.name.starts_with(name) => {}
                _ => break,
            }
        }
        Ok(None)
    }

    /// A folder's entries, in the order of their [keys](Entry::key).
    pub fn entries(&self, folder: Node) -> Listing<S> {
        let (unread, ready, from) = Default::default();
        Listing { datasets: self.clone(), top: Some(folder.hash), unread, ready, from, width: 1 }
    }

    /// Everything under a folder, in the order of the paths' bytes.
    pub fn walk(&self, folder: Node) -> Walk<S> {
        Walk { open: vec![(Vec::new(), self.entries(folder))], from: Vec::new() }
    }

    /// All of the file at an address.
    pub async fn read_all(&self, address: &Address) -> Result<Vec<u8>> {
        match self.open(address).await?.1.kind {
            Kind::File(file) => self.bytes(&file).await,
            _ => Err(Error::Invalid(format!("{address} is not a file"))),
        }
    }

    /// All of a file.
    pub async fn bytes(&self, file: &File) -> Result<Vec<u8>> {
        let pieces = self.read(file, 0..file.bytes(), file::WINDOW).await?;
        Ok(pieces.try_collect::<Vec<_>>().await?.concat())
    }

    /// The bytes `range` of a file, with at most `window` pieces under way.
    pub async fn read(
        &self,
        file: &File,
        range: Range<u64>,
        window: usize,
    ) -> Result<impl Stream<Item = Result<Bytes>> + Unpin + use<S>> {
        self.check_not_banned(file).await?;
        let end = range.end.min(file.bytes());
        let range = range.start.min(end)..end;
        let list = match &file.content {
            Content::Inline(bytes) => {
                let bytes = bytes.slice(range.start as usize..range.end as usize);
                return Ok(stream::iter([Ok(bytes)]).left_stream());
            }
            &Content::Piece { hash, bytes } => {
                ChunkList { depth: 0, parts: vec![Part { hash, bytes }] }
            }
            Content::Listed { list, .. } => {
                let found = ChunkList::decode(&self.chunk(list.hash).await?)?;
                (found.bytes() == file.bytes())
                    .then_some(found)
                    .ok_or(FileError::Mismatch(list.hash))?
            }
        };
        let datasets = self.clone();
        let fetch = move |hash| {
            let datasets = datasets.clone();
            Box::pin(async move { datasets.chunk(hash).await })
        };
        let (store, ban) = (self.0.clone(), file.ban());
        let unless_banned = move |piece| refuse_if(store.knows_ban(&ban)).and(piece);
        Ok(file::read(&list, range, window, fetch).map(unless_banned).right_stream())
    }

    /// Refuses a file that has been taken down.
    pub async fn check_not_banned(&self, file: &File) -> Result {
        refuse_if(self.0.is_banned(file.ban()).await?)
    }

    async fn chunk(&self, hash: Hash) -> Result<Bytes> {
        self.0.get(hash).await?.ok_or_else(|| {
            Error::Broken(format!(
                "the fabric lacks chunk {hash}; its version may have been retired"
            ))
        })
    }

    /// Reads a page, which must be what the `branch` that leads to it says, at that height.
    async fn page(&self, hash: Hash, branch: Option<(u16, Branch)>) -> Result<Page> {
        let fits = |page: &Page| {
            branch.is_none_or(|(height, it)| {
                page.height() == height && page.span() == Some((it.first, it.last))
            })
        };
        let page = Page::decode(&self.chunk(hash).await?).filter(fits);
        page.ok_or_else(|| {
            Error::Broken(format!("chunk {hash} is not the page that its tree needs"))
        })
    }
}

fn refuse_if(is_banned: bool) -> Result {
    match is_banned {
        true => Err(Failure::Gone("the file has been taken down".into()).into()),
        false => Ok(()),
    }
}

/// Goes through one folder.
pub struct Listing<S> {
    datasets: Datasets<S>,
    top: Option<Hash>,
    /// With their pages' heights, and the next one last.
    unread: Vec<(u16, Branch)>,
    ready: VecDeque<Entry>,
    from: Vec<u8>,
    width: usize,
}

impl<S: Store> Listing<S> {
    /// Leaves out the entries whose keys are below `key`.
    pub fn seek(&mut self, key: &[u8]) {
        self.from = key.into();
        self.ready.drain(..self.ready.partition_point(|entry| entry.key() < self.from));
    }

    /// The rising keys at which the stretches that it has yet to read begin.
    pub fn landmarks(&self) -> impl Iterator<Item = &[u8]> {
        self.unread.iter().rev().map(|(_, branch)| &branch.first[..])
    }

    /// The next entry. After an error, some may have been left out.
    pub async fn next(&mut self) -> Result<Option<Entry>> {
        self.next_but(&mut |_| false).await
    }

    /// The same, but it leaves out and does not read each stretch that the caller `has`.
    pub async fn next_but(&mut self, has: &mut Has<'_>) -> Result<Option<Entry>> {
        self.fill(has).await?;
        Ok(self.ready.pop_front())
    }

    async fn fill(&mut self, has: &mut Has<'_>) -> Result {
        while self.ready.is_empty() && (self.top.is_some() || !self.unread.is_empty()) {
            let mut reads =
                Vec::from_iter(self.top.take().map(|top| self.datasets.page(top, None)));
            while reads.len() < self.width
                && let Some((height, branch)) =
                    self.unread.pop_if(|it| it.0 == 0 || reads.is_empty())
            {
                if branch.last >= self.from && !has(&branch) {
                    reads.push(self.datasets.page(branch.node.hash, Some((height, branch))));
                    if height > 0 {
                        break;
                    }
                }
            }
            for page in try_join_all(reads).await? {
                match page {
                    Page::Entries(entries) => {
                        self.width = READ_AHEAD.min(self.width + 1);
                        self.ready.extend(entries.into_iter().filter(|it| it.key() >= self.from));
                    }
                    Page::Branches { depth, branches } => {
                        self.unread.extend(branches.into_iter().rev().map(|it| (depth.into(), it)));
                    }
                }
            }
        }
        Ok(())
    }
}

type Has<'a> = dyn FnMut(&Branch) -> bool + Send + 'a;

/// Goes through a folder and all under it. A folder comes before what it has.
pub struct Walk<S> {
    open: Vec<(Vec<u8>, Listing<S>)>,
    from: Vec<u8>,
}

impl<S: Store> Walk<S> {
    /// Leaves out what sorts below `path`, where a folder's path counts with a `/` after it.
    pub fn seek(&mut self, path: &[u8]) {
        self.from = path.into();
        self.open.iter_mut().for_each(|(folder, listing)| Self::aim(folder, listing, path));
    }

    fn aim(folder: &[u8], listing: &mut Listing<S>, from: &[u8]) {
        if let Some(rest) = from.strip_prefix(&Entry::key_of(folder, !folder.is_empty())[..]) {
            listing.seek(rest.split_inclusive(|&byte| byte == b'/').next().unwrap_or_default());
        } else if Entry::key_of(folder, true)[..] < *from {
            (listing.top, listing.unread, listing.ready) = Default::default();
        }
    }

    /// The next entry, with its path.
    pub async fn next(&mut self) -> Result<Option<(Vec<u8>, Entry)>> {
        while let Some((folder, listing)) = self.open.last_mut() {
            let Some(entry) = listing.next().await? else {
                self.open.pop();
                continue;
            };
            let is_wanted = join(folder, &entry.key()) >= self.from;
            let path = join(folder, &entry.name);
            if let Kind::Folder(node) = entry.kind {
                crate::build::check_depth(&path)?;
                let mut inner = listing.datasets.entries(node);
                Self::aim(&path, &mut inner, &self.from);
                self.open.push((path.clone(), inner));
            }
            if is_wanted {
                return Ok(Some((path, entry)));
            }
        }
        Ok(None)
    }
}
