//! The fields of a record that this build does not know, and how they are read.

use super::Json;
use super::text::Text;
use alloc::{collections::BTreeSet, sync::Arc, vec::Vec};
use core::cmp::Ordering;
use core::fmt::{self, Formatter};
use core::hash::{Hash, Hasher};
use core::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use serde::de::value::StrDeserializer;
use serde::de::{DeserializeSeed, MapAccess, SeqAccess, Visitor};
use serde::ser::SerializeMap;
use serde::{Deserializer, Serialize, Serializer};
use smol_str::SmolStr;

/// The fields of a record that only other builds know. They go wherever the record goes.
///
/// All compare equal, so a build decides as it would if the fields were not there.
#[derive(Clone, Debug, Default)]
pub struct Rest(Option<Arc<Fields>>);

impl Rest {
    /// For a new record. One that stands for an old record takes `old.rest`, or else the turn
    /// waits for a build that knows the old one's fields.
    pub const NONE: Rest = Rest(None);
}

/// What a [`Rest`] has, if anything. Its clones share it, so the engine can follow a record.
pub struct Fields {
    list: Vec<(SmolStr, Json)>,
    /// The names that the struct says it has had.
    removed: &'static [&'static str],
    /// 0 unless the engine has read the record.
    origin: AtomicUsize,
    /// Whether the program has given the fields up.
    is_dropped: AtomicBool,
    shows_mark: AtomicBool,
}

/// The name, as JSON spells it, under which a record writes its [`Fields::id`] while it is marked.
pub(crate) const MARK: &str = "\\u0000";

impl Fields {
    /// Tells it from all others that exist now.
    pub(crate) fn id(&self) -> usize {
        core::ptr::from_ref(self).addr()
    }

    pub(crate) fn len(&self) -> usize {
        self.list.len()
    }

    fn newer(&self) -> impl Iterator<Item = &str> {
        self.list.iter().map(|(name, _)| name.as_str()).filter(|it| !self.removed.contains(it))
    }

    /// The name of one of them, for an error.
    pub(crate) fn name(&self) -> &str {
        self.newer().next().unwrap_or(&self.list[0].0)
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        self.list.iter().any(|(own, _)| own == name)
    }

    /// Whether it has each field of `other` that may be a newer build's.
    pub(crate) fn covers(&self, other: &Fields) -> bool {
        let own = BTreeSet::from_iter(self.newer());
        other.newer().all(|name| own.contains(name))
    }

    pub(crate) fn origin(&self) -> Option<usize> {
        Some(self.origin.load(Relaxed)).filter(|it| *it > 0)
    }

    pub(crate) fn set_origin(&self, origin: usize) {
        self.origin.store(origin, Relaxed);
    }

    pub(crate) fn give_up(&self) {
        self.is_dropped.store(true, Relaxed);
    }

    /// Whether the program can do without all of them.
    pub(crate) fn is_dropped(&self) -> bool {
        self.is_dropped.load(Relaxed) || self.newer().next().is_none()
    }

    pub(crate) fn show_mark(&self, shows: bool) {
        self.shows_mark.store(shows, Relaxed);
    }
}

impl fmt::Debug for Fields {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        self.list.fmt(formatter)
    }
}

/// The unknown fields of a record that is being read.
#[derive(Default)]
pub struct Unknown(Vec<(SmolStr, Json)>);

impl Unknown {
    /// The record's `rest`, given the fields that its struct has had.
    #[inline]
    pub fn into_rest(self, removed: &'static [&'static str]) -> Rest {
        let (list, (origin, is_dropped, shows_mark)) = (self.0, Default::default());
        let is_any = !list.is_empty();
        Rest(is_any.then(|| Arc::new(Fields { list, removed, origin, is_dropped, shows_mark })))
    }
}

/// Is shown each `rest` that has fields.
pub type Visit<'v> = dyn FnMut(&Arc<Fields>) + 'v;

/// Shows `rest` to `visitor` if it has any field.
#[inline]
pub fn visit(rest: &Rest, visitor: &mut Visit) {
    rest.0.iter().for_each(visitor);
}

/// Whether `rest` has no field.
#[inline]
pub fn is_empty(rest: &Rest) -> bool {
    rest.0.is_none()
}

/// Empties `rest`, and says whether it had anything.
pub fn clear(rest: &mut Rest) -> bool {
    rest.0.take().inspect(|it| it.give_up()).is_some()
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
        let mut object = to.serialize_map(None)?;
        if let Some(fields) = &self.0 {
            #[cfg(feature = "std")]
            super::bare::note_written(fields);
            fields.list.iter().try_for_each(|(name, value)| object.serialize_entry(name, value))?;
            if fields.shows_mark.load(Relaxed) {
                object.serialize_entry("\0", &fields.id())?;
            }
        }
        object.end()
    }
}

/// Passes a struct the fields that it knows, and collects the others.
///
/// `#[serde(flatten)]` would parse them, which rounds wide numbers. It wraps in turn a
/// deserializer, the struct's visitor, and the object.
pub struct Sieve<'r, T> {
    inner: T,
    known: &'static [&'static str],
    rest: &'r mut Unknown,
}

impl<'r, T> Sieve<'r, T> {
    /// Reads from `inner`.
    pub fn new(inner: T, rest: &'r mut Unknown) -> Self {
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
