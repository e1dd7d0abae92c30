//! How starved of CPU this process is.
//!
//! On an overloaded machine every answer is late, and hedging only adds links and messages, which
//! make the next answer later. A peer can tell this from a failure, because its own timers are
//! late too. So it adds some of that lateness to its timeouts.

use selvedge_types::{Duration, Time};

/// Lateness up to this much is usual.
const USUAL: Duration = Duration::from_millis(10);
/// The most lag that is allowed for, so that failures are still found in time.
const MOST: Duration = Duration::from_millis(400);
/// A process that lags more should take on no more work.
const STARVED: Duration = Duration::from_millis(50);
/// Lag wears off over about this long.
const RECOVERY: Duration = Duration::from_secs(4);

#[derive(Clone, Default)]
pub(crate) struct LocalHealth {
    lag: Duration,
    /// The lag that the last two timers showed by themselves.
    latest: Duration,
    /// How late the last timer fired.
    last: Duration,
    worn_at: Time,
}

impl LocalHealth {
    /// One late timer is a pause, which is over. It takes two in a row to show an overload.
    pub fn on_timer(&mut self, now: Time, late: Duration) {
        self.wear(now);
        let was_late = core::mem::replace(&mut self.last, late);
        self.latest = late.min(was_late).saturating_sub(USUAL).min(MOST);
        self.lag = self.latest.max(self.lag);
    }

    /// Lets time pass. A peer that frames keep awake does its work early, and no timer of its may fire.
    pub fn wear(&mut self, now: Time) {
        let then = core::mem::replace(&mut self.worn_at, now);
        let left = RECOVERY.saturating_sub(now - then).as_millis() as u32;
        self.lag = self.lag * left / RECOVERY.as_millis() as u32;
        self.latest = self.latest.min(self.lag);
    }

    /// What that adds to an exchange, which takes up to eight hops with its handshakes.
    pub fn timeout_slack(&self) -> Duration {
        self.lag * 8
    }

    pub fn is_starved(&self) -> bool {
        self.lag > STARVED
    }

    /// Whether it is starved at this moment.
    pub fn is_starving(&self) -> bool {
        self.latest > STARVED
    }

    /// How long a message may wait for the CPU at each hop.
    pub fn lag(&self) -> Duration {
        self.lag
    }
}
