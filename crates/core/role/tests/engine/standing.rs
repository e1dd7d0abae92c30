//! "Not done" is said only of what left nothing behind, and results are taken in their order.

use crate::world::{World, id};
use selvedge_role::{
    Context, Control, Error, Flow, Input, Lifecycle, Map, Registry, Result, role, stored,
};
use selvedge_types::{Duration, request::CallId};

const ITEMS: Map<u32, String> = Map::new("items");

macro_rules! build {
    ($name:ident, $is_sound:expr) => {
        #[stored]
        #[derive(Default)]
        struct $name {
            taken: u32,
        }

        #[role(kind = "queue", crate = selvedge_role)]
        impl $name {
            pub fn taken(&self) -> u32 {
                self.taken
            }

            pub fn push(&mut self, cx: &mut Context, megabytes: u32) {
                (0..megabytes).for_each(|it| ITEMS.insert(cx, &it, &"x".repeat(1_000_000)));
            }

            pub async fn take(cx: Flow<'_, Self>, way: u8) -> Result<String> {
                cx.step("take", |me, _| {
                    me.taken += 1;
                    Ok(())
                })?;
                match way {
                    0 => Ok("x".repeat(1_100_000)),
                    1 => Err(Error::TooLarge("as a callee's reply".into())),
                    _ => Err(Error::KeyReused),
                }
            }

            pub fn add(&mut self) {
                self.taken += 1;
            }

            /// Counts the calls that succeed, of more than it has steps for.
            pub async fn add_often(cx: Flow<'_, Self>) -> Result<u32> {
                let mut added = cx.step("begin", |_, _| Ok(0))?;
                for _ in 0..520 {
                    let call = cx.timeout(Duration::from_secs(600), cx.call(Self::at("b").add()));
                    added += u32::from(call.await.is_ok());
                }
                Ok(added)
            }

            /// Says whether each of two replies came in time.
            pub async fn race(cx: Flow<'_, Self>) -> Result<[bool; 2]> {
                let ask =
                    |name| cx.timeout(Duration::from_secs(100), cx.call(Self::at(name).taken()));
                let (first, second) = (ask("b"), ask("c"));
                let first = first.await?.is_some();
                assert!(std::hint::black_box($is_sound));
                Ok([first, second.await?.is_some()])
            }
        }
    };
}

build!(Sound, true);
build!(Broken, false);

fn sound() -> Registry {
    Registry::default().with_role::<Sound>()
}

#[test]
fn no_error_of_an_async_call_whose_step_stands_says_that_it_was_undone() {
    let mut world = World::new(sound());
    for way in 0..3 {
        let result = world.call(Sound::at("a").take(way));
        assert!(matches!(result, Err(Error::Rejected(_))), "{way}: {result:?}");
    }
    assert_eq!(world.call(Sound::at("a").taken()), Ok(3));
}

#[test]
fn a_call_that_is_refused_does_not_create_a_deleted_role_again() {
    let (mut world, role) = (World::new(sound()), id("queue/a"));
    world.call(Sound::at("a").push(1)).unwrap();
    let (call, args) = (world.fresh_id(), "{}".into());
    world.turn(&role, Input::Call { id: &call, method: Control::Delete.method(), args: &args });
    world.run(1000);
    let refused = world.send(&CallId::Key("k".into()), Sound::at("a").push(7));
    assert!(matches!(refused, Some(Err(_))), "{refused:?}");
    assert!(matches!(world.call(Sound::at("a").push(7)), Err(Error::TooLarge(_))));
    assert!(Lifecycle::of(&world.roles[&role].state).is_deleted());
    world.call(Sound::at("a").push(1)).unwrap();
    assert!(!Lifecycle::of(&world.roles[&role].state).is_deleted());
}

#[test]
fn replies_that_came_in_time_beat_their_timeouts_however_long_the_call_was_parked() {
    for parked_s in [5, 66, 99, 101, 130, 1000] {
        let mut world = World::new(Registry::default().with_role::<Broken>());
        let call = world.fresh_id();
        world.send(&call, Broken::at("a").race());
        world.run(parked_s * 1000);
        assert_eq!(world.result::<[bool; 2]>(&call), None);
        world.deploy(sound());
        world.run(0);
        assert_eq!(world.result(&call), Some(Ok([true; 2])), "parked for {parked_s} s");
    }
}

#[test]
fn an_alarm_that_cannot_be_set_is_no_failure_of_the_work() {
    let mut world = World::new(sound());
    assert_eq!(world.call(Sound::at("a").add_often()), world.call(Sound::at("b").taken()));
}
