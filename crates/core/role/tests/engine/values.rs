//! Any value that serde can describe comes back as it was stored, or its turn is refused.

use crate::shuffled::HashSet;
use crate::world::World;
use selvedge_role::{Context, Error, Flow, Json, Map, Registry, Rest, Result, Value, role, stored};
use selvedge_types::{Bytes, Duration, Rng};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// Two of these are the same value if `Debug` prints them alike.
#[stored]
#[derive(Debug, Default)]
enum Any {
    #[default]
    Nothing,
    Scalars((), bool, char, String, Bytes),
    Integers(u64, i64, u128, i128),
    Floats(f64, f32),
    Maybe(Option<Box<Any>>, Option<f64>),
    List(Vec<Any>),
    Keyed(BTreeMap<i128, Any>),
    Set(Shuffled),
    Raw(Json),
    Record(Box<Record>),
    // JSON can carry only some of the values below.
    Nested(Option<Option<u8>>, Option<()>, Option<Wrapper>),
    Pairs(BTreeMap<(u8, u8), u8>, BTreeMap<Option<bool>, u8>),
    Loose(Loose),
    Tagged(Box<Tagged>),
    Lossy(Lossy),
}

#[stored]
#[derive(Debug)]
struct Record {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    few: Vec<u8>,
    #[serde(rename = "a\"b")]
    inner: Any,
}

#[stored]
#[derive(Debug)]
struct Wrapper(Option<f32>);

#[stored]
#[derive(Debug)]
#[serde(untagged)]
enum Loose {
    Wide(u64),
    Narrow(u8),
    Float(f64),
    Huge(u128),
    Text(String),
    Message(char),
    Short { a: u8 },
    Long { a: u8, b: u8 },
}

#[stored]
#[derive(Debug)]
#[serde(tag = "type")]
enum Tagged {
    Some { inner: Any },
}

#[stored]
#[derive(Debug)]
struct Lossy {
    #[serde(default = "one", skip_serializing_if = "Option::is_none")]
    unwritten: Option<u8>,
}

fn one() -> Option<u8> {
    Some(1)
}

#[stored]
struct Shuffled(HashSet<u32>);

impl fmt::Debug for Shuffled {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().collect::<BTreeSet<_>>().fmt(out)
    }
}

/// Odd seeds also draw what JSON may not be able to carry.
fn any(seed: u64) -> Any {
    draw(&mut Rng::new(seed), 3, seed % 2 == 1)
}

fn draw(rng: &mut Rng, depth: u32, wild: bool) -> Any {
    let (bits, small, count) = (rng.u64(), rng.below(3) as u8, rng.below(depth as u64 + 1));
    let wide = (u128::from(bits) << 64 | u128::from(rng.u64())) >> rng.below(128);
    let odd = if wild { rng.pick(&[f64::NAN, f64::INFINITY, f64::NEG_INFINITY]) } else { -0.0 };
    let float = rng.pick(&[f64::from_bits(bits), (bits % 9999) as f64 / 997.0, wide as f64, odd]);
    let float = if wild || float.is_finite() { float } else { f64::MAX };
    let single = Some(f32::from_bits(bits as u32)).filter(|it| wild || it.is_finite());
    let message = char::from_u32((bits % 0x11_0000) as u32 >> rng.below(16)).unwrap_or('"');
    let (kind, name) = (rng.below(if wild { 15 } else { 10 }), rng.pick(&["own", "other"]));
    let mut inner = || if depth == 0 { Any::Nothing } else { draw(rng, depth - 1, wild) };
    match kind {
        0 => Any::Nothing,
        1 => {
            Any::Scalars((), small > 0, message, message.into(), bits.to_le_bytes().to_vec().into())
        }
        2 => Any::Integers(bits, bits as i64, wide, (wide as i128).wrapping_neg()),
        3 => Any::Floats(float, single.unwrap_or(f32::MIN_POSITIVE)),
        4 => Any::Maybe((small > 0).then(|| inner().into()), (small < 2).then_some(float)),
        // Neighbours, so that a float can't tell them apart.
        5 => Any::List(
            (0..count).flat_map(|n| [inner(), Any::Integers(0, 0, wide ^ n as u128, 0)]).collect(),
        ),
        6 => {
            let entries = (0..count).map(|n| (wide as i128 ^ i128::from(n), inner()));
            Any::Keyed(entries.collect())
        }
        7 => Any::Set(Shuffled((0..bits as u32 % 20).collect())),
        8 => Any::Raw(serde_json::value::to_raw_value(&(wide, message)).unwrap()),
        9 => Any::Record(
            Record { few: vec![1; small.into()], inner: inner(), rest: Rest::NONE }.into(),
        ),
        10 => Any::Nested(
            [None, Some(None), Some(Some(1))][small as usize],
            (bits % 3 == 0).then_some(()),
            (bits % 2 == 0).then_some(Wrapper(single.filter(|_| count > 0))),
        ),
        11 => Any::Pairs(
            (0..small / 2).map(|n| ((n, n), n)).collect(),
            [([None, Some(true)][bits as usize % 2], 1)].into(),
        ),
        12 => Any::Loose(match bits % 8 {
            0 => Loose::Wide(bits),
            1 => Loose::Narrow(small),
            2 => Loose::Float(float),
            3 => Loose::Huge(wide),
            4 => Loose::Text(name.into()),
            5 => Loose::Message(message),
            6 => Loose::Short { a: small },
            _ => Loose::Long { a: small, b: 1 },
        }),
        13 => Any::Tagged(Tagged::Some { inner: inner() }.into()),
        _ => Any::Lossy(Lossy { unwritten: (bits % 2 == 0).then_some(2), rest: Rest::NONE }),
    }
}

