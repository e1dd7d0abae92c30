//! Drawn fabrics of uneven sites and hosts, whose disks fill and empty while peers come and go.

use crate::fabric::{Fabric, applicant};
use selvedge_types::operation::Order;
use selvedge_types::{FabricId, PeerId, Rng, SlotConfig, SmolStr};
use selvedge_view::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const GB: u64 = 1_000_000_000;

struct Disks {
    fabric: Fabric,
    capacities: Vec<u64>,
    slot_bytes: u64,
}

impl Disks {
    /// `peers` are each a host, a site and a capacity.
    fn new(peers: &[(u64, u64, u64)], slots: u32, have_sizes: bool) -> Disks {
        let cast = (0..).zip(peers).map(|(number, &(host, site, _))| Applicant {
            name: format!("h{host}-{number}").into(),
            ..applicant(number, site as u32)
        });
        let (cast, (declared, grace)) = (Vec::from_iter(cast), Default::default());
        let founding =
            Founding { fabric: FabricId(7), slots, members: cast.clone(), declared, grace };
        let view = View::found_with_sizes(founding, |it| have_sizes.then_some(peers[it].2));
        let mut fabric = Fabric { cast, ..Fabric::of(view.unwrap()) };
        let mut started = 0;
        while started < peers.len() {
            started += fabric.start(started as u32..peers.len() as u32);
        }
        Disks { fabric, capacities: peers.iter().map(|it| it.2).collect(), slot_bytes: 0 }
    }

    /// What the peer says of its disk, with a peer's lag and hysteresis.
    fn word(&self, peer: PeerId, member: &Member) -> Disk {
        let (view, slot_bytes) = (&self.fabric.view, self.slot_bytes);
        let capacity = self.capacities[peer.0 as usize];
        let held = view.slots_of(peer).len() as u64 * slot_bytes;
        let times = 2 + u64::from(member.disk.space.is_some());
        let says = times * held > capacity || view.asks_for_slot_bytes(peer, times * slot_bytes);
        let is_near = |it: &Space| it.slot_bytes.abs_diff(slot_bytes) <= it.slot_bytes / 16;
        let kept = member.disk.space.filter(|it| member.out || says && is_near(it));
        let space = kept.or((says && held > 0).then_some(Space { capacity, slot_bytes }));
        let condition = if held > capacity { Condition::Full } else { Condition::Sound };
        Disk { condition, space, ..member.disk }
    }

    fn run(&mut self, steps: u64, seconds: u64) {
        for _ in 0..steps {
            let edit = |(peer, member): (PeerId, &Member)| {
                let (disk, incarnation) = (self.word(peer, member), member.incarnation?);
                (member.is_up() && disk != member.disk).then_some(Edit::Disk {
                    peer,
                    incarnation,
                    disk,
                })
            };
            let words = Vec::from_iter(self.fabric.view.members().filter_map(edit));
            if !words.is_empty() {
                self.fabric.decide(words);
            }
            self.fabric.run(seconds);
        }
    }

    /// How many sites or hosts every slot could have, if no disk were over two thirds full.
    fn due(&self, domain: impl Fn(&Member) -> String) -> usize {
        let (view, mut room) = (&self.fabric.view, BTreeMap::<_, u64>::new());
        for (peer, member) in view.members().filter(|(_, it)| it.is_up() && !it.draining) {
            let fit = self.capacities[peer.0 as usize] * 2 / 3 / self.slot_bytes;
            *room.entry(domain(member)).or_default() += fit;
        }
        let slots = u64::from(view.slot_count());
        (room.values().map(|&it| it.min(slots)).sum::<u64>() / slots).min(3) as usize
    }

    fn fewest(&self, domain: impl Fn(&Member) -> String) -> usize {
        let of = |peer| domain(self.fabric.view.member(peer).unwrap());
        let count = |it: SlotConfig| BTreeSet::from_iter(it.holders.into_iter().map(of)).len();
        self.fabric.slots().map(|(_, config)| count(config)).min().unwrap()
    }
}

fn host(member: &Member) -> String {
    member.name.split('-').next().unwrap().into()
}

fn site(member: &Member) -> String {
    member.site.0.to_string()
}

