//! "A turn fails if a value that it stores or sends would read back differently."

use crate::shuffled::{HashMap, HashSet};
use crate::world::World;
use futures_util::try_join;
use selvedge_role::{Call, Context, Flow, Json, Map, Registry, Result, Stored, role, stored};
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, LinkedList, VecDeque};
use std::{cell::RefCell, cmp::Reverse, rc::Rc, sync::Arc};

/// Takes a value by every way out of a method. It must pass if `$is_sound`, and otherwise fail.
macro_rules! by_every_way {
    ($is_sound:literal, $ty:ty, $value:expr) => {{
        const KEPT: Map<u8, $ty> = Map::new("kept");

        #[stored]
        #[derive(Default)]
        struct Shelf {
            kept: Vec<$ty>,
        }

        fn helper(flow: Flow<'_, Shelf>) -> Result<$ty> {
            Flow::step(&flow, "helper", |_, _| Ok($value))
        }

        #[role(kind = "shelf")]
        impl Shelf {
            pub fn turn(&mut self, cx: &mut Context, way: u8) {
                let (value, day): ($ty, _) = ($value, core::time::Duration::from_secs(86_400));
                match way {
                    0 => self.kept.push(value),
                    1 => KEPT.insert(cx, &0, &value),
                    2 => cx.send(Shelf::at("b").hear(value)),
                    3 => cx.set_timer("t", day, Shelf::at("b").hear(value)),
                    4 => cx.send_outside("log", &value),
                    _ => cx.send(Call::<()>::untyped("other", "b", "hear", &value)),
                }
            }

            pub async fn steps(cx: Flow<'_, Self>, way: u8) -> Result {
                match way {
                    0 => cx.step("value", |me, _| Ok(me.kept.push($value))),
                    1 => helper(cx).map(drop),
                    2 => try_join!(async { cx.step::<$ty>("joined", |_, _| Ok($value)) }).map(drop),
                    3 => cx.call(Shelf::at("b").hear($value)).await,
                    _ => cx.call(Shelf::at("b").reply()).await.map(drop),
                }
            }

            pub fn reply(&self) -> $ty {
                $value
            }

            fn hear(&self, _value: $ty) {}
        }

        let (shelf, name) = (Shelf::at("a"), stringify!($value));
        let calls = (0..6).map(|way| shelf.turn(way)).chain((0..5).map(|way| shelf.steps(way)));
        let world = || World::new(Registry::default().with_role::<Shelf>());
        let results = calls.map(|call| world().call(call));
        for (way, result) in results.chain([world().call(shelf.reply()).map(drop)]).enumerate() {
            match result {
                Ok(()) => assert!($is_sound, "{name} passed by way {way}"),
                Err(error) => assert!(
                    !$is_sound && error.to_string().contains("read back"),
                    "{name} by way {way}: {error}"
                ),
            }
        }
    }};
}

/// It has neither `PartialEq` nor `Debug`.
#[stored]
#[serde(untagged)]
enum Entry {
    Credit(u64),
    Debit(u64),
}

#[test]
#[allow(clippy::unit_arg)]
fn an_untagged_variant_that_an_earlier_one_matches_is_refused() {
    #[stored]
    enum Pump {
        Off,
    }

    #[stored]
    enum Lamp {
        Off,
    }

    #[stored]
    #[serde(untagged)]
    enum Kept {
        Nested(Entry),
        Tags(BTreeSet<u64>),
        Ranking(Vec<u64>),
        Charge {
            cents: u64,
        },
        Refund {
            cents: u64,
            #[serde(skip_serializing_if = "Option::is_none")]
            why: Option<String>,
        },
        Pump(Pump),
        Lamp(Lamp),
    }

    fn kept() -> [Kept; 5] {
        let refund = Kept::Refund { cents: 5, why: Some("late".into()) };
        let (tags, credit) = (Kept::Tags([3, 1].into()), Kept::Nested(Entry::Credit(5)));
        [tags, credit, Kept::Charge { cents: 5 }, refund, Kept::Pump(Pump::Off)]
    }

    by_every_way!(true, [Kept; 5], kept());
    by_every_way!(false, Kept, Kept::Nested(Entry::Debit(5)));
    by_every_way!(false, Kept, Kept::Ranking(vec![3, 1, 2]));
    by_every_way!(false, Kept, Kept::Refund { cents: 5, why: None });
    by_every_way!(false, Kept, Kept::Lamp(Lamp::Off));
}

