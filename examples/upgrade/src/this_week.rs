//! The build to ship.

use selvedge::{Program, role, stored};

/// Takes money.
#[stored]
#[derive(Clone, Debug, Default)]
pub struct Till {
    /// All that it has taken.
    pub cents: u64,
    /// The new field: the sales that this build has made.
    pub sales: u64,
}

#[role(kind = "till")]
impl Till {
    /// Gives the new total.
    pub fn sell(&mut self, cents: u64) -> u64 {
        self.cents += cents;
        self.sales += 1;
        self.cents
    }

    /// A new method, which may be used once every peer has it.
    pub fn report(&self) -> Till {
        self.clone()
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
