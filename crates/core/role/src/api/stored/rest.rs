//! The fields of a record that this build does not know, and how they are read.

use super::Json;
use super::text::Text;
use alloc::vec::Vec;
use core::cmp::Ordering;
use core::fmt::{self, Formatter};
use core::hash::{Hash, Hasher};
use serde::de::value::StrDeserializer;
use serde::de::{DeserializeSeed, MapAccess, SeqAccess, Visitor};
use serde::{Deserializer, Serialize, Serializer};
use smol_str::SmolStr;

/// The fields of a record that only other builds know. They go wherever the record goes.
///
/// All compare equal, so a build decides as it would if the fields were not there.
#[derive(Clone, Debug, Default)]
pub struct Rest(Vec<(SmolStr, Json)>);

impl Rest {
    /// For a new record. One that stands for an old record takes `old.rest`.
    pub const NONE: Rest = Rest(Vec::new());
}

/// Whether `rest` has no field.
pub fn is_empty(rest: &Rest) -> bool {
    rest.0.is_empty()
}

/// Empties `rest`, and says whether it had anything.
pub fn clear(rest: &mut Rest) -> bool {
    !core::mem::take(&mut rest.0).is_empty()
}

impl PartialEq for Rest {
    fn eq(&self, _: &Rest) -> bool {
        true
    }
}

impl Eq for Rest {}

impl PartialOrd for Rest {
    fn partial_cmp(&self, other: &Rest) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Rest {
    fn cmp(&self, _: &Rest) -> Ordering {
        Ordering::Equal
    }
}

impl Hash for Rest {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl Serialize for Rest {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_map(self.0.iter().map(|(name, value)| (name, value)))
    }
}

/// Passes a struct the fields that it knows, and puts the others in a [`Rest`].
///
/// `#[serde(flatten)]` would parse them, which rounds wide numbers. It wraps in turn a
/// deserializer, the struct's visitor, and the object.
pub struct Sieve<'r, T> {
    inner: T,
    known: &'static [&'static str],
    rest: &'r mut Rest,
}

impl<'r, T> Sieve<'r, T> {
    /// Reads from `inner`.
    pub fn new(inner: T, rest: &'r mut Rest) -> Self {
        Sieve { inner, known: &[], rest }
    }
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Sieve<'_, D> {
    type Error = D::Error;

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        known: &'static [&'static str],
        inner: V,
    ) -> Result<V::Value, D::Error> {
        self.inner.deserialize_struct(name, known, Sieve { inner, known, rest: self.rest })
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, D::Error> {
        unreachable!("only a struct is read through a sieve")
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map enum identifier ignored_any
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Sieve<'_, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    fn visit_map<A: MapAccess<'de>>(self, inner: A) -> Result<V::Value, A::Error> {
        self.inner.visit_map(Sieve { inner, known: self.known, rest: self.rest })
    }

    fn visit_seq<A: SeqAccess<'de>>(self, fields: A) -> Result<V::Value, A::Error> {
        self.inner.visit_seq(fields)
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Sieve<'_, A> {
    type Error = A::Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, A::Error> {
        while let Some(name) = self.inner.next_key::<SmolStr>()? {
            if self.known.contains(&name.as_str()) {
                return seed.deserialize(StrDeserializer::new(&name)).map(Some);
            }
            self.rest.0.push((name, self.inner.next_value::<Text>()?.0));
        }
        Ok(None)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.next_value_seed(seed)
    }
}
