//! What a role may store. A stored type keeps all that it reads, or fails to read it.

#[cfg(feature = "std")]
mod bare;
#[cfg(feature = "std")]
pub(crate) mod foreign;
#[cfg(feature = "std")]
mod hosted;
#[cfg(feature = "std")]
mod likeness;
#[cfg(feature = "std")]
mod loss;
pub(crate) mod rest;
mod standard;
mod text;
#[cfg(feature = "std")]
pub(crate) mod texts;

/// No type is foreign without `std`.
#[cfg(not(feature = "std"))]
pub(crate) mod texts {
    use alloc::{string::String, vec::Vec};
    pub(crate) use unnoted as noting;

    #[derive(Default)]
    pub(crate) struct Reads {
        pub all: u64,
        pub inexact: u64,
    }

    pub(crate) fn counting<T>(work: impl FnOnce() -> T) -> (T, Reads) {
        (work(), Reads::default())
    }

    pub(crate) fn unnoted<T>(work: impl FnOnce() -> T) -> T {
        work()
    }

    pub(crate) fn keep<'r, T>(
        _: &T,
        json: Vec<u8>,
        _: impl FnOnce() -> Option<&'r [u8]>,
    ) -> Result<Vec<u8>, String> {
        Ok(json)
    }
}

use super::outline::Outline;
use serde::{Serialize, de::DeserializeOwned};

/// Any JSON, kept as the text that was sent.
pub type Json = alloc::boxed::Box<serde_json::value::RawValue>;

/// A type that a role may store, send or answer with. It keeps all that it reads, or fails to read it.
///
/// Implement it with [`stored`](macro@crate::stored).
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not a stored type: write `#[selvedge::stored]` above it and its derives",
    label = "a role stores, sends or answers with this",
    note = "if `{Self}` is from another crate, write `#[stored(foreign)]` on the field, or use `selvedge::Foreign<{Self}>`",
    note = "in place of a reference, use an owned value, such as a `String`"
)]
pub trait Stored: Serialize + DeserializeOwned {
    /// Whether a value may be written as `null`.
    #[doc(hidden)]
    const MAY_BE_NULL: bool = true;

    /// Whether its JSON may have a field that it does not know.
    #[doc(hidden)]
    const MAY_HAVE_FIELDS: bool = true;

    /// The names of each field whose absence no attribute gives a meaning, if the macro has seen
    /// the fields.
    #[doc(hidden)]
    const UNMARKED: Option<&'static [&'static [&'static str]]> = None;

    /// Whether it is sure to read back, has nothing in a [`Rest`](crate::Rest), and nests at most
    /// `depth` types. Such a value is written without a check.
    #[doc(hidden)]
    fn is_plain(&self, _depth: u8) -> bool {
        false
    }

    /// Adds the value to the outline of an operation's input. A type that may hold records goes
    /// through its parts itself, so that their fields are told apart.
    #[doc(hidden)]
    fn outline(&self, to: &mut Outline) {
        to.whole(self);
    }

    /// Whether nothing that this build knows of tells the two apart. A value that is written is
    /// compared by this with what reads back.
    fn is_same(&self, other: &Self) -> bool;

    /// Shows each [`Rest`](crate::Rest) that has fields.
    #[doc(hidden)]
    fn each_rest(&self, _visit: &mut rest::Visit) {}

    /// Empties each [`Rest`](crate::Rest) in a value that has just been read, and says whether one
    /// had anything. Call it on what you parse from outside JSON before you store or send that, and on
    /// a record whose unknown fields may be lost.
    fn drop_rest(&mut self) -> bool {
        false
    }
}

/// A stored type with no [`Rest`](crate::Rest) anywhere, which refuses the fields that it lacks.
///
/// A set's elements and a map's keys must be closed, or two that differ only there would merge.
#[diagnostic::on_unimplemented(
    message = "`{Self}` must be closed here: write `#[selvedge::stored(closed)]` above it and its derives",
    label = "a set's element, a key, or a part of a closed type has no place for other builds' fields"
)]
pub trait Closed: Stored {}

/// Compiles only for a closed type.
pub fn must_be_closed<T: Closed>() {}
