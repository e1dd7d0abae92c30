//! States that a released build wrote, with every kind of record that the engine keeps, go on.

use crate::world::{Owned, World, id};
use selvedge_role::{
    Context, Error, Flow, Input, Map, Registry, Result, Turn, outbox, role, stored,
};
use selvedge_types::request::CallId;
use selvedge_types::{Bytes, Duration, Generation, Hash};

/// Each role's name and its keys and values, in postcard. It was taken after `store` and `trade`,
/// with the keys of `keys()`, and one `note` from another role.
const FORMAT_1: &[u8] = include_bytes!("../fixtures/format-1/states");

/// The recorded result of the step. It is 1/997, which its build read back one bit off.
const RATE: f64 = 0.001_003_009_027_081_243_5;

type States = Vec<(String, Vec<(Bytes, Bytes)>)>;

#[stored]
#[derive(Clone, Debug, Default, PartialEq)]
struct Depot {
    rate: f64,
    id: u128,
    notes: Vec<String>,
    ticks: u64,
}

type Place = (String, i16);

const RATES: Map<Place, f64> = Map::new("rates");

#[role(kind = "depot", crate = selvedge_role)]
impl Depot {
    pub fn store(&mut self, cx: &mut Context) -> u64 {
        (self.rate, self.id) = (1.0 / 997.0, u128::MAX - 1);
        RATES.insert(cx, &("é".into(), -2), &(13.0 / 997.0));
        cx.set_timer("once", Duration::from_secs(5), Depot::at("a").note("timer".into()));
        cx.every("often", Duration::from_secs(4), Depot::at("a").tick());
        cx.send(Depot::at("b").note("letter".into()));
        cx.send_outside("log", &1);
        cx.now_ms()
    }

    pub async fn trade(cx: Flow<'_, Self>) -> Result<(f64, Hash, Option<Bytes>)> {
        let rate = cx.step("read", |me, _| Ok(me.rate))?;
        let (sleep, put) = (cx.sleep(Duration::from_secs(1)), cx.put("parcel"));
        let (call, get) = (cx.call(Depot::at("b").note("call".into())), cx.get(Hash::of(b"no")));
        sleep.await?;
        call.await?;
        Ok((rate, put.await?, get.await?))
    }

    pub fn note(&mut self, note: String) {
        self.notes.push(note);
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
    }

    pub fn dump(&self, cx: &Context) -> Result<(Depot, Option<(Place, f64)>)> {
        Ok((self.clone(), RATES.first(cx)?))
    }
}

fn keys() -> [CallId; 2] {
    ["selvedge-series:s:7", "trade"].map(|key| CallId::Key(key.into()))
}

fn sample() -> World {
    load(FORMAT_1, Registry::default().with_role::<Depot>(), 1_000_000)
}

/// A world whose roles have these states, at the time `now`.
pub fn load(states: &[u8], registry: Registry, now: u64) -> World {
    let mut world = World::new(registry);
    world.now = now;
    for (role, pairs) in postcard::from_bytes::<States>(states).unwrap() {
        let state = pairs.into_iter().map(|(key, value)| (key[..].into(), value)).collect();
        let owned = Owned { state, generation: Generation(100), ..Owned::default() };
        world.roles.insert(id(&role), owned);
        world.fail_over(&id(&role));
    }
    world
}

#[test]
fn format_1_goes_on_where_it_was() {
    let digest = Hash::of(FORMAT_1).to_string();
    assert_eq!(digest, "d370538879b29b4c77f15487e841f6efe9e06ebd2249fb9155f4b0cc2f9a4e32");
    let mut world = sample();
    world.run(10_000);
    let ([series, trade], a) = (keys(), Depot::at("a"));
    assert_eq!(world.result(&trade), Some(Ok((RATE, Hash::of(b"parcel"), None::<Bytes>))));
    assert_eq!(world.send(&series, a.store()).unwrap().unwrap().1.unwrap(), "1000000");
    let earlier = CallId::Key("selvedge-series:s:6".into());
    assert_eq!(world.send(&earlier, a.store()).unwrap().unwrap().1, Err(Error::KeyReused));
    let notes = vec!["early".into(), "timer".into()];
    let depot = Depot { rate: 1.0 / 997.0, id: u128::MAX - 1, notes, ticks: 2, ..Depot::default() };
    assert_eq!(world.call(a.dump()), Ok((depot, Some((("é".into(), -2), 13.0 / 997.0)))));
    assert_eq!(world.call(Depot::at("b").dump()).unwrap().0.notes, ["letter", "call"]);
    assert_eq!(world.warnings, [""; 0]);
}

#[test]
fn a_record_that_cannot_be_read_voids_its_turn_and_is_named() {
    let ([series, _], a) = (keys(), id("depot/a"));
    // Idempotency keys, counts of messages, effects, waiters, async calls, timers and their names.
    for space in *b"befghij" {
        let mut world = sample();
        let state = &mut world.roles.get_mut(&a).unwrap().state;
        let records = state.iter_mut().filter(|(key, _)| key[0] == space);
        records.for_each(|(_, record)| *record = Bytes::new());
        let effects = outbox(state, 0).map(|(effect, _)| effect).collect::<Vec<_>>();
        let mut inputs = vec![Input::Start, Input::Timer];
        inputs.extend(
            effects.iter().map(|&effect| Input::Finished { effect, result: Ok("0".into()) }),
        );
        let (fresh, args) = (world.fresh_id(), Bytes::new());
        inputs.extend([&series, &fresh].map(|id| Input::Call { id, method: "store", args: &args }));
        world.now += 2000;
        let turns = inputs.into_iter().map(|input| world.turn(&a, input));
        let is_named = |turn: &Turn| turn.warning.iter().any(|it| it.contains("can be read"));
        let void: Vec<_> = turns.filter(is_named).collect();
        assert!(!void.is_empty(), "space {}", space as char);
        assert!(
            void.iter().all(|turn| turn.writes.is_empty() && !matches!(turn.reply, Some(Ok(_))))
        );
    }
}

#[test]
fn no_effect_overtakes_one_that_cannot_be_read() {
    let mut state = sample().roles.remove(&id("depot/a")).unwrap().state;
    assert_eq!(outbox(&state, 0).count(), 5);
    *state.iter_mut().filter(|(key, _)| key[0] == b'f').nth(1).unwrap().1 = Bytes::new();
    assert_eq!(outbox(&state, 0).count(), 1);
}
