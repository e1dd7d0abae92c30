//! What has committed must not be left half done because a later turn passes a limit.

use crate::world::{World, id};
use selvedge_role::{Context, Error, Flow, Map, Registry, Result, limits, reject, role, stored};
use selvedge_types::{Duration, Hash, request::CallId};

#[stored]
#[derive(Default)]
struct Account {
    balance: u64,
}

const ENTRIES: Map<u64, u64> = Map::new("entries");
const NOTES: Map<u64, String> = Map::new("notes");

#[role(kind = "account", crate = selvedge_role)]
#[allow(clippy::unit_arg)]
impl Account {
    pub fn deposit(&mut self, cx: &mut Context, amount: u64) {
        self.balance += amount;
        ENTRIES.insert(cx, &self.balance, &amount);
    }

    pub fn balance(&self) -> u64 {
        self.balance
    }

    pub fn pay(&mut self, cx: &mut Context, to: String, amount: u64) {
        self.balance -= amount;
        cx.send(Account::at(to).deposit(amount));
    }

    /// Charges for some work, and refunds on any error. The refund does not make the role larger.
    pub async fn buy(cx: Flow<'_, Self>, naps: u64, parts: Vec<Hash>) -> Result {
        cx.step("charge", |me, _| Ok(me.balance -= 100))?;
        let work = async {
            for _ in 0..naps {
                cx.sleep(Duration::from_secs(1)).await?;
            }
            for part in parts {
                let mut bytes = cx.get(part).await?.ok_or(reject("absent"))?.to_vec();
                bytes.reverse();
                cx.put(bytes).await?;
            }
            Ok(())
        };
        let done = work.await;
        if done.is_err() {
            cx.step("refund", |me, _| Ok(me.balance += 100))?;
        }
        done
    }

    /// Reads the parts one after another, and keeps none.
    pub async fn measure(cx: Flow<'_, Self>, parts: Vec<Hash>) -> Result<usize> {
        let mut bytes = 0;
        for part in parts {
            bytes += cx.get(part).await?.ok_or(reject("absent"))?.len();
            cx.sleep(Duration::from_secs(1)).await?;
        }
        Ok(bytes)
    }

    pub fn deposit_and_evict_later(&mut self, cx: &mut Context, key: u64) {
        let me = Account::at(cx.name());
        cx.set_timer("grow", Duration::from_secs(1), me.fill(1, 1000));
        cx.set_timer("shrink", Duration::from_secs(2), me.evict(key));
    }

    pub fn evict(&mut self, cx: &mut Context, key: u64) {
        ENTRIES.remove(cx, &key);
    }

    pub fn fill(&mut self, cx: &mut Context, count: u64, bytes: usize) {
        (0..count).for_each(|key| NOTES.insert(cx, &key, &"x".repeat(bytes)));
    }

    pub fn order_fill(&mut self, cx: &mut Context, count: u64, bytes: usize) {
        cx.send(Account::at("b").fill(count, bytes));
    }

    pub fn counts(&self, cx: &Context) -> (usize, usize) {
        (ENTRIES.iter(cx).count(), NOTES.iter(cx).count())
    }

    pub async fn upload(cx: Flow<'_, Self>, bytes: usize) -> Result<Hash> {
        cx.put(vec![1; bytes]).await
    }
}

fn world_with(balance: u64) -> World {
    let mut world = World::new(Registry::default().with_role::<Account>());
    world.call(Account::at("a").deposit(balance)).unwrap();
    world
}

/// The role has 1 GiB for a minute, and then has room again for an hour.
fn full_for_a_minute(world: &mut World, role: &str) {
    world.roles.get_mut(&id(role)).unwrap().ballast = limits::STATE_BYTES;
    world.run(60_000);
    world.roles.get_mut(&id(role)).unwrap().ballast = 0;
    world.run(3_600_000);
}

