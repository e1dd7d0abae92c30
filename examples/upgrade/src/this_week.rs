//! The build to ship.

use selvedge::{Context, Map, Program, Rest, Result, role, stored};
use std::collections::VecDeque;

#[stored]
struct Sale {
    total: u64,
    /// A new field. Only this build gives receipts.
    receipt: Option<u64>,
}

/// Takes money.
#[stored]
#[derive(Default)]
pub struct Till {
    cents: u64,
    recent: VecDeque<Sale>,
    /// A new field.
    receipts: u64,
}

const OLDER: Map<u64, Sale> = Map::new("older");

/// What a till has done.
#[stored(closed)]
#[derive(Debug)]
pub struct Report {
    /// All that it has taken.
    pub cents: u64,
    /// How many receipts it has given.
    pub receipts: u64,
    /// Whether its sales still have them all, in their order.
    pub is_whole: bool,
}

#[role(kind = "till")]
impl Till {
    /// Gives the new total.
    pub fn sell(&mut self, cx: &mut Context, cents: u64) -> u64 {
        self.cents += cents;
        let receipt = Some(self.receipts);
        self.receipts += 1;
        self.recent.push_front(Sale { total: self.cents, receipt, rest: Rest::NONE });
        for sale in self.recent.drain(self.recent.len().min(3)..) {
            OLDER.insert(cx, &sale.total, &sale);
        }
        self.cents
    }

    /// A new method, which may be used once every peer has it.
    pub fn report(&self, cx: &Context) -> Result<Report> {
        let older = OLDER.iter(cx).map(|it| Ok(it?.1)).collect::<Result<Vec<_>>>()?;
        let kept = older.iter().chain(self.recent.iter().rev()).filter_map(|sale| sale.receipt);
        let is_whole = kept.eq(0..self.receipts);
        Ok(Report { cents: self.cents, receipts: self.receipts, is_whole })
    }
}

/// The new kind. Only peers that run this build may own one.
#[stored]
#[derive(Default)]
pub struct Auditor {
    visits: u64,
}

#[role(kind = "auditor")]
impl Auditor {
    /// Gives the number of visits so far.
    pub fn visit(&mut self) -> u64 {
        self.visits += 1;
        self.visits
    }
}

/// The whole build.
pub fn program() -> Program {
    Program::new().role::<Till>().role::<Auditor>()
}
