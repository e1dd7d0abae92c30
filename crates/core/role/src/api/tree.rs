//! JSON as a tree over its own text, so that whatever is not edited keeps every byte.

use super::fingerprint::mix;
use alloc::{borrow::Cow, collections::BTreeMap, string::String, vec::Vec};
use core::fmt::{self, Formatter};
use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

/// serde_json reads no type that is nested deeper. Only raw JSON can be, and it stays one leaf.
const DEPTH: usize = 128;

pub(crate) struct Node<'a> {
    pub text: &'a str,
    /// An object's values or an array's elements, in order.
    pub parts: Vec<Node<'a>>,
    /// Its name in the object that has it, with the quotes. Otherwise it is empty.
    pub name: &'a str,
    /// Is written in place of `text`.
    pub replacement: Option<Cow<'a, str>>,
    /// Names and values that are written at the end of an object.
    pub added: Vec<(&'a str, &'a str)>,
    /// Whether it is an array that was stored in another order, as a hash set is.
    pub is_shuffled: bool,
}

impl<'a> Node<'a> {
    pub(crate) fn parse(json: &'a [u8]) -> Option<Node<'a>> {
        Node::of("", serde_json::from_slice(json).ok()?, DEPTH)
    }

    fn of(name: &'a str, raw: &'a RawValue, depth: usize) -> Option<Node<'a>> {
        let text = raw.get();
        let parts = match text.as_bytes().first() {
            Some(b'{') if depth > 0 => {
                serde_json::Deserializer::from_str(text).deserialize_map(Fields).ok()?
            }
            Some(b'[') if depth > 0 => {
                let elements: Vec<&RawValue> = serde_json::from_str(text).ok()?;
                elements.into_iter().map(|element| ("", element)).collect()
            }
            _ => Vec::new(),
        };
        let parts = parts.into_iter().map(|(name, raw)| Node::of(name, raw, depth - 1));
        let parts = parts.collect::<Option<_>>()?;
        Some(Node { text, parts, name, replacement: None, added: Vec::new(), is_shuffled: false })
    }

    pub(crate) fn is_object(&self) -> bool {
        self.text.starts_with('{')
    }

    pub(crate) fn is_array(&self) -> bool {
        self.text.starts_with('[')
    }

    pub(crate) fn by_name(&self) -> BTreeMap<&'a str, &Node<'a>> {
        self.parts.iter().map(|part| (part.name, part)).collect()
    }

    /// An array's objects, with those of the tuples and lists in it.
    pub(crate) fn members(&self) -> Vec<&Node<'a>> {
        let mut found = Vec::new();
        for part in &self.parts {
            match part.is_array() {
                true => found.extend(part.members()),
                false => found.extend(part.is_object().then_some(part)),
            }
        }
        found
    }

    /// A hash of an object's names, which stands for its type.
    pub(crate) fn shape(&self) -> u64 {
        self.parts.iter().fold(0, |sum, part| sum.wrapping_add(hash(part.name)))
    }

    /// A hash of the contents, in any order and without the edits.
    pub(crate) fn digest(&self) -> u64 {
        self.digest_of(0, &|_| true)
    }

    /// The same for the parts whose [`Node::path`] is `counted`.
    pub(crate) fn digest_of(&self, path: u64, counted: &impl Fn(u64) -> bool) -> u64 {
        if !self.is_object() && !self.is_array() {
            return hash(self.text);
        }
        let parts = self.parts.iter().map(|part| (part, part.path(path)));
        (parts.filter(|(_, path)| counted(*path)))
            .map(|(part, path)| mix(hash(part.name), part.digest_of(path, counted)))
            .fold(self.is_array().into(), u64::wrapping_add)
    }

    /// The digest with the edits.
    pub(crate) fn stored_digest(&self) -> u64 {
        Node::parse(self.render().as_bytes()).map_or(0, |it| it.digest())
    }

    /// A hash of the names that lead here.
    pub(crate) fn path(&self, parent: u64) -> u64 {
        mix(parent, hash(self.name))
    }

    /// Visits this node and all below it.
    pub(crate) fn each(&self, visit: &mut impl FnMut(&Node<'a>)) {
        visit(self);
        self.parts.iter().for_each(|part| part.each(visit));
    }

    pub(crate) fn each_mut(&mut self, visit: &mut impl FnMut(&mut Node<'a>)) {
        visit(self);
        self.parts.iter_mut().for_each(|part| part.each_mut(visit));
    }

    pub(crate) fn is_edited(&self) -> bool {
        self.replacement.is_some()
            || !self.added.is_empty()
            || self.parts.iter().any(Node::is_edited)
    }

    /// The text with the edits.
    pub(crate) fn render(&self) -> String {
        self.render_with(&|_, _, value| Some(value))
    }

    /// The same, with `added` choosing the value of each added field from its object's shape,
    /// its name and its value.
    pub(crate) fn render_with(&self, added: &Choice<'_, 'a>) -> String {
        let mut out = String::with_capacity(self.text.len());
        self.write(&mut out, added);
        out
    }

    fn write(&self, out: &mut String, added: &Choice<'_, 'a>) {
        if self.replacement.is_some() || !self.is_edited() {
            return out.push_str(self.replacement.as_deref().unwrap_or(self.text));
        }
        let (open, close) = if self.is_object() { ('{', '}') } else { ('[', ']') };
        out.push(open);
        let start = out.len();
        let begin = |out: &mut String, name: &str| {
            out.extend([if out.len() > start { "," } else { "" }, name]);
            out.extend(self.is_object().then_some(':'));
        };
        for part in &self.parts {
            begin(out, part.name);
            part.write(out, added);
        }
        let shape = self.shape();
        for &(name, value) in &self.added {
            if let Some(value) = added(shape, name, value) {
                begin(out, name);
                out.push_str(value);
            }
        }
        out.push(close);
    }
}

type Choice<'c, 'a> = dyn Fn(u64, &'a str, &'a str) -> Option<&'a str> + 'c;

pub(crate) fn hash(text: &str) -> u64 {
    xxh3_64(text.as_bytes())
}

/// Reads an object's fields in their order.
struct Fields;

impl<'a> Visitor<'a> for Fields {
    type Value = Vec<(&'a str, &'a RawValue)>;

    fn expecting(&self, formatter: &mut Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut object: A) -> Result<Self::Value, A::Error> {
        let mut fields = Vec::new();
        while let Some((name, value)) = object.next_entry::<&RawValue, _>()? {
            fields.push((name.get(), value));
        }
        Ok(fields)
    }
}
