use crate::fabric::Fabric;
use selvedge_types::operation::Order;
use selvedge_types::*;
use selvedge_view::{Condition, Disk, Edit, Planner, RULES, Tuning, View};

#[test]
fn a_site_restart_moves_no_slot_and_each_of_its_roles_twice() {
    let mut fabric = Fabric::new(200, 10, 4096);
    let (home, site) = (fabric.owners(), || (0..200).step_by(10));
    fabric.kill(site());
    let away = fabric.owners();
    for (home, away) in home.iter().zip(&away) {
        assert_eq!(home != away, home.unwrap().0 % 10 == 0);
    }
    fabric.run(15);
    fabric.start(site());
    fabric.run(19);
    assert_eq!(fabric.owners(), away);
    fabric.run(3600);
    assert_eq!((fabric.owners(), fabric.moves), (home, 0));
    assert_eq!(fabric.planner.deadline(), Time::NEVER);
}

#[test]
fn a_peer_that_returns_while_it_is_being_replaced_keeps_its_slots() {
    let mut fabric = Fabric::new(12, 4, 256);
    fabric.kill([5]);
    fabric.slow = (0..12).map(PeerId).collect();
    fabric.run(700);
    assert!(fabric.slots().any(|(_, config)| config.next.is_some()));
    fabric.start([5]);
    fabric.slow.retain(|&peer| peer != PeerId(5));
    fabric.run(60);
    fabric.slow.clear();
    fabric.run(600);
    fabric.assert_at_target();
    assert_eq!(fabric.moves, 0);
}

#[test]
fn a_peer_that_flaps_waits_longer() {
    let mut fabric = Fabric::new(5, 5, 16);
    for _ in 0..3 {
        fabric.kill([1]);
        fabric.start([1]);
    }
    fabric.run(79);
    assert!(!fabric.view.member(PeerId(1)).unwrap().settled);
    fabric.run(2);
    assert!(fabric.view.member(PeerId(1)).unwrap().settled);
}

#[test]
fn growth_by_joins_ends_balanced_and_moves_little() {
    for founders in [1, 3] {
        let mut fabric = Fabric::new(founders, 12, 8192);
        fabric.grow_to(300);
        fabric.run(60);
        fabric.assert_at_target();
        assert!(
            fabric
                .view
                .members()
                .all(|(p, _)| fabric.view.slots_of(p).len() * 300 * 100 <= 3 * 8192 * 115)
        );
        assert!(fabric.moves <= 3 * 8192, "{}", fabric.moves);
    }
}

#[test]
fn a_lost_peer_is_replaced_after_the_grace_time_and_removed_after_days() {
    let mut fabric = Fabric::new(12, 4, 256);
    fabric.kill([5]);
    fabric.run(599);
    assert_eq!(fabric.moves, 0);
    fabric.run(30);
    fabric.assert_at_target();
    assert!(fabric.slots().all(|(_, config)| config.up.len() == 3));
    assert!(!fabric.view.was_removed("p5"));
    fabric.run(7 * 86_400);
    assert!(fabric.view.was_removed("p5"));
    assert_eq!(fabric.start([5]), 0);
}

#[test]
fn a_lost_site_gets_an_hour() {
    let mut fabric = Fabric::new(12, 4, 256);
    fabric.kill([0, 4, 8]);
    fabric.run(3599);
    assert_eq!(fabric.moves, 0);
    fabric.run(30);
    assert!(fabric.slots().all(|(_, config)| config.up.len() == 3));
}

#[test]
fn peers_leave_until_two_are_left_and_the_third_last_must_be_down() {
    let mut fabric = Fabric::new(5, 2, 64);
    for number in 0..3 {
        if number == 2 {
            assert!(fabric.view.has_order(&Order::Remove("p2".into())).is_err());
            fabric.kill([2]);
        }
        fabric.order(Order::Remove, number);
        fabric.run(30);
        assert_eq!(fabric.view.roster_len(), 4 - number as usize);
        assert_eq!(fabric.view.is_redundant(), number < 2);
        fabric.assert_at_target();
    }
    assert!(
        fabric.view.has_order(&Order::Remove("p4".into())).unwrap_err().contains("fewer than two")
    );
}

