//! What one JSON text has and another lacks, whatever the order of fields.

use crate::api::json::Spelling;
use crate::api::tree::Node;
use alloc::{collections::BTreeMap, format, string::String, vec::Vec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What may be in another order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Shuffled {
    Fields,
    /// Also the elements of arrays.
    Elements,
    /// Also the characters of strings.
    Characters,
}

/// Says what of `read` is not in `written`. That may have more fields, and lack those that are `null`.
pub(super) fn find_loss(
    read: &str,
    written: &str,
    spelling: Spelling,
    shuffled: Shuffled,
) -> Option<String> {
    let mut parts = Parts { spelling, shuffled, numbers: BTreeMap::new(), counts: Vec::new() };
    for (json, weight) in [(read, 1), (written, -1)] {
        Node::parse(json.as_bytes()).inspect(|root| parts.add(root, None, weight));
    }
    let lost = || parts.numbers.iter().filter(|(_, number)| parts.counts[**number] > 0);
    let fields = lost().filter(|((_, part), _)| matches!(part, Part::Field(_)));
    let ((above, part), _) = fields.max_by_key(|it| it.1).or_else(|| lost().next())?;
    let path = parts.spell(*above);
    Some(match part {
        Part::Field(name) => format!("unknown field {path}.{name}"),
        Part::Value(text) => format!("its type would not write {text:.80} again, at {path}."),
        Part::Element(index) => {
            format!("its type would not write element {index} again, at {path}.")
        }
    })
}

/// For each field that is `null` more often in `read` than in `written`: its name, and `read` with
/// a value there that few types take.
pub(super) fn dropped_nulls(read: &str, written: &str) -> impl Iterator<Item = (String, String)> {
    let nulls = |json: &str| {
        let mut found = Nulls::new();
        let root = read.contains("null").then(|| Node::parse(json.as_bytes())).flatten();
        root.inspect(|root| find_nulls(root, 0, json, &mut found));
        found
    };
    let kept = nulls(written);
    nulls(read).into_iter().filter_map(move |(path, (name, offsets))| {
        (kept.get(&path).map_or(0, |(_, it)| it.len()) < offsets.len()).then_some(())?;
        let (mut odd, mut done) = (String::new(), 0);
        for offset in offsets {
            odd.extend([&read[done..offset], r#"[{"":[]}]"#]);
            done = offset + "null".len();
        }
        Some((name, odd + &read[done..]))
    })
}

/// A field's name and where it is `null`, by the hash of the names that lead to it.
type Nulls = BTreeMap<u64, (String, Vec<usize>)>;

fn find_nulls(node: &Node, path: u64, whole: &str, found: &mut Nulls) {
    for part in &node.parts {
        let path = xxh3_64_with_seed(part.name.as_bytes(), path);
        if node.is_object() && part.text == "null" {
            let first = || (part.name.trim_matches('"').into(), Vec::new());
            found.entry(path).or_insert_with(first).1.push(part.offset_in(whole));
        }
        find_nulls(part, path, whole, found);
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Field(String),
    Element(usize),
    /// A leaf in its usual spelling, or the sign that opens an array or an object.
    Value(String),
}

/// Each part has a number, so that a long name is not copied for each one below it.
struct Parts {
    spelling: Spelling,
    shuffled: Shuffled,
    /// By the number of the field that they lie in.
    numbers: BTreeMap<(Option<usize>, Part), usize>,
    counts: Vec<isize>,
}

impl Parts {
    fn add(&mut self, node: &Node, field: Option<usize>, weight: isize) {
        if self.spelling == Spelling::Exact {
            self.count(field, Part::Value(usual(node, self.shuffled)), weight);
        }
        for (index, part) in node.parts.iter().enumerate() {
            if !node.is_object() {
                let own = (self.shuffled == Shuffled::Fields)
                    .then(|| self.count(field, Part::Element(index), weight));
                self.add(part, own.or(field), weight);
            } else if part.text != "null" {
                let name = serde_json::from_str(part.name).unwrap_or_else(|_| part.name.into());
                let own = self.count(field, Part::Field(name), weight);
                self.add(part, Some(own), weight);
            }
        }
    }

    fn count(&mut self, field: Option<usize>, part: Part, weight: isize) -> usize {
        let number = *self.numbers.entry((field, part)).or_insert(self.counts.len());
        self.counts.resize(self.numbers.len(), 0);
        self.counts[number] += weight;
        number
    }

    fn spell(&self, field: Option<usize>) -> String {
        match self.numbers.iter().find(|(_, number)| Some(**number) == field) {
            Some(((above, Part::Field(name)), _)) => format!("{}.{name}", self.spell(*above)),
            Some(((above, _), _)) => self.spell(*above),
            None => String::new(),
        }
    }
}

/// One text for all ways in which JSON can write the same value.
fn usual(node: &Node, shuffled: Shuffled) -> String {
    let usual = match node.text.as_bytes()[0] {
        b'{' | b'[' if !node.parts.is_empty() || node.text[1..].trim_start().len() == 1 => {
            Some(node.text[..1].into())
        }
        b'"' => serde_json::from_str::<String>(node.text).ok().map(|mut text| {
            if shuffled == Shuffled::Characters {
                let mut characters = Vec::from_iter(text.chars());
                characters.sort_unstable();
                text = String::from_iter(characters);
            }
            format!("{text:?}")
        }),
        b'-' | b'0'..=b'9' => decimal(node.text),
        _ => None,
    };
    usual.unwrap_or_else(|| node.text.into())
}

/// A number with no point and no needless zero. No digit is rounded.
fn decimal(number: &str) -> Option<String> {
    let (digits, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (sign, digits) = digits.split_at(usize::from(digits.starts_with('-')));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let all = format!("{whole}{fraction}");
    let short = all.trim_end_matches('0');
    let shift = (all.len() - short.len()) as i64 - fraction.len() as i64;
    Some(match (short.trim_start_matches('0'), exponent.parse::<i64>().ok()?.checked_add(shift)?) {
        ("", _) => "0".into(),
        (digits, 0) => format!("{sign}{digits}"),
        (digits, exponent) => format!("{sign}{digits}e{exponent}"),
    })
}
