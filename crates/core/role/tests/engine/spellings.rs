//! A foreign value that is spelled otherwise than its type writes it.

use crate::world::World;
use selvedge_role::{Call, Context, Flow, Foreign, Registry, Result, role, stored};
use selvedge_types::Duration;
use uuid::Uuid;

const LOUD: &str = "67E55044-10B1-426F-9247-BB680E5FE0C8";

macro_rules! door {
    ($module:ident, $id:ty, $version:literal) => {
        mod $module {
            use super::*;

            #[stored]
            #[derive(Default)]
            pub struct Door {
                rings: u8,
            }

            #[role(kind = "door", version = $version, crate = selvedge_role)]
            impl Door {
                pub fn ring_later(&mut self, cx: &mut Context, id: $id) {
                    cx.set_timer("ring", Duration::from_secs(60), Door::at(0).ring(id));
                }

                pub fn ring_soon(&mut self, cx: &mut Context, id: $id) {
                    cx.send(Door::at(0).ring(id));
                }

                pub async fn ring_slowly(cx: Flow<'_, Self>, _id: $id) -> Result {
                    cx.sleep(Duration::from_secs(60)).await?;
                    cx.step("ring", |me, _| {
                        me.rings += 1;
                        Ok(())
                    })
                }

                fn ring(&mut self, _id: $id) {
                    self.rings += 1;
                }

                pub fn rings(&self) -> u8 {
                    self.rings
                }

                pub fn guest(&self) -> String {
                    LOUD.into()
                }

                pub async fn ask(cx: Flow<'_, Self>) -> Result<$id> {
                    cx.call(Call::untyped("door", 1, "guest", &serde_json::json!({}))).await
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Door>()
            }
        }
    };
}

door!(text, String, 5);
door!(loud, Foreign<String>, 5);
door!(parsed, Foreign<Uuid>, 5);
door!(raised, Foreign<Uuid>, 6);

#[test]
fn an_untyped_calls_reply_may_spell_a_foreign_value_freely() {
    let asked = World::new(parsed::registry()).call(parsed::Door::at(0).ask());
    assert_eq!(asked, Ok(Foreign(LOUD.parse().unwrap())));
}

/// An earlier release's untyped call stores the same argument.
#[test]
fn a_timer_with_another_spelling_of_a_foreign_value_fires() {
    let mut world = World::new(text::registry());
    world.call(text::Door::at(0).ring_later(LOUD.into())).unwrap();
    world.deploy(parsed::registry());
    world.run(600_000);
    assert_eq!(world.call(parsed::Door::at(0).rings()).unwrap(), 1, "the timer has not fired");
}

/// How often the door rings under `build`, for each kind of work that has the earlier spelling.
fn rings_after(build: Registry) -> u8 {
    let (mut world, door) = (World::new(loud::registry()), loud::Door::at(0));
    let (id, call) = (|| Foreign(LOUD.into()), world.fresh_id());
    world.call(door.ring_later(id())).unwrap();
    world.call(door.ring_soon(id())).unwrap();
    world.send(&call, door.ring_slowly(id()));
    world.deploy(build);
    world.run(600_000);
    world.call(door.rings()).unwrap()
}

#[test]
fn a_raised_version_takes_the_arguments_that_have_a_crates_earlier_spelling() {
    assert_eq!(rings_after(raised::registry()), 3);
}

#[test]
#[should_panic(expected = "the timer has not fired")]
fn known_issue_a_timer_with_a_crates_earlier_spelling_waits_for_a_raised_version() {
    assert_eq!(rings_after(parsed::registry()), 3, "the timer has not fired");
}
