//! Slips in a role's own code that the manual warns of.

use crate::world::{World, id};
use selvedge_role::{Call, Context, Flow, Json, Registry, Rest, Result, role, stored};

#[stored]
#[derive(Default)]
struct Guest {
    name: String,
}

#[stored]
#[derive(Default)]
struct Hall {
    guest: Guest,
}

#[role(kind = "hall", crate = selvedge_role)]
impl Hall {
    fn admit(&mut self, guest: Guest) {
        self.guest = guest;
    }

    pub fn relay(&mut self, cx: &mut Context, arguments: Json) {
        cx.send(Call::<()>::untyped("hall", 0, "admit", &arguments));
    }

    pub async fn relay_slowly(cx: Flow<'_, Self>, arguments: Json) -> Result {
        cx.sleep(Default::default()).await?;
        cx.call(Call::untyped("hall", 0, "admit", &arguments)).await
    }

    pub fn relay_through(&mut self, cx: &mut Context, arguments: Json) {
        cx.send(Hall::at(2).relay(arguments));
    }

    pub fn rename(&mut self, name: String) {
        self.guest = Guest { name, rest: Rest::NONE };
    }

    pub fn forward(&mut self, cx: &mut Context, is_admin: bool) {
        let arguments = serde_json::json!({ "guest": self.guest, "by": is_admin });
        cx.send(Call::<()>::untyped("hall", 0, "admit", &arguments));
    }
}

const NEWER: &str = r#"{"guest":{"name":"a","is_admin":true}}"#;

fn world() -> World {
    let mut world = World::new(Registry::default().with_role::<Hall>());
    world.fail_over(&id("hall/0"));
    world
}

fn has_newer_field(world: &World) -> bool {
    String::from_utf8_lossy(&world.roles[&id("hall/0")].state[&b"k"[..]]).contains("is_admin")
}

#[test]
#[should_panic(expected = "the newer field is gone")]
fn known_issue_a_record_that_is_rebuilt_without_its_rest_loses_newer_fields() {
    let mut world = world();
    world.roles.get_mut(&id("hall/0")).unwrap().state.insert(b"k"[..].into(), NEWER.into());
    world.call(Hall::at(0).rename("b".into())).unwrap();
    assert!(has_newer_field(&world), "the newer field is gone");
}

#[test]
fn a_clients_call_passes_on_no_field_that_a_later_build_would_take() {
    let (mut world, json) = (world(), |text: &str| serde_json::from_str(text).unwrap());
    for text in [NEWER, &NEWER.replace("is_", "\\u0069s_")] {
        for call in [Hall::at(1).relay(json(text)), Hall::at(1).relay_slowly(json(text))] {
            let error = format!("{:?}", world.call(call));
            assert!(error.contains("unknown field"), "{error}");
        }
    }
    world.run(1000);
    assert!(!world.roles[&id("hall/0")].state.contains_key(&b"k"[..]));
    world.call(Hall::at(1).relay_slowly(json(r#"{"guest":{"name":"a"},"odd":1}"#))).unwrap();
    assert!(!has_newer_field(&world));
}

#[test]
#[should_panic(expected = "the client has planted a field")]
fn known_issue_raw_json_that_a_role_passes_on_can_set_a_later_builds_field() {
    let mut world = world();
    world.call(Hall::at(1).relay_through(serde_json::from_str(NEWER).unwrap())).unwrap();
    world.run(1000);
    assert!(!has_newer_field(&world), "the client has planted a field");
}

#[test]
fn a_parameter_may_have_the_name_of_a_field_that_is_passed_on() {
    let mut world = world();
    world.roles.get_mut(&id("hall/0")).unwrap().state.insert(b"k"[..].into(), NEWER.into());
    world.call(Hall::at(0).forward(false)).unwrap();
    world.run(1000);
    assert!(has_newer_field(&world));
}
