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
    /// Questions that were put off for an overload, with the next fellow of those and its turn.
    deferred: BTreeMap<PeerId, BTreeSet<SlotId>>,
    next_deferred: Option<PeerId>,
    deferred_at: Time,
}

impl QuestionQueue {
    pub fn add(&mut self, fellow: PeerId, slot: SlotId) {
        self.slots.entry(fellow).or_default().insert(slot);
    }

    /// What there is to ask of `fellow`, in its turn or out of it. That puts the next off by
    /// `interval`.
    pub fn take(&mut self, now: Time, interval: Duration, fellow: PeerId) -> BTreeSet<SlotId> {
        let mut deferred = self.deferred.remove(&fellow).unwrap_or_default();
        let Some(mut slots) = self.slots.remove(&fellow) else { return deferred };
        self.turns.charge(now.before(interval * BURST), interval);
        slots.append(&mut deferred);
        slots
    }

    /// Leaves what there is to ask of `fellow` to [`QuestionQueue::deferred_turn`].
    pub fn defer(&mut self, now: Time, rest: Duration, fellow: PeerId) {
        if self.deferred.is_empty() {
            self.deferred_at = now + rest;
        }
        self.deferred
            .entry(fellow)
            .or_default()
            .extend(self.slots.remove(&fellow).unwrap_or_default());
    }

    /// Once in each `rest`, gives the usual turns back to the deferred fellows that are no longer
    /// `strained`, and names one of the others.
    pub fn deferred_turn(
        &mut self,
        now: Time,
        rest: Duration,
        me: PeerId,
        is_strained: impl Fn(PeerId) -> bool,
    ) -> Option<PeerId> {
        if now < self.deferred_at {
            return None;
        }
        self.deferred_at = now + rest;
        for (fellow, slots) in self.deferred.extract_if(.., |&fellow, _| !is_strained(fellow)) {
            self.slots.entry(fellow).or_default().extend(slots);
        }
        in_turn(&self.deferred, &mut self.next_deferred, me)
    }

    /// Whose turn it is, if one is due.
    pub fn turn(&mut self, now: Time, me: PeerId) -> Option<PeerId> {
        if now < self.turns.paid_until() {
            return None;
        }
        in_turn(&self.slots, &mut self.next, me)
    }

    /// The fellows for which there are questions.
    pub fn fellows(&self) -> impl Iterator<Item = PeerId> {
        self.slots.keys().copied()
    }

    pub fn next_turn(&self) -> Time {
        let usual = if self.slots.is_empty() { Time::NEVER } else { self.turns.paid_until() };
        if self.deferred.is_empty() { usual } else { usual.min(self.deferred_at) }
    }

    pub fn deadline(&self) -> Time {
        self.next_turn() + RIDE
    }
}

fn in_turn<T>(
    fellows: &BTreeMap<PeerId, T>,
    next: &mut Option<PeerId>,
    me: PeerId,
) -> Option<PeerId> {
    let later = fellows.range(next.unwrap_or(me)..).next();
    let (&fellow, _) = later.or(fellows.first_key_value())?;
    *next = Some(PeerId(fellow.0.wrapping_add(1)));
    Some(fellow)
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
