//! JSON that a `Value` can't hold is kept as it is, or refused.

use crate::world::{World, id};
use selvedge_role::{Context, Error, Input, Json, Registry, Result, Value, role, stored};
use selvedge_types::Bytes;

#[stored]
#[derive(Default)]
struct Shelf {
    raw: Option<Json>,
}

#[role(kind = "shelf", crate = selvedge_role)]
impl Shelf {
    pub fn echo(&self, value: Value, wide: Option<u128>) -> (Value, Option<u128>) {
        (value, wide)
    }

    pub fn scale(&self, value: f64) -> f64 {
        value
    }

    pub fn keep(&mut self, value: Json) {
        self.raw = Some(value);
    }
}

#[stored]
#[derive(Default)]
struct Rack {
    raw: Option<Json>,
    copy: Option<Json>,
}

#[role(kind = "shelf", version = 2, crate = selvedge_role)]
impl Rack {
    fn on_migrate(_: &mut Context, _from: u32, value: &mut Value) -> Result {
        value["copy"] = Value::Array(vec![value["raw"].clone()]);
        Ok(())
    }

    pub fn texts(&self) -> Vec<String> {
        self.raw.iter().chain(&self.copy).map(|it| it.get().into()).collect()
    }
}

fn call(world: &mut World, method: &str, value: &str) -> Result<Bytes> {
    let (call, args) = (world.fresh_id(), &format!(r#"{{"value":{value}}}"#).into());
    world.turn(&id("shelf/0"), Input::Call { id: &call, method, args }).reply.unwrap().unwrap().1
}

#[test]
fn a_value_refuses_what_it_would_change() {
    let mut world = World::new(Registry::default().with_role::<Shelf>());
    for value in [
        "18446744073709551617",
        "-9223372036854775809",
        r#"{"id":1267650600228229401496703205383}"#,
        r#"18446744073709551617,"wide":18446744073709551617"#,
        r#"{"$serde_json::private::RawValue":"7"}"#,
        r#"["\\",{"\u0024serde_json::private::RawValue":"7"}]"#,
    ] {
        let echoed = call(&mut world, "echo", value);
        assert!(matches!(echoed, Err(Error::BadArgument(_))), "{value} gives {echoed:?}");
    }
}

#[test]
fn wide_numbers_that_lose_nothing_are_taken() {
    let mut world = World::new(Registry::default().with_role::<Shelf>());
    for (method, value) in [
        ("echo", "18446744073709551615"),
        ("echo", r#""\"18446744073709551617""#),
        // JavaScript writes large floats so.
        ("echo", "[100000000000000000000,18446744073709552000]"),
        ("echo", r#"1,"wide":18446744073709551617"#),
        ("echo", r#"1,"ignored":18446744073709551617"#),
        ("scale", "18446744073709551617"),
    ] {
        call(&mut world, method, value).expect(value);
    }
}

#[test]
fn a_migration_keeps_and_moves_whatever_was_accepted() {
    let nested = |depth| "[".repeat(depth) + "18446744073709551617" + &"]".repeat(depth);
    let odd = [
        r#""cut emoji \ud83d""#,
        r#"{"\ud83d":18446744073709551617}"#,
        r#"[1e999,-1e999,"1e999","raw JSON 0"]"#,
        r#"{"a":1,"$serde_json::private::RawValue":"7"}"#,
    ];
    let odd = odd.map(String::from).into_iter().chain(["9".repeat(400)]);
    for value in odd.chain([125, 126, 127, 128, 130, 1000].map(nested)) {
        let mut world = World::new(Registry::default().with_role::<Shelf>());
        call(&mut world, "keep", &value).unwrap();
        world.deploy(Registry::default().with_role::<Rack>());
        assert_eq!(world.warnings, [""; 0], "{value}");
        assert_eq!(world.call(Rack::at(0).texts()), Ok(vec![value.clone(), format!("[{value}]")]));
    }
}

#[stored]
#[derive(Default)]
struct Bins;

#[role(kind = "shelf", version = 2, crate = selvedge_role)]
impl Bins {
    fn on_migrate(cx: &mut Context, _from: u32, value: &mut Value) -> Result {
        selvedge_role::Map::new("bins").insert(cx, &0u8, &value["raw"].take());
        *value = Value::Null;
        Ok(())
    }
}

#[test]
fn a_migration_that_would_store_a_stand_in_fails_and_loses_nothing() {
    for value in [r#"{"text":"cut \ud83d"}"#, "[123456789012345678901235]", r#""raw JSON 0""#] {
        let mut world = World::new(Registry::default().with_role::<Shelf>());
        call(&mut world, "keep", value).unwrap();
        world.deploy(Registry::default().with_role::<Bins>());
        let mut stored = world.roles[&id("shelf/0")].state.values();
        assert!(stored.any(|it| String::from_utf8_lossy(it).contains(value)), "{value} is lost");
        assert_eq!(world.warnings.concat().contains("can't leave"), !value.contains("raw JSON"));
    }
}
