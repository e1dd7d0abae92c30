//! JSON as a tree over its own text, so that whatever is not edited keeps every byte.

use alloc::{borrow::Cow, collections::BTreeMap, string::String, vec::Vec};
use core::fmt::{self, Formatter};
use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::value::RawValue;

/// serde_json reads no type that is nested deeper. Only raw JSON can be, and it stays one leaf.
pub(crate) const DEPTH: usize = 128;

pub(crate) struct Node<'a> {
    pub text: &'a str,
    /// An object's values or an array's elements, in order.
    pub parts: Vec<Node<'a>>,
    /// Its name in the object that has it, with the quotes. Otherwise it is empty.
    pub name: &'a str,
    /// Is written in place of `text`.
    pub replacement: Option<Cow<'a, str>>,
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
        Some(Node { text, parts, name, replacement: None })
    }

    pub(crate) fn is_object(&self) -> bool {
        self.text.starts_with('{')
    }

    /// Where it begins in the text that it was parsed from.
    pub(crate) fn offset_in(&self, whole: &str) -> usize {
        self.text.as_ptr().addr() - whole.as_ptr().addr()
    }

    pub(crate) fn by_name(&self) -> BTreeMap<&'a str, &Node<'a>> {
        self.parts.iter().map(|part| (part.name, part)).collect()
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
        self.replacement.is_some() || self.parts.iter().any(Node::is_edited)
    }

    /// The text with the edits.
    pub(crate) fn render(&self) -> String {
        let mut out = String::with_capacity(self.text.len());
        self.write(&mut out);
        out
    }

    fn write(&self, out: &mut String) {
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
            part.write(out);
        }
        out.push(close);
    }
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
