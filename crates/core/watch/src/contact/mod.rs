//! Proofs of majority contact, pulled through two levels of caches.
//!
//! A peer's [`Holder`] asks a relay of its group for a proof. That relay's [`Prover`] asks one
//! relay of every group for a count, and each of those has its [`Poller`] ping its group. Every
//! question says how old the evidence may be, so routine renewals share cached work, and a fresh
//! proof is the same question with an age of zero. Any peer will serve as a relay when asked:
//! there is no election, and an asker that gets no answer just asks the next.

mod holder;
mod pace;
mod poller;
mod prover;
mod silent;

pub(crate) use holder::Holder;
pub(crate) use poller::Poller;
pub(crate) use prover::Prover;
pub(crate) use silent::Silent;

use crate::Stamp;
use selvedge_types::net::Endpoint;
use selvedge_types::{Duration, Time};

/// How long a proof holds: the promised 3 s, less a margin for clocks that run slow.
pub(crate) const PROOF_LIFE: Duration = Duration::from_millis(2800);

/// The most questions that wait at a relay. Askers repeat what is dropped.
const MAX_WAITING: usize = 4096;

/// A question to a relay.
#[derive(Clone, Copy)]
pub(crate) struct Question {
    pub from: Endpoint,
    pub stamp: Stamp,
    pub arrived: Time,
    pub max_lead: Duration,
}

impl Question {
    /// Evidence that began at this time or later will do.
    fn floor(&self) -> Time {
        before(self.arrived, self.max_lead)
    }
}

/// `span` before `time`, or the clock's origin.
fn before(time: Time, span: Duration) -> Time {
    Time(time.0.saturating_sub(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
}
