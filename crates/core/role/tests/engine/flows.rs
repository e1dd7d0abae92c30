//! Async methods, under repeats, reordering and failover.

use crate::world::{World, id};
use futures_util::future::join_all;
use selvedge_role::{
    Context, Error, Flow, Registry, Rest, Result, Tuning, ensure, reject, role, stored,
};
use selvedge_types::request::{CallId, Refusal};
use selvedge_types::{Duration, Fence, Generation, Hash, Rng};

#[stored]
struct Account {
    balance: u64,
    log: Vec<u64>,
}

impl Default for Account {
    fn default() -> Account {
        Account { balance: 100, log: Vec::new(), rest: Rest::NONE }
    }
}

#[role(kind = "account", crate = selvedge_role)]
impl Account {
    pub fn balance(&self) -> u64 {
        self.balance
    }

    pub fn log(&self) -> Vec<u64> {
        self.log.clone()
    }

    fn deposit(&mut self, amount: u64) -> Result<u64> {
        self.balance += amount;
        ensure!(amount != 13, "unlucky");
        Ok(amount)
    }

    pub async fn transfer(cx: Flow<'_, Self>, to: u64, amount: u64) -> Result {
        cx.step_with("withdraw", amount, |me, _, amount| {
            me.balance = me.balance.checked_sub(amount).ok_or_else(|| reject("too poor"))?;
            Ok(())
        })?;
        if let Err(error) = cx.call(Account::at(to).deposit(amount)).await {
            cx.step_with("refund", amount, |me, _, amount| {
                me.balance += amount;
                Ok(())
            })?;
            return Err(error);
        }
        Ok(())
    }

    pub async fn freeze(cx: Flow<'_, Self>, waits: bool) -> Result {
        cx.step("fine", |me, _| me.deposit(1))?;
        if waits {
            cx.sleep(Duration::from_secs(1)).await?;
        }
        Err(Error::Suspended("the account is frozen".into()))
    }

    pub async fn bounce(cx: Flow<'_, Self>, to: String, left: u64, fails: bool) -> Result<u64> {
        if left == 0 {
            ensure!(!fails, "the end");
            return Ok(0);
        }
        Ok(cx.call(Account::at(to).bounce(cx.name().into(), left - 1, fails)).await? + 1)
    }

    /// Gives the order in which its branches ended, which the log must confirm.
    pub async fn race(cx: Flow<'_, Self>, branches: u64) -> Result<Vec<u64>> {
        let order = std::cell::RefCell::new(Vec::new());
        let branch = async |n: u64| {
            let amount = cx.call(Account::at(n + 1).deposit(100 + n)).await?;
            cx.step_with("note", amount, |me, _, amount| {
                me.log.push(amount);
                Ok(())
            })?;
            order.borrow_mut().push(amount);
            cx.call(Account::at(n + 1).balance()).await
        };
        join_all((0..branches).map(branch)).await.into_iter().collect::<Result<Vec<_>>>()?;
        Ok(order.into_inner())
    }

    pub async fn chunks(cx: Flow<'_, Self>) -> Result<(usize, usize, bool, u64)> {
        let (large, empty) = (cx.put(vec![7; 4 << 20]), cx.put(Vec::new()));
        let (large, empty) = (large.await?, empty.await?);
        let large = cx.get(large).await?.unwrap().len();
        let empty = cx.get(empty).await?.unwrap().len();
        let absent = cx.get(Hash::default()).await?.is_none();
        Ok((large, empty, absent, cx.outside("db", &"hello".to_owned()).await?))
    }

    pub async fn nap(cx: Flow<'_, Self>, seconds: u64, limit: u64) -> Result<bool> {
        let nap = cx.sleep(Duration::from_secs(seconds));
        Ok(cx.timeout(Duration::from_secs(limit), nap).await?.is_some())
    }

    pub async fn forever(cx: Flow<'_, Self>) -> Result {
        loop {
            cx.sleep(Duration::ZERO).await?;
        }
    }

    pub async fn foreign(_cx: Flow<'_, Self>) {
        std::future::pending().await
    }
}

fn world(seed: u64) -> World {
    let mut world = World::new(Registry::default().with_role::<Account>());
    world.rng = Rng::new(seed);
    world
}

