//! Goes through an origin a folder at a time, in the order of paths.
//!
//! No server's own order is trusted, since a name that came late would pass for a deletion. So each
//! folder is listed whole and sorted, and is kept until the pass has left it.

use crate::budget::{Account, Charge};
use crate::folders::beneath;
use futures_util::{Stream, stream};
use reqwest::Method;
use selvedge_dataset::check_depth;
use selvedge_mirror::{Body, Fault, Listed, Origin, Validator};
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use url::Url;

/// The most pages of one folder's listing.
const MOST_PAGES: usize = 20_000;
/// About what a name, its detail and a page take in memory, beside their text.
const NAME_BYTES: usize = 80;
const DETAIL_BYTES: usize = 128;

/// Folders of numbered folders repeat their names for a few levels. A loop still does after so many.
const NUMBERED: usize = 4;
const LOOPED: usize = 12;

pub type Reading = (Validator, Body);

/// A server with folders of files. `at` is a path's address, if a page or a redirect has given one.
pub trait Server: Sync {
    /// See [`Origin::lists_all`].
    fn lists_all(&self) -> bool;

    /// What is straight in a folder. A folder's path ends with a `/`, unless it is the root's.
    fn folder(
        &self,
        path: &[u8],
        at: Option<Url>,
        account: &Account,
    ) -> impl Future<Output = Result<Folder, Fault>> + Send;

    /// Asks for a file but for its `first` bytes, unless the server says that there is none.
    fn file(
        &self,
        method: Method,
        path: &[u8],
        at: Option<Url>,
        first: u64,
    ) -> impl Future<Output = Result<Option<Reading>, Fault>> + Send;
}

/// What a listing may say of a name.
#[derive(PartialEq)]
pub enum Detail {
    Validator(Validator),
    Address(Url),
}

struct Name {
    /// With a `/` after a folder's.
    name: Box<[u8]>,
    detail: Option<Box<Detail>>,
}

/// A listing.
pub struct Folder {
    /// Where a redirect has led.
    pub moved: Option<Url>,
    names: Vec<Name>,
    pages: usize,
    charge: Charge,
}

impl Folder {
    pub fn new(account: &Account) -> Folder {
        Folder { moved: None, names: Vec::new(), pages: 1, charge: account.open() }
    }

    /// Whether a name has been added since it had so many, that was not among those.
    pub fn has_grown_from(&self, count: usize) -> bool {
        let (old, new) = self.names.split_at(count);
        let mut new = BTreeSet::from_iter(new.iter().map(|it| &it.name));
        old.iter().for_each(|it| _ = new.remove(&it.name));
        !new.is_empty()
    }

    /// Whether any of `names` was among its first `count`.
    pub fn had_any(&self, count: usize, names: &BTreeSet<Vec<u8>>) -> bool {
        !names.is_empty() && self.names[..count].iter().any(|it| names.contains(&*it.name))
    }

    pub fn truncate(&mut self, count: usize) {
        self.names.truncate(count);
    }

