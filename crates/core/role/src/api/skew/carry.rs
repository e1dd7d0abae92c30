//! Carries unknown fields from a value as it was to the same records in the value as it is now.

use super::unknown::first_name;
use super::{Moves, refusal};
use crate::Result;
use crate::api::tree::Node;
use alloc::{collections::BTreeMap, vec::Vec};

/// `known` has the unknown fields attached. A record in an object is recognised by its name.
pub(super) fn carry<'a>(known: &Node<'a>, new: &mut Node<'a>, moves: &mut Moves) -> Result {
    if !known.is_edited() {
        return Ok(());
    }
    if known.replacement.is_some() {
        new.replacement = known.replacement.clone().filter(|_| known.text == new.text);
    } else if known.is_object() && new.is_object() {
        let mut gone = known.by_name();
        for part in &mut new.parts {
            gone.remove(part.name).map_or(Ok(()), |known| carry(known, part, moves))?;
        }
        gone.into_values().for_each(|known| moves.note_removal(known));
        let written = new.by_name();
        let added = known.added.iter().filter(|(name, _)| !written.contains_key(name));
        new.added = added.copied().collect();
        moves.note_change(known, new);
    } else if known.is_array() && new.is_array() {
        carry_elements(known, new, moves)?;
    } else {
        moves.note_removal(known);
    }
    Ok(())
}

/// Elements have no names, so only those that this build left as they were can be recognised.
fn carry_elements<'a>(known: &Node<'a>, new: &mut Node<'a>, moves: &mut Moves) -> Result {
    // The elements that look alike to this build, and how many of them are still there.
    let mut groups = BTreeMap::<u64, (Vec<&Node>, usize)>::new();
    for element in &known.parts {
        groups.entry(element.digest()).or_default().0.push(element);
    }
    let mut has_stranger = false;
    for element in &mut new.parts {
        match groups.get_mut(&element.digest()).filter(|(alike, kept)| *kept < alike.len()) {
            Some((alike, kept)) => {
                carry(alike[*kept], element, moves)?;
                *kept += 1;
            }
            None => has_stranger |= element.is_object() || element.is_array(),
        }
    }
    for (alike, kept) in groups.into_values().filter(|(alike, kept)| *kept < alike.len()) {
        // A stranger may be one of them, changed. If they differ, nothing says which were kept.
        let differ = || alike.windows(2).any(|pair| pair[0].render() != pair[1].render());
        if let Some(name) = alike.iter().copied().find_map(first_name)
            && (has_stranger || kept > 0 && differ())
        {
            return Err(refusal(name));
        }
        alike[kept..].iter().for_each(|gone| moves.note_lost_element(gone));
    }
    Ok(())
}
