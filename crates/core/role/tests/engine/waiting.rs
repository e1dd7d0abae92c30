//! No message holds up its channel unseen, or for good.

use crate::world::{World, id};
use selvedge_role::{
    Call, Context, Control, Error, Input, Json, Map, Registry, Result, outbox, role, stored,
    waiting_messages,
};
use selvedge_types::operation::Runaway;
use selvedge_types::{Fence, Generation, request::CallId};
use serde_json::value::to_raw_value;

const PAGES: Map<u64, String> = Map::new("pages");

#[stored]
#[derive(Default)]
struct Relay;

#[role(kind = "relay", crate = selvedge_role)]
impl Relay {
    pub fn pass(&mut self, cx: &mut Context, method: String, args: Json) {
        cx.send(Call::<()>::untyped("relay", "b", &method, &args));
    }

    fn fill(&mut self, cx: &mut Context, pages: u64) {
        (0..pages).for_each(|page| PAGES.insert(cx, &page, &"x".repeat(1_000_000)));
    }

    pub fn pages(&self, cx: &Context) -> usize {
        PAGES.iter(cx).count()
    }
}

fn pass(world: &mut World, method: &str, pages: impl serde::Serialize) -> Result {
    let args = to_raw_value(&serde_json::json!({ "pages": pages })).unwrap();
    world.call(Relay::at("a").pass(method.into(), args))
}

fn discard(world: &mut World) -> Result {
    let (call, method) = (world.fresh_id(), Control::Discard.method());
    let input = Input::Call { id: &call, method, args: &r#"{"from": "relay/a"}"#.into() };
    world.turn(&id("relay/b"), input).reply.unwrap().unwrap().1.map(drop)
}

#[test]
fn a_bad_request_that_a_role_would_relay_is_refused_there() {
    let mut world = World::new(Registry::default().with_role::<Relay>());
    assert!(matches!(pass(&mut world, "fill", "two"), Err(Error::BadArgument(_))));
    assert!(matches!(pass(&mut world, "fil", 2), Err(Error::NoSuchMethod(_))));
    pass(&mut world, "fill", 1).unwrap();
    world.run(1000);
    assert_eq!(world.call(Relay::at("b").pages()), Ok(1));
}

#[test]
fn a_message_that_can_never_fit_is_reported_and_can_be_discarded() {
    let mut world = World::new(Registry::default().with_role::<Relay>());
    let waiting = |world: &World| waiting_messages(&world.roles[&id("relay/b")].state);
    [7, 1].into_iter().for_each(|pages| pass(&mut world, "fill", pages).unwrap());
    world.run(20_000);
    assert!(waiting(&world)[&id("relay/a")].contains("\"fill\" from relay/a waits: what the turn"));
    assert!(matches!(&world.warnings[..], [one] if one.contains("$discard")));
    discard(&mut world).unwrap();
    assert!(discard(&mut world).is_err(), "the next message has not been put off");
    world.run(20_000);
    assert_eq!((world.call(Relay::at("b").pages()), waiting(&world).len()), (Ok(1), 0));
}

#[test]
fn a_message_whose_method_is_set_aside_is_reported_and_can_be_discarded() {
    let mut world = World::new(Registry::default().with_role::<Relay>());
    let (role, method) = (id("relay/b"), "fill".into());
    let runaway = Runaway {
        id: 1,
        role: role.clone(),
        method,
        cause: "it looped".into(),
        input: Default::default(),
    };
    world.turn(&role, Input::SetAside(&runaway));
    pass(&mut world, "fill", 1).unwrap();
    pass(&mut world, "pages", 1).unwrap();
    world.run(20_000);
    assert!(waiting_messages(&world.roles[&role].state)[&id("relay/a")].contains("it looped"));
    discard(&mut world).unwrap();
    world.run(20_000);
    assert_eq!(outbox(&world.roles[&id("relay/a")].state, 0).count(), 0);
    assert_eq!(world.call(Relay::at("b").pages()), Ok(0));
}

#[test]
fn a_discard_keeps_the_reply_to_the_message_before_it_in_the_batch() {
    let mut world = World::new(Registry::default().with_role::<Relay>());
    let batch = |world: &mut World| {
        [(1, "?1:pages", "{}"), (2, "fill", r#"{"pages":7}"#)].map(|(seq, method, args)| {
            let from = Fence { role: id("relay/a"), generation: Generation(1) };
            let (id, args) = (&CallId::Message { from, seq, backlog: 0 }, &args.into());
            let input = Input::Following { oldest: 1, id, method, args };
            world.turn(&"relay/b".parse().unwrap(), input).reply.unwrap().ok().map(|it| it.1)
        })
    };
    assert_eq!(batch(&mut world), [Some(Ok("0".into())), None]);
    // That answer is lost, and its sender is away until the operator has acted.
    discard(&mut world).unwrap();
    let [first, second] = batch(&mut world);
    assert_eq!(first, Some(Ok("0".into())));
    assert!(matches!(second, Some(Err(Error::Rejected(_)))));
}

#[test]
fn a_role_for_which_a_message_waits_can_be_deleted() {
    let mut world = World::new(Registry::default().with_role::<Relay>());
    let control = |world: &mut World, control: Control| {
        let (call, method) = (world.fresh_id(), control.method());
        world.turn(&id("relay/b"), Input::Call { id: &call, method, args: &"".into() });
    };
    pass(&mut world, "fill", 2).unwrap();
    world.run(1000);
    control(&mut world, Control::Suspend);
    pass(&mut world, "fill", 1).unwrap();
    world.run(1000);
    assert_eq!(waiting_messages(&world.roles[&id("relay/b")].state).len(), 1);
    control(&mut world, Control::Delete);
    world.run(20_000);
    assert_eq!(world.call(Relay::at("b").pages()), Ok(1));
}

#[stored]
#[derive(Default)]
struct Wreck;

#[role(kind = "relay", version = 2, crate = selvedge_role)]
impl Wreck {
    fn on_migrate(_: &mut Context, _from: u32, _: &mut selvedge_role::Value) -> Result {
        Err(selvedge_role::reject("no"))
    }

    fn fill(&mut self) {}
}

#[test]
fn a_failed_migration_is_reported_until_a_build_can_run_the_role() {
    let (mut world, role) = (World::new(Registry::default().with_role::<Relay>()), id("relay/b"));
    pass(&mut world, "fill", 1).unwrap();
    world.run(1000);
    world.builds.insert(role.clone(), Registry::default().with_role::<Wreck>());
    world.fail_over(&role);
    let why = selvedge_role::failed_migration(&world.roles[&role].state).unwrap();
    assert!(why.starts_with("the migration from version"), "{why}");
    world.builds.remove(&role);
    world.fail_over(&role);
    assert_eq!(selvedge_role::failed_migration(&world.roles[&role].state), None);
}

#[test]
fn a_message_that_waits_for_a_failed_migration_is_reported_and_can_be_discarded() {
    let (mut world, role) = (World::new(Registry::default().with_role::<Relay>()), id("relay/b"));
    pass(&mut world, "fill", 1).unwrap();
    world.run(1000);
    world.builds.insert(role.clone(), Registry::default().with_role::<Wreck>());
    world.fail_over(&role);
    pass(&mut world, "fill", 2).unwrap();
    world.run(20_000);
    let waiting = waiting_messages(&world.roles[&role].state);
    assert!(waiting[&id("relay/a")].contains("failed to migrate"));
    discard(&mut world).unwrap();
    world.run(20_000);
    assert_eq!(outbox(&world.roles[&id("relay/a")].state, 0).count(), 0);
}