/// Lets everything come to rest, and checks where the copies are.
fn check_at_rest(disks: &mut Disks, do_hosts_roam: bool, seed: u64) {
    disks.run(60, 1);
    disks.run(400, 30);
    let moves = disks.fabric.moves;
    disks.run(100, 30);
    assert!(disks.fabric.moves == moves, "seed {seed}: slots keep moving");
    if disks.fabric.slots().all(|(_, config)| config.missing.is_empty()) {
        assert!(disks.fewest(host) >= disks.due(host), "seed {seed}: too few hosts");
        assert!(
            do_hosts_roam || disks.fewest(site) >= disks.due(site),
            "seed {seed}: too few sites"
        );
        assert_eq!(disks.fabric.view.exposure().slots_avoidable, 0, "seed {seed}");
    }
}

fn check(seed: u64) {
    const SLOTS: u32 = 256;
    let rng = &mut Rng::new(seed);
    let (sites, have_sizes, do_roam) = (1 + rng.below(5), rng.below(4) > 0, rng.below(4) == 0);
    let mut peers = Vec::new();
    for host in 0..rng.pick(&[3, 4, 5, 8]) {
        let (home, capacity) = (rng.below(sites), rng.pick(&[100, 500, 500, 8000]) * GB);
        for _ in 0..rng.pick(&[1, 1, 2, 3]) {
            peers.push((host, if do_roam { rng.below(sites) } else { home }, capacity));
        }
    }
    let mut disks = Disks::new(&peers, SLOTS, have_sizes);
    let mut sorted = disks.capacities.clone();
    sorted.sort_unstable();
    // What fits without the two largest peers.
    let most = sorted.iter().rev().skip(2).sum::<u64>() / 3 / u64::from(SLOTS);
    for _ in 0..4 {
        let goal = most * rng.pick(&[2, 20, 40, 70]) / 100;
        let (trouble, who) = (rng.below(4), rng.below(peers.len() as u64) as usize);
        let is_struck = |it: &usize| match trouble {
            1 => peers[*it].0 == peers[who].0,
            2 => peers[*it].1 == peers[who].1,
            _ => false,
        };
        let mut struck = Vec::from_iter((0..peers.len()).filter(is_struck).map(|it| it as u32));
        struck.truncate(peers.len() / 3);
        let name = disks.fabric.cast[who].name.clone();
        if trouble == 3 {
            disks.fabric.decide(vec![Edit::Order(Order::Drain(name.clone()))]);
        }
        disks.fabric.kill(struck.clone());
        let (from, steps) = (disks.slot_bytes, rng.pick(&[1, 10, 100]));
        for step in 1..=steps {
            disks.slot_bytes = (from * (steps - step) + goal * step) / steps;
            disks.run(2, 1);
        }
        check_at_rest(&mut disks, do_roam, seed);
        disks.fabric.start(struck);
        disks.fabric.decide(vec![Edit::Order(Order::Undrain(name))]);
        check_at_rest(&mut disks, do_roam, seed);
    }
}

#[test]
fn copies_come_to_rest_as_far_apart_as_there_is_room_for() {
    // Each of the later seeds has a shape that few others have.
    (0..150)
        .chain([163, 207, 213, 217, 490, 808, 1189, 1190, 1661, 1744, 2228, 2941, 2957])
        .for_each(check);
}

#[test]
#[should_panic(expected = "seed 6707: too few sites")]
fn known_issue_a_slot_of_a_nearly_full_fabric_can_rest_in_too_few_sites() {
    check(6707);
}

#[test]
fn small_sites_with_no_sizes_keep_a_copy_of_what_fits() {
    let small = [0, 1, 2].map(|it| (it, it, 500 * GB));
    let peers = [small, [(3, 3, 8000 * GB); 3]].concat();
    // They fill slowly and are never put out, or at a stroke and come back.
    for first in [100, 1100] {
        let mut disks = Disks::new(&peers, 1000, false);
        for gb in (first..=1100).step_by(20) {
            disks.slot_bytes = gb * GB / 1000;
            disks.run(30, 1);
            assert!(first == 1100 || disks.fewest(host) >= 2, "{gb} GB");
        }
        disks.run(120, 1);
        assert_eq!(disks.fewest(host), 2);
    }
}

