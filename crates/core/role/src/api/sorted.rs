//! Writes hash tables in the order of their text, so that equal values give equal JSON.

use alloc::{format, string::String, vec::Vec};
use serde::ser::{self, Error, Serialize, Serializer};
use serde_json::value::RawValue;

/// Whether a `T` is a hash table, or goes through one. serde writes a set as it does a list, so only
/// the type's name tells them apart. A table that is missed can only park a call.
pub(super) fn is_unordered<T>() -> bool {
    let mut names = core::any::type_name::<T>().split('<').map(|it| it.trim_start_matches('&'));
    names.find(|name| !name.starts_with("core::iter::adapters::map::")).is_some_and(|name| {
        name.starts_with("std::collections::hash::") || name.starts_with("hashbrown::")
    })
}

/// Wraps in turn a value, serde_json's writer, and what that makes for a collection.
pub(super) struct Sorted<T>(pub T);

impl<T: Serialize + ?Sized> Serialize for Sorted<&T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(Sorted(to))
    }
}

/// An object with one field, whose name serde_json then makes of the key.
struct Entry<K, V>(K, V);

impl<K: Serialize, V: Serialize> Serialize for Entry<K, V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map([(&self.0, Sorted(&self.1))])
    }
}

/// Writes what each of `wholes` has between its brackets, in order, between one pair of those.
fn join<S: Serializer>(
    to: S,
    [open, close]: [char; 2],
    wholes: impl Iterator<Item = serde_json::Result<String>>,
) -> Result<S::Ok, S::Error> {
    let wholes = wholes.collect::<Result<Vec<_>, _>>().map_err(Error::custom)?;
    let mut parts = Vec::from_iter(wholes.iter().map(|it| &it[1..it.len() - 1]));
    parts.sort_unstable();
    RawValue::from_string(format!("{open}{}{close}", parts.join(",")))
        .map_err(Error::custom)?
        .serialize(to)
}

type Name = &'static str;

macro_rules! leaves {
    ($($method:ident($($name:ident: $ty:ty),*))*) => {$(
        fn $method(self, $($name: $ty),*) -> Result<S::Ok, S::Error> {
            self.0.$method($($name),*)
        }
    )*};
}

macro_rules! wrappers {
    ($($method:ident($($name:ident: $ty:ty),*))*) => {$(
        fn $method<T: Serialize + ?Sized>(self, $($name: $ty,)* value: &T) -> Result<S::Ok, S::Error> {
            self.0.$method($($name,)* &Sorted(value))
        }
    )*};
}

macro_rules! compounds {
    ($($method:ident($($name:ident: $ty:ty),*) -> $kind:ident;)*) => {$(
        type $kind = Sorted<S::$kind>;

        fn $method(self, $($name: $ty),*) -> Result<Self::$kind, S::Error> {
            self.0.$method($($name),*).map(Sorted)
        }
    )*};
}

impl<S: Serializer> Serializer for Sorted<S> {
    type Ok = S::Ok;
    type Error = S::Error;

    leaves! {
        serialize_i8(it: i8) serialize_i16(it: i16) serialize_i32(it: i32) serialize_i64(it: i64)
        serialize_u8(it: u8) serialize_u16(it: u16) serialize_u32(it: u32) serialize_u64(it: u64)
        serialize_i128(it: i128) serialize_u128(it: u128) serialize_f32(it: f32) serialize_f64(it: f64)
        serialize_bool(it: bool) serialize_char(it: char) serialize_str(it: &str)
        serialize_bytes(it: &[u8]) serialize_none() serialize_unit() serialize_unit_struct(name: Name)
        serialize_unit_variant(name: Name, index: u32, variant: Name)
    }

    wrappers! {
        serialize_some() serialize_newtype_struct(name: Name)
        serialize_newtype_variant(name: Name, index: u32, variant: Name)
    }

    compounds! {
        serialize_seq(len: Option<usize>) -> SerializeSeq;
        serialize_map(len: Option<usize>) -> SerializeMap;
        serialize_tuple(len: usize) -> SerializeTuple;
        serialize_struct(name: Name, len: usize) -> SerializeStruct;
        serialize_tuple_struct(name: Name, len: usize) -> SerializeTupleStruct;
        serialize_tuple_variant(name: Name, index: u32, variant: Name, len: usize) -> SerializeTupleVariant;
        serialize_struct_variant(name: Name, index: u32, variant: Name, len: usize) -> SerializeStructVariant;
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, elements: I) -> Result<S::Ok, S::Error> {
        if is_unordered::<I>() {
            let alone = |it| serde_json::to_string(&[Sorted(&it)]);
            return join(self.0, ['[', ']'], elements.into_iter().map(alone));
        }
        let mut list = self.serialize_seq(None)?;
        elements
            .into_iter()
            .try_for_each(|it| ser::SerializeSeq::serialize_element(&mut list, &it))?;
        ser::SerializeSeq::end(list)
    }

    fn collect_map<K: Serialize, V: Serialize, I>(self, entries: I) -> Result<S::Ok, S::Error>
    where
        I: IntoIterator<Item = (K, V)>,
    {
        if is_unordered::<I>() {
            let alone = |(key, value)| serde_json::to_string(&Entry(key, value));
            return join(self.0, ['{', '}'], entries.into_iter().map(alone));
        }
        let mut object = self.serialize_map(None)?;
        for (key, value) in entries {
            ser::SerializeMap::serialize_entry(&mut object, &key, &value)?;
        }
        ser::SerializeMap::end(object)
    }
}

macro_rules! parts {
    ($($kind:ident { $($method:ident($($name:ident: $ty:ty)?))* })*) => {$(
        impl<S: ser::$kind> ser::$kind for Sorted<S> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($name: $ty,)? value: &T) -> Result<(), S::Error> {
                self.0.$method($($name,)? &Sorted(value))
            })*

            fn end(self) -> Result<S::Ok, S::Error> {
                self.0.end()
            }
        }
    )*};
}

parts! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key() serialize_value() }
    SerializeStruct { serialize_field(name: Name) }
    SerializeStructVariant { serialize_field(name: Name) }
}
