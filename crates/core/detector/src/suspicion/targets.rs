//! Who probes whose machine. A peer is the *target* of one *monitor* and of up to three *helpers*.
//!
//! The monitor is in the target's site if it can be, where probes are cheap and quick and meet no
//! NAT. The helpers are the monitor's own monitor and two of its neighbours, so it reaches them at
//! once.

use super::duties::neighbours;
use crate::context::golden_stride;
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::PeerId;
use selvedge_view::View;

const DISTANT_HELPERS: usize = 2;
/// With the four that probe, so many that a peer which has lost half of its links is still found.
const BYSTANDERS: usize = 12;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Duty {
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

pub(super) fn monitor(view: &View, target: PeerId) -> Option<PeerId> {
    mate(view, target, Way::Back).or_else(|| neighbours(view, target).first().copied())
}

pub(super) fn helpers(view: &View, target: PeerId, monitor: PeerId) -> Vec<PeerId> {
    let near = mate(view, monitor, Way::Back).filter(|&mate| mate != target);
    let far = neighbours(view, monitor).into_iter().filter(|&it| it != target && Some(it) != near);
    far.take(DISTANT_HELPERS).chain(near).collect()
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
    neighbours(view, peer).into_iter().chain(mate(view, peer, Way::Forward))
}

/// The targets of `me`. With under three peers up there is no helper, and so no target.
pub(super) fn targets(view: &View, me: PeerId) -> BTreeMap<PeerId, Duty> {
    if !view.is_up(me) || view.up_count() < 3 {
        return BTreeMap::new();
    }
    let monitored = |by| circle(view, by).filter(move |&target| monitor(view, target) == Some(by));
    let helped = circle(view, me).flat_map(|by| {
        monitored(by).filter(move |&target| helpers(view, target, by).contains(&me))
    });
    let duties = helped.map(|target| (target, Duty::Helper));
    duties.chain(monitored(me).map(|target| (target, Duty::Monitor))).collect()
}
