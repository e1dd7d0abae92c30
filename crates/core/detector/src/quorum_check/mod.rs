//! Proofs of majority contact, pulled through two levels of caches.
//!
//! A peer's [`Renewer`] asks a delegate of its group for a proof. That delegate's [`Prover`] asks
//! one delegate of every group for a count, and each of those has its [`Poller`] ping its group.
//! Every question says how old the evidence may be, so routine renewals share cached work, and a
//! fresh proof is the same question with an age of zero. Any peer will serve as a delegate when
//! asked: there is no election, and an asker that is kept waiting just asks the next.
//!
//! A renewer whose delegate is late also borrows from other peers' [`ProofCache`]s. That makes no
//! new work, and carries any one prover's proof to all who can reach it, in however many steps.
//!
//! A [`Confirmer`] asks in the same way, of a second prover and proof cache at each delegate. Those
//! take only counts that began after they asked, so no clock's word on an age enters a
//! confirmation. Activations have a third such pair, which does not wait for undecided views.
//!
//! The first try of a renewal is *routine*: it begins early, and its frames wake nobody but those who are
//! polled. Every later try, and all that somebody waits for, takes the links.
//!
//! Trouble must not add load where it began, so whoever is late gets fewer questions.

mod confirmer;
mod delegates;
mod fresh_limit;
mod lenders;
mod ordered;
mod poller;
mod proof_cache;
mod prover;
mod renewer;
mod tally;

pub(crate) use confirmer::Confirmer;
pub(crate) use ordered::OrderedCheck;
pub(crate) use poller::Poller;
pub(crate) use proof_cache::ProofCache;
pub(crate) use prover::Prover;
pub(crate) use renewer::Renewer;

use crate::Stamp;
use selvedge_types::net::Endpoint;
use selvedge_types::{Duration, PeerId, Time, ViewVersion};

/// How long a proof holds: the promised 3 s, less a margin for clocks that run slow.
pub(crate) const PROOF_LIFE: Duration = Duration::from_millis(2800);

/// The most questions that wait at a delegate. Askers repeat what is dropped.
const MAX_WAITING: usize = 4096;

/// What a prover and its proof cache make.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Grade {
    /// A majority answered lately, by the clocks of the delegates.
    #[default]
    Proof,
    /// A majority answered after the question, and had voted for no view that may be undecided.
    Confirmation,
    /// A majority answered after the question. No undecided view holds that up.
    Contact,
}

/// A peer's answer to a challenge.
#[derive(Clone, Copy)]
pub(crate) struct Vote {
    pub peer: PeerId,
    /// The newest version that it had adopted or voted for.
    pub voted: ViewVersion,
}

/// What dates the evidence in an answer.
#[derive(Clone, Copy)]
pub(crate) struct Timing {
    /// When the question was put.
    pub asked: Time,
    /// When the answer reached this machine.
    pub answered: Time,
    /// How long before the question's arrival the evidence began.
    pub lead: Duration,
}

/// A question to a delegate or a lender.
///
/// Evidence may pass through many peers, and round in a circle. Each adds a fifteenth to the age
/// that it measured, so that a slow clock can't make the evidence younger on the way.
#[derive(Clone, Copy)]
pub(crate) struct Question {
    pub from: Endpoint,
    pub peer: PeerId,
    pub stamp: Stamp,
    pub arrived: Time,
    pub max_lead: Duration,
    /// Whether it is the first try of a renewal, which nobody waits for.
    pub is_routine: bool,
}

impl Question {
    /// Evidence that began at this time or later will do.
    fn floor(&self) -> Time {
        self.arrived.before(self.max_lead.min(PROOF_LIFE) * 15 / 16)
    }

    /// The lead to report for evidence that began at `since`.
    fn lead(&self, since: Time) -> Duration {
        (self.arrived - since) * 16 / 15
    }
}

/// When the evidence in an answer began. The clock has no reading for a time before its origin,
/// and rounding up would err young.
fn evidence(asked: Time, lead: Duration) -> Option<Time> {
    (lead <= asked - Time(0)).then(|| asked.before(lead))
}
