//! Makes a folder on disk equal to one in a version.

use super::copy::{Beside, Copy, Origin, Scope, remove_unfinished};
use super::drafts::{self, Drafts, Unsynced};
use super::folder::{Folder, modified, name_in, split, unfinished_name};
use super::leftovers::{Leftovers, Sweeper};
use super::swaps::{Fate, SHELF};
use super::{notes, off_thread};
use crate::Client;
use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use futures_util::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use rustix::fs::{FileType, Stat};
use selvedge_dataset::{Address, Branch, Datasets, Entry, Error, File, Kind, Listing};
use selvedge_dataset::{Modified, Node, Store, Version, check_depth, join};
use selvedge_types::operation::Failure;
use selvedge_types::{Bytes, Duration, file};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::Semaphore;

/// The most files and folders under way, and the most pieces of all of them.
const JOBS: usize = 128;
const PIECES: usize = 256;

/// How many of a folder's entries one job takes.
const BATCH: usize = 256;

/// One job's small files end once they have so many bytes, or so many pieces.
const DRAFTED_BYTES: u64 = 512 << 10;
const DRAFTED_PIECES: u64 = 16;

/// How many paths an error names.
const NAMED: usize = 5;

/// With no confirmed view by then, a fetch goes on, and asks the holders about takedowns.
const VIEW_WAIT: Duration = Duration::from_secs(2);

const CHANGED: &str = "changed during the fetch, or the disk takes another name for the same";

/// What a fetch did.
#[derive(Clone, Debug)]
pub struct Fetched {
    /// The one version that all of it is from.
    pub version: Version,
    /// What the version lacks, and the folder still has.
    pub left: Vec<PathBuf>,
    /// The files that were taken down by its end.
    pub taken_down: Vec<PathBuf>,
    /// Where it has moved old files that may be the user's: those that may have a writer, and
    /// those of a retired version with no note to prove it. Earlier releases made none.
    pub replaced: Option<PathBuf>,
}

enum Job {
    Folder(Box<Unfinished>),
    /// Writes a large file into a folder.
    Write(Vec<u8>, Entry),
    /// Writes small files and links into a folder, as drafts.
    Draft(Vec<u8>, Vec<Entry>),
    /// Syncs drafts, which are then named.
    Sync(Vec<Drafts>),
    Name(Drafts),
    /// Gives a file or a link that is in a folder the entry's time, and a file its note.
    Adopt(Vec<u8>, Entry),
}

/// A folder that has yet to be gone through.
struct Unfinished {
    path: Vec<u8>,
    node: Node,
    listing: Listing<Beside>,
    /// The keys on disk that its entries have yet to match.
    extra: Option<BTreeSet<Vec<u8>>>,
}

/// What is left to do after a job.
enum Next {
    Job(Job),
    Drafted(Drafts),
    /// These wait for the end, since other files may need their pieces.
    Sweep(Vec<u8>, BTreeSet<Vec<u8>>),
    /// So does a folder's time, which every change in it sets.
    Date(Vec<u8>, Modified),
    TakenDown(Vec<u8>, Kind),
    /// It has what no version is known to have, and stays.
    Edited(Vec<u8>),
}

struct Fetch<'a, P> {
    datasets: Datasets<Beside>,
    copy: Arc<Copy>,
    sweeper: Sweeper<'a>,
    pieces: Semaphore,
    progress: P,
    /// How many the client had heard of before it looked at any file.
    takedowns: u64,
}

