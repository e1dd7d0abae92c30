//! Questions that no request waits for, let out to a few fellow holders at a time.
//!
//! A peer shares slots with hundreds of others, and one view may give every peer something to ask
//! of all of them. Asked at once, that takes the processors from the requests and the failovers.

use alloc::collections::{BTreeMap, BTreeSet};
use selvedge_types::{Duration, PeerId, RateLimit, SlotId, Time};

/// So many fellows may be asked together, which in a small fabric is all of them.
const BURST: u32 = 8;
/// A turn that is due waits this long for the peer to wake for something else. Waking costs more
/// than the question does, and a burst makes up for the wait.
const RIDE: Duration = Duration::from_millis(80);

#[derive(Default)]
pub struct QuestionQueue {
    slots: BTreeMap<PeerId, BTreeSet<SlotId>>,
    /// Fellows take turns in the order of their ids, from this one on. Each peer begins at its
    /// own, so they don't all turn to the same fellow.
    next: Option<PeerId>,
    turns: RateLimit,
}

impl QuestionQueue {
    pub fn add(&mut self, fellow: PeerId, slot: SlotId) {
        self.slots.entry(fellow).or_default().insert(slot);
    }

    pub fn has(&self, fellow: PeerId, slot: SlotId) -> bool {
        self.slots.get(&fellow).is_some_and(|slots| slots.contains(&slot))
    }

    /// What there is to ask of `fellow`, in its turn or out of it. That puts the next off by
    /// `interval`.
    pub fn take(&mut self, now: Time, interval: Duration, fellow: PeerId) -> BTreeSet<SlotId> {
        let Some(slots) = self.slots.remove(&fellow) else { return BTreeSet::new() };
        self.turns.charge(now.before(interval * BURST), interval);
        slots
    }

    /// Puts the next turn off by `span` more, and ends any burst.
    pub fn rest(&mut self, now: Time, span: Duration) {
        self.turns.charge(now, span);
    }

    /// Whose turn it is, if one is due.
    pub fn turn(&mut self, now: Time, me: PeerId) -> Option<PeerId> {
        if now < self.turns.paid_until() {
            return None;
        }
        let later = self.slots.range(self.next.unwrap_or(me)..).next();
        let (&fellow, _) = later.or(self.slots.first_key_value())?;
        self.next = Some(PeerId(fellow.0.wrapping_add(1)));
        Some(fellow)
    }

    /// The fellows for which there are questions.
    pub fn fellows(&self) -> impl Iterator<Item = PeerId> {
        self.slots.keys().copied()
    }

    pub fn next_turn(&self) -> Time {
        if self.slots.is_empty() { Time::NEVER } else { self.turns.paid_until() }
    }

    pub fn deadline(&self) -> Time {
        self.next_turn() + RIDE
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::vec::Vec;

    #[test]
    fn after_a_burst_fellows_are_asked_an_interval_apart_and_none_is_starved() {
        let (mut queue, interval) = (QuestionQueue::default(), Duration::from_millis(10));
        (0..20).for_each(|fellow| queue.add(PeerId(fellow), SlotId(fellow)));
        let (start, mut turns) = (Time(1_000_000_000), Vec::new());
        while turns.len() < 20 {
            let now = queue.next_turn().max(start);
            let fellow = queue.turn(now, PeerId(15)).unwrap();
            assert_eq!(queue.take(now, interval, fellow).len(), 1);
            queue.add(PeerId(15), SlotId(15));
            turns.push((fellow.0, now - start));
        }
        assert!(turns.iter().map(|turn| turn.0).eq((15..20).chain(0..15)));
        assert_eq!(
            (turns[8].1, turns[9].1, turns[19].1),
            (Duration::ZERO, interval, interval * 11)
        );
    }

    #[test]
    fn a_peer_that_wakes_only_for_turns_shares_its_wakes_and_keeps_the_pace() {
        let (mut queue, interval) = (QuestionQueue::default(), Duration::from_millis(20));
        (0..109).for_each(|fellow| queue.add(PeerId(fellow), SlotId(fellow)));
        let (start, mut wakes) = (Time(1_000_000_000), Vec::new());
        while queue.deadline() != Time::NEVER {
            let now = queue.deadline().max(start);
            while let Some(fellow) = queue.turn(now, PeerId(0)) {
                queue.take(now, interval, fellow);
            }
            wakes.push(now - start);
        }
        assert_eq!((wakes.len(), wakes[20]), (21, interval * 100));
    }
}
