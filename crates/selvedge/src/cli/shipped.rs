//! The releases that an authority's folder has shipped. A signature does not tell, if the key has leaked.

use anyhow::{Context, Result};
use selvedge_rollout::Signed;
use selvedge_types::Hash;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

/// Has each one's digest on a line.
const FILE: &str = "shipped.txt";

/// Names a release, with all its programs.
pub fn digest(release: &Signed) -> String {
    Hash::of(release.statement.as_bytes()).to_string()
}

/// Durably notes that the operator of `folder` stands for `release`.
pub fn note(folder: &Path, release: &Signed) -> Result<()> {
    let path = folder.join(FILE);
    let write = || {
        let mut file = File::options().create(true).append(true).open(&path)?;
        // The last write may have been cut short.
        file.write_all(format!("\n{}", digest(release)).as_bytes())?;
        file.sync_all()?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("can't write {}", path.display()))
}

/// Whether `release` is noted in `folder`. Notes that can't be read vouch for nothing.
pub fn is_noted(folder: &Path, release: &Signed) -> bool {
    let (notes, digest) = (fs::read_to_string(folder.join(FILE)), digest(release));
    notes.is_ok_and(|it| it.lines().any(|line| line == digest))
}
