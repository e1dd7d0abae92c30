//! Messages are fenced, ordered and taken once; so are effects on outside resources.

use crate::world::{World, id};
use selvedge_role::{Admission, Context, FenceRecord, Json, List, Registry, Tuning, role, stored};
use selvedge_types::operation::OutsideEffect;
use selvedge_types::request::{CallId, Refusal};
use selvedge_types::{Bytes, Fence, Generation};

fn fence(generation: u64) -> Fence {
    Fence { role: id("sender/a"), generation: Generation(generation) }
}

#[test]
fn a_receiver_refuses_old_generations_and_drops_repeats() {
    let mut world = World::new(Registry::stock());
    let mut deliver = |generation, seq| {
        let message = CallId::Message { from: fence(generation), seq, backlog: 1 };
        world.send(&message, List::at(0).append(Json::default())).unwrap().map(drop)
    };
    assert_eq!([deliver(5, 1), deliver(5, 1)], [Ok(()), Ok(())]);
    assert_eq!(deliver(6, 1), Ok(()), "a repeat raises the fence too");
    assert_eq!(deliver(5, 2), Err(Refusal::Fenced(Generation(6))));
    assert_eq!([deliver(6, 2), deliver(6, 1)], [Ok(()), Ok(())]);
    assert_eq!(world.call(List::at(0).read(None)).unwrap().length, 2);
}

/// Sends three pairs of messages. `loser` loses its turns for the second pair.
fn pour_through_a_loss(loser: &str) -> World {
    let mut world = floods();
    let pour = |world: &mut World| {
        world.call(Flood::at("a").pour("b".into(), 2, 0)).unwrap();
        world.run(0);
    };
    pour(&mut world);
    let older = world.roles[&id(loser)].state.clone();
    pour(&mut world);
    // This is what an accepted loss leaves of a role. It takes a view.
    let role = world.roles.get_mut(&id(loser)).unwrap();
    (role.state, role.generation) = (older, Generation::first_in(selvedge_types::ViewVersion(2)));
    world.fail_over(&id(loser));
    pour(&mut world);
    world
}

#[test]
fn new_messages_are_not_taken_for_repeats_after_their_sender_has_lost_turns() {
    let mut world = pour_through_a_loss("flood/a");
    assert_eq!(world.call(Flood::at("b").received()), Ok(6));
    assert!(world.warnings.is_empty());
}

#[test]
fn messages_go_on_after_their_receiver_has_lost_some() {
    let mut world = pour_through_a_loss("flood/b");
    assert_eq!(world.call(Flood::at("b").received()), Ok(4));
    assert!(matches!(&world.warnings[..], [why] if why.contains("2 messages from flood/a")));
}

#[test]
fn a_resource_refuses_old_generations_and_drops_repeats() {
    let mut record = FenceRecord::default();
    let mut admit = |generation, origin, seq| {
        let (resource, payload) = ("db".into(), Bytes::new());
        record.admit(&OutsideEffect { resource, fence: fence(generation), origin, seq, payload })
    };
    assert_eq!([admit(5, 9, 1), admit(6, 9, 1)], [Admission::Apply, Admission::Repeat]);
    assert_eq!(admit(5, 9, 2), Admission::Fenced(Generation(6)));
    assert_eq!([admit(6, 9, 2), admit(6, 8, 1)], [Admission::Apply, Admission::Apply]);
    assert_eq!([admit(6, 9, 1), admit(6, 8, 1)], [Admission::Repeat, Admission::Repeat]);
    assert_eq!(admit(5, 7, 3), Admission::Fenced(Generation(6)), "whatever its origin");
}

#[stored]
#[derive(Default)]
struct Flood {
    received: u64,
}

#[role(kind = "flood", crate = selvedge_role)]
impl Flood {
    /// Sends `count` messages, each of which is answered by two, `depth` times over.
    pub fn pour(&mut self, cx: &mut Context, to: String, count: u32, depth: u32) {
        self.received += 1;
        for _ in 0..count {
            let answers = if depth > 0 { 2 } else { 0 };
            cx.send(Flood::at(&to).pour(cx.name().into(), answers, depth.saturating_sub(1)));
        }
    }

    pub fn received(&self) -> u64 {
        self.received
    }
}

fn floods() -> World {
    let tuning = Tuning { outbox: 4, ..Tuning::default() };
    World::new(Registry::default().with_role::<Flood>().with_tuning(tuning))
}

#[test]
fn roles_that_flood_each_other_past_the_limit_still_finish() {
    let mut world = floods();
    for (from, to) in [("a", "b"), ("b", "a"), ("self", "self")] {
        world.call(Flood::at(from).pour(to.into(), 20, 2)).unwrap();
    }
    world.run(1000);
    for name in ["a", "b", "self"] {
        assert_eq!(world.call(Flood::at(name).received()), Ok(1 + 20 + 40 + 80));
    }
}

#[test]
fn a_full_role_puts_off_a_sender_that_is_far_less_behind() {
    let mut world = floods();
    world.call(Flood::at("a").pour("b".into(), 20, 0)).unwrap();
    let mut deliver = |backlog| {
        let message = CallId::Message { from: fence(1), seq: 1, backlog };
        world.send(&message, Flood::at("a").pour("b".into(), 1, 0)).unwrap().map(drop)
    };
    assert!(matches!(deliver(16), Err(Refusal::Busy { .. })));
    assert_eq!(deliver(17), Ok(()));
}

#[stored]
#[derive(Default)]
struct Herald {
    starts: u64,
}

#[role(kind = "herald", crate = selvedge_role)]
impl Herald {
    fn on_start(&mut self, cx: &mut Context) {
        self.starts += 1;
        cx.send(Flood::at("a").pour("b".into(), 0, 0));
    }

    pub fn starts(&self) -> u64 {
        self.starts
    }
}

#[test]
fn on_start_runs_however_full_the_outbox_is() {
    let tuning = Tuning { outbox: 1, ..Tuning::default() };
    let mut world = World::new(Registry::default().with_role::<Herald>().with_tuning(tuning));
    (0..10).for_each(|_| world.fail_over(&id("herald/a")));
    assert_eq!(world.call(Herald::at("a").starts()), Ok(10));
}
