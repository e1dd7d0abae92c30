//! Timers follow the role, fire once and outlast their method's failures.

use crate::world::{World, id};
use selvedge_role::{Context, Flow, Input, Registry, Result, ensure, role};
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

    pub async fn doze(cx: Flow<'_, Self>, seconds: u64) -> Result {
        cx.sleep(Duration::from_secs(seconds)).await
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

const YEAR_MS: i64 = 365 * 86_400_000;

/// How many seconds a sleep of 600 s lasts. `each_second` may change the clock or the owner.
fn slept(clock_error: i64, each_second: impl Fn(&mut World, u64)) -> u64 {
    let mut world = world();
    world.clock_error = clock_error;
    let call = world.fresh_id();
    world.send(&call, Clock::at("a").doze(600));
    let seconds = (1..3600).find(|&second| {
        each_second(&mut world, second);
        // An owner looks at its timers now and then, in case its clock has jumped.
        world.turn(&id("clock/a"), Input::Timer);
        world.run(1000);
        world.result::<()>(&call).is_some()
    });
    let seconds = seconds.expect("the call still sleeps");
    assert!(world.roles[&id("clock/a")].state.keys().all(|key| key[0] != b'm'), "a limit is left");
    seconds
}

#[test]
fn a_sleep_ends_in_time_although_its_clock_was_ahead() {
    assert_eq!(slept(YEAR_MS, |_, _| ()), 600);
    assert_eq!(slept(YEAR_MS, |world, _| world.clock_error = 0), 601);
}

#[test]
fn owners_that_change_add_up_their_time_asleep() {
    let seconds = slept(YEAR_MS, |world, second| {
        world.clock_error = 0;
        if second % 200 == 0 {
            world.fail_over(&id("clock/a"));
        }
    });
    assert!((601..=601 + 3 * 60).contains(&seconds), "{seconds}");
}

#[test]
fn a_clock_that_is_behind_for_a_while_ends_no_sleep_early() {
    let seconds = slept(YEAR_MS, |world, second| {
        world.clock_error = if (100..200).contains(&second) { 0 } else { YEAR_MS };
        if second % 150 == 0 {
            world.fail_over(&id("clock/a"));
        }
    });
    assert_eq!(seconds, 600);
}

#[test]
fn a_limit_that_an_older_build_has_left_behind_ends_no_wait() {
    let seconds = slept(0, |world, second| {
        if second == 1 {
            // That build has set the timer anew, without a limit, and left one that is long past.
            let state = &mut world.roles.get_mut(&id("clock/a")).unwrap().state;
            let (mut key, limit) =
                state.extract_if(.., |key, _| key[0] == b'm' && key.len() > 1).next().unwrap();
            key[1..9].fill(0);
            state.insert(key, limit);
            let (_, record) = state.iter_mut().find(|(key, _)| key.starts_with(b"j\xff")).unwrap();
            let (due, _) = postcard::from_bytes::<(u64, u64)>(record).unwrap();
            *record = postcard::to_allocvec(&due).unwrap().into();
        }
    });
    assert_eq!(seconds, 600);
}
