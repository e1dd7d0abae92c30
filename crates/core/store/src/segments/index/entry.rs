//! One name in the index.

use super::LabelId;
use crate::segments::format::{BodyRange, Place};
use selvedge_types::Hash;

/// A name, its place and its label, in 46 bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    pub name: Hash,
    /// 28 bits of segment, 29 of offset and 23 of length.
    packed: [u8; 10],
    label: [u8; 4],
}

/// The length of a body that is not here.
const NO_BODY: u32 = (1 << 23) - 1;

impl Entry {
    pub fn new(name: Hash, place: Place, label: LabelId) -> Entry {
        let BodyRange { offset, len } = place.body.unwrap_or(BodyRange { offset: 0, len: NO_BODY });
        let bits = u128::from(place.segment) << 52 | u128::from(offset) << 23 | u128::from(len);
        let [packed @ .., _, _, _, _, _, _] = bits.to_le_bytes();
        Entry { name, packed, label: label.0.to_le_bytes() }
    }

    pub fn place(&self) -> Place {
        let mut bits = [0; 16];
        bits[..10].copy_from_slice(&self.packed);
        let bits = u128::from_le_bytes(bits);
        let body =
            BodyRange { offset: (bits >> 23) as u32 & ((1 << 29) - 1), len: bits as u32 & NO_BODY };
        Place { segment: (bits >> 52) as u32, body: (body.len != NO_BODY).then_some(body) }
    }

    pub fn label(&self) -> LabelId {
        LabelId(u32::from_le_bytes(self.label))
    }

    /// The length of its body, if that is here.
    pub fn size(&self) -> Option<u32> {
        self.place().body.map(|body| body.len)
    }

    pub fn is_wanted(&self) -> bool {
        self.size().is_none() && self.label() != LabelId::TAKEN_DOWN
    }
}
