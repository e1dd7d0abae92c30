//! A client's call takes effect once, wholly or not at all, and within the limits.

use crate::world::{World, id};
use selvedge_role::{
    Call, Context, Error, Flow, Input, Json, List, Map, Registry, Result, Tuning, ensure, limits,
    role, stored,
};
use selvedge_types::request::{CallId, Refusal};
use selvedge_types::{Bytes, Duration, Generation};

#[stored]
#[derive(Default)]
struct Counter {
    total: u64,
    ratio: f64,
}

const BLOBS: Map<u32, String> = Map::new("blobs");

#[role(kind = "counter", crate = selvedge_role)]
impl Counter {
    pub fn add(&mut self, amount: u64) -> u64 {
        self.total += amount;
        self.total
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn fail(&mut self, cx: &mut Context, panics: bool) -> Result {
        self.total += 1;
        BLOBS.insert(cx, &1, &"x".into());
        cx.send(Counter::at("other").add(1));
        cx.set_timer("later", Duration::ZERO, Counter::at(cx.name()).reset());
        assert!(!panics);
        ensure!(panics, "{}", "no".repeat(10_000));
        Ok(())
    }

    pub fn store(&mut self, cx: &mut Context, count: u32, bytes: usize) {
        (0..count).for_each(|key| BLOBS.insert(cx, &key, &"x".repeat(bytes)));
    }

    pub fn flood(&mut self, cx: &mut Context, messages: u64) {
        (0..messages).for_each(|_| cx.send(Counter::at("other").add(1)));
    }

    pub async fn nap(cx: Flow<'_, Self>) -> Result {
        cx.sleep(Duration::from_secs(1)).await
    }

    pub async fn hibernate(cx: Flow<'_, Self>) -> Result<u64> {
        let total = cx.step("count", |counter, _| Ok(counter.add(1000)))?;
        cx.sleep(Duration::from_secs(30 * 3600)).await.map(|()| total)
    }

    pub fn spoil(&mut self) {
        self.ratio = f64::NAN;
    }

    fn reset(&mut self) {
        self.total = 0;
    }
}

fn world(tuning: Tuning) -> World {
    World::new(Registry::stock().with_role::<Counter>().with_tuning(tuning))
}

fn json(text: &str) -> Json {
    Json::from(serde_json::value::RawValue::from_string(text.into()).unwrap())
}

#[test]
fn the_list_speaks_the_documented_json() {
    let mut world = world(Tuning::default());
    let mut ask = |method, args: &'static str| {
        let (call, args) = (world.fresh_id(), Bytes::from(args));
        let turn = world.turn(&id("list/0"), Input::Call { id: &call, method, args: &args });
        turn.reply.unwrap().unwrap().1
    };
    assert_eq!(ask("read", "").unwrap(), r#"{"length":0,"values":[]}"#);
    assert_eq!(ask("append", r#"{"value": null}"#).unwrap(), r#"{"index":0}"#);
    assert_eq!(ask("append", r#"{"value": {"a": 1e999}}"#).unwrap(), r#"{"index":1}"#);
    assert_eq!(ask("read", "{}").unwrap(), r#"{"length":2,"values":[{"a": 1e999}]}"#);
    assert_eq!(
        ask("read", r#"{"from":0}"#).unwrap(),
        r#"{"length":2,"values":[null,{"a": 1e999}]}"#
    );
    assert_eq!(ask("read", r#"{"from":9}"#).unwrap(), r#"{"length":2,"values":[]}"#);
    assert!(matches!(ask("append", "{}"), Err(Error::BadArgument(why)) if why.contains("value")));
    assert!(matches!(ask("read", r#"{"from":-1}"#), Err(Error::BadArgument(_))));
    assert!(
        matches!(ask("pop", ""), Err(Error::NoSuchMethod(why)) if why.contains("append, read"))
    );
    assert!(matches!(ask("=1:", "1"), Err(Error::NoSuchMethod(_))));
}

#[test]
fn whatever_a_list_accepts_can_be_read_back() {
    let mut world = world(Tuning::default());
    let text = |bytes: usize| json(&format!("\"{}\"", "x".repeat(bytes - 2)));
    let list = List::at(0);
    let refused = world.call(list.append(text(limits::MESSAGE_BYTES - 64)));
    assert!(matches!(refused, Err(Error::TooLarge(_))));
    for _ in 0..2 {
        world.call(list.append(text(limits::MESSAGE_BYTES - 65))).unwrap();
    }
    let page = world.call(list.read(Some(0))).unwrap();
    assert_eq!((page.length, page.values.len()), (2, 1));
}

#[test]
fn a_repeat_gives_the_first_result_across_failover() {
    let mut world = world(Tuning::default());
    for call in [world.fresh_id(), CallId::Key("k".into())] {
        let first = world.send(&call, Counter::at("a").add(1));
        world.fail_over(&id("counter/a"));
        assert_eq!(world.send(&call, Counter::at("a").add(1)), first);
    }
    let reused = world.send(&CallId::Key("k".into()), Counter::at("a").add(2));
    assert_eq!(reused, Some(Ok((Generation(3), Err(Error::KeyReused)))));
    assert_eq!(world.call(Counter::at("a").total()), Ok(2));
}

#[test]
fn a_read_only_method_ignores_its_key() {
    let (mut world, key) = (world(Tuning::default()), CallId::Key("k".into()));
    world.send(&key, Counter::at("a").add(1));
    assert_eq!(world.send(&key, Counter::at("a").total()).unwrap().unwrap().1, Ok("1".into()));
}

#[test]
fn no_call_runs_twice_however_the_clocks_jump_and_the_memory_stays_bounded() {
    for seed in 0..8 {
        let tuning = Tuning { session_bytes: 64 << 10, forget_batch: 2, ..Tuning::default() };
        let mut world = world(tuning);
        world.rng = selvedge_types::Rng::new(seed);
        let (mut sent, mut ran) = (Vec::new(), std::collections::BTreeMap::new());
        for seq in 0..4000u64 {
            let clock = 10_000_000 + seq * 40;
            world.now = clock + world.rng.pick(&[3_600_000, 3_600_000, 0, 7_200_000]) - 3_600_000;
            let stamp = clock + if world.rng.one_in(50) { 3_600_000 } else { 0 };
            sent.push((seq, CallId::Session { stamp, session: 1, seq }));
            for (seq, call) in [sent[seq as usize].clone(), world.rng.pick(&sent)] {
                match world.send(&call, Counter::at("a").add(1)).unwrap() {
                    Ok(reply) => assert_eq!(*ran.entry(seq).or_insert(reply.clone()), reply),
                    Err(refusal) => assert!(matches!(refusal, Refusal::TooOld { .. })),
                }
            }
        }
        assert_eq!(world.call(Counter::at("a").total()), Ok(ran.len() as u64));
        assert!(ran.len() > 3900);
        assert!(world.roles[&id("counter/a")].state.len() < 2000);
    }
}

#[test]
fn a_key_is_forgotten_only_when_old_and_outnumbered() {
    let mut world = world(Tuning { keys_kept: 3, ..Tuning::default() });
    let add = |world: &mut World, key: u32| {
        world.send(&CallId::Key(key.to_string().into()), Counter::at("a").add(1));
        world.call(Counter::at("a").total()).unwrap()
    };
    (0..6).for_each(|key| assert_eq!(add(&mut world, key), u64::from(key) + 1));
    assert_eq!(add(&mut world, 0), 6, "outnumbered, but young");
    world.now += 25 * 3_600_000;
    assert_eq!([add(&mut world, 6), add(&mut world, 7)], [7, 8]);
    assert_eq!(add(&mut world, 5), 8, "old, but among the newest");
    assert_eq!(add(&mut world, 0), 9);
}

#[test]
fn a_key_is_not_forgotten_while_its_call_goes_on() {
    for key in [CallId::Key("long".into()), in_series(0, 1)] {
        let mut world = world(Tuning { keys_kept: 3, ..Tuning::default() });
        assert_eq!(world.send(&key, Counter::at("a").hibernate()), None);
        world.run(25 * 3_600_000);
        for other in 0..8 {
            world.send(&CallId::Key(other.to_string().into()), Counter::at("a").add(1));
        }
        assert_eq!(world.send(&key, Counter::at("a").hibernate()), None);
        assert_eq!(world.call(Counter::at("a").total()), Ok(1008), "it ran twice");
        world.run(6 * 3_600_000);
        let (_, result) = world.send(&key, Counter::at("a").hibernate()).unwrap().unwrap();
        assert_eq!(result, Ok("1000".into()));

        world.run(25 * 3_600_000);
        for other in 8..16 {
            world.send(&CallId::Key(other.to_string().into()), Counter::at("a").add(1));
        }
        assert_eq!(world.send(&key, Counter::at("a").hibernate()), None, "it is kept for ever");
    }
}

fn in_series(name: u64, number: u64) -> CallId {
    CallId::Key(format!("selvedge-series:{name}:{number}").into())
}

#[test]
fn a_series_keeps_one_entry_and_runs_no_call_twice() {
    let mut world = world(Tuning::default());
    let mut add = |id: &CallId, amount| {
        let (_, result) = world.send(id, Counter::at("a").add(amount)).unwrap().unwrap();
        world.fail_over(&crate::world::id("counter/a"));
        result.map(|total| Call::<u64>::decode_reply(&total).unwrap())
    };
    for (total, (number, name)) in (1..).zip((1..50).flat_map(|number| [(number, 0), (number, 1)]))
    {
        let call = in_series(name, number);
        assert_eq!([add(&call, 1), add(&call, 1)], [Ok(total), Ok(total)]);
        assert_eq!(add(&call, 2), Err(Error::KeyReused));
        assert_eq!(add(&in_series(name, number - 1), 1), Err(Error::KeyReused));
    }
    assert_eq!(world.call(Counter::at("a").total()), Ok(98));
    let entries = world.roles[&id("counter/a")].state.len();
    assert_eq!(entries, 6, "a ledger, the value, and two for each series");
}

#[test]
fn an_async_call_that_its_series_has_passed_leaves_the_later_answer_alone() {
    let mut world = world(Tuning::default());
    assert_eq!(world.send(&in_series(0, 1), Counter::at("a").nap()), None);
    let later = world.send(&in_series(0, 2), Counter::at("a").add(7));
    world.run(60_000);
    assert_eq!(world.result(&in_series(0, 1)), Some(Ok(())));
    assert_eq!(world.send(&in_series(0, 2), Counter::at("a").add(7)), later);

    assert_eq!(world.send(&in_series(0, 3), Counter::at("a").nap()), None);
    world.run(60_000);
    let (_, result) = world.send(&in_series(0, 3), Counter::at("a").nap()).unwrap().unwrap();
    assert_eq!(result, Ok("null".into()));
}

#[test]
fn an_error_or_a_panic_undoes_the_whole_turn() {
    let mut world = world(Tuning::default());
    let rejected = world.call(Counter::at("a").fail(false));
    assert!(matches!(rejected, Err(Error::Rejected(why)) if why.len() == limits::ERROR_BYTES));
    assert!(matches!(world.call(Counter::at("a").fail(true)), Err(Error::Crashed(_))));
    assert!(matches!(world.call(Counter::at("a").spoil()), Err(Error::Crashed(_))));
    let owned = &world.roles[&id("counter/a")];
    assert_eq!((owned.state.len(), owned.next_timer), (4, None), "a ledger and three call ids");
    assert_eq!(world.call(Counter::at("a").add(1)), Ok(1));
}

#[test]
fn clients_may_not_call_private_methods() {
    let mut world = world(Tuning::default());
    assert!(matches!(world.call(Counter::at("a").reset()), Err(Error::NoSuchMethod(_))));
    let methods = ["total", "add", "reset"].map(|name| world.registry.is_query("counter", name));
    assert_eq!(methods, [Some(true), Some(false), None]);
    assert!(Call::<()>::untyped("counter", "a", "=1:", &()).into_invocation().is_err());
    assert!(Counter::at("a/b").total().into_invocation().is_err());
}

#[test]
fn limits_are_enforced_and_a_full_role_can_shrink() {
    let mut world = world(Tuning::default());
    let counter = Counter::at("a");
    for call in [counter.store(1, 1 << 20), counter.store(7, 1_000_000), counter.flood(4097)] {
        assert!(matches!(world.call(call), Err(Error::TooLarge(_))));
    }
    world.call(counter.store(6, 1_000_000)).unwrap();
    world.roles.get_mut(&id("counter/a")).unwrap().ballast = limits::STATE_BYTES;
    assert!(matches!(world.call(counter.store(1, 1_000_001)), Err(Error::TooLarge(_))));
    world.call(counter.store(6, 10)).unwrap();
}

#[test]
fn a_full_outbox_puts_calls_off_and_loses_nothing() {
    let mut world = world(Tuning { outbox: 10, ..Tuning::default() });
    world.call(Counter::at("a").flood(10)).unwrap();
    let call = world.fresh_id();
    let busy = world.send(&call, Counter::at("a").flood(1));
    assert!(matches!(busy, Some(Err(Refusal::Busy { .. }))));
    world.run(0);
    assert!(matches!(world.send(&call, Counter::at("a").flood(1)), Some(Ok((_, Ok(_))))));
    world.run(0);
    assert_eq!(world.call(Counter::at("other").total()), Ok(11));
}
