//! An old build edits a record that has newer fields, or puts another in its place.

use crate::world::World;
use selvedge_role::{Call, Context, Flow, Map, Registry, Result, Value, reject, role, stored};
use selvedge_types::Duration;
use serde_json::json;

macro_rules! build {
    ($module:ident $(, $paid:ident)?) => {
        #[allow(clippy::needless_update)]
        mod $module {
            use super::*;

            #[stored]
            #[derive(Clone, Default)]
            pub enum Status { #[default] Open, Done }

            #[stored]
            #[derive(Clone, Default)]
            #[serde(default)]
            pub struct Order {
                id: Option<u64>,
                guest: String,
                note: String,
                nights: u64,
                status: Status,
                $($paid: u64,)?
            }

            #[stored]
            #[derive(Clone, Default)]
            #[serde(default)]
            pub struct Seat {
                holder: u8,
                $($paid: u64,)?
            }

            const ORDERS: Map<u8, Order> = Map::new("orders");
            const SEATS: Map<u8, Seat> = Map::new("seats");

            #[stored]
            #[derive(Default)]
            pub struct Desk {
                clerk: String,
                order: Order,
                seat: Seat,
                queue: Vec<Seat>,
                $($paid: u64,)?
            }

            #[role(kind = "desk", crate = selvedge_role)]
            impl Desk {
                /// Sets these fields in the order that is there, or in a new one.
                pub fn set(&mut self, cx: &mut Context, fields: Value, in_map: bool, is_new: bool) -> Result {
                    self.clerk = cx.rng().u64().to_string();
                    let mut order = json!(self.get(cx)?);
                    if is_new {
                        order = json!({});
                    }
                    fields.as_object().unwrap().iter().for_each(|(name, it)| order[name] = it.clone());
                    let order = serde_json::from_value(order).map_err(reject)?;
                    if in_map { ORDERS.insert(cx, &0, &order) } else { self.order = order }
                    Ok(())
                }

                pub fn get(&self, cx: &Context) -> Result<Order> {
                    Ok(ORDERS.get(cx, &0)?.unwrap_or(self.order.clone()))
                }

                pub fn seat(&mut self, cx: &mut Context, seat: Seat) {
                    SEATS.insert(cx, &0, &seat);
                    (self.queue, self.seat) = (vec![seat.clone(), Seat::default()], seat);
                }

                pub fn pass_on(&mut self, from: u8, holder: u8) {
                    if self.seat.holder == from {
                        self.seat = Seat { holder, ..Seat::default() };
                    }
                }

                pub async fn pass_on_later(cx: Flow<'_, Self>, holder: u8) -> Result {
                    cx.sleep(Duration::from_secs(1)).await?;
                    cx.step_with("pass on", holder, |_, cx, holder| {
                        let mut seat = SEATS.get(cx, &0)?.ok_or(reject("empty"))?;
                        seat.holder += 1;
                        SEATS.insert(cx, &0, &seat);
                        SEATS.insert(cx, &0, &Seat { holder, ..Seat::default() });
                        Ok(())
                    })
                }

                pub fn count_down(&mut self) {
                    match self.seat.holder {
                        1 => self.seat = Seat { holder: 9, ..Seat::default() },
                        _ => self.seat.holder -= 1,
                    }
                }

                pub fn queue_up(&mut self, holder: u8) {
                    self.queue.remove(0);
                    self.queue.push(Seat { holder, ..Seat::default() });
                }

                /// Each seat's holder is the key of the next, and seat 2 leads to itself.
                pub fn follow(&mut self, cx: &mut Context) -> Result {
                    SEATS.insert(cx, &2, &Seat { holder: 2, ..Seat::default() });
                    let mut first = SEATS.get(cx, &0)?.ok_or(reject("empty"))?;
                    let mut key = first.holder;
                    while let Some(next) = SEATS.get(cx, &key)? {
                        key = next.holder;
                    }
                    first.holder += 5;
                    SEATS.insert(cx, &0, &first);
                    Ok(())
                }

                pub fn seats(&self, cx: &Context) -> Result<Value> {
                    Ok(json!({ "map": SEATS.get(cx, &0)?, "seat": self.seat, "queue": self.queue }))
                }
            }

            pub fn registry() -> Registry {
                Registry::default().with_role::<Desk>()
            }
        }
    };
}

build!(old);
build!(new, paid);
use new::Desk;

/// What the order has paid once the old build has written `after` to `before`, which had paid 500.
fn paid(mut before: Value, after: &Value, is_new: bool) -> Value {
    before["paid"] = 500.into();
    let [in_value, in_map] = [false, true].map(|in_map| {
        let mut world = World::new(new::registry());
        world.call(Desk::at(0).set(before.clone(), in_map, true)).unwrap();
        world.deploy(old::registry());
        // A record that has been through a `Value` is like outside JSON.
        let call = Desk::at(0).set(after.clone(), in_map, is_new);
        assert_eq!(world.call_or_upgrade(call, new::registry()), (Ok(()), true));
        world.deploy(new::registry());
        json!(world.call(Desk::at(0).get()).unwrap())["paid"].take()
    });
    assert_eq!(in_value, in_map);
    in_map
}

#[test]
fn an_edit_keeps_the_newer_field_and_a_new_record_with_the_same_bytes_has_none() {
    for (before, after) in [
        (json!({ "nights": 1 }), json!({ "nights": 2 })),
        (json!({ "status": "Open" }), json!({ "status": "Done" })),
        (json!({}), json!({ "guest": "ann" })),
        (json!({ "guest": "ann" }), json!({ "guest": "ann" })),
        (json!({ "guest": "ann", "note": "a" }), json!({ "guest": "ann", "note": "b" })),
        (json!({ "guest": "ann", "note": "late" }), json!({ "guest": "bob", "note": "late" })),
        (json!({ "id": 7, "guest": "ann" }), json!({ "id": 7, "guest": "Ann" })),
        (json!({ "guest": "ann", "nights": 2 }), json!({ "guest": "bob", "nights": 2 })),
        (json!({ "guest": "a\"é", "note": "é" }), json!({ "guest": "", "note": "" })),
        (json!({ "id": 7 }), json!({ "id": 8 })),
        (json!({ "id": 7, "guest": "ann" }), json!({ "id": 8 })),
    ] {
        assert_eq!(paid(before.clone(), &after, false), 500, "{after}");
        assert_eq!(paid(before, &after, true), 0, "{after}");
    }
}

/// The seats after `call`, which begins on `build`, and `waits` for the new one or not. Their holder,
/// number 1, has paid.
fn seats_after(call: Call<()>, build: Registry, waits: bool) -> Value {
    let mut world = World::new(new::registry());
    let seat = serde_json::from_value(json!({ "holder": 1, "paid": 500 })).unwrap();
    world.call(Desk::at(0).seat(seat)).unwrap();
    world.deploy(build);
    let before = world.call(Desk::at(0).seats()).unwrap();
    let key = selvedge_types::request::CallId::Key("key".into());
    world.send(&key, call.clone());
    world.run(600_000);
    assert_eq!(world.call(Desk::at(0).seats()).unwrap() == before, waits, "{call:?}");
    world.deploy(new::registry());
    // The key makes it run once, on whichever build can take it.
    world.send(&key, call);
    world.run(600_000);
    world.call(Desk::at(0).seats()).unwrap()
}

#[test]
fn a_record_without_text_ends_up_as_the_new_build_would_leave_it() {
    let desk = Desk::at(0);
    for call in [
        desk.pass_on(1, 5),
        desk.pass_on_later(5),
        desk.queue_up(1),
        desk.count_down(),
        desk.follow(),
    ] {
        let mixed = seats_after(call.clone(), old::registry(), true);
        assert_eq!(mixed, seats_after(call.clone(), new::registry(), false), "{call:?}");
    }
}
