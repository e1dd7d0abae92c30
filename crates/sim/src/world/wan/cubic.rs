//! TCP's window on a stock Linux: Cubic (RFC 9438), with HyStart and a restart after idle.

use super::flight::PAYLOAD_BYTES;
use super::transport::Transport;
use crate::world::clock::{MILLISECOND, NEVER, Nanos, SECOND};

const FIRST_WINDOW: f64 = 10.0;
/// What a loss leaves of the window.
const BETA: f64 = 0.7;
/// Scales the cubic curve, in packets per second cubed.
const C: f64 = 0.4;
/// The packets by which Reno would grow in a round trip, given `BETA`.
const RENO_GROWTH: f64 = 3.0 * (1.0 - BETA) / (1.0 + BETA);
/// HyStart leaves smaller windows alone.
const HYSTART_WINDOW: f64 = 16.0;

/// Windows are in packets.
pub struct Cubic {
    window: f64,
    /// Slow start ends here. It outlives idleness, so one loss slows a quiet link for good.
    threshold: f64,
    /// The window at the last loss.
    peak: f64,
    /// When the curve began, and the seconds that it takes to regain `peak`.
    epoch: Option<(Nanos, f64)>,
    /// Losses of what was sent before this have been answered.
    reduced_at: Nanos,
    /// When the sender last had more than the window allowed. Only then does that grow.
    limited_at: Nanos,
    least_round_trip: Nanos,
}

impl Default for Cubic {
    fn default() -> Cubic {
        Cubic {
            window: FIRST_WINDOW,
            threshold: f64::INFINITY,
            peak: 0.0,
            epoch: None,
            reduced_at: 0,
            limited_at: 0,
            least_round_trip: NEVER,
        }
    }
}

/// By Newton's method, which gives the same bits on every machine.
fn cube_root(cube: f64) -> f64 {
    (0..40).fold(cube.max(1.0), |root, _| (2.0 * root + cube / (root * root)) / 3.0)
}

impl Cubic {
    /// One that has been running for long on a path that holds `bytes`.
    pub fn settled(bytes: u64) -> Cubic {
        let window = (bytes / PAYLOAD_BYTES).max(2) as f64;
        Cubic { window, threshold: window, ..Cubic::default() }
    }

    fn avoid_congestion(&mut self, now: Nanos, packets: f64) {
        let regain = || (now, cube_root((self.peak - self.window).max(0.0) / C));
        let (began, regain) = self.epoch.unwrap_or_else(regain);
        if self.epoch.replace((began, regain)).is_none() {
            self.peak = self.peak.max(self.window);
        }
        let past =
            (now + self.least_round_trip).saturating_sub(began) as f64 / SECOND as f64 - regain;
        let target = self.peak + C * past * past * past;
        let growth = (target - self.window).clamp(RENO_GROWTH, (self.window / 2.0).max(1.0));
        self.window += growth * packets / self.window;
    }
}

impl Transport for Cubic {
    fn window(&self) -> u64 {
        self.window as u64 * PAYLOAD_BYTES
    }

    fn resume(&mut self, idle: Nanos, timeout: Nanos) {
        self.epoch = self.epoch.map(|(began, regain)| (began + idle, regain));
        if idle > timeout {
            self.threshold = self.threshold.max(0.75 * self.window);
            let halved = self.window / (1u64 << (idle / timeout).min(32)) as f64;
            self.window = halved.max(FIRST_WINDOW.min(self.window));
        }
    }

    fn acknowledged(&mut self, now: Nanos, bytes: u64, round_trip: Nanos) {
        let least = self.least_round_trip.min(round_trip);
        self.least_round_trip = least;
        let is_queueing = round_trip > least + (least / 8).clamp(4 * MILLISECOND, 16 * MILLISECOND);
        if is_queueing && self.window >= HYSTART_WINDOW {
            self.threshold = self.threshold.min(self.window);
        }
        if !(self.reduced_at..=self.limited_at).contains(&(now - round_trip)) {
            return;
        }
        let packets = bytes.div_ceil(PAYLOAD_BYTES) as f64;
        if self.window < self.threshold {
            self.window = self.threshold.min(self.window + packets);
        } else {
            self.avoid_congestion(now, packets);
        }
    }

    fn lost(&mut self, now: Nanos, sent_at: Nanos, _: u64) {
        if sent_at >= self.reduced_at {
            let is_falling = self.window < self.peak;
            self.peak = self.window * if is_falling { (1.0 + BETA) / 2.0 } else { 1.0 };
            self.window = (self.window * BETA).max(2.0);
            (self.threshold, self.epoch, self.reduced_at) = (self.window, None, now);
        }
    }

    fn stopped(&mut self, now: Nanos, is_held_back: bool) {
        if is_held_back {
            self.limited_at = now;
        }
    }

    fn timed_out(&mut self, now: Nanos) {
        (self.window, self.peak, self.epoch, self.reduced_at) = (1.0, 0.0, None, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIP: Nanos = 100 * MILLISECOND;

    /// The round trips that 256 KiB take, from `now` on.
    fn trips(cubic: &mut Cubic, now: Nanos) -> u64 {
        let (mut left, mut trips) = (256u64 << 10, 0);
        while left > 0 {
            let sent = cubic.window().min(left);
            (left, trips) = (left - sent, trips + 1);
            cubic.stopped(now + (trips - 1) * TRIP, left > 0);
            cubic.acknowledged(now + trips * TRIP, sent, TRIP);
        }
        trips
    }

    #[test]
    fn an_idle_link_starts_slowly_again_and_more_slowly_after_a_loss() {
        let mut cubic = Cubic::default();
        assert_eq!((trips(&mut cubic, TRIP), trips(&mut cubic, SECOND)), (5, 2));
        cubic.resume(10 * SECOND, 3 * TRIP);
        assert_eq!(cubic.window(), 10 * PAYLOAD_BYTES);
        cubic.lost(12 * SECOND, 11 * SECOND, PAYLOAD_BYTES);
        cubic.resume(10 * SECOND, 3 * TRIP);
        assert!(trips(&mut cubic, 22 * SECOND) > 12);
    }
}
