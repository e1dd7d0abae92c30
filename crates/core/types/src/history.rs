//! Tells apart the histories that an operator's orders give one fabric.

use crate::{Hash, ViewVersion};
use alloc::{format, string::String};
use core::fmt;
use serde::{Deserialize, Serialize};

/// No skip goes so far.
const PENDING: u64 = u64::MAX;

/// The order that began a history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Source {
    /// The founding.
    #[default]
    Founding,
    /// The restore of the backup with this id.
    Backup(u64),
    /// The take-over with this id.
    TakeOver(u64),
    /// The restore of folders that name no backup. It waits for a take-over.
    Archive,
}

/// One chain of views. It is stored, and nothing about a view implies it.
///
/// After a restore or a take-over it is *pending*, until a view skips the versions that its parent may
/// have used. That view names it. The default is the founding of a release that drew no id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    source: Source,
    /// Stands for the one whose folders it began with.
    parent: u64,
    id: u64,
    skipped_to: u64,
}

impl History {
    /// That of a founding which has drawn `id`.
    pub fn founded(id: u64) -> History {
        History { id, ..History::default() }
    }

    /// Reads what the last release with 32-bit names stored: the versions of the last two skips.
    pub fn of_skips(parent: u32, name: u32) -> History {
        // That release gave this name to any folder with so high a view, restored or not.
        let named = |name| if name == 1 << 24 { 0 } else { u64::from(name) };
        let (source, parent) = (Source::Archive, named(parent));
        match named(name) {
            0 => History::default(),
            _ if name == u32::MAX => History { source, parent, id: 0, skipped_to: PENDING },
            name => History { source, parent, id: name, skipped_to: name },
        }
    }

    /// Its form in a file's name.
    pub fn to_text(self) -> String {
        let (kind, order) = match self.source {
            Source::Founding => (0, 0),
            Source::Backup(id) => (1, id),
            Source::TakeOver(id) => (2, id),
            Source::Archive => (3, 0),
        };
        format!("{kind}-{order:x}-{:x}-{:x}-{:x}", self.parent, self.id, self.skipped_to)
    }

    /// Reads that form, or the one number that [`History::of_skips`] was written as.
    pub fn from_text(text: &str) -> Option<History> {
        let fields = text.split('-').map(|field| u64::from_str_radix(field, 16).ok());
        match fields.collect::<Option<alloc::vec::Vec<_>>>()?[..] {
            [skips] => Some(History::of_skips((skips >> 32) as u32, skips as u32)),
            [kind, order, parent, id, skipped_to] => {
                let sources = [
                    Source::Founding,
                    Source::Backup(order),
                    Source::TakeOver(order),
                    Source::Archive,
                ];
                Some(History { source: *sources.get(kind as usize)?, parent, id, skipped_to })
            }
            _ => None,
        }
    }

    /// The order that began it.
    pub fn source(self) -> Source {
        self.source
    }

    /// What a folder of this one belongs to, from a restore until its skip.
    pub fn pending(self, source: Source) -> History {
        let parent = if self.is_pending() { self.parent } else { self.id };
        History { source, parent, id: 0, skipped_to: PENDING }
    }

    /// The same for a take-over. It joins only folders of this very history, pending or not.
    pub fn taken_over(self, order: u64) -> History {
        let is_repeat = self.is_pending() && matches!(self.source, Source::TakeOver(_));
        let parent = if is_repeat { self.parent } else { self.mixed() };
        History { source: Source::TakeOver(order), parent, id: 0, skipped_to: PENDING }
    }

    /// Whether it has yet to skip.
    pub fn is_pending(self) -> bool {
        self.skipped_to == PENDING
    }

