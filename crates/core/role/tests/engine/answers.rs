//! What an async method is told, and what it tells its caller, is true of what was done.

use crate::world::{World, id};
use selvedge_role::{
    Control, Effect, Error, Flow, Input, Json, Registry, Result, outbox, role, stored,
};
use selvedge_types::{Fence, Generation, request::CallId};
use serde_json::value::RawValue;

#[stored]
#[derive(Default)]
struct Till {
    refunds: u32,
}

#[role(kind = "till", crate = selvedge_role)]
impl Till {
    pub async fn pay(cx: Flow<'_, Self>) -> Result<u64> {
        let receipt = cx.outside::<u64>("bank", &()).await;
        if receipt.is_err() {
            cx.step("refund", |me, _| {
                me.refunds += 1;
                Ok(())
            })?;
        }
        receipt
    }

    pub fn refunds(&self) -> u32 {
        self.refunds
    }

    pub async fn store_and_fail(cx: Flow<'_, Self>, way: u8) -> Result {
        match way {
            0 => _ = cx.put(&b"kept"[..]).await,
            1 => _ = cx.create_pin("kept").await,
            2 => _ = cx.drop_pin(selvedge_types::PinId(7)).await,
            _ => cx.sleep(selvedge_types::Duration::ZERO).await?,
        }
        Err(Error::Crashed("as a callee that panics".into()))
    }

    pub fn page(&mut self, bytes: usize) -> String {
        self.refunds += 1;
        "x".repeat(bytes)
    }

    pub async fn fetch(cx: Flow<'_, Self>, bytes: usize) -> Result<usize> {
        Ok(cx.call(Till::at("hub").page(bytes)).await?.len())
    }

    pub fn look_up(&self, stored: String) -> Option<Json> {
        RawValue::from_string(stored).ok()
    }
}

fn world() -> World {
    World::new(Registry::default().with_role::<Till>())
}

#[test]
fn a_null_that_the_method_cannot_read_is_no_failure_of_the_effect() {
    let (mut world, role) = (world(), id("till/a"));
    let call = world.fresh_id();
    world.send(&call, Till::at("a").pay());
    let (effect, _) = outbox(&world.roles[&role].state, 0).next().unwrap();
    world.turn(&role, Input::Finished { effect, result: Ok("null".into()) });
    world.run(60_000);
    assert_eq!((world.result::<u64>(&call), world.call(Till::at("a").refunds())), (None, Ok(0)));
    assert!(world.warnings[0].contains("is stuck"), "{:?}", world.warnings);
}

#[test]
fn a_call_that_has_changed_chunks_or_pins_does_not_say_that_it_was_undone() {
    let mut world = world();
    for way in 0..3 {
        let result = world.call(Till::at("a").store_and_fail(way));
        assert!(matches!(result, Err(Error::Rejected(_))), "{way}: {result:?}");
    }
    assert!(matches!(world.call(Till::at("a").store_and_fail(3)), Err(Error::Crashed(_))));
}

fn delete(world: &mut World, name: impl std::fmt::Display) {
    let (call, method) = (world.fresh_id(), Control::Delete.method());
    world.turn(&id(&format!("till/{name}")), Input::Call { id: &call, method, args: &"".into() });
}

fn assert_hub_is_small(world: &mut World) {
    world.run(60_000);
    let state = &world.roles[&id("till/hub")].state;
    let left: usize = state.iter().map(|(key, it)| key.len() + it.len()).sum();
    assert!(left < 10_000, "the hub keeps {left} bytes");
}

#[test]
fn a_role_keeps_no_large_reply_for_a_role_that_was_deleted() {
    let mut world = world();
    for caller in 0..25 {
        assert_eq!(world.call(Till::at(caller).fetch(100_000)), Ok(100_000));
        delete(&mut world, caller);
    }
    for caller in 25..50 {
        let call = world.fresh_id();
        world.send(&call, Till::at(caller).fetch(100_000));
        delete(&mut world, caller);
    }
    assert_hub_is_small(&mut world);
    assert_eq!(world.call(Till::at("hub").refunds()), Ok(50), "each call ran once");
}

#[test]
fn a_deleted_role_keeps_no_large_reply_for_a_role_that_lives() {
    let mut world = world();
    for caller in 0..20 {
        world.call(Till::at(caller).fetch(100_000)).unwrap();
    }
    delete(&mut world, "hub");
    assert_hub_is_small(&mut world);
}

#[test]
fn a_role_keeps_a_mebibyte_of_replies_for_callers_that_have_gone_quiet() {
    let (mut world, hub) = (world(), id("till/hub"));
    world.fail_over(&hub);
    world.roles.get_mut(&hub).unwrap().ballast = 2 << 20;
    for caller in 0..300 {
        let call = world.fresh_id();
        world.send(&call, Till::at(caller).fetch(50_000));
    }
    world.run(180_000);
    let left: usize = world.roles[&hub].state.values().map(|it| it.len()).sum();
    assert!((900_000..1_100_000).contains(&left), "the hub keeps {left} bytes");
    assert_eq!(world.roles[&hub].next_timer, None);
    assert_eq!(world.call(Till::at("hub").refunds()), Ok(300), "each call ran once");
}

