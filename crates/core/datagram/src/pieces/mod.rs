//! A datagram that is too long for one packet goes in pieces, with parity.
//!
//! Its text is that of any datagram of [`Lane::Data`](selvedge_types::net::Lane), whose next number it
//! takes, so that lane's window lets it through once. Each piece is sealed by itself, in the bulk
//! lane. The pieces are dealt round into groups, so that a burst of losses is shared out among
//! them, and all parity follows the last.
//!
//! | Bytes | A piece's sealed text |
//! |---|---|
//! | 8 | The number of the datagram |
//! | 4 | Its length |
//! | 2, 1, 1 | How many pieces, groups, and parity pieces for each group it has |
//! | 2 | This piece's place |
//! | | Its share of the datagram, padded to the size of the others |

mod cutting;
mod joining;

pub(super) use cutting::Cutting;
pub(super) use joining::{Joined, Joining};

use super::{FOLLOWED, HEADER_BYTES, MOST_BYTES, TAG_BYTES};
use selvedge_line::Allowance;
use selvedge_line::fec::{MOST_PARITY, is_repairable, parity_for};

const LABEL_BYTES: usize = 18;
/// What a piece's packet takes beyond its share.
const OVERHEAD: usize = HEADER_BYTES + LABEL_BYTES + TAG_BYTES + FOLLOWED.len();
/// The longest text: a body, its head, and the small frames before it.
const LONGEST: usize = Allowance::MOST_BYTES as usize + 2 * MOST_BYTES;
/// Larger groups need hardly less parity.
const GROUP_PIECES: u8 = 128;

/// How a datagram is cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Shape {
    length: u32,
    pieces: u16,
    groups: u8,
    parity: u8,
}

impl Shape {
    /// For a text of `length` that stands for `size` bytes, in packets that lose the share `loss`.
    fn new(length: usize, size: usize, packet_bytes: usize, loss: f64) -> Shape {
        let pieces = size.div_ceil(packet_bytes - OVERHEAD);
        let mut sizes = [GROUP_PIECES, 96, 64, 48, 32, 24].into_iter();
        let fits = |&most: &u8| is_repairable(pieces.min(most.into()) as u8, MOST_PARITY, loss);
        let groups = pieces.div_ceil(sizes.find(fits).unwrap_or(16).into());
        let parity = parity_for(pieces.div_ceil(groups) as u8, loss);
        Shape { length: length as u32, pieces: pieces as u16, groups: groups as u8, parity }
    }

    /// The bytes of the text in each piece.
    fn share(self) -> usize {
        self.length.div_ceil(self.pieces.into()) as usize
    }

    /// How many pieces there are, with parity.
    fn packets(self) -> u16 {
        self.pieces + u16::from(self.groups) * u16::from(self.parity)
    }

    /// A piece's group, and its place there. For parity that is its row.
    fn locate(self, place: u16) -> (usize, u8) {
        let (place, groups) = (place.checked_sub(self.pieces).unwrap_or(place), self.groups as u16);
        ((place % groups).into(), (place / groups) as u8)
    }

    fn is_sound(self) -> bool {
        (1..=LONGEST).contains(&(self.length as usize))
            && (1..=self.pieces).contains(&self.groups.into())
            && self.pieces <= u16::from(self.groups) * u16::from(GROUP_PIECES)
            && self.parity <= MOST_PARITY
    }
}

/// What a piece says of itself.
#[derive(Clone, Copy, Debug)]
struct Label {
    number: u64,
    shape: Shape,
    place: u16,
}

impl Label {
    fn write(self, out: &mut alloc::vec::Vec<u8>) {
        out.extend_from_slice(&self.number.to_le_bytes());
        out.extend_from_slice(&self.shape.length.to_le_bytes());
        out.extend_from_slice(&self.shape.pieces.to_le_bytes());
        out.extend_from_slice(&[self.shape.groups, self.shape.parity]);
        out.extend_from_slice(&self.place.to_le_bytes());
    }

    /// Splits a piece into its label and its share, if they agree.
    fn read(piece: &[u8]) -> Option<(Label, &[u8])> {
        let (number, rest) = piece.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let (&[a, b, groups, parity, c, d], share) = rest.split_first_chunk()?;
        let [pieces, place] = [[a, b], [c, d]].map(u16::from_le_bytes);
        let shape = Shape { length: u32::from_le_bytes(*length), pieces, groups, parity };
        let number = u64::from_le_bytes(*number);
        let fits = shape.is_sound() && place < shape.packets() && share.len() == shape.share();
        (fits && number < u64::MAX).then_some((Label { number, shape, place }, share))
    }
}
