//! The rules of shifts, refills and orders on which the slot protocol's safety rests.

use crate::fabric::{Fabric, founded};
use selvedge_types::operation::Order;
use selvedge_types::{PeerId, SlotConfig, SlotId};
use selvedge_view::{Condition, Disk, Edit, MemberRequest, View};
use std::sync::Arc;

const SLOT: SlotId = SlotId(0);

/// A fabric of one slot, with that slot's holders and four other peers.
fn one_slot() -> (Fabric, [PeerId; 3], [PeerId; 4]) {
    let fabric = Fabric::new(12, 12, 1);
    let holders = fabric.slot().holders.into_inner().unwrap();
    let mut others = (0..12).map(PeerId).filter(|peer| !holders.contains(peer));
    (fabric, holders, std::array::from_fn(|_| others.next().unwrap()))
}

/// The same once `a` has survived a refill with `d` and `e`, and `b` is back.
fn refilled() -> (Fabric, [PeerId; 3], [PeerId; 4]) {
    let (mut fabric, [a, b, c], others @ [d, e, ..]) = one_slot();
    fabric.put_out(&[b, c]);
    fabric.edit(refill(&[a, d, e]));
    fabric.bring_back(b);
    (fabric, [a, b, c], others)
}

fn refill(holders: &[PeerId]) -> Edit {
    Edit::Refill { slot: SLOT, holders: holders.iter().copied().collect() }
}

impl Fabric {
    fn slot(&self) -> SlotConfig {
        self.view.slot(SLOT)
    }

    fn edit(&mut self, edit: Edit) {
        self.view.check(&edit).unwrap();
        self.decide(vec![edit]);
    }

    fn put_out(&mut self, peers: &[PeerId]) {
        self.kill(peers.iter().map(|peer| peer.0));
        peers.iter().for_each(|&peer| self.edit(Edit::Out(peer)));
    }

    fn bring_back(&mut self, peer: PeerId) {
        self.edit(Edit::Up { peer, incarnation: self.incarnation(peer.0) });
    }

    fn set_disk(&mut self, peer: PeerId, condition: Condition) {
        let (incarnation, disk) = (self.incarnation(peer.0), Disk { condition, ..Disk::default() });
        self.edit(Edit::Disk { peer, incarnation, disk });
    }

    fn lose(&mut self, peer: PeerId) {
        self.order(Order::DeclareLost, peer.0);
    }

    fn swap(&mut self, from: PeerId, to: PeerId) {
        let next = self.slot().holders.into_iter().filter(|&peer| peer != from).chain([to]);
        self.edit(Edit::StartMove { slot: SLOT, next: next.collect() });
    }

    fn may_shift(&mut self, from: PeerId, to: PeerId) -> bool {
        self.swap(from, to);
        let may = self.view.check(&Edit::Shift { slot: SLOT, placed: self.slot().placed }).is_ok();
        self.edit(Edit::CancelMove(SLOT));
        may
    }

    fn has_new_epoch(&self) -> bool {
        self.slot().epoch == self.view.version()
    }
}

#[test]
fn a_survivor_makes_way_for_no_missing_holder_in_a_shift() {
    let (mut fabric, [a, b, _], [d, _, f, _]) = refilled();
    assert!(!fabric.may_shift(a, b));
    assert!(fabric.may_shift(d, b) && fabric.may_shift(a, f));
}

#[test]
fn after_an_order_no_holder_makes_way_for_a_missing_one_in_a_shift() {
    let (mut fabric, [_, b, c], [d, _, f, _]) = refilled();
    fabric.lose(c);
    assert!(!fabric.may_shift(d, b));
    assert!(fabric.may_shift(d, f));
}

#[test]
fn a_holder_that_is_down_makes_way_in_a_shift_only_if_it_can_be_listed_as_missing() {
    let (mut fabric, [a, ..], [d, e, f, g]) = refilled();
    fabric.put_out(&[d]);
    fabric.swap(d, f);
    fabric.edit(Edit::Shift { slot: SLOT, placed: fabric.slot().placed });
    assert_eq!(*fabric.slot().holders, [a, e, f]);
    assert!(fabric.slot().missing.contains(&d));
    fabric.kill([e.0]);
    assert!(!fabric.may_shift(e, g));
}

