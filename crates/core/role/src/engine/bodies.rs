//! Which chunks' bytes the engine's own records have, so that a takedown can reach a role's log.

use super::layout::{self, Space};
use super::replay::Event;
use super::timers::{Action, Timer};
use crate::Effect;
use selvedge_types::{Bytes, Hash};

/// Whether a write of this key may be an effect. Only one brings a chunk into a role.
#[inline]
pub fn may_bring_chunk(key: &[u8]) -> bool {
    key.starts_with(Space::Outbox.prefix())
}

/// The chunk whose bytes this entry of a state may be or bring: one that an effect stores or reads,
/// or the result that an async call has been given.
pub fn chunk_in(key: &[u8], value: &Bytes) -> Option<Hash> {
    let body = if may_bring_chunk(key) {
        match layout::decode(value)? {
            Effect::Put(body) | Effect::PutPinned(_, body) => body,
            Effect::Get(hash) => return Some(hash),
            _ => return None,
        }
    } else if Space::Flows.split(key).is_some_and(|(_, index)| !index.is_empty()) {
        let (Event::Ended(_), Ok(result)) = layout::unpack(value)? else { return None };
        result
    } else if key.starts_with(Space::Timers.prefix()) {
        let Action::Resume(_, Ok(result)) = layout::decode::<Timer>(value)?.action else {
            return None;
        };
        result
    } else {
        return None;
    };
    Some(Hash::of(&body))
}

/// Whether a call that is under way in `state` still has the chunk.
pub fn has_chunk(state: &crate::State, hash: Hash) -> bool {
    let entries = state.range::<[u8], _>((
        core::ops::Bound::Included(Space::Outbox.prefix()),
        core::ops::Bound::Excluded(Space::TimerNames.prefix()),
    ));
    entries.filter_map(|(key, value)| chunk_in(key, value)).any(|found| found == hash)
}
