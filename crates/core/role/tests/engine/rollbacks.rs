//! After a rollback, a turn keeps each stored value that it did not set, or waits.

use crate::shuffled::HashSet;
use crate::world::World;
use selvedge_role::{
    Call, Context, Error, Flow, Foreign, Map, Registry, Rest, Result, Stored, Value,
};
use selvedge_role::{role, stored};
use selvedge_types::{Duration, Rng};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

/// Another crate's type.
trait Theirs: Serialize + DeserializeOwned + PartialEq + Clone + Debug + 'static {}

impl<T: Serialize + DeserializeOwned + PartialEq + Clone + Debug + 'static> Theirs for T {}

/// A build that has a `$theirs` in each kind of place.
macro_rules! build {
    ($module:ident, $theirs:ty) => {
        mod $module {
            use super::*;

            const BOXES: Map<u8, Foreign<$theirs>> = Map::new("boxes");

            #[stored]
            #[serde(tag = "type")]
            enum Tagged {
                Has { it: Foreign<$theirs> },
            }

            #[stored]
            #[derive(Default)]
            pub struct Attic {
                visits: u64,
                #[stored(foreign)]
                field: Vec<$theirs>,
                tagged: Vec<Tagged>,
            }

            #[role(kind = "attic", crate = selvedge_role)]
            impl Attic {
                pub fn put(&mut self, cx: &mut Context, place: u8, it: Foreign<$theirs>) {
                    match place {
                        0 => self.field.push(it.0),
                        1 => self.tagged.push(Tagged::Has { it }),
                        2 => BOXES.insert(cx, &0, &it),
                        3 => cx.set_timer("put", MINUTE, Attic::at(0).put(2, it)),
                        _ => cx.send(Attic::at(0).put(2, it)),
                    }
                }

                pub async fn put_later(cx: Flow<'_, Self>, it: Foreign<$theirs>) -> Result {
                    cx.sleep(MINUTE).await?;
                    cx.call(Attic::at(0).put(2, it)).await
                }

                /// Sets nothing that was put.
                pub fn tidy(&mut self, cx: &mut Context) -> Result {
                    self.visits += 1;
                    BOXES.get(cx, &0)?.inspect(|it| BOXES.insert(cx, &0, it));
                    Ok(())
                }

                pub fn all(&self, cx: &Context) -> Result<Vec<Foreign<$theirs>>> {
                    let tagged = self.tagged.iter().map(|Tagged::Has { it }| it.clone());
                    let own = self.field.iter().cloned().map(Foreign).chain(tagged);
                    Ok(own.chain(BOXES.get(cx, &0)?).collect())
                }
            }
        }
    };
}

const MINUTE: Duration = Duration::from_secs(60);

