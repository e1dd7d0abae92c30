//! A map behaves as a `BTreeMap` does, within a turn and across turns.

use crate::world::World;
use selvedge_role::{Context, Error, Flow, Key, Map, Registry, Result, ensure, role, stored};
use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};

type Name = (String, i8);
type Entries = Vec<(Name, u64)>;

#[stored]
#[derive(Default)]
struct Model {
    entries: Entries,
}

const MAP: Map<Name, u64> = Map::new("m");
const NEIGHBOURS: [Map<Name, u64>; 3] = [Map::new(""), Map::new("m\0"), Map::new("ma")];

fn draw(cx: &mut Context) -> Name {
    let text = cx.rng().pick(&["", "\0", "a", "a\0", "ab", "\u{10ffff}"]);
    (text.into(), cx.rng().pick(&[i8::MIN, -1, 0, 1, i8::MAX]))
}

fn bound(cx: &mut Context) -> Bound<Name> {
    let name = draw(cx);
    cx.rng().pick(&[Bound::Included(name.clone()), Bound::Excluded(name), Bound::Unbounded])
}

#[role(kind = "model", crate = selvedge_role)]
impl Model {
    pub fn churn(&mut self, cx: &mut Context, changes: u64, commits: bool) -> Result {
        let mut model: BTreeMap<Name, u64> = self.entries.drain(..).collect();
        for value in 0..changes {
            let name = draw(cx);
            NEIGHBOURS[value as usize % 3].insert(cx, &name, &value);
            if cx.rng().one_in(2) {
                MAP.insert(cx, &name, &value);
                model.insert(name, value);
            } else {
                assert_eq!(MAP.remove(cx, &name), model.remove(&name).is_some());
            }
            let (name, keys) = (draw(cx), (bound(cx), bound(cx)));
            assert_eq!(MAP.get(cx, &name)?, model.get(&name).copied());
            assert_eq!(MAP.last_key(cx)?.as_ref(), model.keys().next_back());
            let all = || model.clone().into_iter();
            let mut within: Entries = all().filter(|(key, _)| keys.contains(key)).collect();
            assert_eq!(MAP.range(cx, keys.clone()).collect::<Result<Entries>>()?, within);
            within.reverse();
            assert_eq!(MAP.range_rev(cx, keys).collect::<Result<Entries>>()?, within);
            let under: Entries = all().filter(|(key, _)| key.0 == name.0).collect();
            assert_eq!(MAP.under(cx, &name.0).collect::<Result<Entries>>()?, under);
        }
        self.entries = model.into_iter().collect();
        ensure!(commits, "undone");
        Ok(())
    }
}

#[test]
fn maps_match_the_model() {
    let mut world = World::new(Registry::default().with_role::<Model>());
    for _ in 0..400 {
        let (changes, commits) = (world.rng.pick(&[1, 5, 40]), !world.rng.one_in(4));
        let expected = if commits { Ok(()) } else { Err(selvedge_role::reject("undone")) };
        assert_eq!(world.call(Model::at(0).churn(changes, commits)), expected);
    }
}

#[test]
fn keys_keep_their_stored_form() {
    let mut bytes = Vec::new();
    ("ab".to_owned(), -2i16, 7u32).encode(&mut bytes);
    assert_eq!(bytes, b"bc\0\x7f\xfe\0\0\0\x07");
}

#[stored]
#[derive(Default)]
struct Ratios {
    steps: u64,
}

const RATIOS: Map<u64, f64> = Map::new("r");

#[role(kind = "ratios", crate = selvedge_role)]
impl Ratios {
    pub fn store(&mut self, cx: &mut Context, over: f64) {
        RATIOS.insert(cx, &0, &(1.0 / over));
    }

    pub async fn step(cx: Flow<'_, Self>, over: f64) -> Result<f64> {
        cx.step_with("divide", over, |me, _, over| {
            me.steps += 1;
            Ok(1.0 / over)
        })
    }

    pub fn seen(&self, cx: &Context) -> Result<(Option<f64>, u64)> {
        Ok((RATIOS.get(cx, &0)?, self.steps))
    }
}

#[test]
fn a_value_that_could_not_be_read_back_undoes_its_turn_or_step() {
    let (mut world, role) = (World::new(Registry::default().with_role::<Ratios>()), Ratios::at(0));
    assert_eq!((world.call(role.store(2.0)), world.call(role.step(2.0))), (Ok(()), Ok(0.5)));
    // JSON has no infinity.
    assert!(matches!(world.call(role.store(0.0)), Err(Error::Crashed(_))));
    assert!(matches!(world.call(role.step(0.0)), Err(Error::Crashed(_))));
    assert_eq!(world.call(role.seen()), Ok((Some(0.5), 1)));
}
