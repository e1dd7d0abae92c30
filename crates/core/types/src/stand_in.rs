//! A simulation's chunks: a few bytes that state the size they stand for.

use bytes::Bytes;

/// A stand-in begins with this many bytes that make it unique. The tag and the size follow.
pub const NAME_BYTES: usize = 16;
/// What marks a stand-in.
pub const TAG: &[u8; 8] = b"stand-in";

/// The size that `bytes` stands for, if it is a stand-in.
pub fn size(bytes: &[u8]) -> Option<u32> {
    let size = bytes.get(NAME_BYTES..)?.strip_prefix(TAG)?;
    Some(u32::from_le_bytes(size.try_into().ok()?))
}

/// The same stand-in for another size, such as that of one of its parts.
pub fn resized(bytes: &[u8], size: u32) -> Bytes {
    [&bytes[..NAME_BYTES], TAG, &size.to_le_bytes()].concat().into()
}
