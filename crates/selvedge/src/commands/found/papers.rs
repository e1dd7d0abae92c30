//! What `init` and `found` keep beside the authority.

use anyhow::{Context, Result};
use selvedge_view::View;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

/// The folder that `init` made.
pub(crate) struct Papers<'a>(pub &'a Path);

/// The first line of the plan. The first view follows, which names no disks yet.
#[derive(Serialize, Deserialize)]
struct Plan {
    /// Where each founder is to be dialled.
    addresses: Vec<String>,
}

/// The first line of the order. The view that it gives follows.
#[derive(Serialize, Deserialize)]
struct Order {
    id: u64,
}

impl Papers<'_> {
    fn plan_path(&self) -> PathBuf {
        self.0.join("founding.plan")
    }

    pub(super) fn order_path(&self) -> PathBuf {
        self.0.join("founding.order")
    }

    pub fn save_plan(&self, view: &View, addresses: Vec<String>) -> Result<()> {
        create(&self.plan_path(), &Plan { addresses }, view)
    }

    pub fn plan(&self) -> Result<(Vec<String>, View)> {
        let (Plan { addresses }, view) = read(&self.plan_path())?.with_context(|| {
            format!(
                "{} has no plan, so `up` or an earlier release has made it. If its peers have run, \
                 the fabric needs no order. Otherwise run `selvedge init` again",
                self.0.display()
            )
        })?;
        Ok((addresses, view))
    }

    pub(super) fn order(&self) -> Result<Option<(u64, View)>> {
        Ok(read(&self.order_path())?.map(|(Order { id }, view)| (id, view)))
    }

    /// Records the order durably, unless another command has come first, and gives the one that stands.
    pub(super) fn save_order(&self, id: u64, view: &View) -> Result<(u64, View)> {
        create(&self.order_path(), &Order { id }, view)?;
        self.order()?.context("the order's record has vanished")
    }
}

/// The file appears whole or not at all, and one that is there stays.
fn create(path: &Path, head: &impl Serialize, view: &View) -> Result<()> {
    let write = || -> Result<()> {
        let folder = path.parent().context("it has no folder")?;
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(&[&serde_json::to_vec(head)?[..], b"\n", &view.snapshot()].concat())?;
        draft.as_file().sync_all()?;
        match draft.persist_noclobber(path) {
            Err(refusal) if refusal.error.kind() != ErrorKind::AlreadyExists => Err(refusal.error)?,
            _ => Ok(File::open(folder)?.sync_all()?),
        }
    };
    write().with_context(|| format!("can't write {}", path.display()))
}

fn read<Head: DeserializeOwned>(path: &Path) -> Result<Option<(Head, View)>> {
    let parse = || -> Result<_> {
        let mut bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let end = bytes.iter().position(|&byte| byte == b'\n').context("it is cut short")?;
        let view = View::decode(bytes.split_off(end + 1).into())?;
        Ok(Some((serde_json::from_slice(&bytes)?, view)))
    };
    parse().with_context(|| format!("can't read {}", path.display()))
}
