//! A hash of a value as serde sees it, which tells apart what JSON would confuse.
//!
//! The order of elements and entries does not count. JSON keeps it, and a `HashSet` has another
//! each time it is read. The collection's type does, since a set has no place for a list's order.

use alloc::{format, string::String, string::ToString};
use serde::ser::{self, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Why JSON can't carry a value, whichever type reads it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Unfit(String);

impl ser::Error for Unfit {
    fn custom<T: core::fmt::Display>(why: T) -> Unfit {
        Unfit(why.to_string())
    }
}

type Hashed = Result<u64, Unfit>;

pub(crate) fn fingerprint<T: Serialize + ?Sized>(value: &T) -> Hashed {
    value.serialize(Hasher)
}

/// Combines two hashes, in order.
pub(crate) fn mix(first: u64, second: u64) -> u64 {
    xxh3_64_with_seed(&second.to_le_bytes(), first)
}

/// The fingerprints of the two things that are written as `null`.
const NONE: u64 = 1;
const UNIT: u64 = 2;

/// What a `RawValue` of `null` would have, which serde_json shows as a struct with one field.
const RAW_NULL: u64 = {
    use xxhash_rust::const_xxh3::xxh3_64_with_seed as hash;
    let name = hash(b"$serde_json::private::RawValue", 0);
    hash(&hash(&hash(b"null", 6).to_le_bytes(), name).to_le_bytes(), name)
};

struct Hasher;

/// Anything with parts: its kind, the sum of its parts, and a map's last key.
struct Parts {
    kind: u64,
    sum: u64,
    key: u64,
}

fn named(name: &str) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), 0)
}

/// Two variants may have one name in JSON.
fn variant(of_enum: &str, index: u32) -> u64 {
    mix(named(of_enum), index.into())
}

/// Which kind of collection `I` is, or refers to.
fn collection<I>() -> u64 {
    named(core::any::type_name::<I>().split('<').next().unwrap_or_default())
}

fn parts(kind: u64) -> Result<Parts, Unfit> {
    Ok(Parts { kind, sum: 0, key: 0 })
}

macro_rules! integers {
    ($($method:ident $int:ty = $tag:literal,)*) => {$(
        fn $method(self, value: $int) -> Hashed {
            Ok(xxh3_64_with_seed(&value.to_le_bytes(), $tag))
        }
    )*};
}

macro_rules! floats {
    ($($method:ident $float:ty,)*) => {$(
        fn $method(self, value: $float) -> Hashed {
            match value.is_finite() {
                true => Ok(xxh3_64_with_seed(&value.to_le_bytes(), 3)),
                false => Err(Unfit(format!("JSON has no {value}"))),
            }
        }
    )*};
}

impl ser::Serializer for Hasher {
    type Ok = u64;
    type Error = Unfit;
    type SerializeSeq = Parts;
    type SerializeTuple = Parts;
    type SerializeTupleStruct = Parts;
    type SerializeTupleVariant = Parts;
    type SerializeMap = Parts;
    type SerializeStruct = Parts;
    type SerializeStructVariant = Parts;

    integers! {
        serialize_u8 u8 = 1, serialize_u16 u16 = 1, serialize_u32 u32 = 1,
        serialize_u64 u64 = 1, serialize_u128 u128 = 1,
        serialize_i8 i8 = 2, serialize_i16 i16 = 2, serialize_i32 i32 = 2,
        serialize_i64 i64 = 2, serialize_i128 i128 = 2,
    }

    floats! { serialize_f32 f32, serialize_f64 f64, }

    fn serialize_bool(self, value: bool) -> Hashed {
        Ok(mix(4, value.into()))
    }

    fn serialize_char(self, value: char) -> Hashed {
        Ok(mix(5, value.into()))
    }

    fn serialize_str(self, value: &str) -> Hashed {
        Ok(xxh3_64_with_seed(value.as_bytes(), 6))
    }

