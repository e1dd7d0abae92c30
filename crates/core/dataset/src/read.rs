//! Looks up, lists and reads what a version has. All of it is immutable, so any cache may serve it.

use crate::page::{Page, names};
use crate::{Address, Branch, Content, Datasets, Entry, Error, File, Kind, Node, Result};
use crate::{Dataset, Store, Version, join};
use alloc::{
    boxed::Box, collections::BTreeSet, collections::VecDeque, format, sync::Arc, vec, vec::Vec,
};
use core::ops::Range;
use futures_util::future::try_join_all;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use selvedge_types::file::{self, ChunkList, FileError, Part};
use selvedge_types::operation::Failure;
use selvedge_types::{Bytes, Hash};

/// The most pages that a listing reads at once. It begins with one, and doubles.
const READ_AHEAD: usize = 32;

/// How many pages a series of lookups remembers.
const RECENT_PAGES: usize = 16;

/// The pages that lookups have just read.
#[derive(Default)]
pub(crate) struct Recent(VecDeque<(Hash, Arc<Page>)>);

impl<S: Store> Datasets<S> {
    /// As [`resolve`](Self::resolve), for a reader with no token. It gives `None` alike for a
    /// private dataset and for none, and says why a version is not kept only of a public one.
    pub async fn resolve_public(
        &self,
        name: &str,
        version: Option<u64>,
    ) -> Result<Option<Dataset>> {
        self.resolve_if(name, version, |it| it.is_public).await
    }

