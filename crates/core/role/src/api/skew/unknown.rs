//! Finds the fields of a stored value that this build does not know.

use super::{Reader, refusal};
use crate::Result;
use crate::api::tree::Node;
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;

/// A value that changes or breaks whichever field reads it.
const PROBE: &str = r#"[{"\u0000":[]},-1.5]"#;

/// Adds to `known`, which is `old` read and written again, whatever vanished on the way.
pub(super) fn attach<'a>(old: &Node<'a>, known: &mut Node<'a>) -> Result {
    if old.text == known.text {
        return Ok(());
    }
    if old.is_object() && known.is_object() {
        let mut rest = old.by_name();
        for part in &mut known.parts {
            rest.remove(part.name).map_or(Ok(()), |old| attach(old, part))?;
        }
        known.added = rest.into_values().map(|old| (old.name, old.text)).collect();
    } else if old.is_array() && known.is_array() {
        attach_elements(old, known)?;
    } else {
        // Such as a variant that this build reads as `#[serde(other)]`.
        known.replacement = Some(old.text.into());
    }
    Ok(())
}

/// A set comes back in another order, so elements are paired by the fields that both sides have.
fn attach_elements<'a>(old: &Node<'a>, known: &mut Node<'a>) -> Result {
    let (mut in_old, mut in_known) = (BTreeSet::new(), BTreeSet::new());
    old.parts.iter().for_each(|element| paths(element, 0, &mut in_old));
    known.parts.iter().for_each(|element| paths(element, 0, &mut in_known));
    let is_shared = |path| in_old.contains(&path) && in_known.contains(&path);
    let digests = |array: &Node| -> Vec<u64> {
        array.parts.iter().map(|element| element.digest_of(0, &is_shared)).collect()
    };
    let (olds, knowns) = (digests(old), digests(known));
    let has_stayed = |index: usize| olds.get(index) == knowns.get(index);
    let mut moved = BTreeMap::<u64, VecDeque<usize>>::new();
    for index in (0..olds.len()).filter(|&index| !has_stayed(index)) {
        moved.entry(olds[index]).or_default().push_back(index);
    }
    let source = |index| match has_stayed(index) {
        true => Some(index),
        false => moved.get_mut(&knowns[index])?.pop_front(),
    };
    let sources: Vec<_> = (0..knowns.len()).map(source).collect();
    let mut rest: BTreeSet<usize> = moved.into_values().flatten().collect();
    for (element, source) in known.parts.iter_mut().zip(sources) {
        if let Some(source) = source.or_else(|| rest.pop_first()) {
            attach(&old.parts[source], element)?;
        }
    }
    // A set has merged elements that differ only in what this build can't see.
    match rest.is_empty() || in_old.is_subset(&in_known) {
        true => Ok(()),
        false => Err(refusal("elements of a set")),
    }
}

fn paths(node: &Node, path: u64, found: &mut BTreeSet<u64>) {
    for part in &node.parts {
        found.insert(part.path(path));
        paths(part, part.path(path), found);
    }
}

/// Takes back the added fields that this build reads after all, and only does not write: one under
/// an alias, or one that `skip_serializing_if` leaves out.
pub(super) fn keep_only_ignored(value: &mut Node, read: &Reader) {
    let mut fields = BTreeSet::new();
    value.each(&mut |node| {
        let shape = node.shape();
        fields.extend(node.added.iter().map(|(name, _)| (shape, *name)));
    });
    if fields.is_empty() {
        return;
    }
    let plain = read(&value.render_with(&|_, _, _| None));
    if read(&value.render_with(&|_, _, _| Some(PROBE))) == plain {
        return;
    }
    fields.retain(|&field| {
        read(&value.render_with(&|shape, name, _| ((shape, name) == field).then_some(PROBE)))
            == plain
    });
    value.each_mut(&mut |node| {
        let shape = node.shape();
        node.added.retain(|(name, _)| fields.contains(&(shape, *name)));
    });
}

/// The name of an unknown field in or below `node`.
pub(super) fn first_name<'a>(node: &Node<'a>) -> Option<&'a str> {
    let own = node.added.first().map(|(name, _)| *name);
    own.or_else(|| node.parts.iter().find_map(first_name))
}