#[test]
fn a_removal_that_an_earlier_release_ordered_leaves_no_single_peer() {
    let mut fabric = Fabric::new(2, 2, 4);
    fabric.view = View::decode(fabric.view.snapshot()).unwrap().under_rules(3).into();
    assert_eq!(fabric.decide(vec![Edit::Order(Order::Remove("p1".into())), Edit::Rules(RULES)]), 2);
    fabric.run(600);
    assert_eq!(fabric.view.slots_of(PeerId(1)).len(), 4);
    assert_eq!(fabric.view.check(&Edit::Remove(PeerId(1))), Err("one peer would be left"));
}

#[test]
fn a_leaver_stays_while_it_is_up_and_says_that_it_still_serves() {
    for is_killed in [false, true] {
        let mut fabric = Fabric::new(5, 2, 64);
        let tuning = Tuning { parting: Duration::from_secs(2), ..Tuning::default() };
        fabric.planner = Planner::new(tuning);
        fabric.order(Order::Remove, 4);
        for _ in 0..60 {
            fabric.run(1);
            fabric.planner.on_still_serving(fabric.now, PeerId(4));
        }
        assert!(fabric.view.is_parting(PeerId(4)));
        if is_killed {
            fabric.kill([4]);
        }
        fabric.run(if is_killed { 1 } else { 3 });
        assert!(fabric.view.was_removed("p4"));
    }
}

#[test]
fn of_two_removals_in_one_view_only_one_may_take_the_last_spare_peer() {
    let mut fabric = Fabric::new(4, 4, 16);
    let orders = ["p0", "p1"].map(|name| Edit::Order(Order::Remove(name.into())));
    assert_eq!(fabric.decide(orders.into()), 1);
}

#[test]
fn peers_that_have_yet_to_settle_take_a_leavers_slots() {
    let mut fabric = Fabric::new(3, 3, 64);
    for number in [0, 1] {
        fabric.kill([number]);
        fabric.run(700);
        fabric.start([number]);
        // A stalled peer does not settle, however long the next one is away.
        let (peer, incarnation) = (PeerId(number), fabric.incarnation(number));
        fabric.decide(vec![Edit::Stalled { peer, incarnation, stalled: true }]);
    }
    fabric.start([0, 1]);
    fabric.grow_to(4);
    fabric.order(Order::Remove, 2);
    fabric.run(10);
    assert!([0, 1].iter().all(|&number| fabric.view.member(PeerId(number)).unwrap().out));
    assert!(fabric.view.was_removed("p2"));
    assert!(fabric.slots().all(|(_, config)| config.up.len() == 3));
}

#[test]
fn a_peer_that_is_drained_or_leaving_holds_slots_while_no_third_peer_can() {
    for order in [Order::Drain, Order::Remove] {
        let mut fabric = Fabric::new(4, 4, 64);
        fabric.kill([3]);
        fabric.order(order, 0);
        fabric.run(700);
        assert!(fabric.slots().all(|(_, config)| config.up.len() == 3));
        fabric.start([3]);
        fabric.run(10);
        assert_eq!(fabric.view.slots_of(PeerId(0)).len(), 0);
    }
}

#[test]
fn three_peers_are_not_redundant_once_a_lost_one_holds_nothing() {
    let mut fabric = Fabric::new(3, 3, 16);
    fabric.kill([2]);
    fabric.order(Order::DeclareLost, 2);
    fabric.run(10);
    assert_eq!((fabric.view.roster_len(), fabric.view.is_redundant()), (3, false));
    fabric.start([2]);
    fabric.run(10);
    assert!(fabric.view.is_redundant());
}

#[test]
fn a_drain_never_costs_a_copy() {
    let mut fabric = Fabric::new(4, 4, 64);
    fabric.order(Order::Drain, 0);
    let second = Order::Drain("p1".into());
    assert!(fabric.view.has_order(&second).unwrap_err().contains("three copies"));
    assert_eq!(fabric.decide(vec![Edit::Order(second)]), 0);
    fabric.run(30);
    assert!(fabric.slots().all(|(_, config)| config.up.len() == 3));
}

