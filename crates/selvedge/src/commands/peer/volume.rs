//! Keeps a peer whose volume is not mounted from refilling the disk beneath it.
//!
//! A missing folder alone proves nothing, since a new or wiped peer has none either. A volume is
//! expected where `/etc/fstab` lists one, and where the peer's folder had one at its last start.

use anyhow::{Result, bail};
use selvedge_types::Hash;
use std::fs;
use std::path::{Path, PathBuf};

/// Refuses a `folder` that would be begun afresh beneath an absent volume, and otherwise notes its
/// volume: beside the `credentials`, or else in the user's folder for state.
pub fn check(folder: &Path, credentials: &Path) -> Result<()> {
    let credentials = std::path::absolute(credentials)?;
    let name = format!("{:.16}.volume", Hash::of(credentials.as_os_str().as_encoded_bytes()));
    let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from);
    let state = state.or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    let mut notes = vec![credentials.with_extension("volume")];
    notes.extend(state.map(|it| it.join("selvedge").join(name)));
    let mounted = fs::read_to_string("/proc/self/mountinfo").unwrap_or_default();
    check_with(&resolve(&std::path::absolute(folder)?), &volumes(&mounted), &notes)
}

/// The mounts in the form of `/etc/fstab`, but for those that only show a folder of the volume
/// beneath them in its own place. systemd makes those for a service, whatever is mounted there.
fn volumes(mountinfo: &str) -> String {
    let mut table = String::new();
    for line in mountinfo.lines() {
        let words: Vec<_> = line.split(' ').collect();
        let [_, _, device, root, point, .., source, _] = words[..] else { continue };
        let is_in_place = mountinfo.lines().any(|other| {
            let words: Vec<_> = other.split(' ').collect();
            let [_, _, its_device, its_root, its_point, ..] = words[..] else { return false };
            let rest = Path::new(point).strip_prefix(its_point).ok().filter(|_| its_point != point);
            its_device == device
                && rest.is_some_and(|it| Path::new(its_root).join(it) == Path::new(root))
        });
        if !is_in_place {
            table += &format!("{source} {point}\n");
        }
    }
    table
}

fn check_with(folder: &Path, mounted: &str, notes: &[PathBuf]) -> Result<()> {
    let read = |path: &Path| fs::read_to_string(path).unwrap_or_default();
    let Some((line, volume)) = volume_of(folder, mounted) else { return Ok(()) };
    // An empty folder shows no consent, since a service manager or a container's may have made it.
    let is_new = fs::read_dir(folder).map_or(true, |mut it| it.next().is_none());
    for table in notes.iter().map(PathBuf::as_path).chain([Path::new("/etc/fstab")]) {
        let text = read(table);
        let Some((_, expected)) = volume_of(folder, &text) else { continue };
        if is_new && !volume.starts_with(&expected) {
            bail!(
                "the volume at {} is not mounted, and the data folder would fill the disk beneath \
                 it. Mount it, or take its line out of {} if it is gone for good",
                expected.display(),
                table.display()
            );
        }
    }
    // Credentials that are on the volume can't be read without it.
    if volume.parent().is_none() || resolve(&notes[0]).starts_with(&volume) {
        notes.iter().for_each(|note| drop(fs::remove_file(note)));
        return Ok(());
    }
    let line = format!("{line}\n");
    let write = |note: &PathBuf| {
        let _ = note.parent().map(fs::create_dir_all);
        read(note) == line || fs::write(note, &line).is_ok()
    };
    if !notes.iter().any(write) {
        let volume = volume.display();
        tracing::warn!(
            "can't note the volume at {volume}: list it in /etc/fstab, or set XDG_STATE_HOME"
        );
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
        let (point, without) = (home.join("big disk"), "/dev/sda /\n");
        let with =
            format!("{without}/dev/sdb {}\n", point.display().to_string().replace(' ', r"\040"));
        fs::create_dir_all(point.join("made"))?;
        // Nothing can be written beside the credentials.
        let notes = ["/proc/a.volume".into(), home.join("state/a.volume")];
        let after_losing_it = |folder: &Path| {
            check_with(&point, &with, &notes)?;
            check_with(folder, without, &notes)
        };
        for folder in [point.join("missing"), point.join("made")] {
            let error = after_losing_it(&folder).unwrap_err().to_string();
            assert!(error.contains("big disk is not mounted"), "{error}");
            check_with(&folder, &with, &notes)?;
        }
        after_losing_it(&home.join("elsewhere"))?;
        fs::write(point.join("made/OWNER"), "it was moved here")?;
        after_losing_it(&point.join("made"))?;
        assert!(!notes[1].exists());
        Ok(())
    }

    #[test]
    fn the_mounts_that_systemd_makes_for_a_service_are_no_volumes() {
        let root = "1 0 8:1 / / ro - ext4 /dev/sda1 rw\n";
        let pool = "2 1 0:9 / /var/lib/selvedge ro shared:1 - zfs tank rw\n";
        for (others, own, point) in [
            (root.into(), "8:1 /var/lib/selvedge/a", "/"),
            (root.into(), "8:1 /srv/a", "/var/lib/selvedge/a"),
            (root.into(), "0:9 /", "/var/lib/selvedge/a"),
            (format!("{root}{pool}"), "0:9 /a", "/var/lib/selvedge"),
        ] {
            let table =
                volumes(&format!("{others}3 1 {own} /var/lib/selvedge/a rw - any source rw\n"));
            assert_eq!(
                volume_of("/var/lib/selvedge/a".as_ref(), &table).unwrap().1,
                Path::new(point)
            );
        }
    }
}
