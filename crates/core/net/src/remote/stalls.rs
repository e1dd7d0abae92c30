//! Signs that hosts, and no path, hold packets up. They need no frame to say so.

use super::{BUSY, MEMORY};
use arrayvec::ArrayVec;
use selvedge_types::net::LATE;
use selvedge_types::{Duration, SiteId, Time};

/// A stall is believed in for at most this long.
const STALL: Duration = Duration::from_millis(1500);
/// What a wait leaves behind is over within so many times its length.
const AFTERMATH: u32 = 10;
/// Silences at more sites than this, each within a stall of the last, are no cut.
const FEW_SITES: usize = 2;

/// What single packets' waits say of hosts in general.
#[derive(Clone, Copy, Default)]
pub struct Hosts {
    stalled_until: Time,
    busy_until: Time,
}

impl Hosts {
    /// This process has kept a packet waiting so long.
    pub(super) fn on_wait(&mut self, now: Time, wait: Duration) {
        if wait >= LATE {
            self.stalled_until = self.stalled_until.max(now + (AFTERMATH * wait).min(STALL));
        }
    }

    /// A host of a large fabric has. If it is short of CPU, so are others like it.
    pub(super) fn on_queue(&mut self, now: Time, wait: Duration) {
        if wait >= BUSY {
            self.busy_until = now + MEMORY;
        }
    }

    pub(super) fn has_stalled(&self, now: Time) -> bool {
        now < self.stalled_until
    }

    /// Whether lateness and loss are put down to hosts. A trunk would cost those three times as much.
    pub fn are_busy(&self, now: Time) -> bool {
        now < self.busy_until
    }

    /// Whether they may be what makes this process's bodies late.
    pub fn excuse_alarm(&self, now: Time) -> bool {
        self.has_stalled(now) || self.are_busy(now)
    }
}

/// A run of overdue answers.
#[derive(Clone, Default)]
pub(super) struct Silences {
    began: Time,
    until: Time,
    sites: ArrayVec<SiteId, FEW_SITES>,
    is_common: bool,
}

impl Silences {
    /// Notes that an answer from `site` is overdue, and says whether others' stalls explain it.
    pub fn is_stall(&mut self, now: Time, site: SiteId) -> bool {
        if now > self.until || self.sites.is_empty() {
            *self = Silences { began: now, ..Silences::default() };
        }
        self.until = now + STALL;
        self.is_common |= !self.sites.contains(&site) && self.sites.try_push(site).is_err();
        self.is_common && now - self.began < STALL
    }
}