#[test]
fn a_move_waits_for_every_next_holder() {
    let mut fabric = Fabric::new(3, 4, 16);
    fabric.slow = vec![PeerId(3)];
    fabric.grow_to(4);
    fabric.run(600);
    assert!(fabric.moves == 0 && fabric.view.unusual_slots().len() > 0);
    fabric.slow.clear();
    fabric.run(10);
    fabric.assert_at_target();
}

/// Two holders of slot 0, lost past the grace time.
fn incomplete() -> (Fabric, [u32; 2]) {
    let mut fabric = Fabric::new(12, 12, 64);
    let holders = fabric.view.slot(SlotId(0)).holders;
    let lost = [holders[0].0, holders[1].0];
    fabric.kill(lost);
    fabric.run(700);
    let config = fabric.view.slot(SlotId(0));
    assert_eq!((&config.missing[..], config.up.len()), (&holders[..2], 3));
    assert!(config.holders.contains(&holders[2]));
    (fabric, lost)
}

#[test]
fn an_incomplete_slot_is_whole_again_once_its_holders_return() {
    let (mut fabric, [first, second]) = incomplete();
    fabric.start([first]);
    fabric.run(100);
    assert_eq!(fabric.view.slot(SlotId(0)).missing[..], [PeerId(second)]);
    fabric.start([second]);
    fabric.run(100);
    assert_eq!(fabric.view.unusual_slots().len(), 0);
    assert_eq!(fabric.view.slot(SlotId(0)).floor, ViewVersion(0));
    fabric.assert_at_target();
}

#[test]
fn a_drained_peer_has_slots_to_go_for_as_long_as_one_misses_it() {
    let (mut fabric, lost) = incomplete();
    fabric.order(Order::Drain, lost[0]);
    let slots = |fabric: &Fabric| fabric.view.describe(PeerId(lost[0])).unwrap().slots;
    fabric.run(100);
    assert_eq!(fabric.view.slots_of(PeerId(lost[0])).len(), 0);
    assert!(slots(&fabric) > 0);
    fabric.start(lost);
    fabric.run(200);
    assert_eq!((fabric.view.unusual_slots().len(), slots(&fabric)), (0, 0));
}

#[test]
fn missing_holders_that_return_full_hand_their_data_to_two_others() {
    let (mut fabric, lost) = incomplete();
    fabric.start(lost);
    let disk = Disk { condition: Condition::Full, ..Disk::default() };
    let report = |it| Edit::Disk { peer: PeerId(it), incarnation: fabric.incarnation(it), disk };
    fabric.decide(lost.map(report).into());
    let stand_in = *fabric.view.slot(SlotId(0)).holders.last().unwrap();
    fabric.slow = vec![PeerId(lost[0]), PeerId(lost[1]), stand_in];
    fabric.run(30);
    let config = fabric.view.slot(SlotId(0));
    assert!(config.missing.len() == 2 || !config.holders.contains(&stand_in), "{config:?}");
    fabric.slow.pop();
    fabric.run(100);
    assert_eq!(fabric.view.unusual_slots().len(), 0);
    fabric.assert_at_target();
}

/// The fabric fills after a refill, and the slot's holders from `first_lacking` on lack some chunk.
fn return_to_a_full_fabric(first_lacking: usize) {
    let (mut fabric, lost) = incomplete();
    fabric.start(lost);
    let disk = Disk { condition: Condition::Full, ..Disk::default() };
    let report = |it| Edit::Disk { peer: PeerId(it), incarnation: fabric.incarnation(it), disk };
    fabric.decide((0..12).map(report).collect());
    fabric.slow = fabric.view.slot(SlotId(0)).holders[first_lacking..].to_vec();
    fabric.run(10);
    assert!(fabric.view.slot(SlotId(0)).missing.is_empty(), "the slot is still incomplete");
}

#[test]
fn in_a_full_fabric_missing_holders_take_the_places_of_the_stand_ins() {
    return_to_a_full_fabric(1);
}

#[test]
fn in_a_full_fabric_two_missing_holders_make_a_slot_whole_without_its_survivor() {
    return_to_a_full_fabric(0);
}

