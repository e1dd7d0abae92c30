//! Sites and hosts come before shares, in the target and on the way to it.

use crate::fabric::{Fabric, applicant};
use selvedge_types::operation::Order;
use selvedge_types::{FabricId, Holders, PeerId, Rng, SiteId, SlotId};
use selvedge_view::*;
use std::collections::BTreeSet;

const GB: u64 = 1_000_000_000;
const SLOTS: u32 = 1000;

/// A peer's name, its site, and its size in GB or else 0.
type Peer = (&'static str, &'static str, u64);

const SMALL: [Peer; 3] = [("a-0", "a", 500), ("b-0", "b", 500), ("c-0", "c", 500)];
const LARGE: [Peer; 3] = [("big-0", "d", 8000), ("big-1", "d", 8000), ("big-2", "d", 8000)];

/// Founds a fabric of the first `founders`, and lets the others join.
fn fabric(peers: &[Peer], founders: usize) -> Fabric {
    let cast = (0..).zip(peers).map(|(number, &(name, site, size))| {
        let weight = if size == 0 && name.starts_with("big") { 100 } else { 1 };
        Applicant { name: name.into(), site: site.into(), weight, ..applicant(number, 0) }
    });
    let cast: Vec<_> = cast.collect();
    let size_of = |number: usize| Some(peers[number].2 * GB).filter(|&size| size > 0);
    let (members, (declared, grace)) = (cast[..founders].to_vec(), Default::default());
    let founding = Founding { fabric: FabricId(7), slots: SLOTS, members, declared, grace };
    let mut fabric = Fabric::of(View::found_with_sizes(founding, size_of).unwrap());
    (fabric.cast, fabric.history) = (cast, Some(Vec::new()));
    fabric.start(0..founders as u32);
    fabric.grow_to(peers.len() as u32);
    for number in founders..peers.len() {
        let (peer, incarnation) = (PeerId(number as u32), fabric.incarnation(number as u32));
        let disk = Disk { size: size_of(number), ..Disk::default() };
        fabric.decide(vec![Edit::Disk { peer, incarnation, disk }]);
    }
    fabric
}

/// How many sites and hosts `holders` are on, by their names.
fn spread(view: &View, holders: &Holders) -> (usize, usize) {
    let members = || holders.iter().map(|&peer| view.member(peer).unwrap());
    let hosts = BTreeSet::from_iter(members().map(|it| it.name.split('-').next()));
    (BTreeSet::from_iter(members().map(|it| it.site)).len(), hosts.len())
}

impl Fabric {
    /// The fewest sites, and the fewest hosts, that any slot has had since this was last asked.
    fn least_spread(&mut self) -> (usize, usize) {
        let views = self.history.replace(vec![self.view.clone()]).unwrap();
        let of_view = |view: &View| -> Vec<_> {
            (0..SLOTS).map(|slot| spread(view, &view.slot(SlotId(slot)).holders)).collect()
        };
        let all = views.iter().flat_map(|view| of_view(view));
        all.fold((3, 3), |least, it| (least.0.min(it.0), least.1.min(it.1)))
    }

    fn slots_on(&self, number: u32) -> u64 {
        self.view.slots_of(PeerId(number)).len() as u64
    }

    /// For five minutes everything takes `gb`, and the peers that are half full or asked say so.
    /// Returns how full the fullest has been, in percent.
    fn store(&mut self, gb: u64) -> u64 {
        let (slot_bytes, mut fullest) = (gb * GB / u64::from(SLOTS), 0);
        for _ in 0..300 {
            let word = |(peer, member): (PeerId, &Member)| {
                let (capacity, held) =
                    (member.disk.size.unwrap(), self.slots_on(peer.0) * slot_bytes);
                fullest = fullest.max(held * 100 / capacity);
                let says =
                    2 * held > capacity || self.view.asks_for_slot_bytes(peer, 2 * slot_bytes);
                let disk =
                    Disk { space: says.then_some(Space { capacity, slot_bytes }), ..member.disk };
                let incarnation = self.incarnation(peer.0);
                (disk != member.disk).then_some(Edit::Disk { peer, incarnation, disk })
            };
            let words: Vec<_> = self.view.members().filter_map(word).collect();
            if !words.is_empty() {
                self.decide(words);
            }
            self.run(1);
        }
        fullest
    }

    /// The slots that the loss of one host would lose, and those that it would stop.
    fn at_risk(&self) -> (u32, u32) {
        self.view.exposure().host.as_ref().map_or((0, 0), |it| (it.slots_lost, it.slots_stopped))
    }
}

