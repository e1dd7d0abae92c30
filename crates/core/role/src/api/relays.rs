//! Keeps a client from setting a later build's field through raw JSON that a method passes on.

use super::json::Party;
use super::role::Method;
use super::tree::Node;
use crate::{Error, Result};
use alloc::{collections::BTreeMap, format, string::String};

/// Refuses `args` if they have a field that `method` would keep unread, and that the client has named.
pub(crate) fn check(method: &Method, args: &[u8], from_client: &[u8]) -> Result {
    let whole = (method.spell_argument)(args, Party::Program)?;
    let known = (method.spell_argument)(args, Party::Outsider)?;
    if whole.len() == known.len() {
        return Ok(());
    }
    let [whole, known, named] = [&whole[..], &known, from_client].map(count_names);
    match named.keys().find(|name| whole.get(*name) > known.get(*name)) {
        Some(name) => Err(Error::BadArgument(format!(
            "the call would pass on the unknown field \"{name:.80}\" to {:?}",
            method.name
        ))),
        None => Ok(()),
    }
}

/// The parameters' own names don't count, since no value passes them on.
fn count_names(json: &[u8]) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    let mut count = |node: &Node| {
        if let Ok(name) = serde_json::from_str(node.name) {
            *counts.entry(name).or_default() += 1;
        }
    };
    Node::parse(json).inspect(|root| {
        root.parts.iter().for_each(|it| it.parts.iter().for_each(|it| it.each(&mut count)))
    });
    counts
}
