//! Whom to ask about the fabric as a whole.

use crate::View;
use alloc::{format, vec::Vec};
use selvedge_types::operation::Failure;
use selvedge_types::{Duration, PeerId};

impl View {
    /// The peers that are up. It is refused if some slot may have data that none of them has.
    pub fn informants(&self) -> Result<&[PeerId], Failure> {
        let (up, down) = self.succession().split_at(self.up_count());
        let slots = down.iter().flat_map(|&peer| self.slots_of(peer)).chain(self.unusual_slots());
        let mut slots = slots.map(|slot| self.slot(slot));
        let Some(slot) = slots.find(|it| !it.is_quorum(|_| true) || !it.missing.is_empty()) else {
            return Ok(up);
        };
        let away = slot.members().filter(|&peer| !self.is_up(peer)).chain(slot.missing.clone());
        let names: Vec<_> = away.filter_map(|peer| Some(&*self.member(peer)?.name)).collect();
        let cause =
            format!("a slot's data may be only on {}, which it waits for", names.join(", "));
        Err(Failure::Refused { cause, retry_after: Duration::from_secs(1) })
    }
}
