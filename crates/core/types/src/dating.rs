//! When an order was given and when its caller gives it up, on the clock of the process that receives it.
//!
//! An age would miss its own time in transit. So the receiver first sends a [`Stamp`] of its clock,
//! and the sender takes off the age that the order has once that stamp has arrived. Any delay, in
//! either direction, can then only make the date and the deadline too early.

use crate::{Bytes, Duration, Incarnation, Time};
use alloc::vec::Vec;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// Drawn by a caller for one order, and the same in all its attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OrderId(pub u64);

/// A moment on one process's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// Whose clock it is.
    pub clock: Incarnation,
    /// What it showed.
    pub at: Time,
}

impl Stamp {
    /// The earliest that something can have happened which is `age` old, now that this stamp is here.
    pub fn before(self, age: Duration) -> Stamp {
        Stamp { at: self.at.before(age), ..self }
    }
}

/// What goes with an order, in the frame's body.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dating {
    /// For a declared loss: the callers' orders that it stands for.
    pub ids: Vec<OrderId>,
    /// The last of them was given no sooner. Without it, the sender asks for a stamp.
    pub date: Option<Stamp>,
    /// No view may be proposed for it from then on, by the date's clock.
    pub deadline: Time,
}

impl Dating {
    /// The date, if it is on the clock that shows `now`.
    pub fn on(&self, now: Stamp) -> Option<Time> {
        self.date.filter(|date| date.clock == now.clock).map(|date| date.at.min(now.at))
    }
}

/// Makes a frame's body of `prefix` and `value`.
pub fn encode(prefix: &[u8], value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, prefix.to_vec()).expect("dates can be encoded").into()
}

/// Reads such a value, if there is one.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Option<T> {
    postcard::from_bytes(body).ok()
}
