//! What an older copy has, so that a fetch moves only the rest, and changes only what it saw.

use super::folder::{Folder, is_unfinished, modified, name_in, split};
use super::large;
use super::notes::{Notes, Unnoted};
use super::off_thread;
use super::scan::{Reader, Scan};
use super::swaps::Swaps;
use crate::Client;
use anyhow::{Context, ensure};
use rustix::fs::Stat;
use selvedge_dataset::{
    Chunk, Content, Cuts, Entry, Error, Fabric, Kind, Modified, Node, Result, Sink, Totals,
};
use selvedge_types::operation::{Done, Operation, Outcome};
use selvedge_types::{Bytes, Duration, Hash};
use std::cmp::Ordering;
use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::{ffi::OsStrExt, fs::FileExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex};
use tokio::sync::oneshot;

/// Stands for what must differ from all that a version can have.
static UNLIKE_ANY: LazyLock<Kind> = LazyLock::new(|| {
    Kind::Link(format!("{:x}{:x}", selvedge_links::random(), selvedge_links::random()).into())
});

/// A fetch that was cut short keeps the folder's lock until its last writes have ended.
const LOCK_TRIES: usize = 100;
const LOCK_PAUSE: Duration = Duration::from_millis(50);

/// The most pieces of the copy that one job reads.
const BATCH: usize = 16;

/// The folder that is fetched into, as it was found.
pub struct Copy {
    pub path: PathBuf,
    pub root: Folder,
    /// What earlier fetches of the one file have left.
    pub unfinished: Vec<Vec<u8>>,
    pub notes: Notes,
    pub swaps: Swaps,
    /// Whether it must destroy nothing that may be the user's.
    pub is_sparing: bool,
    found: Found,
    /// The pieces that the next job is to read.
    wanted: Mutex<Vec<Wanted>>,
}

/// A piece, room for it, and who waits for it.
type Wanted = (Hash, Vec<u8>, oneshot::Sender<Option<Bytes>>);

/// What a fetch is of.
pub struct Scope {
    pub dataset: String,
    /// The one name that is fetched, if not the whole folder.
    pub only: Option<Bytes>,
    /// Whether it spares what is the user's, and so needs notes.
    pub is_sparing: bool,
    /// Whether notes may go into a list.
    pub may_list: bool,
}

/// Something that was found, and is not a folder that could be read.
pub struct Item {
    pub content: Hash,
    pub origin: Origin,
    is_executable: bool,
    stamp: (i64, Modified),
}

/// Who has made an item, as far as the disk tells.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Fetch,
    /// A fetch that made no notes, or another program that copies times.
    Unknown,
    User,
}

#[derive(Default)]
struct Found {
    /// By the hashes of their paths.
    items: HashMap<Hash, Item>,
    /// Each says that some folder is some node, or has some page.
    facts: Vec<Hash>,
    pieces: Vec<Piece>,
    paths: Vec<Box<[u8]>>,
}

impl Found {
    fn add_piece(&mut self, hash: Hash, path: &[u8], place: Range<u64>) {
        if self.paths.last().is_none_or(|last| **last != *path) {
            self.paths.push(path.into());
        }
        let (bytes, path) = ((place.end - place.start) as u32, self.paths.len() as u32 - 1);
        self.pieces.push(Piece { hash, offset: place.start, bytes, path });
    }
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

/// Names a file's bytes, or a link's target.
pub fn content_of(kind: &Kind) -> Hash {
    match kind {
        Kind::File(file) => file.hash(),
        Kind::Folder(node) => node.hash,
        Kind::Link(target) => Hash(blake3::derive_key("selvedge fetched link", target)),
    }
}

/// Reads the [content](content_of) of `name`.
pub fn content_at(folder: &Folder, name: &[u8]) -> Hash {
    let hash = |file: File| match file.metadata().ok()?.len() {
        size if size > large::BYTES => {
            let (hash, _) = large::read(&file, size, None).ok()?;
            (file.metadata().ok()?.len() == size).then_some(hash)
        }
        _ => Some(Hash(blake3::Hasher::new().update_reader(file).ok()?.finalize().into())),
    };
    let link = || Some(content_of(&Kind::Link(folder.target(name).ok()?.into())));
    folder.read_regular(name).map_or_else(link, hash).unwrap_or_else(|| content_of(&UNLIKE_ANY))
}

fn is_executable(kind: &Kind) -> bool {
    matches!(kind, Kind::File(file) if file.is_executable)
}

/// The reading of a copy.
struct Survey<'a> {
    client: &'a Client,
    found: Found,
    /// `None` if it does not matter who has made a file.
    notes: Option<&'a Notes>,
    /// `None` unless each other file that a fetch has made has its note.
    unnoted: Option<Unnoted>,
}

