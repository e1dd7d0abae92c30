//! Datagrams that the core has sealed, which share the listening port with QUIC.

use super::{Arrival, Links};
use crate::quic::Run;
use selvedge_types::net::{Datagram, Endpoint};
use selvedge_types::{PeerId, SmolStr};

/// Gives a member's address and site.
pub type Whereabouts = Box<dyn Fn(PeerId) -> Option<(Endpoint, SmolStr)> + Send>;

impl Links {
    /// Queues a datagram for the next flush.
    pub fn send_datagram(&mut self, datagram: Datagram) {
        let bytes = datagram.bytes.len() as u64;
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

    pub(super) fn deliver_datagrams(&mut self, Run { header, bytes, stride, arrived }: Run) {
        self.traffic.bytes_received += bytes.len() as u64;
        self.traffic.wan_bytes += bytes.len() as u64;
        let arrival =
            |bytes: Vec<u8>, arrived| Arrival::Datagram { bytes: bytes.into(), stride, arrived };
        let Some(shaper) = &mut self.shaper else {
            return self.arrivals.push(arrival(bytes, arrived));
        };
        if let Some((from, site)) = (self.whereabouts)(header.sender) {
            let path = shaper.path(from, Some(&site));
            let kept: Vec<_> =
                bytes.chunks(stride).filter(|_| !shaper.loses_packet(path)).collect();
            if !kept.is_empty() {
                shaper.hold(arrived + path.one_way, arrival(kept.concat(), arrived + path.one_way));
            }
        }
    }
}
