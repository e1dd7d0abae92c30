//! Labels packets and sums their parity as they leave.

use super::{GROUP_PACKETS, LABEL_BYTES, UNPROTECTED, add_to_parity, parity_for};
use alloc::vec::Vec;

/// The sending side of one link.
#[derive(Clone, Debug, Default)]
pub struct Encoder {
    group: u8,
    packets: u8,
    /// The loss for which the open group is protected.
    loss: f64,
    /// As many sums as the group would need if it filled.
    rows: Vec<Vec<u8>>,
}

impl Encoder {
    /// Appends to `out` the datagram for a packet that gets no parity.
    pub fn unprotected(packet: &[u8], out: &mut Vec<u8>) {
        append([0, UNPROTECTED, 0], packet, out);
    }

    /// Appends to `out` the datagram for a packet on a path that loses the share `loss`.
    pub fn protected(&mut self, packet: &[u8], loss: f64, out: &mut Vec<u8>) {
        assert!(self.room() > 0, "a full group is closed before the next packet");
        if self.packets == 0 {
            self.loss = loss;
            self.rows.resize(parity_for(GROUP_PACKETS, loss).into(), Vec::new());
        }
        if self.rows.is_empty() {
            return Encoder::unprotected(packet, out);
        }
        let symbol = out.len() + LABEL_BYTES;
        append([self.group, self.packets, 0], packet, out);
        add_to_parity(&mut self.rows, self.packets, &out[symbol..]);
        self.packets += 1;
    }

    /// How many more packets the open group takes.
    pub fn room(&self) -> usize {
        (GROUP_PACKETS - self.packets).into()
    }

    /// Ends the open group, and gives its parity datagrams, each as a label and a symbol.
    pub fn close(&mut self) -> impl Iterator<Item = ([u8; LABEL_BYTES], Vec<u8>)> + use<> {
        let (group, packets) = (self.group, core::mem::take(&mut self.packets));
        self.group = group.wrapping_add((packets > 0).into());
        let needed = if packets == 0 { 0 } else { parity_for(packets, self.loss) };
        let rows = (0..needed).zip(core::mem::take(&mut self.rows));
        rows.map(move |(row, sum)| ([group, GROUP_PACKETS + row, packets], sum))
    }
}

fn append(label: [u8; LABEL_BYTES], packet: &[u8], out: &mut Vec<u8>) {
    let length = u16::try_from(packet.len()).expect("a packet fits a datagram");
    out.extend(label);
    out.extend(length.to_le_bytes());
    out.extend_from_slice(packet);
}