#[test]
fn a_small_site_that_was_out_before_it_was_needed_comes_back() {
    let peers = [0, 1, 2, 3].map(|it| (it, it, if it == 0 { 500 } else { 8000 } * GB));
    let mut disks = Disks::new(&[&peers[..], &peers[3..]].concat(), 1000, false);
    disks.slot_bytes = GB;
    disks.run(120, 1);
    assert!(disks.fabric.view.member(PeerId(0)).unwrap().out);
    disks.fabric.decide(vec![Edit::Order(Order::Drain("h1-1".into()))]);
    disks.run(120, 1);
    assert!((350..450).contains(&disks.fabric.view.slots_of(PeerId(0)).len()));
}

#[test]
fn a_repair_does_not_wait_while_peers_get_their_first_rations() {
    let small = [0, 1, 2].map(|it| (it, it, 500 * GB));
    let mut disks = Disks::new(&[small, [(3, 3, 8000 * GB); 3]].concat(), 1000, true);
    disks.run(60, 1);
    disks.slot_bytes = 700 * GB / 1000;
    disks.fabric.decide(vec![disks.fabric.failure(5), Edit::Out(PeerId(5))]);
    disks.fabric.history = Some(Vec::new());
    disks.run(1, 1);
    let views = disks.fabric.history.unwrap();
    let is_rationed = |view: &&Arc<View>| view.members().any(|it| it.1.ration.slots.is_some());
    assert!(views.iter().find(is_rationed).unwrap().unusual_slots().len() > 0);
}

#[test]
fn thousands_of_small_peers_fill_without_a_storm() {
    let rng = &mut Rng::new(1);
    let peer = |id: u64| {
        let size = (10 + rng.below(190)) * GB * if id % 60 == 1 { 120 } else { 1 };
        (id, id % 60, size)
    };
    let peers = Vec::from_iter((0..4000).map(peer));
    let mut disks = Disks::new(&peers, DEFAULT_SLOTS, true);
    let small: u64 = peers.iter().filter(|it| it.1 != 1).map(|it| it.2).sum();
    for percent in [78, 86, 94, 102] {
        disks.slot_bytes = small / 2 / u64::from(DEFAULT_SLOTS) * percent / 100;
        disks.run(12, 10);
    }
    disks.run(60, 10);
    let (version, moves) = (disks.fabric.view.version(), disks.fabric.moves);
    disks.run(30, 10);
    println!("{moves} moves in {version} views");
    assert_eq!(disks.fabric.view.version(), version);
    // The small sites had two copies of every slot, and must give up a quarter of those.
    assert!(moves < 2 * DEFAULT_SLOTS as usize / 3, "{moves}");
    assert!(disks.fabric.view.members().all(|(_, member)| !member.out));
}

#[test]
fn a_peer_that_is_about_to_settle_keeps_the_slots_that_need_its_site() {
    let small = [0, 1, 2].map(|it| (it, it, 500 * GB));
    let mut disks = Disks::new(&[small, [(3, 3, 8000 * GB); 3]].concat(), 1000, true);
    disks.run(60, 1);
    let fabric = &mut disks.fabric;
    // They were full for the grace time, and have freed some space since.
    for condition in [Condition::Full, Condition::Sound] {
        for peer in [0, 1].map(PeerId) {
            let disk = Disk { condition, ..fabric.view.member(peer).unwrap().disk };
            let incarnation = fabric.incarnation(peer.0);
            fabric.decide(vec![Edit::Disk { peer, incarnation, disk }, Edit::Evict(peer)]);
            assert!(fabric.view.member(peer).unwrap().out);
        }
    }
    for _ in 0..60 {
        disks.run(1, 1);
        assert_eq!(disks.fewest(site), 3);
    }
    disks.fabric.assert_at_target();
}

impl Fabric {
    /// The peers' disks are in this condition, with no room beside what they hold unless it is sound.
    fn turn(&mut self, peers: &[u32], condition: Condition) {
        let word = |&number: &u32| {
            let (peer, incarnation) = (PeerId(number), self.incarnation(number));
            let capacity = self.view.slots_of(peer).len() as u64 * 1000;
            let space =
                (condition != Condition::Sound).then_some(Space { capacity, slot_bytes: 1000 });
            let disk = Disk { condition, space, ..self.view.member(peer).unwrap().disk };
            Edit::Disk { peer, incarnation, disk }
        };
        self.decide(peers.iter().map(word).collect());
    }

    /// How many slots have copies that share a site or a host.
    fn crowded(&self) -> usize {
        self.slots().filter(|(_, it)| self.view.crowding(&it.holders) > (0, 0, 0)).count()
    }
}

