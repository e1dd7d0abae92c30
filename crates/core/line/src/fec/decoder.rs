//! Restores lost packets from the rest of their group.

use super::{GROUP_PACKETS, LABEL_BYTES, MOST_PARITY, add_scaled, unpad, weight};
use alloc::vec::Vec;
use core::ops::Range;
use rustfs_erasure_codec::galois_8;

/// How many groups may be open at once, on a path that reorders packets.
const OPEN_GROUPS: usize = 4;

#[derive(Clone, Debug, Default)]
struct Group {
    number: u8,
    /// One bit for each place that has arrived, parity included.
    arrived: u64,
    /// How many packets it has, once a parity packet has said so.
    size: Option<u8>,
    is_whole: bool,
    /// Each symbol's place, and where it is in `bytes`.
    symbols: Vec<(u8, Range<usize>)>,
    bytes: Vec<u8>,
}

/// The receiving side of one link.
#[derive(Clone, Debug, Default)]
pub struct Decoder {
    groups: [Group; OPEN_GROUPS],
}

impl Decoder {
    /// Takes any datagram, and gives the lost packets that it restores.
    pub fn receive(&mut self, datagram: &[u8]) -> Vec<Vec<u8>> {
        let Some((&[number, place, packets], symbol)) = datagram.split_first_chunk::<LABEL_BYTES>()
        else {
            return Vec::new();
        };
        if place >= GROUP_PACKETS + MOST_PARITY || place >= GROUP_PACKETS && packets > GROUP_PACKETS
        {
            return Vec::new();
        }
        let group = &mut self.groups[usize::from(number) % OPEN_GROUPS];
        if group.number != number {
            *group = Group { number, ..Group::default() };
        }
        if group.is_whole || group.arrived >> place & 1 == 1 {
            return Vec::new();
        }
        group.arrived |= 1 << place;
        group.symbols.push((place, group.bytes.len()..group.bytes.len() + symbol.len()));
        group.bytes.extend_from_slice(symbol);
        group.size = group.size.or((place >= GROUP_PACKETS).then_some(packets));
        let Some(size) = group.size.filter(|&size| group.arrived.count_ones() >= size.into())
        else {
            return Vec::new();
        };
        let restored = group.restore(size);
        *group = Group { number, is_whole: true, ..Group::default() };
        restored.iter().filter_map(|symbol| unpad(symbol)).map(<[u8]>::to_vec).collect()
    }
}

/// A parity symbol less the packets that arrived, and the weights of the lost ones in it.
#[derive(Default)]
struct Equation {
    weights: Vec<u8>,
    sum: Vec<u8>,
}

impl Group {
    fn restore(&self, packets: u8) -> Vec<Vec<u8>> {
        let lost: Vec<u8> = (0..packets).filter(|place| self.arrived >> place & 1 == 0).collect();
        let symbols = || self.symbols.iter().map(|(place, at)| (*place, &self.bytes[at.clone()]));
        let parity =
            symbols().filter_map(|(place, it)| Some((place.checked_sub(GROUP_PACKETS)?, it)));
        restore(&lost, symbols().filter(|(place, _)| *place < packets), parity)
    }
}

/// Solves for the symbols at the `lost` places, from the `known` ones and rows of `parity`, by
/// Gauss-Jordan elimination. Every square part of a Cauchy matrix can be inverted, so no pivot is zero.
pub fn restore<'a>(
    lost: &[u8],
    known: impl Iterator<Item = (u8, &'a [u8])> + Clone,
    parity: impl Iterator<Item = (u8, &'a [u8])>,
) -> Vec<Vec<u8>> {
    let equation = |(row, symbol): (u8, &[u8])| {
        let mut sum = symbol.to_vec();
        for (place, symbol) in known.clone() {
            add_scaled(&mut sum, weight(row, place), symbol);
        }
        Equation { weights: lost.iter().map(|&place| weight(row, place)).collect(), sum }
    };
    let mut equations: Vec<Equation> = parity.take(lost.len()).map(equation).collect();
    for column in 0..equations.len() {
        let unscaled = core::mem::take(&mut equations[column]);
        let mut pivot = Equation::default();
        pivot.add_scaled(galois_8::div(1, unscaled.weights[column]), &unscaled);
        for other in equations.iter_mut().filter(|other| !other.weights.is_empty()) {
            other.add_scaled(other.weights[column], &pivot);
        }
        equations[column] = pivot;
    }
    equations.into_iter().map(|equation| equation.sum).collect()
}

impl Equation {
    fn add_scaled(&mut self, factor: u8, other: &Equation) {
        add_scaled(&mut self.weights, factor, &other.weights);
        add_scaled(&mut self.sum, factor, &other.sum);
    }
}
