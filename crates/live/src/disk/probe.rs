//! Shows that the disk itself still answers, and writes nothing.

use super::append::ALIGNMENT;
use super::reading::{is_shortage, read_uncached};
use rustix::fs::{Mode, OFlags};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// So many files must fail, since one bad block is no dead disk.
const TRIES: usize = 3;
/// The most entries of the folder that they are chosen from.
const LOOKED_AT: usize = 16;

/// Reads the first block of a file in `folder`. `chosen` keeps the file for the next time.
pub fn run(folder: &Path, chosen: &mut Option<PathBuf>) -> io::Result<()> {
    // A file system that is frozen still reads, but holds up even a change that would do nothing.
    let _ = fs::remove_dir(folder.join("no such folder"));
    if chosen.as_deref().is_some_and(|path| read(path).is_ok()) {
        return Ok(());
    }
    *chosen = None;
    match choose(folder) {
        Ok(path) => *chosen = path,
        Err(error) if is_shortage(&error) => {}
        Err(error) => return Err(error),
    }
    Ok(())
}

/// Reads from some file, and gives it unless it is so small that it may lie in cached metadata.
fn choose(folder: &Path) -> io::Result<Option<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)?.take(LOOKED_AT + super::spares::SPARES) {
        let path = entry?.path();
        if let Ok(found) = fs::metadata(&path)
            && found.is_file()
            && found.len() > 0
            && !path.ends_with(super::ballast::NAME)
        {
            files.push((found.len() < ALIGNMENT as u64, path));
        }
    }
    files.sort_unstable();
    let mut failure = None;
    for (is_small, path) in files.into_iter().take(TRIES) {
        match read(&path) {
            Ok(()) => return Ok((!is_small).then_some(path)),
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {}
            Err(error) => failure = Some(error),
        }
    }
    failure.map_or(Ok(None), Err)
}

/// It does not wait out a shortage of handles, which would pass for a hung disk. Nor does it leave a
/// time of access, which would pass for a copy, but only a file's owner may ask for that.
fn read(path: &Path) -> io::Result<()> {
    let open = |flags| rustix::fs::open(path, flags | OFlags::CLOEXEC, Mode::empty());
    let open = |flags| Ok(File::from(open(flags | OFlags::NOATIME).or_else(|_| open(flags))?));
    read_uncached(open, 0, ALIGNMENT as u32).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::folder::{DataFolder, LABEL};

    #[test]
    fn a_read_of_the_votes_counts_as_a_copy_only_if_the_peer_has_not_run_on() -> anyhow::Result<()>
    {
        let home = tempfile::tempdir_in("/dev/shm")?;
        let open = || DataFolder::open(home.path(), selvedge_types::FabricId(1), "a");
        let pause = |ms| std::thread::sleep(std::time::Duration::from_millis(ms));
        let (disk, votes) = (crate::disk::Disk::start(open()?)?, home.path().join("views-1.log"));
        fs::write(&votes, "votes").map(|()| pause(30))?;
        fs::read(&votes)?;
        (0..1000).take_while(|_| disk.folder.may_be_copied()).for_each(|_| pause(10));
        drop(disk);
        assert!(!open()?.may_be_copied());
        pause(30);
        fs::read(&votes).map(|_| pause(1100))?;
        assert!(open()?.may_be_copied(), "the earlier read hides the copy");
        Ok(())
    }

    #[test]
    fn a_copy_of_the_votes_shows_until_they_are_written_again_and_a_probe_does_not() {
        // Other volumes may have `noatime`.
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let folder = DataFolder::open(home.path(), selvedge_types::FabricId(1), "a").unwrap();
        let votes = home.path().join("views-00000001.log");
        let shows_after = |act: &dyn Fn() -> io::Result<()>| {
            std::thread::sleep(std::time::Duration::from_millis(30));
            act().map(|()| folder.may_be_copied()).unwrap()
        };
        assert!(!shows_after(&|| fs::read(home.path().join(LABEL)).map(drop)));
        for _ in 0..2 {
            assert!(!shows_after(&|| fs::write(&votes, [1; ALIGNMENT])));
            assert!(!shows_after(&|| run(home.path(), &mut None)));
            assert!(shows_after(&|| fs::read(&votes).map(drop)));
        }
    }
}
