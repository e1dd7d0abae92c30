//! The order in which a process takes what has arrived: control first.
//!
//! An adapter reads all its sockets into an [`Inbox`], takes one turn's inputs from it, flushes, and
//! reads again. So a beat, a proof, a vote or a seal waits for one short turn of each process on its
//! machine, however many requests wait.

use crate::Input;
use alloc::collections::VecDeque;
use selvedge_net::datagram::Header;
use selvedge_types::net::{Access, Lane};
use selvedge_types::{Duration, Time};

/// A turn takes no more ordinary frames once it has lasted this long.
const TURN: Duration = Duration::from_millis(4);
/// It takes this many however slow the machine is, so that they share its cost.
const LEAST_PER_TURN: usize = 48;
/// It goes on while more than this waits. The rest then queues in the sockets, and slows its senders.
const MOST_BYTES: usize = 16 << 20;
/// What a frame counts for, beside its own bytes.
const BYTES_PER_FRAME: usize = 4 << 10;

/// Inputs that wait for the processor.
#[derive(Default)]
pub struct Inbox {
    /// Urgent frames, and all that is no frame.
    urgent: VecDeque<Input>,
    ordinary: VecDeque<Input>,
    /// What the ordinary ones count for.
    bytes: usize,
    /// How many of those this turn has taken.
    taken: usize,
    /// Whether the last turn left any.
    is_behind: bool,
    /// A tick that came after some of them ends the turn, since they may be what its timer awaits.
    tick: Option<Input>,
}

/// Only a member's link can show that a frame is urgent. A datagram's claim is checked with its key.
fn is_ordinary(input: &Input) -> bool {
    match input {
        Input::Frame { access, frame, .. } => {
            *access != Access::Peer || !frame.open().is_ok_and(|envelope| envelope.is_urgent)
        }
        Input::Datagram { bytes, stride, .. } => {
            let mut headers = bytes.chunks((*stride).max(1)).map(Header::read);
            headers.any(|header| header.is_none_or(|header| header.lane != Lane::Control))
        }
        _ => false,
    }
}

fn weight(input: &Input) -> usize {
    match input {
        Input::Frame { frame, .. } => BYTES_PER_FRAME + frame.size(),
        Input::Datagram { bytes, .. } => BYTES_PER_FRAME + bytes.len(),
        _ => 0,
    }
}

fn arrival(input: &mut Input) -> Option<&mut Time> {
    match input {
        Input::Frame { pressure, .. } => Some(&mut pressure.arrived),
        Input::Datagram { arrived, .. } => Some(arrived),
        _ => None,
    }
}

impl Inbox {
    /// Adds an input.
    pub fn push(&mut self, input: Input) {
        if let Input::Link { to, .. } = input {
            // A link's end must pass none of its frames, and no frame of the next link may pass that.
            let is_its = |it: &Input| matches!(it, Input::Frame { from, .. } if *from == to);
            if self.ordinary.iter().any(is_its) {
                let (its, others): (VecDeque<_>, _) = self.ordinary.drain(..).partition(is_its);
                self.bytes -= its.iter().map(weight).sum::<usize>();
                self.urgent.extend(its);
                self.ordinary = others;
            }
        }
        if is_ordinary(&input) {
            self.bytes += weight(&input);
            self.ordinary.push_back(input);
        } else if matches!(input, Input::Tick) && !self.ordinary.is_empty() {
            self.tick = Some(input);
        } else {
            self.urgent.push_back(input);
        }
    }

    /// Adds an input that goes before all others, even a tick.
    pub fn push_first(&mut self, input: Input) {
        self.urgent.push_front(input);
    }

