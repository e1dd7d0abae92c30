//! Timers follow the role, fire once and outlast their method's failures.

use crate::world::{World, id};
use selvedge_role::{Context, Registry, Result, ensure, role};
use selvedge_types::Duration;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
struct Clock {
    ticks: u64,
    rings: Vec<String>,
}

#[role(kind = "clock", crate = selvedge_role)]
impl Clock {
    fn on_start(&mut self, cx: &mut Context) {
        cx.every("tick", Duration::from_secs(10), Clock::at(cx.name()).tick());
    }

    fn tick(&mut self) {
        self.ticks += 1;
    }

    fn ring(&mut self, label: String, ticks: u64) -> Result {
        self.rings.push(label);
        ensure!(self.ticks >= ticks, "too early");
        Ok(())
    }

    pub fn set(&mut self, cx: &mut Context, name: String, seconds: u64, at: String, ticks: u64) {
        let ring = Clock::at(at).ring(format!("{name}{seconds}"), ticks);
        cx.set_timer(&name, Duration::from_secs(seconds), ring);
    }

    pub fn cancel(&mut self, cx: &mut Context, name: String) -> bool {
        cx.cancel_timer(&name)
    }

    pub fn read(&self) -> (u64, String) {
        (self.ticks, self.rings.join(" "))
    }
}

fn world() -> World {
    World::new(Registry::default().with_role::<Clock>())
}

#[test]
fn timers_fire_in_order_and_can_be_replaced_or_cancelled() {
    let (mut world, clock) = (world(), Clock::at("a"));
    for (name, seconds, at) in
        [("x", 1, "a"), ("y", 2, "a"), ("x", 3, "a"), ("z", 1, "a"), ("w", 1, "b")]
    {
        world.call(clock.set(name.into(), seconds, at.into(), 0)).unwrap();
    }
    assert_eq!(world.call(clock.cancel("z".into())), Ok(true));
    assert_eq!(world.call(clock.cancel("z".into())), Ok(false));
    world.run(5000);
    assert_eq!(world.call(clock.read()), Ok((0, "y2 x3".into())));
    assert_eq!(world.call(Clock::at("b").read()), Ok((0, "w1".into())));
}

#[test]
fn failovers_do_not_postpone_a_periodic_timer() {
    let mut world = world();
    for _ in 0..10 {
        world.fail_over(&id("clock/a"));
        world.run(4000);
    }
    assert_eq!(world.call(Clock::at("a").read()).unwrap().0, 4);
}

#[test]
fn a_timer_whose_method_fails_tries_again() {
    let mut world = world();
    world.call(Clock::at("a").set("x".into(), 1, "a".into(), 1)).unwrap();
    world.run(60_000);
    assert_eq!(world.call(Clock::at("a").read()), Ok((6, "x1".into())));
    assert_eq!(world.warnings, [r#"clock/a: the timer "x" failed: too early"#; 4]);
}
