//! Sizes and paces.

use selvedge_types::Duration;

/// The part of the store's tuning that a journal reads. The fields are explained there.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Tuning {
    pub journal_file_bytes: u64,
    pub batch_bytes: usize,
    pub ride_per_member: Duration,
    pub retry: Duration,
}
