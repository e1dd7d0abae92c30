//! Keys whose bytes sort as the keys do.

use alloc::{string::String, vec::Vec};
use selvedge_types::{Hash, RoleId};

/// A key of a [`Map`](crate::Map): an integer, a string, a hash, a role or a tuple of these.
pub trait Key: Sized {
    /// Appends bytes that sort as the key does, and that begin no other key's bytes.
    fn encode(&self, out: &mut Vec<u8>);

    /// Takes one key off the front of `bytes`.
    fn decode(bytes: &mut &[u8]) -> Option<Self>;
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (front, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*front)
}

macro_rules! integers {
    ($($int:ty)*) => {$(
        // Flipping the sign bit puts negative numbers first.
        impl Key for $int {
            fn encode(&self, out: &mut Vec<u8>) {
                out.extend_from_slice(&(self ^ <$int>::MIN).to_be_bytes());
            }

            fn decode(bytes: &mut &[u8]) -> Option<Self> {
                Some(<$int>::from_be_bytes(take(bytes)?) ^ <$int>::MIN)
            }
        }
    )*};
}

integers!(u8 u16 u32 u64 u128 i8 i16 i32 i64 i128);

/// UTF-8 never uses the byte 255, so adding one to each byte frees 0 to mark the end.
pub(crate) fn encode_text(text: &str, out: &mut Vec<u8>) {
    out.extend(text.bytes().map(|byte| byte + 1));
    out.push(0);
}

impl Key for String {
    fn encode(&self, out: &mut Vec<u8>) {
        encode_text(self, out);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let (text, rest) = bytes.split_at(bytes.iter().position(|&byte| byte == 0)?);
        *bytes = &rest[1..];
        String::from_utf8(text.iter().map(|byte| byte - 1).collect()).ok()
    }
}

impl Key for RoleId {
    fn encode(&self, out: &mut Vec<u8>) {
        encode_text(self.as_str(), out);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        String::decode(bytes)?.parse().ok()
    }
}

impl Key for Hash {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        take(bytes).map(Hash)
    }
}

macro_rules! tuples {
    ($(($($part:ident $index:tt)*))*) => {$(
        impl<$($part: Key),*> Key for ($($part,)*) {
            fn encode(&self, out: &mut Vec<u8>) {
                $(self.$index.encode(out);)*
            }

            fn decode(bytes: &mut &[u8]) -> Option<Self> {
                Some(($($part::decode(bytes)?,)*))
            }
        }
    )*};
}

tuples!((A 0 B 1) (A 0 B 1 C 2));