impl Client {
    /// Makes `to` a copy of the folder or file at `address`, and writes nothing outside that.
    /// A file goes into no folder, and a link alone is refused. Whatever `to` has already is not
    /// moved again. `progress` is told of bytes of files as they are done, and of how many there
    /// are in all. All is on disk when it returns.
    ///
    /// It fails rather than destroy what is saved meanwhile, or an edit that `leftovers` spares.
    pub async fn fetch(
        &self,
        address: &Address,
        to: &Path,
        leftovers: Leftovers,
        progress: impl Fn(u64, u64) + Sync,
    ) -> Result<Fetched> {
        let (version, mut entry) = self.datasets().open(address).await?;
        let (mut root, mut only) = (to.to_owned(), None);
        if !matches!(entry.kind, Kind::Folder(_)) {
            // The next fetch would follow a link at `to`, to wherever its publisher has chosen.
            if let Kind::Link(target) = &entry.kind {
                bail!("{address} is a link to {}: fetch that", String::from_utf8_lossy(target));
            }
            let last = to.as_os_str().as_bytes().rsplit(|it| *it == b'/').next();
            let is_folder = to.is_dir() || matches!(last, Some(b"" | b"."));
            // Once a version has a folder there, the same command would write over all of `to`.
            let Some(name) = to.file_name().filter(|_| !is_folder) else {
                let copy = to.join(&*String::from_utf8_lossy(&entry.name));
                bail!("{address} is a file, so name its copy, such as {copy:?}, and not a folder");
            };
            entry.name = Bytes::copy_from_slice(name.as_bytes());
            root = Path::new(".").join(to.with_file_name(""));
            only = Some(entry.name.clone());
        }
        if !self.has_recent_view() {
            drop(tokio::time::timeout(VIEW_WAIT, self.current_view()).await);
        }
        let (client, takedowns) = (self.clone(), self.takedowns());
        let is_sparing = leftovers == Leftovers::RemovePublished;
        let may_list = match entry.kind {
            Kind::Folder(node) if is_sparing => {
                self.datasets().child(node, notes::LIST).await?.is_none()
            }
            _ => is_sparing && entry.name != notes::LIST,
        };
        let scope =
            Scope { dataset: address.name.clone(), only: only.clone(), is_sparing, may_list };
        let path = root.clone();
        let copy = Arc::new(off_thread(move || Copy::read(&client, path, &scope)).await?);
        let total = entry.kind.totals().bytes;
        let fetch = Fetch {
            datasets: Datasets(Beside(self.clone(), copy.clone())),
            sweeper: Sweeper::new(
                self,
                copy.clone(),
                address,
                only.is_some(),
                version.number,
                leftovers,
            ),
            pieces: Semaphore::new(PIECES),
            progress: |bytes| progress(bytes, total),
            copy,
            takedowns,
        };
        let first = match entry.kind {
            Kind::Folder(_) => fetch.enter(Vec::new(), &entry),
            _ => fetch.place_alone(entry.clone()).await?,
        };
        let fetched = Fetched { version, left: Vec::new(), taken_down: Vec::new(), replaced: None };
        let (fetched, copy) = (fetch.run(&entry, first, fetched).await, fetch.copy.clone());
        drop(fetch);
        // After an error, other jobs' writes may still be under way.
        while Arc::strong_count(&copy) > 1 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let fetched = off_thread(move || conclude(&copy, fetched)).await;
        if fetched.as_ref().is_err_and(|it| kind_of(it) == Some(ErrorKind::Unsupported)) {
            drop(off_thread(move || remove_unfinished(&root, only.as_deref())).await);
            return fetched;
        }
        // The next try would copy their pieces, and so need yet more room.
        if fetched.as_ref().is_err_and(is_out_of_room)
            && off_thread(move || remove_unfinished(&root, only.as_deref())).await.is_ok()
        {
            return fetched.context("unfinished files are now removed, so another try may fit");
        }
        fetched
    }

    fn takedowns(&self) -> u64 {
        self.view().map_or(0, |view| view.takedowns())
    }
}