#[test]
fn a_refill_makes_at_least_two_holders() {
    let (mut fabric, [a, b, c], [d, ..]) = one_slot();
    fabric.put_out(&[b, c]);
    assert!(fabric.view.check(&refill(&[a])).is_err());
    fabric.edit(refill(&[a, d]));
}

#[test]
fn an_order_gives_up_only_the_peer_that_it_names_and_only_if_that_is_out_of_reach() {
    let (mut fabric, [a, b, c], [d, ..]) = one_slot();
    fabric.kill([b.0, d.0]);
    fabric.set_disk(c, Condition::Failing);
    [a, b, c].into_iter().for_each(|peer| fabric.lose(peer));
    assert_eq!([a, b, c, d].map(|peer| fabric.view.is_given_up(peer)), [false, true, true, false]);
}

#[test]
fn roles_wait_only_until_two_holders_have_the_logs_of_each_missing_one() {
    let (mut fabric, [a, b, c], [d, ..]) = refilled();
    fabric.bring_back(c);
    fabric.slow = vec![a, b, c, d];
    fabric.run(3);
    for heard in 1..=2 {
        let placed = fabric.slot().placed;
        for (peer, count) in [(b, heard - 1), (c, heard - 1), (a, heard - 1), (d, heard)] {
            assert!(fabric.slot().lacks_logs());
            let request = MemberRequest::HasLogs { slot: SLOT, placed };
            fabric.planner.request_edit(fabric.now, &fabric.view, peer, request);
            fabric.run(2);
            assert_eq!(fabric.slot().heard.len(), count);
        }
    }
    assert!(!fabric.slot().lacks_logs() && fabric.slot().missing.len() == 2);
    assert_eq!(View::decode(fabric.view.snapshot()).unwrap().slot(SLOT), fabric.slot());
    fabric.slow.clear();
    fabric.run(5);
    assert!(fabric.slot().missing.is_empty() && fabric.slot().heard.is_empty());
}

#[test]
fn an_order_gives_up_no_later_absence() {
    let (mut fabric, [a, b, c], _) = one_slot();
    fabric.kill([c.0]);
    [a, b, c].into_iter().for_each(|peer| fabric.lose(peer));
    fabric.edit(Edit::Runs(a));
    fabric.kill([a.0]);
    fabric.set_disk(b, Condition::Failing);
    let (incarnation, disk) =
        (fabric.incarnation(c.0), Disk { condition: Condition::Failing, ..Disk::default() });
    fabric.decide(vec![Edit::Disk { peer: c, incarnation, disk }]);
    fabric.bring_back(c);
    assert_eq!([a, b, c].map(|peer| fabric.view.is_given_up(peer)), [false; 3]);
}

#[test]
fn an_order_under_older_rules_gives_up_no_peer_that_runs() {
    let (mut fabric, [a, ..], _) = one_slot();
    fabric.view = Arc::new(founded(12, 12, 1).under_rules(2));
    fabric.start(0..12);
    fabric.lose(a);
    fabric.set_disk(a, Condition::Failing);
    assert!(!fabric.view.is_given_up(a));
    fabric.edit(Edit::Rules(3));
    assert!(!fabric.view.is_given_up(a));
}

#[test]
fn an_order_and_its_end_each_start_an_epoch() {
    let (mut fabric, [a, ..], _) = one_slot();
    fabric.set_disk(a, Condition::Failing);
    assert!(!fabric.has_new_epoch());
    fabric.lose(a);
    assert!(fabric.has_new_epoch());
    fabric.set_disk(a, Condition::Sound);
    assert!(fabric.has_new_epoch());
}

#[test]
fn an_order_for_a_missing_holder_restarts_the_move() {
    let (mut fabric, [_, b, c], [d, ..]) = refilled();
    fabric.swap(d, b);
    let finish = Edit::FinishMove { slot: SLOT, placed: fabric.slot().placed };
    assert!(fabric.view.check(&finish).is_ok());
    fabric.lose(c);
    assert!(fabric.slot().next.is_some() && fabric.view.check(&finish).is_err());
}
