//! Faults that are made in a peer's data folder, from outside.

use selvedge_scenario::Amount;
use selvedge_types::Rng;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const BLOCK_BYTES: u64 = 4096;

/// The peer may be running, so a file can vanish at any step.
fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Names and lengths, sorted by name.
fn list(folder: &Path) -> io::Result<Vec<(OsString, u64)>> {
    let mut files = Vec::new();
    for entry in unless_gone(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        files.extend(unless_gone(entry.metadata())?.map(|file| (entry.file_name(), file.len())));
    }
    files.sort();
    Ok(files)
}

pub fn wipe(data: &Path) -> io::Result<()> {
    unless_gone(fs::remove_dir_all(data))?;
    fs::create_dir(data)
}

/// A data folder as it once was. Peers only append to files, so a hard link and a length keep a
/// file's past without copying it.
pub struct OldDisk {
    links: PathBuf,
    files: Vec<(OsString, u64)>,
}

impl OldDisk {
    pub fn take(data: &Path, links: PathBuf) -> io::Result<OldDisk> {
        wipe(&links)?;
        for (name, _) in list(data)? {
            unless_gone(fs::hard_link(data.join(&name), links.join(&name)))?;
        }
        Ok(OldDisk { files: list(&links)?, links })
    }

    pub fn restore(&self, data: &Path) -> io::Result<()> {
        wipe(data)?;
        self.files.iter().try_for_each(|(name, length)| {
            let mut past = File::open(self.links.join(name))?.take(*length);
            io::copy(&mut past, &mut File::create(data.join(name))?).map(drop)
        })
    }
}

/// Changes one byte in each of `amount` of the folder's blocks.
pub fn corrupt(data: &Path, amount: Amount, rng: &mut Rng) -> io::Result<()> {
    let files = list(data)?;
    let blocks = files.iter().flat_map(|(name, length)| {
        let starts = (0..*length).step_by(BLOCK_BYTES as usize);
        starts.map(move |start| (name, start, BLOCK_BYTES.min(length - start)))
    });
    let mut blocks: Vec<_> = blocks.collect();
    rng.shuffle(&mut blocks);
    let count = match amount {
        Amount::Share(ppm) => (blocks.len() as u64 * u64::from(ppm)).div_ceil(1_000_000),
        Amount::Count(count) => count,
        Amount::Micros(_) => 0,
    };
    for (name, start, length) in blocks.into_iter().take(count as usize) {
        let file = File::options().read(true).write(true).open(data.join(name));
        let (at, mut byte) = (start + rng.below(length), [0]);
        if let Some(file) = unless_gone(file)?
            && file.read_at(&mut byte, at)? == 1
        {
            file.write_all_at(&[!byte[0]], at)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    #[test]
    fn an_old_disk_has_the_files_and_lengths_of_its_time() -> io::Result<()> {
        let scratch = tempfile::tempdir()?;
        let data = scratch.path().join("data");
        wipe(&data)?;
        fs::write(data.join("grows"), "old")?;
        fs::write(data.join("goes"), "kept")?;
        let old = OldDisk::take(&data, scratch.path().join("old"))?;
        File::options().append(true).open(data.join("grows"))?.write_all(b" and new")?;
        fs::remove_file(data.join("goes"))?;
        fs::write(data.join("comes"), "late")?;
        old.restore(&data)?;
        assert_eq!(list(&data)?, [("goes".into(), 4), ("grows".into(), 3)]);
        Ok(())
    }

    #[test]
    fn a_share_of_the_blocks_rots() -> io::Result<()> {
        let data = tempfile::tempdir()?;
        fs::write(data.path().join("file"), vec![0; 40 * 4096])?;
        corrupt(data.path(), Amount::Share(100_000), &mut Rng::new(1))?;
        let bytes = fs::read(data.path().join("file"))?;
        assert_eq!(bytes.chunks(4096).filter(|block| block.contains(&0xff)).count(), 4);
        Ok(())
    }
}
