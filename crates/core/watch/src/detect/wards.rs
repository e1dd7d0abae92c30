//! Who probes whose machine. A peer is the *ward* of one *patrol* and of up to three *witnesses*.
//!
//! The patrol is in the ward's site if it can be, where probes are cheap and quick and meet no NAT.
//! The witnesses are the patrol's own patrol and two of its neighbours, so it reaches them at once.

use super::duties::neighbours;
use crate::post::golden_stride;
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::PeerId;
use selvedge_view::View;

const DISTANT_WITNESSES: usize = 2;
/// With the four that probe, so many that a peer which has lost half of its links is still found.
const BYSTANDERS: usize = 12;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Duty {
    Patrol,
    Witness,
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

pub(super) fn patrol(view: &View, ward: PeerId) -> Option<PeerId> {
    mate(view, ward, Way::Back).or_else(|| neighbours(view, ward).first().copied())
}

pub(super) fn witnesses(view: &View, ward: PeerId, patrol: PeerId) -> Vec<PeerId> {
    let near = mate(view, patrol, Way::Back).filter(|&mate| mate != ward);
    let far = neighbours(view, patrol).into_iter().filter(|&it| it != ward && Some(it) != near);
    far.take(DISTANT_WITNESSES).chain(near).collect()
}

/// Others who can quickly ask the ward's process, though they have no probe link to it.
pub(super) fn bystanders(view: &View, ward: PeerId, patrol: PeerId) -> Vec<PeerId> {
    let next = |&peer: &PeerId| mate(view, peer, Way::Forward).filter(|&mate| mate != ward);
    let mates = core::iter::successors(next(&ward), next);
    let others = neighbours(view, patrol).into_iter().chain(neighbours(view, ward));
    let mut taken = witnesses(view, ward, patrol);
    taken.extend([ward, patrol]);
    let first = taken.len();
    for peer in mates.chain(others).chain(view.succession()[..view.up_count()].iter().copied()) {
        if taken.len() == first + BYSTANDERS {
            break;
        }
        taken.extend((!taken.contains(&peer)).then_some(peer));
    }
    taken.split_off(first)
}

/// Those whose patrol `peer` may be, and the patrols whose witness it may be.
fn circle(view: &View, peer: PeerId) -> impl Iterator<Item = PeerId> + use<> {
    neighbours(view, peer).into_iter().chain(mate(view, peer, Way::Forward))
}

/// The wards of `me`. With under three peers up there is no witness, and so no ward.
pub(super) fn wards(view: &View, me: PeerId) -> BTreeMap<PeerId, Duty> {
    if !view.is_up(me) || view.up_count() < 3 {
        return BTreeMap::new();
    }
    let patrolled = |by| circle(view, by).filter(move |&ward| patrol(view, ward) == Some(by));
    let witnessed = circle(view, me)
        .flat_map(|by| patrolled(by).filter(move |&ward| witnesses(view, ward, by).contains(&me)));
    let duties = witnessed.map(|ward| (ward, Duty::Witness));
    duties.chain(patrolled(me).map(|ward| (ward, Duty::Patrol))).collect()
}