/// Fills the disks of `peers`, which lack some chunk of every slot.
fn fill(fabric: &mut Fabric, peers: &[PeerId]) {
    let disk = Disk { condition: Condition::Full, ..Disk::default() };
    let report =
        |&peer: &PeerId| Edit::Disk { peer, incarnation: fabric.incarnation(peer.0), disk };
    fabric.decide(peers.iter().map(report).collect());
    fabric.slow.extend(peers);
}

#[test]
fn a_slot_whose_holders_are_all_full_is_made_whole_on_peers_with_room() {
    for full in 0..=2 {
        let (mut fabric, lost) = incomplete();
        let holders = fabric.view.slot(SlotId(0)).holders;
        fabric.start(lost);
        fill(&mut fabric, &[&holders[..], &lost.map(PeerId)[..full]].concat());
        fabric.run(30);
        assert!(fabric.view.slot(SlotId(0)).missing.is_empty(), "with {full} full");
    }
}

#[test]
fn a_slot_that_no_two_disks_can_hold_waits_until_peers_with_room_join() {
    let (mut fabric, lost) = incomplete();
    fabric.start(lost);
    fill(&mut fabric, &Vec::from_iter((0..12).map(PeerId)));
    // One holder has everything, and the slot must not rest on that one alone.
    fabric.slow.retain(|peer| peer.0 != lost[0]);
    fabric.run(600);
    assert_eq!(fabric.view.slot(SlotId(0)).missing.len(), 2);
    let version = fabric.view.version();
    fabric.run(600);
    assert_eq!(fabric.view.version(), version, "the planner goes round in circles");
    fabric.grow_to(14);
    fabric.run(60);
    assert!(fabric.view.slot(SlotId(0)).missing.is_empty());
}

#[test]
fn a_survivor_makes_way_for_a_missing_holder_only_once_two_have_its_data() {
    for (outgoing, applies) in [(0, 0), (2, 1)] {
        let (mut fabric, [first, _]) = incomplete();
        fabric.start([first]);
        let (slot, mut next) = (SlotId(0), fabric.view.slot(SlotId(0)).holders);
        next[outgoing] = PeerId(first);
        assert_eq!(fabric.decide(vec![Edit::StartMove { slot, next }]), 1);
        let placed = fabric.view.version();
        assert_eq!(fabric.decide(vec![Edit::Shift { slot, placed }]), applies);
        assert_eq!(fabric.view.slot(slot).missing.len(), 2);
    }
}

/// The outgoing holder may have made the second copy of what the named peer had.
#[test]
fn after_an_order_no_holder_makes_way_for_a_missing_one_that_alone_has_everything() {
    let (mut fabric, [first, second]) = incomplete();
    let (slot, mut next) = (SlotId(0), fabric.view.slot(SlotId(0)).holders);
    fabric.order(Order::DeclareLost, second);
    fabric.start([first]);
    fill(&mut fabric, &next);
    next[2] = PeerId(first);
    assert_eq!(fabric.decide(vec![Edit::StartMove { slot, next }]), 1);
    let placed = fabric.view.version();
    assert_eq!(fabric.decide(vec![Edit::Shift { slot, placed }]), 0);
    // A peer with room comes in first.
    fabric.run(30);
    assert!(fabric.view.slot(slot).missing.is_empty());
}

#[test]
fn a_slot_that_misses_three_holders_waits_for_its_stand_ins() {
    let (mut fabric, lost) = incomplete();
    let holders = |fabric: &Fabric| fabric.view.slot(SlotId(0)).holders;
    let survivor = holders(&fabric)[0].0;
    fabric.kill([survivor]);
    fabric.run(700);
    let stand_ins = [holders(&fabric)[0].0, holders(&fabric)[1].0];
    fabric.kill(stand_ins);
    fabric.start([lost[0], lost[1], survivor]);
    fabric.run(4000);
    let config = fabric.view.slot(SlotId(0));
    assert_eq!((config.missing.len(), config.up.len()), (3, 1));
    fabric.start(stand_ins);
    fabric.run(100);
    assert!(fabric.view.slot(SlotId(0)).missing.is_empty());
}

