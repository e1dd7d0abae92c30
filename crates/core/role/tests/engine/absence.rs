//! What a field of a role's value is when an older build did not write it.

use crate::world::World;
use selvedge_role::{Call, Registry, Role, Value, role, stored};
use serde_json::json;

#[stored]
#[derive(Default)]
struct Old {
    total: Option<u64>,
}

#[role(kind = "account", crate = selvedge_role)]
impl Old {
    pub fn open(&mut self) {
        self.total = Some(5);
    }
}

fn seven() -> u64 {
    7
}

/// The next build's value, whose default has 100 in every field.
macro_rules! next_build {
    ($name:ident $(#[$whole:meta])* { $($(#[$mark:meta])* $field:ident: $ty:ty,)* }) => {
        #[stored]
        #[derive(Clone)]
        $(#[$whole])*
        struct $name {
            #[serde(alias = "total")]
            sum: Option<u64>,
            #[serde(default)]
            bonus: u64,
            #[serde(default)]
            trial_days: Option<u64>,
            #[serde(default = "seven", rename = "grade")]
            level: u64,
            $($(#[$mark])* $field: $ty,)*
        }

        impl Default for $name {
            fn default() -> $name {
                let (sum, trial_days, rest) = (Some(100), Some(100), Default::default());
                $name { sum, bonus: 100, trial_days, level: 100, $($field: 100u8.into(),)* rest }
            }
        }

        #[role(kind = "account", crate = selvedge_role)]
        impl $name {
            pub fn show(&mut self) -> Value {
                json!(self)
            }
        }
    };
}

next_build!(Marked {});
next_build!(Mixed { visits: u64, free_days: Option<u8>, });
next_build!(Camel #[serde(rename_all = "camelCase")] { free_days: Option<u8>, });

#[stored]
#[derive(Default)]
struct Wrapped(Mixed);

#[role(kind = "account", crate = selvedge_role)]
impl Wrapped {
    pub fn show(&mut self) -> Value {
        json!(self)
    }
}

fn upgraded<R: Role>(show: Call<Value>) -> Value {
    let mut world = World::new(Registry::default().with_role::<Old>());
    world.call(Old::at(0).open()).unwrap();
    world.deploy(Registry::default().with_role::<R>());
    world.call(show).unwrap()
}

#[test]
fn an_attribute_says_what_a_new_field_is_whichever_others_are_new() {
    let marked = json!({ "sum": 5, "bonus": 0, "trial_days": null, "grade": 7 });
    assert_eq!(upgraded::<Marked>(Marked::at(0).show()), marked);
    let mut mixed = marked;
    (mixed["visits"], mixed["free_days"]) = (100.into(), 100.into());
    assert_eq!(upgraded::<Mixed>(Mixed::at(0).show()), mixed);
    assert_eq!(upgraded::<Wrapped>(Wrapped::at(0).show()), mixed);
    let camel = json!({ "sum": 5, "bonus": 0, "trialDays": null, "grade": 7, "freeDays": 100 });
    assert_eq!(upgraded::<Camel>(Camel::at(0).show()), camel);
}
