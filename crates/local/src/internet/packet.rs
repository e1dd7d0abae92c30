//! What the relay reads of a packet.

use etherparse::{IpNumber, Ipv4Slice, PacketBuilder, TcpHeaderSlice, UdpHeaderSlice};
use std::net::SocketAddrV4;

/// One direction of a TCP connection, or of an exchange of datagrams.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flow {
    pub from: SocketAddrV4,
    pub to: SocketAddrV4,
    pub is_udp: bool,
}

impl Flow {
    pub fn reversed(self) -> Flow {
        Flow { from: self.to, to: self.from, ..self }
    }
}

/// A packet's part in its flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It needs no earlier one: a SYN, or anything that is not TCP.
    Opening,
    /// A later segment, with the number that it acknowledges.
    Segment(u32),
    Reset,
}

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub flow: Flow,
    pub kind: Kind,
}

impl Header {
    /// Reads an IPv4 packet. Fragments, and protocols without ports, have port 0.
    pub fn of(packet: &[u8]) -> Option<Header> {
        let ip = Ipv4Slice::from_slice(packet).ok()?;
        let (payload, protocol) = (ip.payload().payload, ip.payload().ip_number);
        let (from, to, kind) = match protocol {
            IpNumber::TCP => {
                let tcp = TcpHeaderSlice::from_slice(payload).ok()?;
                let kind = match (tcp.syn(), tcp.rst()) {
                    (true, _) => Kind::Opening,
                    (_, true) => Kind::Reset,
                    _ => Kind::Segment(tcp.acknowledgment_number()),
                };
                (tcp.source_port(), tcp.destination_port(), kind)
            }
            IpNumber::UDP if !ip.is_payload_fragmented() => {
                let udp = UdpHeaderSlice::from_slice(payload).ok()?;
                (udp.source_port(), udp.destination_port(), Kind::Opening)
            }
            _ => (0, 0, Kind::Opening),
        };
        let from = SocketAddrV4::new(ip.header().source_addr(), from);
        let to = SocketAddrV4::new(ip.header().destination_addr(), to);
        Some(Header { flow: Flow { from, to, is_udp: protocol == IpNumber::UDP }, kind })
    }

    /// What a machine that does not know this segment's connection answers.
    pub fn reset(&self) -> Option<Vec<u8>> {
        let (Kind::Segment(acknowledged), Flow { from, to, .. }) = (self.kind, self.flow) else {
            return None;
        };
        let ip = PacketBuilder::ipv4(to.ip().octets(), from.ip().octets(), 64);
        let mut packet = Vec::new();
        ip.tcp(to.port(), from.port(), acknowledged, 0).rst().write(&mut packet, &[]).ok()?;
        Some(packet)
    }
}
