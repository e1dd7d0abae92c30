//! Keeps a peer whose volume is not mounted from refilling the disk beneath it.
//!
//! A missing folder alone proves nothing, since a new or wiped peer has none either. A volume is
//! expected where `/etc/fstab` lists one, and where the peer's folder had one at its last start.

use anyhow::{Result, bail};
use std::fs;
use std::path::{Path, PathBuf};

/// Refuses a `folder` that would be begun afresh beneath an absent volume. Otherwise notes its
/// volume beside the `credentials`, if that place can be written.
pub fn check(folder: &Path, credentials: &Path) -> Result<()> {
    let read = |path: &Path| fs::read_to_string(path).unwrap_or_default();
    let (mounted, note) =
        (read("/proc/self/mounts".as_ref()), credentials.with_extension("volume"));
    let folder = resolve(&std::path::absolute(folder)?);
    let Some((line, volume)) = volume_of(&folder, &mounted) else { return Ok(()) };
    for table in [Path::new("/etc/fstab"), &note] {
        let text = read(table);
        let Some((_, expected)) = volume_of(&folder, &text) else { continue };
        // An empty folder that somebody has made within it is meant to be used.
        let is_new =
            fs::read_dir(&folder).map_or(true, |mut it| folder == expected && it.next().is_none());
        if is_new && !volume.starts_with(&expected) {
            bail!(
                "the volume at {} is not mounted, and the data folder would fill the disk beneath \
                 it. Mount it, or take its line out of {} if it is gone for good",
                expected.display(),
                table.display()
            );
        }
    }
    // The options of a mount may hold secrets, and change.
    let line = line.split_whitespace().take(2).collect::<Vec<_>>().join(" ") + "\n";
    if volume.parent().is_none() || resolve(&std::path::absolute(&note)?).starts_with(&volume) {
        let _ = fs::remove_file(&note);
    } else if read(&note) != line {
        let _ = fs::write(&note, line);
    }
    Ok(())
}

/// The line of a mount table whose volume holds `folder`, and its mount point.
fn volume_of<'a>(folder: &Path, table: &'a str) -> Option<(&'a str, PathBuf)> {
    let lines = table.lines().filter(|line| !line.trim_start().starts_with('#'));
    let points = lines.filter_map(|line| Some((line, line.split_whitespace().nth(1)?)));
    let points = points.map(|(line, point)| (line, PathBuf::from(point.replace(r"\040", " "))));
    points
        .filter(|(_, point)| folder.starts_with(point))
        .max_by_key(|(_, it)| it.components().count())
}

/// Follows the links in as much of an absolute path as exists.
fn resolve(path: &Path) -> PathBuf {
    let resolved =
        |start: &Path| Some(start.canonicalize().ok()?.join(path.strip_prefix(start).ok()?));
    path.ancestors().find_map(resolved).unwrap_or_else(|| path.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_not_begun_where_its_volume_is_absent() -> Result<()> {
        let home = tempfile::tempdir()?;
        let home = home.path().canonicalize()?;
        let (point, credentials) = (home.join("big disk"), home.join("a.toml"));
        fs::create_dir(&point)?;
        let line = format!("/dev/sdb {}\n", point.display().to_string().replace(' ', r"\040"));
        let after_losing_it = |folder: &Path| {
            fs::write(home.join("a.volume"), &line)?;
            check(folder, &credentials)
        };
        for folder in [point.clone(), point.join("data")] {
            let error = after_losing_it(&folder).unwrap_err().to_string();
            assert!(error.contains("big disk is not mounted"), "{error}");
        }
        after_losing_it(&home.join("elsewhere"))?;
        fs::create_dir(point.join("data"))?;
        after_losing_it(&point.join("data"))
    }
}