#[test]
fn concurrent_transfers_move_exactly_what_they_report() {
    for seed in 0..30 {
        let (mut world, mut calls) = (world(seed), Vec::new());
        for _ in 0..30 {
            let (from, to) = (world.rng.below(3), world.rng.below(3));
            let (amount, call) = (world.rng.pick(&[1, 13, 30]), world.fresh_id());
            if world.send(&call, Account::at(from).transfer(to, amount)).is_none() {
                assert_eq!(world.send(&call, Account::at(from).transfer(to, amount)), None);
                calls.push((call, from, to, amount));
            }
        }
        world.run(0);
        let mut expected = [100i64; 3];
        for (call, from, to, amount) in calls {
            let result = world.result::<()>(&call).unwrap();
            assert_eq!(result.is_err(), amount == 13);
            let repeated = world.send(&call, Account::at(from).transfer(to, amount));
            assert_eq!(repeated.unwrap().unwrap().1.map(drop), result);
            if result.is_ok() {
                expected[from as usize] -= amount as i64;
                expected[to as usize] += amount as i64;
            }
        }
        assert_eq!(
            [0, 1, 2].map(|n| world.call(Account::at(n).balance()).unwrap() as i64),
            expected
        );
    }
}

#[test]
fn cycles_of_calls_do_not_deadlock() {
    for seed in 0..30 {
        let mut world = world(seed);
        assert_eq!(world.call(Account::at("a").bounce("b".into(), 9, false)), Ok(9));
        assert_eq!(world.call(Account::at("a").bounce("a".into(), 5, false)), Ok(5));
        assert_eq!(
            world.call(Account::at("a").bounce("b".into(), 4, true)),
            Err(reject("the end"))
        );
    }
}

#[test]
fn a_replay_keeps_the_order_of_a_race() {
    // Above 30 futures, `join_all` polls only those that were woken.
    for (seed, branches) in (0..10).zip([5, 40].into_iter().cycle()) {
        let mut world = world(seed);
        let order = world.call(Account::at(0).race(branches)).unwrap();
        assert_eq!(order.len() as u64, branches);
        assert_eq!(world.call(Account::at(0).log()), Ok(order));
    }
}

#[test]
fn chunks_and_outside_effects_give_their_results() {
    assert_eq!(world(0).call(Account::at(0).chunks()), Ok((4 << 20, 0, true, 1)));
}

#[test]
fn an_ended_call_leaves_no_timer_or_journal() {
    let mut world = world(0);
    for (seconds, in_time) in [(1, true), (1_000_000, false)] {
        assert_eq!(world.call(Account::at(0).nap(seconds, 5)), Ok(in_time));
        let owned = &world.roles[&id("account/0")];
        assert_eq!((owned.state.len(), owned.next_timer), (2, None), "a ledger and a call id");
    }
}

#[test]
fn calls_that_could_never_end_are_stopped() {
    assert!(matches!(world(0).call(Account::at(0).forever()), Err(Error::TooLarge(_))));
    assert!(matches!(world(0).call(Account::at(0).foreign()), Err(Error::Crashed(_))));
}

#[stored]
#[derive(Default)]
struct Reordered;

#[role(kind = "account", crate = selvedge_role)]
impl Reordered {
    fn deposit(&mut self, amount: u64) -> u64 {
        amount
    }

    pub async fn transfer(cx: Flow<'_, Self>, to: u64, amount: u64) -> Result {
        let _ = cx.call(Reordered::at(to).deposit(amount)).await;
        cx.step("withdraw", |_, _| Ok(()))
    }
}

#[test]
fn changed_code_parks_a_call_until_the_old_code_is_back() {
    let mut world = world(0);
    let call = world.fresh_id();
    world.send(&call, Account::at(0).transfer(1, 10));
    world.deploy(Registry::default().with_role::<Reordered>());
    world.run(10_000);
    assert_eq!(world.result::<()>(&call), None);
    assert!(
        world.warnings[0].contains("now does `call account/1 deposit`"),
        "{:?}",
        world.warnings
    );

    world.deploy(Registry::default().with_role::<Account>());
    world.run(20_000);
    assert_eq!(world.result::<()>(&call), Some(Ok(())));
    assert_eq!(world.call(Account::at(0).balance()), Ok(90));
}

#[stored]
#[derive(Default)]
struct Crowd {
    ended: u64,
}

#[role(kind = "crowd", crate = selvedge_role)]
impl Crowd {
    /// Begins `count` calls at `to` by message. Each calls back and forth `depth` times.
    pub fn summon(&mut self, cx: &mut Context, to: String, count: u64, depth: u64) {
        for _ in 0..count {
            cx.send(Crowd::at(&to).visit(cx.name().into(), depth));
        }
    }

