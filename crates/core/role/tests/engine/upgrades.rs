//! Builds with different types take turns with one role.

use crate::world::{World, id};
use selvedge_role::{
    Context, Env, Error, Map, Registry, Rest, Result, Role, Value, ensure, role, stored,
};
use selvedge_types::request::Refusal;
use serde_json::json;
use std::collections::BTreeMap;

fn build<R: Role>() -> Registry {
    Registry::default().with_role::<R>()
}

#[stored]
#[derive(Default)]
struct OldItem {
    count: u64,
}

#[stored]
#[derive(Default)]
struct Old {
    total: u64,
    named: BTreeMap<String, OldItem>,
    queue: Vec<OldItem>,
}

const OLD_ITEMS: Map<u8, OldItem> = Map::new("items");

#[role(kind = "shop", crate = selvedge_role)]
impl Old {
    pub fn change(&mut self, cx: &mut Context) -> Result {
        self.total += 1;
        self.named.values_mut().for_each(|item| item.count += 1);
        self.queue.insert(0, OldItem::default());
        let old = OLD_ITEMS.get(cx, &0)?.unwrap_or_default();
        OLD_ITEMS.insert(cx, &0, &OldItem { count: old.count + 1, ..old });
        Ok(())
    }

    pub fn sell(&mut self) {
        self.named.remove("sold");
    }
}

#[stored]
#[derive(Default)]
struct NewItem {
    count: u64,
    #[serde(default)]
    price: u64,
}

#[stored]
#[derive(Default)]
struct New {
    total: u64,
    named: BTreeMap<String, NewItem>,
    queue: Vec<NewItem>,
    motto: String,
}

const NEW_ITEMS: Map<u8, NewItem> = Map::new("items");

#[role(kind = "shop", crate = selvedge_role)]
impl New {
    pub fn stock(&mut self, cx: &mut Context) {
        let item = || NewItem { count: 1, price: 7, rest: Rest::NONE };
        self.motto = "cheap".into();
        self.named.extend([("kept".into(), item()), ("sold".into(), item())]);
        self.queue = vec![item()];
        NEW_ITEMS.insert(cx, &0, &item());
    }

    pub fn dump(&self, cx: &Context) -> Result<Value> {
        Ok(json!([self, NEW_ITEMS.get(cx, &0)?]))
    }
}

#[test]
fn a_new_field_survives_an_old_build() {
    let mut world = World::new(build::<Old>());
    world.call(Old::at(0).change()).unwrap();
    world.deploy(build::<New>());
    world.call(New::at(0).stock()).unwrap();
    world.deploy(build::<Old>());
    assert!(matches!(world.call(Old::at(0).change()), Err(Error::Suspended(_))));
    world.call(Old::at(0).sell()).unwrap();
    world.deploy(build::<New>());
    let item = json!({"count": 1, "price": 7});
    let value = json!({"total": 1, "named": {"kept": item}, "queue": [item], "motto": "cheap"});
    assert_eq!(world.call(New::at(0).dump()), Ok(json!([value, item])));
}

#[stored]
#[derive(Default)]
struct Renamed {
    #[serde(alias = "total")]
    sum: u64,
}

#[role(kind = "shop", crate = selvedge_role)]
impl Renamed {
    pub fn add(&mut self) -> u64 {
        self.sum += 1;
        self.sum
    }
}

#[test]
fn a_field_renamed_by_an_alias_does_not_come_back() {
    let mut world = World::new(build::<Old>());
    world.call(Old::at(0).change()).unwrap();
    world.deploy(build::<Renamed>());
    assert_eq!([0, 0].map(|_| world.call(Renamed::at(0).add())), [Ok(2), Ok(3)]);
}

#[stored]
#[derive(Default)]
struct Second {
    cents: u64,
}

#[role(kind = "shop", version = 2, crate = selvedge_role)]
impl Second {
    fn on_migrate(_: &mut Context, from: u32, value: &mut Value) -> Result {
        let total = value["total"].as_u64().unwrap_or(0);
        ensure!(from == 1 && total < 2, "too rich");
        *value = json!({"cents": total * 100});
        Ok(())
    }

    pub fn cents(&self) -> u64 {
        self.cents
    }
}

#[test]
fn a_migration_runs_once_and_shuts_out_older_builds() {
    let mut world = World::new(build::<Old>());
    for shop in [0, 1, 1] {
        world.call(Old::at(shop).change()).unwrap();
    }
    world.deploy(build::<Second>());
    world.deploy(build::<Second>());
    assert_eq!([0, 2].map(|shop| world.call(Second::at(shop).cents())), [Ok(100), Ok(0)]);
    let call = world.fresh_id();
    assert!(matches!(
        world.send(&call, Second::at(1).cents()),
        Some(Err(Refusal::NeedsOperator(_)))
    ));
    assert!(world.warnings[0].contains("too rich"));

    world.deploy(build::<Old>());
    assert!(matches!(world.send(&call, Old::at(0).change()), Some(Err(Refusal::NeedsOperator(_)))));
    let (role, probe) = (id("shop/0"), Default::default());
    let (generation, wall_ms, seed, state_bytes, restored_in) = Default::default();
    let env = Env {
        role: &role,
        generation,
        wall_ms,
        seed,
        state_bytes,
        restored_in,
        probe: &probe,
        client: None,
    };
    let read = build::<New>().query(&world.roles[&role].state, &env, "dump", &Default::default());
    assert!(matches!(read, Err(Error::Suspended(_))), "a read is to be tried again too");
    assert_eq!(world.call(Old::at(1).change()), Ok(()), "the failed migration changed nothing");
}
