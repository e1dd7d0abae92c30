//! What a named token has paid for a chunk.
//!
//! Each holder that is up charges its share, and repair is free. So a write waits to hear that from all, and has
//! one that has the chunk charge the shares of those that are overdue.

use super::{Heard, Run};
use arrayvec::ArrayVec;
use selvedge_types::request::RequestKind;
use selvedge_types::{Bytes, PeerId, SlotConfig};

#[derive(Clone, Debug, Default)]
pub(crate) struct Bill {
    shares: u8,
    payers: ArrayVec<PeerId, 5>,
    is_paid: bool,
    /// The holders that had the chunk when the others were given up, and may have credit.
    pub holders: ArrayVec<PeerId, 5>,
}

impl Bill {
    pub fn on_paid(&mut self, peer: PeerId, shares: u8) {
        self.is_paid |= shares == 1;
        self.shares = self.shares.max(shares);
        if !self.payers.contains(&peer) && !self.payers.is_full() {
            self.payers.push(peer);
        }
    }

    /// Whether the write can do without `peer`, which has no credit left.
    pub fn can_spare(&self, peer: PeerId) -> bool {
        self.holders[..] != [peer] && 2 * self.payers.len() > self.shares.into()
    }

    /// So many of so many shares, if any are left.
    pub fn unpaid(&self) -> Option<(u8, u8)> {
        let left = self.shares.saturating_sub(self.payers.len() as u8);
        (left > 0 && !self.is_paid).then_some((left, self.shares))
    }

    /// Sends `request` to one of the holders, unless an answer is on its way.
    pub fn collect(
        &self,
        run: &mut Run,
        config: &SlotConfig,
        needy: &[PeerId],
        request: RequestKind,
    ) {
        if self.holders.iter().any(|&peer| run.is_awaited(peer)) {
            return;
        }
        for &peer in self.holders.iter().filter(|it| config.up.contains(it) && !needy.contains(it))
        {
            if matches!(run.contacts.heard(peer), Some(Heard::Acked { .. })) {
                run.contacts.forget(peer);
            }
            if run.may_ask(peer, config.epoch) {
                return run.ask(peer, config.epoch, request, Bytes::new());
            }
        }
    }
}
