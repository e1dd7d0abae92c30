//! A role that has taken a letter from one generation of a sender takes none from an earlier one.

use selvedge_types::{Fence, Generation, RoleId, Table};

/// A letter that has reached its receiver's owner.
pub struct Letter {
    to: RoleId,
    from: Fence,
    /// The highest generation of the sender that had been answered by then.
    accepted: Generation,
}

/// By receiver and sender, the highest generation whose letter this process has answered.
#[derive(Default)]
pub struct Letters(Table<(RoleId, RoleId), Generation>);

impl Letters {
    pub fn arrived(&self, to: RoleId, from: Fence) -> Letter {
        let accepted = self.0.get(&(to.clone(), from.role.clone())).copied().unwrap_or_default();
        Letter { to, from, accepted }
    }

    pub fn answered(&mut self, Letter { to, from, accepted }: Letter) -> Result<(), String> {
        let Fence { role, generation } = from;
        if generation < accepted {
            return Err(format!(
                "{to} took a letter from generation {generation} of {role}, after one from {accepted}"
            ));
        }
        let highest = self.0.entry((to, role)).or_default();
        *highest = generation.max(*highest);
        Ok(())
    }
}
