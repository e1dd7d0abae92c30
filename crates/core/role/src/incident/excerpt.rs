//! Some spans of a state, with all that was in them.

use super::chunks;
use crate::State;
use crate::engine::layout::Space;
use crate::engine::overlay::Span;
use alloc::vec::Vec;
use core::ops::Bound::{Excluded, Included};
use selvedge_types::{Bytes, Hash};
use serde::{Deserialize, Serialize};

/// What an entry or a span takes besides its bytes.
const OVERHEAD: usize = 8;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Excerpt {
    /// Each one's first key, and the first key after it. Within a space, none touches another.
    spans: Vec<(Bytes, Bytes)>,
    /// Each key and value, and the chunk that has been taken out of that.
    entries: Vec<(Bytes, Bytes, Option<Hash>)>,
}

pub(super) fn within<'s>(
    state: &'s State,
    span: &Span,
) -> impl Iterator<Item = (&'s [u8], &'s Bytes)> + use<'s> {
    let bounds = (Included(&span.start[..]), Excluded(Ord::max(&span.end[..], &span.start[..])));
    state.range::<[u8], _>(bounds).map(|(key, value)| (&key[..], value))
}

impl Excerpt {
    /// Takes as much of `wanted` as fits in `room`. The maps come last, since a capture has those.
    pub fn of(state: &State, mut wanted: Vec<Span>, mut room: usize) -> Excerpt {
        wanted.retain(|it| it.start < it.end);
        wanted.sort_unstable_by(|a, b| a.start.cmp(&b.start));
        wanted.dedup_by(|next, span| {
            let touches = next.start <= span.end && next.start.first() == span.start.first();
            if touches && next.end > span.end {
                span.end = core::mem::take(&mut next.end);
            }
            touches
        });
        wanted.sort_by_key(|it| {
            [Space::Lifecycle, Space::Ledger, Space::Value, Space::Flows]
                .iter()
                .position(|space| it.start.starts_with(space.prefix()))
                .unwrap_or(4 + usize::from(it.start.starts_with(Space::Maps.prefix())))
        });
        let mut excerpt = Excerpt::default();
        for mut span in wanted {
            let Some(left) = room.checked_sub(span.start.len() + span.end.len() + OVERHEAD) else {
                break;
            };
            room = left;
            for (key, value) in within(state, &span).filter(|it| !super::is_of_an_incident(it.0)) {
                let (value, chunk) =
                    chunks::take_out(state, key, value).unwrap_or_else(|| (value.clone(), None));
                let Some(left) = room.checked_sub(key.len() + value.len() + OVERHEAD) else {
                    span.end = key.into();
                    break;
                };
                room = left;
                excerpt.entries.push((Bytes::copy_from_slice(key), value, chunk));
            }
            excerpt.spans.push((span.start.into(), span.end.into()));
        }
        excerpt
    }

    pub fn chunks(&self) -> impl Iterator<Item = Hash> {
        self.entries.iter().filter_map(|it| it.2)
    }

    /// Whether it has all the entries in `read` that lie in `space`.
    pub fn has(&self, space: Space, read: &[Span]) -> bool {
        let mut spans = Vec::from_iter(&self.spans);
        spans.sort_unstable();
        let mut read = read.iter().filter(|it| it.start.starts_with(space.prefix()));
        read.all(|Span { start, end }| {
            let before = spans[..spans.partition_point(|it| it.0 <= *start)].last();
            start >= end || before.is_some_and(|it| it.1 >= *end)
        })
    }

    /// The state that it was taken from. Where it lacks the maps, those of `later` stand in.
    pub fn restore(&self, later: &State, chunk: impl Fn(&Hash) -> Bytes) -> State {
        let mut state = State::from_iter(
            within(later, &Space::Maps.span()).map(|(key, value)| (key.into(), value.clone())),
        );
        for (start, end) in &self.spans {
            let span = Span { start: start.to_vec(), end: end.to_vec() };
            within(later, &span).for_each(|(key, _)| drop(state.remove(key)));
        }
        state.extend(self.entries.iter().map(|(key, value, hash)| {
            let whole = hash.and_then(|hash| chunks::put_in(key, value, chunk(&hash)));
            (key[..].into(), whole.unwrap_or_else(|| value.clone()))
        }));
        state
    }
}