/// The small sites can't write for a day, though what they hold should fit.
fn after_a_long(trouble: Condition) -> Fabric {
    let small = [0, 1, 2].map(|it| (it, it, 500 * GB));
    let mut fabric = Disks::new(&[small, [(3, 3, 8000 * GB); 3]].concat(), 1000, true).fabric;
    fabric.run(60);
    for (condition, seconds) in [(trouble, 86_400), (Condition::Sound, 1)] {
        fabric.turn(&[0, 1, 2], condition);
        fabric.run(seconds);
    }
    fabric
}

#[test]
fn peers_that_are_about_to_settle_count_as_room_elsewhere() {
    let mut fabric = after_a_long(Condition::Failing);
    assert!(fabric.view.exposure().slots_avoidable > 0);
    fabric.run(600);
    fabric.assert_copies_apart(Some("s3"), Some("h3"));
}

#[test]
fn small_sites_that_stay_full_keep_a_copy_of_each_slot() {
    let mut fabric = after_a_long(Condition::Full);
    let lost = fabric.view.exposure().host.as_ref().map_or(0, |risk| risk.slots_lost);
    assert_eq!(lost, 0, "one host has every copy");
    assert_eq!(fabric.crowded(), 1000, "two holders must take each slot's writes");
    fabric.run(600);
    fabric.assert_copies_apart(Some("s3"), Some("h3"));
}

/// Peers 0 and 1 are alone in their sites.
fn four_in_three_sites(have_sizes: bool) -> Fabric {
    Disks::new(&[0, 1, 2, 3].map(|it| (it, it.min(2), 500 * GB)), 256, have_sizes).fabric
}

#[test]
fn a_disk_that_another_program_fills_costs_no_site_until_that_has_lasted() {
    for have_sizes in [false, true] {
        let mut fabric = four_in_three_sites(have_sizes);
        for seconds in [2, 2, 14, 60, 590] {
            for (condition, seconds) in [(Condition::Full, seconds), (Condition::Sound, 30)] {
                fabric.turn(&[0], condition);
                fabric.run(seconds);
                assert_eq!(fabric.crowded(), 0, "{condition:?} for {seconds} s");
            }
        }
        fabric.turn(&[0], Condition::Full);
        fabric.run(610);
        assert_eq!(fabric.view.slots_of(PeerId(0)).len(), 0, "new chunks must get a third copy");
        fabric.turn(&[0], Condition::Sound);
        fabric.run(30);
        assert_eq!(fabric.crowded(), 0);
    }
}

#[test]
fn after_15_s_a_full_disk_keeps_only_the_slots_that_need_its_site_and_take_writes() {
    // Each has the peers' hosts and sites, the one that is full, and how many slots it keeps.
    let cases: [(&[_], _, _); 4] = [
        (&[(0, 0), (1, 1), (2, 2), (3, 2)], 3, 0),
        (&[(0, 0), (1, 1), (2, 2), (3, 3)], 0, 0),
        (&[(0, 0), (1, 1), (2, 2), (3, 2)], 0, 256),
        (&[(0, 0), (1, 0), (2, 0), (3, 0)], 0, 0),
    ];
    for (peers, full, kept) in cases {
        let peers = Vec::from_iter(peers.iter().map(|&(host, site)| (host, site, 500 * GB)));
        let mut fabric = Disks::new(&peers, 256, false).fabric;
        let (crowded, held) = (fabric.crowded(), fabric.view.slots_of(PeerId(full)).len());
        fabric.turn(&[full], Condition::Full);
        for (seconds, left) in [(14, held), (16, kept)] {
            fabric.run(seconds);
            assert_eq!(fabric.view.slots_of(PeerId(full)).len(), left, "{peers:?}");
            assert_eq!((fabric.crowded(), fabric.view.full_slots()), (crowded, 0), "{peers:?}");
        }
    }
}

#[test]
fn a_full_disk_that_is_a_slots_only_second_host_gives_way_to_another_after_15_s() {
    let peers = [(0, 0), (1, 1), (1, 1)].map(|(host, site)| (host, site, 500 * GB));
    let mut disks = Disks::new(&peers, 256, false);
    let fabric = &mut disks.fabric;
    fabric.turn(&[0], Condition::Full);
    fabric.run(60);
    assert_eq!(fabric.view.full_slots(), 256);
    fabric.cast.push(Applicant { name: "h2-3".into(), ..applicant(3, 1) });
    fabric.grow_to(4);
    fabric.run(30);
    assert_eq!(fabric.view.full_slots(), 0);
    assert!(disks.fewest(host) >= 2);
}

