//! The sending side: cuts a long datagram as it leaves, in a few bursts.

use super::{Label, OVERHEAD, Shape};
use crate::{FOLLOWED, PILED_UP, Session};
use alloc::{vec, vec::Vec};
use selvedge_line::Allowance;
use selvedge_line::fec::add_to_parity;
use selvedge_types::Bytes;
use selvedge_types::net::{Datagram, SocketAddr};

/// So many of the last packets wake their receiver, if the others can do without two of them.
const WAKING_PACKETS: u16 = 3;
/// It may also be woken before so much waits for it, which any socket has room for.
const UNREAD_BYTES: usize = 96 << 10;

#[derive(Clone)]
pub struct Cutting {
    pub number: u64,
    /// The text, in two parts, so that the body is copied only into its packets.
    start: Vec<u8>,
    body: Bytes,
    shape: Shape,
    /// The size that each packet stands for.
    weight: usize,
    next: u16,
    /// The rows of the first group, then those of the second, and so on.
    parity: Vec<Vec<u8>>,
}

impl Cutting {
    /// The body stands for `size` bytes.
    pub fn new(
        number: u64,
        (start, body): (Vec<u8>, Bytes),
        size: usize,
        allowance: Allowance,
    ) -> Cutting {
        let (length, size) = (start.len() + body.len(), start.len() + size.max(body.len()));
        let shape = Shape::new(length, size, allowance.packet_bytes(), allowance.loss());
        assert!(shape.is_sound(), "a datagram of {length} bytes");
        let weight = OVERHEAD + size.div_ceil(shape.pieces.into());
        let parity = vec![Vec::new(); (shape.packets() - shape.pieces).into()];
        Cutting { number, start, body, shape, weight, next: 0, parity }
    }

    pub fn is_done(&self) -> bool {
        self.next == self.shape.packets()
    }

    /// Seals the next burst of packets. It leaves no sliver for a last one.
    pub fn burst(&mut self, session: &mut Session, to: SocketAddr, terms: Allowance) -> Datagram {
        let (shape, weight, bytes) = (self.shape, self.weight, terms.burst_bytes());
        let (left, usual) = (usize::from(shape.packets() - self.next), (bytes / weight).max(2));
        let count = if left <= usual * 3 / 2 { left } else { usual };
        let waking = shape.packets().saturating_sub(WAKING_PACKETS).max(shape.pieces - 1);
        // Where it can, it wakes the receiver at the end of a burst.
        let period = (UNREAD_BYTES / weight / usual).max(1) * usual;
        let long_period = (terms.paced_bytes() / weight / period).max(1) * period;
        let stride = OVERHEAD + shape.share();
        let mut out = Vec::with_capacity(count * stride);
        for place in self.next..self.next + count as u16 {
            let ends = |period| (usize::from(place) + 1).is_multiple_of(period) && count < left;
            let end = match ends(period) {
                _ if place >= waking || ends(long_period) => [0; 2],
                true => PILED_UP,
                false => FOLLOWED,
            };
            session.seal_piece(&mut out, end, |out| {
                Label { number: self.number, shape, place }.write(out);
                self.write_share(place, out);
            });
        }
        self.next += count as u16;
        Datagram { to, bytes: out.into(), stride, weight, frames: Vec::new() }
    }

    fn write_share(&mut self, place: u16, out: &mut Vec<u8>) {
        let (share, rows) = (self.shape.share(), usize::from(self.shape.parity));
        let (group, column) = self.shape.locate(place);
        let rows = &mut self.parity[group * rows..][..rows];
        if place >= self.shape.pieces {
            return out.extend_from_slice(&rows[usize::from(column)]);
        }
        let (first, mut offset) = (out.len(), usize::from(place) * share);
        for part in [&self.start[..], &self.body] {
            let rest = part.get(offset..).unwrap_or_default();
            out.extend_from_slice(&rest[..rest.len().min(first + share - out.len())]);
            offset = offset.saturating_sub(part.len());
        }
        out.resize(first + share, 0);
        add_to_parity(rows, column, &out[first..]);
    }
}
