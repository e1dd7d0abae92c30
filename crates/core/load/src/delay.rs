//! The one measure of a process's load: how long frames wait on its machine.
//!
//! A busy processor makes them wait on their way in and out, and a full uplink on their way out. The
//! sum goes out on every frame, as [`Sender::delay`](selvedge_types::net::Sender::delay).

use selvedge_net::transport::Quality;
use selvedge_types::net::LATE;
use selvedge_types::{Duration, Time};

/// Waits are averaged over this long, and the delay is the lower of the last two averages.
const PERIOD: Duration = Duration::from_millis(100);
/// No frame counts for more, so that one clogged link among many does not make a process late.
const LONGEST_QUEUED: Duration = Duration::from_millis(400);

/// What the adapter knows of the queues around a frame.
#[derive(Clone, Copy, Debug)]
pub struct Pressure {
    /// When the frame reached this machine's kernel.
    pub arrived: Time,
    /// The bytes that wait to be sent on the link that it came by.
    pub unsent: usize,
    /// What else is known of that link.
    pub quality: Quality,
}

impl Pressure {
    /// That of a frame which has `arrived` then, by an idle link.
    pub fn at(arrived: Time) -> Pressure {
        Pressure { arrived, unsent: 0, quality: Quality::default() }
    }
}

/// Turns the waits of single frames into a lasting delay.
#[derive(Clone, Copy, Debug, Default)]
pub struct DelayMeter {
    began: Time,
    /// The frames of this period, and the sum of their waits.
    frames: u32,
    sum: Duration,
    /// The last period's average.
    last: Duration,
    delay: Duration,
    /// When the last batch ended, and how long its outputs then waited to leave.
    flushed: Time,
    unsent: Duration,
}

impl DelayMeter {
    /// A batch has ended.
    pub fn on_flush(&mut self, now: Time) {
        self.flushed = now;
    }

    /// Its outputs have left. A process that gets few frames is idle when each comes, so on a full
    /// machine only this wait shows that it is late.
    pub fn on_sent(&mut self, now: Time) {
        self.unsent = now - self.flushed;
    }

    /// Counts a frame that `arrived` then, by a link on which small frames are `queued` for so
    /// long. Returns the delay in milliseconds.
    pub fn on_frame(&mut self, now: Time, arrived: Time, queued: Duration) -> u16 {
        if arrived - self.began >= 10 * PERIOD {
            // Nothing came for long, so any queue has gone.
            *self = DelayMeter { unsent: self.unsent, ..DelayMeter::default() };
        }
        // A queue grows by degrees. A wait that has come at a stroke is a pause's.
        let wait = (now - arrived + self.unsent).min(2 * self.delay + LATE);
        self.frames += 1;
        self.sum += wait + queued.min(LONGEST_QUEUED);
        if now - self.began >= PERIOD {
            let average = self.sum / self.frames;
            let delay = average.min(self.last);
            *self = DelayMeter {
                began: now,
                frames: 0,
                sum: Duration::ZERO,
                last: average,
                delay,
                ..*self
            };
        }
        self.delay.as_millis().try_into().unwrap_or(u16::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives a frame each millisecond of `span`, and returns the highest and the last delay.
    fn feed(
        meter: &mut DelayMeter,
        span: core::ops::Range<u64>,
        waits: impl Fn(u64) -> (u64, u64),
    ) -> (u16, u16) {
        let ms = Duration::from_millis;
        span.fold((0, 0), |(highest, _), at| {
            let (now, (wait, queued)) = (Time(0) + ms(at), waits(at));
            let delay = meter.on_frame(now, now.before(ms(wait)), ms(queued));
            (delay.max(highest), delay)
        })
    }

    #[test]
    fn a_busy_processor_and_a_full_uplink_give_the_same_delay() {
        for waits in [(300, 0), (0, 300), (100, 200)] {
            let mut meter = DelayMeter::default();
            assert_eq!(feed(&mut meter, 1000..2000, |_| waits), (300, 300));
            assert_eq!(feed(&mut meter, 2000..2250, |_| (0, 0)).1, 0);
        }
    }

    #[test]
    fn a_process_whose_outputs_wait_is_late_though_its_inputs_do_not() {
        let mut meter = DelayMeter::default();
        meter.on_flush(Time(0));
        meter.on_sent(Time(0) + Duration::from_millis(80));
        assert_eq!(feed(&mut meter, 1000..2000, |_| (0, 0)).1, 80);
    }

    #[test]
    fn neither_a_pause_nor_one_clogged_link_makes_a_process_late() {
        let (mut meter, late) = (DelayMeter::default(), LATE.as_millis() as u16);
        let one_in_ten = |at| (0, if at % 10 == 0 { 9000 } else { 0 });
        assert!(feed(&mut meter, 0..1000, one_in_ten).0 <= late);
        feed(&mut meter, 1000..1300, |_| (0, 0));
        assert!(feed(&mut meter, 4000..4150, |at| (20 * (4150 - at), 0)).0 <= late);
        assert!(feed(&mut meter, 4150..5000, |_| (0, 0)).0 <= late);
    }
}