    pub fn len(&self) -> usize {
        self.names.len()
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    pub fn add(&mut self, name: Vec<u8>, detail: Option<Detail>) -> Result<(), Fault> {
        let more = detail.as_ref().map_or(0, |it| match it {
            Detail::Validator(it) => DETAIL_BYTES + it.tag.as_ref().map_or(0, String::len),
            Detail::Address(it) => DETAIL_BYTES + it.as_str().len(),
        });
        self.charge.add(NAME_BYTES + name.len() + more)?;
        self.names.push(Name { name: name.into(), detail: detail.map(Box::new) });
        Ok(())
    }

    /// Counts a further page, whose address has this size.
    pub fn add_page(&mut self, bytes: usize) -> Result<(), Fault> {
        self.pages += 1;
        if self.pages > MOST_PAGES {
            return Err(Fault::new(format!("its listing has not ended in {MOST_PAGES} pages")));
        }
        self.charge.add(DETAIL_BYTES + bytes)
    }

    /// Keeps each name once. One with several addresses is asked for at its own.
    fn sort(&mut self) {
        self.names.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        self.names.dedup_by(|later, kept| {
            let is_same = later.name == kept.name;
            kept.detail.take_if(|it| is_same && later.detail.as_ref() != Some(it));
            is_same
        });
    }

    fn has(&self, name: &[u8]) -> bool {
        self.names.binary_search_by(|it| (*it.name).cmp(name)).is_ok()
    }

    /// A page may link to a folder both with its `/` and without.
    pub fn drop_stems(&mut self) {
        self.sort();
        let is_stem = |it: &Name| self.has(&[&it.name, &b"/"[..]].concat());
        let mut stems = Vec::from_iter(self.names.iter().map(is_stem)).into_iter();
        self.names.retain(|_| stems.next() == Some(false));
    }

    fn has_names_of(&self, other: &Folder) -> bool {
        self.names.iter().map(|it| &it.name).eq(other.names.iter().map(|it| &it.name))
    }
}

/// What a pass keeps between its slices.
pub struct Open {
    account: Account,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// The folders that it is in, with their paths.
    inside: Vec<(Vec<u8>, Arc<Folder>)>,
    /// The paths that are not at their own addresses.
    moved: BTreeMap<Vec<u8>, (Url, Charge)>,
}

impl Open {
    pub fn new(account: Account) -> Open {
        Open { account, known: Mutex::default() }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics with it")
    }

    fn note_move(&self, path: &[u8], to: &Url) -> Result<(), Fault> {
        let mut charge = self.account.open();
        charge.add(2 * DETAIL_BYTES + path.len() + to.as_str().len())?;
        self.known().moved.insert(path.into(), (to.clone(), charge));
        Ok(())
    }

    /// The address of `path`, if it or a folder above it has moved.
    fn address(&self, path: &[u8]) -> Option<Url> {
        let moved = &self.known().moved;
        let mut above = (0..path.len()).rev().filter(|&it| it == 0 || path[it - 1] == b'/');
        let own = moved.get(path).map(|it| it.0.clone());
        own.or_else(|| above.find_map(|it| Some(beneath(&moved.get(&path[..it])?.0, &path[it..]))))
    }
}

pub struct Walk<'a, S>(pub S, pub &'a Open);

/// A folder that a listing is in.
struct Level {
    folder: Arc<Folder>,
    /// The length of its path, and the place of its next name.
    length: usize,
    next: usize,
    /// The length of the path of a folder, this or one above, whose name a file has too.
    clash: Option<usize>,
}

fn shown(path: &[u8]) -> String {
    format!("{:.300?}", String::from_utf8_lossy(path))
}

