//! Pins, which say why a chunk is kept.

use alloc::{format, string::String, sync::Arc, vec::Vec};
use core::{fmt, ops::AddAssign};
use serde::{Deserialize, Serialize};

/// The most pins that a fabric has at once.
pub const MAX_PINS: usize = 4096;

/// The longest name of a pin.
pub const MAX_PIN_NAME_BYTES: usize = 64;

/// A pin. Views hand these out from 1, and never reuse one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PinId(pub u64);

impl PinId {
    /// The pin of a write that names none. It can't be dropped.
    pub const PERMANENT: PinId = PinId(0);
}

impl fmt::Display for PinId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Says why `name` can't be a pin's name, if it can't. No name can be mistaken for an id.
pub fn check_pin_name(name: &str) -> Result<(), String> {
    let is_legal = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:@".contains(&byte);
    if name.len() > MAX_PIN_NAME_BYTES {
        Err(format!("a pin's name has at most {MAX_PIN_NAME_BYTES} bytes, not {}", name.len()))
    } else if !name.bytes().all(is_legal) || name.bytes().all(|byte| byte.is_ascii_digit()) {
        Err(format!(
            "a pin's name has letters, digits and -_.:@, not only digits; {name:?} won't do"
        ))
    } else {
        Ok(())
    }
}

/// All that keeps or forbids one chunk. Holders merge it with [`Pins::join`], so it only grows,
/// apart from pins that have been dropped.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Pins {
    /// It is kept until all of these, which ascend, are dropped.
    Listed(Arc<[PinId]>),
    /// It is kept for good, so no other pin matters.
    Permanent,
    /// It is never kept again, whatever its pins.
    TakenDown,
}

impl Pins {
    /// No pin at all.
    pub fn none() -> Pins {
        Pins::Listed(Arc::default())
    }

    /// Whether nothing keeps or forbids the chunk.
    pub fn is_none(&self) -> bool {
        matches!(self, Pins::Listed(pins) if pins.is_empty())
    }

    /// The pins that can be dropped.
    pub fn listed(&self) -> &[PinId] {
        if let Pins::Listed(pins) = self { pins } else { &[] }
    }

    /// Whether `other` would add nothing.
    pub fn covers(&self, other: &Pins) -> bool {
        match (self, other) {
            (Pins::Listed(own), Pins::Listed(other)) => {
                other.iter().all(|pin| own.binary_search(pin).is_ok())
            }
            _ => self >= other,
        }
    }

    /// The least that covers both.
    #[must_use]
    pub fn join(&self, other: &Pins) -> Pins {
        match (self, other) {
            _ if self.covers(other) => self.clone(),
            (Pins::Listed(own), Pins::Listed(other)) => {
                let mut all = [&own[..], &other[..]].concat();
                all.sort_unstable();
                all.dedup();
                Pins::Listed(all.into())
            }
            _ => other.clone(),
        }
    }
}

impl From<PinId> for Pins {
    fn from(pin: PinId) -> Pins {
        if pin == PinId::PERMANENT { Pins::Permanent } else { Pins::Listed([pin].into()) }
    }
}

/// The pins that one view knows to be dropped: those that were handed out, and are not live.
/// So they take no space, and a pin that is newer than the view is never taken for one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Dropped {
    /// The last id that was handed out.
    pub last: PinId,
    /// The pins that are live, ascending.
    pub live: Vec<PinId>,
}

impl Dropped {
    /// Whether `pin` has been dropped.
    pub fn contains(&self, pin: PinId) -> bool {
        pin != PinId::PERMANENT && pin <= self.last && self.live.binary_search(&pin).is_err()
    }

    /// How many pins have been dropped.
    pub fn count(&self) -> u64 {
        self.last.0 - self.live.len() as u64
    }

    /// Whether any of `pins` has been dropped.
    pub fn touches(&self, pins: &Pins) -> bool {
        pins.listed().iter().any(|&pin| self.contains(pin))
    }

    /// What is left of `pins`.
    pub fn strip(&self, pins: Pins) -> Pins {
        if !self.touches(&pins) {
            return pins;
        }
        Pins::Listed(pins.listed().iter().copied().filter(|&pin| !self.contains(pin)).collect())
    }
}

/// The chunks that one pin keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinUse {
    /// How many there are.
    pub chunks: u64,
    /// Their size.
    pub bytes: u64,
    /// The size of those that have no other pin.
    pub unshared_bytes: u64,
}

impl AddAssign for PinUse {
    fn add_assign(&mut self, other: PinUse) {
        self.chunks = self.chunks.saturating_add(other.chunks);
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.unshared_bytes = self.unshared_bytes.saturating_add(other.unshared_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn listed(pins: &[u64]) -> Pins {
        Pins::Listed(pins.iter().copied().map(PinId).collect())
    }

    #[test]
    fn holders_reach_the_same_pins_in_any_order() {
        let some = [&[][..], &[1], &[2], &[1, 3], &[1, 2, 3]].map(listed);
        let all = [&some[..], &[Pins::Permanent, Pins::TakenDown]].concat();
        for (a, b) in all.iter().flat_map(|a| all.iter().map(move |b| (a, b))) {
            assert_eq!(a.join(b), b.join(a));
            assert!(a.join(b).covers(a) && a.join(b).covers(b));
            assert_eq!(a.covers(b), a.join(b) == *a);
            all.iter().for_each(|c| assert_eq!(a.join(b).join(c), a.join(&b.join(c))));
        }
    }

    #[test]
    fn a_pin_that_is_newer_than_the_view_is_not_dropped() {
        let dropped = Dropped { last: PinId(3), live: [PinId(2)].into() };
        assert_eq!(dropped.strip(listed(&[1, 2, 3, 4])), listed(&[2, 4]));
        assert_eq!(dropped.strip(Pins::Permanent), Pins::Permanent);
        assert!(!dropped.contains(PinId::PERMANENT));
    }
}
