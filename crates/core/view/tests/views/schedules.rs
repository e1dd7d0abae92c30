//! Schedules that broke an earlier design, or another system.

use crate::fabric::{Fabric, role};
use selvedge_types::operation::Order;
use selvedge_types::*;
use selvedge_view::*;

#[test]
fn schedule_5_a_build_that_places_differently_refuses_the_view() {
    let fabric = Fabric::new(4, 4, 1);
    let holders = fabric.view.slot(SlotId(0)).holders;
    let spare = (0..4).map(PeerId).find(|peer| !holders.contains(peer)).unwrap();
    let replacing = |index: usize| {
        let mut next = holders.clone();
        next[index] = spare;
        fabric.view.prepare(vec![Edit::StartMove { slot: SlotId(0), next }]).0
    };
    let forked = Change { digest: replacing(1).digest, ..replacing(0) };
    assert!(matches!(fabric.view.apply(&forked), Err(ApplyError::Digest { .. })));
}

#[test]
fn schedule_5_no_process_stays_up_under_rules_that_it_does_not_know() {
    let mut fabric = Fabric::new(3, 3, 4);
    for number in 0..3 {
        assert_eq!(fabric.view.prepare(vec![Edit::Rules(RULES + 1)]).1.up_count(), number as usize);
        let mut upgraded = fabric.admission(number, TrustLevel::Trusted);
        if let Edit::Admit { rules, .. } = &mut upgraded {
            *rules += 1;
        }
        fabric.decide(vec![upgraded]);
    }
    let (change, raised) = fabric.view.prepare(vec![Edit::Rules(RULES + 1)]);
    assert_eq!(fabric.view.apply(&change), Err(ApplyError::Rules(RULES + 1)));
    assert_eq!(View::decode(raised.snapshot()), Err(DecodeError::Rules(RULES + 1)));
    assert!(raised.check(&fabric.admission(0, TrustLevel::Trusted)).is_err());
}

#[test]
fn schedule_8_a_long_cut_shrinks_no_roster_and_starts_no_move() {
    let mut fabric = Fabric::new(40, 40, 256);
    fabric.kill(22..40);
    fabric.run(30 * 86_400);
    assert_eq!(
        fabric.decide((22..40).map(PeerId).flat_map(|p| [Edit::Out(p), Edit::Remove(p)]).collect()),
        0
    );
    assert_eq!(
        (fabric.view.roster_len(), fabric.view.unusual_slots().len(), fabric.moves),
        (40, 0, 0)
    );
}

#[test]
fn schedule_8_joiners_that_vanish_leave_a_majority() {
    let mut fabric = Fabric::new(3, 3, 4);
    assert_eq!(fabric.start(3..7), 2);
    fabric.kill(3..5);
    assert_eq!(fabric.start(5..7), 0);
    assert!(fabric.view.up_count() * 2 > fabric.view.roster_len());
}

#[test]
fn schedule_9_moves_to_a_dead_peer_are_cancelled() {
    let mut fabric = Fabric::new(6, 7, 256);
    fabric.slow = vec![PeerId(6)];
    fabric.grow_to(7);
    fabric.run(5);
    assert!(fabric.view.slots_of(PeerId(6)).len() > 0);
    fabric.kill([6]);
    fabric.run(1);
    assert_eq!(fabric.view.slots_of(PeerId(6)).len(), 0);
}

#[test]
fn a_move_that_runs_out_of_time_gets_twice_as_long() {
    let mut fabric = Fabric::new(3, 4, 1);
    fabric.slow = vec![PeerId(3)];
    fabric.grow_to(4);
    fabric.order(Order::Drain, 0);
    let mut attempts = Vec::new();
    for _ in 0..40 {
        fabric.run(3600);
        attempts.push(fabric.view.slot(SlotId(0)).placed);
    }
    let hours: Vec<_> = attempts.chunk_by(PartialEq::eq).map(<[_]>::len).collect();
    assert_eq!(hours, [6, 12, 22]);
}

#[test]
fn schedule_9_moves_that_cannot_finish_starve_no_repair() {
    for joiners in [1, 5] {
        let mut fabric = Fabric::new(9, 14, 1024);
        fabric.slow = (9..9 + joiners).map(PeerId).collect();
        fabric.grow_to(9 + joiners);
        fabric.run(5);
        fabric.kill([0]);
        fabric.run(900);
        let starved = |((_, config), goal): &((SlotId, SlotConfig), Holders)| {
            config.up.len() < 3 && !goal.iter().any(|peer| fabric.slow.contains(peer))
        };
        let is_free = |goal: &Holders| !goal.iter().any(|peer| fabric.slow.contains(peer));
        assert!(fabric.view.target().into_iter().filter(is_free).count() > 100);
        assert_eq!(fabric.slots().zip(fabric.view.target()).filter(starved).count(), 0);
    }
}

#[test]
fn trap_5_joins_and_removals_during_a_handover_leave_one_owner_a_version() {
    let mut fabric = Fabric::new(5, 5, 32);
    fabric.order(Order::Remove, 0);
    for step in 0..12 {
        fabric.start([5 + step]);
        fabric.run(2);
        let late = View::decode(fabric.view.snapshot()).unwrap();
        assert_eq!(late.proposer(), fabric.view.proposer());
        assert!((0..600).map(|number| late.owner(&role(number))).eq(fabric.owners()));
    }
    assert!(fabric.view.was_removed("p0"));
}

#[test]
fn trap_9_two_layouts_under_one_version_cannot_share_a_chain() {
    let fabric = Fabric::new(5, 5, 32);
    let (_, ours) = fabric.view.prepare(vec![fabric.failure(1)]);
    let (_, theirs) = fabric.view.prepare(vec![fabric.failure(2)]);
    assert_eq!(ours.version(), theirs.version());
    assert_ne!(ours.placement_digest(), theirs.placement_digest());
    assert!(matches!(ours.apply(&theirs.prepare(Vec::new()).0), Err(ApplyError::Digest { .. })));
}

#[test]
fn the_rise_of_the_rules_marks_older_processes_down_and_lets_none_of_them_up() {
    let mut fabric = Fabric::new(4, 4, 4);
    fabric.view = View::decode(fabric.view.snapshot()).unwrap().under_rules(RULES - 1).into();
    let mut old = fabric.admission(3, TrustLevel::Trusted);
    let Edit::Admit { rules, incarnation, .. } = &mut old else { unreachable!() };
    *rules -= 1;
    let up = Edit::Up { peer: PeerId(3), incarnation: *incarnation };
    assert_eq!(fabric.decide(vec![old, Edit::Rules(RULES)]), 2);
    assert_eq!((fabric.view.up_count(), fabric.view.is_up(PeerId(3))), (3, false));
    assert!(fabric.view.check(&up).is_err());
}
