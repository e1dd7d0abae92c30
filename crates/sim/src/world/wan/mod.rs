//! A scenario's `[network]`: lines with their queues, loss, and the transport that copes with both.
//!
//! It moves flights, each a few milliseconds' worth of one link's packets, and not packets. A
//! flight crosses the sender's lines when it leaves and the receiver's when it arrives, so each
//! queue belongs to one site's thread. It arrives even if all its packets are lost, and so does its
//! receipt, from which the sender works out when a real one would have noticed.

mod cubic;
mod download;
mod flight;
mod flow;
mod parity;
mod quic;
mod transport;

pub use flight::{Flight, PAYLOAD_BYTES, Receipt};
pub use flow::Flow;

use super::clock::{MILLISECOND, Nanos};
use super::conditions::{Conditions, NodeId};
use super::mailer::{Happening, Mailer, Packet};
use download::Download;
use flight::{HEADER_BYTES, PACKET_BYTES, Reassembly};
use selvedge_scenario::{Duplex, Gateway, Line};
use selvedge_types::{Duration, Time};

/// A flight takes about this long on its sender's line, at most.
const FLIGHT: Duration = Duration::from_nanos(4 * MILLISECOND);

/// What a site's line needs of the world in order to pass a packet on.
pub struct WanCx<'a> {
    pub net: &'a Conditions,
    pub mailer: &'a mut Mailer,
    pub now: Nanos,
}

/// One site's end of the network.
pub struct Wan {
    line: Duplex,
    client_line: Option<Duplex>,
    download: Option<Download>,
    reassembly: Reassembly,
    /// Counts the flows that began here.
    flows: u64,
    /// The packets that found a queue full.
    pub overflows: u64,
}

impl Wan {
    pub fn new(gateway: &Gateway) -> Wan {
        Wan {
            line: gateway.line,
            client_line: gateway.client_line,
            download: gateway.download.then(|| Download::new(&gateway.line.down)),
            reassembly: Reassembly::default(),
            flows: 0,
            overflows: 0,
        }
    }

    /// Whether any line lies between `node`, which is here, and `other`.
    pub fn carries(&self, net: &Conditions, node: NodeId, other: NodeId) -> bool {
        net.is_far(node, other) || self.client_line.is_some() && node.max(other) >= net.peers
    }

    /// The lines that lead from `node` towards `other`, in order.
    fn outwards(
        &mut self,
        net: &Conditions,
        node: NodeId,
        other: NodeId,
    ) -> [Option<&mut Line>; 2] {
        let own = self.client_line.as_mut().filter(|_| node >= net.peers);
        [own.map(|line| &mut line.up), net.is_far(node, other).then_some(&mut self.line.up)]
    }

    /// The lines that lead from `other` to `node`, in order.
    fn inwards(
        &mut self,
        net: &Conditions,
        now: Nanos,
        node: NodeId,
        other: NodeId,
    ) -> [Option<&mut Line>; 2] {
        if let Some(download) = &mut self.download {
            download.run_until(now, &mut self.line.down);
        }
        let own = self.client_line.as_mut().filter(|_| node >= net.peers);
        [net.is_far(node, other).then_some(&mut self.line.down), own.map(|line| &mut line.down)]
    }

    /// The most packets in a flight from `node`.
    fn flight_packets(&mut self, net: &Conditions, node: NodeId, other: NodeId) -> u64 {
        let lines = self.outwards(net, node, other).into_iter().flatten();
        lines.map(|line| line.carries(FLIGHT) / PACKET_BYTES).fold(32, u64::min).max(2)
    }

    /// Sends something small after `wait`. It waits in the queues too, but is never dropped.
    pub fn send_small(
        &mut self,
        WanCx { net, mailer, now }: WanCx,
        wait: Nanos,
        bytes: u64,
        from: NodeId,
        Packet { to, boot, happening }: Packet,
    ) {
        let left = pass(self.outwards(net, from, to), now, bytes) + wait;
        mailer.wan_bytes += if net.is_far(from, to) { bytes } else { 0 };
        let inbound = Happening::Inbound { from, bytes, content: Box::new(happening) };
        mailer.send(net, left + net.delay(from, to, left), to, boot, inbound);
    }

    /// When a packet that leaves `from` now has crossed this site's lines, unless they drop it.
    pub fn send_packet(
        &mut self,
        net: &Conditions,
        now: Nanos,
        from: NodeId,
        to: NodeId,
        bytes: u64,
    ) -> Option<Nanos> {
        let left = cross(self.outwards(net, from, to), now, bytes);
        self.overflows += u64::from(left.is_none());
        left
    }

    /// Puts what has reached the site through its lines. Gives back what has none to cross.
    pub fn take(
        &mut self,
        WanCx { net, mailer, now }: WanCx,
        Packet { to, boot, happening }: Packet,
    ) -> Option<Packet> {
        match happening {
            Happening::Flight(flight) => {
                self.take_flight(WanCx { net, mailer, now }, to, boot, *flight)
            }
            Happening::Inbound { from, bytes, mut content } => {
                let at = match &mut *content {
                    Happening::Datagram { packets, .. } => packets.sift(|bytes| {
                        let at = cross(self.inwards(net, now, to, from), now, bytes);
                        self.overflows += u64::from(at.is_none());
                        at
                    })?,
                    _ => pass(self.inwards(net, now, to, from), now, bytes),
                };
                mailer.send(net, at, to, boot, *content);
            }
            happening => return Some(Packet { to, boot, happening }),
        }
        None
    }

    /// A flight has reached the site. Passes on the frames that it completes, and answers it.
    fn take_flight(
        &mut self,
        WanCx { net, mailer, now }: WanCx,
        to: NodeId,
        boot: u32,
        mut flight: Flight,
    ) {
        let (from, before) = (flight.from, flight.packets.left);
        let lines = self.inwards(net, now, to, from).into_iter().flatten();
        let at = lines.fold(now, |at, line| flight.packets.cross(line, at));
        self.overflows += before - flight.packets.left;
        let (receipt, acks) = (flight.receipt(), flight.packets.left.div_ceil(2));
        let answer =
            Packet { to: from, boot: flight.boot, happening: Happening::Receipt { to, receipt } };
        self.reassembly.add(flight, |frame| mailer.send(net, at, to, boot, frame));
        self.send_small(WanCx { net, mailer, now }, at - now, acks * HEADER_BYTES, to, answer);
    }
}

/// When `bytes` that nothing drops have crossed `lines`.
fn pass(lines: [Option<&mut Line>; 2], at: Nanos, bytes: u64) -> Nanos {
    lines.into_iter().flatten().fold(at, |at, line| line.push(Time(at), bytes).0)
}

/// The same for a packet that a full queue drops.
fn cross(lines: [Option<&mut Line>; 2], at: Nanos, bytes: u64) -> Option<Nanos> {
    lines.into_iter().flatten().try_fold(at, |at, line| Some(line.cross(Time(at), bytes)?.0))
}
