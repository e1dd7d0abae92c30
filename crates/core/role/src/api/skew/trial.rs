//! Alters one field of a stored record a little, for a trial of a turn.
//!
//! The field's type is not known. A guess that does not fit it only wastes the trial.

use super::twins::{self, Twin};
use crate::Value;
use crate::api::fingerprint::mix;
use crate::api::tree::{Node, hash};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, rc::Rc, string::String, string::ToString, vec::Vec};

/// What is added to a number. The first fits any type, and may be just what the method adds too.
const STEPS: [u8; 2] = [1, 37];

/// The most fields of one record that are tried.
const FIELDS: usize = 16;

/// The most variants of one enum that are tried, and the longest text that is taken for one.
const VARIANTS: usize = 6;
const NAME_BYTES: usize = 128;

/// One way to alter a field.
#[derive(Clone)]
pub(super) struct Trial {
    /// It is the same for all the records of one type, which are tried together.
    pub id: u64,
    pub field: String,
    /// It is the same for all the trials of one field of one type.
    pub target: u64,
    step: u8,
    /// What the field gets if it is empty.
    filling: String,
    /// The digests of a list's stored elements that it leaves as they are.
    spared: Option<Rc<BTreeSet<u64>>>,
    /// What the field gets, once it is known to be an enum.
    pub variant: Option<String>,
    /// What it gets if it has that already.
    leaf: String,
}

/// The variants, in quotes, that serde lists in `error`, if it is about one that it does not know.
pub(super) fn variants_in(error: &str) -> Option<Vec<String>> {
    let (_, names) = error.split_once("unknown variant `")?.1.split_once("`, expected ")?;
    Some(names.split('`').skip(1).step_by(2).map(|it| Value::from(it).to_string()).collect())
}

impl Trial {
    /// The trials of a record that the turn has changed from `old` to `new`.
    pub(super) fn all_of(old: &Node, new: &Node) -> Vec<Trial> {
        let (shape, written) = (old.shape(), new.by_name());
        let mut fields: Vec<_> = old.parts.iter().filter(|_| old.is_object()).collect();
        fields.sort_by_key(|field| pick(field).is_none());
        fields.truncate(FIELDS);
        // A number may be an index or a link, and so steer a loop.
        fields.sort_by_key(|field| !field.text.starts_with('"'));
        let trial = |step: u8, field: &Node| {
            let example = written.get(field.name).filter(|_| pick(field).is_none());
            let filling = example.and_then(|it| other_than(it, step));
            let target = mix(shape, hash(field.name));
            Trial {
                id: mix(target, step.into()),
                target,
                field: field.name.into(),
                step,
                filling: filling.unwrap_or_else(|| guess(field.text, step)),
                spared: None,
                variant: None,
                leaf: pick(field)
                    .map(|it| it.text)
                    .filter(|it| it.len() <= NAME_BYTES)
                    .unwrap_or_default()
                    .into(),
            }
        };
        STEPS.iter().flat_map(|&step| fields.iter().map(move |it| trial(step, it))).collect()
    }

    /// The trials of a list with `element`, in its run of that number, which spares some.
    pub(super) fn all_sparing(element: &Node, run: u64, spared: BTreeSet<u64>) -> Vec<Trial> {
        let spared = Some(Rc::new(spared));
        let sparing = |it: Trial| Trial { id: mix(it.id, run), spared: spared.clone(), ..it };
        Trial::all_of(element, element).into_iter().map(sparing).collect()
    }

    /// The trials of a removed record, which alter none that stays.
    pub(super) fn all_of_gone(record: &Node) -> Vec<Trial> {
        Trial::all_sparing(record, u64::MAX - 1, BTreeSet::new())
    }

    /// What takes its place if the field has proved to be an enum. A variant with contents can't be
    /// read from its name alone, so several are tried.
    pub(super) fn among(&self, variants: &[String]) -> Vec<Trial> {
        let others = variants.iter().filter(|it| self.step == STEPS[1] && **it != self.leaf);
        let trial = |it: &String| Trial {
            id: mix(self.id, hash(it)),
            variant: Some(it.clone()),
            ..self.clone()
        };
        others.take(VARIANTS).map(trial).collect()
    }

    fn fill(&self) -> String {
        let filling = &self.filling;
        self.variant.as_ref().map_or_else(|| filling.clone(), |it| filling.replace("\"1\"", it))
    }

