use crate::fabric::Fabric;
use selvedge_types::operation::Order;
use selvedge_types::{PeerId, Rng, SiteId};
use selvedge_view::{Candidate, Condition, DEFAULT_SLOTS, Disk, Edit, Space, target};
use std::collections::BTreeSet;

const GB: u64 = 1_000_000_000;
const CHUNK_BYTES: u64 = 4 << 20;
/// More than a peer with few roles keeps back from chunks.
const KEPT_BYTES: u64 = 140 << 20;

fn roster(peers: u32, sites: u32, mut size: impl FnMut(u32) -> u64) -> Vec<Candidate> {
    let site = |id| SiteId((id % sites) as u16);
    let peer = |id| Candidate {
        region: None,
        peer: PeerId(id),
        site: site(id),
        host: PeerId(id),
        weight: 1,
        size: Some(size(id)),
        ration: None,
        is_firm: false,
    };
    (0..peers).map(peer).collect()
}

/// Writes the largest chunks to random slots, and says how full the fabric is when the first disk is.
fn percent_at_first_full_disk(roster: &[Candidate]) -> f64 {
    let (table, rng) = (target(roster, DEFAULT_SLOTS), &mut Rng::new(1));
    for holders in &table {
        let sites: BTreeSet<_> = holders.iter().map(|peer| roster[peer.0 as usize].site).collect();
        assert_eq!(sites.len(), 3);
    }
    let sizes = roster.iter().filter_map(|it| it.size);
    let mut room: Vec<u64> = sizes.clone().map(|it| (it - KEPT_BYTES) / CHUNK_BYTES).collect();
    let mut copies = 0;
    loop {
        for peer in &table[rng.below(table.len() as u64) as usize] {
            let Some(left) = room[peer.0 as usize].checked_sub(1) else {
                return 100.0 * (copies * CHUNK_BYTES) as f64 / sizes.sum::<u64>() as f64;
            };
            (room[peer.0 as usize], copies) = (left, copies + 1);
        }
    }
}

#[test]
fn no_disk_of_1_to_20_times_the_smallest_fills_before_the_fabric_is_85_percent_full() {
    let (rng, least) = (&mut Rng::new(1), 10 * GB);
    let rosters = [
        ("evenly spread", roster(4000, 60, |_| least + rng.below(19 * least))),
        ("half small", roster(4000, 60, |_| rng.pick(&[least, 20 * least]))),
        ("few small", roster(4000, 60, |id| if id % 101 == 0 { least } else { 20 * least })),
        ("few large", roster(4000, 60, |id| if id % 101 == 0 { 20 * least } else { least })),
        ("20 peers", roster(20, 10, |id| least * u64::from(id + 1))),
    ];
    for (name, roster) in rosters {
        let percent = percent_at_first_full_disk(&roster);
        println!("{name}: {percent:.1}%");
        assert!(percent >= 85.0, "{name}: {percent:.1}%");
    }
}

#[test]
fn a_peer_that_joins_or_leaves_moves_a_few_times_its_share_at_most() {
    let rng = &mut Rng::new(1);
    let all = roster(4000, 60, |_| 10 * GB + rng.below(190 * GB));
    let (before, after) = (target(&all[1..], DEFAULT_SLOTS), target(&all, DEFAULT_SLOTS));
    let arrivals = before
        .iter()
        .zip(&after)
        .flat_map(|(old, new)| new.iter().filter(move |peer| !old.contains(peer)));
    let (own, moved) = (arrivals.clone().filter(|peer| peer.0 == 0).count(), arrivals.count());
    println!("the peer takes {own} copies, and {moved} move");
    assert!(moved <= 4 * own, "{moved}");
}

#[test]
fn any_mix_of_sizes_and_weights_fills_every_slot_whatever_its_order() {
    for seed in 0..300 {
        let rng = &mut Rng::new(seed);
        let mut roster = roster(rng.pick(&[1, 2, 3, 4, 9, 40]), rng.pick(&[1, 2, 3, 9]), |_| 0);
        for peer in &mut roster {
            peer.size = rng.pick(&[None, Some(0), Some(GB), Some(20 * GB), Some(u64::MAX)]);
            peer.weight = rng.pick(&[1, 3, u16::MAX]);
        }
        let slots = rng.pick(&[1, 7, 300]);
        let table = target(&roster, slots);
        let distinct = table.iter().map(|it| it.iter().collect::<BTreeSet<_>>().len());
        assert!(distinct.into_iter().all(|count| count == roster.len().min(3)), "seed {seed}");
        rng.shuffle(&mut roster);
        assert_eq!(target(&roster, slots), table, "seed {seed}");
    }
}