#[test]
fn a_survivor_that_is_replaced_while_it_is_down_is_waited_for_too() {
    let (mut fabric, [first, second]) = incomplete();
    let survivor = fabric.view.slot(SlotId(0)).holders[0];
    fabric.kill([survivor.0]);
    fabric.start([first]);
    fabric.run(100);
    fabric.order(Order::DeclareLost, second);
    assert_eq!(fabric.view.slot(SlotId(0)).missing[..], [survivor]);
    fabric.start([survivor.0]);
    fabric.run(100);
    assert!(fabric.view.slot(SlotId(0)).missing.is_empty());
}

#[test]
fn a_holder_that_returns_wiped_completes_nothing_until_it_is_declared_lost() {
    let (mut fabric, [first, second]) = incomplete();
    fabric.decide(vec![fabric.admission(first, TrustLevel::Blank)]);
    fabric.start([first, second]);
    fabric.run(100);
    assert_eq!(fabric.view.slot(SlotId(0)).missing[..], [PeerId(first)]);
    fabric.order(Order::DeclareLost, first);
    assert_eq!(fabric.view.slot(SlotId(0)).floor, fabric.view.version());
    fabric.run(100);
    assert_eq!(fabric.view.unusual_slots().len(), 0);
    fabric.assert_at_target();
}

/// As after a restore in which one archive is lost, and that host and one more start late. The
/// survivor and the holder that kept its disk have every write between them.
#[test]
#[should_panic(expected = "it waits for an order")]
fn known_issue_a_slot_waits_for_a_wiped_holder_though_its_two_others_are_there() {
    let (mut fabric, [wiped, late]) = incomplete();
    fabric.decide(vec![fabric.admission(wiped, TrustLevel::Blank)]);
    fabric.start([wiped, late]);
    fabric.run(100);
    assert!(fabric.view.slot(SlotId(0)).missing.is_empty(), "it waits for an order");
}

#[test]
fn a_yield_ends_by_itself() {
    let mut fabric = Fabric::new(3, 3, 1);
    let home = fabric.owners();
    fabric.decide(vec![Edit::Yield { slot: SlotId(0), peer: PeerId(0) }]);
    fabric.run(29);
    assert!(!fabric.owners().contains(&Some(PeerId(0))));
    fabric.run(2);
    assert_eq!(fabric.owners(), home);
}

#[test]
fn after_any_churn_the_fabric_reaches_its_target_and_rests() {
    for seed in 0..150 {
        let rng = &mut Rng::new(seed);
        let mut fabric = Fabric::new(1 + rng.below(12) as u32, 1 + rng.below(5) as u32, 32);
        fabric.planner = selvedge_view::Planner::new(selvedge_view::Tuning::draw(rng));
        for _ in 0..25 {
            let number = rng.below(fabric.view.id_limit() as u64 + 1) as u32;
            let order = rng.pick(&[Order::Drain, Order::Undrain, Order::Remove]);
            fabric.decide(vec![match rng.below(5) {
                0 | 1 => fabric.failure(number),
                2 | 3 => fabric.admission(number, TrustLevel::Doubted),
                _ => Edit::Order(order(format!("p{number}").into())),
            }]);
            let seconds = rng.pick(&[0, 1, 3, 700, 4000]);
            fabric.run(seconds);
        }
        fabric.start(0..fabric.view.id_limit() as u32);
        fabric.run(3600);
        assert_eq!(fabric.view.unusual_slots().len(), 0, "seed {seed}");
        assert_eq!(fabric.planner.deadline(), Time::NEVER, "seed {seed}");
        fabric.assert_at_target();
    }
}

#[test]
fn a_holder_that_nobody_can_replace_keeps_its_slots() {
    let mut fabric = Fabric::new(3, 3, 16);
    fabric.kill([2]);
    fabric.run(86_400);
    assert_eq!(fabric.view.slots_of(PeerId(2)).len(), 16);
}

