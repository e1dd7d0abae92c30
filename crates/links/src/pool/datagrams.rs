//! Datagrams that the core has sealed, which share the listening port with QUIC.

use super::{Arrival, Links};
use selvedge_net::datagram::Header;
use selvedge_types::net::{Datagram, Endpoint};
use selvedge_types::{Bytes, PeerId, SmolStr};
use std::time::Instant;

/// Gives a member's address and site.
pub type Whereabouts = Box<dyn Fn(PeerId) -> Option<(Endpoint, SmolStr)> + Send>;

impl Links {
    /// Queues a datagram for the next flush.
    pub fn send_datagram(&mut self, datagram: Datagram) {
        let bytes = datagram.bytes.len() as u64 * u64::from(datagram.copies);
        self.traffic.frames_sent += datagram.frames.len() as u64;
        self.traffic.bytes_sent += bytes;
        self.traffic.wan_bytes_sent += bytes;
        self.datagrams.push(datagram);
    }

    /// Says where members are, which the fault switch can't tell from a datagram.
    pub fn locate(
        &mut self,
        whereabouts: impl Fn(PeerId) -> Option<(Endpoint, SmolStr)> + Send + 'static,
    ) {
        self.whereabouts = Box::new(whereabouts);
    }

    pub(super) fn deliver_datagram(&mut self, header: Header, bytes: Bytes, arrived: Instant) {
        self.traffic.bytes_received += bytes.len() as u64;
        self.traffic.wan_bytes += bytes.len() as u64;
        let arrival = |arrived| Arrival::Datagram { bytes, arrived };
        let Some(shaper) = &mut self.shaper else { return self.arrivals.push(arrival(arrived)) };
        if let Some((from, site)) = (self.whereabouts)(header.sender) {
            let path = shaper.path(from, Some(&site));
            if !shaper.loses_packet(path) {
                shaper.hold(arrived + path.one_way, arrival(arrived + path.one_way));
            }
        }
    }
}
