//! Slips in a role's own code that the manual warns of.

use crate::shuffled::HashSet;
use crate::world::{World, id};
use selvedge_role::{Call, Context, Flow, Foreign, Json, Registry, Rest, Result, role, stored};

#[stored]
#[derive(Default)]
struct Guest {
    name: String,
}

#[stored]
struct Party {
    seats: HashSet<u8>,
}

#[derive(PartialEq, serde::Serialize, serde::Deserialize)]
struct Team(HashSet<u8>);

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

    pub async fn seat_team(cx: Flow<'_, Self>, team: Foreign<Team>) -> Result<Vec<u8>> {
        Hall::seat(cx, Party { seats: team.0.0, rest: Rest::NONE }).await
    }

    pub fn forward(&mut self, cx: &mut Context, is_admin: bool) {
        let arguments = serde_json::json!({ "guest": self.guest, "by": is_admin });
        cx.send(Call::<()>::untyped("hall", 0, "admit", &arguments));
    }

    fn party(&self) -> Vec<Option<Party>> {
        vec![Some(Party { seats: (0..8).collect(), rest: Rest::NONE })]
    }

    pub async fn look(cx: Flow<'_, Self>, asks: bool, waits: bool) -> Result<usize> {
        let parties = match asks {
            true => cx.call(Hall::at(1).party()).await?,
            false => cx.step("party", |me, _| Ok((me.party(), HashSet::<u8>::default())))?.0,
        };
        if waits {
            cx.sleep(Default::default()).await?;
        }
        Ok(parties.len())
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
fn an_async_method_that_was_given_a_hash_table_is_never_replayed() {
    // The method could add to it.
    let party = Party { seats: (0..1).collect(), rest: Rest::NONE };
    let mut world = world();
    let calls = [(); 3].map(|()| world.fresh_id());
    for turn in [
        world.send(&calls[0], Hall::at(0).seat(party)),
        world.send(&calls[1], Hall::at(0).look(false, true)),
    ] {
        assert!(format!("{turn:?}").contains("use a `BTreeMap`"), "{turn:?}");
    }
    world.send(&calls[2], Hall::at(0).look(true, true));
    world.run(1000);
    assert_eq!(world.result::<usize>(&calls[2]), None);
    assert!(world.warnings.iter().any(|it| it.contains("use a `BTreeMap`")));
    assert!(!world.roles[&id("hall/0")].state.contains_key(&b"k"[..]), "somebody was seated");
}

#[test]
fn a_table_that_is_absent_counts_too_since_its_default_is_one() {
    use selvedge_role::Stored;
    use std::collections::BTreeMap;
    assert!(
        None::<HashSet<u8>>.is_unordered() && BTreeMap::<u8, HashSet<u8>>::new().is_unordered()
    );
    assert!(!None::<Vec<u8>>.is_unordered() && !BTreeMap::<u8, Vec<u8>>::new().is_unordered());
}

#[test]
fn it_may_end_in_the_turn_that_gives_it_one() {
    for asks in [false, true] {
        assert_eq!(world().call(Hall::at(0).look(asks, false)).unwrap(), 1);
    }
}

#[test]
#[should_panic(expected = "steps were doubled and skipped")]
fn known_issue_an_async_method_goes_through_a_foreign_types_hash_table_in_changing_orders() {
    let mut seated = world().call(Hall::at(0).seat_team(Foreign(Team((0..8).collect())))).unwrap();
    seated.sort_unstable();
    assert_eq!(seated, Vec::from_iter(0..8), "steps were doubled and skipped");
}

#[test]
fn a_parameter_may_have_the_name_of_a_field_that_is_passed_on() {
    let mut world = world();
    world.roles.get_mut(&id("hall/0")).unwrap().state.insert(b"k"[..].into(), NEWER.into());
    world.call(Hall::at(0).forward(false)).unwrap();
    world.run(1000);
    assert!(has_newer_field(&world));
}
