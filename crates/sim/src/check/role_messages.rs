//! A role that has taken a message from one generation of a sender takes none from an earlier one.

use selvedge_types::{Fence, Generation, RoleId, Table};

/// A message that has reached its receiver's owner.
pub struct RoleMessage {
    to: RoleId,
    from: Fence,
    /// The highest generation of the sender that had been answered by then.
    accepted: Generation,
}

/// By receiver and sender, the highest generation whose message this process has answered.
#[derive(Default)]
pub struct RoleMessages(Table<(RoleId, RoleId), Generation>);

impl RoleMessages {
    pub fn arrived(&self, to: RoleId, from: Fence) -> RoleMessage {
        let accepted = self.0.get(&(to.clone(), from.role.clone())).copied().unwrap_or_default();
        RoleMessage { to, from, accepted }
    }

    pub fn answered(
        &mut self,
        RoleMessage { to, from, accepted }: RoleMessage,
    ) -> Result<(), String> {
        let Fence { role, generation } = from;
        if generation < accepted {
            return Err(format!(
                "{to} took a message from generation {generation} of {role}, after one from {accepted}"
            ));
        }
        let highest = self.0.entry((to, role)).or_default();
        *highest = generation.max(*highest);
        Ok(())
    }
}
