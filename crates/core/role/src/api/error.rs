//! How a method says no.

use crate::limits;
use alloc::{format, string::ToString};
use core::fmt::Display;
pub use selvedge_types::operation::RoleError as Error;

/// What a method that can fail returns. An error undoes the turn.
pub type Result<T = (), E = Error> = core::result::Result<T, E>;

/// The error with which a method refuses a request.
pub fn reject(why: impl Display) -> Error {
    Error::Rejected(why.to_string())
}

/// Rejects the request, with a formatted message, unless a condition holds.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $($why:tt)+) => {
        if !$condition {
            return Err($crate::Error::Rejected($crate::__private::format!($($why)+)));
        }
    };
}

/// Checks a size against its limit.
pub(crate) fn within(what: &str, bytes: usize, limit: usize) -> Result {
    if bytes <= limit {
        return Ok(());
    }
    Err(Error::TooLarge(format!("{what} has {bytes} bytes, and the limit is {limit}")))
}

/// Errors are stored and sent, so their text is bounded too.
pub(crate) fn shorten(mut error: Error) -> Error {
    match &mut error {
        Error::NoSuchMethod(text)
        | Error::BadArgument(text)
        | Error::Rejected(text)
        | Error::TooLarge(text)
        | Error::Suspended(text)
        | Error::Forbidden(text)
        | Error::Crashed(text) => text.truncate(text.floor_char_boundary(limits::ERROR_BYTES)),
        Error::KeyReused => {}
    }
    error
}
