//! A role says whether an async call with a given stamp is still running.

use crate::world::{World, id};
use selvedge_role::stamped::{IS_RUNNING, question, tie};
use selvedge_role::{Call, Flow, Input, Registry, Result, Turn, inspect, reject, role, stored};
use selvedge_types::Duration;
use selvedge_types::request::CallId;

#[stored]
#[derive(Default)]
struct Oven;

#[role(kind = "oven", crate = selvedge_role)]
impl Oven {
    pub async fn bake(cx: Flow<'_, Self>, seconds: u64) -> Result {
        cx.sleep(Duration::from_secs(seconds)).await
    }

    pub async fn clean(cx: Flow<'_, Self>) -> Result {
        cx.sleep(Duration::from_secs(100)).await
    }
}

fn send(world: &mut World, call: Call<()>, key: &str, stamp: Option<&str>) -> Turn {
    let mut to = call.into_invocation().unwrap();
    stamp.inspect(|stamp| tie(&world.registry, &mut to, stamp.as_bytes()));
    let id = &CallId::Key(key.into());
    world.turn(&to.role, Input::Call { id, method: &to.method, args: &to.args })
}

fn running(world: &World) -> [bool; 3] {
    ["first", "second", "third"].map(|stamp| {
        let asked = question(id("oven/0"), stamp.as_bytes());
        let state = &world.roles[&asked.role].state;
        inspect::show(&asked.role, state, &asked.args, &Default::default())
            == Err(reject(IS_RUNNING))
    })
}

#[test]
fn only_a_running_call_with_that_stamp_holds_up_a_read() {
    let (mut world, oven) = (World::new(Registry::default().with_role::<Oven>()), Oven::at(0));
    send(&mut world, oven.bake(1000), "a", None);
    send(&mut world, oven.bake(20), "b", Some("first"));
    send(&mut world, oven.clean(), "c", Some("second"));
    world.fail_over(&id("oven/0"));
    for expected in [[true, true, false], [false, true, false], [false; 3]] {
        assert_eq!(running(&world), expected);
        world.run(60_000);
    }
}

#[test]
fn a_retry_may_have_another_stamp_or_none() {
    let (mut world, oven) = (World::new(Registry::default().with_role::<Oven>()), Oven::at(0));
    send(&mut world, oven.bake(20), "a", Some("first"));
    world.run(60_000);
    for stamp in [Some("second"), None] {
        let turn = send(&mut world, oven.bake(20), "a", stamp);
        assert!(turn.is_repeat && matches!(turn.reply, Some(Ok((_, Ok(_))))), "{turn:?}");
    }
}
