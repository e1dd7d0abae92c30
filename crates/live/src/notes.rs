//! What a folder notes about itself in the name of an empty file, which takes no room and can't rot.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// One kind of note, by the start of its name. The core's files never have such a name.
#[derive(Clone, Copy)]
pub struct Note(pub &'static str);

impl Note {
    pub fn path(self, folder: &Path, text: &str) -> PathBuf {
        folder.join(format!("{}{text}", self.0))
    }

    /// There are several only if one folder was copied over another.
    pub fn read(self, folder: &Path) -> io::Result<Vec<String>> {
        let names = names_in(folder)?;
        Ok(names.iter().filter_map(|name| name.strip_prefix(self.0)).map(String::from).collect())
    }

    /// Leaves this text alone, or none.
    pub fn write(self, folder: &Path, text: Option<&str>) -> io::Result<()> {
        let path = |text: &str| self.path(folder, text);
        let mut old = self.read(folder)?;
        old.retain(|it| Some(it.as_str()) != text);
        if let Some(text) = text {
            match old.pop() {
                Some(old) => fs::rename(path(&old), path(text))?,
                None => drop(File::create(path(text))?),
            }
        }
        old.iter().try_for_each(|it| fs::remove_file(path(it)))
    }
}

pub fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
}