impl<S: Server> Walk<'_, S> {
    async fn list_folder(&self, path: &[u8]) -> Result<Folder, Fault> {
        let mut folder = self.0.folder(path, self.1.address(path), &self.1.account).await?;
        folder.sort();
        Ok(folder)
    }

    async fn enter(&self, path: &[u8]) -> Result<Arc<Folder>, Fault> {
        if let Some((_, known)) = self.1.known().inside.iter().find(|it| it.0 == path) {
            return Ok(known.clone());
        }
        check_depth(path)?;
        self.1.known().inside.retain(|it| path.starts_with(&it.0));
        let mut folder = self.list_folder(path).await?;
        folder.charge.add(path.len())?;
        folder.moved.as_ref().map_or(Ok(()), |it| self.1.note_move(path, it))?;
        self.check_loop(path, &folder).await?;
        let folder = Arc::new(folder);
        self.1.known().inside.push((path.into(), folder.clone()));
        Ok(folder)
    }

    /// Refuses a folder that is a link to one above it. Such a link can be followed again and again.
    async fn check_loop(&self, path: &[u8], folder: &Folder) -> Result<(), Fault> {
        let twin = |it: &(Vec<u8>, Arc<Folder>)| it.1.has_names_of(folder).then_some(it.0.len());
        let twins = Vec::from_iter(self.1.known().inside.iter().filter_map(twin));
        let has_files = folder.names.iter().any(|it| !it.name.ends_with(b"/"));
        let Some(&above) = twins.last().filter(|_| has_files || twins.len() >= NUMBERED) else {
            return Ok(());
        };
        let far = [path, &path[above..].repeat(LOOPED)].concat();
        if self.list_folder(&far).await.is_ok_and(|it| it.has_names_of(folder)) {
            let cause = "is a link to a folder above it, so the origin's tree has no end";
            return Err(Fault::new(format!("{} {cause}", shown(path))));
        }
        Ok(())
    }

    /// Goes into the folder `path`, and past what is not `after`.
    async fn level(&self, path: &[u8], after: &[u8], clash: Option<usize>) -> Result<Level, Fault> {
        let (folder, rest) =
            (self.enter(path).await?, after.strip_prefix(path).unwrap_or_default());
        let is_past = |it: &Name| {
            *it.name <= *rest && !(it.name.ends_with(b"/") && rest.starts_with(&it.name))
        };
        Ok(Level { length: path.len(), next: folder.names.partition_point(is_past), folder, clash })
    }

    async fn next(
        &self,
        path: &mut Vec<u8>,
        levels: &mut Vec<Level>,
        after: &[u8],
    ) -> Result<Option<Listed>, Fault> {
        while let Some(level) = levels.last_mut() {
            let Some(Name { name, detail }) = level.folder.names.get(level.next) else {
                levels.pop();
                continue;
            };
            level.next += 1;
            path.truncate(level.length);
            path.extend_from_slice(name);
            let mut validator = None;
            match detail.as_deref() {
                // A redirect may have led on from there since.
                Some(Detail::Address(_)) if self.1.known().moved.contains_key(path) => {}
                Some(Detail::Address(it)) => self.1.note_move(path, it)?,
                Some(Detail::Validator(it)) => validator = Some(it.clone()),
                None => {}
            }
            if let Some(stem) = name.strip_suffix(b"/") {
                let clash = level.clash.or(level.folder.has(stem).then_some(path.len() - 1));
                levels.push(self.level(path, after, clash).await?);
            } else if let Some(length) = level.clash {
                let (file, inner) = (shown(&path[..length]), shown(path));
                let cause = format!("the origin lists {inner} under {file}, which is also a file");
                return Err(Fault::new(cause));
            } else {
                return Ok(Some(Listed { path: path.clone(), validator }));
            }
        }
        Ok(None)
    }
}

impl<S: Server> Origin for Walk<'_, S> {
    fn lists_all(&self) -> bool {
        self.0.lists_all()
    }

    fn list(&self, after: &[u8]) -> impl Stream<Item = Result<Listed, Fault>> {
        self.1.known().moved.retain(|path, _| **path > *after || after.starts_with(path));
        stream::try_unfold(None, move |state| async move {
            let (mut path, mut levels) = match state {
                Some(state) => state,
                None => (Vec::new(), vec![self.level(b"", after, None).await?]),
            };
            let next = self.next(&mut path, &mut levels, after).await?;
            Ok(next.map(|it| (it, Some((path, levels)))))
        })
    }

    async fn look(&self, path: &[u8]) -> Result<Option<Validator>, Fault> {
        Ok(self.0.file(Method::HEAD, path, self.1.address(path), 0).await?.map(|it| it.0))
    }

    async fn read(&self, path: &[u8]) -> Result<Option<Reading>, Fault> {
        self.read_from(path, 0).await
    }

    async fn read_from(&self, path: &[u8], first: u64) -> Result<Option<Reading>, Fault> {
        self.0.file(Method::GET, path, self.1.address(path), first).await
    }
}