#[test]
fn a_third_copy_does_not_wait_for_the_grace_time_of_a_joiner_that_has_died() {
    let mut fabric = Fabric::new(2, 1, 16);
    fabric.grow_to(5);
    fabric.kill([4]);
    fabric.run(120);
    let is_short = fabric.slots().any(|(_, config)| config.holders.len() < 3);
    assert!(!is_short, "a slot has two holders");
}

#[test]
fn a_new_proposer_gives_a_leaver_that_went_down_with_leftovers_its_grace_time() {
    let mut fabric = Fabric::new(5, 5, 8);
    fabric.order(Order::Drain, 4);
    fabric.run(60);
    fabric.slow.push(PeerId(4));
    fabric.order(Order::Remove, 4);
    fabric.run(10);
    fabric.kill([4]);
    fabric.planner = Planner::new(Tuning::default());
    fabric.planner.on_view(fabric.now, &fabric.view);
    let is_listed = |fabric: &Fabric| fabric.view.roster_len() == 5;
    fabric.run(10);
    assert!(is_listed(&fabric));
    fabric.run(3600);
    assert!(!is_listed(&fabric));
}

#[test]
fn a_sole_holder_is_refilled_only_with_every_absent_peer_listed_as_missing() {
    let mut fabric = Fabric::new(1, 9, 1);
    fabric.slow = (1..20).map(PeerId).collect();
    for number in 1..20 {
        fabric.start([number]);
        fabric.decide(vec![Edit::Settle(PeerId(number))]);
    }
    fabric.kill(0..5);
    fabric.order(Order::DeclareLost, 0);
    fabric.run(fabric.view.grace().peer.as_secs() + 10);
    assert_eq!(fabric.view.slot(SlotId(0)).holders[..], [PeerId(0)], "three is the most");
    fabric.order(Order::DeclareLost, 1);
    fabric.run(10);
    assert_eq!(fabric.view.slot(SlotId(0)).missing[..], [2, 3, 4].map(PeerId));
}

#[test]
fn a_sole_holders_refill_outlasts_a_second_refill_and_a_snapshot() {
    let (mut fabric, slot) = (Fabric::new(1, 9, 1), SlotId(0));
    fabric.slow = (1..20).map(PeerId).collect();
    for number in 1..20 {
        fabric.start([number]);
    }
    let mut lose_two = || {
        for peer in fabric.view.slot(slot).holders.into_iter().take(2) {
            fabric.kill([peer.0]);
            fabric.order(Order::DeclareLost, peer.0);
        }
        fabric.run(60);
        assert!(fabric.view.slot(slot).holders.iter().all(|&it| fabric.view.is_up(it)));
        selvedge_view::View::decode(fabric.view.snapshot()).unwrap().refilled_from_one(slot)
    };
    let first = lose_two();
    assert!(first.is_some());
    assert_eq!(lose_two(), first);
}

#[test]
fn a_leaver_that_goes_down_before_it_has_handed_over_gets_the_grace_time() {
    let is_listed = |fabric: &Fabric| fabric.view.member(PeerId(4)).unwrap().is_listed();
    for has_slots in [true, false] {
        let mut fabric = Fabric::new(5, 5, 8);
        if !has_slots {
            fabric.order(Order::Drain, 4);
            fabric.run(60);
        }
        fabric.slow = (0..5).map(PeerId).collect();
        fabric.order(Order::Remove, 4);
        fabric.run(if has_slots { 10 } else { 1 });
        assert_eq!(fabric.view.slots_of(PeerId(4)).len() > 0, has_slots);
        fabric.kill([4]);
        fabric.slow.clear();
        fabric.run(60);
        assert!(is_listed(&fabric) && fabric.view.slots_of(PeerId(4)).len() == 0, "{has_slots}");
        fabric.run(3600);
        assert!(!is_listed(&fabric));
    }
}

#[test]
fn a_peer_that_died_before_the_order_is_removed_without_a_wait() {
    for is_noticed in [true, false] {
        let mut fabric = Fabric::new(5, 5, 8);
        fabric.slow = (0..5).map(PeerId).collect();
        fabric.kill(is_noticed.then_some(4));
        fabric.order(Order::Remove, 4);
        fabric.run(2);
        fabric.kill([4]);
        fabric.slow.clear();
        fabric.run(60);
        assert_eq!(fabric.view.roster_len(), 4, "{is_noticed}");
    }
}

