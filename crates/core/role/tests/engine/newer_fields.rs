//! An old build keeps a newer build's fields with their record.

use crate::world::World;
use selvedge_role::{Context, Flow, Map, Registry, Rest, Result, reject, role, stored};
use selvedge_types::Duration;

macro_rules! build {
    ($module:ident $(, $paid:ident)?) => {
        #[allow(clippy::needless_update, clippy::unit_arg, dead_code)]
        mod $module {
            use super::*;

            #[stored]
            #[derive(Debug, Default, PartialEq)]
            pub struct Booking {
                pub guest: String,
                $(#[serde(default)] pub $paid: u64,)?
            }

            const ROOMS: Map<u64, Booking> = Map::new("rooms");

            #[stored]
            #[derive(Default)]
            pub struct Hotel;

            #[role(kind = "hotel", crate = selvedge_role)]
            impl Hotel {
                pub fn put(&mut self, cx: &mut Context, room: u64, booking: Booking) {
                    ROOMS.insert(cx, &room, &booking);
                }

                pub fn get(&self, cx: &Context, room: u64) -> Result<Option<Booking>> {
                    ROOMS.get(cx, &room)
                }

                /// A new record takes the place of the old one.
                pub fn book(&mut self, cx: &mut Context, room: u64, guest: String) {
                    ROOMS.insert(cx, &room, &Booking { guest, ..Booking::default() });
                }

                pub fn look_and_book(&mut self, cx: &mut Context, room: u64, guest: String) -> Result {
                    ROOMS.get(cx, &room).map(|_| self.book(cx, room, guest))
                }

                /// The same, with the old record removed first.
                pub fn evict_and_book(&mut self, cx: &mut Context, room: u64, guest: String) {
                    ROOMS.remove(cx, &room);
                    self.book(cx, room, guest);
                }

                pub fn shift(&mut self, cx: &mut Context, from: u64, to: u64) -> Result {
                    let booking = ROOMS.get(cx, &from)?.ok_or(reject("empty"))?;
                    ROOMS.remove(cx, &from);
                    Ok(ROOMS.insert(cx, &to, &booking))
                }

                /// The same move, with the removal last.
                pub async fn copy_and_leave(cx: Flow<'_, Self>, from: u64, to: u64) -> Result {
                    let booking =
                        cx.step_with("look", from, |_, cx, from| ROOMS.get(cx, &from)?.ok_or(reject("empty")))?;
                    cx.sleep(Duration::from_secs(1)).await?;
                    cx.step_with("arrive", (to, booking), |_, cx, (to, booking)| Ok(ROOMS.insert(cx, &to, &booking)))?;
                    cx.step_with("leave", from, |_, cx, from| ROOMS.remove(cx, &from).then_some(()).ok_or(reject("empty")))
                }

                pub fn shift_by_message(&mut self, cx: &mut Context, from: u64, to: u64) -> Result {
                    let booking = ROOMS.get(cx, &from)?.ok_or(reject("empty"))?;
                    cx.send(Hotel::at(cx.name()).put(to, booking));
                    ROOMS.remove(cx, &from).then_some(()).ok_or(reject("empty"))
                }

                /// The same move, in two turns.
                pub async fn shift_slowly(cx: Flow<'_, Self>, from: u64, to: u64) -> Result {
                    let booking = cx.step_with("leave", from, |_, cx, from| {
                        let booking = ROOMS.get(cx, &from)?.ok_or(reject("empty"))?;
                        ROOMS.remove(cx, &from);
                        Ok(booking)
                    })?;
                    cx.sleep(Duration::from_secs(1)).await?;
                    cx.step_with("arrive", (to, booking), |_, cx, (to, booking)| Ok(ROOMS.insert(cx, &to, &booking)))
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Hotel>()
            }
        }
    };
}

build!(old);
build!(new, paid);
use new::{Booking, Hotel};

/// Ann has paid for room 1. Gives rooms 1 and 2 as the new build reads them after an old owner.
fn after_an_old_owner(
    call: selvedge_role::Call<()>,
    waits: bool,
) -> (Result, [Option<(String, u64)>; 2]) {
    let mut world = World::new(new::registry());
    world
        .call(Hotel::at("a").put(1, Booking { guest: "ann".into(), paid: 500, rest: Rest::NONE }))
        .unwrap();
    world.deploy(old::registry());
    let (result, has_waited) = world.call_or_upgrade(call, new::registry());
    assert_eq!(has_waited, waits);
    world.run(0);
    world.deploy(new::registry());
    assert_eq!(world.warnings, [""; 0]);
    let read = |room| world.call(Hotel::at("a").get(room)).unwrap().map(|it| (it.guest, it.paid));
    (result, [1, 2].map(read))
}

fn assert_done(call: selvedge_role::Call<()>, done: [Option<(&str, u64)>; 2]) {
    // Bob's booking ends Ann's, and only the new build can tell that it is not hers under his name.
    let waits = matches!(done[0], Some(("bob", _)));
    let (result, rooms) = after_an_old_owner(call, waits);
    assert_eq!(result, Ok(()));
    assert_eq!(rooms, done.map(|it| it.map(|it| (it.0.into(), it.1))));
}

#[test]
fn a_record_that_moves_in_one_turn_keeps_its_fields() {
    assert_done(Hotel::at("a").shift(1, 2), [None, Some(("ann", 500))]);
}

#[test]
fn a_record_that_moves_in_two_turns_keeps_its_fields() {
    assert_done(Hotel::at("a").shift_slowly(1, 2), [None, Some(("ann", 500))]);
}

#[test]
fn a_new_record_has_no_field_of_the_one_that_it_overwrites() {
    assert_done(Hotel::at("a").book(1, "bob".into()), [Some(("bob", 0)), None]);
}

#[test]
fn a_new_record_has_no_field_of_one_that_was_removed() {
    let call = Hotel::at("a").evict_and_book(1, "bob".into());
    assert_done(call, [Some(("bob", 0)), None]);
}

#[test]
fn a_record_that_is_copied_and_removed_later_keeps_its_fields() {
    assert_done(Hotel::at("a").copy_and_leave(1, 2), [None, Some(("ann", 500))]);
}

#[test]
fn a_record_that_moves_by_message_keeps_its_fields() {
    // The room's number goes beside it, and may be one of its values.
    let (result, rooms) = after_an_old_owner(Hotel::at("a").shift_by_message(1, 2), true);
    assert_eq!((result, rooms), (Ok(()), [None, Some(("ann".into(), 500))]));
}

#[test]
fn a_record_that_the_new_build_took_out_is_put_back_whole() {
    let (mut world, hotel) = (World::new(new::registry()), Hotel::at("a"));
    world.call(hotel.put(1, Booking { guest: "ann".into(), paid: 500, rest: Rest::NONE })).unwrap();
    let call = world.fresh_id();
    world.send(&call, hotel.shift_slowly(1, 2));
    for build in [old::registry(), new::registry()] {
        world.deploy(build);
        world.run(300_000);
    }
    assert_eq!(
        world.call(hotel.get(2)),
        Ok(Some(Booking { guest: "ann".into(), paid: 500, rest: Rest::NONE }))
    );
}

#[test]
fn a_new_record_has_no_field_of_one_that_was_just_read() {
    let call = Hotel::at("a").look_and_book(1, "bob".into());
    assert_done(call, [Some(("bob", 0)), None]);
}
