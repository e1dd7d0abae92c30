//! Finds out whether an edit has made one element of a list look like another.
//!
//! It would get the other's unknown fields. That shows in a trial that alters the other and spares
//! the edited one, since an element then comes out that the list no longer had.

use crate::api::tree::Node;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

/// The most bytes of one value that the runs which try all of a list's elements apart may write.
const BYTES: usize = 64 << 10;

/// The stored elements that each run spares, by their digests. The list's value has `size` bytes.
pub(super) fn spared(old: &Node, new: &Node, size: usize) -> Vec<BTreeSet<u64>> {
    let [was, is] = [old, new].map(|it| it.parts.iter().map(Node::digest).collect::<Vec<_>>());
    if is.is_empty() || is.starts_with(&was) {
        return Vec::new();
    }
    let distinct: BTreeSet<_> = was.iter().copied().collect();
    let ranks: BTreeMap<u64, usize> = distinct.into_iter().zip(0..).collect();
    let bits = ranks.len().next_power_of_two().ilog2() as usize;
    let stored: Vec<_> = old.parts.iter().map(Node::stored_digest).collect();
    let those = |is_spared: &dyn Fn(&u64) -> bool| -> BTreeSet<u64> {
        was.iter().zip(&stored).filter(|(known, _)| is_spared(known)).map(|it| *it.1).collect()
    };
    if 2 * bits * size <= BYTES {
        // Of any two, each is once spared while the other is altered.
        return (0..2 * bits)
            .map(|run| those(&|it| (ranks[it] >> (run / 2)) & 1 == run % 2))
            .collect();
    }
    let lost = surplus(old, new);
    Vec::from_iter((!lost.is_empty()).then(|| those(&|it| lost.contains_key(it))))
}

/// How many more elements `list` has than `other`, by their contents.
pub(super) fn surplus(list: &Node, other: &Node) -> BTreeMap<u64, usize> {
    let mut counts = BTreeMap::<u64, usize>::new();
    list.parts.iter().for_each(|it| *counts.entry(it.digest()).or_default() += 1);
    for element in &other.parts {
        counts.entry(element.digest()).and_modify(|count| *count = count.saturating_sub(1));
    }
    counts.retain(|_, count| *count > 0);
    counts
}
