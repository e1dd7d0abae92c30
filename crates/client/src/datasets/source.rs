//! A folder on disk, as something to publish.

use super::folder::Folder;
use super::looks::{Look, Mark};
use super::scan::{CHANGED, Reader, Scan, fault, objection};
use crate::Client;
use futures_util::{Stream, stream};
use rustix::fs::{Stat, stat};
use rustix::io::Errno;
use selvedge_dataset::{Built, Chunk, Error, Options, Result, SecondLook, Sink, Source, Version};
use selvedge_dataset::{Entry, Kind, Node};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use tokio::sync::mpsc;

/// How many chunks may wait between the disk and the network.
const QUEUED: usize = 64;

/// How often a tree that keeps changing is read. Each time reads only what has changed.
const READINGS: usize = 8;

const RESTLESS: &str = "; the tree never stood still, so pause its writers or publish a snapshot";

type Progress = Box<dyn Fn(u64) + Send + Sync>;

impl Client {
    /// Makes the folder at `path` the next version of the dataset `name`. `progress` is told how
    /// many bytes of files are done. The version is the tree as it was at one moment.
    pub async fn publish_folder(
        &self,
        name: &str,
        path: &Path,
        options: Options,
        progress: impl Fn(u64) + Send + Sync + 'static,
    ) -> Result<Version> {
        self.datasets().publish(name, OnDisk::open(path, progress)?, options).await
    }
}

/// A folder on disk, as a [`Source`].
pub struct OnDisk {
    path: PathBuf,
    absolute: PathBuf,
    root: Arc<Folder>,
    progress: Progress,
    /// The look that ended its reading.
    last: Arc<OnceLock<Mark>>,
}

impl OnDisk {
    /// The folder at `path`. `progress` is told how many bytes of files are done.
    pub fn open(path: &Path, progress: impl Fn(u64) + Send + Sync + 'static) -> Result<OnDisk> {
        let unreadable = |why| Error::Invalid(format!("can't read {}: {why}", path.display()));
        let root = Folder::open(path).map_err(unreadable)?.into();
        let absolute = std::path::absolute(path).map_err(unreadable)?;
        Ok(OnDisk {
            path: path.into(),
            absolute,
            root,
            progress: Box::new(progress),
            last: Arc::default(),
        })
    }

    /// Reads the tree between two looks that agree.
    pub(super) fn read(&self, listener: &Listener) -> Result<Node> {
        let look = || Look::at(&self.root, &mut || check_heard(listener));
        let mut last = look()?;
        for _ in 0..READINGS {
            if let Some((path, why)) = &last.objection {
                return Err(objection(&self.path, path, why));
            }
            last.let_the_clock_tick();
            let mut pass = Pass { listener, progress: &self.progress, done: 0, look: &mut last };
            let read = Scan::new(&self.path, &mut pass).folder(&self.root, b"");
            let before = std::mem::replace(&mut last, look()?);
            self.check_in_place()?;
            if last.agrees_with(&before) {
                last.mark().into_iter().for_each(|it| _ = self.last.set(it));
                return read;
            }
            last.inherit(before);
        }
        Err(fault(&self.path, last.newest(), format!("{CHANGED}{RESTLESS}")))
    }

    /// Whoever has removed or replaced the root may have emptied it, and `.` still leads to it.
    fn check_in_place(&self) -> Result {
        let own = self.root.own_stat().map_err(|why| fault(&self.path, b"", why))?;
        let found = match stat(&self.absolute) {
            // A user may work under a folder that is closed to them.
            Err(Errno::ACCESS) => stat(&self.path),
            found => found,
        };
        let is_there = found.is_ok_and(|it| (it.st_dev, it.st_ino) == (own.st_dev, own.st_ino));
        // Links in /proc lead to removed folders too. Some disks count no links of any folder.
        let is_removed = own.st_nlink == 0 && self.root.keys().is_ok_and(|it| it.is_empty());
        if is_there && !is_removed { Ok(()) } else { Err(fault(&self.path, b"", CHANGED)) }
    }
}

pub(super) type Listener = mpsc::Sender<Result<Built>>;

/// One reading of the folder. It ends once nobody listens.
struct Pass<'a> {
    listener: &'a Listener,
    progress: &'a Progress,
    done: u64,
    /// The one that came before it.
    look: &'a mut Look,
}

pub(super) fn unheard() -> Error {
    Error::Invalid("the publication has ended".into())
}

fn check_heard(listener: &Listener) -> Result {
    if listener.is_closed() { Err(unheard()) } else { Ok(()) }
}

impl Sink for Pass<'_> {
    fn chunk(&mut self, chunk: Chunk) -> Result {
        self.listener.blocking_send(Ok(chunk.into())).map_err(|_| unheard())
    }
}

impl Reader for Pass<'_> {
    const READS_TWICE: bool = true;
    const PUBLISHES: bool = true;

    fn recall(&mut self, path: &[u8], stat: &Stat) -> Option<Kind> {
        self.look.recall(path, stat)
    }

    fn note(&mut self, _: &Folder, path: &[u8], stat: &Stat, entry: &mut Entry) {
        self.look.remember(path, stat, &entry.kind);
    }

    fn advance(&mut self, bytes: u64) -> Result {
        self.done += bytes;
        (self.progress)(self.done);
        check_heard(self.listener)
    }
}

impl Source for OnDisk {
    const IS_DATED: bool = true;

