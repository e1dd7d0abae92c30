//! Who a method is told has called it.

use crate::world::{World, id};
use selvedge_role::{Caller, Flow, Registry, Result, role, stored};
use selvedge_types::Duration;
use selvedge_types::token::{Grant, Principal, TokenId};

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Door {
    seen: Vec<Caller>,
}

#[role(kind = "door", crate = selvedge_role)]
impl Door {
    pub async fn knock(flow: Flow<'_, Self>) -> Result {
        flow.sleep(Duration::from_secs(1)).await?;
        flow.step("see", |me, cx| {
            me.seen.push(cx.caller());
            Ok(())
        })
    }

    pub async fn relay(flow: Flow<'_, Self>) -> Result<Caller> {
        flow.call(Door::at("b").knock()).await?;
        flow.step("more", |_, cx| {
            cx.send(Door::at("b").knock());
            cx.set_timer("own", Duration::ZERO, Door::at(cx.name()).knock());
            Ok(cx.caller())
        })
    }

    pub fn seen(&self) -> Vec<Caller> {
        self.seen.clone()
    }
}

#[test]
fn each_step_sees_who_began_its_call_and_a_role_calls_in_its_own_name() {
    let grant = Grant { name: "weather".into(), ..Grant::default() };
    let named = Principal::Named(TokenId([1; 16]), grant.into());
    for (client, caller) in [
        (named, Caller::Token("weather".into())),
        (Principal::Writer, Caller::Writer),
        (Principal::Admin, Caller::Admin),
    ] {
        let mut world = World::new(Registry::default().with_role::<Door>());
        world.client = Some(client);
        let call = world.fresh_id();
        assert_eq!(world.send(&call, Door::at("a").relay()), None);
        world.fail_over(&id("door/a"));
        world.run(10_000);
        assert_eq!(world.result(&call), Some(Ok(caller)));
        assert_eq!(world.call(Door::at("a").seen()), Ok(vec![Caller::Itself]));
        assert_eq!(world.call(Door::at("b").seen()), Ok(vec![Caller::Role(id("door/a")); 2]));
    }
}
