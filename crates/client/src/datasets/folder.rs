//! An open folder. Nothing that is done through it follows a link, so nothing reaches outside it.

use rustix::fs::{self, AtFlags, FileType, FlockOperation, Mode, OFlags, Stat, StatxFlags};
use rustix::fs::{RenameFlags, Timespec, Timestamps};
use rustix::io::Errno;
use selvedge_dataset::{Entry, Modified};
use selvedge_types::Hash;
use std::cmp::Ordering;
use std::fs::File;
use std::io::{Error, ErrorKind, Result};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::time::{Duration, Instant};

/// Begins the name of whatever is not yet whole. Sixteen hex digits follow.
const UNFINISHED: &str = ".selvedge-part-";

/// Begins the name of whatever has been taken out, and is yet to be judged.
pub const TAKEN_OUT: &str = ".selvedge-swap-";

/// By default, Linux breaks a lease 45 s after another has asked for its file.
const LEASE_WAIT: Duration = Duration::from_secs(60);
const LEASE_PAUSE: Duration = Duration::from_millis(10);

/// ext4, XFS, Btrfs, F2FS and tmpfs. FUSE passes a sync of the whole disk on to nobody.
const PLAIN: [u32; 5] = [0xef53, 0x5846_5342, 0x9123_683e, 0xf2f5_2010, 0x0102_1994];

const RACY: &str = "this disk can't give a file its name and spare one that is saved there at that \
    instant; use another disk, or give --delete, which also removes all that the version lacks";

pub struct Folder(OwnedFd);

impl AsFd for Folder {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// The folder's path and the name in `path`.
pub fn split(path: &[u8]) -> (&[u8], &[u8]) {
    path.iter()
        .rposition(|&byte| byte == b'/')
        .map_or((b"", path), |at| (&path[..at], &path[at + 1..]))
}

/// The name in an entry's key.
pub fn name_in(key: &[u8]) -> &[u8] {
    key.strip_suffix(b"/").unwrap_or(key)
}

pub fn modified(stat: &Stat) -> Modified {
    Modified { seconds: stat.st_mtime, nanos: stat.st_mtime_nsec as u32 }
}

/// What a change to a file changes, unless it is made through a memory map.
pub fn stamp(stat: &Stat) -> impl PartialEq + use<> {
    (stat.st_ino, stat.st_size, modified(stat), stat.st_ctime, stat.st_ctime_nsec)
}

/// Begins the names of one kind that stand for `name`.
pub fn stem(kind: &str, name: &[u8]) -> String {
    format!("{kind}{}", &Hash::of(name).to_string()[..10])
}

pub fn unfinished_name(name: &[u8]) -> Vec<u8> {
    format!("{}{:06x}", stem(UNFINISHED, name), selvedge_links::random() >> 40).into()
}

pub fn is_taken_out(key: &[u8]) -> bool {
    key.starts_with(TAKEN_OUT.as_bytes())
}

pub fn is_unfinished(name: &[u8]) -> bool {
    let digits = name.strip_prefix(UNFINISHED.as_bytes());
    digits.is_some_and(|it| it.len() == 16 && it.iter().all(u8::is_ascii_hexdigit))
}

impl Folder {
    /// The user chose `path`, so links in it are followed.
    pub fn open(path: &Path) -> Result<Folder> {
        Ok(Folder(fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?))
    }

    fn open_name(&self, name: &[u8], flags: OFlags, mode: u32) -> Result<OwnedFd> {
        Ok(fs::openat(&self.0, name, flags | OFlags::NOFOLLOW | OFlags::CLOEXEC, mode.into())?)
    }

    /// The folder at `path` under this one.
    pub fn at(&self, path: &[u8]) -> Result<Folder> {
        let enter = |above: &Folder, name| above.open_name(name, OFlags::DIRECTORY, 0).map(Folder);
        let mut names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
        let first = enter(self, names.next().unwrap_or(b"."))?;
        names.try_fold(first, |above, name| enter(&above, name))
    }

