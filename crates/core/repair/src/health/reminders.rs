//! When a peer is next asked for the receipts that it owes.
//!
//! Every member may be its fellow. So what one of them asks is spaced by the size of the roster, and
//! together they send a peer that is late, or does not answer, only a few questions a second.

use alloc::collections::BTreeMap;
use selvedge_net::{Remotes, upkeep_spacing};
use selvedge_types::{Duration, PeerId, Time};
use selvedge_view::View;

#[derive(Clone, Copy)]
struct Reminder {
    /// When the peer was first asked since it last answered, and when last.
    first: Time,
    last: Time,
}

/// The peers that have been asked, and still owe receipts.
#[derive(Default)]
pub struct Reminders(BTreeMap<PeerId, Reminder>);

impl Reminders {
    /// Whether `peer` is asked now. `is_news` if it has yet to be asked for one of the receipts.
    pub fn take(
        &mut self,
        now: Time,
        (view, remotes): (&View, &Remotes),
        peer: PeerId,
        is_news: bool,
    ) -> bool {
        let Some(Reminder { first, last }) = self.0.get_mut(&peer) else {
            self.0.insert(peer, Reminder { first: now, last: now });
            return true;
        };
        let wait = match (remotes.is_late(now, view, peer), is_news) {
            (true, _) => upkeep_spacing(view),
            (false, true) => Duration::ZERO,
            (false, false) => (*last - *first).min(upkeep_spacing(view)),
        };
        let is_due = now - *last >= wait;
        if is_due {
            *last = now;
        }
        is_due
    }

    /// `peer` has sent a receipt.
    pub fn on_answer(&mut self, peer: PeerId) {
        self.0.get_mut(&peer).into_iter().for_each(|it| it.first = it.last);
    }

    /// Forgets the peers that no longer `owe` any.
    pub fn retain(&mut self, owes: impl Fn(&PeerId) -> bool) {
        self.0.retain(|peer, _| owes(peer));
    }
}
