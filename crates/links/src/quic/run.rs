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

    /// Moves to `runs` those of its first packets that were sent before `next`. A sender's pieces come
    /// by two sockets, and the replay window would drop one that many had passed.
    pub fn make_way(&mut self, next: Header, runs: &mut Vec<Run>) {
        while let Some(first) = self.bytes.get(..self.stride)
            && let Some(header) = Header::read(first).filter(|it| it.precedes(next))
        {
            Run::add(runs, header, self.from, first, self.arrived);
            self.bytes.drain(..self.stride);
        }
    }

    /// Puts this one behind earlier `runs`.
    pub fn join(self, runs: &mut Vec<Run>) {
        match Run::find(runs, self.header, self.from, self.stride) {
            Some(run) => {
                run.bytes.extend_from_slice(&self.bytes);
                run.arrived = run.arrived.max(self.arrived);
            }
            None => runs.extend((!self.bytes.is_empty()).then_some(self)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_net::datagram::MARK;

    #[test]
    fn the_pieces_of_two_sockets_are_put_in_order() {
        let piece = |number: u64| {
            [&[Lane::Bulk as u8, MARK, 1, 0, 0, 0], &number.to_le_bytes()[..], &[0; 50]].concat()
        };
        let header = |number| Header::read(&piece(number)).unwrap();
        let (from, now) = (([127, 0, 0, 1], 1).into(), Instant::now());
        let add = |runs: &mut _, number| Run::add(runs, header(number), from, &piece(number), now);
        let (mut waking, mut runs) = (Vec::new(), Vec::new());
        [2, 3, 6].into_iter().for_each(|number| add(&mut waking, number));
        for number in [0, 1, 4, 5] {
            waking[0].make_way(header(number), &mut runs);
            add(&mut runs, number);
        }
        waking.remove(0).join(&mut runs);
        assert_eq!(runs[0].bytes, Vec::from_iter((0..7).flat_map(piece)));
    }
}
