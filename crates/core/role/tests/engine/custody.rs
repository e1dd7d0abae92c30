//! Which turns of an old build wait for one that knows a record's fields, and which are taken.

use crate::world::{World, id};
use selvedge_role::{
    Call, Context, Error, Flow, Json, Map, Registry, Rest, Result, Stored, Value, outbox, reject,
    role, stored,
};
use selvedge_types::Duration;
use serde_json::json;
use std::collections::BTreeMap;

#[stored(removed = "fax")]
#[derive(Clone, Default, PartialEq)]
struct Guest {
    name: String,
    visits: u64,
}

#[stored(closed)]
struct Card {
    name: String,
}

const GUESTS: Map<u8, Guest> = Map::new("guests");
const CARDS: Map<u8, Card> = Map::new("cards");
const TEXTS: Map<u8, Json> = Map::new("texts");

#[stored]
#[derive(Default)]
#[serde(default)]
struct Hotel {
    count: u64,
    note: String,
    names: Vec<String>,
    queue: Vec<Guest>,
    suite: Option<Guest>,
    #[stored(foreign)]
    annex: BTreeMap<u8, Guest>,
}

fn rebuilt(guest: &Guest) -> Guest {
    Guest { name: guest.name.clone(), visits: guest.visits + 1, rest: Rest::NONE }
}

fn parsed(json: &Json) -> Result<Guest> {
    serde_json::from_str(json.get()).map_err(reject)
}

#[role(kind = "hotel", crate = selvedge_role)]
impl Hotel {
    pub fn act(&mut self, cx: &mut Context, what: String) -> Result<Option<Guest>> {
        let (first, other) =
            (|cx: &Context| GUESTS.get(cx, &0).map(Option::unwrap), Hotel::at("b"));
        match &*what {
            "pop" => drop(self.queue.pop()),
            "clear" => (self.queue, self.suite, self.annex) = Default::default(),
            "read and remove" => drop((first(cx)?, GUESTS.remove(cx, &0))),
            "remove unread, and tell" => {
                GUESTS.remove(cx, &0);
                GUESTS.insert(cx, &1, &Guest::default());
                cx.send(other.hear("gone".into()));
            }
            "scan, and add another" => {
                GUESTS.insert(cx, &1, &rebuilt(&GUESTS.last(cx)?.unwrap().1))
            }
            "add a twin to the list" => {
                self.queue.push(Guest { rest: Rest::NONE, ..self.queue[0].clone() })
            }
            "archive the oldest" => {
                self.queue.push(Guest::default());
                GUESTS.insert(cx, &1, &self.queue.remove(0));
            }
            "write twice" => {
                let guest = first(cx)?;
                GUESTS.insert(cx, &0, &guest);
                GUESTS.insert(cx, &0, &Guest { visits: 9, ..first(cx)? });
            }
            "drop and rebuild" => {
                let mut guest = first(cx)?;
                guest.drop_rest();
                GUESTS.insert(cx, &0, &rebuilt(&guest));
            }
            "drop and tell" => {
                let mut guest = self.suite.take().unwrap();
                guest.drop_rest();
                cx.send(other.hear(guest.name));
            }
            "drop all" => _ = self.drop_rest(),

            "remind" => cx.set_timer("t", Duration::from_secs(60), Hotel::at("a").check_out()),

            "count" => self.count += first(cx)?.visits,
            "merge" => {
                let mut guest = first(cx)?;
                guest.visits += self.queue[0].visits;
                GUESTS.insert(cx, &0, &guest);
            }
            "make a key" => GUESTS.insert(cx, &(self.queue[0].visits as u8), &first(cx)?),
            "make an address" => cx.send(Hotel::at(&self.queue[0].name).admit(first(cx)?)),
            "copy a part" => self.names.push(self.queue[0].name.clone()),
            "remind another" => cx.send(Hotel::at(first(cx)?.name).check_out()),
            "show a part" => return Ok(self.suite.take().as_ref().map(rebuilt)),
            "overwrite unread" => GUESTS.insert(cx, &0, &Guest::default()),
            "overwrite a closed one" => CARDS.insert(cx, &0, &Card { name: "b".into() }),
            "overwrite, and keep the old" => {
                let old = first(cx)?;
                GUESTS.insert(cx, &1, &old);
                GUESTS.insert(cx, &0, &rebuilt(&old));
            }
            "overwrite in the list, and send the old" => {
                cx.send(other.admit(self.queue[0].clone()));
                self.queue[0] = rebuilt(&self.queue[0]);
            }
            "rebuild one, and clone its twin" => {
                let old = self.queue.remove(0);
                self.queue.extend([self.queue[0].clone(), rebuilt(&old)]);
            }
            "copy" => GUESTS.insert(cx, &1, &rebuilt(&first(cx)?)),
            "copy from the value" => {
                GUESTS.insert(cx, &1, &Guest { rest: Rest::NONE, ..self.queue[0].clone() })
            }
            "send a copy" => cx.send(other.admit(rebuilt(&first(cx)?))),
            "turn into another type" => {
                CARDS.insert(cx, &1, &Card { name: self.suite.take().unwrap().name })
            }
            "keep a part" => self.note = self.suite.take().unwrap().name,
            "list a part" => self.names.extend(self.queue.pop().map(|it| it.name)),
            "send a part" => cx.send(other.hear(self.suite.take().unwrap().name)),
            "export" => cx.send_outside("log", &self.suite.take()),
            "hand to the client" => return Ok(self.suite.take()),
            _ => panic!("{what}"),
        }
        Ok(None)
    }

