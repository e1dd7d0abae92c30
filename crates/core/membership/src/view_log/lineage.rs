//! Which history a folder's views belong to.

use super::record::Record;
use selvedge_types::{Bytes, History, ViewVersion};
use selvedge_view::View;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    pub history: History,
    /// The last mark of a restore that the folder has taken up, or 0.
    mark: u64,
    /// The view that it had then.
    pub backed_up: ViewVersion,
    /// The first view of a folder that had none. Until its peer is admitted after that, it has no data.
    pub borrowed: Option<ViewVersion>,
    /// Whether it has given that history up, with all the views and votes before this record.
    pub is_given_up: bool,
    /// The one that this start was given, or 0.
    #[serde(skip)]
    offered: u64,
    /// That of the folder's data, if it has any.
    #[serde(skip)]
    pub of_data: Option<History>,
    /// The history that the last process gave up.
    #[serde(skip)]
    pub shunned: Option<History>,
}

impl Lineage {
    pub fn offer(&mut self, mark: u64) {
        self.offered = mark;
    }

    pub(super) fn replay(&mut self, stored: Lineage) {
        *self = Lineage { offered: self.offered, of_data: self.of_data, ..stored };
    }

    /// Takes the view that the folder has turned out to hold. Says whether a history begins.
    pub(super) fn begin(&mut self, view: Option<&View>) -> bool {
        let is_new = ![0, self.mark].contains(&self.offered);
        self.shunned = core::mem::take(&mut self.is_given_up).then_some(self.history);
        self.of_data = self.of_data.filter(|_| self.shunned.is_none());
        // A crash may have cut off the snapshot that followed the record.
        self.history = view.map_or(self.of_data.unwrap_or_default(), |view| {
            self.history.as_stored(view.version())
        });
        if is_new {
            (self.history, self.mark) = (self.history.restoring(), self.offered);
            self.backed_up = view.map_or(ViewVersion(0), View::version);
        }
        is_new
    }

    /// A founder's folder that no restore concerns has none.
    pub(super) fn record(&self) -> Option<Bytes> {
        let is_needed =
            self.history != History::default() || self.mark != 0 || self.borrowed.is_some();
        is_needed.then(|| Record::Lineage(*self).encode())
    }
}
