//! What a catalog tells an [audit](crate::Audit), and what that answers.

use crate::payers::{Payer, Shares};
use crate::shortcut::{Hint, Witnessed};
use alloc::{string::String, vec::Vec};
use selvedge_role::{reject, stored};
use selvedge_types::operation::RoleError;
use selvedge_types::{Bytes, Hash, PinId};

/// What an audit is to do. It is stored as postcard, as is its result, so change no field of either.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
pub(crate) struct Scope {
    pub name: String,
    /// It counts the kept versions after this number, and up to the next.
    pub after: u64,
    pub last: u64,
    /// The pin to carry those to.
    pub carry: Option<PinId>,
    /// A tree to count after them, and the pin under which it must be whole, unless that is known.
    pub new: Option<(Hash, Option<PinId>)>,
    /// Has it take a witness, and pass over what it may of the new tree.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hint: Option<Hint>,
    /// Earlier versions that it counts too, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tagged: Vec<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms: Option<Terms>,
}

/// What earlier releases told no audit. The same holds for its fields.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, Default)]
pub(crate) struct Terms {
    /// Who pays for the pins of the new tree, or of the stem.
    pub payer: Payer,
    /// The version that the new tree is an edit of. It passes over what that names, whole or not.
    pub parent: Option<(u64, Hash)>,
    /// What that edit puts, which has been found whole. With no parent, the new tree is just that.
    pub puts: Option<Hash>,
    /// The root of the `last` version, which it carries even if that is retired, for later edits' sake.
    pub stem: Option<Hash>,
    /// By version.
    pub shares: Vec<(u64, Shares)>,
}

impl Scope {
    /// One that only counts a dataset's versions up to the `last`.
    pub fn of(name: String, last: u64) -> Scope {
        let (after, carry, new, hint, tagged, terms) = Default::default();
        Scope { name, after, last, carry, new, hint, tagged, terms }
    }

    /// The version that it takes the word of, if the new tree is an edit.
    pub fn parent(&self) -> Option<u64> {
        Some(self.terms.as_ref()?.parent?.0)
    }

    /// Only its last fields are left out when they are empty.
    pub fn encode(&self) -> Bytes {
        let Scope { name, after, last, carry, new, hint, tagged, terms } = self;
        let first = (name, after, last, carry, new, hint, tagged);
        let bytes = match terms {
            None if tagged.is_empty() => postcard::to_allocvec(self),
            None => postcard::to_allocvec(&first),
            Some(_) => postcard::to_allocvec(&(first, terms)),
        };
        bytes.expect("it has only encodable fields").into()
    }
}

/// Reads a scope or a finding, whose last fields are left out if they are empty.
pub(crate) fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, RoleError> {
    postcard::from_bytes(&[bytes, &[0; 3]].concat()).map_err(reject)
}

/// What an audit that has come to its end has counted.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug, Default)]
pub(crate) struct Count {
    /// How many kept versions it found.
    pub versions: u64,
    /// The size of all the distinct chunks, and the part of that which only the new tree has.
    pub used: u64,
    pub added: u64,
    /// The first versions that add something else than is recorded, with what they add.
    pub corrections: Vec<(u64, u64)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub witnessed: Option<Witnessed>,
}

/// Why an audit has ended early.
#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Debug)]
pub(crate) enum Fault {
    /// The pin has been dropped.
    Dropped(String),
    /// The new tree is not whole, or is no tree.
    Broken(String),
    /// Some holders can't be heard just now.
    Unheard(String),
    /// The new tree's payer may not have it pinned.
    Forbidden(String),
}

pub(crate) type Finding = Result<Count, Fault>;