    pub async fn visit(cx: Flow<'_, Self>, from: String, depth: u64) -> Result {
        if depth > 0 {
            cx.call(Crowd::at(from).visit(cx.name().into(), depth - 1)).await?;
        }
        cx.step("end", |me, _| {
            me.ended += 1;
            Ok(())
        })
    }

    /// As `summon`, but each call back has a day's timeout.
    pub fn summon_timed(&mut self, cx: &mut Context, to: String, count: u64) {
        for _ in 0..count {
            cx.send(Crowd::at(&to).timed_visit(cx.name().into()));
        }
    }

    pub async fn timed_visit(cx: Flow<'_, Self>, from: String) -> Result {
        let visit = cx.call(Crowd::at(from).visit(cx.name().into(), 1));
        cx.timeout(Duration::from_secs(86_400), visit).await.map(drop)
    }

    pub async fn hurry_and_doze(cx: Flow<'_, Self>) -> Result {
        for _ in 0..500 {
            cx.timeout(Duration::from_secs(3600), async { Ok(()) }).await?;
        }
        cx.sleep(Duration::from_secs(3600)).await
    }

    pub async fn doze(cx: Flow<'_, Self>) -> Result {
        cx.sleep(Duration::from_secs(1)).await
    }

    pub fn ended(&self) -> u64 {
        self.ended
    }
}

/// Clients are held back at 2 calls under way, and roles at 8.
fn crowds(seed: u64, outbox: u64) -> World {
    let tuning = Tuning { flows: 2, outbox, ..Tuning::default() };
    let mut world = World::new(Registry::default().with_role::<Crowd>().with_tuning(tuning));
    world.rng = Rng::new(seed);
    world
}

#[test]
fn roles_past_the_limit_on_async_calls_still_finish_in_a_cycle() {
    let shapes: [&[(&str, &str)]; 3] = [&[("a", "a")], &[("a", "b")], &[("a", "b"), ("b", "a")]];
    for (seed, pairs) in (0..18).zip(shapes.into_iter().cycle()) {
        // With the small outbox, both limits are passed at once.
        let mut world = crowds(seed, [2, 1000][seed as usize % 2]);
        for (from, to) in pairs {
            world.call(Crowd::at(from).summon(to.to_string(), 30, 3)).unwrap();
        }
        world.run(3_600_000);
        let ended = ["a", "b"].map(|name| world.call(Crowd::at(name).ended()).unwrap());
        assert_eq!(ended.iter().sum::<u64>(), pairs.len() as u64 * 30 * 4, "seed {seed}");
    }
}

#[test]
fn calls_with_timeouts_are_no_sleepers_and_finish_in_a_cycle() {
    for (seed, count) in (0..6).zip([30, 400].into_iter().cycle()) {
        let mut world = crowds(seed, 1000);
        world.call(Crowd::at("a").summon_timed("b".into(), count)).unwrap();
        world.run(3_600_000);
        assert_eq!(world.call(Crowd::at("a").ended()), Ok(count), "seed {seed}");
    }
}

#[test]
fn timeouts_that_have_ended_keep_no_timers() {
    let mut world = World::new(Registry::default().with_role::<Crowd>());
    for _ in 0..201 {
        let call = world.fresh_id();
        let answer = world.send(&call, Crowd::at("a").hurry_and_doze());
        assert!(answer.is_none(), "{answer:?}");
    }
}

#[test]
fn a_role_full_of_sleeping_calls_puts_off_messages_until_they_wake() {
    let mut world = crowds(0, 1000);
    let deliver = |world: &mut World, seq| {
        let from = Fence { role: id("sender/a"), generation: Generation(1) };
        let message = CallId::Message { from, seq, backlog: 1 };
        world.send(&message, Crowd::at("a").doze()).unwrap().map(drop)
    };
    (1..=8).for_each(|seq| deliver(&mut world, seq).unwrap());
    assert!(matches!(deliver(&mut world, 9), Err(Refusal::Busy { .. })));
    let call = world.fresh_id();
    assert!(matches!(world.send(&call, Crowd::at("a").doze()), Some(Err(Refusal::Busy { .. }))));
    world.run(1000);
    assert_eq!(deliver(&mut world, 9), Ok(()));
}

#[test]
fn a_call_whose_steps_stand_cannot_say_that_it_was_not_run() {
    let mut world = World::new(Registry::default().with_role::<Account>());
    for waits in [false, true] {
        let frozen = world.call(Account::at("a").freeze(waits));
        assert_eq!(frozen, Err(reject("the account is frozen")));
    }
    assert_eq!(world.call(Account::at("a").balance()), Ok(102));
}
