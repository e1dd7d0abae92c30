//! Fields that an older build did not write.

use super::json;
use crate::Result;
use alloc::{boxed::Box, collections::BTreeMap, string::String};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::value::{RawValue, to_raw_value};

/// Raw text keeps numbers exactly as the other build wrote them.
type Object = BTreeMap<String, Box<RawValue>>;

/// Reads a role's value. Fields that an older build did not write take the default's values.
pub(crate) fn decode_with_defaults<T>(stored: &[u8]) -> Result<T>
where
    T: Default + Serialize + DeserializeOwned,
{
    let fields_of =
        |value: &T| serde_json::from_str::<Object>(to_raw_value(value).ok()?.get()).ok();
    let read = |fields: &Object| serde_json::from_str::<T>(to_raw_value(fields).ok()?.get()).ok();
    // serde reads an absent `Option` as `None`, whatever the type's default has there.
    let fill_options = |value: &T| {
        let written = to_raw_value(value).ok()?;
        (written.get().as_bytes() != stored && written.get().contains("null")).then_some(())?;
        let (mut fields, mut filled) = (serde_json::from_slice::<Object>(stored).ok()?, None);
        let mut absent = fields_of(value)?;
        absent.retain(|name, it| it.get() == "null" && !fields.contains_key(name));
        let mut defaults = (!absent.is_empty()).then(|| fields_of(&T::default()))??;
        defaults.retain(|name, it| it.get() != "null" && absent.contains_key(name));
        for (name, default) in defaults {
            fields.insert(name.clone(), default);
            // It may be there under an alias.
            match read(&fields) {
                Some(value) => filled = Some(value),
                None => drop(fields.remove(&name)),
            }
        }
        filled
    };
    let plain = json::decode("the role's value", stored);
    plain.map(|value| fill_options(&value).unwrap_or(value)).or_else(|error| {
        let filled = || {
            let mut fields: Object = serde_json::from_slice(stored).ok()?;
            let mut absent = fields_of(&T::default())?;
            absent.retain(|name, _| !fields.contains_key(name));
            fields.extend(absent.clone());
            // A field may also be absent because `skip_serializing_if` left it out.
            for (name, default) in absent {
                fields.remove(&name);
                let written = read(&fields).and_then(|value| fields_of(&value));
                if written.is_none_or(|written| written.contains_key(&name)) {
                    fields.insert(name, default);
                }
            }
            read(&fields)
        };
        filled().ok_or(error)
    })
}
