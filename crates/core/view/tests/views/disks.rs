//! Disks that are full, failing or hung lose their slots, and peers settle once they have caught up.

use crate::fabric::Fabric;
use selvedge_types::operation::Order;
use selvedge_types::*;
use selvedge_view::*;

const SLOT_BYTES: u64 = 900;

/// Space for this many slots.
fn space(slots: usize) -> Option<Space> {
    Some(Space { capacity: slots as u64 * 1000, slot_bytes: SLOT_BYTES })
}

impl Fabric {
    fn report(&mut self, number: u32, condition: Condition, space: Option<Space>) {
        let (peer, incarnation) = (PeerId(number), self.incarnation(number));
        let disk = Disk { condition, space, size: None };
        assert_eq!(self.decide(vec![Edit::Disk { peer, incarnation, disk }]), 1);
        self.slow.retain(|other| *other != peer);
        self.slow.extend((condition != Condition::Sound).then_some(peer));
    }

    fn held(&self, number: u32) -> usize {
        self.view.slots_of(PeerId(number)).len()
    }

    fn writers(&self, config: &SlotConfig) -> usize {
        config.holders.iter().filter(|&&peer| self.view.member(peer).unwrap().can_write()).count()
    }

    #[track_caller]
    fn assert_writers(&self, least: usize) {
        for (slot, config) in self.slots() {
            assert!(config.next.is_none() && self.writers(&config) >= least, "{slot}: {config:?}");
        }
    }
}

#[test]
fn a_bad_disk_loses_its_roles_at_once_its_slots_soon_and_gets_both_back_when_sound() {
    for condition in [Condition::Full, Condition::Failing] {
        let mut fabric = Fabric::new(6, 3, 256);
        let (home, held) = (fabric.owners(), fabric.held(0));
        fabric.report(0, condition, None);
        assert!(!fabric.owners().contains(&Some(PeerId(0))));
        assert_ne!(fabric.view.proposer(), Some(PeerId(0)));
        fabric.run(14);
        assert_eq!((fabric.moves, fabric.held(0)), (0, held));
        fabric.run(10);
        fabric.assert_writers(3);
        fabric.run(30 * 86_400);
        assert!(fabric.view.is_up(PeerId(0)) && fabric.held(0) == 0);
        fabric.report(0, Condition::Sound, None);
        fabric.run(60);
        assert_eq!((fabric.owners(), fabric.held(0)), (home, held));
    }
}

#[test]
fn a_move_that_leaves_a_slot_on_two_full_disks_gives_way_to_new_peers() {
    let mut fabric = Fabric::new(3, 3, 16);
    (1..3).for_each(|number| fabric.report(number, Condition::Full, space(16)));
    fabric.kill([0]);
    fabric.order(Order::DeclareLost, 0);
    fabric.run(60);
    let is_shrinking = |config: SlotConfig| config.next.is_some_and(|next| next.len() == 2);
    assert!(fabric.slots().any(|(_, config)| is_shrinking(config)));
    fabric.start([0]);
    fabric.grow_to(6);
    fabric.run(120);
    fabric.assert_writers(3);
}

#[test]
fn a_failing_disk_leaves_its_roles_to_full_ones() {
    let mut fabric = Fabric::new(3, 3, 16);
    (0..3).for_each(|number| fabric.report(number, Condition::Full, None));
    assert!(fabric.owners().contains(&Some(PeerId(0))));
    fabric.report(0, Condition::Failing, None);
    assert!(fabric.owners().iter().all(|owner| owner.is_some_and(|it| it != PeerId(0))));
}

#[test]
fn a_disk_that_hangs_gets_the_grace_time_of_a_peer() {
    let mut fabric = Fabric::new(6, 3, 64);
    let (peer, incarnation) = (PeerId(1), fabric.incarnation(1));
    fabric.decide(vec![Edit::Stalled { peer, incarnation, stalled: true }]);
    fabric.slow.push(peer);
    fabric.run(599);
    assert_eq!(fabric.moves, 0);
    fabric.run(10);
    fabric.assert_writers(3);
}

#[test]
fn three_full_disks_hand_everything_to_three_joiners() {
    let mut fabric = Fabric::new(3, 3, 64);
    (0..3).for_each(|number| fabric.report(number, Condition::Full, space(60)));
    fabric.run(60);
    assert_eq!(fabric.moves, 0);
    fabric.grow_to(6);
    fabric.run(60);
    fabric.assert_writers(3);
}

#[test]
fn a_disk_too_small_for_its_share_stays_out_until_it_is_larger() {
    let mut fabric = Fabric::new(6, 3, 256);
    let held = fabric.held(0);
    fabric.report(0, Condition::Full, space(held * 9 / 10));
    fabric.run(60);
    fabric.report(0, Condition::Sound, space(held * 9 / 10));
    fabric.start([0]);
    let moves = fabric.moves;
    fabric.run(86_400);
    assert_eq!((fabric.held(0), fabric.moves), (0, moves));
    assert!(fabric.view.describe(PeerId(0)).unwrap().notes[0].contains("too small"));
    fabric.report(0, Condition::Sound, space(held * 2));
    fabric.run(60);
    assert_eq!(fabric.held(0), held);
}