#[test]
fn a_message_to_a_full_role_is_not_lost() {
    let mut world = world_with(500);
    world.call(Account::at("b").deposit(1)).unwrap();
    world.call(Account::at("a").pay("b".into(), 100)).unwrap();
    full_for_a_minute(&mut world, "account/b");
    let balances = ["a", "b"].map(|name| world.call(Account::at(name).balance()).unwrap());
    assert_eq!(balances, [400, 101], "{:?}", world.warnings);
}

/// The customer has paid if and only if the call succeeded.
fn assert_fair(world: &mut World, result: Result) {
    let expected = if result.is_ok() { 400 } else { 500 };
    assert_eq!(world.call(Account::at("a").balance()), Ok(expected), "{result:?}");
}

#[test]
fn a_call_in_a_full_role_waits_or_sees_the_error() {
    let (mut world, call) = (world_with(500), CallId::Key("buy".into()));
    world.send(&call, Account::at("a").buy(2, Vec::new()));
    full_for_a_minute(&mut world, "account/a");
    let result = world.result(&call).unwrap();
    assert_fair(&mut world, result);
}

#[test]
fn a_call_whose_turn_is_too_large_sees_the_error() {
    let mut world = world_with(500);
    let part = world.call(Account::at("a").upload(4 << 20)).unwrap();
    let result = world.call(Account::at("a").buy(0, vec![part]));
    assert_fair(&mut world, result);
}

#[test]
fn a_call_with_too_many_steps_sees_the_error() {
    let mut world = world_with(500);
    let result = world.call(Account::at("a").buy(limits::FLOW_STEPS as u64, Vec::new()));
    assert_fair(&mut world, result);
}

#[test]
fn a_key_does_not_remember_that_its_role_was_full() {
    let (mut world, call) = (world_with(500), CallId::Key("deposit".into()));
    world.roles.get_mut(&id("account/a")).unwrap().ballast = limits::STATE_BYTES;
    assert!(matches!(world.send(&call, Account::at("a").deposit(1)), Some(Err(_))));
    world.roles.get_mut(&id("account/a")).unwrap().ballast = 0;
    world.send(&call, Account::at("a").deposit(1));
    assert_eq!(world.call(Account::at("a").balance()), Ok(501));
}

#[test]
fn a_message_whose_turn_is_too_large_stays_with_its_sender() {
    let mut world = world_with(500);
    world.call(Account::at("a").order_fill(7, 1_000_000)).unwrap();
    world.run(20_000);
    assert_eq!(selvedge_role::outbox(&world.roles[&id("account/a")].state, 0).count(), 1);
    assert!(world.warnings[0].contains("waits: what the turn writes"), "{:?}", world.warnings);
}

#[test]
fn a_timer_that_waits_for_memory_holds_up_no_other() {
    let (mut world, account) = (world_with(500), Account::at("a"));
    world.call(account.deposit_and_evict_later(500)).unwrap();
    for (has_memory, counts) in [(false, (0, 0)), (true, (0, 1))] {
        world.has_memory = has_memory;
        world.run(10_000);
        assert_eq!(world.call(account.counts()), Ok(counts));
    }
}

#[test]
fn a_chunk_waits_for_memory_unless_its_call_holds_some() {
    let (mut world, account) = (world_with(500), Account::at("a"));
    let (part, call) = (world.call(account.upload(1 << 20)).unwrap(), world.fresh_id());
    let bytes = |world: &World| -> usize {
        world.roles[&id("account/a")].state.values().map(|value| value.len()).sum()
    };
    world.send(&call, account.measure(vec![part; 64]));
    world.has_memory = false;
    world.run(60_000);
    assert!(bytes(&world) < 10_000 && world.result::<usize>(&call).is_none());
    world.has_memory = true;
    world.run(10_000);
    assert!(bytes(&world) > 1 << 20);
    world.has_memory = false;
    world.run(10_000);
    assert!(matches!(world.result::<usize>(&call), Some(Err(Error::TooLarge(_)))));
    assert!(bytes(&world) < 10_000);
}
