//! What the loss of one region, site or host would cost, and how much space keeping copies apart leaves unused.

use crate::shares::Shares;
use crate::{Candidate, Condition, Member, View};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{format, string::String, vec::Vec};
use core::cell::LazyCell;
use selvedge_types::{PeerId, SmolStr};
use serde::{Deserialize, Serialize};

/// A region, a site or a host that some slots can't serve without.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Risk {
    /// Its name.
    pub name: SmolStr,
    /// The slots that have no copy elsewhere.
    pub slots_lost: u32,
    /// The other slots that would have no quorum without it, or all if the roster would have none.
    pub slots_stopped: u32,
    /// The same in a sentence.
    pub text: String,
}

/// The worst that the loss of one region, site or host would do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exposure {
    /// `None` if every slot would serve without any one named region.
    pub region: Option<Risk>,
    /// `None` if every slot would serve without any one site.
    pub site: Option<Risk>,
    /// `None` if every slot would serve without any one host.
    pub host: Option<Risk>,
    /// The slots that one region, site or host has to itself, although a peer elsewhere has room.
    pub slots_avoidable: u32,
}

/// The space that fills only once copies have to share sites or hosts more than they need to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Unusable {
    /// Of all sizes, or of all weights where no peer has a size.
    pub percent: u8,
    /// `None` if no peer has a size.
    pub bytes: Option<u64>,
}

impl Exposure {
    /// It looks at every slot.
    pub(crate) fn of(view: &View) -> Exposure {
        let member = |peer| view.member(peer).expect("holders are members");
        let site = |peer| member(peer).site;
        let host = |peer| view.host_of(peer);
        let (sites, hosts) = (costs(view, site), costs(view, host));
        let region = |peer| view.region_name(site(peer));
        let mut regions =
            if view.regions().is_empty() { Costs::new() } else { costs(view, region) };
        regions.remove(&None);
        let slots_avoidable = avoidable(view, &sites, site)
            .max(avoidable(view, &hosts, host))
            .max(avoidable(view, &regions, region));
        let host_name = |first| {
            let has_others = view.members().any(|(peer, _)| peer != first && host(peer) == first);
            let is_scenario = !has_others && member(first).host() == "peer";
            if is_scenario { &*member(first).name } else { member(first).host() }
        };
        Exposure {
            region: worst(view, "region", regions, Option::unwrap_or_default),
            site: worst(view, "site", sites, |site| view.site_name(site)),
            host: worst(view, "host", hosts, host_name),
            slots_avoidable,
        }
    }

    /// All that there are.
    pub fn risks(&self) -> impl Iterator<Item = &Risk> {
        self.region.iter().chain(&self.site).chain(&self.host)
    }

    /// The gravest of those.
    pub fn worst(&self) -> Option<&Risk> {
        self.risks().max_by_key(|risk| (risk.slots_lost, risk.slots_stopped))
    }
}

/// For each site or host, the slots that its loss would lose, those that it would stop, and those
/// that it would stop for want of holders.
type Costs<Domain> = BTreeMap<Domain, (u32, u32, u32)>;

/// A slot stops without a majority of its holders, or of the roster. Peers that are down are in neither.
fn costs<Domain: Copy + Ord>(view: &View, domain_of: impl Fn(PeerId) -> Domain) -> Costs<Domain> {
    let mut costs = Costs::new();
    for holders in view.rows().map(|(_, row)| row.holders()) {
        let first = domain_of(holders[0]);
        if holders.iter().all(|&peer| domain_of(peer) == first) {
            costs.entry(first).or_default().0 += 1;
            continue;
        }
        let up = || holders.iter().filter(|&&peer| view.is_up(peer)).map(|&peer| domain_of(peer));
        for (index, domain) in up().enumerate() {
            let is_first = !up().take(index).any(|it| it == domain);
            if is_first && up().filter(|&it| it != domain).count() * 2 <= holders.len() {
                let cost = costs.entry(domain).or_default();
                (cost.1, cost.2) = (cost.1 + 1, cost.2 + 1);
            }
        }
    }
    let mut votes = BTreeMap::<Domain, usize>::new();
    let can_vote = |it: &Member| it.is_up() && it.disk.condition != Condition::Failing;
    for (peer, _) in view.members().filter(|(_, member)| can_vote(member)) {
        *votes.entry(domain_of(peer)).or_default() += 1;
    }
    let all: usize = votes.values().sum();
    for (domain, _) in votes.into_iter().filter(|(_, own)| (all - own) * 2 <= view.roster_len()) {
        let (lost, stopped, _) = costs.entry(domain).or_default();
        *stopped = view.slot_count() - *lost;
    }
    costs
}

