//! Reads a map's key without its type, which is not stored.

use super::{json, records::hex};
use crate::{Json, Key};
use alloc::{string::String, vec, vec::Vec};

/// A key's bytes, which several types may give, and the likeliest key that has them.
pub fn describe(bytes: &[u8]) -> Json {
    object! { "bytes": hex(bytes), "guess": guess(bytes) }
}

/// Text, a number, a hash, or an array of up to three.
fn guess(bytes: &[u8]) -> Option<Json> {
    // Text is seldom an accident, while any eight bytes are a number.
    let (_, parts) = readings(bytes, 3).into_iter().min_by_key(|(doubts, _)| *doubts)?;
    Some(if let [only] = &parts[..] { only.clone() } else { json(&parts) })
}

/// Each way to read all of `bytes` as at most `most` parts, with how unlikely it is.
fn readings(bytes: &[u8], most: usize) -> Vec<(u32, Vec<Json>)> {
    if bytes.is_empty() || most == 0 {
        return if bytes.is_empty() { vec![(0, Vec::new())] } else { Vec::new() };
    }
    let text = String::decode(&mut &*bytes).filter(|it| !it.contains(char::is_control));
    let text = text.map(|it| (if it.is_empty() { 4 } else { 1 }, it.len() + 1, json(&it)));
    let numbers = [(2, 8), (2, 4), (3, 32), (5, 16), (3, 2), (3, 1)]
        .map(|(doubts, size)| Some((doubts, size, number(bytes.get(..size)?))));
    let mut all = Vec::new();
    for (doubts, size, first) in text.into_iter().chain(numbers.into_iter().flatten()) {
        for (more, mut parts) in readings(&bytes[size..], most - 1) {
            parts.insert(0, first.clone());
            all.push((doubts + more, parts));
        }
    }
    all
}

/// A signed number is stored with its top bit flipped, so a small one lies near the middle.
fn number(bytes: &[u8]) -> Json {
    if bytes.len() > 16 {
        return json(&hex(bytes));
    }
    let value = bytes.iter().fold(0u128, |value, &byte| value << 8 | u128::from(byte));
    let middle = 1u128 << (8 * bytes.len() - 1);
    match value.abs_diff(middle) < middle >> 12 {
        true => json(&value.wrapping_sub(middle).cast_signed()),
        false => json(&value),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shown(key: impl Key) -> String {
        let mut bytes = Vec::new();
        key.encode(&mut bytes);
        guess(&bytes).unwrap().get().into()
    }

    #[test]
    fn a_key_that_is_guessed_wrongly_says_that_it_is_a_guess() {
        let mut bytes = Vec::new();
        (1u32, 2u32).encode(&mut bytes);
        assert_eq!(describe(&bytes).get(), r#"{"bytes":"0000000100000002","guess":4294967298}"#);
    }

    #[test]
    fn the_usual_keys_read_as_they_were_written() {
        let text = String::from;
        assert_eq!([shown(0u64), shown(300u32), shown(-5i64), shown(7u8)], ["0", "300", "-5", "7"]);
        assert_eq!([shown(text("harbour")), shown(text("né"))], [r#""harbour""#, r#""né""#]);
        assert_eq!(shown((text("hall"), 2u32)), r#"["hall",2]"#);
        assert_eq!(shown((1_900_000_000_000u64, text("a"), 1u64)), r#"[1900000000000,"a",1]"#);
        assert_eq!(shown((1u64, 2u64)), "[1,2]");
        let hash = selvedge_types::Hash::of(b"a");
        assert_eq!(shown(hash), alloc::format!("\"{hash}\""));
    }
}
