//! Limits how often a peer starts work for fresh proofs, which every peer must answer.

use crate::context::DetectorCx;
use selvedge_types::{RateLimit, Time};

/// Starts that may follow each other at the shortest spacing, as after a failover.
const BURST: u32 = 8;
/// How many times longer the spacing is under steady demand.
const SLOWDOWN: u32 = 8;

#[derive(Clone, Default)]
pub(super) struct FreshLimit {
    next: Time,
    starts: RateLimit,
}

impl FreshLimit {
    /// The earliest time for the next start.
    pub fn next(&self) -> Time {
        self.next
    }

    pub fn started(&mut self, now: Time, dcx: &DetectorCx) {
        let steady = dcx.tuning.spacing * SLOWDOWN;
        self.starts.charge(now, steady);
        self.next = self.starts.paid_until().before(steady * BURST).max(now + dcx.spacing());
    }
}
