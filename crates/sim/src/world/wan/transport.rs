//! What a flow asks of its transport: how much it may send, and what a loss does.

use crate::world::clock::Nanos;
use selvedge_net::congestion::Congestion;

/// A congestion controller, with the traits of the protocol that it belongs to. The defaults are
/// TCP's.
pub trait Transport: Send {
    /// The most bytes that may be in flight.
    fn window(&self) -> u64;

    /// `bytes` were acknowledged after `round_trip`.
    fn acknowledged(&mut self, now: Nanos, bytes: u64, round_trip: Nanos);

    /// `bytes` that were sent at `sent_at` are lost, though parity may have made up for them.
    fn lost(&mut self, now: Nanos, sent_at: Nanos, bytes: u64);

    /// Even a probe went unanswered.
    fn timed_out(&mut self, now: Nanos);

    /// The flow has sent what it may, and had more if `is_held_back`.
    fn stopped(&mut self, now: Nanos, is_held_back: bool);

    /// The flow has something to send after `idle` with nothing in flight.
    fn resume(&mut self, _idle: Nanos, _timeout: Nanos) {}

    /// How many packets pacing lets go now, or else when to ask again.
    fn pace(&self, _now: Nanos) -> Result<u64, Nanos> {
        Ok(u64::MAX)
    }

    fn sent(&mut self, _now: Nanos, _bytes: u64) {}

    /// Trades what it has learned with its process's other links to one site.
    fn share(&mut self, _site: &mut Congestion) {}

    /// The product's own controller, if it is that.
    fn congestion(&self) -> Option<&Congestion> {
        None
    }

    /// How many parity packets follow a group of `packets`.
    fn parity(&self, _packets: u64) -> u64 {
        0
    }

    /// Whether each lane is a stream of its own, which waits for no other's lost packet.
    fn has_streams(&self) -> bool {
        false
    }
}
