//! Tells apart the histories that restores give one fabric.

use crate::ViewVersion;
use core::fmt;
use serde::{Deserialize, Serialize};

/// No skip goes so far.
const PENDING: u32 = u32::MAX;
/// Names every restore by a release that stored no name. Each skipped further, and no fabric counts so far.
const UNNAMED: u32 = 1 << 24;

/// One chain of views. Each restore begins another, which is named by the version that it skips to.
/// The default is the one that began with the founding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    /// The name of the one in which its backup was taken.
    parent: u32,
    name: u32,
}

impl History {
    /// Its form as one number.
    pub fn to_bits(self) -> u64 {
        u64::from(self.parent) << 32 | u64::from(self.name)
    }

    /// Reads that form.
    pub fn from_bits(bits: u64) -> History {
        History { parent: (bits >> 32) as u32, name: bits as u32 }
    }

    /// That of a folder which has stored this one, and the view `version`.
    pub fn as_stored(self, version: ViewVersion) -> History {
        let is_unnamed = self == History::default() && version.0 >= UNNAMED.into();
        if is_unnamed { History { parent: 0, name: UNNAMED } } else { self.at(version) }
    }

    /// What a backup from this one belongs to, from its restore until the skip.
    pub fn restoring(self) -> History {
        if self.is_restoring() { self } else { History { parent: self.name, name: PENDING } }
    }

    /// Whether it has yet to skip.
    pub fn is_restoring(self) -> bool {
        self.name == PENDING
    }

    /// What it becomes by a skip to `version`. Only the first one names it.
    pub fn skipped_to(self, version: ViewVersion) -> History {
        let name = version.0.min(u64::from(PENDING - 1)) as u32;
        if self.is_restoring() { History { name, ..self } } else { self }
    }

    /// The version that its restore has skipped to.
    pub fn restored_in(self) -> Option<ViewVersion> {
        (1..PENDING).contains(&self.name).then_some(ViewVersion(self.name.into()))
    }

    /// What it was in its view `version`.
    pub fn at(self, version: ViewVersion) -> History {
        if version.0 < self.name.into() { History { name: PENDING, ..self } } else { self }
    }

    /// Whether a skip can turn it into `other`.
    pub fn may_become(self, other: History) -> bool {
        self.is_restoring() && other.restored_in().is_some() && self.parent == other.parent
    }

    /// Whether it began after `other`, as far as the clocks that sized their skips tell.
    pub fn is_later_than(self, other: History) -> bool {
        self.name > other.name && !self.may_become(other)
    }
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.name {
            0 => write!(f, "the fabric as it was founded"),
            PENDING => write!(f, "a restore that is under way"),
            UNNAMED => write!(f, "the fabric as an earlier release restored it"),
            name => write!(f, "the fabric as it was restored in view {name}"),
        }
    }
}
