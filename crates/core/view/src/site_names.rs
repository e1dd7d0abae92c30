//! Which names mean the same site.
//!
//! A stored admission applies by its exact spelling, as it always has. So a name is given the
//! fabric's spelling once, when the founding or the admission is composed.

use selvedge_types::SmolStr;

/// The place of the first of `sites` that differs from `name` only in case and white space.
pub(crate) fn position(sites: &[SmolStr], name: &str) -> Option<usize> {
    sites.iter().position(|own| folded(own).eq(folded(name)))
}

/// How a fabric that has `sites` spells `name`.
pub(crate) fn spelling(sites: &[SmolStr], name: &SmolStr) -> SmolStr {
    position(sites, name).map_or(name, |index| &sites[index]).clone()
}

fn folded(name: &str) -> impl Iterator<Item = char> {
    // Going through the capitals also unites such spellings as ß and ss.
    let letters = name.chars().filter(|letter| !letter.is_whitespace());
    letters.flat_map(char::to_uppercase).flat_map(char::to_lowercase)
}