    /// The keys of what it has, sorted.
    pub fn keys(&self) -> Result<Vec<Vec<u8>>> {
        let mut keys = Vec::new();
        for entry in fs::Dir::read_from(&self.0)? {
            let entry = entry?;
            let (name, kind) = (entry.file_name().to_bytes(), entry.file_type());
            let kind = match kind {
                _ if matches!(name, b"." | b"..") => continue,
                FileType::Unknown => FileType::from_raw_mode(self.stat(name)?.st_mode),
                kind => kind,
            };
            keys.push(Entry::key_of(name, kind.is_dir()));
        }
        keys.sort_unstable();
        Ok(keys)
    }

    pub fn own_stat(&self) -> Result<Stat> {
        _ = self.refresh(b"");
        Ok(fs::fstat(&self.0)?)
    }

    /// The keys of what was to become `name`, or was taken out of it.
    pub fn drafts_of(&self, name: &[u8]) -> Result<Vec<Vec<u8>>> {
        let (mut keys, stems) = (self.keys()?, [UNFINISHED, TAKEN_OUT].map(|it| stem(it, name)));
        keys.retain(|key| is_unfinished(key) || is_taken_out(key));
        keys.retain(|key| stems.iter().any(|stem| key.starts_with(stem.as_bytes())));
        Ok(keys)
    }

    /// On NFS and FUSE the kernel answers from memory, and where case is ignored it may remember a
    /// name whose file went under another. So this asks the file system itself.
    fn refresh(&self, name: &[u8]) -> rustix::io::Result<()> {
        let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC | AtFlags::EMPTY_PATH;
        fs::statx(&self.0, name, flags, StatxFlags::BASIC_STATS).map(drop)
    }

    pub fn stat(&self, name: &[u8]) -> Result<Stat> {
        self.find(name)?.ok_or(Errno::NOENT.into())
    }

    /// What `name` leads to, if anything.
    pub fn find(&self, name: &[u8]) -> Result<Option<Stat>> {
        match self.refresh(name) {
            Err(Errno::NOENT) => Ok(None),
            _ => Ok(Some(fs::statat(&self.0, name, AtFlags::SYMLINK_NOFOLLOW)?)),
        }
    }

    /// Compares its time with that of its birth, if the disk knows that.
    pub fn time_to_birth(&self, name: &[u8]) -> Option<Ordering> {
        let wanted = StatxFlags::BTIME | StatxFlags::MTIME;
        let found = fs::statx(&self.0, name, AtFlags::SYMLINK_NOFOLLOW, wanted).ok()?;
        let [born, modified] = [found.stx_btime, found.stx_mtime].map(|it| (it.tv_sec, it.tv_nsec));
        (found.stx_mask & StatxFlags::BTIME.bits() != 0 && born.0 != 0)
            .then_some(modified.cmp(&born))
    }

    pub fn target(&self, name: &[u8]) -> Result<Vec<u8>> {
        Ok(fs::readlinkat(&self.0, name, Vec::new())?.into_bytes())
    }

    /// It waits for the holder of a lease, but not if a pipe has taken the file's place.
    pub fn read(&self, name: &[u8]) -> Result<File> {
        let began = Instant::now();
        loop {
            match self.open_name(name, OFlags::RDONLY | OFlags::NONBLOCK, 0) {
                Err(it) if it.kind() == ErrorKind::WouldBlock && began.elapsed() < LEASE_WAIT => {
                    std::thread::sleep(LEASE_PAUSE)
                }
                opened => return Ok(opened?.into()),
            }
        }
    }

    /// Opens no device, since that alone can act.
    pub fn read_regular(&self, name: &[u8]) -> Option<File> {
        let is_regular = FileType::from_raw_mode(self.stat(name).ok()?.st_mode).is_file();
        is_regular.then(|| self.read(name).ok())?
    }

    pub fn create(&self, name: &[u8], mode: u32) -> Result<File> {
        Ok(self.open_name(name, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL, mode)?.into())
    }

    /// Opens a file of our own for writing, and changes nothing in it.
    pub fn reopen(&self, name: &[u8]) -> Result<File> {
        Ok(self.open_name(name, OFlags::WRONLY | OFlags::NONBLOCK, 0)?.into())
    }

    pub fn create_link(&self, name: &[u8], target: &[u8]) -> Result<()> {
        Ok(fs::symlinkat(target, &self.0, name)?)
    }

    pub fn create_folder(&self, name: &[u8], mode: u32) -> Result<()> {
        Ok(fs::mkdirat(&self.0, name, mode.into())?)
    }

