//! Reading an argument runs the program's own code, which may panic as a method may.

use crate::world::{World, id};
use selvedge_role::{
    Call, Context, Error, Flow, Input, Registry, Rest, Result, role, stored, waiting_messages,
};
use selvedge_types::{Duration, operation::Runaway, request::CallId};

#[stored]
struct Period<T> {
    month: T,
}

#[stored]
#[serde(from = "String")]
struct Month(String);

impl From<String> for Month {
    fn from(text: String) -> Month {
        Month(text[..7].into())
    }
}

macro_rules! build {
    ($build:ident, $month:ty) => {
        #[stored]
        #[derive(Default)]
        struct $build {
            closed: u32,
        }

        #[role(kind = "bills", crate = selvedge_role)]
        impl $build {
            pub fn plan(&mut self, cx: &mut Context, period: Period<$month>, way: u8) {
                let delay = Duration::from_secs(1);
                match way {
                    0 => cx.set_timer("close", delay, $build::at("a").close(period)),
                    _ => cx.send($build::at("b").close(period)),
                }
            }

            pub async fn close(cx: Flow<'_, Self>, period: Period<$month>) -> Result {
                drop(period);
                cx.sleep(Duration::from_secs(10)).await?;
                cx.step("close", |me, _| {
                    me.closed += 1;
                    Ok(())
                })
            }

            pub fn closed(&self) -> u32 {
                self.closed
            }
        }
    };
}

build!(Lenient, String);
build!(Strict, Month);

#[test]
fn a_keyed_call_whose_argument_panics_only_fails() {
    let mut world = World::new(Registry::default().with_role::<Strict>());
    let (key, args) = (CallId::Key("k".into()), r#"{"period": {"month": "May"}}"#.into());
    let turn = world.turn(&id("bills/a"), Input::Call { id: &key, method: "close", args: &args });
    assert!(matches!(turn.reply, Some(Ok((_, Err(Error::Crashed(_)))))), "{:?}", turn.reply);
}

#[test]
fn a_timer_message_or_running_call_whose_argument_panics_waits_for_another_build() {
    for (way, role, head_start_ms) in [(0, "a", 0), (1, "b", 0), (0, "a", 5000), (1, "b", 5000)] {
        let mut world = World::new(Registry::default().with_role::<Lenient>());
        world
            .call(Lenient::at("a").plan(Period { month: "May".into(), rest: Rest::NONE }, way))
            .unwrap();
        if head_start_ms > 0 {
            world.run(head_start_ms);
        }
        world.deploy(Registry::default().with_role::<Strict>());
        world.run(60_000);
        let closed = || Call::<u32>::untyped("bills", role, "closed", &());
        assert_eq!(world.call(closed()), Ok(0));
        let waiting = waiting_messages(&world.roles[&id(&format!("bills/{role}"))].state);
        assert_eq!(waiting.len(), usize::from((way, head_start_ms) == (1, 0)));
        world.deploy(Registry::default().with_role::<Lenient>());
        world.run(3_600_000);
        assert_eq!(world.call(closed()), Ok(1));
    }
}

#[test]
fn no_argument_is_read_for_a_method_that_is_set_aside() {
    for head_start_ms in [1, 5000] {
        let (mut world, role) =
            (World::new(Registry::default().with_role::<Lenient>()), id("bills/a"));
        world
            .call(Lenient::at("a").plan(Period { month: "May".into(), rest: Rest::NONE }, 0))
            .unwrap();
        world.run(head_start_ms);
        let (method, cause) = ("close".into(), "it looped".into());
        world.turn(
            &role,
            Input::SetAside(&Runaway {
                id: 1,
                role: role.clone(),
                method,
                cause,
                input: Default::default(),
            }),
        );
        // With no guard, a panic stands for what no guard can catch.
        world.registry = Registry::default().with_role::<Strict>();
        world.run(60_000);
        assert!(world.warnings.last().unwrap().contains("it looped"), "{:?}", world.warnings);
    }
}