#[test]
fn a_slot_that_refuses_writes_gives_up_one_site_and_no_more() {
    let peers = [0, 1, 2, 3, 4].map(|it| (it, it.min(2), 500 * GB));
    let mut disks = Disks::new(&peers, 256, false);
    disks.fabric.turn(&[0], Condition::Full);
    disks.fabric.run(60);
    disks.fabric.turn(&[1], Condition::Full);
    disks.fabric.run(14);
    assert_eq!((disks.fewest(site), disks.fabric.view.full_slots()), (3, 256));
    disks.fabric.run(10);
    assert_eq!((disks.fewest(site), disks.fabric.view.full_slots()), (2, 0));
}

#[test]
fn a_repair_that_would_cost_a_site_is_given_up_when_the_holder_returns() {
    let mut fabric = four_in_three_sites(false);
    fabric.slow = vec![PeerId(2), PeerId(3)];
    fabric.decide(vec![fabric.failure(0), Edit::Out(PeerId(0))]);
    fabric.run(10);
    assert!(fabric.view.unusual_slots().len() > 0);
    fabric.start([0]);
    fabric.slow.clear();
    fabric.run(10);
    assert_eq!(fabric.crowded(), 0);
}

#[test]
fn a_full_holder_that_stays_holds_up_no_other_holders_drain() {
    let peers = [0, 1, 2, 3, 4, 5].map(|it| (it, it.min(1 + it % 2), 500 * GB));
    let mut fabric = Disks::new(&peers, 256, false).fabric;
    fabric.turn(&[0], Condition::Full);
    fabric.run(30);
    fabric.decide(vec![Edit::Order(Order::Drain("h2-2".into()))]);
    fabric.run(30);
    assert_eq!((fabric.view.slots_of(PeerId(2)).len(), fabric.crowded()), (0, 0));
}

#[test]
fn a_full_fabric_that_is_emptied_keeps_its_sites_in_whatever_order_its_peers_say_so() {
    for seed in 0..40 {
        let (rng, mut order) = (&mut Rng::new(seed), [0, 1, 2, 3, 4, 5]);
        let have_sizes = seed % 2 == 0;
        let mut disks = Disks::new(&order.map(|it| (it, it / 2, 500 * GB)), 1000, have_sizes);
        disks.slot_bytes = rng.pick(&[960, 1030, 1200]) * GB / 1000;
        disks.run(60, 1);
        rng.shuffle(&mut order);
        let before = disks.fabric.crowded();
        for second in 0..60 {
            if let Some(&peer) = order.get(second / 2).filter(|_| second % 2 == 0) {
                disks.fabric.turn(&[peer as u32], Condition::Sound);
            }
            disks.fabric.run(1);
            assert!(disks.fabric.crowded() <= before, "seed {seed}, after {second} s");
        }
        assert!(!have_sizes || disks.fabric.moves == 0, "seed {seed}");
    }
}

#[test]
fn a_peer_that_was_too_small_returns_once_the_others_have_less() {
    for is_the_only_one_with_a_size in [false, true] {
        let peers = [0, 1, 2, 3].map(|it| (it, it, if it == 0 { 500 } else { 8000 } * GB));
        let mut disks = Disks::new(&peers, 1000, false);
        let disk =
            Disk { size: is_the_only_one_with_a_size.then_some(500 * GB), ..Disk::default() };
        let (peer, incarnation) = (PeerId(0), disks.fabric.incarnation(0));
        disks.fabric.decide(vec![Edit::Disk { peer, incarnation, disk }]);
        for (slot_bytes, is_out) in [(GB, true), (GB * 8 / 10, true), (GB / 10, false)] {
            disks.slot_bytes = slot_bytes;
            disks.run(120, 1);
            assert_eq!(disks.fabric.view.slots_of(peer).len() == 0, is_out, "{slot_bytes}");
        }
    }
}

