//! An old build edits a record that has newer fields, or puts another in its place.

use crate::world::World;
use selvedge_role::{Call, Context, Map, Registry, Result, Value, role};
use serde::{Deserialize, Serialize};
use serde_json::json;

macro_rules! build {
    ($module:ident $(, $paid:ident)?) => {
        mod $module {
            use super::*;

            #[derive(Clone, Default, Serialize, Deserialize)]
            pub enum Status { #[default] Open, Done }

            #[derive(Clone, Default, Serialize, Deserialize)]
            #[serde(default)]
            pub struct Order {
                id: Option<u64>,
                guest: String,
                note: String,
                nights: u64,
                status: Status,
                $($paid: u64,)?
            }

            const ORDERS: Map<u8, Order> = Map::new("orders");

            #[derive(Default, Serialize, Deserialize)]
            pub struct Desk {
                clerk: String,
                order: Order,
                $($paid: u64,)?
            }

            #[role(kind = "desk", crate = selvedge_role)]
            impl Desk {
                pub fn set(&mut self, cx: &mut Context, order: Order, in_map: bool) -> Result {
                    self.clerk = cx.rng().u64().to_string();
                    ORDERS.get(cx, &0)?;
                    if in_map { ORDERS.insert(cx, &0, &order) } else { self.order = order }
                    Ok(())
                }

                pub fn get(&self, cx: &Context) -> Result<Order> {
                    Ok(ORDERS.get(cx, &0)?.unwrap_or(self.order.clone()))
                }
            }
        }
    };
}

build!(old);
build!(new, paid);

/// Whether the old build writes `after` over `before`, which then still has its newer field.
fn is_an_edit(mut before: Value, after: Value) -> bool {
    before["paid"] = 500.into();
    let [in_value, in_map] = [false, true].map(|in_map| {
        let set = |order| {
            Call::<()>::untyped("desk", 0, "set", &json!({ "order": order, "in_map": in_map }))
        };
        let mut world = World::new(Registry::default().with_role::<new::Desk>());
        world.call(set(&before)).unwrap();
        world.deploy(Registry::default().with_role::<old::Desk>());
        let is_taken = world.call(set(&after)).is_ok();
        world.deploy(Registry::default().with_role::<new::Desk>());
        assert_eq!(json!(world.call(new::Desk::at(0).get()).unwrap())["paid"], 500);
        is_taken
    });
    assert_eq!(in_value, in_map);
    in_map
}

#[test]
fn edits_go_on() {
    for (before, after) in [
        (json!({ "nights": 1 }), json!({ "nights": 2 })),
        (json!({ "status": "Open" }), json!({ "status": "Done" })),
        (json!({}), json!({ "guest": "ann" })),
        (json!({ "guest": "ann", "note": "a" }), json!({ "guest": "ann", "note": "b" })),
        (json!({ "id": 7, "guest": "ann" }), json!({ "id": 7, "guest": "Ann" })),
    ] {
        assert!(is_an_edit(before, after.clone()), "{after}");
    }
}

#[test]
fn a_record_that_keeps_none_of_its_names_is_refused() {
    for (before, after) in [
        (json!({ "guest": "ann", "nights": 2 }), json!({ "guest": "bob", "nights": 2 })),
        (json!({ "guest": "a\"é", "note": "é" }), json!({})),
        (json!({ "id": 7 }), json!({ "id": 8 })),
    ] {
        assert!(!is_an_edit(before, after.clone()), "{after}");
    }
}

/// The engine sees what it sees when a booking's guest is corrected.
#[test]
#[should_panic(expected = "Bob has paid")]
fn known_issue_another_record_with_some_of_the_same_text_inherits_the_fields() {
    let [ann, bob] = ["ann", "bob"].map(|guest| json!({ "guest": guest, "note": "late" }));
    assert!(!is_an_edit(ann, bob), "Bob has paid");
}
