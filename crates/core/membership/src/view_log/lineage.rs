//! Which history a folder's views belong to.

use super::record::Record;
use selvedge_types::{Bytes, History, Source, ViewVersion};
use selvedge_view::{Reach, View};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    pub history: History,
    /// The last mark of a restore that the folder has taken up, or 0.
    mark: u64,
    /// The view that it had when its history became pending.
    pub backed_up: ViewVersion,
    /// The first view of a folder that had none. Until its peer is admitted after that, it has no data.
    pub borrowed: Option<ViewVersion>,
    /// Whether it has given that history up, with all the views and votes before this record.
    pub is_given_up: bool,
    /// Where the first start since a crash found the segments to end, until one takes up the slots. Each
    /// start writes their last batch again further on.
    pub chunks_found: Option<(u32, u64)>,
    /// The mark that this start was given, and the backup that it names.
    #[serde(skip)]
    offered: Option<(u64, Source)>,
    /// Whether the start has found data, which binds the folder to that history.
    #[serde(skip)]
    pub has_data: bool,
    /// Where that data ended at the start, once it has been read.
    #[serde(skip)]
    pub reach: Option<Reach>,
    /// What a view may list for it, once that would hold for any later start too.
    #[serde(skip)]
    pub word: Option<Reach>,
    /// The view that has replaced the folder, while the files of its roles have yet to be copied.
    #[serde(skip)]
    pub must_keep: Option<ViewVersion>,
    /// Whether this start has copied them.
    #[serde(skip)]
    pub has_kept: bool,
    /// The history that the last process gave up.
    #[serde(skip)]
    pub shunned: Option<History>,
}

/// The same as rules 5 stored it.
#[derive(Serialize, Deserialize)]
pub(super) struct OldLineage {
    skips: (u32, u32),
    mark: u64,
    backed_up: ViewVersion,
    borrowed: Option<ViewVersion>,
    is_given_up: bool,
}

impl From<OldLineage> for Lineage {
    fn from(OldLineage { skips, mark, backed_up, borrowed, is_given_up }: OldLineage) -> Lineage {
        let history = History::of_skips(skips.0, skips.1);
        Lineage { history, mark, backed_up, borrowed, is_given_up, ..Lineage::default() }
    }
}

impl Lineage {
    pub fn offer(&mut self, mark: u64, source: Source) {
        self.offered = Some((mark, source));
    }

    pub(super) fn replay(&mut self, stored: Lineage) {
        *self = Lineage { offered: self.offered, ..stored };
    }

    pub(super) fn is_offered(&self) -> bool {
        self.offered.is_some()
    }

    /// Has the mark of a restore count anew, since the views that took it up are gone.
    pub(super) fn forget_restore(&mut self) {
        (self.mark, self.backed_up) = (0, ViewVersion(0));
    }

    /// Takes the view that the folder has turned out to hold. Says whether a history begins.
    pub(super) fn begin(&mut self, view: Option<&View>) -> bool {
        let new = self.offered.filter(|&(mark, _)| ![0, self.mark].contains(&mark));
        if let Some((mark, source)) = new {
            (self.history, self.mark) = (self.history.pending(source), mark);
            self.backed_up = view.map_or(ViewVersion(0), View::version);
        }
        new.is_some()
    }

    /// A folder of an earlier release's founding has none, until a restore concerns it.
    pub(super) fn record(&self) -> Option<Bytes> {
        let is_needed = self.history != History::default()
            || self.mark != 0
            || self.borrowed.is_some()
            || self.chunks_found.is_some();
        is_needed.then(|| Record::Lineage(*self).encode())
    }
}