impl Fabric {
    fn tell(&mut self, numbers: std::ops::Range<u32>, disk: Disk) {
        let edit = |it| Edit::Disk { peer: PeerId(it), incarnation: self.incarnation(it), disk };
        self.decide(numbers.map(edit).collect());
    }

    fn out(&self) -> usize {
        self.view.members().filter(|(_, member)| member.out).count()
    }
}

/// A disk of 1,000 MB whose slots, of which each of ten peers has 300, take `slot_kb` each.
fn disk(condition: Condition, slot_kb: Option<u64>) -> Disk {
    let space = slot_kb.map(|kb| Space { capacity: GB, slot_bytes: kb * 1000 });
    Disk { condition, space, size: Some(GB) }
}

#[test]
fn a_size_sets_the_share_and_a_weight_counts_in_the_others_sizes() {
    let mut fabric = Fabric::new(10, 10, 1000);
    fabric.tell(0..3, Disk { size: Some(GB), ..Disk::default() });
    fabric.tell(3..6, Disk { size: Some(3 * GB), ..Disk::default() });
    fabric.run(60);
    fabric.assert_at_target();
    for (peer, due) in [(0, 150), (3, 450), (9, 300)] {
        let held = fabric.view.slots_of(PeerId(peer)).len();
        assert!(held.abs_diff(due) <= due / 10, "peer {peer} has {held}");
    }
}

#[test]
fn a_peer_at_its_size_goes_out_only_if_the_others_have_room_and_returns_after_a_deletion() {
    let mut fabric = Fabric::new(10, 10, 1000);
    fabric.tell(0..10, disk(Condition::Sound, Some(3000)));
    fabric.run(60);
    fabric.tell(0..2, disk(Condition::Full, Some(3300)));
    fabric.run(60);
    assert_eq!(fabric.out(), 0);

    fabric.tell(2..10, disk(Condition::Sound, Some(2000)));
    fabric.run(60);
    assert_eq!(fabric.out(), 2);
    fabric.tell(0..2, disk(Condition::Sound, Some(3300)));
    fabric.tell(2..10, disk(Condition::Sound, None));
    fabric.run(120);
    assert_eq!(fabric.out(), 0);
}

#[test]
fn a_fabric_is_not_full_while_a_full_peers_slots_move_to_others_with_room() {
    let mut fabric = Fabric::new(4, 4, 400);
    fabric.tell(0..4, disk(Condition::Sound, None));
    fabric.run(60);
    fabric.tell(0..1, disk(Condition::Full, Some(3300)));
    fabric.slow = (0..4).map(PeerId).collect();
    fabric.run(20);
    assert!(fabric.view.unusual_slots().len() > 0 && !fabric.view.is_full());
    assert!(fabric.view.has_room_beside(&[0, 1, 2].map(PeerId)));
    assert!(!fabric.view.has_room_beside(&[1, 2, 3].map(PeerId)));
}

#[test]
fn a_drop_on_a_full_fabric_gives_every_peer_time_to_free_its_share() {
    let mut fabric = Fabric::new(10, 10, 1000);
    fabric.tell(0..10, disk(Condition::Full, Some(3300)));
    fabric.run(60);
    fabric.tell(2..10, disk(Condition::Sound, None));
    fabric.run(10);
    fabric.tell(0..1, disk(Condition::Sound, None));
    assert_eq!(fabric.out(), 0);
    fabric.run(10);
    assert_eq!(fabric.out(), 1);
}

#[test]
fn a_full_fabric_waits_for_two_holders_that_are_away_and_refills_nothing() {
    let mut fabric = Fabric::new(10, 10, 1000);
    fabric.tell(0..10, disk(Condition::Full, Some(3300)));
    fabric.kill([0, 1]);
    fabric.run(700);
    assert_eq!((fabric.out(), fabric.view.unusual_slots().len()), (2, 0));
}

#[test]
fn one_peer_at_its_size_does_not_fill_a_fabric_whose_other_peers_have_none() {
    let mut fabric = Fabric::new(10, 10, 1000);
    fabric.tell(0..1, disk(Condition::Full, Some(3300)));
    assert!(!fabric.view.is_full());
    fabric.run(60);
    assert_eq!(fabric.out(), 1);
}

