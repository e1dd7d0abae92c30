//! Packets that a host pays for ahead of all its processes, whether or not any of them reads them.
//!
//! They wait in a bounded queue, and one that finds it full is lost. TCP sends that one again with
//! backoff, and what follows it on its link is paid for but can't be read until then.

use super::clock::{MILLISECOND, Nanos, SECOND};
use super::conditions::NodeId;
use super::mailer::Happening;
use selvedge_types::Table;

/// How much of a core packets may take. The processes share the rest.
const MOST_PERCENT: u64 = 95;
const FIRST_RESEND: Nanos = 200 * MILLISECOND;
const LONGEST_RESEND: Nanos = 4 * SECOND;

/// A host's queue of packets.
#[derive(Default)]
pub struct Intake {
    free_at: Nanos,
}

impl Intake {
    pub fn is_full(&self, now: Nanos, queue_ms: u32) -> bool {
        self.free_at > now + u64::from(queue_ms) * MILLISECOND
    }

    /// Queues work, and returns when it will be done.
    pub fn push(&mut self, now: Nanos, cost: Nanos) -> Nanos {
        self.free_at = self.free_at.max(now) + cost * 100 / MOST_PERCENT;
        self.free_at
    }
}

/// A lost packet, and what has come on its link since.
pub struct Loss {
    /// What taking the packet in costs.
    pub cost: Nanos,
    pub held: Vec<Happening>,
    wait: Nanos,
}

/// A process's links that wait for a lost packet, by their other end.
pub type Losses = Table<NodeId, Loss>;

impl Loss {
    pub fn new(cost: Nanos, round_trip: Nanos, first: Happening) -> Loss {
        Loss { cost, held: vec![first], wait: FIRST_RESEND + round_trip }
    }

    /// How long it is until the packet comes again.
    pub fn back_off(&mut self) -> Nanos {
        let next = (2 * self.wait).min(LONGEST_RESEND);
        std::mem::replace(&mut self.wait, next)
    }
}
