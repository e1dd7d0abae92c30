//! Compares a value with what is read back, by whatever its type offers besides `Serialize`.
//!
//! Generic code can't ask whether a type has a trait. The code that `#[role]` generates can: for
//! `(&&&Pair(a, b)).compare()` the compiler takes the first of these traits that applies.

use core::fmt::{self, Debug, Write};
use xxhash_rust::xxh3::xxh3_64;

/// Whether two values are the same variant, if they are of an enum.
pub(crate) fn is_same_variant<T>(one: &T, other: &T) -> bool {
    core::mem::discriminant(one) == core::mem::discriminant(other)
}

pub(crate) fn prints_alike<T: Debug>(one: &T, other: &T) -> bool {
    Pieces::of(one) == Pieces::of(other)
}

/// Lets `T` be `!` if nothing else says what it is, as for a step that a macro has dropped.
pub fn default_type<T>(_comparison: fn(&T, &T) -> bool, _diverges: impl Fn() -> T) {}

/// Two values to compare.
pub struct Pair<'v, T>(pub &'v T, pub &'v T);

/// Compares with `==`.
pub trait ByEq {
    /// Whether the two are alike, if that can be told.
    fn compare(&self) -> Option<bool>;
}

impl<T: PartialEq> ByEq for &&Pair<'_, T> {
    fn compare(&self) -> Option<bool> {
        Some(self.0 == self.1)
    }
}

/// Compares what `Debug` prints.
pub trait ByDebug {
    /// Whether the two are alike, if that can be told.
    fn compare(&self) -> Option<bool>;
}

impl<T: Debug> ByDebug for &Pair<'_, T> {
    fn compare(&self) -> Option<bool> {
        Some(prints_alike(self.0, self.1))
    }
}

/// Is for a type that has neither.
pub trait ByNothing {
    /// Whether the two are alike, if that can be told.
    fn compare(&self) -> Option<bool>;
}

impl<T> ByNothing for Pair<'_, T> {
    fn compare(&self) -> Option<bool> {
        (!is_same_variant(self.0, self.1)).then_some(false)
    }
}

/// A hash of the pieces that are printed, in any order, since a `HashSet` has another each time.
struct Pieces(u64);

impl Pieces {
    fn of(value: &dyn Debug) -> Option<u64> {
        let mut pieces = Pieces(0);
        write!(pieces, "{value:?}").ok().map(|()| pieces.0)
    }
}

impl Write for Pieces {
    fn write_str(&mut self, piece: &str) -> fmt::Result {
        self.0 = self.0.wrapping_add(xxh3_64(piece.as_bytes()));
        Ok(())
    }
}
