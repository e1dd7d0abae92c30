//! What clients ask, and the record of what they were told.

mod bodies;
mod errands;
mod list;
mod record;
mod site;
mod workload;

pub(crate) use bodies::SMALLEST_CHUNK_BYTES;
pub use bodies::{Bodies, nominal_len};
pub use errands::Errands;
pub use record::{End, Findings, Kind, Mark, Part, Reply, Request, SiteRecord, Value};
pub use site::SiteLoad;
pub use workload::{Weighted, Workload};

use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::{Duration, OpId, Time};

/// How long a client retries, and the latency that a failed request counts as.
pub const TIMEOUT: Duration = Duration::from_secs(10);

/// The operations of one site's client in one stage of a run. The stages use different ids.
pub trait Source: Send {
    /// The next operation to submit. Call it until it gives `None`, at the deadline and after
    /// each outcome.
    fn poll(&mut self, now: Time) -> Option<(OpId, Operation)>;
    /// Takes an outcome. One that belongs to another stage is ignored.
    fn finish(&mut self, now: Time, op: OpId, outcome: Outcome);
    /// When to poll next if no outcome comes first.
    fn deadline(&self) -> Time;
    /// Whether the stage is over.
    fn is_done(&self) -> bool;
}
