//! Finds the records in a list that differ only in fields that this build does not know.
//!
//! Such twins get those fields back in their old order. The list reads the same in any other, so
//! only a trial that alters them apart can show that each is where its fields are.

use crate::api::fingerprint::mix;
use crate::api::tree::Node;
use alloc::{collections::BTreeMap, vec::Vec};

/// One of them, as the turn has written it.
#[derive(Clone, Copy)]
pub(super) struct Twin {
    /// Its path, by [`records`].
    pub path: u64,
    /// The digest that it has where it is stored, with the unknown fields.
    pub stored: u64,
}

/// The objects at any depth of the list at `path`, by paths in which the elements' places count.
pub(super) fn records<'n, 'a>(list: &'n Node<'a>, path: u64) -> Vec<(u64, &'n Node<'a>)> {
    let (mut found, mut left) = (Vec::new(), alloc::vec![(path, list)]);
    while let Some((path, node)) = left.pop() {
        left.extend((0..).zip(&node.parts).map(|(place, part)| {
            (if node.is_array() { mix(path, place) } else { part.path(path) }, part)
        }));
        found.extend(node.is_object().then_some((path, node)));
    }
    found
}

/// The same objects, by their digests.
pub(super) fn by_digest<'n, 'a>(list: &'n Node<'a>) -> BTreeMap<u64, Vec<&'n Node<'a>>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    records(list, 0)
        .into_iter()
        .for_each(|(_, it)| groups.entry(it.digest()).or_default().push(it));
    groups
}

/// The twins in `new`, which has got the unknown fields of `old`.
pub(super) fn find<'n, 'a>(old: &Node, new: &'n Node<'a>, path: u64) -> Vec<(Twin, &'n Node<'a>)> {
    let mut groups = BTreeMap::<u64, Vec<_>>::new();
    for (path, record) in records(new, path) {
        groups.entry(record.digest()).or_default().push((path, record));
    }
    groups.retain(|_, alike| alike.windows(2).any(|pair| pair[0].1.added != pair[1].1.added));
    let (before, mut twins) = (by_digest(old), Vec::new());
    for (digest, alike) in groups {
        // No trial alters a record that the method has made, and it has no unknown fields.
        let has_grown = before.get(&digest).is_none_or(|before| before.len() < alike.len());
        for (path, record) in alike.into_iter().filter(|(_, it)| !has_grown || it.is_edited()) {
            twins.push((Twin { path, stored: record.stored_digest() }, record));
        }
    }
    twins
}

/// Whether a trial that altered `field` has put the altered record where the turn put `twin`.
/// Gives `None` if it has put something else there.
pub(super) fn has_stayed(twin: &Node, tried: &Node, field: &str) -> Option<bool> {
    let others = tried.by_name();
    let is_same =
        |it: &Node| others.get(it.name).is_some_and(|other| other.digest() == it.digest());
    let is_alike = twin.parts.iter().all(|it| it.name == field || is_same(it));
    is_alike.then(|| twin.digest() != tried.digest())
}