#[test]
#[allow(clippy::unit_arg)]
fn what_json_cannot_carry_is_refused_in_a_type_without_attributes_too() {
    #[stored]
    struct Unit;

    #[stored]
    struct Wrapper(Box<Option<u8>>);

    #[stored]
    enum Chain {
        End,
        Link(Vec<Chain>),
    }

    fn chain(links: u8) -> Chain {
        (0..links).fold(Chain::End, |inner, _| Chain::Link(vec![inner]))
    }

    by_every_way!(true, (Chain, Option<Wrapper>), (chain(20), Some(Wrapper(Some(1).into()))));
    by_every_way!(false, Chain, chain(70));
    by_every_way!(false, Option<Unit>, Some(Unit));
    by_every_way!(false, Option<Wrapper>, Some(Wrapper(None.into())));
    by_every_way!(false, Option<f32>, Some(f32::NAN));
    by_every_way!(false, Option<Json>, Some(serde_json::from_str("null").unwrap()));
}

#[test]
#[allow(clippy::unit_arg)]
fn a_types_own_equality_hides_nothing() {
    #[stored]
    struct Page {
        entry: Entry,
    }

    impl PartialEq for Page {
        fn eq(&self, _: &Page) -> bool {
            true
        }
    }

    by_every_way!(false, Page, Page { entry: Entry::Debit(5), rest: Default::default() });
}

#[test]
#[allow(clippy::unit_arg)]
fn a_value_that_never_equals_itself_is_stored() {
    /// It keeps NaN as the manual advises.
    #[stored]
    #[derive(Clone, Copy, PartialEq)]
    #[serde(from = "u64", into = "u64")]
    struct Reading(f64);

    impl From<u64> for Reading {
        fn from(bits: u64) -> Reading {
            Reading(f64::from_bits(bits))
        }
    }

    impl From<Reading> for u64 {
        fn from(reading: Reading) -> u64 {
            reading.0.to_bits()
        }
    }

    by_every_way!(true, Reading, Reading(f64::NAN));
}

#[test]
#[allow(clippy::unit_arg)]
fn a_set_that_reads_back_in_another_order_is_stored() {
    by_every_way!(true, HashSet<u64>, (0..20).collect::<HashSet<u64>>());
}

/// Runs `$check` on each standard holder of `$part`.
macro_rules! in_each_holder {
    ($check:ident, $part:expr) => {
        $check(Some($part));
        $check(vec![$part, $part]);
        $check(VecDeque::from([$part]));
        $check(LinkedList::from([$part]));
        $check([$part, $part]);
        $check((0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, $part));
        $check((Box::new($part), 0));
        $check((Rc::new($part), 0));
        $check(Arc::new($part));
        $check(Box::<[_]>::from([$part]));
        $check(Rc::<[_]>::from([$part]));
        $check(Arc::<[_]>::from([$part]));
        $check(RefCell::new(Reverse($part)));
        $check($part..$part);
        $check(Ok::<_, ()>($part));
        $check(Err::<(), _>($part));
        $check(BTreeMap::from([(1, $part)]));
        $check((0..20).map(|key| (key, $part)).collect::<HashMap<_, _>>());
    };
}

fn copy<T: Stored>(value: &T) -> T {
    serde_json::from_str(&serde_json::to_string(value).unwrap()).unwrap()
}

#[test]
fn every_standard_type_is_compared_part_by_part() {
    fn passes<T: Stored>(value: T) {
        assert!(copy(&value).is_same(&value), "{}", std::any::type_name::<T>());
    }
    fn fails<T: Stored>(value: T) {
        assert!(!copy(&value).is_same(&value), "{}", std::any::type_name::<T>());
    }
    in_each_holder!(passes, Entry::Credit(5));
    in_each_holder!(fails, Entry::Debit(5));

    passes((0..50).collect::<HashSet<u8>>());
    passes((0..50).map(|n| n * 5 % 11).collect::<BinaryHeap<u8>>());
    passes((1..=2, std::ops::Bound::Excluded(-0.0), std::num::NonZeroU8::MIN));
    passes((std::net::SocketAddr::from(([127, 0, 0, 1], 80)), std::time::UNIX_EPOCH));
    passes((std::path::PathBuf::from("a/b"), Arc::<str>::from("é"), std::cell::Cell::new('"')));
    fails([Some(None::<u8>)].into_iter().collect::<HashSet<_>>());
    fails(BTreeSet::from([None, Some(())]));
    fails(BinaryHeap::from([Some(())]));
}

#[test]
fn every_standard_holder_drops_its_records_rest() {
    #[stored]
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    struct Record {}

    fn drops<T: Stored>(mut value: T) {
        let has_field = |value: &T| serde_json::to_string(value).unwrap().contains("paid");
        assert!(has_field(&value) && value.drop_rest(), "{}", std::any::type_name::<T>());
        assert!(!has_field(&value) && !value.drop_rest(), "{}", std::any::type_name::<T>());
    }
    let record = || serde_json::from_str::<Record>(r#"{"paid":1}"#).unwrap();
    in_each_holder!(drops, record());
    drops(BinaryHeap::from([record(), record()]));
}
