//! Gathers the core's packets, so that it takes a whole burst in one step.

use selvedge_net::datagram::Header;
use selvedge_types::net::{Lane, SocketAddr};
use std::time::Instant;

/// The bursts of so many senders may be mixed.
const MIXED: usize = 4;
/// Room for a usual burst of pieces.
const BURST_BYTES: usize = 80 << 10;

/// Packets of one size, lane and sender.
pub struct Run {
    /// The first one's.
    pub header: Header,
    pub from: SocketAddr,
    pub bytes: Vec<u8>,
    pub stride: usize,
    /// When the last reached the kernel.
    pub arrived: Instant,
}

impl Run {
    /// The run that a packet of `size` continues. None passes another of its sender's lane.
    fn find(runs: &mut [Run], header: Header, from: SocketAddr, size: usize) -> Option<&mut Run> {
        let mut recent = runs.iter_mut().rev().take(MIXED);
        recent
            .find(|run| run.header.is_like(header))
            .filter(|run| (run.from, run.stride) == (from, size))
    }

    pub fn add(
        runs: &mut Vec<Run>,
        header: Header,
        from: SocketAddr,
        packet: &[u8],
        arrived: Instant,
    ) {
        if let Some(run) = Run::find(runs, header, from, packet.len()) {
            run.bytes.extend_from_slice(packet);
            run.arrived = arrived;
        } else {
            let room = if header.lane == Lane::Bulk { BURST_BYTES } else { 2 * packet.len() };
            let mut bytes = Vec::with_capacity(room);
            bytes.extend_from_slice(packet);
            runs.push(Run { header, from, bytes, stride: packet.len(), arrived });
        }
    }

    /// Puts this one behind earlier `runs`.
    pub fn join(self, runs: &mut Vec<Run>) {
        match Run::find(runs, self.header, self.from, self.stride) {
            Some(run) => {
                run.bytes.extend_from_slice(&self.bytes);
                run.arrived = run.arrived.max(self.arrived);
            }
            None => runs.push(self),
        }
    }
}
