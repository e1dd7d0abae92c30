//! The chunks for which one holder has charged its share, until it hears that all shares are paid.
//!
//! A writer may die or be refused in between, and repair makes the other copies for nothing. So a repeat
//! hears of this share again, and pays the rest. If none comes, the holder repeats the write itself.

use alloc::collections::BTreeSet;
use selvedge_types::net::Access;
use selvedge_types::operation::Operation;
use selvedge_types::spans::{LONG_MEMORY, MEMORY};
use selvedge_types::token::TokenId;
use selvedge_types::{Hash, PinId, Table, Time};

/// Paid ones may take half of this, and open ones all.
const MOST: usize = 1 << 16;

struct Bill {
    /// Who owes the rest, and into how many shares the cost was cut.
    open: Option<(TokenId, u8)>,
    due: Time,
}

/// A holder's bills, by chunk and pin. A paid one stays for a while, for holders that were not told.
#[derive(Default)]
pub struct Bills {
    bills: Table<(Hash, PinId), Bill>,
    agenda: BTreeSet<(Time, (Hash, PinId))>,
}

impl Bills {
    /// Of how many shares this holder has charged one. It is 1 once all are paid.
    pub fn shares(&self, chunk: (Hash, PinId)) -> Option<u8> {
        self.bills.get(&chunk).map(|it| it.open.map_or(1, |(_, shares)| shares))
    }

    /// Notes that `payer` has paid one of so many `shares` here, and says whether there was room for that.
    pub fn on_charged(
        &mut self,
        now: Time,
        chunk: (Hash, PinId),
        payer: TokenId,
        shares: u8,
    ) -> bool {
        let open = (shares > 1).then_some((payer, shares));
        let (wait, most) = if open.is_some() { (MEMORY, MOST) } else { (LONG_MEMORY, MOST / 2) };
        self.forget(chunk);
        let has_room = self.bills.len() < most;
        if has_room {
            self.bills.insert(chunk, Bill { open, due: now + wait });
            self.agenda.insert((now + wait, chunk));
        }
        has_room
    }

    /// Notes that the other shares are paid too.
    pub fn on_paid(&mut self, now: Time, chunk: (Hash, PinId)) {
        if let Some((payer, _)) = self.bills.get(&chunk).and_then(|it| it.open) {
            self.on_charged(now, chunk, payer, 1);
        }
    }

    /// Notes that the holder's own repeat has failed. It tries again while it `keeps` the chunk.
    pub fn on_failure(&mut self, now: Time, chunk: (Hash, PinId), keeps: bool) {
        match self.bills.get(&chunk).and_then(|it| it.open) {
            Some((payer, shares)) if keeps => _ = self.on_charged(now, chunk, payer, shares),
            Some(_) => self.forget(chunk),
            None => {}
        }
    }

    fn forget(&mut self, chunk: (Hash, PinId)) {
        if let Some(Bill { due, .. }) = self.bills.remove(&chunk) {
            self.agenda.remove(&(due, chunk));
        }
    }

    /// The next write to repeat.
    pub fn poll(&mut self, now: Time) -> Option<((Hash, PinId), Operation)> {
        while self.deadline() <= now {
            let (_, chunk @ (hash, pin)) = self.agenda.pop_first()?;
            if let Some((payer, _)) = self.bills[&chunk].open {
                let keep = Operation::Keep { hash, pin, fence: None };
                return Some((chunk, Operation::OnBehalf(Access::Named(payer), keep.into())));
            }
            self.bills.remove(&chunk);
        }
        None
    }

    /// When [`poll`](Self::poll) may have something.
    pub fn deadline(&self) -> Time {
        self.agenda.first().map_or(Time::NEVER, |it| it.0)
    }
}