    fn build(self) -> impl Stream<Item = Result<Built>> {
        built_by(move |listener| self.read(listener))
    }

    fn second_look(&self) -> Option<SecondLook> {
        let (path, absolute) = (self.path.clone(), self.absolute.clone());
        let (root, last) = (self.root.clone(), self.last.clone());
        let same = Arc::new(OnDisk { path, absolute, root, progress: Box::new(drop), last });
        Some(Box::new(move || {
            let it = same.clone();
            Box::pin(super::off_thread(move || {
                let mark = Look::at(&it.root, &mut || Ok(())).ok().and_then(|look| look.mark());
                mark.is_some() && mark.as_ref() == it.last.get() && it.check_in_place().is_ok()
            }))
        }))
    }
}

/// Has a thread `read` a tree, and gives what it finds.
pub(super) fn built_by(
    read: impl FnOnce(&Listener) -> Result<Node> + Send + 'static,
) -> impl Stream<Item = Result<Built>> {
    let (listener, mut built) = mpsc::channel(QUEUED);
    tokio::task::spawn_blocking(move || {
        let _unheard = listener.blocking_send(read(&listener).map(Built::Root));
    });
    stream::poll_fn(move |cx| built.poll_recv(cx))
}

#[tokio::test]
async fn a_folder_that_is_replaced_and_emptied_is_not_published() {
    use futures_util::TryStreamExt;
    for (meanwhile, is_published) in [
        ("ln -sfn new current; rm old/b/c", false),
        ("touch old/more", true),
        ("ln -sfn new current; rm -r old", false),
        ("ln -sfn new current; rm old/a", false),
        ("rm -r old; mkdir old", false),
    ] {
        let place = tempfile::tempdir().unwrap();
        let shell = |line| {
            let mut command = std::process::Command::new("sh");
            assert!(command.args(["-ec", line]).current_dir(&place).status().unwrap().success());
        };
        shell("mkdir -p old/b new; touch old/a old/b/c; ln -s old current");
        let source = OnDisk::open(&place.path().join("current"), drop).unwrap();
        shell(meanwhile);
        let built = source.build();
        assert_eq!(built.try_collect::<Vec<_>>().await.is_ok(), is_published, "{meanwhile}");
    }
}

#[tokio::test]
async fn a_removed_folder_is_not_published_though_a_path_leads_to_it() {
    use futures_util::TryStreamExt;
    use std::os::fd::AsRawFd;
    let place = tempfile::tempdir().unwrap();
    let held = std::fs::File::open(&place).unwrap();
    place.close().unwrap();
    let path = PathBuf::from(format!("/proc/self/fd/{}", held.as_raw_fd()));
    let built = OnDisk::open(&path, drop).unwrap().build();
    assert!(built.try_collect::<Vec<_>>().await.is_err());
}

#[cfg(test)]
mod changes {
    use super::*;
    use std::sync::Mutex;

    const TREE: &str =
        "mkdir -p d/e s; echo 1 | tee a z d/e/f >s/f; yes | head -c 3M | tee m >d/large";

    fn shell(place: &Path, script: &str) {
        let mut command = std::process::Command::new("sh");
        assert!(command.args(["-ec", script]).current_dir(place).status().unwrap().success());
    }

    /// Gives the root, and how many chunks were cut. `meanwhile` runs amid the file `m`.
    fn read(place: &Path, meanwhile: &'static str, times: usize) -> (Result<Node>, usize) {
        let (inner, left) = (place.to_owned(), Mutex::new(times));
        let progress = move |done| {
            let mut left = left.lock().unwrap();
            if done > 4 << 20 && *left > 0 {
                *left -= 1;
                shell(&inner, meanwhile);
            }
        };
        let (listener, built) = mpsc::channel(1 << 16);
        (OnDisk::open(place, progress).unwrap().read(&listener), built.len())
    }

    #[test]
    fn a_tree_that_changes_meanwhile_is_read_as_it_comes_to_rest() {
        for meanwhile in [
            "echo 2 | tee a >z",
            "echo 2 >d/e/new",
            "rm z d/e/f",
            "mv s/f d/e/moved",
            "mv s b",
            "mv d x; mv s d; mv x s",
            "rm z; mkdir z",
            "echo more >>m",
            "chmod +x a",
            "cp -p d/large t; printf n | dd of=d/large conv=notrunc status=none; touch -r t d/large",
        ] {
            let place = tempfile::tempdir().unwrap();
            shell(place.path(), TREE);
            let root = read(place.path(), meanwhile, 1).0;
            assert_eq!(root, Ok(read(place.path(), ":", 0).0.unwrap()), "{meanwhile}");
        }
    }

    #[test]
    fn only_what_has_changed_is_read_again() {
        let place = tempfile::tempdir().unwrap();
        shell(place.path(), TREE);
        let (once, again) = (read(place.path(), ":", 0).1, read(place.path(), "echo 2 >a", 1).1);
        assert_eq!(again, once + 1, "the root's page");
    }

    #[test]
    fn a_tree_that_never_rests_is_refused() {
        let place = tempfile::tempdir().unwrap();
        shell(place.path(), TREE);
        let error = read(place.path(), "echo >>d/e/f", usize::MAX).0.unwrap_err().to_string();
        assert!(error.contains("d/e/f: it changed") && error.contains("snapshot"), "{error}");
    }
}
