//! No turn overtakes an `on_start` that waits for another build.

use crate::world::{World, id};
use selvedge_role::{Control, Input, Registry, Result};
use selvedge_types::{Bytes, Duration};

macro_rules! build {
    ($build:ident $($field:ident)?) => {
        mod $build {
            use super::*;
            use selvedge_role::{Context, Flow, Rest, role, stored};

            #[stored]
            #[derive(Default)]
            pub struct Shift {
                began: u64,
                $(#[serde(default)] $field: u8,)?
            }

            #[stored]
            #[derive(Default)]
            pub struct Desk {
                shift: Shift,
                /// When the shift of each stamp began.
                stamps: Vec<u64>,
            }

            #[role(kind = "desk", crate = selvedge_role)]
            impl Desk {
                fn on_start(&mut self, cx: &mut Context) {
                    let began = cx.now_ms();
                    self.shift = Shift { began, $($field: 1,)? rest: Rest::NONE };
                }

                pub fn stamp(&mut self) -> u64 {
                    self.stamps.push(self.shift.began);
                    self.shift.began
                }

                pub fn stamps(&self) -> Vec<u64> {
                    self.stamps.clone()
                }

                /// Has a timer, a message and an async call each stamp once, in a second.
                pub fn plan(&mut self, cx: &mut Context) {
                    cx.set_timer("t", Duration::from_secs(1), Desk::at(0).stamp());
                    cx.send(Desk::at(0).stamp_later());
                    cx.send(Desk::at(1).remind());
                }

                async fn stamp_later(cx: Flow<'_, Self>) -> Result<u64> {
                    cx.sleep(Duration::from_secs(1)).await?;
                    cx.step("stamp", |me, _| Ok(me.stamp()))
                }

                fn remind(&mut self, cx: &mut Context) {
                    cx.set_timer("t", Duration::from_secs(1), Desk::at(0).stamp());
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Desk>()
            }
        }
    };
}

build!(old);
build!(new clerk);

/// `desk/0` has just gone back to the old build. Gives the obstacle that its start reports.
fn rolled_back() -> (World, Option<String>) {
    let mut world = World::new(new::registry());
    world.call(new::Desk::at(0).plan()).unwrap();
    world.run(500);
    world.builds.insert(id("desk/0"), old::registry());
    world.roles.get_mut(&id("desk/0")).unwrap().generation.0 += 1;
    let obstacle = world.turn(&id("desk/0"), Input::Start).obstacle.flatten();
    (world, obstacle)
}

fn is_refused(world: &mut World) -> bool {
    let call = world.fresh_id();
    let reply = world.send(&call, old::Desk::at(0).stamp()).unwrap();
    reply.is_err_and(|why| why.to_string().contains("\"clerk\""))
}

#[test]
fn calls_messages_and_timers_wait_behind_it() {
    let (mut world, obstacle) = rolled_back();
    assert!(is_refused(&mut world));
    assert!(obstacle.is_some_and(|it| it.contains("`on_start`") && it.contains("\"clerk\"")));
    world.run(600_000);
    world.builds.clear();
    world.fail_over(&id("desk/0"));
    world.run(6_000);
    let stamps = world.call(new::Desk::at(0).stamps()).unwrap();
    assert!(stamps.len() == 3 && stamps.iter().all(|it| *it > 1_600_000), "{stamps:?}");
}

#[test]
fn resuming_the_role_does_not_pass_it_by_and_deleting_it_does() {
    for (control, goes_on) in [(Control::Resume, false), (Control::Delete, true)] {
        let (mut world, _) = rolled_back();
        let (call, args) = (world.fresh_id(), Bytes::new());
        let input = Input::Call { id: &call, method: control.method(), args: &args };
        assert!(matches!(world.turn(&id("desk/0"), input).reply, Some(Ok((_, Ok(_))))));
        world.run(1);
        assert_eq!(is_refused(&mut world), !goes_on, "{control:?}");
    }
}
