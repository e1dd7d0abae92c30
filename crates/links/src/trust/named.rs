//! The secrets of named tokens. Only their holders have them.

use super::proof;
use crate::random;
use selvedge_types::token::TokenId;

const PREFIX: &str = "named-";

/// A new secret, of 192 bits.
pub fn draw() -> String {
    format!("{PREFIX}{:016x}{:016x}{:016x}", random(), random(), random())
}

pub(crate) fn is_named(token: &str) -> bool {
    token.starts_with(PREFIX)
}

/// What the fabric knows `token` by, if it has the form of a named one.
pub fn id_of(token: &str) -> Option<TokenId> {
    is_named(token).then(|| TokenId::of(&proof::public_key(token)))
}
