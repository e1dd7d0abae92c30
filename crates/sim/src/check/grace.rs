//! A peer that stays down is put out after the grace time, whatever else the fabric is busy with.

use super::{Checked, Promise};
use crate::world::{Nanos, SECOND, nanos};
use selvedge_types::PeerId;
use selvedge_view::View;
use std::collections::BTreeMap;

/// On top of twice the grace time.
const SLACK: Nanos = 20 * SECOND;

/// Of a longer time between two views, the fabric may have been unable to decide any.
const LONGEST_COUNTED: Nanos = 5 * SECOND;

#[derive(Default)]
pub struct Grace {
    /// For how long each member has been down, and the fabric could have put it out.
    waited: BTreeMap<PeerId, Nanos>,
    last_view: Nanos,
}

impl Grace {
    pub fn on_view(&mut self, now: Nanos, view: &View) -> Checked {
        let since = now.saturating_sub(std::mem::replace(&mut self.last_view, now));
        let earlier = std::mem::take(&mut self.waited);
        let grace = view.grace();
        let limit = nanos(grace.peer.max(grace.site)).saturating_mul(2).saturating_add(SLACK);
        // With over a third of the roster down, nobody is replaced.
        let is_repairing = view.up_count() * 3 >= view.roster_len() * 2;
        for (peer, member) in
            view.members().filter(|(_, it)| is_repairing && !it.is_up() && !it.out)
        {
            let waited = earlier.get(&peer).map_or(0, |waited| waited + since.min(LONGEST_COUNTED));
            if waited > limit {
                let (version, name, seconds) = (view.version(), &member.name, waited / SECOND);
                let detail = format!(
                    "{name} has been down for {seconds} s, and is not out in view {version}"
                );
                return Err((Promise::Durability, detail));
            }
            self.waited.insert(peer, waited);
        }
        Ok(())
    }
}
