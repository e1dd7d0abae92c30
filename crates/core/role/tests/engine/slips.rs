//! Slips in a role's own code neither drop nor set a newer build's field.

use crate::world::{World, id};
use selvedge_role::{
    Call, Context, Flow, Json, Registry, Rest, Result, role, stored, waiting_messages,
};
use std::collections::BTreeMap;

#[stored]
#[derive(Clone, Default)]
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
        _ = is_admin;
        let arguments = BTreeMap::from([("guest".to_owned(), self.guest.clone())]);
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
    let value = world.roles[&id("hall/0")].state.get(&b"k"[..]);
    value.is_some_and(|it| String::from_utf8_lossy(it).contains("is_admin"))
}

#[test]
fn a_record_that_is_rebuilt_without_its_rest_loses_no_newer_field() {
    let mut world = world();
    world.roles.get_mut(&id("hall/0")).unwrap().state.insert(b"k"[..].into(), NEWER.into());
    let refusal = format!("{:?}", world.call(Hall::at(0).rename("b".into())));
    assert!(refusal.starts_with("Err(Suspended") && refusal.contains("is_admin"), "{refusal}");
    assert!(world.warnings[0].contains("is_admin"), "{:?}", world.warnings);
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
fn raw_json_that_a_role_passes_on_sets_no_later_builds_field() {
    let mut world = world();
    world.call(Hall::at(1).relay_through(serde_json::from_str(NEWER).unwrap())).unwrap();
    world.run(1000);
    assert!(!has_newer_field(&world), "the client has planted a field");
    let why = &waiting_messages(&world.roles[&id("hall/2")].state)[&id("hall/1")];
    assert!(why.contains("is_admin") && why.contains("drop_rest"), "{why}");
}

#[test]
fn a_parameter_may_have_the_name_of_a_field_that_is_passed_on() {
    let mut world = world();
    world.roles.get_mut(&id("hall/0")).unwrap().state.insert(b"k"[..].into(), NEWER.into());
    world.call(Hall::at(0).forward(false)).unwrap();
    world.run(1000);
    assert!(has_newer_field(&world));
}
