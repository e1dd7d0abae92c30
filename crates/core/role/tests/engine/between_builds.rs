//! What a role on one build sends, or answers, to a role on another.

use crate::world::{World, id};
use selvedge_role::{Call, Context, Error, Flow, Registry, Rest, Result, reject, role, stored};
use selvedge_types::Duration;
use selvedge_types::request::CallId;

macro_rules! build {
    ($module:ident, [$($coin:ident),*] $(, $paid:ident)?) => {
        #[allow(clippy::unit_arg)]
        mod $module {
            use super::*;

            #[stored]
            #[derive(Clone, Copy)]
            pub enum Coin { $($coin),* }

            #[stored]
            #[serde(untagged)]
            #[allow(non_camel_case_types, dead_code)]
            enum Receipt { Text(String) $(, $paid(u64))? }

            #[stored]
            #[derive(Clone, Debug, PartialEq)]
            pub struct Parcel {
                pub to: String,
                $(#[serde(default)] pub $paid: u64,)?
            }

            #[stored]
            #[derive(Default)]
            pub struct Depot {
                coins: i64,
                parcel: Option<Parcel>,
            }

            #[role(kind = "depot", crate = selvedge_role)]
            impl Depot {
                pub fn pay(&mut self, cx: &mut Context, coin: Coin) {
                    self.coins -= 1;
                    cx.send(Depot::at("b").take_coin(coin));
                }

                pub fn earn_daily(&mut self, cx: &mut Context, coin: Coin) {
                    cx.every("earn", Duration::from_secs(86_400), Depot::at("a").take_coin(coin));
                }

                pub async fn pay_or_refund(cx: Flow<'_, Self>) -> Result {
                    cx.step("pay", |me, _| Ok(me.coins -= 1))?;
                    if cx.call(Depot::at("b").take_any()).await.is_err() {
                        cx.step("refund", |me, _| Ok(me.coins += 1))?;
                    }
                    Ok(())
                }

                pub async fn pay_and_wait(cx: Flow<'_, Self>, coin: Coin) -> Result {
                    cx.step("pay", |me, _| Ok(me.coins -= 1))?;
                    cx.call(Depot::at("b").take_coin(coin)).await
                }

                pub fn relay(&mut self, cx: &mut Context, coin: String) {
                    let args = serde_json::json!({ "_coin": coin });
                    cx.send(Call::<()>::untyped("depot", "b", "take_coin", &args));
                }

                pub async fn ask(cx: Flow<'_, Self>, method: String) -> Result {
                    cx.call(Call::untyped("depot", "b", &method, &())).await
                }

                pub async fn find(cx: Flow<'_, Self>) -> Result {
                    let found = cx.step("find", |me, _| Ok(me.take_any()));
                    cx.sleep(Duration::from_secs(1)).await?;
                    cx.step_with("count", found.is_ok(), |me, _, is_found| Ok(me.coins += i64::from(is_found)))
                }

                pub async fn pay_untyped(cx: Flow<'_, Self>) -> Result {
                    let coin = cx.call(Call::<Coin>::untyped("depot", "b", "take_any", &())).await;
                    cx.step_with("pay", coin.is_ok(), |me, _, is_paid| Ok(me.coins -= i64::from(is_paid)))
                }

                /// The test's resource answers with a number, which only the new build can read.
                pub async fn pay_outside(cx: Flow<'_, Self>) -> Result {
                    let receipt = cx.outside::<Receipt>("bank", &()).await;
                    cx.step_with("pay", receipt.is_ok(), |me, _, is_paid| Ok(me.coins -= i64::from(is_paid)))
                }

                fn take_coin(&mut self, _coin: Coin) {
                    self.coins += 1;
                }

                fn take_any(&mut self) -> Coin {
                    self.coins += 1;
                    *[$(Coin::$coin),*].last().unwrap()
                }

                pub fn put(&mut self, parcel: Parcel) {
                    self.parcel = Some(parcel);
                }

                async fn put_later(cx: Flow<'_, Self>, parcel: Parcel) -> Result {
                    cx.sleep(Duration::from_secs(1)).await?;
                    cx.step_with("put", parcel, |me, _, parcel| Ok(me.put(parcel)))
                }

                pub fn ship(&mut self, cx: &mut Context, is_slow: bool) -> Result {
                    let (parcel, to) = (self.give()?, Depot::at("b"));
                    Ok(cx.send(if is_slow { to.put_later(parcel) } else { to.put(parcel) }))
                }

                pub async fn fetch(cx: Flow<'_, Self>) -> Result {
                    let parcel = cx.call(Depot::at("a").give()).await?;
                    cx.step_with("put", parcel, |me, _, parcel| Ok(me.put(parcel)))
                }

                fn give(&mut self) -> Result<Parcel> {
                    self.parcel.take().ok_or(reject("empty"))
                }

                pub fn stock(&self) -> (i64, Option<Parcel>) {
                    (self.coins, self.parcel.clone())
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Depot>()
            }
        }
    };
}

build!(old, [Copper]);
build!(new, [Copper, Gold], paid);
use new::{Coin, Depot, Parcel};

/// The old build owns `role` for a minute, and the new one then owns all. Gives both depots' stock.
fn with_an_old_owner(world: &mut World, role: &str) -> [(i64, Option<Parcel>); 2] {
    world.builds.insert(id(role), old::registry());
    world.run(60_000);
    world.builds.clear();
    world.run(600_000);
    ["a", "b"].map(|name| world.call(Depot::at(name).stock()).unwrap())
}

fn begin(call: Call<()>, paid: u64) -> World {
    let mut world = World::new(new::registry());
    world.call(Depot::at("a").put(Parcel { to: "ann".into(), paid, rest: Rest::NONE })).unwrap();
    let id = world.fresh_id();
    world.send(&id, call);
    world
}

fn coins(world: &mut World, old: &str) -> [i64; 2] {
    with_an_old_owner(world, old).map(|(coins, _)| coins)
}

#[test]
fn a_message_whose_argument_the_old_build_cannot_read_waits() {
    assert_eq!(coins(&mut begin(Depot::at("a").pay(Coin::Gold), 0), "depot/b"), [-1, 1]);
}

#[test]
fn so_does_an_async_methods_call_unless_its_own_build_could_not_take_it() {
    let mut world = begin(Depot::at("a").pay_and_wait(Coin::Gold), 0);
    assert_eq!(coins(&mut world, "depot/b"), [-1, 1]);
    assert!(matches!(world.call(Depot::at("a").ask("pya".into())), Err(Error::NoSuchMethod(_))));
    assert!(matches!(world.call(Depot::at("a").ask("pay".into())), Err(Error::BadArgument(_))));
}

#[test]
fn no_key_remembers_that_the_old_build_could_not_read_an_argument() {
    let a = Depot::at("a");
    for call in [a.pay(Coin::Gold), a.pay_and_wait(Coin::Gold), a.relay("Gold".into())] {
        for key in ["key", "selvedge-series:s:1"].map(|key| CallId::Key(key.into())) {
            let mut world = World::new(old::registry());
            let answer = world.send(&key, call.clone());
            world.deploy(new::registry());
            world.send(&key, call.clone());
            assert_eq!(coins(&mut world, "depot/c")[1], 1, "{answer:?}");
            assert!(matches!(answer, Some(Err(_))), "only a refusal may be taken back");
        }
    }
}

#[test]
fn so_does_a_timers_period() {
    let mut world = begin(Depot::at("a").earn_daily(Coin::Gold), 0);
    world.run(86_400_000 - 30_000);
    assert_eq!(coins(&mut world, "depot/a"), [1, 0]);
}

#[test]
fn a_reply_that_the_old_build_cannot_read_is_not_taken_for_a_failure() {
    assert_eq!(coins(&mut begin(Depot::at("a").pay_or_refund(), 0), "depot/a"), [-1, 1]);
}

#[test]
fn nor_is_a_steps_result_an_untyped_reply_or_a_resources_answer() {
    assert_eq!(coins(&mut begin(Depot::at("a").pay_untyped(), 0), "depot/a"), [-1, 1]);
    assert_eq!(coins(&mut begin(Depot::at("a").pay_outside(), 0), "depot/a"), [-1, 0]);
    assert_eq!(coins(&mut begin(Depot::at("a").find(), 0), "depot/a"), [2, 0]);
}

#[test]
fn a_record_keeps_its_fields_on_its_way_to_another_role() {
    let (a, b) = (Depot::at("a"), Depot::at("b"));
    for (way, call) in [a.ship(false), a.ship(true), b.fetch()].into_iter().enumerate() {
        for old in ["depot/a", "depot/b"] {
            let parcels = with_an_old_owner(&mut begin(call.clone(), 500), old).map(|it| it.1);
            let moved = [None, Some(Parcel { to: "ann".into(), paid: 500, rest: Rest::NONE })];
            assert_eq!(parcels, moved, "way {way}, {old}");
        }
    }
}

#[test]
fn a_newer_field_holds_up_no_message() {
    let mut world = begin(Depot::at("a").ship(false), 500);
    world.builds.insert(id("depot/b"), old::registry());
    world.run(1000);
    assert!(world.call(Depot::at("b").stock()).unwrap().1.is_some());
}
