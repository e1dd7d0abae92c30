//! What must hold of the engine's own records, and what happens if it does not.
//!
//! A state reaches its owner over the network, so a broken one must not stop a live peer. The turn
//! that meets it is void and names the cause. In a simulation it is a bug, and panics.

use super::layout::{self, Space};
use super::overlay::Direction;
use crate::{Context, Effect, Result, Turn};
use alloc::format;
use selvedge_types::Bytes;
use selvedge_types::request::Refusal;
use serde::de::DeserializeOwned;

const UNREADABLE: &str = "every record can be read";

impl Context<'_> {
    /// Voids the turn unless `rule` holds.
    pub(crate) fn assert(&self, holds: bool, rule: &'static str) {
        if !holds {
            self.broken.set(self.broken.get().or(Some(rule)));
        }
    }

    /// Reads one of the engine's records. `None` has voided the turn.
    pub(crate) fn decode<T: DeserializeOwned>(&self, record: &[u8]) -> Option<T> {
        let decoded = layout::decode(record);
        self.assert(decoded.is_some(), UNREADABLE);
        decoded
    }

    /// The same for a record that is followed by a result.
    pub(crate) fn unpack<T: DeserializeOwned>(&self, record: &Bytes) -> Option<(T, Result<Bytes>)> {
        let unpacked = layout::unpack(record);
        self.assert(unpacked.is_some(), UNREADABLE);
        unpacked
    }

    /// One less than a count of the ledger.
    pub(crate) fn one_less(&self, count: u64) -> u64 {
        self.assert(count > 0, "the ledger counts every effect, timer and async call");
        count.saturating_sub(1)
    }

    /// A new owner is about to send the whole outbox.
    pub(crate) fn check_outbox(&self) {
        let effects = self.store.scan(Space::Outbox.span(), Direction::Up);
        let count = effects.filter_map(|(_, effect)| self.decode::<Effect>(effect)).count();
        self.assert(count as u64 == self.ledger.effects_waiting, "the ledger counts the outbox");
    }

    /// What the turn gives in place of its own outcome, if it has met a broken rule.
    pub(crate) fn void_turn(&self, is_call: bool) -> Option<Turn> {
        let why = format!("its state breaks the rule that {}", self.broken.get()?);
        assert!(!self.env.probe.marks, "{}: {why}", self.env.role);
        let refusal = || Err(Refusal::Invalid(format!("{}: {why}", self.env.role)));
        Some(Turn { reply: is_call.then(refusal), warning: Some(why), ..Turn::default() })
    }
}