    /// The same for a reader to whom other datasets are open.
    pub async fn resolve_if(
        &self,
        name: &str,
        version: Option<u64>,
        is_open: fn(&Dataset) -> bool,
    ) -> Result<Option<Dataset>> {
        let if_open = |it: Dataset| Some(it).filter(is_open);
        match self.resolve(name, version).await {
            Err(Error::NotFound(_) | Error::Retired(_)) if version.is_none() => return Ok(None),
            Err(Error::NotFound(_) | Error::Retired(_)) => {}
            found => return found.map(if_open),
        }
        match self.resolve(name, None).await {
            // It may have been published in between.
            Ok(it) if is_open(&it) => self.resolve(name, version).await.map(if_open),
            Ok(_) | Err(Error::NotFound(_) | Error::Retired(_)) => Ok(None),
            Err(error) => Err(error),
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

    /// The entry called `name` in a folder.
    pub async fn child(&self, folder: Node, name: &[u8]) -> Result<Option<Entry>> {
        self.child_among(&mut Recent::default(), folder, name).await
    }

    pub(crate) async fn child_among(
        &self,
        recent: &mut Recent,
        folder: Node,
        name: &[u8],
    ) -> Result<Option<Entry>> {
        let of_folder = Entry::key_of(name, true);
        for key in [name, &of_folder] {
            let mut next = Some((folder.hash, None));
            while let Some((hash, branch)) = next.take() {
                let page = match recent.0.iter().position(|it| it.0 == hash) {
                    Some(at) => recent.0.remove(at).expect("it was just found").1,
                    None => self.page(hash, branch, true).await?,
                };
                recent.0.truncate(RECENT_PAGES - 1);
                recent.0.push_front((hash, page));
                match &*recent.0[0].1 {
                    Page::Entries(all) => {
                        let found = all.get(all.partition_point(|it| it.cmp_key(key).is_lt()));
                        if let Some(entry) = found.filter(|it| it.name == name) {
                            return Ok(Some(entry.clone()));
                        }
                    }
                    Page::Branches { depth, branches: all } => {
                        let found = all.get(all.partition_point(|it| *it.last < *key));
                        next = (found.filter(|it| *it.first <= *key))
                            .map(|it| (it.node.hash, Some(((*depth).into(), it.clone()))));
                    }
                }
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
        let (list, range) = match &file.content {
            Content::Inline(bytes) => {
                let bytes = bytes.slice(range.start as usize..range.end as usize);
                return Ok(stream::iter([Ok(bytes)]).left_stream());
            }
            &Content::Piece { hash, bytes } => {
                (ChunkList { depth: 0, parts: vec![Part { hash, bytes }] }, range)
            }
            Content::Listed { list, .. } => {
                self.parts_with(Part { hash: list.hash, bytes: file.bytes() }, range).await?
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

    /// The bytes `range` of a file that has been [checked](Self::check_not_banned), if one chunk has
    /// them all. The range must lie in the file.
    pub async fn within_a_piece(&self, file: &File, range: Range<u64>) -> Result<Option<Bytes>> {
        let cut = |bytes: &Bytes, it: Range<u64>| bytes.slice(it.start as usize..it.end as usize);
        let (piece, range) = match &file.content {
            Content::Inline(bytes) => return Ok(Some(cut(bytes, range))),
            &Content::Piece { hash, bytes } => (Part { hash, bytes }, range),
            Content::Listed { list, .. } => {
                match self.parts_with(Part { hash: list.hash, bytes: file.bytes() }, range).await? {
                    (ChunkList { parts, .. }, range) if parts.len() == 1 => (parts[0], range),
                    _ => return Ok(None),
                }
            }
        };
        match self.piece(piece.hash).await? {
            bytes if bytes.len() as u64 == piece.bytes => Ok(Some(cut(&bytes, range))),
            _ => Err(FileError::Mismatch(piece.hash).into()),
        }
    }

    /// Refuses a file that has been taken down.
    pub async fn check_not_banned(&self, file: &File) -> Result {
        self.checked_hash(file).await.map(drop)
    }

    /// The same, and gives its [hash](File::hash), which a small file's bytes are read for.
    pub async fn checked_hash(&self, file: &File) -> Result<Hash> {
        let hash = file.hash();
        refuse_if(self.0.is_banned(File::ban_of(hash)).await?).map(|()| hash)
    }

    /// A chunk that a tree names.
    #[doc(hidden)]
    pub async fn chunk(&self, hash: Hash) -> Result<Bytes> {
        self.0.get(hash).await?.ok_or_else(|| {
            Error::Broken(format!(
                "the fabric lacks chunk {hash}; its version may have been retired"
            ))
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

    /// The next entry. After an error, some may have been left out.
    pub async fn next(&mut self) -> Result<Option<Entry>> {
        self.next_but(&mut |_| false).await
    }

    /// The same, but it leaves out and does not read each stretch that the caller `has`.
    pub async fn next_but(&mut self, has: &mut Has<'_>) -> Result<Option<Entry>> {
        self.fill(has).await?;
        Ok(self.ready.pop_front())
    }

    /// Has two listings that have not begun leave out the pages that both have.
    pub(crate) async fn leave_out_shared(&mut self, other: &mut Listing<S>) -> Result {
        let mut both = [self, other];
        for it in &mut both {
            let Some(top) = it.top.take() else { continue };
            let page = it.datasets.page(top, None, false).await?;
            it.take(page);
        }
        loop {
            let [a, b] = [0, 1]
                .map(|at| BTreeSet::from_iter(both[at].unread.iter().map(|it| it.1.node.hash)));
            for it in &mut both {
                it.unread
                    .retain(|(_, it)| !(a.contains(&it.node.hash) && b.contains(&it.node.hash)));
            }
            let height = both.iter().flat_map(|it| &it.unread).map(|it| it.0).max();
            if height.is_none_or(|it| it == 0) {
                return Ok(());
            }
            // All that one of them has yet to read is of one height.
            for it in both.iter_mut().filter(|it| it.unread.last().map(|it| it.0) == height) {
                for some in core::mem::take(&mut it.unread).chunks(READ_AHEAD) {
                    let read = |at: &(u16, Branch)| {
                        it.datasets.page(at.1.node.hash, Some(at.clone()), false)
                    };
                    let pages = try_join_all(Vec::from_iter(some.iter().map(read))).await?;
                    pages.into_iter().for_each(|page| it.take(page));
                }
            }
        }
    }

    fn take(&mut self, page: Arc<Page>) {
        match Arc::unwrap_or_clone(page) {
            Page::Entries(entries) => {
                self.width = READ_AHEAD.min(self.width + 1);
                self.ready.extend(entries.into_iter().filter(|it| it.cmp_key(&self.from).is_ge()));
            }
            Page::Branches { depth, branches } => {
                self.unread.extend(branches.into_iter().rev().map(|it| (depth.into(), it)));
            }
        }
    }

    async fn fill(&mut self, has: &mut Has<'_>) -> Result {
        while self.ready.is_empty() && (self.top.is_some() || !self.unread.is_empty()) {
            let mut reads =
                Vec::from_iter(self.top.take().map(|top| self.datasets.page(top, None, false)));
            while reads.len() < self.width
                && let Some((height, branch)) =
                    self.unread.pop_if(|it| it.0 == 0 || reads.is_empty())
            {
                if branch.last >= self.from && !has(&branch) {
                    reads.push(self.datasets.page(branch.node.hash, Some((height, branch)), false));
                    if height > 0 {
                        break;
                    }
                }
            }
            try_join_all(reads).await?.into_iter().for_each(|page| self.take(page));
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
