//! An operator looks inside a role.

use crate::STRANGER;
use crate::fabric::{Fabric, PEERS};
use selvedge_peer::Input;
use selvedge_role::{Call, Context, Flow, Map, Registry, Result, role, stored};
use selvedge_types::net::{Access, Frame, Sender};
use selvedge_types::operation::{Invocation, Operation};
use selvedge_types::request::{Answer, Refusal, Request, RequestKind, Response};
use selvedge_types::{Bytes, Duration, OpId, RoleId};
use serde_json::{Value, json};

const PAGES: Map<(String, u32), u128> = Map::new("pages");

#[stored(crate = selvedge_role)]
#[derive(Default)]
pub struct Mirror {
    fetched: u32,
}

/// The fabric's peers announce this kind.
#[role(kind = "list", crate = selvedge_role)]
impl Mirror {
    pub async fn fetch(cx: Flow<'_, Self>, url: String) -> Result<u32> {
        cx.step("count", |me, _| {
            me.fetched += 1;
            Ok(())
        })?;
        cx.outside("origin", &url).await
    }

    pub fn fill(&mut self, cx: &mut Context) {
        (0..3).for_each(|page| PAGES.insert(cx, &("a".into(), page), &u128::MAX));
        cx.every("again", Duration::from_secs(600), Mirror::at(cx.name()).fill());
    }

    pub async fn nap(cx: Flow<'_, Self>) -> Result {
        cx.sleep(Duration::from_secs(600)).await
    }

    pub async fn wait_for(cx: Flow<'_, Self>, other: u32) -> Result {
        cx.call(Mirror::at(other).nap()).await
    }
}

pub fn fabric_of(registry: Registry) -> Fabric {
    let mut fabric = Fabric::new(1);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    fabric.registry = registry;
    (0..PEERS - 1).for_each(|node| fabric.start(node));
    fabric.wait(8);
    fabric
}

fn fabric() -> Fabric {
    fabric_of(Registry::default().with_role::<Mirror>())
}

pub fn call<T>(fabric: &mut Fabric, call: Call<T>) -> OpId {
    fabric.submit(Operation::Call { invocation: call.into_invocation().unwrap(), key: None })
}

pub fn reply(fabric: &mut Fabric, op: OpId) -> Result<String, String> {
    fabric.wait(1);
    let (_, result) = fabric.outcome(op).unwrap().clone().unwrap().into_reply().unwrap();
    result.map(|it| String::from_utf8(it.into()).unwrap()).map_err(|it| it.to_string())
}

fn built_in(name: u32, method: &str, argument: &Value) -> Invocation {
    let role = RoleId::new("list", name).unwrap();
    Invocation { role, method: method.into(), args: argument.to_string().into() }
}

fn show_text(fabric: &mut Fabric, name: u32) -> Result<String, String> {
    let op = fabric.submit(Operation::Query(built_in(name, "$show", &json!({ "limit": 2 }))));
    reply(fabric, op)
}

fn show(fabric: &mut Fabric, name: u32) -> Value {
    show_text(fabric, name).unwrap().parse().unwrap()
}

/// Lets time pass while the origin has only the page `good`. Gives what it was asked for.
fn serve(fabric: &mut Fabric, seconds: usize) -> Vec<Bytes> {
    let mut asked = Vec::new();
    for _ in 0..seconds {
        fabric.wait(1);
        for (node, op, effect) in std::mem::take(&mut fabric.outside) {
            let result =
                if effect.payload == r#""good""# { Ok("7".into()) } else { Err("404".into()) };
            fabric.give(node, Input::Outside { op, result });
            asked.push(effect.payload);
        }
    }
    asked.dedup();
    asked
}

pub fn assert_only_for_admins(fabric: &mut Fabric, kind: RequestKind) {
    let frame = Frame::new(Sender::default(), &Request::new(OpId(1), kind), Bytes::new());
    let out = fabric.receive(0, STRANGER, Access::Write, frame);
    let answer = out.sends.iter().find(|it| it.to == STRANGER).expect("it is answered at once");
    let answer: Answer = answer.frame.open().unwrap().message().unwrap();
    assert!(matches!(answer.response, Response::Refused(Refusal::Forbidden(_))));
}

#[test]
fn a_role_shows_what_it_has_even_while_suspended_and_only_to_an_admin() {
    let mut fabric = fabric();
    call(&mut fabric, Mirror::at(0).fill());
    fabric.submit(selvedge_role::Control::Suspend.operation("list/0".parse().unwrap()));
    fabric.wait(1);
    assert!(show_text(&mut fabric, 0).unwrap().contains(&u128::MAX.to_string()));
    let shown = show(&mut fabric, 0);
    let pages = &shown["maps"]["pages"];
    assert_eq!(
        (&pages["first"][1]["key"]["guess"], &pages["more"]),
        (&json!(["a", 1]), &json!(true))
    );
    assert_eq!(shown["timers"]["first"][0]["every_ms"], 600_000);
    assert_eq!(shown["suspended"], true);

    for _ in 0..2 {
        assert!(show_text(&mut fabric, 9).unwrap_err().contains("no call has created it"));
    }
    let invocation = built_in(0, "$show", &json!({}));
    let gather = RequestKind::Gather { invocation: invocation.clone(), id: None };
    assert_only_for_admins(&mut fabric, gather);
    let poll = RequestKind::QueryReplica { invocation: invocation.clone(), ahead: None };
    assert_only_for_admins(&mut fabric, poll);
    let round_trips = Default::default();
    assert_only_for_admins(&mut fabric, RequestKind::Query { invocation, round_trips });
}

#[test]
fn a_role_shows_what_each_call_awaits_and_why_an_effect_fails() {
    let mut fabric = fabric();
    for url in ["missing", "good"] {
        call(&mut fabric, Mirror::at(0).fetch(url.into()));
    }
    assert_eq!(serve(&mut fabric, 4), [r#""missing""#]);
    let shown = show(&mut fabric, 0);
    let (stuck, effect) = (&shown["calls"]["first"][0], &shown["outbox"]["first"][0]);
    assert_eq!((&effect["last_error"], &effect["call"]), (&json!("404"), &stuck["call"]));
    assert_eq!(stuck["awaits"], json!([{ "effect": effect["effect"] }]));

    call(&mut fabric, Mirror::at(1).wait_for(2));
    fabric.wait(1);
    let awaits = |fabric: &mut _, name| show(fabric, name)["calls"]["first"][0]["awaits"][0].take();
    assert_eq!(awaits(&mut fabric, 1), json!({ "reply_from": "list/2" }));
    assert!(awaits(&mut fabric, 2)["sleep_until_ms"].as_u64() > Some(fabric.now().wall_ms));
}
