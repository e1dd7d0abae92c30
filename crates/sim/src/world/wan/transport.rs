//! What a flow asks of its transport: how much it may send, and what a loss does.

use crate::world::clock::Nanos;

/// A congestion controller, with the traits of the protocol that it belongs to.
pub trait Transport: Send {
    /// The most bytes that may be in flight.
    fn window(&self) -> u64;

    /// The flow has something to send after `idle` with nothing in flight.
    fn resume(&mut self, idle: Nanos, timeout: Nanos);

    /// `bytes` were acknowledged after `round_trip`. The window was full if `is_limited`.
    fn acknowledged(&mut self, now: Nanos, bytes: u64, round_trip: Nanos, is_limited: bool);

    /// Bytes sent at `sent_at` are lost.
    fn lost(&mut self, now: Nanos, sent_at: Nanos);

    /// Even a probe went unanswered.
    fn timed_out(&mut self, now: Nanos);
}