#[test]
fn in_a_nearly_full_fabric_slots_go_only_where_they_fit() {
    let mut fabric = Fabric::new(6, 6, 256);
    let limits: Vec<_> = (0..6).map(|number| fabric.held(number) + 4).collect();
    (1..6)
        .for_each(|number| fabric.report(number, Condition::Sound, space(limits[number as usize])));
    let held = fabric.held(0);
    fabric.report(0, Condition::Full, space(held * 9 / 10));
    for _ in 0..120 {
        fabric.run(1);
        assert!((1..6).all(|number| fabric.held(number) <= limits[number as usize]));
    }
    assert_eq!(fabric.held(0), held - 5 * 4);
    assert_eq!(fabric.planner.deadline(), Time::NEVER);
    // One roomy peer takes the rest, though the target would spread them.
    fabric.report(3, Condition::Sound, None);
    fabric.run(120);
    assert!(fabric.view.slots_of(PeerId(0)).all(|it| fabric.view.slot(it).has_member(PeerId(3))));
}

#[test]
fn schedule_6_a_holder_that_is_down_beside_a_full_one_is_replaced_at_once() {
    let mut fabric = Fabric::new(5, 5, 256);
    fabric.kill([0]);
    fabric.report(1, Condition::Full, None);
    fabric.run(5);
    fabric.assert_writers(2);
    assert!(fabric.held(0) > 0, "its other slots get their grace time");
    fabric.run(700);
    fabric.assert_writers(3);
    assert_eq!(fabric.view.unusual_slots().len(), 0);
}

#[test]
fn a_move_waits_for_a_bad_disk_that_would_be_one_of_two() {
    let mut fabric = Fabric::new(3, 3, 4);
    fabric.kill([0]);
    fabric.report(1, Condition::Failing, None);
    fabric.order(Order::DeclareLost, 0);
    fabric.run(600);
    assert_eq!(fabric.moves, 0);
}

#[test]
fn a_peer_settles_only_once_it_has_caught_up() {
    let mut fabric = Fabric::new(3, 3, 16);
    let home = fabric.owners();
    fabric.kill([1]);
    let earlier = fabric.view.member(PeerId(1)).unwrap().since;
    fabric.start([1]);
    fabric.slow.push(PeerId(1));
    fabric.planner.request_edit(
        fabric.now,
        &fabric.view,
        PeerId(1),
        MemberRequest::CaughtUp { since: earlier },
    );
    fabric.run(3600);
    assert!(!fabric.owners().contains(&Some(PeerId(1))));
    fabric.slow.clear();
    fabric.run(1);
    assert_eq!(fabric.owners(), home);
}

#[test]
fn a_snapshot_keeps_what_members_said_of_their_disks() {
    let mut fabric = Fabric::new(4, 4, 8);
    let before = fabric.view.placement_digest();
    fabric.report(2, Condition::Sound, space(7));
    assert_ne!(fabric.view.placement_digest(), before);
    let snapshot = fabric.view.snapshot();
    let decoded = View::decode(snapshot.clone()).unwrap();
    assert_eq!(decoded.member(PeerId(2)), fabric.view.member(PeerId(2)));
    assert!((1..12).all(|cut| View::decode(snapshot.slice(..snapshot.len() - cut)).is_err()));
    fabric.report(2, Condition::Sound, None);
    assert_eq!(fabric.view.placement_digest(), before);
}

#[test]
fn after_any_trouble_with_disks_the_fabric_reaches_its_target_and_rests() {
    for seed in 0..150 {
        let rng = &mut Rng::new(seed);
        let peers = 3 + rng.below(8) as u32;
        let mut fabric = Fabric::new(peers, 1 + rng.below(5) as u32, 32);
        fabric.planner = Planner::new(Tuning::draw(rng));
        let word = |fabric: &Fabric, number, disk| Edit::Disk {
            peer: PeerId(number),
            incarnation: fabric.incarnation(number),
            disk,
        };
        for _ in 0..25 {
            let number = rng.below(peers.into()) as u32;
            let condition = rng.pick(&[Condition::Sound, Condition::Full, Condition::Failing]);
            let space = rng.pick(&[None, space(3), space(20)]);
            fabric.decide(vec![match rng.below(5) {
                0 => fabric.failure(number),
                1 => fabric.admission(number, TrustLevel::Doubted),
                _ => word(&fabric, number, Disk { condition, space, size: None }),
            }]);
            let seconds = rng.pick(&[0, 1, 20, 700]);
            fabric.run(seconds);
        }
        fabric.start(0..peers);
        fabric.decide((0..peers).map(|number| word(&fabric, number, Disk::default())).collect());
        fabric.run(3600);
        assert_eq!(fabric.planner.deadline(), Time::NEVER, "seed {seed}");
        fabric.assert_at_target();
        fabric.assert_writers(3);
    }
}

#[test]
fn stand_ins_are_in_sites_of_their_own() {
    let mut fabric = Fabric::new(6, 3, 16);
    (0..6).for_each(|number| fabric.report(number, Condition::Full, None));
    fabric.run(20);
    fabric.kill([1]);
    assert_eq!(fabric.view.stand_ins()[..], [0, 2, 4].map(PeerId));
}

#[test]
fn the_slots_with_the_fewest_readable_copies_are_repaired_first() {
    let mut fabric = Fabric::new(12, 12, 512);
    fabric.report(0, Condition::Failing, None);
    fabric.kill([1]);
    assert_eq!(fabric.decide(vec![Edit::Evict(PeerId(0)), Edit::Out(PeerId(1))]), 2);
    let edits = crate::fabric::with_cx(fabric.now, &mut Default::default(), |cx| {
        fabric.planner.plan(cx, &fabric.view)
    });
    let readable = |edit: &Edit| match *edit {
        Edit::StartMove { slot, .. } => {
            Some(fabric.view.slot(slot).holders.iter().filter(|it| it.0 > 1).count())
        }
        _ => None,
    };
    let copies = Vec::from_iter(edits.iter().filter_map(readable));
    assert!(copies.is_sorted() && copies[0] == 1 && copies.contains(&2), "{copies:?}");
}
