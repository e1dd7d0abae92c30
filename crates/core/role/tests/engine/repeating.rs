//! Timers keep their times through outages and wrong clocks, and their ticks don't pile up.

use crate::world::{World, id};
use selvedge_role::{Context, Control, Flow, Input, Registry, Result, role, stored};
use selvedge_types::{Bytes, Duration};

const YEAR_MS: i64 = 365 * 86_400_000;
const PERIOD: Duration = Duration::from_secs(10);

#[stored]
#[derive(Default)]
struct Bell {
    rung: Vec<u64>,
}

#[role(kind = "bell", crate = selvedge_role)]
impl Bell {
    /// Each tick ends in a ring of `bell/b`, or of this role.
    pub fn repeat(&mut self, cx: &mut Context, way: u8) {
        match way {
            0 => cx.every("t", PERIOD, Bell::at("a").ring()),
            1 => cx.every("t", PERIOD, Bell::at("b").ring()),
            2 => cx.every("t", PERIOD, Bell::at("a").pass_on()),
            _ => cx.every("t", PERIOD, Bell::at("c").pass_on()),
        }
    }

    pub fn once(&mut self, cx: &mut Context) {
        cx.set_timer("t", PERIOD, Bell::at("a").ring());
    }

    pub fn stop(&mut self, cx: &mut Context) {
        cx.cancel_timer("t");
    }

    fn ring(&mut self, cx: &mut Context) {
        self.rung.push(cx.now_ms());
    }

    async fn pass_on(cx: Flow<'_, Self>) -> Result {
        cx.call(Bell::at("b").ring()).await
    }

    pub fn rung(&self) -> Vec<u64> {
        self.rung.clone()
    }

    pub fn due(&self, cx: &Context) -> Option<u64> {
        cx.timer("t")
    }
}

/// Its clock reads 1,000 s.
fn world() -> World {
    World::new(Registry::default().with_role::<Bell>())
}

/// When the role has rung, in seconds of its wall clock.
fn rung(world: &mut World, name: &str) -> Vec<u64> {
    world.call(Bell::at(name).rung()).unwrap().iter().map(|ms| ms / 1000).collect()
}

fn control(world: &mut World, role: &str, control: Control) {
    let (call, args) = (world.fresh_id(), Bytes::new());
    let turn =
        world.turn(&id(role), Input::Call { id: &call, method: control.method(), args: &args });
    assert!(matches!(turn.reply, Some(Ok((_, Ok(_))))));
}

/// An owner looks at its timers now and then, in case its clock has jumped.
fn set_clock(world: &mut World, error: i64) {
    world.clock_error = error;
    world.turn(&id("bell/a"), Input::Timer);
}

#[test]
fn an_outage_costs_one_late_tick_and_shifts_no_other() {
    let mut world = world();
    world.call(Bell::at("a").repeat(0)).unwrap();
    world.now += 37_000;
    world.fail_over(&id("bell/a"));
    world.run(20_000);
    assert_eq!(rung(&mut world, "a"), [1037, 1040, 1050]);
}

#[test]
fn setting_the_timer_again_on_a_slow_clock_shifts_no_tick() {
    let mut world = world();
    world.call(Bell::at("a").repeat(0)).unwrap();
    world.clock_error = -900;
    world.call(Bell::at("a").repeat(0)).unwrap();
    assert_eq!(world.call(Bell::at("a").due()), Ok(Some(1_010_000)));
}

#[test]
fn a_tick_that_is_tried_again_shifts_no_other() {
    let mut world = world();
    world.call(Bell::at("a").repeat(0)).unwrap();
    world.roles.get_mut(&id("bell/a")).unwrap().ballast = 1 << 30;
    world.run(12_000);
    world.roles.get_mut(&id("bell/a")).unwrap().ballast = 0;
    world.run(20_000);
    assert_eq!(rung(&mut world, "a"), [1013, 1020, 1030]);
}

#[test]
fn a_clock_that_was_ahead_stops_no_repeating_timer() {
    for fails_over in [false, true] {
        let mut world = world();
        world.call(Bell::at("a").repeat(0)).unwrap();
        set_clock(&mut world, YEAR_MS + 4000);
        set_clock(&mut world, 0);
        if fails_over {
            world.fail_over(&id("bell/a"));
        }
        assert!(world.call(Bell::at("a").due()).unwrap() <= Some(1_010_000));
        world.run(30_000);
        assert_eq!(rung(&mut world, "a")[1..], [1007, 1010, 1020, 1030]);
    }
}

#[test]
fn a_clock_that_goes_back_a_little_doubles_no_tick() {
    let mut world = world();
    world.call(Bell::at("a").repeat(0)).unwrap();
    set_clock(&mut world, -4000);
    world.run(35_000);
    assert_eq!(rung(&mut world, "a"), [1007, 1020, 1030]);
}

#[test]
fn a_timer_that_was_set_by_a_clock_ahead_fires_in_time() {
    let mut world = world();
    world.clock_error = YEAR_MS;
    world.call(Bell::at("a").once()).unwrap();
    set_clock(&mut world, 0);
    assert_eq!(world.call(Bell::at("a").due()), Ok(Some(1_011_000)));
    world.run(60_000);
    assert_eq!(rung(&mut world, "a"), [1011]);
}

#[test]
fn a_start_recalls_a_repeating_timer_that_an_earlier_release_left_far_ahead() {
    let mut world = world();
    world.clock_error = YEAR_MS;
    world.call(Bell::at("a").repeat(0)).unwrap();
    let state = &mut world.roles.get_mut(&id("bell/a")).unwrap().state;
    state.retain(|key, _| key[0] != b'm');
    let record = state.get_mut(&b"jt"[..]).unwrap();
    *record = postcard::to_allocvec(&postcard::from_bytes::<u64>(record).unwrap()).unwrap().into();
    world.clock_error = 0;
    world.fail_over(&id("bell/a"));
    world.run(25_000);
    assert_eq!(rung(&mut world, "a"), [1010, 1020]);
}

#[test]
fn one_tick_waits_for_a_role_that_is_away_and_the_timer_goes_on_afterwards() {
    for way in 1..=3 {
        let mut world = world();
        control(&mut world, "bell/b", Control::Suspend);
        for _ in 0..10 {
            world.call(Bell::at("a").repeat(way)).unwrap();
            world.run(60_100);
        }
        control(&mut world, "bell/b", Control::Resume);
        world.run(8000);
        assert_eq!(rung(&mut world, "b").len(), 1, "way {way}");
        world.run(30_000);
        assert_eq!(rung(&mut world, "b")[1..], [1610, 1620, 1630], "way {way}");
    }
}

#[test]
fn a_tick_that_another_role_has_lost_holds_no_later_one_for_good() {
    let mut world = world();
    control(&mut world, "bell/b", Control::Suspend);
    world.call(Bell::at("a").repeat(3)).unwrap();
    world.run(15_000);
    world.roles.get_mut(&id("bell/c")).unwrap().state.clear();
    control(&mut world, "bell/b", Control::Resume);
    world.run(60_000);
    assert!(!rung(&mut world, "b").is_empty());
    world.call(Bell::at("a").stop()).unwrap();
    world.run(60_000);
    assert!(selvedge_role::is_idle(&world.roles[&id("bell/a")].state));
}
