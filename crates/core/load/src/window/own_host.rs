//! Whether a caller's own host keeps it waiting, while the peers that answer it have no queues.
//!
//! Its neighbours or its hypervisor are then the likely cause, and sending less would only serve less.
//! They take the processor by fits, so no short trial can tell. A caller that is the cause itself
//! has far more operations in flight than this leaves it, and is held back as before.

use selvedge_types::Duration;

/// So many operations may then be in flight, however late they are.
const LEAST_SIZE: f64 = 256.0;
/// A host that has just started is late for less long.
const LASTS: Duration = Duration::from_secs(2);

/// For how long it has been so, less the time for which it has not.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct OwnHost(Duration);

impl OwnHost {
    pub fn on_period(&mut self, span: Duration, is_late: bool) {
        self.0 = if is_late { (self.0 + span).min(3 * LASTS) } else { self.0.saturating_sub(span) };
    }

    /// The least that the window may be for that.
    pub fn least_size(&self) -> f64 {
        if self.0 >= LASTS { LEAST_SIZE } else { 0.0 }
    }
}
