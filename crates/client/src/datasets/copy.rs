//! What an older copy has, so that a fetch moves only the rest, and changes only what it saw.

use super::folder::{Folder, modified, split};
use super::off_thread;
use super::scan::{Reader, Scan};
use crate::Client;
use anyhow::{Context, ensure};
use selvedge_dataset::{Chunk, Entry, Error, Fabric, Kind, Node, Result, Sink};
use selvedge_types::operation::{Done, Operation, Outcome};
use selvedge_types::{Bytes, Duration, Hash};
use std::ffi::OsStr;
use std::io;
use std::os::unix::{ffi::OsStrExt, fs::FileExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex};
use tokio::sync::watch;

/// Stands for what must differ from all that a version can have.
static UNLIKE_ANY: LazyLock<Kind> = LazyLock::new(|| {
    Kind::Link(format!("{:x}{:x}", selvedge_links::random(), selvedge_links::random()).into())
});

/// A fetch that was cut short keeps the folder's lock until its last writes have ended.
const LOCK_TRIES: usize = 100;
const LOCK_PAUSE: Duration = Duration::from_millis(50);

/// The folder that is fetched into, as it was found.
pub struct Copy {
    pub path: PathBuf,
    pub root: Folder,
    /// What earlier fetches of the one file have left.
    pub unfinished: Vec<Vec<u8>>,
    /// Closes once no work on the disk is under way any more.
    pub in_use: watch::Sender<()>,
    found: Found,
    /// Held from finding a name free until it is taken, since the disk may take two names for one.
    naming: Mutex<()>,
    /// Held while a file with several names is changed, which moves the stamp of all of them.
    sharing: Mutex<()>,
}

#[derive(Default)]
struct Found {
    /// Each says that some path has some page, content or entry.
    facts: Vec<Hash>,
    pieces: Vec<Piece>,
    paths: Vec<Box<[u8]>>,
}

struct Piece {
    hash: Hash,
    offset: u64,
    bytes: u32,
    path: u32,
}

fn fact(path: &[u8], about: &str, what: &[&[u8]]) -> Hash {
    Hash::of(&[&[path, about.as_bytes()], what].concat().join(&0))
}

fn content_fact(path: &[u8], kind: &Kind) -> Hash {
    match kind {
        Kind::File(file) => fact(path, "file", &[&file.hash().0, &[file.is_executable.into()]]),
        Kind::Folder(node) => fact(path, "folder", &[&node.hash.0]),
        Kind::Link(target) => fact(path, "link", &[target]),
    }
}

/// The reading of a copy.
struct Survey<'a>(&'a Client, Found);

impl Sink for Survey<'_> {
    fn chunk(&mut self, Chunk { hash, bytes, path, offset }: Chunk) -> Result {
        let Found { facts, pieces, paths } = &mut self.1;
        let Some(offset) = offset else {
            facts.push(fact(path, "page", &[&hash.0]));
            return Ok(());
        };
        if paths.last().is_none_or(|last| **last != *path) {
            paths.push(path.into());
        }
        let (bytes, path) = (bytes.len() as u32, paths.len() as u32 - 1);
        pieces.push(Piece { hash, offset, bytes, path });
        Ok(())
    }
}

impl Reader for Survey<'_> {
    fn note(&mut self, _: &Folder, path: &[u8], _: &rustix::fs::Stat, entry: &mut Entry) {
        self.1.facts.push(content_fact(path, &entry.kind));
        // No page above a file that may be taken down is skipped.
        if let Kind::File(file) = &entry.kind
            && self.0.lists_takedown(&file.ban()) != Some(false)
        {
            entry.kind = UNLIKE_ANY.clone();
        }
    }

    fn unreadable(&mut self, _: Error) -> Result<Kind> {
        Ok(UNLIKE_ANY.clone())
    }
}

/// The reading of one name, just before it is changed.
struct LastLook;

impl Sink for LastLook {
    fn chunk(&mut self, _: Chunk) -> Result {
        Ok(())
    }
}

impl Reader for LastLook {
    fn unreadable(&mut self, _: Error) -> Result<Kind> {
        Ok(UNLIKE_ANY.clone())
    }
}

fn lock(root: &Folder) -> io::Result<bool> {
    for _ in 0..LOCK_TRIES {
        if root.try_lock()? {
            return Ok(true);
        }
        std::thread::sleep(LOCK_PAUSE);
    }
    Ok(false)
}

/// Removes the unfinished files of the folder at `path`, unless another fetch has that by now, or
/// those of `only` one name in it.
pub fn remove_unfinished(path: &Path, only: Option<&[u8]>) -> io::Result<()> {
    let root = Folder::open(path)?;
    match only {
        Some(name) => root.drafts_of(name)?.iter().try_for_each(|key| root.remove(key))?,
        None if lock(&root)? => root.remove_unfinished(),
        None => {}
    }
    Ok(())
}