    fn hear(&mut self, name: String) {
        self.note = name;
    }

    fn admit(&mut self, cx: &mut Context, guest: Guest) {
        GUESTS.insert(cx, &0, &guest);
    }

    pub fn hand_on(&mut self, cx: &mut Context, to: String) -> Result {
        let guest = GUESTS.get(cx, &0)?.unwrap();
        cx.send(Hotel::at(to).admit(Guest { visits: 5, ..guest }));
        Ok(())
    }

    pub async fn look_then(cx: Flow<'_, Self>, what: String) -> Result {
        let guest = cx.step("take", |me, _| Ok(me.suite.take().unwrap()))?;
        cx.step_with("look", guest.clone(), |_, _, _| Ok(()))?;
        cx.sleep(Duration::from_secs(1)).await?;
        match &*what {
            "pass" => cx.call(Hotel::at("b").admit(guest)).await,
            "pass, and rebuild" => {
                cx.call(Hotel::at("b").admit(guest.clone())).await?;
                cx.call(Hotel::at("c").admit(rebuilt(&guest))).await
            }
            "read" => cx.call(Hotel::at("b").greet(guest)).await.map(drop),
            "call" => cx.call(Hotel::at("b").hear(guest.name)).await,
            "put" => cx.put(guest.name).await.map(drop),
            _ => cx.outside::<u64>("log", &guest).await.map(drop),
        }
    }

    fn greet(&self, guest: Guest) -> Guest {
        rebuilt(&guest)
    }

    fn check_out(&mut self) -> u64 {
        self.suite.take().unwrap().visits
    }

    pub async fn count_visits(cx: Flow<'_, Self>) -> Result<u64> {
        cx.call(Hotel::at("a").check_out()).await
    }

    pub fn note_text(&mut self, cx: &mut Context, text: Json) {
        TEXTS.insert(cx, &0, &text);
    }

    pub fn use_text(&mut self, cx: &mut Context, how: String) -> Result {
        let text = TEXTS.get(cx, &0)?.unwrap();
        let arguments = BTreeMap::from([("guest".to_owned(), text.clone())]);
        match &*how {
            "store" => self.suite = Some(parsed(&text)?),
            "store in a foreign field" => drop(self.annex.insert(9, parsed(&text)?)),
            "insert" => GUESTS.insert(cx, &9, &parsed(&text)?),
            "send" => cx.send(Hotel::at("b").admit(parsed(&text)?)),
            "relay" => cx.send(Call::<()>::untyped("hotel", "b", "admit", &arguments)),
            "relay later" => cx.set_timer(
                "t",
                Duration::ZERO,
                Call::<()>::untyped("hotel", "b", "admit", &arguments),
            ),
            _ => {
                let mut guest = parsed(&text)?;
                guest.drop_rest();
                GUESTS.insert(cx, &9, &guest);
            }
        }
        Ok(())
    }

    fn text(&self, cx: &Context) -> Result<Option<Json>> {
        TEXTS.get(cx, &0)
    }

    fn first(&self, cx: &Context) -> Result<Option<Guest>> {
        GUESTS.get(cx, &0)
    }

    pub async fn ask(cx: Flow<'_, Self>, method: String) -> Result {
        let guest: Guest = cx.call(Call::untyped("hotel", "a", &method, &())).await?;
        cx.call(Hotel::at(cx.name()).admit(guest)).await
    }
}

#[stored]
#[derive(Default)]
struct Porter;

#[role(kind = "porter", crate = selvedge_role)]
impl Porter {
    pub fn relay(&mut self, cx: &mut Context, arguments: Json) {
        cx.send(Call::<()>::untyped("hotel", "b", "admit", &arguments));
    }
}

