//! Where things are in a role's state, and how the engine's own records are written.

use super::overlay::Span;
use crate::{Error, Result, State};
use alloc::vec::Vec;
use selvedge_types::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The version of this layout. It is the first byte of the ledger.
pub(crate) const FORMAT: u8 = 1;

/// A key's first byte. Every call reads the oldest session and the ledger, so they are at the two
/// ends, where the tree finds them without comparing keys.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Space {
    /// (stamp, session, sequence): the reply to a router's call.
    Sessions,
    /// An idempotency key: its request's fingerprint and its reply.
    Keys,
    /// A count: when which idempotency key came, by the wall clock and by the role's.
    KeyOrder,
    /// A role: its highest generation, its last message and the reply to that.
    Senders,
    /// A role or resource: the number of the last message or effect that it was sent, its lift, or a
    /// note that it keeps a large reply.
    Receivers,
    /// An effect's number: the effect.
    Outbox,
    /// An effect's number: the async call that waits for it, and then the role that owes a reply.
    Waiters,
    /// A flow's number: its method and caller. With an index after it: an entry of its journal.
    Flows,
    /// (due, name): a timer.
    Timers,
    /// A timer's name: when it is due, and then its limit if it has one.
    TimerNames,
    /// The role's own value.
    Value,
    /// (map, key): a value.
    Maps,
    /// (limit, name): when a wait ends at the latest. Alone: the clock that the limits are on.
    Limits,
    /// A flow's number: the timer that began it. (0, a timer's name): that number.
    Attempts,
    /// A number: a turn that has failed. Alone: the list of those.
    Incidents,
    /// The [`Lifecycle`](crate::Lifecycle). It is next to the ledger, so that it needs no search.
    Lifecycle,
    /// The [`Ledger`].
    Ledger,
}

impl Space {
    pub(crate) const ALL: [Space; 17] = {
        use Space::*;
        [
            Sessions, Keys, KeyOrder, Senders, Receivers, Outbox, Waiters, Flows, Timers,
            TimerNames, Value, Maps, Limits, Attempts, Incidents, Lifecycle, Ledger,
        ]
    };

    pub(crate) fn of(key: &[u8]) -> Option<Space> {
        Space::ALL.into_iter().find(|space| key.starts_with(space.prefix()))
    }

    pub(crate) fn prefix(self) -> &'static [u8] {
        core::slice::from_ref(&b"abcdefghijklmnoyz"[self as usize])
    }

    pub(crate) fn span(self) -> Span {
        Span::of_prefix(self.prefix().into())
    }

    /// The key that has `numbers`, which sort by value, and then `text`.
    pub(crate) fn key(self, numbers: &[u64], text: &[u8]) -> Bytes {
        let mut key = Vec::with_capacity(1 + 8 * numbers.len() + text.len());
        key.extend_from_slice(self.prefix());
        for number in numbers {
            key.extend_from_slice(&number.to_be_bytes());
        }
        key.extend_from_slice(text);
        key.into()
    }

    /// The first number of a key in this space, and the rest.
    pub(crate) fn split(self, key: &[u8]) -> Option<(u64, &[u8])> {
        let (number, rest) = key.strip_prefix(self.prefix())?.split_first_chunk()?;
        Some((u64::from_be_bytes(*number), rest))
    }
}

/// The role's counters. It is written only by the turns that change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// [`FORMAT`], or 0 before the role's first turn.
    pub format: u8,
    /// The kind's version that the state belongs to.
    pub version: u32,
    /// Calls with stamps up to this one may have been forgotten.
    pub forgotten: Option<u64>,
    /// An estimate of the remembered sessions' size.
    pub session_units: u64,
    /// The number of the last effect.
    pub effects_posted: u64,
    pub effects_waiting: u64,
    pub flows_begun: u64,
    pub flows_running: u64,
    pub timers: u64,
}

impl Ledger {
    pub(crate) fn of(state: &State) -> Ledger {
        match state.last_key_value() {
            Some((key, ledger)) if &key[..] == Space::Ledger.prefix() => {
                decode(ledger).unwrap_or(Ledger { format: u8::MAX, ..Ledger::default() })
            }
            _ => Ledger::default(),
        }
    }
}

pub(crate) fn encode(record: &impl Serialize) -> Bytes {
    encode_with(record, &[])
}

pub(crate) fn decode<T: DeserializeOwned>(record: &[u8]) -> Option<T> {
    postcard::from_bytes(record).ok()
}

/// A record and then a result, whose bytes come last so that reading them copies nothing.
pub(crate) fn pack(record: &impl Serialize, result: &Result<Bytes>) -> Bytes {
    encode_with(&(record, result.as_ref().err()), result.as_deref().unwrap_or_default())
}

pub(crate) fn unpack<T: DeserializeOwned>(packed: &Bytes) -> Option<(T, Result<Bytes>)> {
    let ((record, error), rest) = postcard::take_from_bytes::<(T, Option<Error>)>(packed).ok()?;
    Some((record, error.map_or_else(|| Ok(packed.slice_ref(rest)), Err)))
}

/// Records stay in memory, so each is measured first and gets exactly its size.
fn encode_with(record: &impl Serialize, tail: &[u8]) -> Bytes {
    let size = postcard::serialize_with_flavor(record, postcard::ser_flavors::Size::default());
    let buffer = Vec::with_capacity(size.unwrap_or(0) + tail.len());
    let mut buffer = postcard::to_extend(record, buffer).expect("records are encodable");
    buffer.extend_from_slice(tail);
    buffer.into()
}
