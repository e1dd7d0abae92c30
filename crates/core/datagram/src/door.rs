//! Which visits may begin. Nothing that one client does keeps another's out.

use super::pass::Visit;
use alloc::collections::BTreeSet;
use core::net::IpAddr;
use selvedge_types::{Cx, Duration, PeerId, RateLimit, Table, Time};

/// How far a client's clock may be off. A later stamp is refused, and an earlier one may be.
const SKEW_MS: u64 = 60_000;
/// Checks of passes, and rebuffs, each come this far apart once a second's worth have come.
const SPACING: Duration = Duration::from_millis(1);
const BURST: Duration = Duration::from_secs(1);
/// More than can end within `SKEW_MS` either way, unless this member's own clock steps back.
const MOST_ENDED: usize = 1 << 17;

/// What tells one visit's keys from another's. The stamp comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry(u64, PeerId, [u8; 4]);

#[derive(Clone, Default)]
pub struct Door {
    /// A visit that has ended is here, or its stamp is below `floor`. So no key returns.
    ended: BTreeSet<Entry>,
    floor: u64,
    checks: RateLimit,
    checked: Table<IpAddr, u32>,
    counted_since: Time,
    rebuffs: RateLimit,
}

fn take_turn(limit: &mut RateLimit, now: Time, burst: Duration) -> bool {
    let has_room = limit.debt(now) < burst;
    limit.charge(now, SPACING * has_room.into());
    has_room
}

impl Door {
    /// Nothing, if the visit may have been here before, or could not be forgotten for long.
    pub fn entry(&self, cx: &Cx, visit: &Visit) -> Option<Entry> {
        let entry = Entry(visit.stamp, visit.ticket, *visit.pass.key.first_chunk()?);
        let is_new = visit.stamp >= self.floor && !self.ended.contains(&entry);
        ((is_new || cx.bug("ended-visit-returns")) && visit.stamp <= cx.wall_ms + SKEW_MS)
            .then_some(entry)
    }

    /// The more checks an address has had in this second, the more of the burst it leaves to others.
    pub fn may_check(&mut self, now: Time, from: IpAddr) -> bool {
        if now - self.counted_since >= BURST {
            (self.checked, self.counted_since) = (Table::default(), now);
        }
        let had = self.checked.get(&from).copied().unwrap_or(0);
        let may = take_turn(&mut self.checks, now, BURST.saturating_sub(SPACING * had / 2));
        self.checked.extend(may.then_some((from, had + 1)));
        may
    }

    pub fn may_rebuff(&mut self, now: Time) -> bool {
        take_turn(&mut self.rebuffs, now, BURST)
    }

    pub fn on_ended(&mut self, wall_ms: u64, entry: Entry) {
        self.ended.insert(entry);
        while let Some(&Entry(stamp, ..)) = self.ended.first()
            && (stamp + SKEW_MS < wall_ms || self.ended.len() > MOST_ENDED)
        {
            self.floor = self.floor.max(stamp + 1);
            self.ended.pop_first();
        }
    }
}