#[test]
fn a_fabric_does_not_seem_full_while_a_full_peers_slots_move_to_where_they_fit() {
    let mut fabric = Fabric::new(10, 10, 1000);
    let full = disk(Condition::Full, Some(3300));
    fabric.tell(0..10, disk(Condition::Sound, Some(3300)));
    fabric.run(60);
    fabric.tell(0..1, full);
    // The least room that is enough.
    for slot_bytes in (0..3300).rev().step_by(10) {
        if fabric.view.is_full() {
            fabric.tell(1..10, disk(Condition::Sound, Some(slot_bytes)));
        }
    }
    fabric.slow.extend((1..10).map(PeerId));
    fabric.run(60);
    assert_eq!(fabric.out(), 1);
    assert_ne!(fabric.view.unusual_slots().len(), 0);
    assert!(!fabric.view.is_full());
}

/// Of four peers, the last has no memory, and this `space`. The first dies or is drained.
/// Says how many slots the last then has.
fn slots_of_the_only_spare(space: Option<Space>, is_drained: bool) -> usize {
    let mut fabric = Fabric::new(4, 4, 400);
    fabric.run(60);
    fabric.tell(3..4, Disk { space: Some(Space::without_memory(space)), ..Disk::default() });
    if is_drained {
        fabric.order(Order::Drain, 0);
    } else {
        fabric.kill([0]);
    }
    fabric.run(4000);
    fabric.view.slots_of(PeerId(3)).len()
}

#[test]
fn slots_that_no_other_peer_can_take_go_to_one_without_memory_as_far_as_its_disk_allows() {
    for is_drained in [false, true] {
        assert_eq!(slots_of_the_only_spare(None, is_drained), 400);
        let space = Space { capacity: 400_000, slot_bytes: 1000 };
        assert_eq!(slots_of_the_only_spare(Some(space), is_drained), 360);
    }
}

#[test]
fn repairs_that_wait_for_a_peers_memory_do_not_hold_up_the_rest() {
    let mut fabric = Fabric::new(4, 4, 400);
    fabric.run(60);
    fabric.tell(3..4, Disk { space: Some(Space::without_memory(None)), ..Disk::default() });
    fabric.slow = vec![PeerId(3)];
    fabric.kill([0]);
    fabric.run(4000);
    let tried = fabric.view.slots_of(PeerId(3)).len();
    assert!(tried > 300, "some repairs have begun");
    assert_eq!(tried, 400, "the other slots get their turn");
}

/// Four peers whose slots take `slot_kb` each. A fifth of the same size joins, and the first is
/// drained. The newcomer's word on its space has yet to come.
fn after_a_replacement(slot_kb: u64) -> Fabric {
    let mut fabric = Fabric::new(4, 4, 400);
    let space = Some(Space { capacity: GB / 16 * 15, slot_bytes: slot_kb * 1000 });
    fabric.tell(0..4, Disk { space, ..disk(Condition::Sound, None) });
    fabric.run(60);
    fabric.grow_to(5);
    fabric.tell(4..5, disk(Condition::Sound, None));
    fabric.run(120);
    fabric.order(Order::Drain, 0);
    fabric.run(600);
    fabric
}

#[test]
fn a_newcomer_gets_no_more_than_its_share_if_the_others_know_that_more_would_not_fit() {
    let fabric = after_a_replacement(3000);
    let held = fabric.view.slots_of(PeerId(4)).len();
    assert!((300..=306).contains(&held), "the newcomer has {held} slots");
    assert!(fabric.view.has_no_room_for_slots_of(PeerId(0)));
}

#[test]
fn a_replacement_ends_if_every_share_fits() {
    let fabric = after_a_replacement(2750);
    assert_eq!(fabric.view.slots_of(PeerId(0)).len(), 0);
    fabric.assert_at_target();
}

#[test]
fn a_dead_peers_replacement_gets_every_slot_beside_a_larger_peer() {
    let mut fabric = Fabric::new(3, 3, 400);
    let space = |size| Some(Space { capacity: size / 16 * 15, slot_bytes: 2_200_000 });
    fabric.tell(0..2, Disk { space: space(GB), ..disk(Condition::Sound, None) });
    let large = Disk { space: space(2 * GB), size: Some(2 * GB), ..disk(Condition::Sound, None) };
    fabric.tell(2..3, large);
    fabric.grow_to(4);
    fabric.tell(3..4, disk(Condition::Sound, None));
    fabric.kill([0]);
    fabric.order(Order::Remove, 0);
    fabric.run(1200);
    assert_eq!(fabric.view.slots_of(PeerId(3)).len(), 400);
}

/// The peers that stay hand slots to the newcomer, and no move may fill them as far again.
#[test]
#[should_panic(expected = "the drain waits")]
fn known_issue_a_replacement_ends_past_nine_tenths_if_the_same_sizes_held_everything() {
    assert_eq!(after_a_replacement(3000).view.slots_of(PeerId(0)).len(), 0, "the drain waits");
}
