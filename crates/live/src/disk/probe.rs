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

/// It does not wait out a shortage of handles, which would pass for a hung disk.
fn read(path: &Path) -> io::Result<()> {
    let open =
        |flags| Ok(File::from(rustix::fs::open(path, flags | OFlags::CLOEXEC, Mode::empty())?));
    read_uncached(open, 0, ALIGNMENT as u32).map(drop)
}
