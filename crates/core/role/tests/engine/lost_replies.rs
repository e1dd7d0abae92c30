//! After `declare-lost`, an async call whose reply was in a lost turn must end, well or badly.

use crate::world::{World, id};
use selvedge_role::{Call, Flow, Registry, Result, role, stored};
use selvedge_types::{Duration, request::CallId};

#[stored]
#[derive(Default)]
struct Desk {
    count: u64,
}

#[role(kind = "desk", crate = selvedge_role)]
impl Desk {
    pub fn draw(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    pub async fn draw_slowly(cx: Flow<'_, Self>) -> Result<u64> {
        cx.sleep(Duration::from_secs(1)).await?;
        cx.step("draw", |me, _| Ok(me.draw()))
    }

    pub async fn doze(cx: Flow<'_, Self>) -> Result {
        cx.sleep(Duration::from_secs(600)).await
    }

    pub async fn wait(cx: Flow<'_, Self>) -> Result {
        cx.call(Desk::at("other").doze()).await
    }

    pub async fn ask(cx: Flow<'_, Self>, times: u64, slowly: bool) -> Result {
        for _ in 0..times {
            let other = Desk::at("other");
            cx.call(if slowly { other.draw_slowly() } else { other.draw() }).await?;
        }
        Ok(())
    }
}

/// Runs the call to its end, takes its role back to just after the first turn, and waits a month.
fn ends_after_the_loss(call: Call<()>) {
    let (role, key) = (id("desk/a"), CallId::Key("ask".into()));
    let mut world = World::new(Registry::default().with_role::<Desk>());
    assert_eq!(world.send(&key, call.clone()), None);
    let survivor = world.roles[&role].state.clone();
    world.run(60_000);
    assert_eq!(world.result(&key), Some(Ok(())));

    let owned = world.roles.get_mut(&role).unwrap();
    (owned.state, owned.generation.0) = (survivor, owned.generation.0 + 10_000);
    world.fail_over(&role);
    world.run(30 * 24 * 3_600_000);
    let reply = world.send(&key, call);
    assert!(reply.is_some(), "the call still waits, and the log says {:?}", world.warnings);
}

#[test]
fn one_call_of_a_plain_method() {
    ends_after_the_loss(Desk::at("a").ask(1, false));
}

#[test]
fn two_calls_of_a_plain_method() {
    ends_after_the_loss(Desk::at("a").ask(2, false));
}

#[test]
fn one_call_of_an_async_method() {
    ends_after_the_loss(Desk::at("a").ask(1, true));
}

#[test]
fn a_call_ends_with_an_error_only_if_either_role_has_lost_its_reply() {
    for loser in [None, Some("desk/a"), Some("desk/other")] {
        let mut world = World::new(Registry::default().with_role::<Desk>());
        let key = CallId::Key("wait".into());
        world.send(&key, Desk::at("a").wait());
        world.run(1000);
        let waiting = world.roles[&id("desk/a")].state.clone();
        if let Some(loser) = loser {
            let is_caller = loser == "desk/a";
            world.run(if is_caller { 700_000 } else { 0 });
            let owned = world.roles.get_mut(&id(loser)).unwrap();
            owned.state = if is_caller { waiting } else { Default::default() };
            owned.generation.0 += 10_000;
            world.fail_over(&id(loser));
        }
        world.run(700_000);
        let (_, result) = world.send(&key, Desk::at("a").wait()).unwrap().unwrap();
        let is_lost = result.as_ref().is_err_and(|why| why.to_string().contains("was lost"));
        assert_eq!((is_lost, result.is_ok()), (loser.is_some(), loser.is_none()), "{loser:?}");
        assert!(world.roles.values().all(|it| selvedge_role::is_idle(&it.state)));
    }
}
