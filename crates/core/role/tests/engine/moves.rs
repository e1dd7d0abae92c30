//! A record that is moved in several steps, some of which an older build takes.

use crate::world::World;
use selvedge_role::{Registry, Result};
use selvedge_types::Duration;
use selvedge_types::request::CallId;

macro_rules! build {
    ($build:ident $($field:ident)?) => {
        mod $build {
            use super::*;
            use selvedge_role::{Context, Flow, Map, Rest, reject, role, stored};

            #[stored]
            #[derive(Clone)]
            pub struct Guest {
                name: String,
                floor: u8,
                $(#[serde(default)] $field: bool,)?
            }

            const GUESTS: Map<u8, Guest> = Map::new("guests");

            #[stored]
            #[derive(Default)]
            pub struct Inn;

            #[role(kind = "inn", crate = selvedge_role)]
            impl Inn {
                pub fn admit(&mut self, cx: &mut Context, name: String, $($field: Option<bool>)?) {
                    let guest = Guest { name, floor: 1, $($field: $field == Some(true),)? rest: Rest::NONE };
                    GUESTS.insert(cx, &0, &guest);
                }

                /// Takes the guest out, and looks at it or puts it back, before it tells `inn/1`.
                pub async fn hand_over(cx: Flow<'_, Self>, puts_back: bool) -> Result {
                    let guest = cx.step("take", |_, cx| {
                        let guest = GUESTS.get(cx, &0)?.unwrap();
                        GUESTS.remove(cx, &0);
                        Ok(guest)
                    })?;
                    cx.step_with("look", (guest.clone(), puts_back), |_, cx, (guest, puts_back)| {
                        if puts_back {
                            GUESTS.insert(cx, &0, &guest);
                        }
                        Ok(())
                    })?;
                    cx.sleep(Duration::from_secs(1)).await?;
                    cx.call(Inn::at(1).admit(guest.name, $(Some(guest.$field))?)).await
                }

                fn welcome(&mut self, cx: &mut Context, guest: Guest) {
                    GUESTS.insert(cx, &0, &guest);
                }

                pub async fn copy_whole_and_delete(cx: Flow<'_, Self>) -> Result {
                    let guest = cx.step("read", |_, cx| Ok(GUESTS.get(cx, &0)?.unwrap()))?;
                    cx.call(Inn::at(1).welcome(guest)).await?;
                    cx.step("delete", |_, cx| Ok(GUESTS.remove(cx, &0))).map(drop)
                }

                pub fn copy(&mut self, cx: &mut Context) -> Result {
                    let guest = GUESTS.get(cx, &0)?.unwrap();
                    cx.send(Inn::at(1).admit(guest.name, $(Some(guest.$field))?));
                    Ok(())
                }

                pub fn delete(&mut self, cx: &mut Context) -> bool {
                    GUESTS.remove(cx, &0)
                }

                fn complain(&self, cx: &Context) -> Result {
                    let guest = GUESTS.get(cx, &0)?.unwrap();
                    Err(reject([guest.name, $(guest.$field.to_string())?].join(" ")))
                }

                pub async fn copy_by_error_and_delete(cx: Flow<'_, Self>) -> Result {
                    let text = cx.call(Inn::at(0).complain()).await.unwrap_err().to_string();
                    cx.call(Inn::at(1).admit(text.clone(), $({ let $field = text.ends_with("true"); Some($field) })?)).await?;
                    cx.step("delete", |_, cx| Ok(GUESTS.remove(cx, &0))).map(drop)
                }

                pub async fn copy_and_delete(cx: Flow<'_, Self>) -> Result {
                    let (name, $($field)?) = cx.step("read", |_, cx| {
                        let guest = GUESTS.get(cx, &0)?.unwrap();
                        Ok((guest.name, $(guest.$field)?))
                    })?;
                    cx.call(Inn::at(1).admit(name, $(Some($field))?)).await?;
                    cx.step("delete", |_, cx| Ok(GUESTS.remove(cx, &0))).map(drop)
                }
            }

            #[stored]
            #[derive(Default)]
            pub struct Desk {
                name: String,
                $($field: bool,)?
            }

            #[role(kind = "desk", crate = selvedge_role)]
            impl Desk {
                pub fn rename(&mut self, name: String) {
                    self.name = name;
                    $(self.$field = true;)?
                }

                pub fn copy(&mut self, cx: &mut Context) {
                    cx.send(Inn::at(1).admit(self.name.clone(), $(Some(self.$field))?));
                }

                pub fn clear(&mut self) {
                    *self = Desk::default();
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Inn>().with_role::<Desk>()
            }
        }
    };
}

build!(old);
build!(new is_vip);

fn inn() -> World {
    let mut world = World::new(new::registry());
    world.call(new::Inn::at(0).admit("ann".into(), Some(true))).unwrap();
    world
}

fn has_vip(world: &World) -> bool {
    let mut values = world.roles.values().flat_map(|it| it.state.values());
    values.any(|it| String::from_utf8_lossy(it).contains(r#""is_vip":true"#))
}

#[test]
fn an_old_build_sends_no_values_of_a_record_that_a_newer_one_has_taken_out() {
    for puts_back in [false, true] {
        let mut world = inn();
        let call = world.fresh_id();
        assert_eq!(world.send(&call, new::Inn::at(0).hand_over(puts_back)), None);
        world.deploy(old::registry());
        world.run(60_000);
        assert_eq!(world.result::<()>(&call), None);
        world.deploy(new::registry());
        world.run(60_000);
        assert_eq!(world.result(&call), Some(Ok(())));
        assert!(has_vip(&world));
    }
}

#[test]
fn a_call_that_has_passed_a_record_on_whole_may_delete_it() {
    let mut world = inn();
    world.deploy(old::registry());
    assert_eq!(world.call(old::Inn::at(0).copy_whole_and_delete()), Ok(()));
    assert!(has_vip(&world));
}

#[test]
fn an_old_build_leaves_the_copy_of_a_records_values_to_one_that_has_them_all() {
    for call in [old::Inn::at(0).copy_and_delete(), old::Inn::at(0).copy_by_error_and_delete()] {
        let (mut world, key) = (inn(), CallId::Key("move".into()));
        for build in [old::registry(), new::registry()] {
            world.deploy(build);
            world.send(&key, call.clone());
            world.run(600_000);
            assert!(has_vip(&world), "the field is lost");
        }
        assert_eq!([0, 1].map(|it| world.call(new::Inn::at(it).delete())), [Ok(false), Ok(true)]);
    }
}

#[test]
fn so_it_does_in_two_plain_calls_and_for_the_roles_own_value() {
    let mut world = inn();
    world.deploy(old::registry());
    assert_eq!(world.call_or_upgrade(old::Inn::at(0).copy(), new::registry()), (Ok(()), true));
    world.run(1000);
    world.call(new::Inn::at(0).delete()).unwrap();
    assert!(has_vip(&world));

    let (mut world, desk) = (World::new(new::registry()), new::Desk::at(0));
    world.call(desk.rename("ann".into())).unwrap();
    world.deploy(old::registry());
    world.call(desk.rename("bob".into())).unwrap();
    assert_eq!(world.call_or_upgrade(desk.copy(), new::registry()), (Ok(()), true));
    world.run(1000);
    world.call(desk.clear()).unwrap();
    assert!(has_vip(&world));
}
