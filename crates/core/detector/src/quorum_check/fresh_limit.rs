//! Limits how often a peer starts work for fresh proofs, which every peer must answer.

use super::Grade;
use crate::context::DetectorCx;
use selvedge_types::{Duration, RateLimit, Time};

/// Starts that may follow each other at the shortest spacing, as after a failover.
const BURST: u32 = 8;
/// How many times longer the spacing is under steady demand.
const SLOWDOWN: u32 = 8;

/// The first call to an idle role waits for contact. Where each peer pings the others itself,
/// the pings of all grow with the square of the roster, so a smaller one may ask that much more often.
fn spacing(dcx: &DetectorCx, grade: Grade) -> Duration {
    let (peers, most) = (dcx.view.roster_len() as u32, dcx.tuning.direct_fresh_roster as u32);
    match grade {
        Grade::Contact if peers < most => dcx.tuning.spacing * peers.pow(2) / most.pow(2),
        _ => dcx.tuning.spacing,
    }
}

/// The earliest that a start may follow one at `began`.
pub(super) fn soonest(began: Time, dcx: &DetectorCx, grade: Grade) -> Time {
    began + spacing(dcx, grade) + dcx.local_health.lag()
}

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

    pub fn started(&mut self, now: Time, dcx: &DetectorCx, grade: Grade) {
        let steady = spacing(dcx, grade) * SLOWDOWN;
        self.starts.charge(now, steady);
        self.next = self.starts.paid_until().before(steady * BURST).max(soonest(now, dcx, grade));
    }
}
