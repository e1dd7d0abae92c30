//! Where a peer keeps its boot record: a file in the machine's shared memory.

use anyhow::{Context, Result, ensure};
use selvedge_types::{Bytes, Hash};
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// What `statfs` calls tmpfs.
const TMPFS: u64 = 0x0102_1994;

/// How often a running peer looks whether its record has been removed.
const CHECK_EVERY: Duration = Duration::from_millis(200);

/// The record of one data folder. A peer without one is in doubt after a crash.
#[derive(Default)]
pub struct BootRecord {
    open: Option<(PathBuf, File)>,
    peer: Hash,
    /// When it was last seen to have its name.
    checked: Option<Instant>,
}

/// A copy of a folder has another inode, and so never gets its record.
fn path_of(folder: &Path) -> io::Result<PathBuf> {
    let (user, folder) = (rustix::process::geteuid().as_raw(), fs::metadata(folder)?);
    Ok(format!("/dev/shm/selvedge-{user}/{}-{}", folder.dev(), folder.ino()).into())
}

/// Erases the boot record of the data folder `folder`, as a loss of power does.
pub fn erase_boot_record(folder: &Path) {
    let _ = path_of(folder).and_then(fs::remove_file);
}

impl BootRecord {
    /// Takes the record of a folder that this process has locked, with what it holds. `peer` stands
    /// for its name in its fabric.
    pub fn open(folder: &Path, peer: Hash) -> (BootRecord, Bytes) {
        let open = || -> Result<_> {
            let path = path_of(folder)?;
            let mut file = open_private(&path).with_context(|| path.display().to_string())?;
            void_if_left_behind(&path, &file, peer).context("can't note the peer's folder")?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            Ok((BootRecord { open: Some((path, file)), peer, checked: None }, bytes.into()))
        };
        open().unwrap_or_else(|error| {
            tracing::warn!("no boot record, so a crash will put the disk in doubt: {error:#}");
            Default::default()
        })
    }

    /// Overwrites its start. An error means that an old record may remain, so the peer must end.
    pub fn write(&mut self, start: &[u8]) -> Result<()> {
        let Some((_, file)) = &self.open else { return Ok(()) };
        if let Err(error) = file.write_all_at(start, 0) {
            file.set_len(0).context("can't write or erase the boot record")?;
            tracing::warn!(%error, "no boot record, so a crash will put the disk in doubt");
            self.open = None;
        }
        Ok(())
    }

    /// Puts it back if it was removed, as systemd does to a user's shared memory at a
    /// logout. Call it often, and with `is_last` before the process ends.
    pub fn keep(&mut self, is_last: bool) {
        if !is_last && self.checked.is_some_and(|at| at.elapsed() < CHECK_EVERY) {
            return;
        }
        self.checked = Some(Instant::now());
        let Some((path, file)) = &mut self.open else { return };
        if file.metadata().is_ok_and(|it| it.nlink() == 0) {
            match put_back(path, file, self.peer) {
                Ok(()) => tracing::info!("the boot record was removed, and has been put back"),
                Err(error) => tracing::debug!("can't put the boot record back: {error:#}"),
            }
        }
    }

    /// Removes it for good.
    pub fn erase(&mut self) {
        if let Some((path, file)) = self.open.take() {
            let _ = (file.set_len(0), fs::remove_file(path));
        }
    }
}

/// Only a start may take the peer's link from another folder, which may have run since.
fn put_back(path: &Path, record: &mut File, peer: Hash) -> Result<()> {
    let latest = fs::read_link(link_of(path, peer));
    ensure!(!latest.is_ok_and(|it| it != path), "the peer has started on another folder");
    let mut bytes = vec![0; record.metadata()?.len() as usize];
    record.read_exact_at(&mut bytes, 0)?;
    let new = open_private(path)?;
    void_if_left_behind(path, &new, peer)?;
    // Later writes would miss it, so a copy that has failed must not stay.
    new.write_all_at(&bytes, 0).inspect_err(|_| drop(fs::remove_file(path)))?;
    *record = new;
    Ok(())
}

