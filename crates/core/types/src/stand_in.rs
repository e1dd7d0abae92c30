//! A simulation's chunks: a few bytes that state the size they stand for.

use bytes::Bytes;

/// A stand-in begins with this many bytes that make it unique. The tag and the size follow.
pub const NAME_BYTES: usize = 16;
/// What marks a stand-in.
pub const TAG: &[u8; 8] = b"stand-in";
/// The length of a stand-in.
const BYTES: usize = NAME_BYTES + TAG.len() + 4;

/// The size that `bytes` stands for, if it is a stand-in.
pub fn size(bytes: &[u8]) -> Option<u32> {
    let size = bytes.get(NAME_BYTES..)?.strip_prefix(TAG)?;
    Some(u32::from_le_bytes(size.try_into().ok()?))
}

/// `body` with zeros up to the size that it stands for, if it is a stand-in.
pub fn padded(body: Bytes) -> Bytes {
    let Some(size) = size(&body).filter(|&size| size as usize > BYTES) else { return body };
    let mut padded = alloc::vec![0; size as usize];
    padded[..BYTES].copy_from_slice(&body);
    padded.into()
}

/// The stand-in that `bytes` were [`padded`] from, if they were.
pub fn unpadded(bytes: &[u8]) -> Option<&[u8]> {
    bytes.get(..BYTES).filter(|it| size(it).is_some_and(|size| size as usize == bytes.len()))
}

/// The same stand-in for another size, such as that of one of its parts.
pub fn resized(bytes: &[u8], size: u32) -> Bytes {
    [&bytes[..NAME_BYTES], TAG, &size.to_le_bytes()].concat().into()
}