#[stored]
#[derive(Default)]
struct Vault {
    held: Any,
}

const SHELF: Map<u8, Any> = Map::new("shelf");

/// Each method takes the value of a seed along one way, and `shown` then prints what arrived.
#[role(kind = "vault", crate = selvedge_role)]
impl Vault {
    pub fn by_value(&mut self, seed: u64) {
        self.held = any(seed);
    }

    pub fn by_map(&mut self, cx: &mut Context, seed: u64) {
        SHELF.insert(cx, &0, &any(seed));
    }

    pub fn by_message(&mut self, cx: &mut Context, seed: u64) {
        cx.send(Vault::at(cx.name()).print(any(seed)));
    }

    pub fn by_timer(&mut self, cx: &mut Context, seed: u64) {
        cx.set_timer("t", Duration::from_secs(1), Vault::at(cx.name()).print(any(seed)));
    }

    pub async fn by_step(cx: Flow<'_, Self>, seed: u64) -> Result {
        let value = cx.step_with("draw", seed, |_, _, seed| Ok(any(seed)))?;
        cx.sleep(Duration::from_secs(1)).await?;
        cx.step_with("print", value, |me, cx, value| {
            me.print(cx, value);
            Ok(())
        })
    }

    pub async fn by_call(cx: Flow<'_, Self>, seed: u64) -> Result {
        cx.call(Vault::at(cx.name()).print(any(seed))).await
    }

    fn print(&mut self, cx: &mut Context, value: Any) {
        PRINTED.insert(cx, &0, &format!("{value:?}"));
    }

    pub fn shown(&self, cx: &Context) -> Result<String> {
        show(&self.held, cx)
    }

    pub fn reply(&self, nested: bool) -> (Option<Option<u8>>, Option<f64>) {
        if nested { (Some(None), None) } else { (None, Some(f64::INFINITY)) }
    }
}

const PRINTED: Map<u8, String> = Map::new("printed");

fn show(held: &Any, cx: &Context) -> Result<String> {
    let stored = format!("{:?}", SHELF.get(cx, &0)?.as_ref().unwrap_or(held));
    Ok(PRINTED.get(cx, &0)?.unwrap_or(stored))
}

#[stored]
#[derive(Default)]
struct Moved {
    kept: Any,
}

#[role(kind = "vault", version = 2, crate = selvedge_role)]
impl Moved {
    fn on_migrate(_: &mut Context, _: u32, value: &mut Value) -> Result {
        *value = serde_json::json!({ "kept": value.get("held").unwrap_or(&"Nothing".into()) });
        Ok(())
    }

    pub fn shown(&self, cx: &Context) -> Result<String> {
        show(&self.kept, cx)
    }
}

#[test]
fn any_value_comes_back_as_it_was_or_is_refused() {
    let (vault, mut refused) = (Vault::at(0), 0);
    for seed in 0..3000 {
        let ways = [
            vault.by_value(seed),
            vault.by_map(seed),
            vault.by_message(seed),
            vault.by_timer(seed),
            vault.by_step(seed),
            vault.by_call(seed),
        ];
        for (way, call) in ways.into_iter().enumerate() {
            let mut world = World::new(Registry::default().with_role::<Vault>());
            let expected = match world.call(call) {
                Ok(()) => any(seed),
                Err(error) => {
                    assert!(seed % 2 == 1, "seed {seed}, way {way}: JSON can carry it: {error}");
                    refused += 1;
                    Any::Nothing
                }
            };
            let expected = Ok(format!("{expected:?}"));
            world.run(2000);
            assert_eq!(world.call(vault.shown()), expected, "seed {seed}, way {way}");
            world.deploy(Registry::default().with_role::<Moved>());
            assert_eq!(world.warnings, [""; 0], "seed {seed}, way {way}");
            assert_eq!(world.call(Moved::at(0).shown()), expected, "seed {seed}, way {way}");
        }
    }
    assert!((1000..6000).contains(&refused), "{refused} of 9,000 wild values were refused");
}

#[test]
fn a_reply_that_would_turn_into_none_is_refused() {
    let mut world = World::new(Registry::default().with_role::<Vault>());
    for (nested, cause) in [(true, "`None`"), (false, "no infinity")] {
        let reply = world.call(Vault::at(0).reply(nested));
        assert!(matches!(&reply, Err(Error::Crashed(why)) if why.contains(cause)), "{reply:?}");
    }
}