impl Survey<'_> {
    fn origin(&self, folder: &Folder, path: &[u8], stat: &Stat, entry: &Entry) -> Origin {
        let (Some(notes), name) = (self.notes, &entry.name) else { return Origin::Fetch };
        let noted = |file| notes.origin(&file, path, content_of(&entry.kind));
        let is_noted = || self.unnoted.as_ref().is_some_and(|it| !it.covers(path));
        match &entry.kind {
            kind if *kind == *UNLIKE_ANY => Origin::User,
            // A link can have no note, and no edit either. Only a copy has had its time set.
            Kind::Link(_) => {
                let changed = (stat.st_ctime, stat.st_ctime_nsec);
                let order = folder.time_to_birth(name);
                match order.unwrap_or((stat.st_mtime, stat.st_mtime_nsec).cmp(&changed)) {
                    Ordering::Equal => Origin::User,
                    _ if self.unnoted.is_some() => Origin::Fetch,
                    _ => Origin::Unknown,
                }
            }
            _ if let Some(origin) = folder.read(name).ok().and_then(noted) => origin,
            _ if is_noted() || folder.time_to_birth(name).is_some_and(Ordering::is_ge) => {
                Origin::User
            }
            _ => Origin::Unknown,
        }
    }
}

impl Sink for Survey<'_> {
    fn chunk(&mut self, Chunk { hash, bytes, path, offset }: Chunk) -> Result {
        match offset {
            Some(at) => self.found.add_piece(hash, path, at..at + bytes.len() as u64),
            None => self.found.facts.push(fact(path, "page", &[&hash.0])),
        }
        Ok(())
    }
}

impl Reader for Survey<'_> {
    /// It makes no list, so the pages above the file are read, and it is compared by its hash.
    fn read_large(&mut self, file: &File, path: &[u8], stat: &Stat) -> Option<io::Result<Kind>> {
        let bytes = Some(stat.st_size as u64).filter(|&it| it > large::BYTES)?;
        Some(large::read(file, bytes, Some(Cuts::STANDARD)).map(|(hash, pieces)| {
            pieces.into_iter().for_each(|(hash, place)| self.found.add_piece(hash, path, place));
            let list = Node {
                hash: content_of(&UNLIKE_ANY),
                totals: Totals { bytes, ..Totals::default() },
            };
            let is_executable = stat.st_mode & 0o100 != 0;
            Kind::File(selvedge_dataset::File {
                is_executable,
                content: Content::Listed { hash, list },
            })
        }))
    }

    fn note(&mut self, folder: &Folder, path: &[u8], stat: &Stat, entry: &mut Entry) {
        let content = content_of(&entry.kind);
        if let Kind::Folder(_) = entry.kind {
            return self.found.facts.push(fact(path, "folder", &[&content.0]));
        }
        let (origin, stamp) =
            (self.origin(folder, path, stat, entry), (stat.st_size, modified(stat)));
        let item = Item { content, origin, is_executable: is_executable(&entry.kind), stamp };
        self.found.items.insert(Hash::of(path), item);
        // No page is skipped above a file that needs a note, or that may be taken down.
        if let Kind::File(file) = &entry.kind
            && (origin != Origin::Fetch || self.client.lists_takedown(&file.ban()) != Some(false))
        {
            entry.kind = UNLIKE_ANY.clone();
        }
    }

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
        Some(name) => {
            let drafts = root.drafts_of(name)?;
            drafts.iter().filter(|key| is_unfinished(key)).try_for_each(|key| root.remove(key))?
        }
        None if lock(&root)? => root.remove_unfinished(),
        None => {}
    }
    Ok(())
}

