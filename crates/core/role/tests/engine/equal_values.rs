//! Equal values are written alike, so replays and watches may compare their text.

use crate::shuffled::{HashMap, HashSet};
use crate::world::{World, id};
use selvedge_role::{Foreign, Json, Registry, role, stored};

type Tables = HashMap<u8, Vec<HashSet<String>>>;

#[stored]
#[derive(Default)]
struct Index {
    own: Tables,
    #[stored(foreign)]
    foreign: Option<Tables>,
}

#[role(kind = "index", crate = selvedge_role)]
impl Index {
    pub fn fill(&mut self) {
        let words = || HashSet::from_iter((0..20).map(|it| format!("\"{it}")));
        let tables =
            || Tables::from_iter((0..20).map(|it| (it, vec![words(), HashSet::default()])));
        (self.own, self.foreign) = (tables(), Some(tables()));
    }

    pub fn all(&self) -> (Tables, Foreign<Option<Tables>>) {
        (self.own.clone(), Foreign(self.foreign.clone()))
    }
}

#[test]
fn hash_tables_are_stored_and_sent_in_one_order() {
    let texts = [0; 2].map(|_| {
        let mut world = World::new(Registry::default().with_role::<Index>());
        world.call(Index::at(0).fill()).unwrap();
        let all: Json = world.call(selvedge_role::Call::untyped("index", 0, "all", &())).unwrap();
        (all.get().to_owned(), world.roles[&id("index/0")].state.clone())
    });
    assert!(
        texts[0] == texts[1] && texts[0].0.starts_with(r#"[{"0":[["\"0","\"1","#),
        "{}",
        texts[0].0
    );
}