    /// The next input of a turn that has `lasted` so long. `None` ends the turn.
    pub fn next(&mut self, lasted: Duration) -> Option<Input> {
        if let Some(mut input) = self.urgent.pop_front() {
            // The load is measured by how long frames wait, so this one must not hide a standing queue.
            let oldest = self.ordinary.front_mut().filter(|_| self.is_behind).and_then(arrival);
            if let Some((arrived, oldest)) = arrival(&mut input).zip(oldest) {
                *arrived = (*arrived).min(*oldest);
            }
            return Some(input);
        }
        let goes_on = lasted < TURN || self.taken < LEAST_PER_TURN || self.bytes > MOST_BYTES;
        let input = self.ordinary.pop_front_if(|_| goes_on).or_else(|| self.tick.take());
        self.taken += 1;
        if input.is_none() {
            (self.taken, self.is_behind) = (0, !self.ordinary.is_empty());
        }
        input.inspect(|input| self.bytes -= weight(input))
    }

    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.ordinary.is_empty() && self.tick.is_none()
    }
}

impl Extend<Input> for Inbox {
    fn extend<I: IntoIterator<Item = Input>>(&mut self, inputs: I) {
        inputs.into_iter().for_each(|input| self.push(input));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Pressure, ReplicationMessage, Step};
    use alloc::vec::Vec;
    use selvedge_types::net::{Endpoint, Frame, LinkEvent, Sender, Urgent};
    use selvedge_types::{Bytes, RoleId, ViewVersion};

    fn peer(port: u16) -> Endpoint {
        Endpoint::Peer(([10, 0, 0, 1], port).into())
    }

    /// Its body is its number, which is also when it arrived.
    fn frame(number: u8, port: u16, access: Access, is_urgent: bool) -> Input {
        let role = RoleId::new("list", 0).unwrap();
        let message = ReplicationMessage { role, epoch: ViewVersion(1), step: Step::NotReady };
        let (sender, body) = (Sender::default(), Bytes::copy_from_slice(&[number]));
        let frame = match is_urgent {
            true => Frame::new(sender, &Urgent(message), body),
            false => Frame::new(sender, &message, body),
        };
        let pressure = Pressure::at(Time(number.into()));
        Input::Frame { from: peer(port), access, frame, pressure }
    }

    /// The numbers of a turn's frames, with 0 for any other input.
    fn turn(inbox: &mut Inbox, lasted: Duration) -> Vec<u8> {
        let number = |input| if let Input::Frame { frame, .. } = input { frame.body[0] } else { 0 };
        core::iter::from_fn(|| inbox.next(lasted)).map(number).collect()
    }

    #[test]
    fn a_members_urgent_frame_passes_the_queue_without_hiding_it_and_a_clients_does_not() {
        let mut inbox = Inbox::default();
        inbox.extend((1..=72).map(|number| frame(number, 1, Access::Peer, false)));
        assert_eq!(turn(&mut inbox, TURN), Vec::from_iter(1..=48));
        inbox.extend([frame(73, 2, Access::Admin, true), frame(74, 1, Access::Peer, true)]);
        let Some(Input::Frame { frame, pressure, .. }) = inbox.next(TURN) else { panic!() };
        assert_eq!((frame.body[0], pressure.arrived), (74, Time(49)));
        assert_eq!(turn(&mut inbox, Duration::ZERO), Vec::from_iter(49..=73));
    }

    #[test]
    fn the_end_of_a_link_keeps_its_place_among_that_peers_frames() {
        let mut inbox = Inbox::default();
        inbox.extend([frame(1, 1, Access::Peer, false), frame(2, 2, Access::Peer, false)]);
        inbox.push(Input::Link { to: peer(2), event: LinkEvent::Broken });
        inbox.push(frame(3, 2, Access::Peer, true));
        assert_eq!((turn(&mut inbox, TURN), inbox.bytes), ([2, 0, 3, 1].into(), 0));
    }

    #[test]
    fn a_tick_follows_the_frames_of_its_turn_and_waits_for_no_more() {
        let mut inbox = Inbox::default();
        inbox.extend((1..=52).map(|number| frame(number, 1, Access::Peer, false)));
        inbox.push(Input::Tick);
        assert_eq!(turn(&mut inbox, TURN), Vec::from_iter((1..=48).chain([0])));
    }

    #[test]
    fn a_turn_leaves_a_bounded_queue() {
        let mut inbox = Inbox::default();
        inbox.extend((0..10_000).map(|_| frame(1, 1, Access::Read, false)));
        turn(&mut inbox, TURN);
        assert!((4000..4096).contains(&inbox.ordinary.len()));
    }
}