    fn serialize_bytes(self, value: &[u8]) -> Hashed {
        Ok(xxh3_64_with_seed(value, 7))
    }

    fn serialize_none(self) -> Hashed {
        Ok(NONE)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Hashed {
        match fingerprint(value)? {
            NONE | UNIT => Err(Unfit("`Some` of a null would be read as `None`".into())),
            inner => Ok(mix(8, inner)),
        }
    }

    fn serialize_unit(self) -> Hashed {
        Ok(UNIT)
    }

    fn serialize_unit_struct(self, _: &'static str) -> Hashed {
        Ok(UNIT)
    }

    fn serialize_unit_variant(self, name: &'static str, index: u32, _: &'static str) -> Hashed {
        Ok(variant(name, index))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &'static str, it: &T) -> Hashed {
        Ok(match fingerprint(it)? {
            null @ (NONE | UNIT) => null,
            inner => mix(named(name), inner),
        })
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &'static str,
        index: u32,
        _: &'static str,
        value: &T,
    ) -> Hashed {
        Ok(mix(variant(name, index), fingerprint(value)?))
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, elements: I) -> Hashed {
        let mut all = parts(collection::<I>())?;
        elements.into_iter().try_for_each(|element| all.add(0, &element))?;
        ser::SerializeSeq::end(all)
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Parts, Unfit> {
        parts(9)
    }

    fn serialize_tuple(self, _: usize) -> Result<Parts, Unfit> {
        parts(10)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Parts, Unfit> {
        parts(11)
    }

    fn serialize_tuple_struct(self, name: &'static str, _: usize) -> Result<Parts, Unfit> {
        parts(named(name))
    }

    fn serialize_struct(self, name: &'static str, _: usize) -> Result<Parts, Unfit> {
        parts(named(name))
    }

    fn serialize_tuple_variant(
        self,
        name: &'static str,
        index: u32,
        _: &'static str,
        _: usize,
    ) -> Result<Parts, Unfit> {
        parts(variant(name, index))
    }

    fn serialize_struct_variant(
        self,
        name: &'static str,
        index: u32,
        _: &'static str,
        _: usize,
    ) -> Result<Parts, Unfit> {
        parts(variant(name, index))
    }
}

impl Parts {
    fn add<T: Serialize + ?Sized>(&mut self, key: u64, part: &T) -> Result<(), Unfit> {
        self.sum = self.sum.wrapping_add(mix(key, fingerprint(part)?));
        Ok(())
    }
}

macro_rules! compounds {
    ($($compound:ident $method:ident($($name:ident)?),)*) => {$(
        impl ser::$compound for Parts {
            type Ok = u64;
            type Error = Unfit;

            fn $method<T: Serialize + ?Sized>(
                &mut self,
                $($name: &'static str,)?
                part: &T,
            ) -> Result<(), Unfit> {
                self.add(0 $(^ named($name))?, part)
            }

            $(fn skip_field(&mut self, $name: &'static str) -> Result<(), Unfit> {
                self.kind = mix(self.kind, named($name));
                Ok(())
            })?

            fn end(self) -> Hashed {
                Ok(Some(mix(self.kind, self.sum)).filter(|it| *it != RAW_NULL).unwrap_or(UNIT))
            }
        }
    )*};
}

compounds! {
    SerializeSeq serialize_element(),
    SerializeTuple serialize_element(),
    SerializeTupleStruct serialize_field(),
    SerializeTupleVariant serialize_field(),
    SerializeStruct serialize_field(name),
    SerializeStructVariant serialize_field(name),
}

impl ser::SerializeMap for Parts {
    type Ok = u64;
    type Error = Unfit;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Unfit> {
        self.key = fingerprint(key)?;
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Unfit> {
        self.add(self.key, value)
    }

    fn end(self) -> Hashed {
        Ok(mix(self.kind, self.sum))
    }
}
