//! Whether more names fit in the memory that the index is allowed.

use super::Segments;
use super::holdings::Holdings;
use super::index::TABLE_BYTES;
use selvedge_types::Cx;
use selvedge_types::request::Refusal;

/// About what a name takes once it is in a run.
const NAME_BYTES: u64 = 3;

/// The same for a name that is to be salvaged.
const LISTED_BYTES: u64 = 96;

/// Enough names for several group commits.
const QUEUED_NAMES: usize = 32_768;

/// How much memory a store's index may take. Takedowns, and the bodies of names that it has, are
/// never refused for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexBudget {
    /// Past this it refuses new chunks and pins.
    pub for_new: u64,
    /// Past this it also refuses the names that other holders have accepted.
    pub for_known: u64,
    /// A start that needs more than this ends the process, and says why.
    pub at_most: u64,
}

impl IndexBudget {
    /// No limit.
    pub const AMPLE: IndexBudget =
        IndexBudget { for_new: u64::MAX, for_known: u64::MAX, at_most: u64::MAX };
}

impl<T> Segments<T> {
    /// Limits the index from now on.
    pub fn set_index_budget(&mut self, budget: IndexBudget) {
        self.budget = budget;
        let (used, limit) = (self.index_memory(), budget.for_new);
        // It stays short until there is room for more than a few names.
        self.lacks_memory = used >= if self.lacks_memory { limit - limit / 32 } else { limit };
    }

    /// Whether the index had come up to its budget, when that was last set.
    pub fn lacks_memory(&self) -> bool {
        self.lacks_memory
    }

    /// The memory that the index takes, with the names that are on their way into it. What is being read
    /// from its runs or written to them is bounded, and counts as working memory.
    pub fn index_memory(&self) -> u64 {
        let Holdings { index, counts, salvage, .. } = &self.holdings;
        (index.memory() + counts.memory() + self.storing.starved + self.writer.names * TABLE_BYTES)
            as u64
            + salvage.len() as u64 * LISTED_BYTES
            + self.foresight_memory()
    }

    /// Whether so many names wait for the disk that no more should be asked for.
    pub fn has_many_names_queued(&self) -> bool {
        self.writer.names >= QUEUED_NAMES || self.is_index_behind()
    }

    /// How many more bytes of chunks the index has room for, if they are as large as those so far.
    pub fn room_in_index(&self) -> u64 {
        let names = self.budget.for_new.saturating_sub(self.index_memory()) / NAME_BYTES;
        let (stats, is_telling) =
            (self.holdings.counts.tally.total, self.index_memory() > self.budget.for_new / 2);
        // A few small chunks say little of those to come.
        let average = stats.bytes.checked_div(stats.chunks).filter(|_| is_telling);
        average.map_or(u64::MAX, |average| names.saturating_mul(average))
    }

    /// Refuses more `names` unless the index stays within `limit`.
    pub(super) fn check_memory(
        &self,
        cx: &mut Cx,
        names: usize,
        limit: u64,
    ) -> Result<(), Refusal> {
        // The last name that is let in passes the limit, so a store that refuses says it is short.
        if names > 0 && self.index_memory() + ((names - 1) * TABLE_BYTES) as u64 >= limit {
            cx.mark("segment-index-full");
            return Err(Refusal::Disk);
        } else if names > 0 && self.is_index_behind() {
            return Err(Refusal::Busy { retry_after_ms: 50 });
        }
        Ok(())
    }
}
