//! Who probes whose machine. A peer is the *target* of one or two *monitors*, each of which has up
//! to three *helpers*.
//!
//! One monitor is in the target's site, where probes are cheap and quick and meet no NAT. If the
//! two could die together unnoticed, there is also one at another site. The helpers are the
//! monitor's own monitor and two of its neighbours, so it reaches them at once. For a target in a
//! named region, there are two far monitors, which with their helpers are all [outside that](abroad).

use super::abroad;
use super::duties::neighbours;
use crate::context::{DetectorCx, golden_stride};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::{PeerId, SiteId};
use selvedge_view::View;

const DISTANT_HELPERS: usize = 2;
/// After a false alarm a monitor spares its target for a while, and among a whole region's machines
/// one is often being spared.
const MONITORS_ABROAD: usize = 2;
/// With the four that probe, so many that a peer which has lost half of its links is still found.
const BYSTANDERS: usize = 12;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ProbeDuty {
    Monitor,
    Helper,
}

#[derive(Clone, Copy)]
enum Way {
    Back,
    Forward,
}

/// The nearest other up peer in a ring of the site. Its long strides leave the peer's machine.
fn mate(view: &View, peer: PeerId, way: Way) -> Option<PeerId> {
    let members = view.site_members(view.member(peer)?.site);
    let (place, size) = (members.binary_search(&peer).ok()?, members.len());
    let stride = golden_stride(size as u64) as usize;
    let stride = if matches!(way, Way::Forward) { stride } else { size - stride };
    (1..size).map(|step| members[(place + step * stride) % size]).find(|&mate| view.is_up(mate))
}

fn site(view: &View, peer: PeerId) -> Option<SiteId> {
    view.member(peer).map(|member| member.site)
}

/// Whether one loss of power could take the target and its mate, and yet not make a silent site.
fn may_die_unnoticed(dcx: &DetectorCx, target: PeerId, mate: PeerId) -> bool {
    let view = &*dcx.view;
    let machine = |peer| view.member(peer).map(|member| member.address.ip());
    let members = site(view, target).map_or(&[][..], |site| view.site_members(site));
    let mut up = members.iter().copied().filter(|&peer| view.is_up(peer));
    up.clone().take(dcx.tuning.sizeable_site).count() < dcx.tuning.sizeable_site
        || machine(mate) == machine(target) && up.any(|peer| machine(peer) != machine(target))
}

pub(super) fn monitors(dcx: &DetectorCx, target: PeerId) -> impl Iterator<Item = PeerId> + use<> {
    let view = &*dcx.view;
    let near = mate(view, target, Way::Back);
    let far = near.is_none_or(|mate| may_die_unnoticed(dcx, target, mate)).then(|| {
        let is_elsewhere = |&it: &PeerId| site(view, it) != site(view, target);
        let mut abroad = abroad::watchers(view, target);
        let mut far: [_; MONITORS_ABROAD] = core::array::from_fn(|_| abroad.next());
        far[0] = far[0].or_else(|| neighbours(view, target).into_iter().find(is_elsewhere));
        far
    });
    near.into_iter().chain(far.into_iter().flatten().flatten())
}

pub(super) fn helpers(view: &View, target: PeerId, monitor: PeerId) -> Vec<PeerId> {
    let near = mate(view, monitor, Way::Back).filter(|&mate| mate != target);
    if abroad::watchers(view, target).take(MONITORS_ABROAD).any(|it| it == monitor) {
        let far = abroad::watchers(view, target).skip(MONITORS_ABROAD).take(DISTANT_HELPERS);
        let far = far.filter(|&it| Some(it) != near);
        return far.chain(near).collect();
    }
    let mut far = neighbours(view, monitor);
    far.retain(|&it| it != target && Some(it) != near);
    // The target's mates come last, since they may have died with it.
    far.sort_by_key(|&it| site(view, it) == site(view, target));
    far.into_iter().take(DISTANT_HELPERS).chain(near).collect()
}

/// Others who can quickly ask the target's process, though they have no probe link to it.
pub(super) fn bystanders(view: &View, target: PeerId, monitor: PeerId) -> Vec<PeerId> {
    let next = |&peer: &PeerId| mate(view, peer, Way::Forward).filter(|&mate| mate != target);
    let mates = core::iter::successors(next(&target), next);
    let others = neighbours(view, monitor).into_iter().chain(neighbours(view, target));
    let mut taken = helpers(view, target, monitor);
    taken.extend([target, monitor]);
    let first = taken.len();
    for peer in mates.chain(others).chain(view.succession()[..view.up_count()].iter().copied()) {
        if taken.len() == first + BYSTANDERS {
            break;
        }
        taken.extend((!taken.contains(&peer)).then_some(peer));
    }
    taken.split_off(first)
}

/// Those whose monitor `peer` may be, and the monitors whose helper it may be.
fn circle(view: &View, peer: PeerId) -> impl Iterator<Item = PeerId> + use<> {
    let abroad = abroad::ahead(view, peer, MONITORS_ABROAD + DISTANT_HELPERS);
    neighbours(view, peer).into_iter().chain(mate(view, peer, Way::Forward)).chain(abroad)
}

/// This peer's targets. With under three peers up there is no helper, and so no target.
pub(super) fn targets(dcx: &DetectorCx) -> BTreeMap<PeerId, ProbeDuty> {
    let (view, me) = (&*dcx.view, dcx.me);
    if !view.is_up(me) || view.up_count() < 3 {
        return BTreeMap::new();
    }
    let monitored = |by| circle(view, by).filter(move |&it| monitors(dcx, it).any(|it| it == by));
    let helped = circle(view, me).flat_map(|by| {
        monitored(by).filter(move |&target| helpers(view, target, by).contains(&me))
    });
    let duties = helped.map(|target| (target, ProbeDuty::Helper));
    duties.chain(monitored(me).map(|target| (target, ProbeDuty::Monitor))).collect()
}