#[test]
fn a_large_host_gets_one_copy_of_a_slot_whatever_sites_it_claims() {
    for claims in [["d", "d", "d"], ["x", "y", "z"], ["a", "b", "c"], ["a", "a", "z"]] {
        for scale in [1, 0] {
            let large = LARGE.iter().zip(claims).map(|(it, site)| (it.0, site, it.2));
            let all = SMALL.into_iter().chain(large).map(|it| (it.0, it.1, it.2 * scale));
            let mut fabric = fabric(&all.collect::<Vec<_>>(), 3);
            fabric.run(120);
            fabric.assert_at_target();
            assert!((3..6).map(|it| fabric.slots_on(it)).sum::<u64>() > 900, "{claims:?}");
            assert_eq!(fabric.least_spread(), (3, 3), "{claims:?}");
            // A site has half of the roster with all of that host, or with a-0 and two of its peers.
            fabric.assert_copies_apart((claims[0] == claims[1]).then_some(claims[0]), Some("big"));
        }
    }
}

#[test]
fn a_host_may_be_called_as_a_scenarios_peers_are() {
    let large = [("peer-0", "x", 8000), ("peer-1", "y", 8000), ("peer-2", "z", 8000)];
    for peers in [[SMALL, large], [large, SMALL]] {
        let mut fabric = fabric(&peers.concat(), 3);
        fabric.run(120);
        fabric.least_spread();
        assert_eq!(fabric.least_spread(), (3, 3));
    }
}

#[test]
fn a_host_that_claims_the_sites_of_two_others_and_a_third_is_used_in_the_third() {
    let peers =
        [SMALL[0], SMALL[1], ("big-0", "a", 8000), ("big-1", "b", 8000), ("big-2", "c", 500)];
    assert_eq!(fabric(&peers, 5).least_spread(), (3, 3));
}

#[test]
fn with_fewer_than_three_sites_copies_keep_to_different_hosts() {
    for (site, sites) in [("d", 1), ("e", 2)] {
        let mut fabric = fabric(&[SMALL.map(|it| (it.0, site, it.2)), LARGE].concat(), 3);
        fabric.run(120);
        assert_eq!(fabric.least_spread().1, 3);
        assert_eq!(fabric.least_spread(), (sites, 3));
        let Exposure { site: Some(risk), host: Some(host), .. } = fabric.view.exposure() else {
            panic!()
        };
        // It has half of the roster.
        assert_eq!(host.text, "the loss of host big would stop 1000 of 1000 slots");
        let cost = if sites == 1 { "lose" } else { "stop" };
        assert_eq!(risk.text, format!("the loss of site {site} would {cost} 1000 of 1000 slots"));
    }
}

#[test]
fn the_peers_of_one_host_keep_to_their_sites() {
    let peers = [("h-0", "a", 1), ("h-1", "b", 1), ("h-2", "c", 9), ("h-3", "c", 9)];
    let mut fabric = fabric(&peers, 4);
    assert_eq!((fabric.least_spread(), fabric.at_risk()), ((3, 1), (SLOTS, 0)));
}

#[test]
fn uneven_sites_fill_their_disks_and_give_up_no_more_than_they_must() {
    let mut fabric = fabric(&[SMALL, LARGE].concat(), 6);
    assert_eq!(fabric.view.unusable(), Unusable { percent: 91, bytes: Some(23_250 * GB) });
    // Two copies of 650 GB fit on nine tenths of the small sites, and one of 1,100 GB with a margin.
    fabric.store(650);
    assert_eq!(fabric.least_spread(), (3, 3));
    for gb in [700, 760, 840, 920, 1000, 1100] {
        assert!(fabric.store(gb) < 100, "{gb} GB");
        assert_eq!(fabric.at_risk().0, 0, "{gb} GB");
    }
    assert_eq!(fabric.least_spread().1, 2);
    for gb in std::iter::successors(Some(1200), |gb| Some(gb * 11 / 10)).take_while(|&gb| gb < 7600)
    {
        // Past that, no placement has room for a copy of everything off the large host.
        assert!(fabric.store(gb) < 100 || gb > 1500, "{gb} GB");
        let elsewhere: u64 = (0..3).map(|it| fabric.slots_on(it)).sum();
        assert!(elsewhere * gb >= 1150 * u64::from(SLOTS), "{gb} GB");
        assert_eq!(fabric.at_risk().0, 0, "{gb} GB");
    }
    assert_eq!(View::decode(fabric.view.snapshot()).unwrap().target(), fabric.view.target());
    fabric.store(500);
    fabric.assert_copies_apart(Some("d"), Some("big"));
}