    pub fn rename(&self, old: &[u8], new: &[u8]) -> Result<()> {
        Ok(fs::renameat(&self.0, old, &self.0, new)?)
    }

    pub fn exchange(&self, a: &[u8], b: &[u8]) -> Result<()> {
        Ok(fs::renameat_with(&self.0, a, &self.0, b, RenameFlags::EXCHANGE)?)
    }

    /// Moves `old` to `new` in the folder `to`, unless something is there. Says whether it did.
    /// Some disks can only look first, and then replace what has come since. Unless that
    /// `may_race`, it fails there with [`ErrorKind::Unsupported`].
    pub fn move_to_free(
        &self,
        old: &[u8],
        to: &Folder,
        new: &[u8],
        may_race: bool,
    ) -> Result<bool> {
        // Network disks know no such rename, and FAT no links either.
        let moved = match fs::renameat_with(&self.0, old, &to.0, new, RenameFlags::NOREPLACE) {
            Ok(()) => true,
            Err(_) if to.find(new)?.is_some() => false,
            Err(refusal) => match fs::linkat(&self.0, old, &to.0, new, AtFlags::empty()) {
                Ok(()) => self.remove(old).map(|()| true)?,
                Err(_) if to.find(new)?.is_some() => false,
                Err(_) if may_race => fs::renameat(&self.0, old, &to.0, new).map(|()| true)?,
                Err(error @ (Errno::NOSPC | Errno::DQUOT)) => return Err(error.into()),
                Err(_) if refusal != Errno::INVAL => return Err(refusal.into()),
                Err(_) => return Err(Error::new(ErrorKind::Unsupported, RACY)),
            },
        };
        Ok(moved)
    }

    /// Takes the folder's lock until it is closed, unless another has it.
    pub fn try_lock(&self) -> Result<bool> {
        match fs::flock(&self.0, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::WOULDBLOCK) => Ok(false),
            locked => Ok(locked.map(|()| true)?),
        }
    }

    /// Makes all that its file system has outlast a loss of power.
    pub fn sync_disk(&self) -> Result<()> {
        Ok(fs::syncfs(&self.0)?)
    }

    /// Whether a sync of `root`'s disk does what one of each file in this folder would.
    pub fn is_synced_with(&self, root: &Folder) -> bool {
        let device = |it: &Folder| fs::fstat(&it.0).map(|stat| stat.st_dev).ok();
        self.is_plain() && device(self).is_some_and(|it| Some(it) == device(root))
    }

    /// Whether its file system is one that the kernel keeps by itself, on this machine.
    pub fn is_plain(&self) -> bool {
        fs::fstatfs(&self.0).is_ok_and(|it| PLAIN.contains(&(it.f_type as u32)))
    }

    pub fn set_time(&self, name: &[u8], modified: Modified) -> Result<()> {
        let times = Timestamps {
            last_access: Timespec { tv_sec: 0, tv_nsec: fs::UTIME_OMIT },
            last_modification: Timespec {
                tv_sec: modified.seconds,
                tv_nsec: modified.nanos.into(),
            },
        };
        Ok(fs::utimensat(&self.0, name, &times, AtFlags::SYMLINK_NOFOLLOW)?)
    }

    /// Removes a file, a link or an empty folder, by its key.
    pub fn remove(&self, key: &[u8]) -> Result<()> {
        let flags = if key.ends_with(b"/") { AtFlags::REMOVEDIR } else { AtFlags::empty() };
        Ok(fs::unlinkat(&self.0, name_in(key), flags)?)
    }

    /// Removes what it can of the unfinished files in and under it.
    pub fn remove_unfinished(&self) {
        for key in self.keys().unwrap_or_default() {
            if is_unfinished(&key) {
                drop(self.remove(&key));
            } else if key.ends_with(b"/") {
                self.at(&key).iter().for_each(Folder::remove_unfinished);
            }
        }
    }

    /// Removes what a key names, with all that a folder has.
    pub fn remove_all(&self, key: &[u8]) -> Result<()> {
        if key.ends_with(b"/") {
            let inner = self.at(key)?;
            inner.keys()?.iter().try_for_each(|key| inner.remove_all(key))?;
        }
        self.remove(key)
    }
}
