//! The parts that come long after they were asked for. A window stops counting them, but each shows
//! that a queue still moves for those that were asked for later.

use super::PartId;
use super::destination::Destination;
use alloc::collections::{BTreeMap, VecDeque};
use selvedge_types::spans::MEMORY;
use selvedge_types::{Duration, Table, Time};

/// A part that takes longer has been in a queue.
const SLOW: Duration = Duration::from_secs(1);
/// No link keeps a part for longer.
const LONGEST_QUEUE: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, Default)]
pub(super) struct Stragglers {
    /// The parts that are known to have left, and that no window remembers.
    awaited: BTreeMap<PartId, (Destination, Time)>,
    /// When slow parts were asked for, and when they arrived. Both times rise.
    arrivals: Table<Destination, VecDeque<(Time, Time)>>,
}

impl Stragglers {
    pub fn expect(&mut self, id: PartId, from: Destination, sent: Time) {
        self.awaited.insert(id, (from, sent));
    }

    pub fn expire(&mut self, now: Time) {
        // Ids begin with the number of their operation, so the first are about the oldest.
        while let Some(first) = self.awaited.first_entry()
            && now - first.get().1 > LONGEST_QUEUE
        {
            first.remove();
        }
    }

    /// Part `id` has arrived. `flight` is its destination and when it was asked for, if known.
    pub fn on_arrived(&mut self, now: Time, id: PartId, flight: Option<(Destination, Time)>) {
        let flight = flight.or_else(|| self.awaited.remove(&id));
        let Some((from, sent)) = flight.filter(|&(_, sent)| now - sent > SLOW) else { return };
        let arrivals = self.arrivals.entry(from).or_default();
        while arrivals.pop_back_if(|it| it.0 >= sent).is_some() {}
        while arrivals.pop_front_if(|it| now - it.1 > MEMORY).is_some() {}
        arrivals.push_back((sent, now));
    }

    pub fn moved_ahead(&self, from: Destination, asked: Time) -> Option<Time> {
        let arrivals = self.arrivals.get(&from)?;
        let earlier = arrivals.partition_point(|it| it.0 <= asked);
        Some(arrivals[earlier.checked_sub(1)?].1)
    }
}
