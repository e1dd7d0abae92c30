//! What a turn adds to a role's state, by how long that stays.

use super::layout::Space;
use crate::incident::is_of_an_incident;
use crate::{State, Write};
use alloc::collections::BTreeMap;
use selvedge_types::Bytes;

/// What a holder takes for an entry, beside its key and value.
const ENTRY_BYTES: usize = 64;

/// Bytes added, or removed. The replies that are kept for routers' retries go within minutes, and
/// are left out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Growth {
    /// In the role's value and maps.
    pub kept: i64,
    /// For idempotency keys.
    pub keys: i64,
    /// In what the role has yet to do: effects, timers and async calls.
    pub passed_on: i64,
    /// In the failed turns that it keeps.
    pub failures: i64,
}

impl Growth {
    /// What `writes` would do to `state`.
    pub fn of(state: &State, writes: &[Write]) -> Growth {
        let mut growth = Growth::default();
        for (key, new) in BTreeMap::from_iter(writes.iter().map(|(key, new)| (&key[..], new))) {
            let is_in = |spaces: [Space; 2]| spaces.iter().any(|it| key.starts_with(it.prefix()));
            let size =
                |it: Option<&Bytes>| it.map_or(0, |it| key.len() + it.len() + ENTRY_BYTES) as i64;
            let added = size(new.as_ref()) - size(state.get(key));
            if is_in([Space::Value, Space::Maps]) {
                growth.kept += added;
            } else if is_in([Space::Keys, Space::KeyOrder]) {
                growth.keys += added;
            } else if is_of_an_incident(key) {
                growth.failures += added;
            } else if !is_in([Space::Sessions, Space::Ledger]) {
                growth.passed_on += added;
            }
        }
        growth
    }
}