#[test]
fn small_sites_beside_one_large_host_are_given_no_more_than_they_hold() {
    let mut fabric = fabric(&[SMALL, LARGE].concat(), 6);
    let mut stored = 0;
    for gb in std::iter::successors(Some(650), |gb| Some(gb * 11 / 10)).take_while(|&gb| gb < 7600)
    {
        // Writes go on until the view refuses them for every slot that has a full holder.
        let is_refused = |gb: u64| {
            let is_full = |peer: &PeerId| {
                let size = fabric.view.member(*peer).unwrap().disk.size.unwrap();
                fabric.slots_on(peer.0) * gb * GB / u64::from(SLOTS) >= size
            };
            let refuses = |(_, config): (SlotId, selvedge_types::SlotConfig)| {
                let full: Holders = config.holders.iter().copied().filter(is_full).collect();
                (!full.is_empty()).then(|| fabric.view.are_too_many_full(&config, &full, || false))
            };
            fabric.slots().filter_map(refuses).min() == Some(true)
        };
        stored = (stored..=gb).take_while(|&gb| !is_refused(gb)).last().unwrap();
        assert!(fabric.store(stored) < 100, "at {gb} GB, a small site is given more than it holds");
        assert!(stored >= gb.min(1450), "writes are refused at {stored} GB");
        assert_eq!(fabric.at_risk().0, 0, "{gb} GB");
    }
}

#[test]
fn data_that_hovers_where_the_small_sites_fill_moves_no_slot() {
    let mut fabric = fabric(&[SMALL, LARGE].concat(), 6);
    fabric.store(690);
    let moves = fabric.moves;
    assert!(moves > 0);
    for gb in [640, 720, 650, 700] {
        fabric.store(gb);
    }
    assert_eq!(fabric.moves, moves);
}

#[test]
fn small_sites_keep_every_copy_that_fits_on_nine_tenths_of_them() {
    let mut fabric = fabric(&[SMALL, LARGE].concat(), 6);
    for gb in [690, 730] {
        assert!(fabric.store(gb) < 95, "{gb} GB");
        assert!(
            (0..3).all(|it| (446..=450).contains(&(fabric.slots_on(it) * gb / u64::from(SLOTS)))),
            "{gb} GB"
        );
    }
}

#[test]
fn risk_counts_the_slots_with_two_copies_on_a_host_that_the_roster_can_do_without() {
    let mut fabric = fabric(&[&SMALL, &LARGE[..2]].concat(), 5);
    fabric.store(650);
    fabric.assert_copies_apart(None, None);
    fabric.store(1100);
    let doubled = fabric.slots().filter(|(_, it)| spread(&fabric.view, &it.holders).1 == 2).count();
    assert!(doubled > 0);
    assert_eq!(fabric.at_risk(), (0, doubled as u32));
    fabric.store(500);
    fabric.assert_copies_apart(None, None);
}

#[test]
fn a_drain_leaves_a_slot_to_one_host_only_if_no_other_is_to_stay() {
    let mut fabric = fabric(&[&LARGE[..], &[SMALL[0], ("tiny-0", "t", 1)]].concat(), 4);
    fabric.store(100);
    fabric.decide(vec![Edit::Order(Order::Drain("a-0".into()))]);
    fabric.store(100);
    assert_eq!(fabric.least_spread().1, 2);
    assert!(fabric.view.has_no_room_for_slots_of(PeerId(3)));
    fabric.decide(vec![Edit::Order(Order::Drain("tiny-0".into()))]);
    fabric.store(100);
    assert_eq!(fabric.at_risk().0, SLOTS);
}

#[test]
fn a_tiny_third_site_takes_what_fits_and_is_never_filled() {
    let two = [("a-0", "a", 900), ("a-1", "a", 900), ("b-0", "b", 900), ("b-1", "b", 900)];
    for two in [&two[..], &two[1..]] {
        let mut fabric = fabric(&[two, &[("tiny-0", "c", 1)]].concat(), two.len());
        assert!(fabric.store(100) <= 90);
        assert!((6..=9).contains(&fabric.slots_on(two.len() as u32)));
        let moves = fabric.moves;
        fabric.store(100);
        assert_eq!(fabric.moves, moves);
    }
}

