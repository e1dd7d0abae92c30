//! Forward error correction for datagrams, so that a lost packet does not cost a round trip.
//!
//! Packets are sent unchanged, in groups of up to 32, behind a header of five bytes: the group's
//! number, the packet's place in it, the group's size (in parity packets) or the time [`held`], and
//! the payload's length. Parity packets follow each group.
//! They are a Cauchy Reed-Solomon code over the lengths
//! and payloads, so any `n` of them restore any `n` lost packets. For a lone packet, parity is a copy.
//!
//! Nothing here is authenticated. A forged packet can only yield another that fails decryption.

mod decoder;
mod encoder;

pub use decoder::Decoder;
pub use decoder::restore;
pub use encoder::Encoder;

use rustfs_erasure_codec::galois_8;
use selvedge_types::Duration;

/// What each datagram has before its payload.
pub const HEADER_BYTES: usize = 5;
/// The header's first bytes, which parity does not cover.
const LABEL_BYTES: usize = 3;
/// The most packets that share their parity.
pub const GROUP_PACKETS: u8 = 32;
/// No group has more parity packets.
pub const MOST_PARITY: u8 = 4;
/// The place of a packet that is in no group.
const UNPROTECTED: u8 = u8::MAX;
/// Parity is added until a group is lost no more often than this.
const RESIDUAL_LOSS: f64 = 1e-3;

/// The payload of a datagram, unless it is parity or malformed.
pub fn payload(datagram: &[u8]) -> Option<&[u8]> {
    let ([_, place, _], symbol) = datagram.split_first_chunk::<LABEL_BYTES>()?;
    unpad(symbol).filter(|_| *place < GROUP_PACKETS || *place == UNPROTECTED)
}

/// The header has the square root of the time held, in this unit. So one byte reaches a second.
const HELD_UNIT: Duration = Duration::from_micros(16);

/// How long before this datagram left the newest packet had reached its sender's machine.
pub fn held(datagram: &[u8]) -> Duration {
    payload(datagram).map_or(Duration::ZERO, |_| HELD_UNIT * u32::from(datagram[2]).pow(2))
}

/// Puts that time, rounded down, on a datagram that an [`Encoder`] has made of a packet.
pub fn set_held(datagram: &mut [u8], held: Duration) {
    datagram[2] = (held.as_nanos() / HELD_UNIT.as_nanos()).isqrt().try_into().unwrap_or(u8::MAX);
}

fn unpad(symbol: &[u8]) -> Option<&[u8]> {
    let (length, rest) = symbol.split_first_chunk()?;
    rest.get(..usize::from(u16::from_le_bytes(*length)))
}

/// How many parity packets a group of `packets` needs on a path that loses this share of them.
pub fn parity_for(packets: u8, loss: f64) -> u8 {
    (0..MOST_PARITY).find(|&parity| is_repairable(packets, parity, loss)).unwrap_or(MOST_PARITY)
}

/// Whether so much `parity` is enough for them.
pub fn is_repairable(packets: u8, parity: u8, loss: f64) -> bool {
    let sent = packets + parity;
    // The binomial chance of each number of losses, from none to `parity`.
    let mut chance: f64 = (0..sent).map(|_| 1.0 - loss).product();
    let mut repairable = 0.0;
    for lost in 0..=parity {
        repairable += chance;
        chance *= f64::from(sent - lost) / f64::from(lost + 1) * loss / (1.0 - loss);
    }
    1.0 - repairable <= RESIDUAL_LOSS
}

/// Adds the symbol at `place` to each of its group's `rows` of parity.
pub fn add_to_parity(rows: &mut [alloc::vec::Vec<u8>], place: u8, symbol: &[u8]) {
    for (row, sum) in (0..).zip(rows) {
        add_scaled(sum, weight(row, place), symbol);
    }
}

/// The weight of the packet at `place` in parity `row`. The first row is a plain XOR.
fn weight(row: u8, place: u8) -> u8 {
    let column = MOST_PARITY + place;
    galois_8::div(column, column ^ row)
}

/// Adds `factor` times `symbol` to `sum`. The shorter counts as padded with zeros.
fn add_scaled(sum: &mut alloc::vec::Vec<u8>, factor: u8, symbol: &[u8]) {
    if sum.len() < symbol.len() {
        sum.resize(symbol.len(), 0);
    }
    match factor {
        1 => sum.iter_mut().zip(symbol).for_each(|(sum, byte)| *sum ^= byte),
        _ => galois_8::mul_slice_xor(factor, symbol, &mut sum[..symbol.len()]),
    }
}
