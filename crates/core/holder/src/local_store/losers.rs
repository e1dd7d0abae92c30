//! Whose lost segments a copy of a slot stands for.

use selvedge_types::PeerId;
use serde::{Deserialize, Serialize};

/// A set of peers. Two are a majority of any slot's holders, so it tells no more apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Losers {
    #[default]
    Nobody,
    One(PeerId),
    Several,
}

impl Losers {
    /// The peers of both sets.
    #[must_use]
    pub fn and(self, other: Losers) -> Losers {
        match (self, other) {
            (Losers::Nobody, all) | (all, Losers::Nobody) => all,
            _ if self == other => self,
            _ => Losers::Several,
        }
    }
}
