//! The build that is running.

use selvedge::{Program, role, stored};

#[stored]
#[derive(Default)]
struct Till {
    cents: u64,
}

#[role(kind = "till")]
impl Till {
    /// Gives the new total. It changes only the role's value, so newer fields there don't stop it.
    pub fn sell(&mut self, cents: u64) -> u64 {
        self.cents += cents;
        self.cents
    }
}

/// The whole build.
pub fn program() -> Program {
    Program::new().role::<Till>()
}
