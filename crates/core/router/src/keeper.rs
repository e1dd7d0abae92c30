//! Keeping a link open to every peer, so that no request waits for a handshake.

use crate::health::Health;
use selvedge_types::{Cx, Duration, PeerId, Time};
use selvedge_view::View;

/// The least time between steps, so that a large roster does not mean a busy timer.
const LEAST_GAP: Duration = Duration::from_millis(20);

/// A late step shows a machine that has no time for more handshakes, so a rest follows.
const REST_PER_DELAY: u32 = 8;
const LONGEST_REST: Duration = Duration::from_secs(8);

/// A prime above any roster's size, so a pass meets every peer. Neighbours in the roster often
/// share a host, and this spreads their handshakes over the pass.
const STRIDE: u64 = 2_654_435_761;

/// Walks the roster once in each period, and pings the peers that have been quiet.
#[derive(Clone, Debug)]
pub(crate) struct Keeper {
    period: Duration,
    /// Starts at random, so that clients that start together don't all dial one peer.
    cursor: u32,
    due: Time,
}

impl Keeper {
    pub fn new(period: Duration, cursor: u32) -> Keeper {
        Keeper { period: period.max(LEAST_GAP), cursor, due: Time(0) }
    }

    pub fn deadline(&self) -> Time {
        self.due
    }

    pub fn tick(&mut self, cx: &mut Cx, view: &View, health: &mut Health) {
        if cx.now < self.due {
            return;
        }
        let peers = (view.id_limit() as u32).max(1);
        let each = (self.period / peers).max(Duration::from_nanos(1));
        let batch = (LEAST_GAP.as_nanos().div_ceil(each.as_nanos()) as u32).min(peers);
        for _ in 0..batch {
            self.cursor = ((u64::from(self.cursor) + STRIDE) % u64::from(peers)) as u32;
            health.ping_if_quiet(cx, view, PeerId(self.cursor), self.period / 2);
        }
        let late = if self.due == Time(0) { Duration::ZERO } else { cx.now - self.due };
        let rest = (late.saturating_sub(LEAST_GAP) * REST_PER_DELAY).min(LONGEST_REST);
        self.due = cx.now + each * batch + rest;
    }
}
