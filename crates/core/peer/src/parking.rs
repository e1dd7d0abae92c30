//! Frames that wait a moment for a newer view, the disk, or a proof of majority contact.

use alloc::collections::VecDeque;
use selvedge_types::Time;
use selvedge_types::net::{Access, Endpoint, Frame};

const MAX_BYTES: usize = 64 << 20;
/// What a parked frame takes beyond its own bytes, roughly.
const OVERHEAD: usize = 256;

/// A frame, and how long it may still wait.
pub struct Arrival {
    pub from: Endpoint,
    /// The link that it came by, which is another's if it was forwarded. A datagram has none.
    pub link: Option<Endpoint>,
    pub access: Access,
    pub frame: Frame,
    pub until: Time,
    /// The bytes that were waiting to be sent on its link.
    pub unsent: usize,
}

#[derive(Default)]
pub struct Parking {
    arrivals: VecDeque<Arrival>,
    bytes: usize,
}

impl Parking {
    pub fn has_room(&self) -> bool {
        self.bytes < MAX_BYTES
    }

    pub fn park(&mut self, arrival: Arrival) {
        self.bytes += arrival.frame.size() + OVERHEAD;
        self.arrivals.push_back(arrival);
    }

    /// Everything, in order, to be tried again.
    pub fn take_all(&mut self) -> VecDeque<Arrival> {
        core::mem::take(self).arrivals
    }

    /// The same for some of them.
    pub fn take_if(&mut self, is_wanted: impl Fn(&Arrival) -> bool) -> VecDeque<Arrival> {
        let (wanted, rest): (VecDeque<_>, _) = self.take_all().into_iter().partition(is_wanted);
        rest.into_iter().for_each(|arrival| self.park(arrival));
        wanted
    }

    pub fn take_overdue(&mut self, now: Time) -> Option<Arrival> {
        let arrival = self.arrivals.pop_front_if(|arrival| arrival.until <= now)?;
        self.bytes -= arrival.frame.size() + OVERHEAD;
        Some(arrival)
    }

    pub fn deadline(&self) -> Time {
        self.arrivals.front().map_or(Time::NEVER, |arrival| arrival.until)
    }
}