impl<P: Fn(u64) + Sync> Fetch<'_, P> {
    async fn run(&self, top: &Entry, mut todo: Vec<Next>, mut fetched: Fetched) -> Result<Fetched> {
        let (mut running, mut sweeps, mut dates) =
            (FuturesUnordered::new(), Vec::new(), Vec::new());
        let (mut unchecked, mut taken_down, mut edited) = (Some(top), BTreeMap::new(), Vec::new());
        let mut unsynced = Unsynced::default();
        loop {
            while running.len() < JOBS
                && let Some(next) = todo.pop()
            {
                match next {
                    Next::Job(job) => running.push(self.work(job)),
                    Next::Drafted(drafts) => unsynced.add(&self.copy, drafts),
                    Next::Sweep(folder, keys) => sweeps.push((folder, keys)),
                    Next::Date(folder, modified) => dates.push((folder, modified)),
                    Next::TakenDown(path, kind) => _ = taken_down.insert(path, kind),
                    Next::Edited(path) => edited.push(path),
                }
            }
            if let Some(all) = unsynced.take(running.is_empty()) {
                running.push(self.work(Job::Sync(all)));
            }
            let ended = running.try_next().await;
            if ended.is_err() {
                running.clear();
                self.name_what_is_whole(std::mem::take(&mut todo), &mut unsynced).await;
            }
            todo.extend(match ended? {
                Some(next) => next,
                None if let Some(top) = unchecked.take() => {
                    self.look_back(top, &taken_down).await?
                }
                None => break,
            });
        }
        let is_exact = self.sweeper.rule == Leftovers::RemoveAll;
        for (path, kind) in taken_down {
            fetched.taken_down.push(self.copy.locate(&path));
            // The fabric no longer gives these bytes, so only an exact mirror loses them.
            if is_exact {
                self.sweeper.remove_banned(path, &kind).await?;
            }
        }
        let mut left = Vec::new();
        for (folder, keys) in sweeps {
            left.extend(
                self.sweeper.sweep(&folder, keys).await?.iter().map(|it| join(&folder, it)),
            );
        }
        fetched.left.extend(left.iter().map(|path| self.copy.locate(path)));
        left.retain(|path| self.copy.item(path).is_none_or(|it| it.origin == Origin::Unknown));
        let (copy, is_noted) =
            (self.copy.clone(), !is_exact && matches!(top.kind, Kind::Folder(_)));
        self.in_folder(b"", move |root| {
            copy.settle()?;
            if is_noted {
                copy.notes.complete(root, &left);
            }
            copy.notes.save(root);
            for (path, modified) in dates {
                match root.at(&path)?.set_time(b".", modified) {
                    // In a mirror that a group shares, only a folder's owner may.
                    Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
                    set => set?,
                }
            }
            root.sync_disk()
        })
        .await?;
        edited.sort_unstable();
        ensure!(
            edited.is_empty(),
            "all was fetched but {}, where the copy has data that no kept version has; move that \
             away, or give --delete to replace it",
            some_of(&self.copy, &edited)
        );
        Ok(fetched)
    }

    async fn work(&self, job: Job) -> Result<Vec<Next>> {
        let (above, entry) = match job {
            Job::Folder(folder) => return self.go_through(folder).await,
            Job::Draft(above, entries) => return self.draft(above, entries).await,
            Job::Sync(all) => {
                self.in_folder(b"", Folder::sync_disk).await?;
                return Ok(Vec::from_iter(all.into_iter().map(|it| Next::Job(Job::Name(it)))));
            }
            Job::Name(drafts) => return self.name(drafts).await.map(|()| Vec::new()),
            Job::Adopt(above, entry) => match self.adopt(&above, entry.clone()).await {
                // Only a file's owner may set its time, but others may replace it.
                Err(error) if kind_of(&error) == Some(ErrorKind::PermissionDenied) => {
                    return Ok(writes(&above, vec![entry]));
                }
                adopted => return adopted.map(|()| Vec::new()),
            },
            Job::Write(above, entry) => (above, entry),
        };
        let path = join(&above, &entry.name);
        let Some(fate) = self.sweeper.fate(&path, &entry.kind).await? else {
            return Ok(vec![Next::Edited(path)]);
        };
        match self.write(&above, entry.clone(), fate).await {
            Err(error) if error.downcast_ref().is_some_and(is_takedown) => {
                Ok(vec![Next::TakenDown(path, entry.kind)])
            }
            written => written.map(|()| Vec::new()),
        }
    }

    async fn draft(&self, above: Vec<u8>, entries: Vec<Entry>) -> Result<Vec<Next>> {
        let pieces = entries.iter().map(|it| it.kind.totals().chunks.min(PIECES as u64));
        let _room = self
            .pieces
            .acquire_many(pieces.sum::<u64>().clamp(1, 2 * DRAFTED_PIECES) as u32)
            .await?;
        let read = |entry: Entry| async {
            let path = join(&above, &entry.name);
            let Some(fate) = self.sweeper.fate(&path, &entry.kind).await? else {
                return Ok(Err(Next::Edited(path)));
            };
            let bytes = match &entry.kind {
                Kind::File(file) => self.datasets.bytes(file).await,
                _ => Ok(Vec::new()),
            };
            match bytes {
                Err(error) if is_takedown(&error) => Ok(Err(Next::TakenDown(path, entry.kind))),
                bytes => anyhow::Ok(Ok((entry, fate, bytes?))),
            }
        };
        let (mut next, mut whole) = (Vec::new(), Vec::new());
        let mut reads = stream::iter(entries).map(read).buffer_unordered(DRAFTED_PIECES as usize);
        while let Some(read) = reads.try_next().await? {
            match read {
                Ok(read) => whole.push(read),
                Err(left_out) => next.push(left_out),
            }
        }
        drop(reads);
        let bytes = whole.iter().map(|it| it.2.len() as u64).sum();
        let (copy, inner) = (self.copy.clone(), above.clone());
        let drafts = self.in_folder(&above, move |it| copy.draft_all(it, &inner, whole)).await?;
        (self.progress)(bytes);
        next.push(Next::Drafted((above, drafts)));
        Ok(next)
    }

    async fn name(&self, drafts: Drafts) -> Result<()> {
        let (copy, above) = (self.copy.clone(), drafts.0.clone());
        match self.in_folder(&above, move |folder| copy.name_all(folder, &drafts)).await? {
            Some(path) => bail!("{} {CHANGED}", self.copy.locate(&path).display()),
            None => Ok(()),
        }
    }

    /// Spares a fetch that has failed from leaving thousands of drafts, as far as the disk allows.
    async fn name_what_is_whole(&self, todo: Vec<Next>, unsynced: &mut Unsynced) {
        for next in todo {
            if let Next::Drafted(drafts) | Next::Job(Job::Name(drafts)) = next {
                unsynced.add(&self.copy, drafts);
            }
        }
        if let Some(all) = unsynced.take(true)
            && self.in_folder(b"", Folder::sync_disk).await.is_ok()
        {
            join_all(all.into_iter().map(|it| self.name(it))).await;
        }
    }

    async fn adopt(&self, above: &[u8], Entry { name, modified: time, kind }: Entry) -> Result<()> {
        self.change(join(above, &name), move |copy, folder, path| {
            let Some(stat) = folder.find(&name)? else { return Ok(false) };
            let Some(item) = copy.unchanged(path, &stat) else { return Ok(false) };
            if matches!(kind, Kind::File(_)) && item.origin != Origin::Fetch {
                copy.notes.add(&copy.root, &folder.read(&name)?, path, item.content);
            }
            if modified(&stat) != time {
                folder.set_time(&name, time)?;
            }
            Ok(true)
        })
        .await
    }

    /// Leaves out the files that were taken down after their turn. The `known` ones are out already.
    async fn look_back(&self, top: &Entry, known: &BTreeMap<Vec<u8>, Kind>) -> Result<Vec<Next>> {
        let (Beside(client, _), mut next) = (&self.datasets.0, Vec::new());
        drop(tokio::time::timeout(VIEW_WAIT, client.current_view()).await);
        let mut check = |path: &[u8], entry: &Entry| {
            if matches!(&entry.kind, Kind::File(it) if client.knows_ban(&it.ban()))
                && !known.contains_key(path)
            {
                next.push(Next::TakenDown(path.into(), entry.kind.clone()));
            }
        };
        match top.kind {
            _ if client.takedowns() == self.takedowns => {}
            Kind::Folder(node) => {
                let mut walk = self.datasets.walk(node);
                while let Some((path, entry)) = walk.next().await? {
                    check(&path, &entry);
                }
            }
            _ => check(&top.name, top),
        }
        Ok(next)
    }

    fn enter(&self, path: Vec<u8>, entry: &Entry) -> Vec<Next> {
        // The folder that the user named may be another's, such as /tmp.
        let mut next =
            Vec::from_iter((!path.is_empty()).then(|| Next::Date(path.clone(), entry.modified)));
        match entry.kind {
            Kind::Folder(node) if !self.copy.has(&path, &entry.kind) => {
                let listing = self.datasets.entries(node);
                let folder = Unfinished { path, node, listing, extra: None };
                next.push(Next::Job(Job::Folder(Box::new(folder))));
            }
            _ => (self.progress)(entry.kind.totals().bytes),
        }
        next
    }

    async fn go_through(&self, folder: Box<Unfinished>) -> Result<Vec<Next>> {
        let Unfinished { path, node, mut listing, extra } = *folder;
        let mut extra = match extra {
            Some(extra) => extra,
            None => BTreeSet::from_iter(self.in_folder(&path, Folder::keys).await?),
        };
        let mut has = |Branch { first, last, node }: &Branch| {
            let has = self.copy.has_stretch(&path, node);
            if has {
                extra.extract_if(first.to_vec()..=last.to_vec(), |_| true).for_each(drop);
                (self.progress)(node.totals.bytes);
            }
            has
        };
        let mut entries = Vec::new();
        while entries.len() < BATCH
            && let Some(entry) = listing.next_but(&mut has).await?
        {
            entries.push(entry);
        }
        let (is_over, mut placed, mut unwritten) = (entries.len() < BATCH, Vec::new(), Vec::new());
        for (entry, mut found) in self.look_for(&path, entries).await? {
            let key = found.map(|stat| Entry::key_of(&entry.name, type_of(&stat).is_dir()));
            let own = extra.take(&key.unwrap_or_else(|| entry.key()));
            if let Some(stat) = found.take_if(|stat| own.is_none() || !fits(stat, &entry)) {
                let key = match own {
                    Some(key) => key,
                    None => self.take_twin(&path, node, &entry.name, &mut extra).await?,
                };
                let is_gone = self.sweeper.sweep(&path, [key].into()).await?.is_empty();
                ensure!(is_gone, "{}, and has other data", self.obstacle(&path, &entry, &stat));
            }
            if let Kind::Folder(_) = entry.kind {
                let inner = join(&path, &entry.name);
                check_depth(&inner)?;
                if found.is_none() {
                    self.change(inner, Copy::add_folder).await?;
                }
            }
            placed.extend(self.place(&path, entry, found, &mut unwritten).await?);
        }
        let written = writes(&path, unwritten);
        let then = match is_over {
            true => (!extra.is_empty()).then_some(Next::Sweep(path, extra)),
            false => {
                let folder = Unfinished { path, node, listing, extra: Some(extra) };
                Some(Next::Job(Job::Folder(Box::new(folder))))
            }
        };
        Ok(then.into_iter().chain(placed).chain(written).collect())
    }

    /// Pairs each entry with what its name leads to on disk.
    async fn look_for(
        &self,
        above: &[u8],
        entries: Vec<Entry>,
    ) -> Result<Vec<(Entry, Option<Stat>)>> {
        self.in_folder(above, |folder| {
            entries.into_iter().map(|it| folder.find(&it.name).map(|found| (it, found))).collect()
        })
        .await
    }

    /// Takes from `extra` the key that `name` leads to on a disk that ignores case.
    async fn take_twin(
        &self,
        above: &[u8],
        folder: Node,
        name: &[u8],
        extra: &mut BTreeSet<Vec<u8>>,
    ) -> Result<Vec<u8>> {
        let folded = |key: &[u8]| String::from_utf8_lossy(name_in(key)).to_lowercase();
        let wanted = folded(name);
        let twin = extra.extract_if(.., |key| folded(key) == wanted).next();
        match twin {
            Some(key) if self.datasets.child(folder, name_in(&key)).await?.is_none() => Ok(key),
            _ => bail!("{} {CHANGED}", self.copy.locate(&join(above, name)).display()),
        }
    }

    fn obstacle(&self, above: &[u8], entry: &Entry, found: &Stat) -> String {
        let path = self.copy.locate(&join(above, &entry.name));
        let [found, wanted] = [type_of(found), type_for(entry)].map(|it| match it {
            FileType::RegularFile => "file",
            FileType::Directory => "folder",
            FileType::Symlink => "link",
            _ => "special file",
        });
        format!("the {found} {} is where a {wanted} belongs", path.display())
    }

    /// Begins the fetch of one file or link, which replaces nothing of another type.
    async fn place_alone(&self, entry: Entry) -> Result<Vec<Next>> {
        let (entry, found) = self.look_for(b"", vec![entry]).await?.remove(0);
        if let Some(stat) = found.filter(|stat| !fits(stat, &entry)) {
            bail!(self.obstacle(b"", &entry, &stat));
        }
        let mut unwritten = Vec::new();
        let mut next = self.place(b"", entry, found, &mut unwritten).await?;
        next.extend(writes(b"", unwritten));
        next.push(Next::Sweep(Vec::new(), self.copy.unfinished.iter().cloned().collect()));
        Ok(next)
    }

    /// Says what an entry needs, whose name has something of its type or had nothing.
    async fn place(
        &self,
        above: &[u8],
        entry: Entry,
        found: Option<Stat>,
        unwritten: &mut Vec<Entry>,
    ) -> Result<Vec<Next>> {
        let path = join(above, &entry.name);
        if let Kind::Folder(_) = entry.kind {
            return Ok(self.enter(path, &entry));
        }
        // A new time would also be that of its other names, which may lie anywhere.
        let can_stay = |stat: &Stat| modified(stat) == entry.modified || stat.st_nlink <= 1;
        let Some(stat) = found.filter(|it| can_stay(it) && self.copy.has(&path, &entry.kind))
        else {
            unwritten.push(entry);
            return Ok(Vec::new());
        };
        if let Kind::File(file) = &entry.kind {
            match self.datasets.check_not_banned(file).await {
                Err(error) if is_takedown(&error) => {
                    return Ok(vec![Next::TakenDown(path, entry.kind)]);
                }
                checked => checked?,
            }
            (self.progress)(file.bytes());
        }
        let lacks_note = matches!(entry.kind, Kind::File(_))
            && self.copy.item(&path).is_some_and(|it| it.origin != Origin::Fetch);
        let is_due = lacks_note || modified(&stat) != entry.modified;
        Ok(Vec::from_iter(is_due.then(|| Next::Job(Job::Adopt(above.into(), entry)))))
    }

    /// A file that fails stays under its unfinished name, where the next fetch finds its pieces,
    /// unless it is taken down or the disk is full.
    async fn write(&self, above: &[u8], entry: Entry, fate: Fate) -> Result<()> {
        let Entry { name, modified, kind } = entry;
        let (draft, path) = (Bytes::from(unfinished_name(&name)), join(above, &name));
        let Kind::File(file) = &kind else { unreachable!("only a file is large") };
        let written = self.write_file(&path, draft.clone(), file, modified).await;
        if written.as_ref().is_err_and(|it| it.downcast_ref().is_some_and(is_takedown)) {
            self.sweeper.sweep(above, [draft.to_vec()].into()).await?;
        }
        written?;
        self.change(path, move |copy, it, path| copy.replace(it, (&draft, &kind), path, fate)).await
    }

    async fn write_file(
        &self,
        path: &[u8],
        name: Bytes,
        file: &File,
        time: Modified,
    ) -> Result<()> {
        let above = split(path).0;
        let window = Kind::File(file.clone()).totals().chunks.clamp(1, 2 * file::WINDOW as u64);
        let _room = self.pieces.acquire_many(window as u32).await?;
        let pieces = self.datasets.read(file, 0..file.bytes(), window as usize).await?;
        let (mut pieces, mut left, mut open) = (pieces.ready_chunks(32), file.bytes(), None);
        loop {
            let some: Vec<_> =
                pieces.next().await.into_iter().flatten().collect::<Result<_, _>>()?;
            let bytes = some.iter().map(|piece| piece.len() as u64).sum();
            left -= bytes;
            let (name, path, copy) = (name.clone(), path.to_vec(), self.copy.clone());
            let file = file.clone();
            let write = move |folder: &Folder| {
                let mut open =
                    open.map_or_else(|| copy.begin_file(folder, &name, &path, &file), Ok)?;
                some.iter().try_for_each(|piece| open.write_all(piece))?;
                if left == 0 {
                    copy.end_file((folder, &name, &open), &path, file.hash(), time)?;
                    open.sync_all()?;
                }
                Ok(Some(open))
            };
            open = self.in_folder(above, write).await?;
            (self.progress)(bytes);
            if left == 0 {
                return Ok(());
            }
            assert!(bytes > 0, "a read gives all its bytes, or fails");
        }
    }

    /// Changes what is at `path`, through its folder. `change` declines if somebody else has.
    async fn change(
        &self,
        path: Vec<u8>,
        change: impl FnOnce(&Copy, &Folder, &[u8]) -> std::io::Result<bool> + Send + 'static,
    ) -> Result<()> {
        let (copy, inner) = (self.copy.clone(), path.clone());
        let change = move |it: &Folder| change(&copy, it, &inner);
        let is_made = self.in_folder(split(&path).0, change).await?;
        ensure!(is_made, "{} {CHANGED}", self.copy.locate(&path).display());
        Ok(())
    }

    async fn in_folder<T: Send + 'static>(
        &self,
        path: &[u8],
        work: impl FnOnce(&Folder) -> std::io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (copy, inner) = (self.copy.clone(), path.to_vec());
        let done = off_thread(move || work(&copy.root.at(&inner)?)).await;
        done.with_context(|| format!("can't write in {}", self.copy.locate(path).display()))
    }
}

