//! The build that is running.

use selvedge::{Context, Map, Program, Rest, role, stored};
use std::collections::VecDeque;

#[stored]
struct Sale {
    total: u64,
}

#[stored]
#[derive(Default)]
struct Till {
    cents: u64,
    recent: VecDeque<Sale>,
}

const OLDER: Map<u64, Sale> = Map::new("older");

#[role(kind = "till")]
impl Till {
    /// Gives the new total.
    pub fn sell(&mut self, cx: &mut Context, cents: u64) -> u64 {
        self.cents += cents;
        self.recent.push_front(Sale { total: self.cents, rest: Rest::NONE });
        for sale in self.recent.drain(self.recent.len().min(3)..) {
            OLDER.insert(cx, &sale.total, &sale);
        }
        self.cents
    }
}

/// The whole build.
pub fn program() -> Program {
    Program::new().role::<Till>()
}
