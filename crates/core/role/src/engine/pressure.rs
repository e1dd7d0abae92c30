//! When a role that has too much under way puts a turn off.
//!
//! Putting off a message also holds up everything behind it from the same sender, replies included.
//! So a message only ever waits for something that ends without it: for a sleep, or for a backlog
//! that is far longer than its sender's, which can't be true all the way round a cycle.

use super::layout::Space;
use super::overlay::Direction;
use crate::Context;

/// Work that is already inside the fabric gets this many times the room that clients get, so that
/// it can finish while new work is held back.
const INSIDE_ROOM: u64 = 4;

/// A role that awaits this many results takes none of its calls for a sleeper, and counts no further.
const MANY_AWAITED: usize = 256;

/// What began a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    Client,
    /// A role that has `backlog` effects waiting.
    Message {
        backlog: u64,
    },
    /// A timer, or the result of an effect. A timer tries it again if it is put off.
    Itself,
    /// A new generation. Nothing would try it again, so it is never put off.
    Start,
    /// A new generation whose build has a higher version.
    Migration,
}

impl Context<'_> {
    pub(crate) fn has_room_for_effect(&self) -> bool {
        let (waiting, limit) = (self.before.effects_waiting, self.tuning.outbox);
        match self.cause {
            Cause::Client => waiting < limit,
            // The margin is there because a message that is retried carries an old figure.
            Cause::Message { backlog } => {
                !is_full(waiting, limit) || waiting.saturating_sub(backlog) < limit
            }
            Cause::Itself => !is_full(waiting, limit),
            Cause::Start | Cause::Migration => true,
        }
    }

    pub(crate) fn has_room_for_flow(&self) -> bool {
        let (ledger, limit) = (&self.ledger, self.tuning.flows);
        match self.cause {
            Cause::Client => ledger.flows_running < limit,
            // Calls that wait for effects are held back through the outbox, here or further on.
            // While that is full, a call's timer may be a wait for room in it, and no sleep.
            Cause::Message { .. } => {
                !is_full(ledger.flows_running.min(ledger.timers), limit)
                    || is_full(ledger.effects_waiting, self.tuning.outbox)
                    || !self.is_full_of_sleepers()
            }
            Cause::Itself => !is_full(ledger.flows_running, limit),
            Cause::Start | Cause::Migration => true,
        }
    }

    /// A call that awaits an effect is no sleeper, even if it has a timer, as under `timeout`.
    fn is_full_of_sleepers(&self) -> bool {
        let waiters = self.store.scan(Space::Waiters.span(), Direction::Up);
        let awaited = waiters.take(MANY_AWAITED).count();
        awaited < MANY_AWAITED
            && is_full(self.ledger.flows_running.saturating_sub(awaited as u64), self.tuning.flows)
            && self.has_sleeping_flow()
    }
}

fn is_full(count: u64, client_limit: u64) -> bool {
    count >= client_limit.saturating_mul(INSIDE_ROOM)
}