/// Several pairs of types in one, so that two builds are enough.
macro_rules! theirs {
    ($name:ident, $method:ty, $rate:ty, $count:ty, $labels:ty, $note:ty) => {
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        #[serde(untagged)]
        enum $name {
            Method($method),
            Rate { rate: $rate },
            Count { count: $count },
            Labels { labels: $labels },
            Notes(Vec<$note>),
            Tables { by_name: BTreeMap<String, $method>, set: HashSet<u8> },
        }
    };
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum OldMethod {
    Card,
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum NewMethod {
    Card,
    Unknown,
    Wallet,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct OldNote {
    n: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct NewNote {
    n: u8,
    due: Option<u8>,
}

theirs!(Old, OldMethod, f32, f64, BTreeSet<u8>, OldNote);
theirs!(New, NewMethod, f64, Value, Vec<u8>, NewNote);
build!(old, Old);
build!(new, New);

/// A value, and whether the old type has room for it.
fn draw(rng: &mut Rng) -> (New, bool) {
    let is_new = rng.one_in(2);
    let (small, pick) = (rng.below(200) as u8, |old, new| if is_new { new } else { old });
    let method = match is_new {
        true => NewMethod::Wallet,
        false => rng.pick(&[NewMethod::Card, NewMethod::Unknown]),
    };
    let value = match rng.below(6) {
        0 => New::Method(method),
        1 => New::Rate { rate: f64::from(small) + if is_new { 0.123_456_789_012 } else { 0.25 } },
        2 => New::Count { count: if is_new { ((1u64 << 53) + 1).into() } else { 1e21.into() } },
        3 => New::Labels { labels: vec![small, small + pick(1, 0)] },
        4 => New::Notes(vec![
            NewNote { n: 1, due: None },
            NewNote { n: 2, due: is_new.then_some(small) },
        ]),
        _ => New::Tables {
            by_name: [("a".into(), NewMethod::Unknown), ("b".into(), method)].into(),
            set: (0..small).collect(),
        },
    };
    (value, !is_new)
}

fn assert_kept<T: Theirs>(all: Result<Vec<Foreign<T>>>, value: T, seed: u64) {
    assert_eq!(all, Ok(vec![Foreign(value)]), "seed {seed}");
}

#[test]
fn an_old_build_keeps_any_foreign_value_or_waits() {
    for seed in 0..600 {
        let mut rng = Rng::new(seed);
        let ((value, fits), attic) = (draw(&mut rng), new::Attic::at(0));
        let newer = || Registry::default().with_role::<new::Attic>();
        let (mut world, place) = (World::new(newer()), rng.below(6) as u8);
        let (id, it) = (world.fresh_id(), Foreign(value.clone()));
        world.send(&id, if place == 5 { attic.put_later(it) } else { attic.put(place, it) });
        world.deploy(Registry::default().with_role::<old::Attic>());
        world.run(120_000);
        let tidied = world.call(attic.tidy());
        match fits || place > 2 {
            true => assert_eq!(tidied, Ok(()), "seed {seed}"),
            false => assert!(matches!(tidied, Err(Error::Suspended(_))), "seed {seed}: {tidied:?}"),
        }
        world.deploy(newer());
        world.run(600_000);
        assert_kept(world.call(attic.all()), value, seed);
    }
}

/// Stores `$value` by one build, in each place, and gives the other build turns meanwhile.
macro_rules! assert_survives {
    ($writer:ident, $other:ident, $value:expr) => {
        for place in 0..5 {
            let writer = || Registry::default().with_role::<$writer::Attic>();
            let (mut world, attic) = (World::new(writer()), $writer::Attic::at(0));
            world.call(attic.put(place, Foreign($value))).unwrap();
            world.deploy(Registry::default().with_role::<$other::Attic>());
            world.run(120_000);
            let tidied = world.call(attic.tidy());
            assert!(matches!(tidied, Ok(()) | Err(Error::Suspended(_))), "{tidied:?}");
            world.deploy(writer());
            world.run(600_000);
            assert_eq!(world.call(attic.all()), Ok(vec![Foreign($value)]), "it was rewritten");
        }
    };
}

#[test]
fn a_list_that_an_old_build_reads_as_a_sorted_set_keeps_its_order() {
    assert_survives!(new, old, New::Labels { labels: vec![3, 1, 2] });
}

build!(listed, Vec<u8>);
build!(hashed, HashSet<u8>);

#[test]
fn a_list_that_an_old_build_reads_as_a_hash_set_keeps_its_order() {
    assert_survives!(listed, hashed, vec![3, 1, 2]);
}

build!(with_limit, BTreeMap<String, Option<u8>>);
build!(without_limit, OldNote);

#[test]
fn an_old_build_keeps_a_foreign_field_that_is_null() {
    assert_survives!(
        with_limit,
        without_limit,
        [("n".into(), Some(1)), ("limit".into(), None)].into()
    );
}

/// A set that is written as words.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
struct Scopes(HashSet<String>);

impl From<String> for Scopes {
    fn from(words: String) -> Scopes {
        Scopes(words.split(' ').map(Into::into).collect())
    }
}

impl From<Scopes> for String {
    fn from(scopes: Scopes) -> String {
        Vec::from_iter(scopes.0).join(" ")
    }
}

build!(scoped, Scopes);

#[test]
fn a_hash_set_in_a_string_is_stored_and_read() {
    for seed in 0..100 {
        let words = ["read write", "a b c d e f g h"][seed as usize % 2];
        let (scopes, attic) = (Scopes::from(String::from(words)), scoped::Attic::at(0));
        let mut world = World::new(Registry::default().with_role::<scoped::Attic>());
        world.call(attic.put(seed as u8 % 5, Foreign(scopes.clone()))).unwrap();
        world.run(120_000);
        assert_eq!(world.call(attic.tidy()), Ok(()), "seed {seed}");
        assert_kept(world.call(attic.all()), scopes, seed);
    }
}

macro_rules! depot {
    ($module:ident, [$($option:tt)*], [$($variant:ident)?], [$($field:ident)?]) => {
        mod $module {
            use super::*;

            #[stored($($option)*)]
            #[derive(Clone, Debug, PartialEq)]
            pub struct Parcel {
                pub id: u8,
                $(#[serde(default)] pub $field: u8,)?
            }

            #[stored]
            pub enum Way { Road, $($variant)? }

            const PARCELS: Map<u8, Parcel> = Map::new("parcels");
            const WRAPPED: Map<u8, Foreign<Vec<Parcel>>> = Map::new("wrapped");
            const WAYS: Map<u8, Way> = Map::new("ways");

            #[stored]
            #[derive(Default)]
            pub struct Depot;

            #[role(kind = "depot", crate = selvedge_role)]
            impl Depot {
                pub fn choose(&mut self, cx: &mut Context, way: Way) {
                    WAYS.insert(cx, &0, &way);
                }

                pub fn accept(&mut self, cx: &mut Context, parcel: Parcel) {
                    PARCELS.insert(cx, &0, &parcel);
                }

                pub fn order(&mut self, cx: &mut Context, way: u8) {
                    let own = Depot::at(0);
                    cx.send(if way < 2 { own.pass_on(way) } else { own.pass_on_slowly(way) });
                }

                fn pass_on(&mut self, cx: &mut Context, way: u8) -> Result {
                    let parcels = self.give(cx)?;
                    match way {
                        0 => cx.send(Depot::at(0).take(parcels)),
                        _ => self.take(cx, parcels),
                    }
                    Ok(())
                }

                async fn pass_on_slowly(cx: Flow<'_, Self>, way: u8) -> Result {
                    let get = || cx.step("get", |_, cx| Ok(Vec::from_iter(PARCELS.get(cx, &0)?)));
                    let parcels = match way {
                        2 => cx.step("give", |me, cx| me.give(cx))?,
                        3 => cx.call(Depot::at(0).give()).await?,
                        _ => Foreign(get()?),
                    };
                    match way {
                        4 => cx.call(Depot::at(0).take(parcels)).await,
                        _ => cx.step_with("take", parcels, |me, cx, it| {
                            me.take(cx, it);
                            Ok(())
                        }),
                    }
                }

                fn give(&mut self, cx: &mut Context) -> Result<Foreign<Vec<Parcel>>> {
                    let parcels = Vec::from_iter(PARCELS.get(cx, &0)?);
                    PARCELS.remove(cx, &0);
                    Ok(Foreign(parcels))
                }

                fn take(&mut self, cx: &mut Context, parcels: Foreign<Vec<Parcel>>) {
                    WRAPPED.insert(cx, &0, &parcels);
                }

                pub fn taken(&self, cx: &Context) -> Result<Option<Foreign<Vec<Parcel>>>> {
                    WRAPPED.get(cx, &0)
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Depot>()
            }
        }
    };
}

depot!(old_depot, [], [], []);
depot!(new_depot, [], [Rail], [note]);
use new_depot::{Depot, Parcel, Way};

#[test]
fn work_that_would_wrap_a_newer_record_in_a_foreign_value_waits() {
    for way in 0..6 {
        let (mut world, parcel) =
            (World::new(new_depot::registry()), Parcel { id: 1, note: 2, rest: Rest::NONE });
        world.call(Depot::at(0).accept(parcel.clone())).unwrap();
        world.call(Depot::at(0).order(way)).unwrap();
        for build in [old_depot::registry(), new_depot::registry()] {
            world.deploy(build);
            world.run(600_000);
        }
        assert_eq!(world.call(Depot::at(0).taken()), Ok(Some(Foreign(vec![parcel]))), "way {way}");
    }
}

#[test]
fn an_entry_with_a_new_variant_is_not_overwritten() {
    let mut world = World::new(new_depot::registry());
    world.call(Depot::at(0).choose(Way::Rail)).unwrap();
    world.deploy(old_depot::registry());
    assert!(matches!(world.call(Depot::at(0).choose(Way::Road)), Err(Error::Suspended(_))));
}

mod shop {
    use super::*;

    thread_local!(pub static WRITES: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });

    fn counted<S: serde::Serializer>(points: &u8, to: S) -> Result<S::Ok, S::Error> {
        WRITES.set(WRITES.get() + 1);
        points.serialize(to)
    }

    #[stored(removed = "fax")]
    struct Customer {
        #[serde(serialize_with = "counted")]
        points: u8,
    }

    const CUSTOMERS: Map<u8, Customer> = Map::new("customers");

    #[stored]
    #[derive(Default)]
    pub struct Shop {
        points: u8,
    }

    #[role(kind = "shop", crate = selvedge_role)]
    impl Shop {
        pub fn enrol(&mut self, cx: &mut Context, id: u8, customer: Value) {
            Map::new("customers").insert(cx, &id, &customer);
        }

        pub fn add_up(&mut self, cx: &mut Context) -> Result<u8> {
            self.points = CUSTOMERS.iter(cx).map(|it| Ok(it?.1.points)).sum::<Result<u8>>()?;
            Ok(self.points)
        }

        pub fn relay(&mut self, cx: &mut Context, id: String) {
            let args = serde_json::json!({ "_id": id });
            cx.send(Call::<()>::untyped("shop", 0, "greet", &args));
        }

        pub fn greet(&mut self, _id: Foreign<uuid::Uuid>) {
            self.points += 1;
        }

        pub async fn greet_later(cx: Flow<'_, Self>, _id: Foreign<uuid::Uuid>) -> Result {
            cx.sleep(MINUTE).await?;
            cx.call(Shop::at(0).greet(_id)).await
        }

        pub fn points(&self) -> u8 {
            self.points
        }
    }
}

#[test]
fn a_scan_does_not_follow_records_that_have_only_removed_fields() {
    let (mut world, shop) =
        (World::new(Registry::default().with_role::<shop::Shop>()), shop::Shop::at(0));
    for id in 0..100 {
        world.call(shop.enrol(id, serde_json::json!({ "points": 1, "fax": "" }))).unwrap();
    }
    assert_eq!((world.call(shop.add_up()), shop::WRITES.get()), (Ok(100), 0));
}

#[test]
fn clients_and_raw_json_may_spell_a_foreign_value_freely() {
    let (mut world, shop) =
        (World::new(Registry::default().with_role::<shop::Shop>()), shop::Shop::at(0));
    let loud = "67E55044-10B1-426F-9247-BB680E5FE0C8";
    for method in ["greet", "greet_later"] {
        let args = serde_json::json!({ "_id": loud });
        world.call(Call::<()>::untyped("shop", 0, method, &args)).unwrap();
    }
    world.call(shop.relay(loud.into())).unwrap();
    world.run(1000);
    assert_eq!(world.call(shop.points()), Ok(3));
}

#[test]
fn a_client_reads_each_integer_exactly_or_fails() {
    #[derive(Debug, PartialEq, Deserialize)]
    enum Reply {
        Pair { wide: u128, any: Option<Value> },
    }

    fn read<T: DeserializeOwned>(json: &str) -> Result<T> {
        Call::decode_reply(json.as_bytes())
    }

    let pair =
        |any| read::<Vec<Reply>>(&format!(r#"[{{"Pair":{{"wide":{},"any":{any}}}}}]"#, u128::MAX));
    assert_eq!(pair("1.5"), Ok(vec![Reply::Pair { wide: u128::MAX, any: Some(1.5.into()) }]));
    for wide in ["18446744073709551617", "-9223372036854775809"] {
        assert!(pair(wide).is_err_and(|it| it.to_string().contains("would be rounded")));
        assert!(read::<Value>(wide).is_err() && read::<f64>(wide).is_err());
        assert!(
            read::<selvedge_role::Json>(wide)
                .unwrap()
                .is_same(&serde_json::from_str(wide).unwrap())
        );
    }
    assert_eq!(read::<Value>("18446744073709551615"), Ok(u64::MAX.into()));
}
