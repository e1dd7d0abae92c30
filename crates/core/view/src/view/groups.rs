//! The groups of two-level trees.

use alloc::{collections::BTreeMap, vec, vec::Vec};
use core::cmp::Reverse;
use selvedge_types::PeerId;

/// A site's members, and its region if that is named.
type Site<'a> = (Vec<PeerId>, Option<&'a str>);

/// How many members of other sites a group of homes is given.
const ANCHORS: usize = 3;
/// The weakness of a home whose uplink is not thin.
const AMPLE_HOME: u8 = 1;

/// The members of `sites` in groups of about `size`, each with its least weak first.
///
/// Small sites of weak peers are *homes*. They make groups twice as large, whose delegates are lent
/// by the largest other sites. So a home answers one delegate and asks one, in a fabric of any size.
/// A site fails as one, so it never lends a group all three, and lends two only to spare thin lines.
///
/// Sites of different named regions share no group, and lenders are of different ones where they can
/// be. If a blackout took every group's first delegates, askers would take it for a slow network.
pub(super) fn of<'a>(
    sites: &[Vec<PeerId>],
    region: impl Fn(usize) -> Option<&'a str>,
    size: usize,
    weakness: impl Fn(PeerId) -> u8,
) -> Vec<Vec<PeerId>> {
    let (mut pools, mut others) = (BTreeMap::<_, Vec<PeerId>>::new(), Vec::<Site>::new());
    let mut peers_in = BTreeMap::<_, usize>::new();
    sites
        .iter()
        .enumerate()
        .for_each(|(id, it)| *peers_in.entry(region(id)).or_default() += it.len());
    let all = peers_in.values().sum::<usize>().max(1);
    for (id, site) in sites.iter().enumerate() {
        let count = (size / 2 * peers_in[&region(id)] / all).max(1);
        // A home's group does not depend on which others have been measured yet.
        match site.len() < size && site.iter().all(|&peer| weakness(peer) > 0) {
            true => pools.entry((region(id), id % count)).or_default().extend(site),
            false => others.push((site.clone(), region(id))),
        }
    }
    let mut pools = Vec::from_iter(pools.into_values().filter(|pool| !pool.is_empty()));
    others.sort_by_key(|(_, region)| *region);
    others.iter_mut().for_each(|(site, _)| site.sort_by_key(|&peer| Reverse(weakness(peer))));
    let mut lenders = Vec::from_iter(0..others.len());
    lenders.sort_by_key(|&site| Reverse(others[site].0.len()));
    let (mut seen, mut turns) = (BTreeMap::<_, usize>::new(), vec![0; others.len()]);
    for (site, region) in lenders.iter().filter_map(|&site| Some((site, others[site].1?))) {
        turns[site] = *seen.entry(region).and_modify(|turn| *turn += 1).or_default();
    }
    lenders.sort_by_key(|&site| turns[site]);
    let mut lent = vec![Vec::new(); pools.len()];
    for turn in 0..ANCHORS {
        for (nth, (pool, lent)) in pools.iter_mut().zip(&mut lent).enumerate() {
            lenders.retain(|&site| others[site].0.last().is_some_and(|&peer| weakness(peer) == 0));
            let most = if pool.iter().any(|&peer| weakness(peer) == AMPLE_HOME) { 1 } else { 2 };
            if let Some(nth) = (nth + turn).checked_rem(lenders.len().min(ANCHORS))
                && lent.iter().filter(|&&site| site == lenders[nth]).count() < most
            {
                lent.push(lenders[nth]);
                pool.extend(others[lenders[nth]].0.pop());
            }
        }
    }
    let mut groups =
        Vec::from_iter(others.chunk_by(|a, b| a.1 == b.1).flat_map(|it| group(it, size)));
    groups.append(&mut pools);
    groups.iter_mut().for_each(|group| group.sort_by_key(|&peer| weakness(peer)));
    groups
}

/// Makes each site a group, but splits those over twice `size` and pools those under a quarter
/// of it. A group that mixes sites costs its tree one more wide-area round trip.
fn group(sites: &[Site], size: usize) -> Vec<Vec<PeerId>> {
    let mut groups = Vec::new();
    let mut pool = Vec::new();
    for (site, _) in sites {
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