/// Only the first `small` peers are in site c, so few spares are.
fn two_large_sites_and_a_small_one(small: usize) -> Fabric {
    let site = |number: usize| if number < small { "c" } else { ["a", "b"][number % 2] };
    let peer = |number| (&*format!("p{number}").leak(), site(number), 0);
    fabric(&(0..63).map(peer).collect::<Vec<_>>(), 63)
}

#[test]
fn repairs_evictions_and_drains_keep_three_sites_while_the_targets_peer_is_down() {
    for trouble in 0..3 {
        let mut fabric = two_large_sites_and_a_small_one(3);
        let (peer, incarnation) = (PeerId(0), fabric.incarnation(0));
        let disk = Disk { condition: Condition::Failing, ..Disk::default() };
        fabric.kill([1]);
        match trouble {
            0 => drop(fabric.decide(vec![fabric.failure(0), Edit::Out(peer)])),
            1 => drop(fabric.decide(vec![Edit::Disk { peer, incarnation, disk }])),
            _ => fabric.order(Order::Drain, 0),
        }
        fabric.run(120);
        assert_eq!((fabric.slots_on(0), fabric.least_spread()), (0, (3, 3)), "{trouble}");
    }
}

#[test]
fn a_drain_waits_for_the_only_peer_that_keeps_three_sites() {
    let mut fabric = two_large_sites_and_a_small_one(2);
    fabric.kill([1]);
    fabric.order(Order::Drain, 0);
    fabric.run(120);
    fabric.start([1]);
    fabric.run(120);
    assert_eq!((fabric.slots_on(0), fabric.least_spread()), (0, (3, 3)));
}

#[test]
fn a_drain_waits_for_a_peer_of_its_site_that_is_down_though_the_targets_is_full() {
    let mut fabric = two_large_sites_and_a_small_one(3);
    let slot_bytes = GB / fabric.slots_on(2);
    let disk = Disk { space: Some(Space { capacity: GB, slot_bytes }), ..Disk::default() };
    fabric.kill([1]);
    fabric.decide(vec![Edit::Disk { peer: PeerId(2), incarnation: fabric.incarnation(2), disk }]);
    fabric.order(Order::Drain, 0);
    fabric.run(120);
    fabric.start([1]);
    fabric.run(300);
    assert_eq!((fabric.slots_on(0), fabric.least_spread()), (0, (3, 3)));
}

#[test]
fn a_refill_keeps_three_sites() {
    for seed in 0..10 {
        let mut fabric = Fabric::new(12, 3 + seed % 2, SLOTS);
        fabric.history = Some(Vec::new());
        fabric.kill([seed, seed + 1]);
        // Where this one survives, the target has another peer of its site.
        fabric.order(Order::Drain, seed + 2);
        fabric.run(700);
        assert!(fabric.slots().any(|(_, config)| !config.missing.is_empty()));
        assert_eq!(fabric.least_spread(), (3, 3));
    }
}

#[test]
fn no_step_of_a_rebalancing_costs_a_site_while_joiners_die() {
    for seed in 0..20 {
        let (rng, mut fabric) = (&mut Rng::new(seed), Fabric::new(4, 4, SLOTS));
        fabric.history = Some(Vec::new());
        fabric.grow_to(16);
        fabric.kill([0, 1].map(|_| 4 + rng.below(12) as u32));
        fabric.run(120);
        assert!(fabric.moves > 1000);
        assert_eq!(fabric.least_spread(), (3, 3));
    }
}

#[test]
fn slots_that_older_rules_put_on_one_host_are_mended() {
    let mut fabric = fabric(&[SMALL, LARGE].concat(), 6);
    for (index, peer) in [0, 1, 2, 0, 1, 2].into_iter().zip([3, 4, 5, 3, 4, 5].map(PeerId)) {
        let start = |(slot, config): (SlotId, selvedge_types::SlotConfig)| {
            let mut next = config.holders;
            let at = (index..3).chain(0..index).find(|&at| next[at].0 < 3)?;
            next[at] = peer;
            Some(Edit::StartMove { slot, next })
        };
        fabric.decide(fabric.slots().filter_map(start).collect());
        let placed = fabric.view.version();
        fabric.decide((0..SLOTS).map(|it| Edit::FinishMove { slot: SlotId(it), placed }).collect());
    }
    let old = View::decode(fabric.view.snapshot()).unwrap().under_rules(3);
    let risk = old.exposure().worst().unwrap();
    assert_eq!(risk.text, "the loss of host big would lose 1000 of 1000 slots");
    assert_eq!(old.exposure().slots_avoidable, SLOTS);
    let mut fabric = Fabric::of(old);
    fabric.decide(vec![Edit::Rules(RULES)]);
    fabric.run(120);
    fabric.assert_copies_apart(Some("d"), Some("big"));
}