/// The jobs that write these files and links into the folder at `above`.
fn writes(above: &[u8], entries: Vec<Entry>) -> Vec<Next> {
    let (mut jobs, mut small, mut bytes, mut pieces) = (Vec::new(), Vec::new(), 0, 0);
    for entry in entries {
        let totals = entry.kind.totals();
        if totals.bytes > drafts::FILE_BYTES {
            jobs.push(Job::Write(above.into(), entry));
            continue;
        }
        small.push(entry);
        (bytes, pieces) = (bytes + totals.bytes, pieces + totals.chunks);
        if bytes >= DRAFTED_BYTES || pieces >= DRAFTED_PIECES {
            jobs.push(Job::Draft(above.into(), std::mem::take(&mut small)));
            (bytes, pieces) = (0, 0);
        }
    }
    jobs.extend((!small.is_empty()).then(|| Job::Draft(above.into(), small)));
    Vec::from_iter(jobs.into_iter().map(Next::Job))
}

fn is_takedown(error: &Error) -> bool {
    matches!(error, Error::Fabric(Failure::Gone(_)))
}

fn kind_of(error: &anyhow::Error) -> Option<ErrorKind> {
    error.downcast_ref().map(std::io::Error::kind)
}

fn is_out_of_room(error: &anyhow::Error) -> bool {
    matches!(kind_of(error), Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

/// Adds to the outcome what the judging has spared.
fn conclude(copy: &Copy, fetched: Result<Fetched>) -> Result<Fetched> {
    copy.notes.save(&copy.root);
    let (settled, spared) = (copy.settle(), copy.take_spared());
    let replaced = spared.has_shelved.then(|| copy.locate(SHELF));
    let fetched = fetched.and_then(|it| Ok(settled.map(|()| Fetched { replaced, ..it })?));
    if spared.saved.is_empty() {
        return fetched;
    }
    let saved = some_of(copy, &spared.saved);
    let kept = format!("kept {saved}, which a program has changed or still has open for writing");
    Err(fetched.map_or_else(|error| error.context(kept.clone()), |_| anyhow!(kept.clone())))
}

fn some_of<'a>(copy: &Copy, paths: impl IntoIterator<Item = &'a Vec<u8>>) -> String {
    let mut paths = paths.into_iter().map(|it| copy.locate(it).display().to_string());
    let named = Vec::from_iter(paths.by_ref().take(NAMED)).join(", ");
    match paths.count() {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}

fn type_of(stat: &Stat) -> FileType {
    FileType::from_raw_mode(stat.st_mode)
}

fn type_for(entry: &Entry) -> FileType {
    match entry.kind {
        Kind::File(_) => FileType::RegularFile,
        Kind::Folder(_) => FileType::Directory,
        Kind::Link(_) => FileType::Symlink,
    }
}

fn fits(stat: &Stat, entry: &Entry) -> bool {
    type_of(stat) == type_for(entry)
}
