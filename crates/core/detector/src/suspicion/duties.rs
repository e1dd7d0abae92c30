//! Who watches whom. Each peer works out only its own part, without a pass over the roster.

use super::abroad;
use crate::context::{DetectorCx, delegates, golden_stride, group};
use alloc::vec::Vec;
use selvedge_types::{PeerId, Rng, SiteId};
use selvedge_view::View;

const SITE_MONITORS: usize = 4;
/// How many members of a site one site monitor challenges. Its fellow site monitors challenge
/// others.
const SAMPLE_SIZE: usize = 16;
pub(super) const AGGREGATORS: usize = 3;

/// One peer's duties in one view.
#[derive(Default)]
pub(crate) struct Duties {
    pub neighbours: Vec<PeerId>,
    /// The sites that it monitors, each with its sample.
    pub sites: Vec<(SiteId, Vec<PeerId>)>,
    /// Whether it keeps links to its whole group, and so is the first to see a member crash.
    pub minds_group: bool,
}

impl Duties {
    pub fn of(dcx: &DetectorCx) -> Duties {
        let DetectorCx { view, me, .. } = dcx;
        let neighbours = neighbours(view, *me);
        if !dcx.is_up() {
            return Duties { neighbours, ..Duties::default() };
        }
        let minds_group = delegates(view, group(view, *me)).take(2).any(|delegate| delegate == *me);
        Duties { neighbours, sites: sites(dcx), minds_group }
    }
}

/// The nearest up peers in both directions round two rings of ids. The relation is symmetric
/// among up peers, and a peer that goes down changes only its own neighbours' neighbours.
pub(super) fn neighbours(view: &View, me: PeerId) -> Vec<PeerId> {
    if view.up_count() <= 5 {
        let up = view.succession().iter().copied().take(view.up_count());
        return up.filter(|&peer| peer != me).collect();
    }
    let ids = view.id_limit() as u64;
    // Long strides leave the site. The first visits every id, so the graph is connected.
    let first = golden_stride(ids);
    let second = (ids * 171 / 1000).max(2);
    let mut found = Vec::with_capacity(4);
    for stride in [first, ids - first, second, ids - second] {
        let ring = (1..ids).map(|step| PeerId(((u64::from(me.0) + step * stride) % ids) as u32));
        let nearest = ring.take_while(|&peer| peer != me).find(|&peer| view.is_up(peer));
        found.extend(nearest.filter(|peer| !found.contains(peer)));
    }
    found
}

/// The last up members of a site, which are not its delegates, each watch one of the next sites.
fn sites(dcx: &DetectorCx) -> Vec<(SiteId, Vec<PeerId>)> {
    let view = &*dcx.view;
    let up = |site| view.site_members(site).iter().copied().filter(|&peer| view.is_up(peer));
    let Some(home) = view.member(dcx.me).map(|member| member.site) else { return Vec::new() };
    let monitors: Vec<PeerId> = up(home).rev().take(SITE_MONITORS).collect();
    let Some(place) = monitors.iter().position(|&peer| peer == dcx.me) else { return Vec::new() };

    let count = view.site_count();
    let after_home = (1..count).map(|step| SiteId(((usize::from(home.0) + step) % count) as u16));
    let is_awake = |site| up(site).next().is_some();
    // Each site that this one watches, with a number that says which member does.
    let turns: Vec<(usize, SiteId)> = match abroad::sites(view, home, SITE_MONITORS, is_awake) {
        Some(sites) => {
            let each =
                |(site, watchers)| core::iter::repeat_n(site, SITE_MONITORS.div_ceil(watchers));
            sites.into_iter().flat_map(each).enumerate().collect()
        }
        None => {
            let next = Vec::from_iter(after_home.filter(|&it| is_awake(it)).take(SITE_MONITORS));
            next.into_iter().cycle().take(SITE_MONITORS).enumerate().collect()
        }
    };
    let mut duties: Vec<(SiteId, Vec<PeerId>)> = Vec::new();
    for (shift, site) in turns {
        if shift % monitors.len() != place || duties.iter().any(|(watched, _)| *watched == site) {
            continue;
        }
        let members: Vec<PeerId> = up(site).collect();
        if members.len() >= dcx.tuning.sizeable_site {
            // Spread out, since peers with nearby ids may share a machine.
            let size = members.len().min(SAMPLE_SIZE);
            let seat = |seat| members[(seat * members.len() / size + shift) % members.len()];
            // The first delegate wakes often anyway, so it comes first and is the beacon.
            let beacon = delegates(view, view.site_members(site)).next();
            let others = (0..size).map(seat).filter(|&peer| Some(peer) != beacon);
            duties.push((site, beacon.into_iter().chain(others).take(size).collect()));
        }
    }
    duties
}

/// Who hears a suspicion that has been made `repeats` times before. The first aggregators may be
/// among the dead, so the circle widens, and in the end takes in anyone.
pub(crate) fn aggregators(view: &View, repeats: u32, rng: &mut Rng) -> Vec<PeerId> {
    let up = &view.succession()[..view.up_count()];
    let (first, rest) = up.split_at(up.len().min(AGGREGATORS << repeats.min(2)));
    let mut aggregators = first.to_vec();
    if repeats > 2 && !rest.is_empty() {
        // Ranks go by age, so after a wave of restarts the dead hold all the first ones. A
        // conviction needs reporters who meet, and an aggregator with convictions of them all
        // passes those ranks at once.
        for aggregator in [rest[rest.len() / 2], rest[rest.len() - 1], rng.pick(rest)] {
            aggregators.extend((!aggregators.contains(&aggregator)).then_some(aggregator));
        }
    }
    aggregators
}
