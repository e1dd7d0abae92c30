//! The strings and numbers in JSON text, and those of them that a [`Value`](crate::Value) changes.

use super::rounding::would_round;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, string::String};
use core::ops::Range;

/// A `Value` takes an object that begins with this name for the JSON in that field's string.
pub(crate) const RAW_MARK: &str = "$serde_json::private::RawValue";

/// Where each string and number of valid JSON is, at any depth.
pub(crate) fn atoms(json: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    core::iter::from_fn(move || {
        let begins = |byte: &u8| matches!(byte, b'"' | b'-' | b'0'..=b'9');
        let start = end + json.get(end..)?.iter().position(begins)?;
        end = start + 1;
        if json[start] == b'"' {
            while *json.get(end)? != b'"' {
                end += 1 + usize::from(json[end] == b'\\');
            }
            end += 1;
        } else {
            let goes_on =
                |byte: &&u8| matches!(byte, b'0'..=b'9' | b'.' | b'e' | b'E' | b'+' | b'-');
            end += json[end..].iter().take_while(goes_on).count();
        }
        Some(start..end)
    })
}

/// Whether it is an integer beyond 64 bits.
pub(crate) fn is_wide(atom: &str) -> bool {
    atom.trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit())
        && atom.parse::<u64>().is_err()
        && atom.parse::<i64>().is_err()
}

/// Whether it is [`RAW_MARK`], in any spelling.
pub(crate) fn is_raw_mark(atom: &str) -> bool {
    (atom.starts_with("\"$") || atom.starts_with("\"\\"))
        && serde_json::from_str::<String>(atom).is_ok_and(|it| it == RAW_MARK)
}

/// It is quicker than looking at each string.
#[inline]
pub(crate) fn may_have_raw_mark(json: &[u8]) -> bool {
    json.len() > RAW_MARK.len()
        && json.iter().fold(false, |has, it| has | matches!(it, b'$' | b'\\'))
}

/// Says what of `read` has become something else in the JSON that is written for it.
pub(crate) fn find_change(read: &[u8], write: impl FnOnce() -> Option<String>) -> Option<String> {
    let mut lost = BTreeMap::<&str, usize>::new();
    // Nothing shorter is at risk.
    let long = atoms(read).filter(|at| at.len() >= 20);
    let long = long.filter_map(|at| str::from_utf8(&read[at]).ok());
    for atom in long.filter(|atom| is_wide(atom) || is_raw_mark(atom)) {
        *lost.entry(atom).or_default() += 1;
    }
    let (written, mut floats) = ((!lost.is_empty()).then(write)??, BTreeSet::new());
    for atom in atoms(written.as_bytes()).map(|at| &written[at]) {
        match lost.get_mut(atom) {
            Some(count) => *count = count.saturating_sub(1),
            None => floats.extend(atom.parse().map(f64::to_bits)),
        }
    }
    lost.into_iter().filter(|(_, count)| *count > 0).find_map(|(atom, _)| {
        let Ok(float) = atom.parse::<f64>() else {
            return Some(format!("a `Value` can't have a field named {atom}"));
        };
        // With no such float, it was in an argument that is ignored.
        (floats.contains(&float.to_bits()) && format!("{float}") != atom).then(|| would_round(atom))
    })
}
