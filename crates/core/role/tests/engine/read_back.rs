//! "A turn fails if a value that it stores or sends would read back differently."

use crate::world::World;
use selvedge_role::{Registry, role};
use serde::{Deserialize, Serialize};

macro_rules! case {
    ($(#[$attribute:meta])* $name:ident, $value:expr, $($item:item)*) => {
        #[test]
        $(#[$attribute])*
        fn $name() {
            $(#[allow(dead_code)] #[derive(Debug, Serialize, Deserialize)] $item)*

            #[derive(Default, Serialize, Deserialize)]
            struct Shelf {
                kept: Option<Kept>,
            }

            #[role(kind = "shelf", crate = selvedge_role)]
            impl Shelf {
                pub fn store(&mut self) -> String {
                    self.kept = Some($value);
                    self.show()
                }

                pub fn show(&self) -> String {
                    format!("{:?}", self.kept)
                }
            }

            let mut world = World::new(Registry::default().with_role::<Shelf>());
            if let Ok(stored) = world.call(Shelf::at("a").store()) {
                assert_eq!(world.call(Shelf::at("a").show()), Ok(stored));
            }
        }
    };
}

// serde shows nothing that tells these two from what is read back.
case!(
    #[should_panic(expected = "Credit(5)")]
    known_issue_an_untagged_variant_with_the_same_contents_becomes_the_first,
    Kept::Debit(5),
    #[serde(untagged)]
    enum Kept {
        Credit(u64),
        Debit(u64),
    }
);
case!(
    #[should_panic(expected = "seen: 0")]
    known_issue_a_skipped_field_becomes_its_default,
    Kept { n: 1, seen: 7 },
    struct Kept {
        n: u64,
        #[serde(skip)]
        seen: u64,
    }
);

case!(
    a_list_becomes_a_set,
    Kept::Ranking(vec![3, 1, 2]),
    #[serde(untagged)]
    enum Kept {
        Tags(std::collections::BTreeSet<u64>),
        Ranking(Vec<u64>),
    }
);
case!(
    a_refund_becomes_a_charge,
    Kept::Refund { cents: 5, why: None },
    #[serde(untagged)]
    enum Kept {
        Charge {
            cents: u64,
        },
        Refund {
            cents: u64,
            #[serde(skip_serializing_if = "Option::is_none")]
            why: Option<String>,
        },
    }
);
case! {
    a_variant_becomes_another_enums,
    Kept::Lamp(Lamp::Off),
    enum Pump { Off }
    enum Lamp { Off }
    #[serde(untagged)]
    enum Kept { Pump(Pump), Lamp(Lamp) }
}
