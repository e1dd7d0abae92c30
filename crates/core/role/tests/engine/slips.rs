//! Slips in a role's own code that the manual warns of, and that nothing catches.

use crate::shuffled::HashSet;
use crate::world::{World, id};
use selvedge_role::{Call, Context, Flow, Json, Registry, Rest, Result, role, stored};

#[stored]
#[derive(Default)]
struct Guest {
    name: String,
}

#[stored]
struct Party {
    seats: HashSet<u8>,
}

#[stored]
#[derive(Default)]
struct Hall {
    guest: Guest,
    seated: Vec<u8>,
}

#[role(kind = "hall", crate = selvedge_role)]
impl Hall {
    fn admit(&mut self, guest: Guest) {
        self.guest = guest;
    }

    pub fn relay(&mut self, cx: &mut Context, arguments: Json) {
        cx.send(Call::<()>::untyped("hall", 0, "admit", &arguments));
    }

    pub fn rename(&mut self, name: String) {
        self.guest = Guest { name, rest: Rest::NONE };
    }

    pub async fn seat(cx: Flow<'_, Self>, party: Party) -> Result<Vec<u8>> {
        for seat in party.seats {
            cx.step("seat", |me, _| {
                me.seated.push(seat);
                Ok(())
            })?;
            cx.sleep(Default::default()).await?;
        }
        cx.step("count", |me, _| Ok(me.seated.clone()))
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
#[should_panic(expected = "the client has planted a field")]
fn known_issue_raw_json_that_a_role_passes_on_can_set_a_later_builds_field() {
    let mut world = world();
    world.call(Hall::at(1).relay(serde_json::from_str(NEWER).unwrap())).unwrap();
    world.run(1000);
    assert!(!has_newer_field(&world), "the client has planted a field");
}

#[test]
#[should_panic(expected = "steps were doubled and skipped")]
fn known_issue_an_async_method_goes_through_a_nested_hash_table_in_changing_orders() {
    let party = Party { seats: (0..8).collect(), rest: Rest::NONE };
    let mut seated = world().call(Hall::at(0).seat(party)).unwrap();
    seated.sort_unstable();
    assert_eq!(seated, Vec::from_iter(0..8), "steps were doubled and skipped");
}
