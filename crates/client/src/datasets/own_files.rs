//! Looks for a fabric's own files in a folder, before any of it is stored.

use super::folder::Folder;
use selvedge_dataset::own_files::{self, START_BYTES};
use std::io::Read;

/// Why a file shows that its tree is not to be published, if its name and its start do.
pub fn objection(folder: &Folder, name: &[u8]) -> Option<String> {
    let mut start = Vec::new();
    let file = own_files::is_likely(name).then(|| folder.read_regular(name))??;
    file.take(START_BYTES as u64).read_to_end(&mut start).ok()?;
    own_files::objection(name, &start)
}
