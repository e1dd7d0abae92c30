//! Which folder a peer has run on, so that a copy of it knows itself for one.

use crate::folder::LABEL;
use crate::notes::Note;
use rustix::fs::{Mode, OFlags};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

const NOTE: Note = Note("HOME-");
const NEW_FOR: Duration = Duration::from_secs(5);

/// A folder that has another's note.
pub struct Copied(PathBuf);

impl Copied {
    /// A folder with no note becomes its peer's home.
    pub fn find(folder: &Path) -> io::Result<Option<Copied>> {
        let (mut noted, own) = (NOTE.read(folder)?, identify(folder)?);
        // A void note that stayed would pass this folder's rights to its copies.
        let is_void =
            |it: &mut String| NOTE.path(folder, it).metadata().is_ok_and(|it| it.len() > 0);
        noted.extract_if(.., is_void).try_for_each(|it| fs::remove_file(NOTE.path(folder, &it)))?;
        let is_copy = noted.iter().any(|it| !is_alike(it, &own));
        if !is_copy && noted != [own] {
            // Its peer may vote from now on.
            settle(folder, || File::open(folder)?.sync_all());
        }
        Ok(is_copy.then(|| Copied(folder.into())))
    }

    /// A view has admitted its peer, so it has taken the original's place. The event loop waits for
    /// no sync, since a lost note only makes the next start more careful.
    pub fn settle(self) {
        settle(&self.0, || Ok(()));
    }
}

/// Whether no peer has run on the folder, and it has no label or was made just now. A copy of any other may have gone on.
pub fn is_new(folder: &Path) -> bool {
    let made = fs::metadata(folder.join(LABEL)).and_then(|it| it.modified());
    made.ok().is_none_or(|at| at.elapsed().is_ok_and(|age| age < NEW_FOR))
        && NOTE.read(folder).is_ok_and(|noted| noted.is_empty())
}

/// Has the next start take its folder for the only one, on an operator's word.
pub fn forget(folder: &Path) -> io::Result<()> {
    NOTE.write(folder, None)
}

/// The same for a folder that may have been copied once already. A second pass of a copy takes along
/// a change of length, but no deletion.
pub fn void(folder: &Path) -> io::Result<()> {
    NOTE.read(folder)?.iter().try_for_each(|it| {
        let flags = OFlags::WRONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        File::from(rustix::fs::open(NOTE.path(folder, it), flags, Mode::empty())?).set_len(1)
    })
}

/// A disk that takes no note must not keep its peer down. The next start tries again.
fn settle(folder: &Path, sync: impl FnOnce() -> io::Result<()>) {
    let noted = identify(folder).and_then(|own| NOTE.write(folder, Some(&own)));
    if let Err(error) = noted.and_then(|()| sync()) {
        tracing::warn!("can't note that {} is its peer's folder: {error}", folder.display());
    }
}

/// What a reboot, a rename or a volume's move keeps, and a copy of the files does not.
/// Devices are numbered anew at a boot, and so are some file systems' inodes.
fn identify(folder: &Path) -> io::Result<String> {
    let born = fs::metadata(folder)?.created().ok();
    match born.and_then(|at| at.duration_since(UNIX_EPOCH).ok()).filter(|it| !it.is_zero()) {
        Some(born) => Ok(format!("{:x}", born.as_nanos())),
        None => identify_by_label(folder),
    }
}

/// A remount may change the label's inode, and `chown` its time of change. A copy changes both.
fn identify_by_label(folder: &Path) -> io::Result<String> {
    let label = fs::metadata(folder.join(LABEL))?;
    Ok(format!("{:x}-{:x}", label.ino(), label.ctime()))
}

fn is_alike(noted: &str, own: &str) -> bool {
    noted.split('-').zip(own.split('-')).any(|(noted, own)| noted == own)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::folder::DataFolder;

    #[test]
    fn without_a_time_of_birth_only_a_new_inode_and_a_new_time_together_show_a_copy() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join(LABEL), "").unwrap();
        let own = identify_by_label(folder.path()).unwrap();
        let (inode, time) = own.split_once('-').unwrap();
        let noted = [format!("{inode}0-{time}"), format!("{inode}-1"), format!("{inode}0-1")];
        assert_eq!(noted.map(|it| is_alike(&it, &own)), [true, true, false]);
    }

    #[test]
    fn a_folder_that_is_emptied_under_its_peer_gets_its_note_back() {
        let folder = tempfile::tempdir().unwrap();
        let open = DataFolder::open(folder.path(), selvedge_types::FabricId(1), "a").unwrap();
        fs::remove_file(folder.path().join(LABEL)).unwrap();
        open.restore().unwrap();
        assert_eq!(NOTE.read(folder.path()).unwrap(), [identify(folder.path()).unwrap()]);
    }

    #[test]
    fn a_copy_knows_itself_until_a_view_or_an_operator_has_made_it_the_only_one() {
        let root = tempfile::tempdir().unwrap();
        let is_copy = |name| Copied::find(&root.path().join(name)).unwrap().is_some();
        let shell = |script: &str| {
            // Times of birth are only as fine as the kernel's tick.
            let mut shell = std::process::Command::new("sh");
            shell.args(["-ec", &format!("sleep 0.05; {script}")]).current_dir(&root);
            assert!(shell.status().unwrap().success());
        };
        DataFolder::open(&root.path().join("a"), selvedge_types::FabricId(1), "a").unwrap();
        assert!(!is_copy("a"));
        shell("for to in b c d twice; do cp -a a $to; done; cp -r a e; mv a renamed");
        for _ in 0..2 {
            assert!(["b", "c", "d", "e"].into_iter().all(is_copy) && !is_copy("renamed"));
        }
        Copied(root.path().join("b")).settle();
        crate::mark_restored(&root.path().join("c")).unwrap();
        crate::mark_vacated(&root.path().join("renamed")).unwrap();
        shell("cp -a renamed moved; cp -a renamed/. twice; rm d/HOME-*; cp -a b f");
        assert!(!["b", "c", "d", "moved", "twice"].into_iter().any(is_copy) && is_copy("f"));
        shell("cp -a b/. c; cp -a moved g");
        assert!(is_copy("g"));
        assert!(is_copy("c"), "it was copied over");
        Copied(root.path().join("c")).settle();
        assert!(!is_copy("c"));
    }
}
