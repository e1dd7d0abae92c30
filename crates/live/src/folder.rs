//! A peer's data folder, and the lock that keeps it to one process.

use crate::durable;
use anyhow::{Context, Result, bail, ensure};
use selvedge_types::{Bytes, FabricId, History};
use selvedge_view::{RULES, View};
use std::fs::{self, DirBuilder, File, Metadata, Permissions, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

/// Says whose folder this is. The core's files never have this name.
pub const LABEL: &str = "OWNER";
/// Joins the release to the name in the label. Programs from before rules 4 take the whole for
/// another peer's name, and that is their only check which comes before any write.
const USED_UNDER: &str = "/needs-the-release-with-rules-";
/// The mode of a new data folder, whose files are not encrypted.
const PRIVATE: u32 = 0o700;

/// The error with which a peer ends if the path of its folder, or of a file that it writes, has come
/// to lead to another. That may be an old copy, so only a new start can tell what it holds.
#[derive(Debug, thiserror::Error)]
#[error("the data folder or a file in it was replaced, or its volume was mounted anew")]
pub struct Replaced;

/// Whether both describe one file or folder.
pub fn is_same(one: &Metadata, other: &Metadata) -> bool {
    (one.dev(), one.ino()) == (other.dev(), other.ino())
}

/// A data folder that this process has locked. The lock ends with the process.
pub struct DataFolder {
    path: PathBuf,
    fabric: FabricId,
    name: String,
    lock: Mutex<File>,
}

impl DataFolder {
    /// Locks the folder of the peer `name`, and creates it if need be. A folder that is in use,
    /// or is another peer's or a later release's, is refused and left as it is.
    pub fn open(path: &Path, fabric: FabricId, name: &str) -> Result<DataFolder> {
        let open = || -> Result<_> {
            path.parent().into_iter().try_for_each(fs::create_dir_all)?;
            DirBuilder::new().recursive(true).mode(PRIVATE).create(path)?;
            // The working folder may be replaced too, and a relative path would stay in the old one.
            let (absolute, lock) = (std::path::absolute(path)?, Mutex::new(lock(path)?));
            let folder = DataFolder { path: absolute, fabric, name: name.into(), lock };
            let is_mounts = |entry: fs::DirEntry| entry.file_name() == "lost+found";
            if fs::read_dir(path).is_ok_and(|mut all| all.all(|it| it.is_ok_and(is_mounts))) {
                // Some file systems have no modes, and a mount point may be another user's.
                let _ = fs::set_permissions(
                    path,
                    Permissions::from_mode(path.metadata()?.mode() & PRIVATE),
                );
            }
            claim(path, fabric, name).map(|()| folder)
        };
        open().with_context(|| format!("can't use the data folder {}", path.display()))
    }

    /// Makes the folder and its label again if they were deleted, but never on another file system:
    /// the path of a volume that is gone leads to the disk beneath it. Another folder of this peer's
    /// at the path gives [`Replaced`].
    pub(crate) fn restore(&self) -> Result<()> {
        let mut held = self.lock.lock().unwrap_or_else(PoisonError::into_inner);
        let (locked, label) = (held.metadata().ok(), self.path.join(LABEL));
        let is_same_disk = |path: &Path| {
            fs::metadata(path).is_ok_and(|it| Some(it.dev()) == locked.as_ref().map(Metadata::dev))
        };
        let is_labelled = label.try_exists()?;
        if !self.path.try_exists()? && self.path.parent().is_some_and(is_same_disk) {
            DirBuilder::new().mode(PRIVATE).create(&self.path)?;
        }
        ensure!(
            is_labelled || is_same_disk(&self.path),
            "it is gone, or its volume is not mounted"
        );
        let now = fs::metadata(&self.path)?;
        let is_locked = locked.is_some_and(|it| is_same(&it, &now));
        if !is_locked {
            let new = lock(&self.path)?;
            if is_labelled {
                claim(&self.path, self.fabric, &self.name)?;
                bail!(Replaced);
            }
            *held = new;
        }
        if !is_locked || !is_labelled {
            claim(&self.path, self.fabric, &self.name)?;
        }
        Ok(())
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for DataFolder {
    /// Closing would not do, since a child that is being started has a copy of the handle.
    fn drop(&mut self) {
        let _ = self.lock.get_mut().unwrap_or_else(PoisonError::into_inner).unlock();
    }
}

pub fn lock(path: &Path) -> Result<File> {
    let folder = File::open(path)?;
    match folder.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another process is using it"),
        result => result?,
    }
    Ok(folder)
}

fn claim(folder: &Path, fabric: FabricId, name: &str) -> Result<()> {
    crate::vacated::check(folder)?;
    let label = match fs::read(folder.join(LABEL)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    match read_label(&label) {
        Some((other, ..)) if other != fabric => {
            bail!("it belongs to fabric {other}, and the credentials are for fabric {fabric}")
        }
        Some((_, other, _)) if other != name => {
            bail!("it belongs to the peer {other}, and the credentials are for {name}")
        }
        Some((.., RULES)) => Ok(()),
        Some((.., rules)) if rules > RULES => {
            bail!("a later release has used it (view rules {rules}, and this build has {RULES})")
        }
        Some(_) => Ok(shut_out_earlier_releases(folder)?),
        // A rotten label must not keep a peer down. The core checks its own files' fabric too.
        None => {
            write_synced(&folder.join(LABEL), &[label_of(fabric, name).into()])?;
            Ok(durable::sync_name(&folder.join(LABEL))?)
        }
    }
}

/// Writes the label in place, which needs no room on a full disk. No earlier one is longer.
pub fn shut_out_earlier_releases(folder: &Path) -> std::io::Result<()> {
    let label = fs::read(folder.join(LABEL))?;
    let Some((fabric, name, ..RULES)) = read_label(&label) else { return Ok(()) };
    let mut file = File::options().write(true).open(folder.join(LABEL))?;
    file.write_all(label_of(fabric, name).as_bytes())?;
    file.sync_data()
}

/// The fabric that the folder's label names, if that is there and sound.
pub fn fabric_of_folder(folder: &Path) -> Option<FabricId> {
    Some(read_label(&fs::read(folder.join(LABEL)).ok()?)?.0)
}

fn label_of(fabric: FabricId, name: &str) -> String {
    sealed(&format!("selvedge-1 {fabric} {name}{USED_UNDER}{RULES}"))
}

fn sealed(text: &str) -> String {
    format!("{text} {:.8}\n", selvedge_types::Hash::of(text.as_bytes()))
}

/// The fabric, the peer, and the view rules of the last release that used the folder, or 0.
fn read_label(label: &[u8]) -> Option<(FabricId, &str, u16)> {
    let (text, _) = str::from_utf8(label).ok()?.rsplit_once(' ')?;
    let mut words = text.split(' ').skip(1);
    let (fabric, owner) = (FabricId(words.next()?.parse().ok()?), words.next()?);
    let (name, rules) = owner.split_once(USED_UNDER).unwrap_or((owner, "0"));
    (sealed(text).as_bytes() == label).then_some((fabric, name, rules.parse().ok()?))
}

/// Durably makes the data folder of the founder `name`, as the order to found `history` leaves it.
/// It is for a launcher that starts the peer at once: a copy that is kept would found the fabric again.
pub fn found_folder(
    path: impl AsRef<Path>,
    view: &View,
    history: History,
    name: &str,
) -> Result<()> {
    let path = path.as_ref();
    let _locked = DataFolder::open(path, view.fabric(), name)?;
    let write = || {
        ensure!(fs::read_dir(path)?.count() == 1, "it is not empty");
        for (file, parts) in selvedge_peer::founding_files(view, history, name) {
            write_synced(&path.join(file.as_str()), &parts)?;
        }
        Ok(File::open(path)?.sync_all()?)
    };
    write().with_context(|| format!("can't make the data folder {}", path.display()))
}

pub fn write_synced(path: &Path, parts: &[Bytes]) -> std::io::Result<()> {
    let mut file = File::create(path)?;
    parts.iter().try_for_each(|part| file.write_all(part))?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_marked_as_it_opens_so_that_only_this_release_and_later_ones_take_it() {
        let folder = tempfile::tempdir().unwrap();
        let (label, fabric) = (folder.path().join(LABEL), FabricId(1));
        let owner = || fs::read_to_string(&label).unwrap().split(' ').nth(2).unwrap().to_owned();
        fs::write(&label, sealed("selvedge-1 1 a")).unwrap();
        assert!(DataFolder::open(folder.path(), fabric, "b").is_err() && owner() == "a");
        DataFolder::open(folder.path(), fabric, "a").unwrap();
        assert_eq!(read_label(&fs::read(&label).unwrap()), Some((fabric, "a", RULES)));
        assert_ne!(owner(), "a");

        let later = sealed(&format!("selvedge-1 1 a{USED_UNDER}{}", RULES + 1));
        fs::write(&label, &later).unwrap();
        let error = DataFolder::open(folder.path(), fabric, "a").err().unwrap();
        assert!(format!("{error:#}").contains("a later release"));
        assert_eq!(fs::read_to_string(&label).unwrap(), later);
    }

    #[test]
    fn no_earlier_release_takes_a_vacated_folder() {
        let folder = tempfile::tempdir().unwrap();
        let label = folder.path().join(LABEL);
        fs::write(&label, sealed(&format!("selvedge-1 1 a{USED_UNDER}4"))).unwrap();
        crate::mark_vacated(folder.path()).unwrap();
        assert_eq!(read_label(&fs::read(&label).unwrap()), Some((FabricId(1), "a", RULES)));
    }

    #[test]
    fn a_new_folder_is_its_users_alone() {
        let home = tempfile::tempdir().unwrap();
        fs::create_dir(home.path().join("empty")).unwrap();
        fs::set_permissions(home.path().join("empty"), Permissions::from_mode(0o755)).unwrap();
        for name in ["data/a", "empty"] {
            let folder = DataFolder::open(&home.path().join(name), FabricId(1), "a").unwrap();
            assert_eq!(folder.path().metadata().unwrap().mode() & 0o077, 0);
        }
    }

    #[test]
    fn a_folder_with_other_files_keeps_its_mode() {
        let shared = tempfile::tempdir().unwrap();
        fs::set_permissions(&shared, Permissions::from_mode(0o1777)).unwrap();
        fs::write(shared.path().join("another's"), "").unwrap();
        DataFolder::open(shared.path(), FabricId(1), "a").unwrap();
        assert_eq!(shared.path().metadata().unwrap().mode() & 0o7777, 0o1777);
    }

    /// A mount point has `lost+found`, which only root may open. Nobody can open a dangling link.
    #[test]
    fn an_entry_that_is_not_the_peers_file_does_not_keep_it_down() {
        let folder = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("nowhere", folder.path().join("lost+found")).unwrap();
        for _ in 0..2 {
            DataFolder::open(folder.path(), FabricId(1), "a").unwrap();
        }
    }
}
