//! Puts on the disk what another program may have left in the page cache.
//!
//! Copying, unpacking and moving sync nothing, and a peer acknowledges on top of what it finds. Each
//! file and folder is synced by itself: `syncfs` does not pass through FUSE, misses what links lead
//! to, and waits for every neighbour's writes.

use crate::disk::open_waiting;
use rustix::fs::{Advice, OFlags, fadvise};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Each sync flushes the disk's own cache, and those that run at once share one flush.
const AT_ONCE: usize = 32;
/// One more thread is worth starting for this many files.
const FILES_PER_THREAD: usize = 16;

/// The folders in which paths are looked up, each with one of the paths.
type Ways = BTreeMap<PathBuf, PathBuf>;

/// Makes the files of a data folder durable, and every name on the way to them. The site's cache
/// is left out, since nothing depends on it.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    let (mut files, mut ways) = (Vec::new(), Ways::new());
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let (path, name) = (entry.path(), entry.file_name());
        if path.is_file() && !name.to_string_lossy().starts_with(selvedge_cache::PREFIX) {
            if files.is_empty() || entry.file_type()?.is_symlink() {
                trace(&path, &path, &mut ways)?;
            }
            files.push(path);
        }
    }
    let sync_each = |files: &[PathBuf]| files.iter().try_for_each(|path| sync_file(path));
    std::thread::scope(|scope| {
        let shares = files.chunks(files.len().div_ceil(AT_ONCE).max(FILES_PER_THREAD));
        let spawn =
            |it| (it, crate::disk::thread("syncs").spawn_scoped(scope, move || sync_each(it)));
        Vec::from_iter(shares.map(spawn)).into_iter().try_for_each(|(share, thread)| match thread {
            Ok(thread) => thread.join().expect("a sync does not panic"),
            Err(_) => sync_each(share),
        })
    })?;
    sync_ways(ways)
}

/// Makes every name on the way to `path` durable.
pub fn sync_name(path: &Path) -> io::Result<()> {
    let mut ways = Ways::new();
    trace(path, path, &mut ways)?;
    sync_ways(ways)
}

fn sync_file(path: &Path) -> io::Result<()> {
    // Nothing rests on a file that can't be opened, and the core says what to do about its own.
    let Ok(file) = open_waiting(path, OFlags::empty()) else { return Ok(()) };
    file.sync_all().map_err(|error| {
        // The kernel reports this once, and keeps the pages. The next try must find the disk's bytes.
        let _ = fadvise(&file, 0, None, Advice::DontNeed);
        io::Error::new(error.kind(), format!("can't sync {}: {error}", path.display()))
    })
}

/// Adds the folders that hold a part of `path`, or of a link in it. It is the way to `goal`.
fn trace(path: &Path, goal: &Path, ways: &mut Ways) -> io::Result<()> {
    for part in std::path::absolute(path)?.ancestors() {
        let Some(parent) = part.parent() else { break };
        ways.insert(parent.canonicalize()?, goal.into());
        if let Ok(target) = fs::read_link(part) {
            trace(&parent.join(target), goal, ways)?;
        }
    }
    Ok(())
}

/// A folder above may be unreadable, or on a file system that is read-only and has no sync. If the
/// goal shares its file system, all of that is synced instead.
fn sync_ways(ways: Ways) -> io::Result<()> {
    for (folder, goal) in ways {
        if open_waiting(&folder, OFlags::empty()).and_then(|it| it.sync_all()).is_err()
            && fs::metadata(&folder)?.dev() == fs::metadata(&goal)?.dev()
        {
            rustix::fs::syncfs(File::open(goal)?)?;
        }
    }
    Ok(())
}
