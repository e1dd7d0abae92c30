//! Where a record's `rest` goes, and where it does not.

use crate::world::{World, id};
use selvedge_role::{
    Call, Context, Env, Flow, Input, Map, Registry, Rest, Result, Value, outbox, role, stored,
};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};

macro_rules! build {
    ($module:ident $(, $paid:ident)?) => {
        #[allow(clippy::unit_arg)]
        mod $module {
            use super::*;

            #[stored]
            #[derive(Clone, Debug, Default)]
            #[serde(default)]
            pub struct Order {
                pub item: String,
                $(pub $paid: u128,)?
            }

            #[stored(closed)]
            #[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
            #[serde(default)]
            pub struct Tag {
                name: u8,
                $($paid: u8,)?
            }

            #[stored]
            pub struct Note { $(#[serde(default)] $paid: u8,)? }

            #[stored]
            #[serde(tag = "type")]
            pub enum Job {
                Inline { n: u8, $(#[serde(default)] $paid: u8,)? },
                Wrapped(Note),
            }

            const ORDERS: Map<u8, Order> = Map::new("orders");
            const JOBS: Map<u8, Job> = Map::new("jobs");

            #[stored]
            #[derive(Default)]
            pub struct Shop {
                tags: BTreeSet<Tag>,
                $(#[serde(skip_serializing_if = "Option::is_none")] $paid: Option<u64>,)?
            }

            #[role(kind = "shop", crate = selvedge_role)]
            impl Shop {
                pub fn put(&mut self, cx: &mut Context, order: Order) {
                    ORDERS.insert(cx, &0, &order);
                }

                pub fn get(&self, cx: &Context) -> Result<Option<Order>> {
                    ORDERS.get(cx, &0)
                }

                pub fn pass(&mut self, cx: &mut Context, to: String) -> Result {
                    let order = ORDERS.get(cx, &0)?.unwrap();
                    ORDERS.remove(cx, &0);
                    Ok(cx.set_timer("t", selvedge_types::Duration::from_secs(1), Shop::at(to).put(order)))
                }

                pub async fn fetch(cx: Flow<'_, Self>, from: String) -> Result {
                    let order = cx.call(Shop::at(from).get()).await?.unwrap();
                    let order = cx.step_with("hold", order, |_, _, order| Ok(order))?;
                    cx.sleep(selvedge_types::Duration::from_secs(1)).await?;
                    cx.step_with("keep", order, |_, cx, order| Ok(ORDERS.insert(cx, &0, &order)))
                }

                pub async fn fetch_and_show(cx: Flow<'_, Self>, from: String) -> Result<Order> {
                    let order = cx.call(Shop::at(from).get()).await?.unwrap();
                    cx.step_with("keep", order.clone(), |_, cx, order| Ok(ORDERS.insert(cx, &0, &order)))?;
                    Ok(order)
                }

                pub fn rebuild(&mut self, cx: &mut Context) -> Result {
                    let old = ORDERS.get(cx, &0)?.unwrap();
                    Ok(ORDERS.insert(cx, &0, &Order { item: old.item, $($paid: old.$paid,)? rest: Rest::NONE }))
                }

                pub fn reset(&mut self) {
                    *self = Shop::default();
                }

                pub fn tag(&mut self, tags: BTreeSet<Tag>) {
                    self.tags.extend(tags);
                    $(self.$paid = Some(1);)?
                }

                pub fn job(&mut self, cx: &mut Context, key: u8, job: Option<Job>) -> Result {
                    let job = job.or(JOBS.get(cx, &key)?).unwrap();
                    Ok(JOBS.insert(cx, &key, &job))
                }

                pub fn dump(&self, cx: &Context) -> Result<Value> {
                    Ok(json!([self, JOBS.get(cx, &1)?]))
                }

                pub fn relay(&mut self, cx: &mut Context, as_record: bool) -> Result {
                    let args = BTreeMap::from([("order".to_owned(), self.get(cx)?)]);
                    Ok(cx.send(match as_record {
                        true => Call::<()>::untyped("shop", "b", "put", &args),
                        false => Call::untyped("shop", "b", "put", &json!(args)),
                    }))
                }

                pub async fn put_and_get(cx: Flow<'_, Self>, order: Order) -> Result<Option<Order>> {
                    cx.sleep(selvedge_types::Duration::from_secs(1)).await?;
                    cx.step_with("swap", order, |me, cx, order| {
                        let old = me.get(cx);
                        me.put(cx, order);
                        old
                    })
                }

                pub fn export(&mut self, cx: &mut Context) -> Result {
                    Ok(cx.send_outside("log", &self.get(cx)?))
                }

                pub async fn import(cx: Flow<'_, Self>) -> Result {
                    let order = cx.outside("log", &()).await?;
                    cx.step_with("keep", order, |me, cx, order| Ok(me.put(cx, order)))
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Shop>()
            }
        }
    };
}

build!(old);
build!(new, paid);
use new::{Order, Shop};

fn shop(paid: u128) -> World {
    let mut world = World::new(new::registry());
    world.call(Shop::at("a").put(Order { item: "tea".into(), paid, rest: Rest::NONE })).unwrap();
    world.deploy(old::registry());
    world
}

fn paid(world: &mut World, name: &str) -> u128 {
    world.deploy(new::registry());
    world.call(Shop::at(name).get()).unwrap().unwrap().paid
}

fn untyped(method: &str, args: Value) -> Call<()> {
    Call::untyped("shop", "a", method, &args)
}

#[test]
fn fields_pass_through_old_timers_messages_replies_and_steps() {
    let mut world = shop(7);
    assert_eq!(
        world.call(Shop::at("a").get()).unwrap().unwrap().paid,
        0,
        "a client sees no unknown field"
    );
    world.call(Shop::at("a").pass("b".into())).unwrap();
    world.run(10_000);
    world.call(Shop::at("c").fetch("b".into())).unwrap();
    assert_eq!([paid(&mut world, "b"), paid(&mut world, "c")], [7, 7]);
}

#[test]
fn a_client_plants_no_field() {
    for args in [r#"{"order":{"paid":"junk"}}"#, r#"{"order":{"paid":9}}"#] {
        let mut world = World::new(old::registry());
        let (call, args) = (world.fresh_id(), args.into());
        world.turn(&id("shop/a"), Input::Call { id: &call, method: "put", args: &args });
        assert_eq!(paid(&mut world, "a"), 0);
    }
}

#[test]
fn nor_does_it_through_an_async_method_or_read_one_there_or_in_a_query() {
    let mut world = shop(7);
    let env = Env {
        client: None,
        role: &id("shop/a"),
        generation: Default::default(),
        wall_ms: 0,
        seed: 0,
        state_bytes: 0,
        restored_in: 0,
        probe: &Default::default(),
    };
    let read = world.registry.query(&world.roles[env.role].state, &env, "get", &"".into());
    assert_eq!(read.unwrap(), r#"{"item":"tea"}"#);
    let order = Order { item: "jam".into(), paid: 9, rest: Rest::NONE };
    assert!(world.call(Shop::at("b").put_and_get(order)).unwrap().is_none());
    // The call may have the last copy, so only a build that can show all of it answers.
    let call = world.fresh_id();
    world.send(&call, Shop::at("c").fetch_and_show("a".into()));
    world.run(10_000);
    assert!(world.result::<Order>(&call).is_none());
    world.deploy(new::registry());
    world.run(600_000);
    assert_eq!(world.result::<Order>(&call).unwrap().unwrap().paid, 7);
    assert_eq!([paid(&mut world, "b"), paid(&mut world, "c")], [0, 7]);
}

#[test]
fn nor_through_an_async_call_that_the_next_build_resumes() {
    for args in [r#"{"order":{"paid":"junk"}}"#, r#"{"order":{"paid":9}}"#] {
        let mut world = shop(7);
        let (call, args) = (world.fresh_id(), args.into());
        world.turn(&id("shop/a"), Input::Call { id: &call, method: "put_and_get", args: &args });
        world.deploy(new::registry());
        world.run(10_000);
        assert!(matches!(world.result::<Value>(&call), Some(Ok(_))), "{:?}", world.warnings);
        assert_eq!(paid(&mut world, "a"), 0);
    }
}

#[test]
fn a_resource_neither_gets_nor_plants_one() {
    let (mut world, role) = (shop(7), id("shop/a"));
    assert!(world.call(Shop::at("a").export()).is_err());
    assert_eq!(outbox(&world.roles[&role].state, 0).count(), 0);
    let (call, importer) = (world.fresh_id(), id("shop/b"));
    world.send(&call, Shop::at("b").import());
    let (effect, _) = outbox(&world.roles[&importer].state, 0).next().unwrap();
    let result = Ok(r#"{"item":"jam","paid":9}"#.into());
    world.turn(&importer, Input::Finished { effect, result });
    assert_eq!((world.result(&call), paid(&mut world, "b")), (Some(Ok(())), 0));
}

#[test]
fn fields_pass_through_an_untyped_message() {
    let mut world = shop(7);
    world.call(Shop::at("a").relay(true)).unwrap();
    world.run(1000);
    assert_eq!(paid(&mut world, "b"), 7);
}

#[test]
fn as_a_value_they_wait_since_a_client_could_have_made_that() {
    let mut world = shop(7);
    assert_eq!(world.call_or_upgrade(Shop::at("a").relay(false), new::registry()), (Ok(()), true));
    world.run(1000);
    assert_eq!(paid(&mut world, "b"), 7);
}

#[test]
fn a_wide_integer_neither_waits_nor_is_rounded() {
    let mut world = shop(u128::MAX - 1);
    world.call(Shop::at("a").pass("b".into())).unwrap();
    world.run(10_000);
    assert_eq!(paid(&mut world, "b"), u128::MAX - 1);
}

#[test]
fn a_reset_resets_the_roles_newer_fields() {
    let mut world = World::new(new::registry());
    world.call(Shop::at("a").tag([].into())).unwrap();
    world.deploy(old::registry());
    assert_eq!(world.call_or_upgrade(Shop::at("a").reset(), new::registry()), (Ok(()), true));
    assert_eq!(world.call(Shop::at("a").dump()).unwrap()[0]["paid"], Value::Null);
}

#[test]
fn a_sets_element_or_a_variant_with_a_newer_field_waits() {
    let mut world = World::new(new::registry());
    world
        .call(untyped("job", json!({ "key": 0, "job": { "type": "Inline", "n": 1, "paid": 2 } })))
        .unwrap();
    world
        .call(untyped("job", json!({ "key": 1, "job": { "type": "Wrapped", "paid": 3 } })))
        .unwrap();
    world.deploy(old::registry());
    assert!(world.call(untyped("job", json!({ "key": 0 }))).is_err());
    world.call(untyped("job", json!({ "key": 1 }))).unwrap();
    world.deploy(new::registry());
    assert_eq!(world.call(Shop::at("a").dump()).unwrap()[1]["paid"], 3);
    world.call(untyped("tag", json!({ "tags": [{ "paid": 1 }, { "paid": 2 }] }))).unwrap();
    world.deploy(old::registry());
    assert!(world.call(untyped("tag", json!({ "tags": [] }))).is_err());
}

/// The old source says that the record is new, and only the new source says otherwise.
#[test]
fn an_old_build_that_writes_rest_none_waits() {
    let mut world = shop(7);
    assert_eq!(world.call_or_upgrade(Shop::at("a").rebuild(), new::registry()), (Ok(()), true));
    assert_eq!(paid(&mut world, "a"), 7);
}

#[test]
fn a_migration_that_inserts_an_entry_again_drops_its_unknown_fields() {
    const ORDERS: Map<u8, old::Order> = Map::new("orders");
    #[stored]
    #[derive(Default)]
    struct Second;
    #[role(kind = "shop", version = 2, crate = selvedge_role)]
    impl Second {
        fn on_migrate(cx: &mut Context, _: u32, _: &mut Value) -> Result {
            let order = ORDERS.get(cx, &0)?.unwrap();
            ORDERS.insert(cx, &0, &order);
            Ok(())
        }
    }
    let mut world = shop(7);
    world.deploy(Registry::default().with_role::<Second>());
    assert!(world.roles[&id("shop/a")].state.values().any(|it| it == r#"{"item":"tea"}"#));
}
