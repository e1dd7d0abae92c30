//! Which history a folder's data belongs to, in case its journal of views can no longer say.
//!
//! That is the name of an empty file, which takes no room and can't rot. Data of the fabric as it was
//! founded has none, like that of earlier releases.

use selvedge_types::History;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// The core's files never have such a name.
const PREFIX: &str = "HISTORY-";
/// Stands for the history of a folder that began without data, until its peer is admitted.
const NONE: &str = "none";
/// The files that a peer shares with the other holders of its slots.
pub const DATA: [&str; 2] = ["chunks-", "roles-"];

pub struct Belonging {
    folder: PathBuf,
    history: Option<History>,
}

impl Belonging {
    /// Call it before the core writes anything.
    pub fn find(folder: &Path) -> io::Result<Belonging> {
        let names = names_in(folder)?;
        let noted = names.iter().find_map(|name| name.strip_prefix(PREFIX));
        let parse = |text| u64::from_str_radix(text, 16).ok().map(History::from_bits);
        let history = noted.map_or(Some(History::default()), parse);
        let mut found = Belonging { folder: folder.into(), history };
        if !names.iter().any(|name| DATA.iter().any(|prefix| name.starts_with(prefix))) {
            found.follow(None);
        }
        Ok(found)
    }

    pub fn history(&self) -> Option<History> {
        self.history
    }

    /// Notes a change. If that is lost, the journal of views still has it, and the next start notes it.
    pub fn follow(&mut self, history: Option<History>) {
        if std::mem::replace(&mut self.history, history) != history
            && let Err(error) = self.write()
        {
            tracing::warn!("can't note the history of {}: {error}", self.folder.display());
        }
    }

    fn write(&self) -> io::Result<()> {
        let old = names_in(&self.folder)?.into_iter().find(|name| name.starts_with(PREFIX));
        let new = self.history.map_or(NONE.into(), |it| format!("{:x}", it.to_bits()));
        let new = self.folder.join(format!("{PREFIX}{new}"));
        match (old.map(|name| self.folder.join(name)), self.history == Some(History::default())) {
            (Some(old), true) => fs::remove_file(old),
            (Some(old), false) => fs::rename(old, new),
            (None, true) => Ok(()),
            (None, false) => File::create(new).map(drop),
        }
    }
}

fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
}
