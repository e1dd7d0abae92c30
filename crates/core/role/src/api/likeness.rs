//! Compares a value with what is read back, by whatever its type offers besides `Serialize`.
//!
//! Generic code can't ask whether a type has a trait. The code that `#[role]` generates can: for
//! `(&&&Pair(a, b)).is_alike()` the compiler takes the first of these traits that applies.

use core::fmt::{self, Debug, Write};
use xxhash_rust::xxh3::xxh3_64;

/// Whether two values are the same variant, if they are of an enum.
pub fn is_same_variant<T>(one: &T, other: &T) -> bool {
    core::mem::discriminant(one) == core::mem::discriminant(other)
}

/// Two values to compare.
pub struct Pair<'v, T>(pub &'v T, pub &'v T);

/// Compares with `==`.
pub trait ByEq {
    /// Whether no difference shows.
    fn is_alike(&self) -> bool;
}

impl<T: PartialEq> ByEq for &&Pair<'_, T> {
    fn is_alike(&self) -> bool {
        self.0 == self.1
    }
}

/// Compares what `Debug` prints.
pub trait ByDebug {
    /// Whether no difference shows.
    fn is_alike(&self) -> bool;
}

impl<T: Debug> ByDebug for &Pair<'_, T> {
    fn is_alike(&self) -> bool {
        Pieces::of(self.0) == Pieces::of(self.1)
    }
}

/// Is for a type that has neither.
pub trait ByNothing {
    /// Whether no difference shows.
    fn is_alike(&self) -> bool;
}

impl<T> ByNothing for Pair<'_, T> {
    fn is_alike(&self) -> bool {
        is_same_variant(self.0, self.1)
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