    /// What it becomes by a skip. Only the first one names it. The digest of its view covers the
    /// numbers that the order's processes have drawn, so no other history gets that id.
    pub fn skipped_to(self, version: ViewVersion, digest: Hash) -> History {
        let id = digest.0.first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes));
        if self.is_pending() { History { id, skipped_to: version.0, ..self } } else { self }
    }

    /// The version that it has skipped to, unless it began with the founding.
    pub fn restored_in(self) -> Option<ViewVersion> {
        (1..PENDING).contains(&self.skipped_to).then_some(ViewVersion(self.skipped_to))
    }

    /// What it was in its view `version`.
    pub fn at(self, version: ViewVersion) -> History {
        let is_before = version.0 < self.skipped_to;
        if is_before { History { id: 0, skipped_to: PENDING, ..self } } else { self }
    }

    /// Whether a skip can turn it into `other`.
    pub fn may_become(self, other: History) -> bool {
        self.is_pending()
            && other.restored_in().is_some()
            && self.source != Source::Archive
            && (self.source, self.parent) == (other.source, other.parent)
    }

    /// Whether it began after `other`, as far as the clocks that sized their skips tell.
    pub fn is_later_than(self, other: History) -> bool {
        match (self.source, other.source) {
            // Of two take-overs of one history, the one that has not skipped has lost.
            (Source::TakeOver(own), Source::TakeOver(theirs))
                if own != theirs
                    && self.parent == other.parent
                    && self.is_pending() != other.is_pending() =>
            {
                other.is_pending()
            }
            _ => self.skipped_to > other.skipped_to && !self.may_become(other),
        }
    }

    /// Stands for it in a frame. The default's is 0.
    pub fn tag(self) -> u32 {
        (self.mixed() >> 32) as u32
    }

    fn mixed(self) -> u64 {
        let order = match self.source {
            Source::Founding => 0,
            Source::Backup(id) | Source::TakeOver(id) => id,
            Source::Archive => 1,
        };
        let fields = [order, self.parent, self.id, self.skipped_to];
        let mix = |sum: u64, field: u64| {
            (sum.rotate_left(29) ^ field).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        };
        fields.into_iter().fold(0, mix)
    }
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let view = self.skipped_to;
        match (self.source, self.is_pending()) {
            (Source::Founding, _) if self.id == 0 => write!(f, "the fabric as it was founded"),
            (Source::Founding, _) => write!(f, "the fabric of founding {:016x}", self.id),
            (Source::Backup(id), true) => {
                write!(f, "a restore of backup {id:016x} that is under way")
            }
            (Source::Backup(id), false) => {
                write!(f, "the fabric as it was restored in view {view} from backup {id:016x}")
            }
            (Source::TakeOver(_), true) => write!(f, "a take-over that is under way"),
            (Source::TakeOver(_), false) => {
                write!(f, "the fabric as it was taken over in view {view}")
            }
            (Source::Archive, true) => write!(f, "an archive that names no backup"),
            (Source::Archive, false) => write!(f, "the fabric as it was restored in view {view}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_past_32_bits_is_kept_and_read_back() {
        let (version, pending) =
            (ViewVersion(1 << 40), History::founded(7).pending(Source::Backup(9)));
        let [one, other] = [b"one", b"two"].map(|it| pending.skipped_to(version, Hash::of(it)));
        assert_eq!((one.restored_in(), one.at(ViewVersion(5))), (Some(version), pending));
        assert!(one != other && one.tag() != other.tag() && pending.may_become(one));
        assert!(!History::founded(7).pending(Source::Backup(8)).may_become(one));
        for history in [History::default(), pending, one, one.taken_over(3)] {
            assert_eq!(History::from_text(&history.to_text()), Some(history));
        }
    }

    #[test]
    fn the_name_that_was_guessed_from_a_views_number_is_the_foundings() {
        assert_eq!(History::from_text("1000000"), Some(History::default()));
        assert_eq!(History::of_skips(1 << 24, 130_000_000), History::of_skips(0, 130_000_000));
        assert_eq!(History::default().tag(), 0);
    }
}