#[test]
fn a_leaver_that_may_have_a_sole_holders_second_copy_stays_until_it_is_declared_lost() {
    let mut fabric = Fabric::new(1, 9, 1);
    fabric.slow = (1..6).map(PeerId).collect();
    for number in 1..6 {
        fabric.start([number]);
    }
    fabric.order(Order::Remove, 5);
    fabric.run(1);
    fabric.kill([5]);
    fabric.run(7200);
    assert_eq!(fabric.view.roster_len(), 6);
    fabric.order(Order::DeclareLost, 5);
    fabric.run(10);
    assert_eq!(fabric.view.roster_len(), 5);
}

#[test]
fn a_late_word_from_before_a_leaver_held_slots_again_does_not_remove_it() {
    give_a_late_word(false);
}

#[test]
fn nor_does_it_at_a_new_proposer() {
    give_a_late_word(true);
}

fn give_a_late_word(is_planner_new: bool) {
    let (mut fabric, peer) = (Fabric::new(5, 5, 8), PeerId(4));
    fabric.order(Order::Drain, 4);
    fabric.run(60);
    fabric.order(Order::Remove, 4);
    let word = selvedge_view::MemberRequest::HandedOver { since: fabric.view.version() };
    fabric.order(Order::Undrain, 4);
    fabric.run(60);
    fabric.slow.push(peer);
    fabric.order(Order::Remove, 4);
    fabric.run(60);
    if is_planner_new {
        fabric.planner = Planner::new(Tuning::default());
        fabric.planner.on_view(fabric.now, &fabric.view);
    }
    fabric.planner.request_edit(fabric.now, &fabric.view, peer, word);
    fabric.run(60);
    assert!(fabric.view.is_parting(peer));
    fabric.slow.clear();
    fabric.run(10);
    assert!(fabric.view.was_removed("p4"));
}

/// Has the peer, which is down, removed by an order or by time, and says whether it is gone.
fn try_to_shed(fabric: &mut Fabric, number: u32, by_order: bool) -> bool {
    let name = SmolStr::from(format!("p{number}"));
    fabric.decide(Vec::from_iter(by_order.then(|| Edit::Order(Order::Remove(name.clone())))));
    fabric.run(if by_order { 10 } else { 2 * fabric.view.grace().removal.as_secs() });
    fabric.view.was_removed(&name)
}

#[test]
fn a_dead_peer_beside_a_sole_holder_is_not_removed() {
    let mut fabric = Fabric::new(1, 9, 1);
    fabric.slow = (1..6).map(PeerId).collect();
    (1..6).for_each(|number| _ = fabric.start([number]));
    fabric.run(1);
    fabric.kill([5]);
    assert!(!try_to_shed(&mut fabric, 5, true));
    fabric.slow.clear();
    assert!(try_to_shed(&mut fabric, 5, false));
}

#[test]
fn a_dead_peer_is_neither_removed_nor_forgotten_while_it_may_have_an_only_copy() {
    type Step = fn(&mut Fabric, [u32; 2]);
    let cases: [(Step, Step); 4] = [
        (|it, two| it.kill(two), |it, two| _ = it.start(two)),
        (|it, two| it.slow = two.map(PeerId).into(), |it, _| _ = it.slow.pop()),
        (
            |it, _| _ = it.decide(vec![Edit::LoseNames(SlotId(0))]),
            |it, _| {
                let seen = it.view.version();
                it.decide(vec![Edit::Order(Order::AcceptLoss { chunk: None, seen })]);
            },
        ),
        (
            |it, two| it.slow = two.map(PeerId).into(),
            |it, _| it.order(Order::DeclareLost, dead(it)),
        ),
    ];
    fn dead(fabric: &Fabric) -> u32 {
        fabric.view.members().find(|(_, it)| !it.is_up()).unwrap().0.0
    }
    for (case, (harm, mend)) in cases.into_iter().enumerate() {
        for by_order in [true, false] {
            let mut fabric = Fabric::new(12, 12, 1);
            let [dead, two @ ..] = [0, 1, 2].map(|at| fabric.view.slot(SlotId(0)).holders[at].0);
            fabric.kill([dead]);
            fabric.run(3600);
            harm(&mut fabric, two);
            assert!(!try_to_shed(&mut fabric, dead, by_order), "{case} {by_order}");
            mend(&mut fabric, two);
            assert!(try_to_shed(&mut fabric, dead, by_order), "{case} {by_order}");
        }
    }
}

