//! Keeps background work to what other traffic leaves of a path.
//!
//! A download that was there first has put most of its queue into the baseline, and the rest is lost
//! among what else makes a part late: its size, its source's disk and the mending of losses. Small
//! probes see the network's queue alone, so they can hold it to a few milliseconds, as LEDBAT does.

use super::Class;
use super::baseline::Baseline;
use super::plateau::Plateau;
use super::standing_queue::StandingQueue;
use selvedge_types::{Duration, Time};

const PROBE_INTERVAL: Duration = Duration::from_millis(40);
/// A probe that is no later than this, and the path's jitter, has met no queue.
pub(super) const LEAST_QUEUE: Duration = Duration::from_millis(3);
/// Jitter soon passes and a download's queue takes seconds, so about this many probes are averaged.
const SMOOTHING: u32 = 16;
/// The work's own bursts make probes jump about too, and must not excuse the queue that they meet.
/// So jitter counts for at most this many times the least that it has lately been.
const JITTER_SPREAD: u32 = 3;
/// In each round trip the limit falls by the first of these parts, or grows by the second. If a fall
/// was not enough, the next is by half.
const CUT_PARTS: u64 = 4;
const GROWTH_PARTS: u64 = 7;
/// A buffer that is always full looks like no queue. So a window that the limit has not cut for
/// this long, and is far from holding back, is halved, which lets the baseline see the difference.
const LONGEST_CALM: Duration = Duration::from_secs(2);
/// A queue that stands may be delay that wanders, or may never end, so it cuts no window this small.
const MODEST_WINDOW: u64 = 32 << 10;
/// A part is many packets and waits for the latest, so it is allowed this many times a probe's jitter.
const PART_JITTER: u32 = 2;
const FORGOTTEN_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub(super) struct CrossTraffic {
    /// How many peers share a modest window.
    pub sharers: u64,
    baseline: Baseline,
    plateau: Plateau,
    standing_queue: StandingQueue,
    next_probe: Time,
    /// What the last probe took, the average, and the average fall from one to the next.
    last: Duration,
    smoothed: Duration,
    jitter: Duration,
    /// How many probes those averages are of.
    averaged: u32,
    least_jitter: Baseline,
    limit: u64,
    /// When the limit last changed, and when it last fell.
    changed: Time,
    cut: Time,
}

impl CrossTraffic {
    pub fn new(now: Time) -> CrossTraffic {
        CrossTraffic {
            sharers: 1,
            // Its memory is long, or a queue that stands would soon pass for the distance.
            baseline: Baseline::new(Class::Background),
            plateau: Plateau::new(now),
            standing_queue: StandingQueue::new(),
            next_probe: now,
            last: Duration::ZERO,
            smoothed: Duration::ZERO,
            jitter: Duration::ZERO,
            averaged: 0,
            // So is this one, since work that has crowded a download out never sees a calm line.
            least_jitter: Baseline::new(Class::Background),
            limit: u64::MAX,
            changed: now,
            cut: now,
        }
    }

    /// Whether to send a probe now.
    pub fn take_probe(&mut self, now: Time) -> bool {
        if now - self.next_probe > FORGOTTEN_AFTER {
            *self = CrossTraffic::new(now);
        }
        let is_due = now >= self.next_probe;
        self.next_probe = if is_due { now + PROBE_INTERVAL } else { self.next_probe };
        is_due
    }

    /// Gives the length of the route, if the answer to a probe that was `sent` then settles it.
    pub fn find_distance(&mut self, now: Time, sent: Time) -> Option<Duration> {
        let distance = self.plateau.update(now, now - sent, self.standing_queue.quickest.get())?;
        self.baseline.raise(distance);
        self.standing_queue.raise(distance);
        Some(distance)
    }

    /// Takes the answer to a probe that was `sent` then, on a path that has this `window`.
    pub fn on_probe(&mut self, now: Time, sent: Time, window: u64) {
        let taken = now - sent;
        if self.averaged == SMOOTHING - 1 {
            // An average of a few probes may have been lower than any that follows, by luck alone.
            self.baseline = Baseline::new(Class::Background);
        }
        // Under a download probes are few, and a late first one would long pass for the distance.
        self.averaged = SMOOTHING.min(self.averaged + 1);
        let smoothed = ((self.averaged - 1) * self.smoothed + taken) / self.averaged;
        let base = self.baseline.update(now, sent, smoothed);
        let stands = self.standing_queue.update(now, sent, self.last.abs_diff(taken), smoothed);
        self.jitter = (7 * self.jitter + self.last.saturating_sub(taken)) / 8;
        (self.last, self.smoothed) = (taken, smoothed);
        if sent < self.changed {
            return;
        }
        let (in_use, was_cut) = (self.limit.min(window), self.cut == self.changed);
        self.changed = now;
        let mut jitter = self.jitter;
        if self.averaged == SMOOTHING {
            jitter = jitter.min(JITTER_SPREAD * self.least_jitter.update(now, sent, jitter));
        }
        if taken.min(smoothed) > base + LEAST_QUEUE + jitter
            || stands && in_use * self.sharers > MODEST_WINDOW
        {
            (self.limit, self.cut) = (in_use - in_use / if was_cut { 2 } else { CUT_PARTS }, now);
        } else if now - self.cut > LONGEST_CALM && self.limit / 2 > window {
            (self.limit, self.cut) = (in_use / 2, now);
        } else {
            self.limit = self.limit.max(window).saturating_add(self.limit / GROWTH_PARTS);
        }
    }

    /// The least jitter to allow for in parts. Those of one burst arrive in order, which hides theirs.
    pub fn part_jitter(&self) -> Duration {
        PART_JITTER * self.standing_queue.jitter()
    }

    /// The most that the window may be.
    pub fn limit(&self, now: Time) -> u64 {
        if now - self.changed < FORGOTTEN_AFTER { self.limit } else { u64::MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The largest window in the last of 20 s, in which each probe has `taken` so many milliseconds.
    fn window_after(taken: impl Fn(u64) -> u64) -> u64 {
        let (mut traffic, mut now) = (CrossTraffic::new(Time(0)), Time(0));
        let (mut window, mut largest) = (32 << 10, 0);
        for probe in 0.. {
            let sent = now;
            now = now + Duration::from_millis(taken(probe));
            traffic.on_probe(now, sent, window);
            window = traffic.limit(now).clamp(2 << 10, 1 << 20).min(2 * window);
            match (now - Time(0)).as_secs() {
                ..19 => {}
                19 => largest = largest.max(window),
                _ => break,
            }
        }
        largest
    }

    #[test]
    fn a_queue_that_only_single_probes_slip_through_keeps_the_window_small() {
        let window = window_after(|probe| if probe % 40 == 20 { 50 } else { 80 });
        assert!(window < 40 << 10, "{window}");
    }

    #[test]
    fn the_losses_of_a_full_buffer_do_not_pass_for_jitter() {
        let window = window_after(|probe| [200, 120, 45, 70, 90][probe as usize % 5]);
        assert!(window < 40 << 10, "{window}");
    }

    #[test]
    fn jitter_is_no_queue_although_the_first_probes_were_quick() {
        let taken = |probe| if probe < 4 { 55 } else { [70, 80, 62, 75, 70][probe as usize % 5] };
        assert_eq!(window_after(taken), 1 << 20);
    }
}
