//! Makes a folder on disk equal to one in a version.

use super::copy::{Beside, Copy};
use super::folder::{Folder, unfinished_name};
use super::leftovers::{Leftovers, Sweeper};
use super::off_thread;
use crate::Client;
use anyhow::{Context, Result, bail};
use futures_util::stream::{FuturesUnordered, StreamExt, TryStreamExt};
use selvedge_dataset::{Address, Branch, Content, Datasets, Entry, Error, File, Kind, Listing};
use selvedge_dataset::{Modified, Version, check_depth, join};
use selvedge_types::operation::Failure;
use selvedge_types::{Bytes, file};
use std::collections::BTreeSet;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::Semaphore;

/// The most files and folders under way, and the most pieces of all of them.
const JOBS: usize = 128;
const PIECES: usize = 256;

/// How many of a folder's entries one job takes.
const BATCH: usize = 256;

/// What a fetch did.
#[derive(Clone, Debug)]
pub struct Fetched {
    /// The one version that all of it is from.
    pub version: Version,
    /// What the version lacks, and the folder still has.
    pub left: Vec<PathBuf>,
    /// The files that were not written, since they are taken down.
    pub taken_down: Vec<PathBuf>,
}

enum Job {
    /// Goes on with a folder. `extra` has the keys on disk that its entries have yet to match.
    Folder { path: Vec<u8>, listing: Box<Listing<Beside>>, extra: Option<BTreeSet<Vec<u8>>> },
    /// Writes a file that has chunks of its own into a folder.
    File(Vec<u8>, Entry),
}

/// What is left to do after a job.
enum Next {
    Job(Job),
    /// These wait for the end, since other files may need their pieces.
    Sweep(Vec<u8>, BTreeSet<Vec<u8>>),
    /// So does a folder's time, which every change in it sets.
    Date(Vec<u8>, Modified),
    TakenDown(Vec<u8>),
}

struct Fetch<'a, P> {
    datasets: Datasets<Beside>,
    copy: Arc<Copy>,
    sweeper: Sweeper<'a>,
    pieces: Semaphore,
    progress: P,
}

impl Client {
    /// Writes the folder or file at `address` to `to`, and nothing outside that. A file goes into
    /// `to` if that is a folder. Whatever `to` has already is not moved again. `progress` is told
    /// of bytes of files as they are done, and of how many there are in all.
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
            let is_folder = to.is_dir() || to.as_os_str().as_bytes().ends_with(b"/");
            if let Some(name) = to.file_name().filter(|_| !is_folder) {
                entry.name = Bytes::copy_from_slice(name.as_bytes());
                root = Path::new(".").join(to.with_file_name(""));
            }
            only = Some(entry.name.clone());
        }
        let copy = Arc::new(off_thread(move || Copy::read(root, only.as_deref())).await?);
        let total = entry.kind.totals().bytes;
        let fetch = Fetch {
            datasets: Datasets(Beside(self.clone(), copy.clone())),
            sweeper: Sweeper::new(self, copy.clone(), address, version.number, leftovers),
            pieces: Semaphore::new(PIECES),
            progress: |bytes| progress(bytes, total),
            copy,
        };
        let first = match entry.kind {
            Kind::Folder(_) => fetch.enter(Vec::new(), &entry),
            _ => fetch.place(b"", vec![entry]).await?,
        };
        fetch.run(first, Fetched { version, left: Vec::new(), taken_down: Vec::new() }).await
    }
}

