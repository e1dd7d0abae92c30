//! A foreign value that is spelled otherwise than its type writes it.

use crate::world::World;
use selvedge_role::{Call, Context, Flow, Foreign, Registry, Result, role, stored};
use selvedge_types::Duration;
use uuid::Uuid;

const LOUD: &str = "67E55044-10B1-426F-9247-BB680E5FE0C8";

macro_rules! door {
    ($module:ident, $id:ty) => {
        mod $module {
            use super::*;

            #[stored]
            #[derive(Default)]
            pub struct Door {
                rings: u8,
            }

            #[role(kind = "door", crate = selvedge_role)]
            impl Door {
                pub fn ring_later(&mut self, cx: &mut Context, id: $id) {
                    cx.set_timer("ring", Duration::from_secs(60), Door::at(0).ring(id));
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

door!(text, String);
door!(parsed, Foreign<Uuid>);

#[test]
fn an_untyped_calls_reply_may_spell_a_foreign_value_freely() {
    let asked = World::new(parsed::registry()).call(parsed::Door::at(0).ask());
    assert_eq!(asked, Ok(Foreign(LOUD.parse().unwrap())));
}

/// An earlier release's untyped call stores the same argument, and so does a crate's earlier spelling.
#[test]
#[should_panic(expected = "the timer has not fired")]
fn known_issue_a_timer_with_another_spelling_of_a_foreign_value_does_not_fire() {
    let mut world = World::new(text::registry());
    world.call(text::Door::at(0).ring_later(LOUD.into())).unwrap();
    world.deploy(parsed::registry());
    world.run(600_000);
    assert_eq!(world.call(parsed::Door::at(0).rings()).unwrap(), 1, "the timer has not fired");
}
