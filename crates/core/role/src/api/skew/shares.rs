//! Finds out whether an edit has made one element of a list look like another.
//!
//! It would get the other's unknown fields. That shows in a trial that alters the other and spares
//! the edited one, since an element then comes out that the list no longer had.

use crate::api::tree::Node;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

/// The most bytes of one value that the runs which try a list's elements apart may write, if those
/// that it has kept are in their old order.
const BYTES: usize = 64 << 10;

/// The stored elements that each run spares, by their digests. The list's value has `size` bytes.
pub(super) fn spared(old: &Node, new: &Node, size: usize) -> Vec<BTreeSet<u64>> {
    let [was, is] = [old, new].map(digests);
    if is.is_empty() || is.starts_with(&was) {
        return Vec::new();
    }
    let distinct: BTreeSet<_> = was.iter().copied().collect();
    let ranks: BTreeMap<u64, usize> = distinct.into_iter().zip(0..).collect();
    let bits = ranks.len().next_power_of_two().ilog2() as usize;
    let (mut kept, mut rest) = (is.iter().filter(|it| ranks.contains_key(it)), was.iter());
    let is_in_order = old.is_shuffled || kept.all(|kept| rest.any(|it| it == kept));
    if is_in_order && 2 * bits * size > BYTES {
        return Vec::from_iter(lost(old, new));
    }
    // Of any two, each is once spared while the other is altered.
    let stored: Vec<_> = old.members().into_iter().map(Node::stored_digest).collect();
    let share = |run: usize| {
        let is_spared = |(known, _): &(&u64, &u64)| (ranks[known] >> (run / 2)) & 1 == run % 2;
        was.iter().zip(&stored).filter(is_spared).map(|it| *it.1).collect()
    };
    (0..2 * bits).map(share).collect()
}

/// The stored elements that the list seems to have lost, if any, by their digests.
pub(super) fn lost(old: &Node, new: &Node) -> Option<BTreeSet<u64>> {
    let lost = surplus(old, new);
    let elements = old.members().into_iter().filter(|it| lost.contains_key(&it.digest()));
    (!lost.is_empty()).then(|| elements.map(Node::stored_digest).collect())
}

/// How many more elements `list` has than `other`, by their contents.
pub(super) fn surplus(list: &Node, other: &Node) -> BTreeMap<u64, usize> {
    let mut counts = BTreeMap::<u64, usize>::new();
    digests(list).into_iter().for_each(|it| *counts.entry(it).or_default() += 1);
    for element in digests(other) {
        counts.entry(element).and_modify(|count| *count = count.saturating_sub(1));
    }
    counts.retain(|_, count| *count > 0);
    counts
}

pub(super) fn digests(list: &Node) -> Vec<u64> {
    list.members().into_iter().map(Node::digest).collect()
}