impl Copy {
    /// Reads all of the folder at `path`, or `only` one name in it.
    pub fn read(client: &Client, path: PathBuf, only: Option<&[u8]>) -> anyhow::Result<Copy> {
        let root = std::fs::create_dir_all(&path).and_then(|()| Folder::open(&path));
        let root = root.with_context(|| format!("can't make the folder {}", path.display()))?;
        let (mut survey, mut unfinished) = (Survey(client, Found::default()), Vec::new());
        let mut scan = Scan::new(&path, &mut survey);
        if let Some(name) = only {
            unfinished =
                root.drafts_of(name).with_context(|| format!("can't read {}", path.display()))?;
            for name in unfinished.iter().map(Vec::as_slice).chain([name]) {
                scan.entry(&root, b"", name)?;
            }
        } else {
            let is_ours = lock(&root).with_context(|| format!("can't lock {}", path.display()))?;
            ensure!(is_ours, "{} is locked, probably by another fetch", path.display());
            scan.folder(&root, b"")?;
        }
        let mut found = survey.1;
        found.facts.sort_unstable();
        found.pieces.sort_unstable_by_key(|piece| piece.hash);
        let (in_use, naming, sharing) = Default::default();
        Ok(Copy { path, root, unfinished, in_use, found, naming, sharing })
    }

    /// Whether `path` had just this content, whatever its own time.
    pub fn has(&self, path: &[u8], kind: &Kind) -> bool {
        self.found.facts.binary_search(&content_fact(path, kind)).is_ok()
    }

    /// Whether the folder at `path` had this stretch of entries, perhaps among others.
    pub fn has_stretch(&self, path: &[u8], page: &Node) -> bool {
        self.found.facts.binary_search(&fact(path, "page", &[&page.hash.0])).is_ok()
    }

    /// Makes a `change` to `path`, which lies in `folder`, unless it now has something that it did
    /// not have when the copy was read. Says whether it did.
    pub fn change_if_as_found(
        &self,
        folder: &Folder,
        path: &[u8],
        change: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<bool> {
        let ((above, name), naming) = (split(path), self.naming.lock());
        let Some(before) = folder.find(name)? else { return change().map(|()| true) };
        drop(naming);
        let _sharing = (before.st_nlink > 1).then(|| self.sharing.lock());
        let now = Scan::new(&self.path, &mut LastLook).entry(folder, above, name);
        let stamp = |stat: &rustix::fs::Stat| (stat.st_ino, stat.st_size, modified(stat));
        let is_as_found = now.is_ok_and(|it| self.has(path, &it.kind))
            && stamp(&folder.stat(name)?) == stamp(&before);
        if is_as_found { change().map(|()| true) } else { Ok(false) }
    }

    pub fn locate(&self, path: &[u8]) -> PathBuf {
        self.path.join(Path::new(OsStr::from_bytes(path)))
    }

    fn piece(&self, hash: Hash) -> Option<&Piece> {
        let pieces = &self.found.pieces;
        Some(&pieces[pieces.binary_search_by_key(&hash, |piece| piece.hash).ok()?])
    }

    /// Its file may have been replaced since.
    fn read_piece(&self, hash: Hash, mut bytes: Vec<u8>) -> Option<Bytes> {
        let piece = self.piece(hash)?;
        let (folder, name) = split(&self.found.paths[piece.path as usize]);
        self.root.at(folder).ok()?.read(name).ok()?.read_exact_at(&mut bytes, piece.offset).ok()?;
        (Hash::of(&bytes) == hash).then(|| bytes.into())
    }
}

/// A client that reads from the copy whatever pieces that has.
#[derive(Clone)]
pub struct Beside(pub Client, pub Arc<Copy>);

impl Fabric for Beside {
    async fn execute(&self, operation: Operation) -> Outcome {
        if let Operation::Get(hash) = operation
            && let Some(piece) = self.1.piece(hash)
            // Made here, or the allocator would keep such memory for each thread.
            && let buffer = vec![0; piece.bytes as usize]
            && let copy = self.1.clone()
            && let Some(bytes) = off_thread(move || copy.read_piece(hash, buffer)).await
        {
            return Ok(Done::Chunk(bytes));
        }
        Fabric::execute(&self.0, operation).await
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send {
        self.0.sleep(span)
    }

    fn turn_to_ask(&self) -> impl Future<Output = impl Send> + Send {
        self.0.turn_to_ask()
    }

    fn lists_takedown(&self, hash: &Hash) -> Option<bool> {
        self.0.lists_takedown(hash)
    }
}
