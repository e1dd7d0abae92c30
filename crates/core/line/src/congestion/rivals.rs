//! Sharing a line with flows that answer only to loss.
//!
//! In a deep buffer they would starve a sender that yields to delay, and in a shallow one a sender
//! that grows back quickly would starve them.

use super::{LEAST_WINDOW, PACKET_BYTES};
use selvedge_types::{Duration, Time};

/// Cubic's constants, from RFC 9438.
pub const BETA: f64 = 0.7;
const C: f64 = 0.4;
const ALPHA: f64 = 3.0 * (1.0 - BETA) / (1.0 + BETA);

/// A queue that outlasts this much yielding is someone else's. Bursts of chunks end sooner.
const FUTILE_AFTER: Duration = Duration::from_secs(2);
/// The sender then puts up with this queue for this long, before it tries yielding again.
const COMPETING_TARGET: Duration = Duration::from_millis(300);
const COMPETES_FOR: Duration = Duration::from_secs(10);
const LATELY: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug)]
struct Yielding {
    since: Time,
    /// The queue and the window then.
    queue: Duration,
    window: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rivals {
    yielding: Option<Yielding>,
    competes_until: Time,
    /// When a full queue last lost packets, and the window after that, in packets.
    overflow: Option<(Time, f64)>,
}

impl Rivals {
    pub fn target(&self, now: Time, usual: Duration) -> Duration {
        if now < self.competes_until { COMPETING_TARGET } else { usual }
    }

    pub fn on_short_queue(&mut self) {
        self.yielding = None;
    }

    /// Notes a queue over its target. Gives the window to go back to, if yielding has been futile.
    pub fn on_long_queue(&mut self, now: Time, queue: Duration, window: u64) -> Option<u64> {
        let first = Yielding { since: now, queue, window };
        let run = self.yielding.filter(|run| queue >= run.queue * 7 / 8).unwrap_or(first);
        self.yielding = Some(run);
        let is_futile =
            now - run.since >= FUTILE_AFTER && window <= (run.window * 3 / 4).max(LEAST_WINDOW);
        (is_futile && now >= self.competes_until && queue < COMPETING_TARGET).then(|| {
            self.competes_until = now + COMPETES_FOR;
            self.on_overflow(now, run.window);
            run.window
        })
    }

    pub fn on_overflow(&mut self, now: Time, window: u64) {
        (self.yielding, self.overflow) = (None, Some((now, window as f64 / PACKET_BYTES as f64)));
    }

    pub fn has_overflowed_lately(&self, now: Time) -> bool {
        self.overflow.is_some_and(|(at, _)| now - at < LATELY)
    }

    /// The window that Cubic would have by now, since the last overflow.
    pub fn ceiling(&self, now: Time, round_trip: Duration) -> u64 {
        let Some((at, window)) = self.overflow else { return u64::MAX };
        let (peak, since) = (window / BETA, now - at);
        let past_peak = since.as_secs_f64() - libm::cbrt((peak - window) / C);
        let cubic = peak + C * past_peak * past_peak * past_peak;
        let reno = window + ALPHA * since.div_duration_f64(round_trip);
        (cubic.max(reno) * PACKET_BYTES as f64) as u64
    }
}