/// The link to the record of the folder on which the peer last started.
fn link_of(record: &Path, peer: Hash) -> PathBuf {
    record.with_file_name(format!("peer-{peer}"))
}

/// Empties the record if the peer has since started on another folder, which made this one an old copy.
fn void_if_left_behind(path: &Path, record: &File, peer: Hash) -> io::Result<()> {
    let latest = link_of(path, peer);
    if let Ok(earlier) = fs::read_link(&latest) {
        if earlier == path {
            return Ok(());
        }
        record.set_len(0)?;
        fs::remove_file(&latest)?;
    }
    symlink(path, latest)
}

fn open_private(path: &Path) -> Result<File> {
    let home = path.parent().context("it has no folder")?;
    DirBuilder::new().recursive(true).mode(0o700).create(home)?;
    let found = fs::symlink_metadata(home)?;
    let is_own = found.is_dir() && found.uid() == rustix::process::geteuid().as_raw();
    ensure!(is_own && found.mode() & 0o077 == 0, "its folder is not this user's alone");
    ensure!(rustix::fs::statfs(home)?.f_type as u64 == TMPFS, "its folder is not in memory");
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_outlasts_its_process_and_belongs_to_one_folder() -> Result<()> {
        let (folder, copy) = (tempfile::tempdir()?, tempfile::tempdir()?);
        [&folder, &copy].iter().for_each(|it| erase_boot_record(it.path()));
        let peer = Hash::of(folder.path().as_os_str().as_encoded_bytes());
        let (mut record, _) = BootRecord::open(folder.path(), peer);
        record.write(b"old head, lists")?;
        record.write(b"new")?;
        drop(record);
        assert_eq!(BootRecord::open(folder.path(), peer).1, "new head, lists");
        assert_eq!(BootRecord::open(copy.path(), Hash::of(&peer.0)).1, "");
        BootRecord::open(folder.path(), peer).0.erase();
        assert_eq!(BootRecord::open(folder.path(), peer).1, "");
        [&folder, &copy].iter().for_each(|it| erase_boot_record(it.path()));
        Ok(())
    }

    #[test]
    fn a_record_that_is_removed_is_put_back_unless_its_folder_was_left_behind() -> Result<()> {
        let (folder, other) = (tempfile::tempdir()?, tempfile::tempdir()?);
        [&folder, &other].iter().for_each(|it| erase_boot_record(it.path()));
        let peer = Hash::of(folder.path().as_os_str().as_encoded_bytes());
        let (mut record, _) = BootRecord::open(folder.path(), peer);
        let log_out = || {
            erase_boot_record(folder.path());
            fs::remove_file(link_of(&path_of(folder.path())?, peer))
        };
        record.write(b"old head, lists")?;
        log_out()?;
        record.write(b"new")?;
        record.keep(false);
        record.write(b"N")?;
        assert_eq!(BootRecord::open(folder.path(), peer).1, "New head, lists");
        log_out()?;
        BootRecord::open(other.path(), peer).0.erase();
        record.keep(true);
        assert_eq!(BootRecord::open(folder.path(), peer).1, "");
        Ok(log_out()?)
    }

    #[test]
    fn a_start_on_another_folder_voids_the_record_of_the_one_left_behind() -> Result<()> {
        let folders = [tempfile::tempdir()?, tempfile::tempdir()?];
        let peer = Hash::of(folders[0].path().as_os_str().as_encoded_bytes());
        folders.iter().for_each(|it| erase_boot_record(it.path()));
        for folder in [0, 1, 0, 1].map(|at| folders[at].path()) {
            let (mut record, found) = BootRecord::open(folder, peer);
            assert_eq!(found, "");
            record.write(b"head")?;
            assert_eq!(BootRecord::open(folder, peer).1, "head", "it is kept for the next start");
        }
        erase_boot_record(folders[1].path());
        Ok(())
    }
}