#[test]
fn no_peer_is_emptied_for_stand_ins_when_all_have_room_again() {
    let mut fabric = Disks::new(&[0, 1, 2, 3].map(|it| (it, it, 500 * GB)), 256, false).fabric;
    for condition in [Condition::Full, Condition::Sound] {
        fabric.turn(&[0, 1, 2, 3], condition);
        fabric.run(120);
    }
    fabric.assert_at_target();
    assert_eq!(fabric.moves, 0);
}

/// Each peer has a site of its own. The large ones have no size.
fn small_beside_large(small: u64, large: u64) -> Disks {
    let peer = |it| (it, it, if it < small { 500 } else { 80_000 } * GB);
    let mut disks = Disks::new(&Vec::from_iter((0..small + large).map(peer)), 256, false);
    for number in 0..small as u32 {
        let (peer, incarnation) = (PeerId(number), disks.fabric.incarnation(number));
        let disk = Disk { size: Some(500 * GB), ..Disk::default() };
        disks.fabric.decide(vec![Edit::Disk { peer, incarnation, disk }]);
    }
    disks.run(30, 1);
    disks
}

#[test]
fn peers_that_reach_their_sizes_hand_slots_to_those_that_have_none() {
    for (small, large) in [(2, 2), (3, 2), (5, 1), (6, 2)] {
        // The large ones can hold one copy each, and the small ones seven tenths of their sizes.
        let most = small * 500 * GB * 7 / 10 / (3 - large) / 256;
        for steps in [1, 20] {
            let mut disks = small_beside_large(small, large);
            for step in 1..=steps {
                disks.slot_bytes = most * step / steps;
                disks.run(10, 1);
                assert_eq!(disks.fabric.view.full_slots(), 0, "{small}+{large}, {step}/{steps}");
            }
        }
    }
}

fn drain_beside_a_brief_lack_of_room(orders: &[fn(SmolStr) -> Order]) {
    let mut fabric =
        Disks::new(&[0, 1, 2, 3, 4, 5].map(|it| (it, it / 2, 500 * GB)), 256, false).fabric;
    fabric.run(60);
    let disk = Disk { space: Some(Space { capacity: 1000, slot_bytes: 1000 }), ..Disk::default() };
    let fill = Edit::Disk { peer: PeerId(1), incarnation: fabric.incarnation(1), disk };
    fabric.decide(vec![fill]);
    for order in orders {
        assert_eq!(fabric.decide(vec![Edit::Order(order("h0-0".into()))]), 1);
    }
    fabric.run(10);
    assert_eq!(fabric.crowded(), 0);
    fabric.turn(&[1], Condition::Sound);
    fabric.run(10);
    assert_eq!((fabric.view.slots_of(PeerId(0)).len(), fabric.crowded()), (0, 0));
}

#[test]
fn a_drain_waits_for_a_peer_of_its_site_that_has_no_room_for_a_moment() {
    drain_beside_a_brief_lack_of_room(&[Order::Drain]);
}

#[test]
fn so_does_the_removal_of_a_running_peer_that_was_declared_lost() {
    drain_beside_a_brief_lack_of_room(&[Order::Remove, Order::DeclareLost]);
}

/// Until a move has ended, a write needs two of the old holders.
#[test]
#[should_panic(expected = "slots refuse writes while they move")]
fn known_issue_small_sites_that_fill_before_their_slots_have_moved_refuse_writes() {
    let small = [0, 1, 2].map(|it| (it, it, 500 * GB));
    let mut disks = Disks::new(&[small, [(3, 3, 8000 * GB); 3]].concat(), 1000, true);
    disks.run(60, 1);
    (disks.slot_bytes, disks.fabric.slow) = (800 * GB / 1000, [3, 4, 5].map(PeerId).into());
    disks.run(10, 1);
    let refusing = disks.fabric.view.full_slots();
    disks.fabric.slow.clear();
    disks.run(60, 1);
    assert_eq!(disks.fabric.view.full_slots(), 0);
    assert_eq!(refusing, 0, "slots refuse writes while they move");
}

#[test]
fn full_peers_hand_slots_over_though_their_roles_keep_much_of_their_sizes_back() {
    let mut disks = small_beside_large(2, 2);
    disks.capacities[..2].fill(380 * GB);
    disks.slot_bytes = 560 * GB / 256;
    disks.run(14, 1);
    assert!(disks.fabric.view.is_full());
    disks.run(16, 1);
    assert_eq!(disks.fabric.view.full_slots(), 0);
}
