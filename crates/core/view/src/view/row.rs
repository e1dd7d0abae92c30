//! What a view records about one slot.

use super::slot_edits::{are_distinct, is_one_step};
use alloc::boxed::Box;
use selvedge_types::{Holders, PeerId, ViewVersion};
use serde::{Deserialize, Serialize, Serializer};

/// One slot, as it is edited and encoded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fields {
    pub holders: Holders,
    pub placed: ViewVersion,
    pub rare: Option<Box<Rare>>,
}

/// What most slots don't have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rare {
    pub next: Option<Holders>,
    pub missing: Holders,
    /// The version of the refill that first made the slot incomplete, or that left it complete, until
    /// a move or a survivor's word ends that.
    pub refilled: ViewVersion,
    pub floor: ViewVersion,
    /// The version that last changed `missing` or `floor` without a move or a refill.
    pub ordered: ViewVersion,
    pub yielded: Holders,
    /// The last refill that replaced a sole holder, from rules 4 on. No other refill ends it, since
    /// that brings the slot no data. Snapshots have it after the rows.
    #[serde(skip)]
    pub sole_refill: Option<ViewVersion>,
    /// The missing holders whose role logs have been taken, from rules 5 on. Snapshots have it last.
    #[serde(skip)]
    pub heard: Holders,
}

/// One slot, as it is kept. The rows are the largest part of an idle peer's memory, so the usual
/// one takes 16 bytes.
#[derive(Clone, Debug, Deserialize)]
#[serde(from = "Fields")]
pub(crate) enum Row {
    Usual { holders: [u16; 3], placed: ViewVersion },
    Other(Box<Fields>),
}

impl From<Fields> for Row {
    fn from(fields: Fields) -> Row {
        let narrow = |at: usize| u16::try_from(fields.holders.get(at)?.0).ok();
        match ([0, 1, 2].map(narrow), &fields.rare) {
            ([Some(a), Some(b), Some(c)], None) => {
                Row::Usual { holders: [a, b, c], placed: fields.placed }
            }
            _ => Row::Other(Box::new(fields)),
        }
    }
}

/// The usual row gives postcard what its fields would. Each command hashes every row before it can act.
impl Serialize for Row {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Row::Usual { holders: [a, b, c], placed } => {
                (3_u8, a, b, c, placed, None::<()>).serialize(serializer)
            }
            Row::Other(ref fields) => fields.serialize(serializer),
        }
    }
}

impl Row {
    pub fn fields(&self) -> Fields {
        let rare = self.rare().cloned().map(Box::new);
        Fields { holders: self.holders(), placed: self.placed(), rare }
    }

    #[inline]
    pub fn holders(&self) -> Holders {
        match self {
            Row::Usual { holders, .. } => holders.map(|id| PeerId(id.into())).into(),
            Row::Other(fields) => fields.holders.clone(),
        }
    }

    #[inline]
    pub fn placed(&self) -> ViewVersion {
        match self {
            Row::Usual { placed, .. } => *placed,
            Row::Other(fields) => fields.placed,
        }
    }

    #[inline]
    pub fn rare(&self) -> Option<&Rare> {
        match self {
            Row::Usual { .. } => None,
            Row::Other(fields) => fields.rare.as_deref(),
        }
    }

    pub fn next(&self) -> Option<&Holders> {
        self.rare()?.next.as_ref()
    }

    pub fn missing(&self) -> &[PeerId] {
        self.rare().map_or(&[], |rare| &rare.missing)
    }

    pub fn heard(&self) -> &[PeerId] {
        self.rare().map_or(&[], |rare| &rare.heard)
    }

    pub fn yielded(&self) -> &[PeerId] {
        self.rare().map_or(&[], |rare| &rare.yielded)
    }

    pub fn sole_refill(&self) -> Option<ViewVersion> {
        self.rare()?.sole_refill
    }

    pub fn incoming(&self) -> Option<PeerId> {
        self.next()?.iter().copied().find(|peer| !self.holders().contains(peer))
    }

    /// Whether an order has named a peer of this incomplete slot since its refill.
    pub fn has_given_up(&self) -> bool {
        self.rare().is_some_and(|rare| !rare.missing.is_empty() && rare.floor >= rare.refilled)
    }

    /// Whether the slot's move may end without restoring a missing holder, once the incoming holder
    /// has everything. That one then stands for the outgoing holder, unless the two have the only
    /// copies of something: a missing holder and a refill's survivor, which is the first holder, or
    /// after an order any holder. An outgoing holder that is down goes missing itself.
    pub fn may_shift(&self, is_up: impl Fn(PeerId) -> bool) -> bool {
        let (Some(next), Some(incoming)) = (self.next(), self.incoming()) else { return false };
        let (holders, missing) = (self.holders(), self.missing());
        let may_leave = |&peer: &PeerId| match is_up(peer) {
            true => !missing.contains(&incoming) || peer != holders[0] && !self.has_given_up(),
            false => missing.len() < next.capacity(),
        };
        !missing.is_empty()
            && next.is_full()
            && holders.iter().filter(|peer| !next.contains(peer)).all(may_leave)
    }

    #[inline]
    pub fn members(&self) -> impl Iterator<Item = PeerId> + '_ {
        let (usual, other, incoming): (&[u16], &[PeerId], _) = match self {
            Row::Usual { holders, .. } => (holders, &[], None),
            Row::Other(fields) => (&[], &fields.holders, self.incoming()),
        };
        usual.iter().map(|&id| PeerId(id.into())).chain(other.iter().copied().chain(incoming))
    }

    /// Whether the slot has holders, each once, and its move changes one of them at most.
    pub(super) fn is_well_formed(&self) -> bool {
        if let Row::Usual { holders: [a, b, c], .. } = self {
            return a != b && b != c && a != c;
        }
        let holders = self.holders();
        !holders.is_empty()
            && are_distinct(&holders)
            && self.next().is_none_or(|next| *next == holders || is_one_step(&holders, next))
    }

    /// Whether the slot is in a state that the planner must end.
    pub(super) fn is_unusual(&self) -> bool {
        self.next().is_some() || !self.missing().is_empty() || !self.yielded().is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_keeps_and_encodes_any_fields() {
        assert_eq!(size_of::<Row>(), 16);
        let floor = Some(Box::new(Rare { floor: ViewVersion(2), ..Rare::default() }));
        for ids in [&[7][..], &[2, 1], &[3, 65_535, 0], &[3, 65_536, 0]] {
            for rare in [None, floor.clone()] {
                let holders: Holders = ids.iter().copied().map(PeerId).collect();
                let fields = Fields { holders, placed: ViewVersion(1 << 52), rare };
                let bytes = postcard::to_allocvec(&fields).unwrap();
                let row: Row = postcard::from_bytes(&bytes).unwrap();
                assert_eq!(postcard::to_allocvec(&row).unwrap(), bytes);
                assert_eq!((row.holders(), row.rare()), (fields.holders, fields.rare.as_deref()));
            }
        }
    }
}