/// Where the map's entry 0 is stored.
fn entry(map: &str) -> Vec<u8> {
    [b'l'].into_iter().chain(map.bytes().map(|it| it + 1)).chain([0, 0]).collect()
}

/// `hotel/a` has records that a build with the field `extra` has written.
fn hotel(extra: &str) -> World {
    let mut world = World::new(Registry::default().with_role::<Hotel>());
    world.fail_over(&id("hotel/a"));
    let guest = |name| format!(r#"{{"name":"{name}","visits":1,"{extra}":true}}"#);
    let [ann, bob, cat, dan] = ["ann", "bob", "cat", "dan"].map(guest);
    let value = format!(r#"{{"queue":[{ann},{bob}],"suite":{cat},"annex":{{"0":{dan}}}}}"#);
    let state = &mut world.roles.get_mut(&id("hotel/a")).unwrap().state;
    state.insert(b"k"[..].into(), value.into());
    state.insert(entry("guests")[..].into(), guest("eve").into());
    state.insert(entry("cards")[..].into(), r#"{"name":"a","is_gold":true}"#.into());
    world
}

/// The same with such records only in its maps, so that a turn sees none unless it asks for one.
fn hotel_of_entries() -> World {
    let mut world = hotel("is_vip");
    world.roles.get_mut(&id("hotel/a")).unwrap().state.remove(&b"k"[..]);
    world
}

/// How often a role's value, maps, outbox and timers name the field.
fn count(world: &World, role: &str) -> usize {
    let state = world.roles.get(&id(role)).into_iter().flat_map(|it| &it.state);
    let data = state.filter(|(key, _)| b"fikl".contains(&key[0]) && key[..] != entry("texts"));
    data.map(|(_, it)| String::from_utf8_lossy(it).matches("is_vip").count()).sum()
}

const LOSSES: [&str; 25] = [
    "overwrite a closed one",
    "count",
    "merge",
    "make a key",
    "make an address",
    "copy a part",
    "remind another",
    "show a part",
    "scan, and add another",
    "add a twin to the list",
    "archive the oldest",
    "drop and tell",
    "overwrite unread",
    "overwrite, and keep the old",
    "overwrite in the list, and send the old",
    "rebuild one, and clone its twin",
    "copy",
    "copy from the value",
    "send a copy",
    "turn into another type",
    "keep a part",
    "list a part",
    "send a part",
    "export",
    "hand to the client",
];

#[test]
fn deletions_edits_of_one_record_and_drop_rest_are_taken() {
    let in_value =
        [("pop", 4), ("clear", 1), ("read and remove", 4), ("drop all", 1), ("remind", 5)];
    let in_map = [("remove unread, and tell", 0), ("write twice", 1), ("drop and rebuild", 0)];
    let in_value = in_value.map(|it| (hotel("is_vip"), it));
    for (mut world, (what, left)) in
        in_value.into_iter().chain(in_map.map(|it| (hotel_of_entries(), it)))
    {
        assert_eq!(world.call(Hotel::at("a").act(what.into())).map(drop), Ok(()), "{what}");
        assert_eq!(count(&world, "hotel/a"), left, "{what}");
    }
}

#[test]
fn the_only_record_that_a_turn_has_seen_lends_it_no_value_either() {
    for what in ["count", "copy", "send a copy", "remind another", "scan, and add another"] {
        let result = hotel_of_entries().call(Hotel::at("a").act(what.into())).map(drop);
        assert!(matches!(result, Err(Error::Suspended(_))), "{what}: {result:?}");
    }
}

#[test]
fn a_turn_waits_if_a_record_or_its_parts_would_live_on_without_its_fields() {
    for what in LOSSES {
        let mut world = hotel("is_vip");
        let result = world.call(Hotel::at("a").act(what.into())).map(drop);
        let field = if what.contains("closed") { "is_gold" } else { "is_vip" };
        assert!(
            matches!(&result, Err(Error::Suspended(it)) if it.contains(field)),
            "{what}: {result:?}"
        );
        assert!(world.warnings[0].contains(field), "{what}");
        assert_eq!(count(&world, "hotel/a"), 5, "{what}");
    }
}

#[test]
fn no_turn_waits_for_a_field_that_is_declared_removed() {
    for what in &LOSSES[1..] {
        assert_eq!(
            hotel("fax").call(Hotel::at("a").act((*what).into())).map(drop),
            Ok(()),
            "{what}"
        );
    }
}

#[test]
fn a_record_from_a_role_may_replace_one_whose_fields_it_has() {
    let mut world = hotel_of_entries();
    for _ in 0..2 {
        world.call(Hotel::at("a").hand_on("b".into())).unwrap();
        world.call(Hotel::at("a").hand_on("a".into())).unwrap();
        world.run(1000);
    }
    assert_eq!(world.warnings, [""; 0]);
    assert_eq!([count(&world, "hotel/a"), count(&world, "hotel/b")], [1, 1]);
}

#[test]
fn an_async_call_that_has_a_record_sends_nothing_but_that() {
    for what in ["pass", "pass, and rebuild", "read", "call", "put", "outside"] {
        let mut world = hotel("is_vip");
        let call = world.fresh_id();
        world.send(&call, Hotel::at("a").look_then(what.into()));
        world.run(10_000);
        assert_eq!(world.result(&call), (what == "pass").then_some(Ok(())), "{what}");
        assert!(what == "pass" || world.warnings[0].contains("is_vip"), "{what}");
        assert_eq!(count(&world, "hotel/b"), usize::from(what.starts_with("pass")), "{what}");
        assert!(!world.roles.contains_key(&id("hotel/c")));
    }
}

#[test]
fn a_role_gets_no_number_out_of_a_record_that_ends() {
    let mut world = hotel("is_vip");
    let call = world.fresh_id();
    world.send(&call, Hotel::at("b").count_visits());
    world.run(10_000);
    assert_eq!((world.result::<u64>(&call), count(&world, "hotel/a")), (None, 5));
}

fn with_a_clients_text() -> World {
    let mut world = hotel_of_entries();
    let text = serde_json::from_str(r#"{"name":"eve","visits":1,"is_vip":true}"#).unwrap();
    world.call(Hotel::at("a").note_text(text)).unwrap();
    world
}

/// The text is that of a record which the role has, so no comparison could tell them apart.
#[test]
fn a_clients_stored_text_sets_no_field() {
    for how in
        ["store", "store in a foreign field", "insert", "send", "relay", "relay later", "clean"]
    {
        let mut world = with_a_clients_text();
        let result = format!("{:?}", world.call(Hotel::at("a").use_text(how.into())));
        assert!(
            result.contains(if how == "clean" { "Ok" } else { "drop_rest" }),
            "{how}: {result}"
        );
        world.run(1000);
        assert_eq!([count(&world, "hotel/a"), count(&world, "hotel/b")], [1, 0], "{how}");
    }
}

#[test]
fn an_untyped_reply_has_the_fields_of_a_record_and_none_of_raw_json() {
    for (method, fields) in [("first", 1), ("text", 0)] {
        let mut world = with_a_clients_text();
        world.call(Hotel::at("b").ask(method.into())).unwrap();
        assert_eq!(count(&world, "hotel/b"), fields, "{method}");
    }
}

#[test]
fn a_program_that_lacks_the_receivers_kind_sets_no_field_there() {
    let mut world = World::new(Registry::default().with_role::<Hotel>());
    world.builds.insert(id("porter/0"), Registry::default().with_role::<Porter>());
    let arguments = json!({ "guest": { "name": "eve", "visits": 1, "is_vip": true } });
    world.call(Porter::at(0).relay(serde_json::from_value(arguments).unwrap())).unwrap();
    world.run(1000);
    assert_eq!(
        world.roles[&id("hotel/b")].state[&entry("guests")[..]],
        r#"{"name":"eve","visits":1}"#
    );
}

#[test]
fn a_relay_passes_on_no_parameter_that_a_later_build_may_have() {
    let mut world = World::new(Registry::default().with_role::<Hotel>().with_role::<Porter>());
    let arguments = json!({ "guest": { "name": "eve", "visits": 1 }, "is_vip": true });
    world.call(Porter::at(0).relay(serde_json::from_value(arguments).unwrap())).unwrap();
    assert_eq!(outbox(&world.roles[&id("porter/0")].state, 0).count(), 1);
    assert_eq!(count(&world, "porter/0"), 0);
}

#[test]
fn a_migration_replaces_any_record_and_stores_no_field_of_raw_json() {
    #[stored]
    #[derive(Default)]
    struct Second;

    #[role(kind = "hotel", version = 2, crate = selvedge_role)]
    impl Second {
        fn on_migrate(cx: &mut Context, _: u32, value: &mut Value) -> Result {
            GUESTS.insert(cx, &0, &parsed(&TEXTS.get(cx, &0)?.unwrap())?);
            CARDS.insert(cx, &0, &Card { name: "b".into() });
            *value = Value::Null;
            Ok(())
        }
    }

    let mut world = with_a_clients_text();
    world.deploy(Registry::default().with_role::<Second>());
    assert_eq!((count(&world, "hotel/a"), &world.warnings[..]), (0, &[][..]));
}
