//! Who watches whom. Each peer works out only its own part, without a pass over the roster.

use crate::post::{Post, golden_stride, group, relays};
use alloc::vec::Vec;
use selvedge_types::{PeerId, Rng, SiteId};
use selvedge_view::View;

const SENTRIES: usize = 4;
/// How many members of a site one sentry challenges. Its fellow sentries challenge others.
const PANEL: usize = 16;
const JUDGES: usize = 3;

/// One peer's duties in one view.
#[derive(Default)]
pub(crate) struct Duties {
    pub neighbours: Vec<PeerId>,
    /// The sites over which it stands sentry, each with its panel.
    pub sites: Vec<(SiteId, Vec<PeerId>)>,
    /// Whether it keeps links to its whole group, and so is the first to see a member crash.
    pub minds_group: bool,
}

impl Duties {
    pub fn of(post: &Post) -> Duties {
        let Post { view, me, .. } = post;
        let neighbours = neighbours(view, *me);
        if !post.is_up() {
            return Duties { neighbours, ..Duties::default() };
        }
        let minds_group = relays(view, group(view, *me)).take(2).any(|relay| relay == *me);
        Duties { neighbours, sites: sites(post), minds_group }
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

/// The last up members of a site, which are not its relays, each watch one of the next sites.
fn sites(post: &Post) -> Vec<(SiteId, Vec<PeerId>)> {
    let view = &*post.view;
    let up = |site| view.site_members(site).iter().copied().filter(|&peer| view.is_up(peer));
    let Some(home) = view.member(post.me).map(|member| member.site) else { return Vec::new() };
    let crew: Vec<PeerId> = up(home).rev().take(SENTRIES).collect();
    let Some(place) = crew.iter().position(|&peer| peer == post.me) else { return Vec::new() };

    let count = view.site_count();
    let after_home = (1..count).map(|step| SiteId(((usize::from(home.0) + step) % count) as u16));
    let next: Vec<SiteId> =
        after_home.filter(|&site| up(site).next().is_some()).take(SENTRIES).collect();
    let mut duties: Vec<(SiteId, Vec<PeerId>)> = Vec::new();
    for (shift, &site) in next.iter().cycle().take(SENTRIES).enumerate() {
        if shift % crew.len() != place || duties.iter().any(|(watched, _)| *watched == site) {
            continue;
        }
        let members: Vec<PeerId> = up(site).collect();
        if members.len() >= post.tuning.sizeable_site {
            // Spread out, since peers with nearby ids may share a machine.
            let size = members.len().min(PANEL);
            let seat = |seat| members[(seat * members.len() / size + shift) % members.len()];
            duties.push((site, (0..size).map(seat).collect()));
        }
    }
    duties
}

/// Who hears an accusation that has been made `repeats` times before. The first judges may be
/// among the dead, so the circle widens, and in the end takes in anyone.
pub(crate) fn judges(view: &View, repeats: u32, rng: &mut Rng) -> Vec<PeerId> {
    let up = &view.succession()[..view.up_count()];
    let (first, rest) = up.split_at(up.len().min(JUDGES << repeats.min(2)));
    let mut judges = first.to_vec();
    if repeats > 2 && !rest.is_empty() {
        // Ranks go by age, so after a wave of restarts the dead hold all the first ones. A verdict
        // needs accusers who meet, and a judge with verdicts on them all passes those ranks at once.
        for judge in [rest[rest.len() / 2], rest[rest.len() - 1], rng.pick(rest)] {
            judges.extend((!judges.contains(&judge)).then_some(judge));
        }
    }
    judges
}
