//! Whose bytes a version has, once the versions that brought them are retired. See [`crate::payers`].

use super::records::{Held, SHARES};
use crate::payers::{Payer, Shares};
use alloc::{string::String, vec::Vec};
use selvedge_role::{Context, Result};

/// The most payers of one version, and the most versions with several that a walk is told of.
/// A version's publisher pays for the rest.
const PAYERS: usize = 64;
const VERSIONS: usize = 64;

/// Leaves `most` bytes. Whoever has `made` a change is taken to have replaced its own data first.
fn trim(shares: &mut Shares, most: u64, made: Payer) {
    let mut excess = shares.iter().map(|it| it.1).sum::<u64>().saturating_sub(most);
    shares.sort_by_key(|&(payer, bytes)| (payer != made, u64::MAX - bytes));
    for (_, bytes) in shares {
        let cut = excess.min(*bytes);
        (*bytes, excess) = (*bytes - cut, excess - cut);
    }
}

fn add(shares: &mut Shares, (payer, bytes): (Payer, u64)) {
    match shares.iter_mut().find(|it| it.0 == payer) {
        Some(share) => share.1 += bytes,
        None => shares.push((payer, bytes)),
    }
}

/// Takes out the shares of what a version is now counted to add.
pub(super) fn take(cx: &mut Context, name: &str, Held { version, .. }: &Held) -> Result<Shares> {
    let key = (name.into(), version.number);
    let mut shares = SHARES.get(cx, &key)?.unwrap_or_default();
    SHARES.remove(cx, &key);
    let known: u64 = shares.iter().map(|it| it.1).sum();
    add(&mut shares, (version.payer(), version.added.saturating_sub(known)));
    trim(&mut shares, version.added, version.payer());
    Ok(shares)
}

/// Passes so many `bytes` of a retired version's on to the `next`. Whoever publishes a whole tree
/// has brought all of it.
pub(super) fn pass_on(
    cx: &mut Context,
    name: &str,
    mut old: Shares,
    bytes: u64,
    next: &Held,
) -> Result {
    let (mut shares, publisher) = (take(cx, name, next)?, next.version.payer());
    trim(&mut old, if next.digest.is_some() { bytes } else { 0 }, publisher);
    old.into_iter().for_each(|it| add(&mut shares, it));
    shares.retain(|it| it.1 > 0);
    shares.sort_by_key(|it| u64::MAX - it.1);
    shares.truncate(PAYERS);
    if shares.iter().any(|it| it.0 != publisher) {
        SHARES.insert(cx, &(name.into(), next.version.number), &shares);
    }
    Ok(())
}

pub(super) fn all(cx: &Context, name: &String) -> Result<Vec<(u64, Shares)>> {
    SHARES
        .under(cx, name)
        .take(VERSIONS)
        .map(|it| it.map(|((_, number), it)| (number, it)))
        .collect()
}
