//! A new peer's first comparison of each of its slots, which opens the links to its fellow holders.
//!
//! When a large fabric is founded, every peer has a hundred links to open. All at once, the
//! handshakes would keep the processors from the proofs and the roles. So they are spread out.

use alloc::vec::Vec;
use selvedge_holder::local_store::LocalStore;
use selvedge_types::{Cx, Duration, SlotId, Time};

/// How long the initial rounds take, for each member of the roster and at most.
const SPAN_PER_MEMBER: Duration = Duration::from_millis(10);
const LONGEST_SPAN: Duration = Duration::from_secs(60);

pub struct InitialRounds {
    /// The next is the last.
    slots: Vec<SlotId>,
    interval: Duration,
    next_at: Time,
}

impl InitialRounds {
    /// `None` if the slots may as well be compared at once.
    pub fn plan(cx: &mut Cx, store: &LocalStore) -> Option<InitialRounds> {
        let members = store.view.roster_len();
        // In a small roster, asking one fellow at a time spreads the links as thinly, and takes one
        // message for all the slots that two peers share.
        if members <= cx.probe.scale.sparse_links && !cx.rare("level-introduces") {
            return None;
        }
        let mut slots: Vec<_> = store.slots.iter().map(|(slot, _)| slot).collect();
        // In one order, fellows would dial each other together. A failover needs its link first.
        cx.rng.shuffle(&mut slots);
        slots.sort_by_key(|&slot| store.view.declared_in(slot).next().is_some());
        let span = SPAN_PER_MEMBER.saturating_mul(members as u32).min(LONGEST_SPAN);
        let interval = span.checked_div(slots.len() as u32)?;
        Some(InitialRounds {
            slots,
            interval,
            next_at: cx.now + cx.rng.between(interval / 2, interval),
        })
    }

    /// The next slot to compare, unless the processors have more pressing work.
    pub fn turn(&mut self, now: Time, is_recovering: bool) -> Option<SlotId> {
        if now < self.next_at {
            return None;
        }
        let wait = if is_recovering {
            self.interval.max(Duration::from_millis(500))
        } else {
            self.interval
        };
        self.next_at = now + wait;
        self.slots.pop_if(|_| !is_recovering)
    }

    pub fn deadline(&self) -> Time {
        self.next_at
    }

    pub fn is_over(&self) -> bool {
        self.slots.is_empty()
    }
}
