//! What a host keeps of its programs.

use crate::{Change, Description, Signed};
use alloc::{string::String, vec::Vec};
use selvedge_types::Hash;
use serde::{Deserialize, Serialize};

/// A release that has been fetched and checked, or else the host's own program.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Installed {
    /// Its release's serial.
    pub serial: u64,
    /// What was signed. The host's own program has none.
    pub release: Option<Signed>,
    /// The hash of its file, likewise.
    pub digest: Option<Hash>,
    /// What it says of itself.
    pub description: Description,
}

impl Installed {
    /// The number of its file, or `None` for the host's own program.
    pub fn file(&self) -> Option<u64> {
        self.digest.map(|_| self.serial)
    }
}

/// Which programs a host runs. It keeps this across restarts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Programs {
    /// That of the last finished rollout that it has taken.
    pub base: Installed,
    /// The one that it runs in place of that.
    pub trial: Option<Installed>,
    /// It runs no release before this finished one.
    pub floor: u64,
    /// A trial that it goes back to in place of `base`, since roles may have migrated to that.
    #[serde(default)]
    pub least: Option<Installed>,
    /// Whether it has yet to reach the fabric with `trial`.
    #[serde(default)]
    pub is_unproven: bool,
    /// Its [idle](crate::Report::idle) peers, by which no trial is judged.
    #[serde(default)]
    pub idle: Vec<String>,
}

impl Programs {
    /// The one that its peers are to run.
    pub fn current(&self) -> &Installed {
        self.trial.as_ref().unwrap_or(&self.base)
    }

    /// Gives up the files that are lost, for the latest program that is left. `own` always is.
    pub fn forget(&mut self, is_lost: impl Fn(&Installed) -> bool, own: Installed) {
        self.least.take_if(|it| is_lost(it));
        if self.trial.as_ref().is_some_and(&is_lost) {
            (self.trial, self.is_unproven) = (self.least.clone(), false);
        }
        if is_lost(&self.base) {
            self.base = own;
        }
    }

    /// Says why `next` can't follow, or else what it changes since the last finished rollout.
    pub(crate) fn judge(&self, next: &Description) -> Result<Option<Change>, String> {
        let mut before = self.current().description.clone();
        next.follows(&before)?;
        for (kind, version) in &mut before.kinds {
            *version = self.base.description.kinds.get(kind).map_or(*version, |it| *it);
        }
        next.follows(&before)
    }

    /// Makes the trial the one to go back to, if nothing earlier can run its roles. Says whether so.
    pub(crate) fn bind(&mut self) -> bool {
        let before = &self.least.as_ref().unwrap_or(&self.base).description;
        let raises = |it: &&Installed| {
            matches!(it.description.follows(before), Ok(Some(Change::Migrates(_))))
        };
        let bound = self.trial.as_ref().filter(|_| !self.is_unproven).filter(raises).cloned();
        bound.map(|it| self.least = Some(it)).is_some()
    }
}
