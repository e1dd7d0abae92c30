//! Fields that an older build did not write.

use super::json::{self, Spelling};
use crate::{Result, Stored};
use alloc::{boxed::Box, collections::BTreeMap, string::String};
use serde_json::value::{RawValue, to_raw_value};

/// Raw text keeps numbers exactly as the other build wrote them.
type Object = BTreeMap<String, Box<RawValue>>;

/// Reads a role's value. A field that an older build did not write takes the default's value, unless
/// an attribute says what its absence means.
pub(crate) fn decode_with_defaults<T: Default + Stored>(stored: &[u8]) -> Result<T> {
    let plain = json::decode("the role's value", stored);
    // serde reads an absent `Option` as `None`, whatever the type's default has there.
    let may_lack_options = |value: &T| {
        to_raw_value(value)
            .is_ok_and(|it| it.get().as_bytes() != stored && it.get().contains("null"))
    };
    match plain.as_ref().map_or(true, may_lack_options) {
        true => filled(stored).map_or(plain, Ok),
        false => plain,
    }
}

fn filled<T: Default + Stored>(stored: &[u8]) -> Option<T> {
    let read = |fields: &Object| {
        json::read::<T>(to_raw_value(fields).ok()?.get().as_bytes(), Spelling::Exact).ok()
    };
    let mut fields: Object = serde_json::from_slice(stored).ok()?;
    let mut absent: Object = serde_json::from_str(to_raw_value(&T::default()).ok()?.get()).ok()?;
    absent.retain(|name, _| !fields.contains_key(name));
    if let Some(unmarked) = T::UNMARKED {
        let is_absent = |names: &[&str]| !names.iter().any(|name| fields.contains_key(*name));
        absent.retain(|name, _| unmarked.iter().any(|it| it.contains(&&**name) && is_absent(it)));
        fields.extend(absent);
    } else {
        // Only the type's reader knows the attributes, so it gets just what it can't do without.
        fields.extend(absent.clone());
        for (name, default) in absent {
            fields.remove(&name);
            if read(&fields).is_none() {
                fields.insert(name, default);
            }
        }
    }
    read(&fields)
}
