//! Shows a site's monitors that the site is there.
//!
//! One member does that for all of them, in one wake-up. It stops unless it keeps hearing a monitor, so
//! a site that can send and not receive falls silent too.

use crate::context::DetectorCx;
use crate::{DetectorMessage, Stamp};
use alloc::collections::BTreeMap;
use selvedge_types::net::Manner;
use selvedge_types::{Cx, Duration, PeerId, Time};

/// A site has four monitors, and a few more while a view spreads.
const MOST_WATCHERS: usize = 32;
const SHORTEST_INTERVAL: Duration = Duration::from_millis(20);
const LONGEST_LEASE: Duration = Duration::from_secs(5);

#[derive(Clone)]
struct Watcher {
    stamp: Stamp,
    arrived: Time,
    every: Duration,
    until: Time,
}

#[derive(Clone, Default)]
pub(crate) struct Beacon {
    watchers: BTreeMap<PeerId, Watcher>,
    /// When the last flashes were due.
    last: Time,
}

impl Beacon {
    pub fn deadline(&self) -> Time {
        self.watchers.values().map(|it| self.last + it.every).fold(Time::NEVER, Time::min)
    }

    pub fn on_watch(
        &mut self,
        monitor: PeerId,
        stamp: Stamp,
        every: Duration,
        lease: Duration,
        (arrived, now): (Time, Time),
    ) {
        if self.watchers.is_empty() {
            self.last = now;
        }
        let every = every.clamp(SHORTEST_INTERVAL, LONGEST_LEASE);
        let former = self.watchers.remove(&monitor).map_or(Time(0), |it| it.until);
        let until = former.max(arrived + lease.min(LONGEST_LEASE));
        if self.watchers.len() < MOST_WATCHERS {
            self.watchers.insert(monitor, Watcher { stamp, arrived, every, until });
        }
    }

    pub fn tick(&mut self, cx: &mut Cx, dcx: &mut DetectorCx) {
        let due = self.deadline();
        if cx.now < due {
            return;
        }
        self.last = if cx.now - due < due - self.last { due } else { cx.now };
        self.watchers.retain(|_, watcher| watcher.until >= due);
        for (&monitor, &Watcher { stamp, arrived, .. }) in &self.watchers {
            // This peer's lateness stays in the round trip, and so earns the site more time.
            let flash = DetectorMessage::Flash { stamp, held: due - arrived };
            dcx.send_as(cx, monitor, Manner::Quiet, flash);
        }
    }
}