fn candidate(id: u32, site: u64, size: u64) -> Candidate {
    let (peer, site) = (PeerId(id), SiteId(site as u16));
    Candidate {
        peer,
        site,
        region: None,
        host: peer,
        weight: 1,
        size: Some(size),
        ration: None,
        is_firm: false,
    }
}

fn sites_of(holders: &Holders, roster: &[Candidate]) -> usize {
    BTreeSet::from_iter(holders.iter().map(|peer| roster[peer.0 as usize].site)).len()
}

#[test]
fn any_sizes_keep_as_many_sites_as_have_room() {
    for seed in 0..1000 {
        let rng = &mut Rng::new(seed);
        let (peers, sites) = (rng.pick(&[3, 4, 6, 12, 40]), rng.pick(&[2, 3, 4, 9]));
        let slot_bytes = rng.pick(&[1, 3, 10, 30]) * 1_000_000;
        let peer = |id| {
            let size = rng.pick(&[1, 1, 2, 5, 40]) * GB;
            let ration = Some((size / slot_bytes).min(SLOTS.into()) as u32);
            Candidate { ration, ..candidate(id, rng.below(sites), size) }
        };
        let mut roster: Vec<_> = (0..peers).map(peer).collect();
        let room_in = |site| {
            let peers = roster.iter().filter(|it| u64::from(it.site.0) == site);
            peers.filter_map(|it| it.ration).sum::<u32>()
        };
        // A site counts for one copy of everything at most, and the others have a little to spare.
        let part = |room| if room >= SLOTS { SLOTS } else { room * 97 / 100 };
        let copies = (0..sites).map(room_in).map(part).sum::<u32>() / SLOTS;
        let table = target(&roster, SLOTS);
        let fewest = table.iter().map(|holders| sites_of(holders, &roster)).min().unwrap();
        assert!(fewest >= copies.min(3) as usize, "seed {seed}: {fewest} of {copies}");
        rng.shuffle(&mut roster);
        assert_eq!(target(&roster, SLOTS), table, "seed {seed}");
    }
}

#[test]
fn one_join_moves_few_slots_where_a_site_has_half_of_all_space() {
    let rng = &mut Rng::new(1);
    for slots_per_gb in [None, Some(100), Some(20)] {
        let peer = |id: u32| {
            let size = (10 + rng.below(190)) * GB * if id % 60 == 1 { 60 } else { 1 };
            let ration = slots_per_gb.map(|it| (size * it / GB / 400) as u32);
            Candidate { ration, ..candidate(id, (id % 60).into(), size) }
        };
        let all: Vec<_> = (0..4000).map(peer).collect();
        let (before, after) = (target(&all[1..], DEFAULT_SLOTS), target(&all, DEFAULT_SLOTS));
        let pairs = before.iter().zip(&after);
        let moved: usize = pairs.map(|(a, b)| b.iter().filter(|it| !a.contains(it)).count()).sum();
        println!("{slots_per_gb:?}: {moved} copies move");
        assert!(moved < 3 * DEFAULT_SLOTS as usize / 200, "{slots_per_gb:?}: {moved}");
    }
}

#[test]
fn a_host_without_which_no_majority_is_up_puts_every_slot_at_risk() {
    let peers =
        [("a-0", "a", 1), ("b-0", "b", 1), ("c-0", "c", 1), ("a-1", "a", 1), ("d-0", "d", 1)];
    assert_eq!(fabric(&peers, 5).at_risk(), (0, 0));
    let four = fabric(&peers[..4], 4);
    let risk = four.view.exposure().host.as_ref().unwrap();
    assert_eq!(risk.text, "the loss of host a would stop 1000 of 1000 slots");
    assert_eq!(four.view.exposure().site.as_ref().unwrap().slots_stopped, SLOTS);
}

#[test]
fn risk_counts_the_peers_that_are_down_already() {
    let peers =
        [("a-0", "a", 1), ("b-0", "b", 1), ("c-0", "c", 1), ("d-0", "d", 1), ("e-0", "e", 1)];
    for (count, after_repair) in [(4, SLOTS), (5, 0)] {
        let mut fabric = fabric(&peers[..count], count);
        assert_eq!(fabric.at_risk(), (0, 0));
        fabric.kill([3]);
        assert!(fabric.at_risk().1 > 0);
        fabric.run(3600);
        assert_eq!((fabric.slots_on(3), fabric.at_risk()), (0, (0, after_repair)));
    }
}
