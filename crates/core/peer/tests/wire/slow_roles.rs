//! Sound but slow role code holds up neither its peer's loop, nor a read whose owner is away.

use crate::fabric::{Fabric, PEERS};
use selvedge_role::{Call, Context, Flow, List, Read, Reading, Registry, Result, role, stored};
use selvedge_types::{Duration, RoleId};
use std::cell::Cell;

const TURN: Duration = Duration::from_millis(150);
const TURNS: u32 = 24;

thread_local!(static COMPUTED: Cell<Duration> = const { Cell::new(Duration::ZERO) });

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Mill;

#[role(kind = "mill", crate = selvedge_role)]
impl Mill {
    fn on_start(&mut self, cx: &mut Context) {
        if cx.name().starts_with("slow") {
            self.grind();
        }
    }

    pub fn grind(&mut self) {
        COMPUTED.set(COMPUTED.get() + TURN);
    }

    pub fn rest(&mut self) {}

    pub fn plan(&mut self, cx: &mut Context) {
        for timer in 0..TURNS {
            cx.set_timer(&timer.to_string(), Duration::from_secs(1), Mill::at(cx.name()).grind());
        }
    }

    pub fn mail(&mut self, cx: &mut Context) {
        (0..TURNS).for_each(|_| cx.send(Mill::at(1).grind()));
    }

    pub async fn ask(cx: Flow<'_, Self>) -> Result {
        for reply in Vec::from_iter((0..TURNS).map(|_| cx.call(Mill::at(1).rest()))) {
            reply.await?;
            cx.step("grind", |me, _| {
                me.grind();
                Ok(())
            })?;
        }
        Ok(())
    }

    pub async fn hurry(cx: Flow<'_, Self>) -> Result<bool> {
        let reply = cx.timeout(Duration::from_millis(300), cx.call(Mill::at(1).rest())).await?;
        cx.step_with("grind", reply.is_some(), |me, _, has_reply| {
            me.grind();
            Ok(has_reply)
        })
    }

    pub fn answer(&self) -> u32 {
        42
    }
}

fn fabric(registry: Registry) -> Fabric {
    let mut fabric = Fabric::even(7);
    (fabric.tuning, fabric.most_deliveries) = (Default::default(), usize::MAX);
    fabric.registry = registry.with_role::<List>().with_role::<Mill>();
    (0..PEERS - 1).for_each(|node| fabric.start(node));
    fabric.wait(25);
    fabric
}

/// Makes the calls, which lead to so many slow turns.
fn assert_one_turn_a_round(calls: impl IntoIterator<Item = Call<()>>, turns: u32) {
    let mut fabric = fabric(Registry::default().with_stopwatch(|| COMPUTED.get()));
    let submit = |call: Call<()>| fabric.submit(call.into_operation().unwrap());
    let ops = Vec::from_iter(calls.into_iter().map(submit));
    fabric.wait(8);
    ops.into_iter().for_each(|op| drop(fabric.outcome(op).unwrap().clone().unwrap()));
    assert_eq!((fabric.longest_round, COMPUTED.take()), (TURN, turns * TURN));
}

#[test]
fn timers_that_are_due_together_take_a_round_each() {
    assert_one_turn_a_round([Mill::at(0).plan()], TURNS);
}

#[test]
fn so_do_the_messages_of_a_batch() {
    assert_one_turn_a_round([Mill::at(0).mail()], TURNS);
}

#[test]
fn so_do_the_replies_to_a_batch() {
    assert_one_turn_a_round([Mill::at(0).ask()], TURNS);
}

#[test]
fn so_do_the_calls_that_waited_for_their_roles_start() {
    assert_one_turn_a_round((0..TURNS).map(|_| Mill::at("slow").grind()), TURNS + 1);
}

#[test]
fn so_do_the_starts_of_many_roles() {
    assert_one_turn_a_round((0..TURNS).map(|it| Mill::at(format!("slow{it}")).grind()), 2 * TURNS);
}

#[test]
fn a_reply_that_waits_for_time_does_not_lose_to_its_timeout() {
    let mut fabric = fabric(Registry::default().with_stopwatch(|| COMPUTED.get()));
    (0..2).for_each(|name| _ = fabric.submit(Mill::at(name).rest().into_operation().unwrap()));
    fabric.wait(1);
    let ops =
        [(); TURNS as usize].map(|()| fabric.submit(Mill::at(0).hurry().into_operation().unwrap()));
    fabric.wait(8);
    for op in ops {
        assert_eq!(Call::decode_outcome(fabric.outcome(op).unwrap().clone()), Ok(true));
    }
}

/// Each read ends at the tenth look, and only one runs at a time.
fn slowly(_: &RoleId, read: Read) -> Option<Reading> {
    thread_local!(static IS_BUSY: Cell<bool> = const { Cell::new(false) });
    (!IS_BUSY.replace(true)).then_some(())?;
    let mut looks = std::iter::repeat_n(None, 9).chain([Some(read())]);
    Some(Box::new(move || looks.next()?.inspect(|_| IS_BUSY.set(false))))
}

#[test]
fn slow_reads_do_not_wait_for_a_failover() {
    let mut fabric = fabric(Registry::default().with_sandbox(slowly));
    fabric.submit(Mill::at(0).rest().into_operation().unwrap());
    fabric.wait(1);
    let role = RoleId::new("mill", 0).unwrap();
    let owner = |it: &Fabric| it.peers.iter().flatten().next()?.view()?.owner(&role);
    let silent = owner(&fabric).unwrap();
    fabric.peers[silent.0 as usize] = None;
    let ops = [(); 2].map(|()| fabric.submit(Mill::at(0).answer().into_operation().unwrap()));
    while ops.iter().any(|&op| fabric.outcome(op).is_none()) {
        fabric.step(&mut |_, _| {});
    }
    assert_eq!(owner(&fabric), Some(silent), "the reads have waited for another owner");
    let outcomes = ops.map(|op| Call::decode_outcome(fabric.outcome(op).unwrap().clone()));
    assert_eq!(outcomes, [Ok(42), Ok(42)]);
}

/// The next build's.
#[stored(crate = selvedge_role)]
#[derive(Default)]
struct NewMill;

#[role(kind = "mill", version = 2, crate = selvedge_role)]
impl NewMill {
    fn on_migrate(_: &mut Context, _: u32, _: &mut serde_json::Value) -> Result {
        Ok(())
    }

    pub fn answer(&self) -> u32 {
        42
    }
}

#[test]
#[should_panic(expected = "the read has waited for another owner")]
fn known_issue_a_read_of_a_role_that_has_yet_to_migrate_waits_for_its_owner() {
    let mut fabric = fabric(Registry::default());
    fabric.submit(Mill::at(0).rest().into_operation().unwrap());
    fabric.wait(1);
    fabric.registry = Registry::default().with_role::<List>().with_role::<NewMill>();
    (0..PEERS - 1).for_each(|node| fabric.start(node));
    fabric.wait(25);
    let role = RoleId::new("mill", 0).unwrap();
    let owner = |it: &Fabric| it.peers.iter().flatten().next()?.view()?.owner(&role);
    let silent = owner(&fabric).unwrap();
    fabric.peers[silent.0 as usize] = None;
    let op = fabric.submit(NewMill::at(0).answer().into_operation().unwrap());
    while fabric.outcome(op).is_none() {
        fabric.step(&mut |_, _| {});
    }
    assert_eq!(Call::decode_outcome(fabric.outcome(op).unwrap().clone()), Ok(42));
    assert_eq!(owner(&fabric), Some(silent), "the read has waited for another owner");
}
