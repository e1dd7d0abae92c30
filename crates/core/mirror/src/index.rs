//! The role that has the mirrors' names.

use crate::role::check_admin;
use alloc::{string::String, vec::Vec};
use selvedge_role::{Caller, Context, Map, Result, Role, ensure, role, stored};

/// So many names fit a reply.
const MOST: usize = 10_000;

const NAMES: Map<String, ()> = Map::new("n");

/// The role that has the mirrors' names. A name is there before its mirror runs, and until it has ended.
#[stored(crate = selvedge_role)]
#[derive(Debug, Default)]
pub struct Index {}

impl Index {
    /// The only one.
    pub fn of_fabric() -> IndexRef {
        Index::at(0)
    }
}

#[role(kind = "mirror-index", crate = selvedge_role)]
impl Index {
    /// Notes whether there is a mirror of this name.
    pub fn note(&mut self, cx: &mut Context, name: String, is_there: bool) -> Result {
        if !matches!(cx.caller(), Caller::Role(role) if role.kind() == crate::Mirror::KIND) {
            check_admin(cx)?;
        }
        NAMES.remove(cx, &name);
        if is_there {
            ensure!(NAMES.iter(cx).count() < MOST, "a fabric has at most {MOST} mirrors");
            NAMES.insert(cx, &name, &());
        }
        Ok(())
    }

    /// All of them, in order.
    pub fn names(&self, cx: &Context) -> Result<Vec<String>> {
        NAMES.iter(cx).map(|it| Ok(it?.0)).collect()
    }
}
