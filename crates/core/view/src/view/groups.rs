//! The groups of two-level trees.

use alloc::{vec, vec::Vec};
use core::cmp::Reverse;
use selvedge_types::PeerId;

/// How many members of other sites a group of homes is given.
const ANCHORS: usize = 3;
/// The weakness of a home whose uplink is not thin.
const AMPLE_HOME: u8 = 1;

/// The members of `sites` in groups of about `size`, each with its least weak first.
///
/// Small sites of weak peers are *homes*. They make groups twice as large, whose delegates are lent
/// by the largest other sites. So a home answers one delegate and asks one, in a fabric of any size.
/// A site fails as one, so it never lends a group all three, and lends two only to spare thin lines.
pub(super) fn of(
    sites: &[Vec<PeerId>],
    size: usize,
    weakness: impl Fn(PeerId) -> u8,
) -> Vec<Vec<PeerId>> {
    let (mut pools, mut others) = (vec![Vec::new(); size / 2], Vec::new());
    for (id, site) in sites.iter().enumerate() {
        // A home's group does not depend on which others have been measured yet.
        match site.len() < size && site.iter().all(|&peer| weakness(peer) > 0) {
            true => pools[id % (size / 2)].extend(site),
            false => others.push(site.clone()),
        }
    }
    pools.retain(|pool| !pool.is_empty());
    others.iter_mut().for_each(|site| site.sort_by_key(|&peer| Reverse(weakness(peer))));
    let mut lenders = Vec::from_iter(0..others.len());
    lenders.sort_by_key(|&site| Reverse(others[site].len()));
    let mut lent = vec![Vec::new(); pools.len()];
    for turn in 0..ANCHORS {
        for (nth, (pool, lent)) in pools.iter_mut().zip(&mut lent).enumerate() {
            lenders.retain(|&site| others[site].last().is_some_and(|&peer| weakness(peer) == 0));
            let most = if pool.iter().any(|&peer| weakness(peer) == AMPLE_HOME) { 1 } else { 2 };
            if let Some(nth) = (nth + turn).checked_rem(lenders.len().min(ANCHORS))
                && lent.iter().filter(|&&site| site == lenders[nth]).count() < most
            {
                lent.push(lenders[nth]);
                pool.extend(others[lenders[nth]].pop());
            }
        }
    }
    let mut groups = group(&others, size);
    groups.append(&mut pools);
    groups.iter_mut().for_each(|group| group.sort_by_key(|&peer| weakness(peer)));
    groups
}

/// Makes each site a group, but splits those over twice `size` and pools those under a quarter
/// of it. A group that mixes sites costs its tree one more wide-area round trip.
fn group(sites: &[Vec<PeerId>], size: usize) -> Vec<Vec<PeerId>> {
    let mut groups = Vec::new();
    let mut pool = Vec::new();
    for site in sites {
        if site.len() > 2 * size {
            let parts = site.len().div_ceil(size);
            let part =
                |n: usize| site[n * site.len() / parts..(n + 1) * site.len() / parts].to_vec();
            groups.extend((0..parts).map(part));
        } else if site.len() * 4 >= size {
            groups.push(site.clone());
        } else {
            pool.extend(site);
            if pool.len() >= size {
                groups.push(core::mem::take(&mut pool));
            }
        }
    }
    groups.extend((!pool.is_empty()).then_some(pool));
    groups
}
