//! Which history a folder's data belongs to, in case its journal of views can no longer say.
//!
//! Data of the fabric as it was founded has no note, like that of earlier releases.

use crate::notes::{Note, names_in};
use selvedge_types::History;
use std::io;
use std::path::{Path, PathBuf};

const NOTE: Note = Note("HISTORY-");
/// Stands for the history of a folder that began without data, until its peer is admitted.
const NONE: &str = "none";
/// The files that a peer shares with the other holders of its slots.
const DATA: [&str; 2] = ["chunks-", "roles-"];

pub struct Belonging {
    folder: PathBuf,
    history: Option<History>,
}

impl Belonging {
    /// Call it before the core writes anything.
    pub fn find(folder: &Path) -> io::Result<Belonging> {
        let names = names_in(folder)?;
        let noted = NOTE.read(folder)?;
        let history = noted.first().map_or(Some(History::default()), |it| History::from_text(it));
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
        let text = self.history.map_or(NONE.into(), History::to_text);
        NOTE.write(&self.folder, (self.history != Some(History::default())).then_some(&text))
    }
}