impl<P: Fn(u64) + Sync> Fetch<'_, P> {
    async fn run(&self, mut todo: Vec<Next>, mut fetched: Fetched) -> Result<Fetched> {
        let (mut running, mut sweeps, mut dates) =
            (FuturesUnordered::new(), Vec::new(), Vec::new());
        loop {
            while running.len() < JOBS
                && let Some(next) = todo.pop()
            {
                match next {
                    Next::Job(job) => running.push(self.work(job)),
                    Next::Sweep(folder, keys) => sweeps.push((folder, keys)),
                    Next::Date(folder, modified) => dates.push((folder, modified)),
                    Next::TakenDown(path) => fetched.taken_down.push(self.copy.locate(&path)),
                }
            }
            let Some(next) = running.try_next().await? else { break };
            todo.extend(next);
        }
        for (folder, keys) in sweeps {
            let left = self.sweeper.sweep(&folder, keys).await?;
            fetched.left.extend(left.iter().map(|key| self.copy.locate(&join(&folder, key))));
        }
        self.in_folder(b"", move |root| {
            dates.iter().try_for_each(|(path, modified)| root.at(path)?.set_time(b".", *modified))
        })
        .await?;
        Ok(fetched)
    }

    async fn work(&self, job: Job) -> Result<Vec<Next>> {
        match job {
            Job::Folder { path, listing, extra } => self.go_through(path, listing, extra).await,
            Job::File(folder, entry) => match self.write_file(&folder, entry.clone()).await {
                Err(error) if error.downcast_ref().is_some_and(is_takedown) => {
                    Ok(vec![Next::TakenDown(join(&folder, &entry.name))])
                }
                written => written.map(|()| Vec::new()),
            },
        }
    }

    fn enter(&self, path: Vec<u8>, entry: &Entry) -> Vec<Next> {
        // The folder that the user named may be another's, such as /tmp.
        let mut next =
            Vec::from_iter((!path.is_empty()).then(|| Next::Date(path.clone(), entry.modified)));
        match entry.kind {
            Kind::Folder(node) if !self.copy.has(&path, &entry.kind) => {
                let listing = Box::new(self.datasets.entries(node));
                next.push(Next::Job(Job::Folder { path, listing, extra: None }));
            }
            _ => (self.progress)(entry.kind.totals().bytes),
        }
        next
    }

    async fn go_through(
        &self,
        path: Vec<u8>,
        mut listing: Box<Listing<Beside>>,
        extra: Option<BTreeSet<Vec<u8>>>,
    ) -> Result<Vec<Next>> {
        let mut extra = match extra {
            Some(extra) => extra,
            None => BTreeSet::from_iter(self.in_folder(&path, Folder::keys).await?),
        };
        let mut has = |Branch { first, last, node }: &Branch| {
            let has = self.copy.has(&path, &Kind::Folder(*node));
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
        for entry in &entries {
            extra.remove(&entry.key());
            let is_folder = matches!(entry.kind, Kind::Folder(_));
            if let Some(obstacle) = extra.take(&Entry::key_of(&entry.name, !is_folder))
                && !self.clear(&path, obstacle).await?
            {
                let path = self.copy.locate(&join(&path, &entry.name));
                let (found, wanted) =
                    if is_folder { ("file", "folder") } else { ("folder", "file") };
                bail!(
                    "the {found} {} is where a {wanted} belongs, and has other data",
                    path.display()
                );
            }
        }
        let is_over = entries.len() < BATCH;
        let placed = self.place(&path, entries).await?;
        let then = match is_over {
            true => (!extra.is_empty()).then_some(Next::Sweep(path, extra)),
            false => Some(Next::Job(Job::Folder { path, listing, extra: Some(extra) })),
        };
        Ok(then.into_iter().chain(placed).collect())
    }

    /// Removes what is in an entry's way if that loses no data, and says whether it went.
    async fn clear(&self, folder: &[u8], key: Vec<u8>) -> Result<bool> {
        let name = key.clone();
        let unlink = move |folder: &Folder| match folder.target(&name) {
            Ok(_) => folder.remove(&name).map(|()| true),
            Err(_not_a_link) => Ok(false),
        };
        Ok(self.in_folder(folder, unlink).await?
            || self.sweeper.sweep(folder, [key].into()).await?.is_empty())
    }

    /// Makes whatever needs no further chunk.
    async fn place(&self, folder: &[u8], entries: Vec<Entry>) -> Result<Vec<Next>> {
        let (mut next, mut now) = (Vec::new(), Vec::new());
        for entry in entries {
            let path = join(folder, &entry.name);
            let is_there = self.copy.has(&path, &entry.kind);
            match &entry.kind {
                Kind::Folder(_) => {
                    check_depth(&path)?;
                    next.extend(self.enter(path, &entry));
                }
                Kind::File(file) if is_there => (self.progress)(file.bytes()),
                Kind::File(file @ File { content: Content::Inline(_), .. })
                    if self.datasets.check_not_banned(file).await.is_ok() =>
                {
                    (self.progress)(file.bytes());
                }
                Kind::File(_) => {
                    next.push(Next::Job(Job::File(folder.into(), entry)));
                    continue;
                }
                Kind::Link(_) => {}
            }
            now.push((entry, is_there));
        }
        self.in_folder(folder, move |folder| {
            now.iter().try_for_each(|(entry, is_there)| make(folder, entry, *is_there))
        })
        .await?;
        Ok(next)
    }

    /// A file that fails stays under its unfinished name, where the next fetch finds its pieces.
    async fn write_file(&self, folder: &[u8], entry: Entry) -> Result<()> {
        let Kind::File(file) = entry.kind.clone() else {
            unreachable!("only a file has such a job")
        };
        let window = entry.kind.totals().chunks.clamp(1, 2 * file::WINDOW as u64);
        let _room = self.pieces.acquire_many(window as u32).await?;
        let pieces = self.datasets.read(&file, 0..file.bytes(), window as usize).await?;
        let (mut pieces, mut left) = (pieces.ready_chunks(16), file.bytes());
        let mut writing = (None, unfinished_name(), entry);
        loop {
            let some: Vec<_> =
                pieces.next().await.into_iter().flatten().collect::<Result<_, _>>()?;
            let bytes = some.iter().map(|piece| piece.len() as u64).sum();
            left -= bytes;
            let (open, name, entry) = writing;
            let write = move |folder: &Folder| {
                let mut open = open.map_or_else(|| folder.create(&name, file.is_executable), Ok)?;
                some.iter().try_for_each(|piece| open.write_all(piece))?;
                if left == 0 {
                    folder.finish(&name, &entry)?;
                }
                Ok((Some(open), name, entry))
            };
            writing = self.in_folder(folder, write).await?;
            (self.progress)(bytes);
            if left == 0 {
                return Ok(());
            }
            assert!(bytes > 0, "a read gives all its bytes, or fails");
        }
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

fn is_takedown(error: &Error) -> bool {
    matches!(error, Error::Fabric(Failure::Gone(_)))
}

fn make(folder: &Folder, entry: &Entry, is_there: bool) -> std::io::Result<()> {
    let name = unfinished_name();
    match &entry.kind {
        Kind::Folder(_) => {
            return match folder.create_folder(&entry.name) {
                Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => Ok(()),
                made => made,
            };
        }
        _ if is_there => return folder.set_time(&entry.name, entry.modified),
        Kind::Link(target) => folder.create_link(&name, target)?,
        Kind::File(File { is_executable, content: Content::Inline(bytes) }) => {
            folder.create(&name, *is_executable)?.write_all(bytes)?;
        }
        Kind::File(_) => unreachable!("a file with chunks has a job of its own"),
    }
    folder.finish(&name, entry)
}