#[test]
fn a_caller_that_is_reminded_before_it_has_its_reply_still_gets_it() {
    let (mut world, hub, caller) = (world(), id("till/hub"), id("till/a"));
    let call = world.fresh_id();
    world.send(&call, Till::at("a").fetch(100_000));
    // Each answer is lost.
    let deliver = |world: &mut World, role: &selvedge_types::RoleId| {
        let Some((_, Effect::Message { invocation: to, seq })) =
            outbox(&world.roles[role].state, 0).next()
        else {
            panic!("no message")
        };
        let from = Fence { role: role.clone(), generation: Generation(1) };
        let id = &CallId::Message { from, seq, backlog: 0 };
        world.turn(&to.role, Input::Call { id, method: &to.method, args: &to.args });
    };
    deliver(&mut world, &caller);
    delete(&mut world, "hub");
    world.turn(&hub, Input::Timer);
    deliver(&mut world, &hub);
    assert_hub_is_small(&mut world);
    assert_eq!(world.result(&call), Some(Ok(100_000)));
    assert_eq!(world.call(Till::at("hub").refunds()), Ok(0), "the call did not run again");
}

#[test]
fn a_reminder_and_its_answer_create_no_deleted_role_again() {
    let mut world = world();
    world.call(Till::at("a").fetch(100_000)).unwrap();
    for name in ["hub", "a"] {
        delete(&mut world, name);
        assert!(world.turn(&id(&format!("till/{name}")), Input::Timer).has_effects);
    }
    assert_hub_is_small(&mut world);
    assert!(world.roles.values().all(|it| selvedge_role::Lifecycle::of(&it.state).is_deleted()));
}

#[test]
fn raw_json_that_is_null_does_not_pass_for_none() {
    let mut world = world();
    let mut look_up = |stored: &str| {
        world.call(Till::at("a").look_up(stored.into())).map(|it| it.map(|it| it.to_string()))
    };
    assert_eq!(look_up("\"null\""), Ok(Some("\"null\"".into())));
    assert!(
        matches!(look_up(" null"), Err(Error::Crashed(why)) if why.contains("`Some` of a null"))
    );
}

#[test]
fn a_large_reply_waits_behind_no_message_and_grows_no_role_that_gave_one() {
    let (mut world, hub) = (world(), id("till/hub"));
    let size = |world: &World| world.roles[&hub].state.values().map(|it| it.len()).sum::<usize>();
    let calls = [(); 20].map(|()| world.fresh_id());
    calls.iter().for_each(|call| _ = world.send(call, Till::at("a").fetch(100_000)));
    for call in &calls {
        let (effect, Effect::Message { invocation: to, seq }) =
            outbox(&world.roles[&id("till/a")].state, 0).next().unwrap()
        else {
            panic!("no message")
        };
        let from = Fence { role: id("till/a"), generation: Generation(1) };
        let message = &CallId::Message { from, seq, backlog: 0 };
        let turn =
            world.turn(&hub, Input::Call { id: message, method: &to.method, args: &to.args });
        let result = turn.reply.unwrap().unwrap().1;
        world.turn(&id("till/a"), Input::Finished { effect, result });
        assert_eq!(world.result(call), Some(Ok(100_000)));
        assert!(size(&world) < 101_000);
    }
    assert_eq!(outbox(&world.roles[&id("till/a")].state, 0).count(), 0);
}

#[test]
fn an_idle_role_keeps_no_large_reply_for_a_client() {
    let mut world = world();
    world.call(Till::at("a").page(50_000)).unwrap();
    world.run(180_000);
    let role = &world.roles[&id("till/a")];
    assert!(role.state.values().all(|it| it.len() < 100) && role.next_timer.is_none());
}

#[test]
fn batches_that_overlap_get_the_first_replies() {
    let (mut world, hub) = (world(), id("till/hub"));
    let mut deliver = |generation, seqs: std::ops::RangeInclusive<u64>| {
        for seq in seqs.clone() {
            let from = Fence { role: id("till/a"), generation: Generation(generation) };
            let (id, oldest) = (&CallId::Message { from, seq, backlog: 0 }, *seqs.start());
            let (method, args) = (&format!("?{seq}:page"), &format!(r#"{{"bytes":{seq}}}"#).into());
            let turn = world.turn(&hub, Input::Following { oldest, id, method, args });
            assert_eq!(turn.reply.unwrap().unwrap().1.unwrap().len() as u64, seq + 2);
        }
    };
    deliver(1, 1..=5);
    deliver(2, 3..=7);
    deliver(2, 3..=3);
    deliver(3, 4..=8);
    assert_eq!(world.call(Till::at("hub").refunds()), Ok(8), "each call ran once");
}
