//! A value's JSON, and where in it the records with unknown fields are.

use crate::Stored;
use crate::api::stored::rest::{Fields, MARK};
use crate::api::tree::Node;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{string::String, sync::Arc, vec::Vec};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// An object that has fields which this build does not know.
#[derive(Clone, Debug)]
pub(crate) struct Record {
    pub fields: Arc<Fields>,
    /// Where it begins in the text.
    pub offset: usize,
    /// A hash of the names and indexes that lead to it.
    pub path: u64,
    /// The length and the hash of its text.
    pub len: usize,
    pub digest: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Shape {
    pub text: String,
    /// By their paths, so in the same order however a hash table has been written.
    pub records: Vec<Record>,
}

impl Shape {
    /// For a value that has just been read. It is `None` if that has no unknown field, which costs
    /// one walk and no allocation.
    pub(crate) fn of<T: Stored>(value: &T) -> Option<Shape> {
        Some(Shape::locate(&fields_in(value)?, &|| write(value)))
    }

    /// The same for one that a program writes. If the engine has not read a record, it has just that.
    pub(crate) fn of_written<T: Stored>(value: &T) -> Option<Shape> {
        let found = fields_in(value)?;
        let strays = found.values().filter(|it| it.origin().is_none());
        // A client's threads may share that record, so it is not marked.
        if let Some(fields) = strays.min_by_key(|it| it.name()).cloned() {
            let stray = Record { fields, offset: 0, path: 0, len: 0, digest: 0 };
            return Some(Shape { text: String::new(), records: alloc::vec![stray] });
        }
        Some(Shape::locate(&found, &|| write(value)))
    }

    /// Writes the value once as it is, and once with a mark in each record.
    fn locate(found: &BTreeMap<usize, Arc<Fields>>, write: &dyn Fn() -> String) -> Shape {
        let text = write();
        found.values().for_each(|it| it.show_mark(true));
        let marked = write();
        found.values().for_each(|it| it.show_mark(false));
        let mut records = Vec::new();
        let trees = Node::parse(text.as_bytes()).zip(Node::parse(marked.as_bytes()));
        let mut pending = Vec::from_iter(trees.iter().map(|(plain, marked)| (plain, marked, 0)));
        while let Some((plain, marked, path)) = pending.pop() {
            // Raw JSON may have a field of that name too, but then both trees have it.
            let mark = (marked.parts.len() > plain.parts.len())
                .then(|| marked.parts.iter().position(|it| it.name.trim_matches('"') == MARK))
                .flatten();
            if let Some(fields) =
                mark.and_then(|at| found.get(&marked.parts[at].text.parse().ok()?))
            {
                let (offset, len) = (plain.offset_in(&text), plain.text.len());
                let digest = xxh3_64(plain.text.as_bytes());
                records.push(Record { fields: fields.clone(), offset, path, len, digest });
            }
            let others = marked.parts.iter().enumerate().filter(|(at, _)| Some(*at) != mark);
            for ((index, part), (_, twin)) in plain.parts.iter().enumerate().zip(others) {
                let index = index.to_le_bytes();
                let step = if plain.is_object() { part.name.as_bytes() } else { &index };
                pending.push((part, twin, xxh3_64_with_seed(step, path)));
            }
        }
        drop(trees);
        records.sort_by_key(|it| it.path);
        Shape { text, records }
    }

    /// The origins of its records.
    pub(crate) fn origins(&self) -> impl Iterator<Item = usize> {
        self.records.iter().filter_map(|it| it.fields.origin())
    }

    /// Makes its records stand for those of `original`, whose JSON it was read from.
    pub(crate) fn take_origins(&self, original: &Shape) {
        let pairs = self.records.iter().zip(original.origins());
        pairs.for_each(|(record, origin)| record.fields.set_origin(origin));
    }

    /// One of its records that `other`, the same JSON as another type has it, lacks in that place.
    pub(crate) fn beyond(&self, other: Option<&Shape>) -> Option<&Record> {
        let place = |it: &Record| (it.path, it.fields.len());
        let theirs = BTreeSet::from_iter(other.iter().flat_map(|it| &it.records).map(place));
        self.records.iter().find(|it| !theirs.contains(&place(it)))
    }
}

fn fields_in(value: &impl Stored) -> Option<BTreeMap<usize, Arc<Fields>>> {
    let mut found = None::<BTreeMap<_, _>>;
    value.each_rest(&mut |it| drop(found.get_or_insert_default().insert(it.id(), it.clone())));
    found
}

fn write(value: &impl Stored) -> String {
    serde_json::to_string(value).unwrap_or_default()
}
