//! The holders that keep answering small writes late.
//!
//! A small chunk for a near holder goes under no window, and its writer waits for only two of three
//! holders. So nothing else would stop the queue to a slow third one from growing without end.

use selvedge_types::spans::{MEMORY, STALLED};
use selvedge_types::{PeerId, Table, Time};

/// A pause makes one timed write late, and a queue makes the next one late too.
const LATE_IN_A_ROW: u8 = 2;

#[derive(Clone, Copy, Debug, Default)]
struct Record {
    /// The request that is being timed, and when it was sent.
    timed: Option<(u64, Time)>,
    late: u8,
}

/// Times one write to each holder at a time.
#[derive(Clone, Debug, Default)]
pub struct Laggards(Table<PeerId, Record>);

impl Laggards {
    /// Notes a small write.
    pub fn on_sent(&mut self, now: Time, peer: PeerId, request: u64) {
        let timed = &mut self.0.entry(peer).or_default().timed;
        if timed.is_none_or(|(_, sent)| now - sent > MEMORY) {
            *timed = Some((request, now));
        }
    }

    /// Notes any answer to a write.
    pub fn on_answer(&mut self, now: Time, peer: PeerId, request: u64) {
        if let Some(record) = self.0.get_mut(&peer)
            && let Some((_, sent)) = record.timed.take_if(|it| it.0 == request)
        {
            record.late = if now - sent > STALLED { record.late.saturating_add(1) } else { 0 };
        }
    }

    /// Whether `peer` should get no write that can do without it, until the timed one is answered.
    pub fn is_behind(&self, now: Time, peer: PeerId) -> bool {
        self.0.get(&peer).is_some_and(|it| {
            it.late >= LATE_IN_A_ROW && it.timed.is_some_and(|(_, sent)| now - sent <= MEMORY)
        })
    }
}
