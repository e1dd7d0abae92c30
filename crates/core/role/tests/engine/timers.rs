//! Timers follow the role, fire once and outlast their method's failures.

use crate::shuffled::HashSet;
use crate::world::{World, id};
use selvedge_role::{Context, Error, Flow, Input, Registry, Result, ensure, role, stored};
use selvedge_types::Duration;

#[stored]
#[derive(Default)]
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

    pub fn errand_later(&mut self, cx: &mut Context, first: u8) {
        cx.set_timer("errand", Duration::from_secs(1), Clock::at("a").errand(first));
    }

    /// Does something first, and then makes a call that fails until `clock/b` has 5 ticks.
    async fn errand(cx: Flow<'_, Self>, first: u8) -> Result {
        match first {
            0 => {}
            1 => _ = cx.step("look", |me, _| Ok(me.ticks))?,
            2 => _ = cx.call(Clock::at("b").read()).await?,
            3 => cx.step("ring", |me, _| me.ring("x".into(), 0))?,
            4 => cx.call(Clock::at("a").ring("x".into(), 0)).await?,
            _ => cx.call(Clock::at("a").ring_and_fail(0)).await?,
        }
        cx.sleep(Duration::from_secs(2)).await?;
        cx.call(Clock::at("b").ring("done".into(), 5)).await
    }

    pub fn give_up_later(&mut self, cx: &mut Context, awaits: bool, is_undone: bool) {
        cx.set_timer("t", Duration::from_secs(1), Clock::at("a").give_up(awaits, is_undone));
    }

    async fn give_up(cx: Flow<'_, Self>, awaits: bool, is_undone: bool) -> Result {
        _ = cx.step_with("cancel", is_undone, |_, cx, is_undone| {
            cx.cancel_timer("t");
            ensure!(!is_undone, "undone");
            Ok(())
        });
        if awaits {
            cx.sleep(Duration::from_secs(2)).await?;
        }
        cx.step("ring", |me, _| me.ring("done".into(), 5))
    }

    pub fn nap_later(&mut self, cx: &mut Context) {
        cx.set_timer("nap", Duration::from_secs(1), Clock::at("a").nap());
    }

    async fn nap(cx: Flow<'_, Self>) -> Result {
        cx.sleep(Duration::from_secs(2)).await?;
        cx.step("ring", |me, _| me.ring("done".into(), 5))
    }

    pub async fn ring_and_fail(cx: Flow<'_, Self>, error: u8) -> Result {
        cx.step("ring", |me, _| me.ring("x".into(), 0))?;
        let errors = [Error::Crashed, Error::BadArgument, Error::NoSuchMethod];
        Err(errors[usize::from(error)]("boom".into()))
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

/// What has rung at `clock/a` and `clock/b` a while after the errand's timer was set.
fn after_errand(first: u8, meanwhile: impl FnOnce(&mut World)) -> [String; 2] {
    let mut world = world();
    world.call(Clock::at("a").errand_later(first)).unwrap();
    world.run(2000);
    meanwhile(&mut world);
    world.run(600_000);
    assert!(world.roles[&id("clock/a")].state.keys().all(|key| key[0] != b'n'), "a tie is left");
    ["a", "b"].map(|name| world.call(Clock::at(name).read()).unwrap().1)
}

#[test]
fn a_timer_whose_async_method_fails_tries_again_unless_something_stands() {
    for first in 0..6 {
        let expected = if first < 3 { ["", "done"] } else { ["x", ""] };
        assert_eq!(after_errand(first, |_| ()), expected, "case {first}");
    }
}

macro_rules! bill {
    ($module:ident $(, $field:ident: $type:ty)?) => {
        mod $module {
            use super::*;

            #[stored]
            #[derive(Default)]
            pub struct Bill {
                items: Vec<u64>,
                $($field: $type,)?
            }

            #[role(kind = "bill", crate = selvedge_role)]
            impl Bill {
                pub fn arm(&mut self, cx: &mut Context, reorders: bool) {
                    self.items.extend(0..20);
                    $(self.$field.extend(0..20);)?
                    cx.set_timer("t", Duration::from_secs(1), Bill::at("a").collect(reorders));
                }

                async fn collect(cx: Flow<'_, Self>, reorders: bool) -> Result {
                    cx.step_with("look", reorders, |me, _, reorders| {
                        me.items.rotate_left(reorders.into());
                        Ok(())
                    })?;
                    cx.call(Clock::at("b").ring("done".into(), 5)).await
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Clock>().with_role::<Bill>()
            }
        }
    };
}

bill!(plain);
bill!(longer, notes: Vec<u64>);
bill!(hashed, notes: HashSet<u64>);

#[test]
fn a_step_that_only_looks_has_not_written_though_the_value_is_stored_in_another_form() {
    let (plain, longer, hashed) = (plain::registry(), longer::registry(), hashed::registry());
    for (first, then) in [(&plain, &longer), (&longer, &plain), (&hashed, &hashed)] {
        for reorders in [false, true] {
            let mut world = World::new(first.clone());
            world.call(Clock::at("b").cancel("none".into())).unwrap();
            world.call(plain::Bill::at("a").arm(reorders)).unwrap();
            world.deploy(then.clone());
            world.run(600_000);
            let rung = world.call(Clock::at("b").read()).unwrap().1;
            assert_eq!(rung, if reorders { "" } else { "done" });
        }
    }
}

#[test]
fn a_timer_that_is_cancelled_or_replaced_while_its_method_runs_is_not_tried_again() {
    let a = Clock::at("a");
    assert_eq!(after_errand(0, |it| drop(it.call(a.cancel("errand".into())))), ["", ""]);
    let set = a.set("errand".into(), 0, "a".into(), 0);
    assert_eq!(after_errand(0, |it| drop(it.call(set))), ["errand0", ""]);
}

#[test]
fn nor_is_one_that_its_method_cancels_before_it_awaits() {
    for (awaits, is_undone) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut world = world();
        world.call(Clock::at("a").give_up_later(awaits, is_undone)).unwrap();
        world.run(600_000);
        let rung = world.call(Clock::at("a").read()).unwrap().1;
        assert_eq!(rung, if is_undone { "done" } else { "" }, "{awaits}");
    }
}

#[test]
fn a_timer_is_tried_again_though_its_owner_changed_while_its_method_ran() {
    let mut world = world();
    world.call(Clock::at("a").nap_later()).unwrap();
    world.run(2000);
    world.fail_over(&id("clock/a"));
    world.run(600_000);
    assert_eq!(world.call(Clock::at("a").read()).unwrap().1, "done");
}

#[test]
fn no_error_of_an_async_method_says_that_its_steps_were_undone() {
    for error in 0..3 {
        let error = world().call(Clock::at("a").ring_and_fail(error)).unwrap_err();
        assert!(matches!(&error, Error::Rejected(why) if why.contains("boom")), "{error:?}");
    }
}

const YEAR_MS: i64 = 365 * 86_400_000;

/// It has no other timer, whose limit would be taken for the sleep's.
#[stored]
#[derive(Default)]
struct Sleeper;

#[role(kind = "clock", crate = selvedge_role)]
impl Sleeper {
    pub async fn doze(cx: Flow<'_, Self>, seconds: u64) -> Result {
        cx.sleep(Duration::from_secs(seconds)).await
    }
}

/// How many seconds a sleep of 600 s lasts. `each_second` may change the clock or the owner.
fn slept(clock_error: i64, each_second: impl Fn(&mut World, u64)) -> u64 {
    let mut world = World::new(Registry::default().with_role::<Sleeper>());
    world.clock_error = clock_error;
    let call = world.fresh_id();
    world.send(&call, Sleeper::at("a").doze(600));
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
fn a_next_owner_whose_clock_is_behind_adds_at_most_a_minute() {
    let seconds = slept(YEAR_MS, |world, second| {
        if second == 590 {
            world.clock_error = 0;
            world.fail_over(&id("clock/a"));
        }
    });
    assert!((600..=661).contains(&seconds), "{seconds}");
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