    fn replace(&self, leaf: &str) -> Option<String> {
        match self.variant.as_ref().filter(|_| leaf.starts_with('"')) {
            Some(variant) if variant == leaf => Some(self.leaf.clone()).filter(|it| !it.is_empty()),
            Some(variant) => Some(variant.clone()),
            None => nudge(leaf, self.step),
        }
    }

    fn spares(&self, element: &Node) -> bool {
        self.spared.as_ref().is_some_and(|it| it.contains(&element.digest()))
    }
}

/// The objects and lists that names lead to, by their paths.
pub(super) fn places<'n, 'a>(value: &'n Node<'a>) -> BTreeMap<u64, &'n Node<'a>> {
    let (mut found, mut left) = (BTreeMap::new(), alloc::vec![(0, value)]);
    while let Some((path, node)) = left.pop() {
        if node.is_object() {
            left.extend(node.parts.iter().map(|part| (part.path(path), part)));
        }
        found.extend((node.is_object() || node.is_array()).then_some((path, node)));
    }
    found
}

/// Applies each trial to the record at its path in `stored`. Of a list there, it alters all the
/// elements that are not spared, or else the records like the twin.
pub(super) fn alter(stored: &[u8], trials: &[(u64, Option<Twin>, &Trial)]) -> Option<String> {
    let mut value = Node::parse(stored)?;
    let (places, mut texts, mut lists) = (places(&value), BTreeMap::new(), BTreeMap::new());
    for (path, twin, trial) in trials {
        let Some(&place) = places.get(path) else { continue };
        let records = match twin {
            Some(twin) => {
                let list = lists.entry(path).or_insert_with(|| twins::by_digest(place));
                list.remove(&twin.stored).unwrap_or_default()
            }
            None if place.is_array() => {
                place.members().into_iter().filter(|it| !trial.spares(it)).collect()
            }
            None => alloc::vec![place],
        };
        for field in records.iter().flat_map(|it| &it.parts).filter(|it| it.name == trial.field) {
            match pick(field) {
                Some(leaf) => texts.insert(leaf.text.as_ptr(), trial.replace(leaf.text)),
                None => texts.insert(field.text.as_ptr(), Some(trial.fill())),
            };
        }
    }
    value.each_mut(&mut |it| {
        it.replacement = texts.remove(&it.text.as_ptr()).flatten().map(Into::into)
    });
    Some(value.render())
}

/// The part of a field to alter. A string may be a variant, so anything else comes first.
fn pick<'n, 'a>(field: &'n Node<'a>) -> Option<&'n Node<'a>> {
    match field.is_object() || field.is_array() {
        true => field.parts.iter().filter_map(pick).min_by_key(|it| it.text.starts_with('"')),
        false => (field.text != "null").then_some(field),
    }
}

/// A value of the same type as `example`. An object is taken for a map, and gets another key.
fn other_than(example: &Node, step: u8) -> Option<String> {
    let old = match example.parts.first().filter(|_| example.is_object() && step == STEPS[0]) {
        Some(entry) => entry.name,
        None => pick(example)?.text,
    };
    let (text, start) = (example.text, old.as_ptr().addr() - example.text.as_ptr().addr());
    Some([&text[..start], &nudge(old, step)?, &text[start + old.len()..]].concat())
}

fn guess(empty: &str, step: u8) -> String {
    let leaf = if step == STEPS[0] { "1" } else { "\"1\"" };
    match empty.as_bytes().first() {
        Some(b'[') => format!("[{leaf}]"),
        Some(b'{') => format!("{{\"1\":{leaf}}}"),
        _ => leaf.into(),
    }
}

/// A value near `leaf`, and of the same form, so that it passes for a hash or an address too.
fn nudge(leaf: &str, step: u8) -> Option<String> {
    if let Some(text) = leaf.strip_suffix('"') {
        let stem = text.strip_suffix(char::is_alphanumeric).filter(|_| !text.contains('\\'));
        let digit = step % 10 + u8::from(text.ends_with(char::from(b'0' + step % 10)));
        return Some(format!("{}{digit}\"", stem.unwrap_or(text)));
    }
    if let Ok(flag) = leaf.parse::<bool>() {
        return Some((!flag).to_string());
    }
    let Ok(number) = leaf.parse::<i128>() else {
        return Some(Value::from(leaf.parse::<f64>().ok()? * 1.01 + f64::from(step)).to_string());
    };
    let may_be_largest = number >= 127 && number & number.wrapping_add(1) == 0;
    Some(number.saturating_add(i128::from(step) * if may_be_largest { -1 } else { 1 }).to_string())
}
