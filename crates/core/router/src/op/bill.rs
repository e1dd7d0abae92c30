//! What a named token has paid for a chunk.
//!
//! Each holder that is up charges its share, and repair is free. So a write waits to hear that from all, and has
//! one that has the chunk charge the shares of those that are overdue. Then it tells them that all is paid. A holder
//! that is not told repeats the write itself.

use super::{Heard, Run};
use arrayvec::ArrayVec;
use selvedge_types::request::{Request, RequestKind};
use selvedge_types::{Bytes, PeerId, SlotConfig};

#[derive(Clone, Debug, Default)]
pub(crate) struct Bill {
    shares: u8,
    payers: ArrayVec<PeerId, 5>,
    /// So many of them know that all is paid.
    told: u8,
    is_paid: bool,
    was_denied: bool,
    /// The holders that had the chunk when the others were given up, and may have credit.
    pub holders: ArrayVec<PeerId, 5>,
}

impl Bill {
    pub fn on_paid(&mut self, peer: PeerId, shares: u8) {
        self.is_paid |= shares == 1;
        self.shares = self.shares.max(shares);
        if shares > 1 && !self.payers.contains(&peer) && !self.payers.is_full() {
            self.payers.push(peer);
        }
    }

    /// Whether any holder is known to have charged for it.
    pub fn has_begun(&self) -> bool {
        self.shares > 0
    }

    /// Sends each payer that `notice`, once nothing is unpaid.
    pub fn close(&mut self, run: &mut Run, notice: RequestKind) {
        while self.unpaid().is_none()
            && let Some(&peer) = self.payers.get(usize::from(self.told))
        {
            self.told += 1;
            let (priority, behalf) = (u16::MAX, run.contacts.behalf);
            run.ask_aside(peer, |op| Request {
                priority,
                behalf,
                ..Request::new(op, notice.clone())
            });
        }
    }

    /// Whether the write can go on without `peer`, which has no credit left. The first such word may come
    /// before the others have charged.
    pub fn can_spare(&self, peer: PeerId) -> bool {
        !self.was_denied && self.holders.is_empty()
            || self.holders[..] != [peer] && 2 * self.payers.len() > self.shares.into()
    }

    pub fn spare(&mut self, peer: PeerId) {
        self.was_denied = true;
        self.holders.retain(|it| *it != peer);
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