/// A small site that is as full as it may be does not count, or it would raise an alarm for good.
fn avoidable<Domain: Copy + Ord>(
    view: &View,
    costs: &Costs<Domain>,
    domain_of: impl Fn(PeerId) -> Domain,
) -> u32 {
    let admits = LazyCell::new(|| view.admitter());
    let has_room = |&(peer, member): &(PeerId, &Member)| {
        let held = view.slots_of(peer).len() as u64;
        let is_taking_on = || view.slots_of(peer).any(|it| !view.slot(it).holders.contains(&peer));
        let is_rationed = member.ration.slots.is_some_and(|most| held >= most.into());
        view.is_about_to_return(member)
            || member.takes_slots() && (!is_rationed && admits(peer) || is_taking_on())
    };
    let has_room_beside =
        |domain| view.members().filter(|it| domain_of(it.0) != domain).any(|it| has_room(&it));
    let lost = costs.iter().filter(|&(&domain, cost)| cost.0 > 0 && has_room_beside(domain));
    lost.map(|(_, cost)| cost.0).sum()
}

fn worst<'a, Domain: Copy + Ord>(
    view: &View,
    what: &str,
    costs: Costs<Domain>,
    name_of: impl Fn(Domain) -> &'a str,
) -> Option<Risk> {
    let (domain, (lost, stopped, _)) = costs.into_iter().max_by_key(|&(_, cost)| cost)?;
    let (name, all) = (name_of(domain), view.slot_count());
    let cost = match (lost, stopped) {
        (0, _) => format!("stop {stopped} of {all} slots"),
        (_, 0) => format!("lose {lost} of {all} slots"),
        _ => format!("lose {lost} of {all} slots, and stop {stopped} more"),
    };
    let text = format!("the loss of {what} {name} would {cost}");
    Some(Risk { name: name.into(), slots_lost: lost, slots_stopped: stopped, text })
}

impl View {
    /// How much of the space of the peers that take slots is in regions, sites or hosts too large for the
    /// others to match. It looks at every member.
    pub fn unusable(&self) -> Unusable {
        let all = self.candidates(self.takers());
        let shares = Shares::among(&all);
        let space = |it: &Candidate| u128::from(shares.bytes(it).unwrap_or(it.weight.into()));
        let usable_by = |domain_of: fn(&Candidate) -> u32| {
            let mut sums = BTreeMap::<u32, u128>::new();
            all.iter().for_each(|it| *sums.entry(domain_of(it)).or_default() += space(it));
            usable(sums.into_values().collect(), all.len().min(3))
        };
        let total: u128 = all.iter().map(space).sum();
        let by_region = usable_by(|it| it.region.map_or(it.site, |it| it.first).0.into());
        let part = |is_large| {
            all.iter().filter(move |it| it.region.is_some_and(|it| it.is_large == is_large))
        };
        // Beside a large region, a sole other has just one copy of each slot.
        let is_pair = BTreeSet::from_iter(part(false).map(|it| it.region)).len() == 1;
        let large: u128 = part(true).map(space).sum();
        let by_region = if is_pair && large > 0 { by_region.min(large * 3 / 2) } else { by_region };
        let left =
            total - usable_by(|it| it.site.0.into()).min(usable_by(|it| it.host.0)).min(by_region);
        Unusable {
            percent: (left * 100).checked_div(total).unwrap_or(0) as u8,
            bytes: shares.are_by_size().then(|| left.try_into().unwrap_or(u64::MAX)),
        }
    }

    /// Whether the planner needs to hear that a slot takes this much, though `peer` has room. A
    /// small peer may be given every slot, and should not have to fill up to learn that they don't fit.
    pub fn asks_for_slot_bytes(&self, peer: PeerId, slot_bytes: u64) -> bool {
        let is_small = |(_, member): (PeerId, &Member)| {
            member.disk.slots_of_size(slot_bytes).is_some_and(|fit| fit < self.slot_count().into())
        };
        // Such a peer has no slots by which to renew its own figure.
        let is_kept_out = |(_, it): (PeerId, &Member)| {
            it.out && it.is_returning() && !it.disk.fits_without_memory(self.slot_count().into())
        };
        // A ration would otherwise be lifted whenever the peer holds little.
        self.member(peer).is_some_and(|member| member.ration.slots.is_some()) ||
        // Any few peers will do, and those of one slot are likely to hold many.
        self.rows().next().is_some_and(|(_, row)| row.holders().contains(&peer))
            && (self.members().any(is_kept_out) || self.members().any(is_small)
            && (self.unusable().percent > 0 || !self.stand_ins().is_empty()))
    }
}

/// How much of these sums can be filled with `copies` of everything, spread as widely as they can be.
fn usable(mut sums: Vec<u128>, copies: usize) -> u128 {
    sums.sort_unstable_by(|a, b| b.cmp(a));
    // While the largest are as full as they may be, the rest must hold the other copies.
    let most = (copies + 1).saturating_sub(sums.len()).max(1);
    let bound = |large: usize| {
        let rest: u128 = sums.iter().skip(large).sum();
        (rest * copies as u128).checked_div(copies.saturating_sub(large * most) as u128)
    };
    (0..copies).filter_map(bound).min().unwrap_or(0)
}