impl Copy {
    /// Reads what the folder at `path` has within `scope`.
    pub fn read(client: &Client, path: PathBuf, scope: &Scope) -> anyhow::Result<Copy> {
        let root = std::fs::create_dir_all(&path).and_then(|()| Folder::open(&path));
        let root = root.with_context(|| format!("can't make the folder {}", path.display()))?;
        if scope.only.is_none() {
            let is_ours = lock(&root).with_context(|| format!("can't lock {}", path.display()))?;
            ensure!(is_ours, "{} is locked, probably by another fetch", path.display());
        }
        let notes = Notes::read(&root, scope);
        let mut survey = Survey {
            client,
            found: Found::default(),
            notes: scope.is_sparing.then_some(&notes),
            unnoted: notes.exceptions(&root).filter(|_| scope.only.is_none()),
        };
        let (mut scan, mut unfinished) = (Scan::new(&path, &mut survey), Vec::new());
        if let Some(name) = &scope.only {
            unfinished =
                root.drafts_of(name).with_context(|| format!("can't read {}", path.display()))?;
            for name in unfinished.iter().map(Vec::as_slice).chain([&name[..]]) {
                scan.entry(&root, b"", name_in(name))?;
            }
        } else {
            scan.folder(&root, b"")?;
        }
        let mut found = survey.found;
        found.facts.sort_unstable();
        found.pieces.sort_unstable_by_key(|piece| piece.hash);
        let (swaps, is_sparing) = (Swaps::default(), scope.is_sparing);
        Ok(Copy {
            path,
            root,
            unfinished,
            notes,
            swaps,
            is_sparing,
            found,
            wanted: Mutex::default(),
        })
    }

    pub fn item(&self, path: &[u8]) -> Option<&Item> {
        self.found.items.get(&Hash::of(path))
    }

    /// What `path` had, if its size and time are still those of `stat`.
    pub fn unchanged(&self, path: &[u8], stat: &Stat) -> Option<&Item> {
        self.item(path).filter(|it| it.stamp == (stat.st_size, modified(stat)))
    }

    /// Whether `path` had just this content, whatever its own time.
    pub fn has(&self, path: &[u8], kind: &Kind) -> bool {
        let content = content_of(kind);
        let is_same = |it: &Item| (it.content, it.is_executable) == (content, is_executable(kind));
        match kind {
            Kind::Folder(_) => {
                self.found.facts.binary_search(&fact(path, "folder", &[&content.0])).is_ok()
            }
            _ => self.item(path).is_some_and(is_same),
        }
    }

    /// Whether the folder at `path` had this stretch of entries, perhaps among others.
    pub fn has_stretch(&self, path: &[u8], page: &Node) -> bool {
        self.found.facts.binary_search(&fact(path, "page", &[&page.hash.0])).is_ok()
    }

    pub fn locate(&self, path: &[u8]) -> PathBuf {
        self.path.join(Path::new(OsStr::from_bytes(path)))
    }

    fn piece(&self, hash: Hash) -> Option<&Piece> {
        let pieces = &self.found.pieces;
        Some(&pieces[pieces.binary_search_by_key(&hash, |piece| piece.hash).ok()?])
    }

    /// Reads a piece, in one job with all that are asked for before that begins.
    async fn read_piece(self: &Arc<Self>, hash: Hash) -> Option<Bytes> {
        // Made here, or the allocator would keep such memory for each thread.
        let (room, (sender, read)) =
            (vec![0; self.piece(hash)?.bytes as usize], oneshot::channel());
        let is_first = {
            let mut wanted = self.wanted.lock().unwrap();
            wanted.push((hash, room, sender));
            wanted.len() % BATCH == 1
        };
        if is_first {
            let copy = self.clone();
            tokio::spawn(off_thread(move || copy.read_wanted()));
        }
        read.await.ok()?
    }

    /// Their files may have been replaced since.
    fn read_wanted(&self) {
        let batch = {
            let mut wanted = self.wanted.lock().unwrap();
            let most = wanted.len().min(BATCH);
            Vec::from_iter(wanted.drain(..most))
        };
        let mut open = None;
        let mut read = |hash, mut bytes: Vec<u8>| {
            let piece = self.piece(hash)?;
            if open.as_ref().is_none_or(|(path, _)| *path != piece.path) {
                let (folder, name) = split(&self.found.paths[piece.path as usize]);
                open = Some((piece.path, self.root.at(folder).ok()?.read(name).ok()?));
            }
            open.as_ref()?.1.read_exact_at(&mut bytes, piece.offset).ok()?;
            (Hash::of(&bytes) == hash).then(|| bytes.into())
        };
        let all = Vec::from_iter(batch.into_iter().map(|(hash, room, to)| (read(hash, room), to)));
        all.into_iter().for_each(|(bytes, to)| drop(to.send(bytes)));
    }
}

/// A client that reads from the copy whatever pieces that has.
#[derive(Clone)]
pub struct Beside(pub Client, pub Arc<Copy>);

impl Fabric for Beside {
    async fn execute(&self, operation: Operation) -> Outcome {
        if let Operation::Get(hash) = operation
            && let Some(bytes) = self.1.read_piece(hash).await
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
