//! Damaged frames, most of which still decode and so reach a handler.

use selvedge_peer::describe;
use selvedge_types::net::Frame;
use selvedge_types::{Bytes, Rng};

const EXTREMES: [u64; 10] =
    [0, 1, 255, 65_535, 1 << 31, u32::MAX as u64, 1 << 54, 1 << 63, u64::MAX - 1, u64::MAX];

/// Nearly everything on the wire is a varint, so most changes replace one with another.
fn change(rng: &mut Rng, bytes: &mut Vec<u8>, other: &[u8]) {
    let at = rng.below(bytes.len() as u64 + 1) as usize;
    let (old, rest) = postcard::take_from_bytes::<u64>(&bytes[at..]).unwrap_or((0, &[]));
    let end = bytes.len() - rest.len();
    let new = match rng.below(12) {
        0 => return bytes.truncate(at),
        1 => return drop(bytes.splice(at.., other[at.min(other.len())..].iter().copied())),
        2 => return rng.fill(&mut bytes[at..]),
        3 => return drop(bytes.splice(at..end, [])),
        4 | 5 => rng.below(12),
        6 => old.wrapping_add(1),
        7 => old.wrapping_sub(1),
        _ => rng.pick(&EXTREMES),
    };
    bytes.splice(at..end, postcard::to_extend(&new, Vec::new()).unwrap());
}

/// `frame` with a few changes, some taken from `other`.
pub fn mutate(rng: &mut Rng, frame: &Frame, other: &Frame) -> Frame {
    loop {
        let (mut head, mut body) = (frame.head.to_vec(), frame.body.to_vec());
        for _ in 0..rng.pick(&[1, 1, 2, 4]) {
            match body.is_empty() || rng.one_in(2) {
                true => change(rng, &mut head, &other.head),
                false => change(rng, &mut body, &other.body),
            }
        }
        let mutant = Frame { head: Bytes::from(head), body: Bytes::from(body) };
        if describe(&mutant).is_ok() || rng.one_in(16) {
            return mutant;
        }
    }
}