#[test]
fn a_peer_whose_loss_has_ended_stays_until_it_has_handed_over_since() {
    for by_order in [true, false] {
        let (mut fabric, peer) = (Fabric::new(5, 5, 8), PeerId(4));
        let [earlier, last] = [(); 2].map(|()| {
            fabric.kill([4]);
            fabric.order(Order::DeclareLost, 4);
            fabric.run(60);
            fabric.start([4]);
            Edit::Repay { peer, since: fabric.view.version() }
        });
        fabric.kill([4]);
        fabric.view = View::decode(fabric.view.snapshot()).unwrap().into();
        assert_eq!(fabric.decide(vec![earlier]), 0);
        assert!(!try_to_shed(&mut fabric, 4, by_order));
        fabric.decide(vec![last]);
        assert!(try_to_shed(&mut fabric, 4, by_order));
    }
}

#[test]
fn a_new_proposer_waits_only_for_a_leaver_that_has_run_since_the_order() {
    for was_dead in [true, false] {
        let mut fabric = Fabric::new(6, 6, 64);
        fabric.kill(was_dead.then_some(5));
        fabric.order(Order::Remove, 5);
        fabric.slow = (0..6).map(PeerId).collect();
        fabric.run(10);
        fabric.kill([5]);
        fabric.planner = selvedge_view::Planner::new(Default::default());
        fabric.slow.clear();
        fabric.run(60);
        assert_eq!(fabric.view.roster_len(), if was_dead { 5 } else { 6 });
    }
}

#[test]
fn so_does_one_that_gets_the_order_before_its_first_plan() {
    for has_run in [false, true] {
        let mut fabric = Fabric::new(6, 6, 64);
        fabric.planner = Planner::new(Tuning::default());
        fabric.kill([5]);
        fabric.order(Order::Remove, 5);
        if has_run {
            fabric.start([5]);
            fabric.kill([5]);
        }
        fabric.run(60);
        assert_eq!(fabric.view.was_removed("p5"), !has_run);
    }
}

#[test]
fn a_view_begins_no_more_moves_for_a_peer_than_its_pace_and_repairs_go_first() {
    let (mut fabric, lost, paced) = (Fabric::new(8, 8, 4096), PeerId(5), PeerId(6));
    fabric.kill([lost.0]);
    fabric.run(590);
    fabric.order(Order::Drain, paced.0);
    fabric.slow = (0..8).map(PeerId).collect();
    fabric.run(3);
    let (slot, config) = fabric.slots().find(|(_, it)| it.next.is_some()).unwrap();
    let pace = selvedge_view::MemberRequest::Pace { slot, placed: config.placed, moves: 10 };
    fabric.planner.request_edit(fabric.now, &fabric.view, paced, pace);
    (fabric.slow, fabric.history) = (Vec::new(), Some(Vec::new()));
    fabric.run(300);
    fabric.assert_at_target();
    let (mut most, mut are_repairs) = ([0; 2], Vec::new());
    for view in fabric.history.unwrap() {
        let begun = view.unusual_slots().map(|slot| view.slot(slot));
        let begun = begun.filter(|it| it.next.is_some() && it.placed == view.version());
        let (own, others): (Vec<_>, _) = begun.partition(|it| it.has_member(paced));
        most = [most[0].max(own.len()), most[1].max(others.len())];
        if view.member(lost).unwrap().out {
            are_repairs.extend(own.iter().map(|it| it.holders.contains(&lost)));
        }
    }
    assert!(most[0] == 10 && most[1] > 100, "{most:?}");
    let first = are_repairs[..300].iter().filter(|&&it| it).count();
    assert!(first >= 270 && are_repairs.ends_with(&[false; 100]), "{first} of the first 300");
}
