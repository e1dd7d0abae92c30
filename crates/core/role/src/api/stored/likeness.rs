//! Which JSON texts this build takes for one value, and which part of a value stands for which of another.

use crate::api::tree::Node;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{string::String, vec, vec::Vec};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(super) fn hash(text: &str) -> u64 {
    xxh3_64(text.as_bytes())
}

/// By the hashes of the texts.
#[derive(Default)]
pub(super) struct Likeness {
    /// As they are stored, and as they would be written.
    pairs: BTreeSet<(u64, u64)>,
    /// One hash for all the texts of a value.
    usual: BTreeMap<u64, u64>,
}

impl Likeness {
    pub(super) fn is_empty(&self) -> bool {
        self.pairs.is_empty()
    }

    /// A value is `written` otherwise than it is `stored`, and so are some of its parts.
    pub(super) fn add(&mut self, stored: &str, written: &str) {
        if let Some((old, new)) =
            Node::parse(stored.as_bytes()).zip(Node::parse(written.as_bytes()))
        {
            self.add_parts(&old, &new);
        }
    }

    fn add_parts(&mut self, stored: &Node, written: &Node) {
        if stored.text == written.text {
            return;
        }
        let (old, new) = (hash(stored.text), hash(written.text));
        self.pairs.insert((old, new));
        let usual = *self.usual.get(&old).or(self.usual.get(&new)).unwrap_or(&new);
        self.usual.extend([(old, usual), (new, usual)]);
        for (old, new) in match_parts(stored, written, &unordered).into_iter().zip(&written.parts) {
            old.inspect(|old| self.add_parts(old, new));
        }
    }

    /// Gives each unchanged part of `new` the text that it has in `old`, or else the one that is `moved`.
    pub(super) fn restore(
        &self,
        old: Option<&Node>,
        new: &mut Node,
        moved: &dyn Fn(&str) -> Option<String>,
    ) {
        let stays = match old {
            Some(old) if old.text == new.text => return,
            Some(old) => self.pairs.contains(&(hash(old.text), hash(new.text))).then_some(old.text),
            None => None,
        };
        // A value that has changed in its place may have become equal to another.
        let is_from_there = |source: &String| {
            let both = old.and_then(|old| Some((old, Node::parse(source.as_bytes())?)));
            !both.is_some_and(|(old, source)| self.would_rewrite(old, new, &source))
        };
        let text = stays.map(String::from).or_else(|| moved(new.text).filter(is_from_there));
        new.replacement = text.map(Into::into);
        if new.replacement.is_none() {
            let formers = old.map(|old| match_parts(old, new, &|it| self.digest(it)));
            let mut formers = formers.into_iter().flatten();
            for part in &mut new.parts {
                self.restore(formers.next().flatten(), part, moved);
            }
        }
    }

    /// Whether `source` has another text for a field that is the same in `old` and `new`.
    fn would_rewrite(&self, old: &Node, new: &Node, source: &Node) -> bool {
        if old.text == new.text || self.pairs.contains(&(hash(old.text), hash(new.text))) {
            return old.text != source.text;
        }
        let (old, source) = (old.by_name(), source.by_name());
        new.parts.iter().filter(|_| new.is_object()).any(|new| {
            let both = old.get(new.name).zip(source.get(new.name));
            both.is_some_and(|(old, source)| self.would_rewrite(old, new, source))
        })
    }

    /// It is the same for values that this build takes for one.
    fn digest(&self, node: &Node) -> u64 {
        let own = hash(node.text);
        let add = |sum: u64, part: &Node| match node.is_object() {
            true => sum.wrapping_add(xxh3_64_with_seed(part.name.as_bytes(), self.digest(part))),
            false => xxh3_64_with_seed(&self.digest(part).to_le_bytes(), sum),
        };
        match self.usual.get(&own) {
            Some(usual) => *usual,
            None if node.parts.is_empty() => own,
            None => node.parts.iter().fold(0, add),
        }
    }
}

/// A digest that depends on no order, even of a string's bytes, and on no `null`.
fn unordered(node: &Node) -> u64 {
    let parts = node.parts.iter().filter(|it| it.text != "null");
    match node.text.as_bytes()[0] {
        b'{' | b'[' => parts
            .map(|it| xxh3_64_with_seed(it.name.as_bytes(), unordered(it)))
            .fold(0, u64::wrapping_add),
        b'"' => node.text.bytes().map(|it| xxh3_64(&[it])).fold(0, u64::wrapping_add),
        _ => hash(node.text),
    }
}

/// For each part of `new`, the one of `old` that it stands for. Fields go by name and elements by
/// `digest`. The elements that are left have changed, and go by their order.
fn match_parts<'o, 'a>(
    old: &'o Node<'a>,
    new: &Node,
    digest: &dyn Fn(&Node) -> u64,
) -> Vec<Option<&'o Node<'a>>> {
    if old.is_object() != new.is_object() {
        return vec![None; new.parts.len()];
    }
    if new.is_object() {
        let named = old.by_name();
        return new.parts.iter().map(|it| named.get(it.name).copied()).collect();
    }
    let mut left = BTreeSet::from_iter(old.parts.iter().map(digest).zip(0..));
    let mut take = |digest: u64| {
        let twin = *left.range((digest, 0)..=(digest, usize::MAX)).next()?;
        left.take(&twin).map(|(_, index)| index)
    };
    let twins = Vec::from_iter(new.parts.iter().map(|it| take(digest(it))));
    let mut changed = BTreeSet::from_iter(left.into_iter().map(|(_, index)| index)).into_iter();
    twins.into_iter().map(|it| Some(&old.parts[it.or_else(|| changed.next())?])).collect()
}
