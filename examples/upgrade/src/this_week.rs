//! The build to ship.

use selvedge::{Context, Map, Program, Result, role, stored};

/// Takes money.
#[stored]
#[derive(Default)]
pub struct Till {
    cents: u64,
    /// A new field.
    receipts: u64,
}

/// A new map, with each receipt's number under the total that it shows.
const RECEIPTS: Map<u64, u64> = Map::new("receipts");

/// What a till has done.
#[stored(closed)]
#[derive(Debug)]
pub struct Report {
    /// All that it has taken.
    pub cents: u64,
    /// How many receipts it has given.
    pub receipts: u64,
    /// Whether it still has them all, in their order.
    pub is_whole: bool,
}

#[role(kind = "till")]
impl Till {
    /// Gives the new total.
    pub fn sell(&mut self, cx: &mut Context, cents: u64) -> u64 {
        self.cents += cents;
        RECEIPTS.insert(cx, &self.cents, &self.receipts);
        self.receipts += 1;
        self.cents
    }

    /// A new method, which may be used once every peer has it.
    pub fn report(&self, cx: &Context) -> Result<Report> {
        let kept = RECEIPTS.iter(cx).map(|it| Ok(it?.1)).collect::<Result<Vec<_>>>()?;
        let is_whole = kept.into_iter().eq(0..self.receipts);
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
