//! Any value as JSON text, also within a tagged or untagged enum, where serde has parsed it already.

use super::Json;
use alloc::{format, string::String, vec::Vec};
use core::fmt::{self, Formatter};
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::{RawValue, to_raw_value};

pub(super) struct Text(pub Json);

impl<'de> Deserialize<'de> for Text {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Text, D::Error> {
        Json::deserialize(Either(from)).map(Text)
    }
}

/// Raw JSON is asked for as a newtype. serde_json answers with a map that holds the text, and any
/// other deserializer with the value, which is then written out again.
struct Either<T>(T);

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Either<D> {
    type Error = D::Error;

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        self.0.deserialize_newtype_struct(name, Either((name, visitor)))
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, D::Error> {
        unreachable!("raw JSON is asked for as a newtype")
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
        unit_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Either<(&'static str, V)> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("any JSON")
    }

    fn visit_map<A: MapAccess<'de>>(self, text: A) -> Result<V::Value, A::Error> {
        self.0.1.visit_map(text)
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, value: D) -> Result<V::Value, D::Error> {
        let (Either((name, visitor)), text) = (self, value.deserialize_any(Writer)?);
        let entry = [(name, text.get())].into_iter();
        visitor.visit_map(serde::de::value::MapDeserializer::new(entry))
    }
}

/// Unlike a `Value`, it keeps the order of an object's fields.
struct Writer;

fn write<E: Error>(value: impl Serialize) -> Result<Json, E> {
    to_raw_value(&value).map_err(E::custom)
}

macro_rules! leaves {
    ($($method:ident($ty:ty))*) => {$(
        fn $method<E: Error>(self, value: $ty) -> Result<Json, E> {
            write(value)
        }
    )*};
}

impl<'de> Visitor<'de> for Writer {
    type Value = Json;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("any JSON")
    }

    leaves!(visit_bool(bool) visit_i64(i64) visit_u64(u64) visit_f64(f64) visit_str(&str));

    fn visit_unit<E: Error>(self) -> Result<Json, E> {
        write(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<Json, A::Error> {
        let mut elements = Vec::new();
        while let Some(Text(element)) = array.next_element()? {
            elements.push(element);
        }
        write(elements)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Json, A::Error> {
        let mut fields = Vec::new();
        while let Some((name, Text(value))) = object.next_entry::<String, _>()? {
            fields.push(format!("{}:{value}", write::<A::Error>(name)?));
        }
        RawValue::from_string(format!("{{{}}}", fields.join(","))).map_err(Error::custom)
    }
}
