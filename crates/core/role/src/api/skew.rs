//! Lets two builds whose types have different fields take turns with one stored value.

use super::json;
use crate::Result;
use alloc::{borrow::ToOwned, boxed::Box, collections::BTreeMap, string::String, vec::Vec};
use selvedge_types::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::value::{RawValue, to_raw_value};

/// Raw text keeps numbers exactly as the other build wrote them.
type Object = BTreeMap<String, Box<RawValue>>;

/// Reads a role's value. Fields that an older build did not write take the default's values.
pub(crate) fn decode_with_defaults<T>(stored: &[u8]) -> Result<T>
where
    T: Default + Serialize + DeserializeOwned,
{
    json::decode("the role's value", stored).or_else(|error| {
        let filled = || {
            let mut fields: Object = parse(&to_raw_value(&T::default()).ok()?)?;
            fields.extend(serde_json::from_slice::<Object>(stored).ok()?);
            parse(&to_raw_value(&fields).ok()?)
        };
        filled().ok_or(error)
    })
}

/// Adds to `new` the fields of `old` that `T` does not know, which a newer build wrote.
///
/// They are the ones that vanish when `old` is read and written again unchanged. So an entry
/// that the method removed on purpose stays removed.
pub(crate) fn keep_unknown_fields<T: Serialize>(
    old: &[u8],
    new: Bytes,
    decode: impl Fn(&[u8]) -> Result<T>,
) -> Bytes {
    let rewrite = |stored: &[u8]| to_raw_value(&decode(stored).ok()?).ok();
    let merged = || {
        let known = rewrite(old).filter(|known| known.get().as_bytes() != old)?;
        let raw = |text| serde_json::from_slice::<&RawValue>(text).ok();
        let merged = graft(raw(old)?, &known, raw(&new)?)?;
        // A field renamed through an alias looks unknown, and must not come back beside itself.
        let is_harmless = rewrite(merged.get().as_bytes())?.get().as_bytes() == new;
        is_harmless.then(|| Bytes::copy_from_slice(merged.get().as_bytes()))
    };
    merged().unwrap_or(new)
}

/// `known` is `old` as this build sees it. Gives `None` if `new` needs nothing added.
fn graft(old: &RawValue, known: &RawValue, new: &RawValue) -> Option<Box<RawValue>> {
    if old.get() == known.get() {
        None
    } else if known.get() == new.get() {
        Some(old.to_owned())
    } else if new.get().starts_with('[') {
        graft_array(parse(old)?, parse(known)?, parse(new)?)
    } else {
        graft_object(parse(old)?, parse(known)?, parse(new)?)
    }
}

fn graft_object(old: Object, known: Object, mut new: Object) -> Option<Box<RawValue>> {
    let mut changed = false;
    for (name, old) in old {
        let kept = match (known.get(&name), new.get(&name)) {
            (None, None) => Some(old),
            (Some(known), Some(new)) => graft(&old, known, new),
            _ => None,
        };
        if let Some(kept) = kept {
            new.insert(name, kept);
            changed = true;
        }
    }
    changed.then(|| to_raw_value(&new).ok()).flatten()
}

/// Elements have no names, so only those that this build left as they were can be recognised.
fn graft_array<'a>(
    old: Vec<&'a RawValue>,
    known: Vec<&RawValue>,
    mut new: Vec<&'a RawValue>,
) -> Option<Box<RawValue>> {
    let mut originals = BTreeMap::<&str, Vec<&RawValue>>::new();
    for (known, old) in known.into_iter().zip(old).rev() {
        originals.entry(known.get()).or_default().push(old);
    }
    for element in &mut new {
        if let Some(original) = originals.get_mut(element.get()).and_then(Vec::pop) {
            *element = original;
        }
    }
    to_raw_value(&new).ok()
}

fn parse<'a, T: serde::Deserialize<'a>>(json: &'a RawValue) -> Option<T> {
    serde_json::from_str(json.get()).ok()
}
