//! Who watches the members of a named region, which may all fail together.
//!
//! On a ring of peers or sites, each is watched by the nearest few before it that are outside its
//! region. A region with half of the roster needs none of this, since its loss stops all verdicts.

use crate::context::golden_stride;
use alloc::vec::Vec;
use selvedge_types::{PeerId, SiteId};
use selvedge_view::{Region, View};

/// No watcher is looked for further away on a ring than this.
const REACH: usize = 32;

/// The region of `peer`, if its members must be watched from outside it.
pub(super) fn zone(view: &View, peer: PeerId) -> Option<Region> {
    let region = view.region_of(peer).filter(|it| !it.is_large)?;
    view.region_name(region.first).map(|_| region)
}

/// The peers that are up, from `peer` on round a ring whose long strides leave the site.
fn ring(view: &View, peer: PeerId, is_forward: bool) -> impl Iterator<Item = PeerId> {
    let ids = view.id_limit() as u64;
    let stride = if is_forward { golden_stride(ids) } else { ids - golden_stride(ids) };
    let all = (1..ids).map(move |step| PeerId(((u64::from(peer.0) + step * stride) % ids) as u32));
    all.filter(|&it| view.is_up(it)).take(REACH)
}

/// The peers that watch `target` from outside its zone, nearest first. Without a zone it has none.
pub(super) fn watchers(view: &View, target: PeerId) -> impl Iterator<Item = PeerId> {
    let outside =
        move |own| ring(view, target, false).filter(move |&it| zone(view, it) != Some(own));
    zone(view, target).into_iter().flat_map(outside)
}

/// Those among whose first `count` watchers `peer` may be, and all between.
pub(super) fn ahead(view: &View, peer: PeerId, count: usize) -> Vec<PeerId> {
    let (mut all, mut zones) = (Vec::new(), Vec::new());
    for next in view.region_of(peer).into_iter().flat_map(|_| ring(view, peer, true)) {
        all.push(next);
        zones.extend(zone(view, next));
        let most = zones.iter().map(|own| zones.iter().filter(|&it| it == own).count()).max();
        if all.len() - most.unwrap_or(0) >= count {
            break;
        }
    }
    all
}

/// The sites that `home` watches, each with how many sites do, which is `count` if there are enough.
/// Only the sites that are `awake` take part, and `home` is one. It is `None` if no region is named.
pub(super) fn sites(
    view: &View,
    home: SiteId,
    count: usize,
    is_awake: impl Fn(SiteId) -> bool,
) -> Option<Vec<(SiteId, usize)>> {
    let ids = view.site_count() as u64;
    view.region_of(*view.site_members(home).first()?)?;
    let site = |step| SiteId(((u64::from(home.0) + step * golden_stride(ids)) % ids) as u16);
    let ring = (0..ids).map(site).filter(|&site| is_awake(site));
    let ring = Vec::from_iter(ring.map(|site| (site, zone(view, view.site_members(site)[0]))));
    let watched = |(at, &(site, own)): (usize, &(SiteId, Option<Region>))| {
        let before = (0..at).rev().chain((at + 1..ring.len()).rev());
        let outside = before.filter(|&it| own.is_none() || ring[it].1 != own).take(count);
        outside.clone().any(|it| it == 0).then(|| (site, outside.count()))
    };
    Some(ring.iter().enumerate().filter_map(watched).collect())
}
