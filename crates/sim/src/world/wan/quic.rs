//! A distant link's QUIC connection, under the congestion controller that live links use.

use super::flight::PAYLOAD_BYTES;
use super::transport::Transport;
use crate::world::clock::Nanos;
use selvedge_net::congestion::Congestion;
use selvedge_net::fec::parity_for;
use selvedge_types::Time;

impl Transport for Congestion {
    fn window(&self) -> u64 {
        self.window()
    }

    fn acknowledged(&mut self, now: Nanos, bytes: u64, round_trip: Nanos) {
        self.on_ack(
            Time(now),
            Time(now - round_trip),
            Default::default(),
            bytes.div_ceil(PAYLOAD_BYTES),
            bytes,
        );
    }

    fn lost(&mut self, now: Nanos, sent_at: Nanos, bytes: u64) {
        self.on_loss(Time(now), Time(sent_at), bytes.max(PAYLOAD_BYTES));
    }

    fn timed_out(&mut self, now: Nanos) {
        self.on_outage(Time(now));
    }

    fn stopped(&mut self, now: Nanos, is_held_back: bool) {
        self.on_stopped(Time(now), is_held_back);
    }

    fn pace(&self, now: Nanos) -> Result<u64, Nanos> {
        self.pace(Time(now)).map_err(|turn| turn.0)
    }

    fn sent(&mut self, now: Nanos, bytes: u64) {
        self.on_sent(Time(now), bytes);
    }

    fn share(&mut self, site: &mut Congestion) {
        self.share(site);
    }

    fn congestion(&self) -> Option<&Congestion> {
        Some(self)
    }

    fn parity(&self, packets: u64) -> u64 {
        if self.is_saturated() { 0 } else { parity_for(packets as u8, self.random_loss()).into() }
    }

    fn has_streams(&self) -> bool {
        true
    }
}
