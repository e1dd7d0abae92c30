//! Finds the fields of a stored value that this build does not know.

use super::{Reader, refusal};
use crate::Result;
use crate::api::tree::Node;
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;

/// A value that changes or breaks whichever field reads it.
const PROBE: &str = r#"[{"\u0000":[]},-1.5]"#;

const ROUNDS: usize = 8;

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

/// A set comes back in another order, so elements are paired by their contents.
fn attach_elements<'a>(old: &Node<'a>, known: &mut Node<'a>) -> Result {
    let (mut olds, mut knowns) = ((0..old.parts.len()).collect(), (0..known.parts.len()).collect());
    let mut pairs = Vec::new();
    // Several builds may have written the elements, and each round pairs those of one more.
    for _ in 0..ROUNDS {
        pairs.extend(pair_alike(
            Unpaired { node: old, places: &mut olds },
            Unpaired { node: known, places: &mut knowns },
        ));
    }
    pairs.extend(knowns.into_iter().map_while(|index| Some((olds.pop_first()?, index))));
    known.is_shuffled = pairs.iter().any(|(source, index)| source != index);
    for (source, index) in pairs {
        attach(&old.parts[source], &mut known.parts[index])?;
    }
    // A set has merged elements that differ only in what this build can't see.
    match olds.is_empty()
        || paths_in(old, 0..old.parts.len()).is_subset(&paths_in(known, 0..known.parts.len()))
    {
        true => Ok(()),
        false => Err(refusal("elements of a set")),
    }
}

/// An array, and the places of its elements that have no partner yet.
struct Unpaired<'n> {
    node: &'n Node<'n>,
    places: &'n mut BTreeSet<usize>,
}

/// Takes out the pairs that agree in the fields that both sides have, in the same place if it can.
fn pair_alike(
    Unpaired { node: old, places: olds }: Unpaired,
    Unpaired { node: known, places: knowns }: Unpaired,
) -> Vec<(usize, usize)> {
    let in_old = paths_in(old, olds.iter().copied());
    let in_known = paths_in(known, knowns.iter().copied());
    let is_shared = |path| in_old.contains(&path) && in_known.contains(&path);
    let digests = |array: &Node, places: &BTreeSet<usize>| -> BTreeMap<usize, u64> {
        places.iter().map(|&place| (place, array.parts[place].digest_of(0, &is_shared))).collect()
    };
    let (was, is) = (digests(old, olds), digests(known, knowns));
    let has_stayed = |place: &usize| was.get(place) == is.get(place);
    let mut moved = BTreeMap::<u64, VecDeque<usize>>::new();
    for (&place, &digest) in was.iter().filter(|(place, _)| !has_stayed(place)) {
        moved.entry(digest).or_default().push_back(place);
    }
    let pair = |(&place, digest)| {
        let source = if has_stayed(&place) { place } else { moved.get_mut(digest)?.pop_front()? };
        olds.remove(&source);
        knowns.remove(&place);
        Some((source, place))
    };
    is.iter().filter_map(pair).collect()
}

fn paths_in(array: &Node, places: impl Iterator<Item = usize>) -> BTreeSet<u64> {
    let mut found = BTreeSet::new();
    places.for_each(|place| paths(&array.parts[place], 0, &mut found));
    found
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
