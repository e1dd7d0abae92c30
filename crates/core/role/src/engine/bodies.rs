//! Which chunks' bytes the engine's own records have, so that a takedown can reach a role's log.

use super::layout::{self, Space};
use super::replay::Event;
use super::timers::{Action, Timer};
use crate::Effect;
use core::ops::{Bound, RangeBounds};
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

/// The chunks that the calls under way in `state` have, as [`chunk_in`] gives them.
pub fn chunks_in(state: &crate::State) -> impl Iterator<Item = Hash> {
    state.range::<[u8], _>(calls()).filter_map(|(key, value)| chunk_in(key, value))
}

/// Whether [`chunk_in`] may find one under this key.
pub fn may_have_chunk(key: &[u8]) -> bool {
    RangeBounds::<[u8]>::contains(&calls(), key)
}

fn calls() -> (Bound<&'static [u8]>, Bound<&'static [u8]>) {
    (Bound::Included(Space::Outbox.prefix()), Bound::Excluded(Space::TimerNames.prefix()))
}
