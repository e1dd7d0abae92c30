//! Keeps a crowd of callers from sending more packets than the peer's machine can pay for.
//!
//! A machine pays for a packet before the peer can refuse what is in it, and pays little more for
//! one with several requests. So the peer publishes a send interval on every frame, and each caller
//! leaves that much time between its packets. A hot role's callers turn to gatherers instead.

use crate::delay_probe::DelayProbe;
use arrayvec::ArrayVec;
use selvedge_types::net::{Endpoint, LONGEST_SEND_INTERVAL};
use selvedge_types::{Cx, Duration, Time, is_shorter};
use selvedge_view::View;

/// The interval is adjusted this often.
const PERIOD: Duration = Duration::from_millis(50);
/// This many callers are no crowd, since a busy one's requests share packets anyway.
const FEW: usize = 16;
/// Packets that come less often than this are not what makes a machine late.
const HARMLESS_SPACING: Duration = Duration::from_millis(3);
/// The interval widens while frames wait longer than this.
const LONGEST_DELAY: Duration = Duration::from_millis(20);
/// What each period adds to it then, besides a tenth.
const STEP: Duration = Duration::from_millis(8);
/// A shorter one is not published, so that a brief delay changes nothing.
const LEAST_INTERVAL: Duration = Duration::from_millis(40);
/// A long delay raises it at once, but no further than this.
const LONGEST_LEAP: Duration = Duration::from_millis(600);
const _: () = assert!(
    is_shorter(LEAST_INTERVAL, LONGEST_LEAP) && is_shorter(LONGEST_LEAP, LONGEST_SEND_INTERVAL)
);
/// A peer whose frames wait this long, or that runs this seldom, is starved or was paused.
const STARVED: Duration = Duration::from_millis(200);

/// Each period without a delay takes off one part in this many for every such period in a row,
/// and a fixed amount besides.
const DECAY_PARTS: u32 = 8000;
const LEAST_DECAY: Duration = Duration::from_micros(100);
/// The most such periods that count, while the crowd lasts and after it.
const MOST_CLEAR_IN_CROWD: u32 = 60;
const MOST_CLEAR: u32 = 400;
/// Near the longest, a period adds one part in this many of what is left.
const APPROACH_PARTS: u32 = 32;

/// Decides how far apart callers should send to this peer.
#[derive(Default)]
pub struct IngressPacer {
    /// The last callers, oldest first.
    callers: ArrayVec<Endpoint, FEW>,
    /// The requests of this period whose callers were not among those.
    packets: u32,
    began: Time,
    /// When the first frame of this period arrived.
    first_arrived: Time,
    /// Whether the last period had enough packets to matter.
    is_crowded: bool,
    /// Measures how long packets queue on this machine.
    pub delay_probe: DelayProbe,
    /// The shortest wait for the processor in this period.
    wait: Duration,
    /// How long frames waited in the last period, for the processor or for the network.
    delay: Duration,
    /// Periods in a row without a delay.
    clear: u32,
    interval: Duration,
}

impl IngressPacer {
    /// The time that callers leave between packets. It is zero unless the machine is overloaded.
    /// A starved peer adjusts it seldom, so a frame that has `waited` long raises it meanwhile.
    pub fn send_interval(&self, waited: Duration) -> Duration {
        let is_starved = self.is_crowded && waited > STARVED;
        let interval =
            if is_starved { self.interval.max(waited.min(LONGEST_LEAP)) } else { self.interval };
        if interval < LEAST_INTERVAL { Duration::ZERO } else { interval }
    }

    /// How long frames wait, if the longest interval has not been enough.
    pub fn stubborn_delay(&self) -> Duration {
        if self.interval == LONGEST_SEND_INTERVAL { self.delay } else { Duration::ZERO }
    }

    /// Counts a request, and says whether its caller is not among the last few.
    pub fn on_request(&mut self, from: Endpoint) -> bool {
        let is_stranger = !self.callers.iter().rev().any(|&caller| caller == from);
        if is_stranger {
            self.packets += 1;
            if self.callers.is_full() {
                self.callers.remove(0);
            }
            self.callers.push(from);
        }
        is_stranger
    }

    /// Notes how long a frame waited to be handled.
    pub fn on_frame(&mut self, cx: &mut Cx, view: &View, arrived: Time) {
        self.wait = self.wait.min(cx.now - arrived);
        let passed = cx.now - self.began;
        if passed < PERIOD {
            return;
        }
        // A starved peer takes few frames, so their rate is judged by when they arrived.
        let packets = core::mem::take(&mut self.packets);
        let span = arrived - core::mem::replace(&mut self.first_arrived, arrived);
        self.is_crowded = packets > FEW as u32 && HARMLESS_SPACING * packets > span;
        self.began = cx.now;
        if cx.rare("crowd-without-cause") {
            (self.is_crowded, self.interval) =
                (true, cx.rng.between(Duration::ZERO, 3 * LEAST_INTERVAL));
        }
        // Old pongs, and those that waited for a pause of this peer, say nothing about the queue.
        if passed > STARVED || !self.is_crowded {
            self.delay_probe.forget_pings();
        }
        let delay =
            core::mem::replace(&mut self.wait, Duration::MAX).max(self.delay_probe.delay(cx.now));
        self.adjust(delay, (passed.as_millis() / PERIOD.as_millis()).min(200) as u32);
        if self.is_crowded {
            self.delay_probe.ping(cx, view);
        }
    }

    fn adjust(&mut self, delay: Duration, periods: u32) {
        let before = core::mem::replace(&mut self.delay, delay);
        let lasting = delay.min(before);
        if self.is_crowded && lasting > LONGEST_DELAY {
            self.clear = 0;
            // A queue that is shrinking needs no more help.
            if delay >= before - before / 8 {
                // Callers refuse at the longest interval, so the last of the way takes a few
                // seconds.
                let step = (self.interval / 10 + STEP)
                    .min((LONGEST_SEND_INTERVAL - self.interval) / APPROACH_PARTS + STEP / 4);
                self.interval = (self.interval + step * periods.min(8))
                    .clamp(lasting.min(LONGEST_LEAP), LONGEST_SEND_INTERVAL);
            }
        } else {
            // Slowly while the crowd lasts, since a machine tips over soon after it is first late.
            let most = if self.is_crowded { MOST_CLEAR_IN_CROWD } else { MOST_CLEAR };
            self.clear = (self.clear + periods).min(most);
            let step = self.interval * self.clear / DECAY_PARTS + LEAST_DECAY;
            self.interval = self.interval.saturating_sub(step * periods);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs for `seconds` with this delay, and returns the interval in milliseconds.
    fn run(ingress_pacer: &mut IngressPacer, seconds: f32, delay_ms: u64) -> u128 {
        (0..(seconds * 20.0) as u32)
            .for_each(|_| ingress_pacer.adjust(Duration::from_millis(delay_ms), 1));
        ingress_pacer.send_interval(Duration::ZERO).as_millis()
    }

    #[test]
    fn only_a_lasting_delay_under_a_crowd_makes_a_send_interval_and_it_wears_off() {
        let mut ingress_pacer = IngressPacer::default();
        assert_eq!(run(&mut ingress_pacer, 5.0, 500), 0);
        assert_eq!(run(&mut ingress_pacer, 1.0, 0), 0);
        ingress_pacer.is_crowded = true;
        assert_eq!(run(&mut ingress_pacer, 0.05, 500) + run(&mut ingress_pacer, 1.0, 5), 0);
        assert!((200..500).contains(&run(&mut ingress_pacer, 1.0, 50)));
        assert_eq!(ingress_pacer.stubborn_delay(), Duration::ZERO);
        assert_eq!(run(&mut ingress_pacer, 4.0, 50), LONGEST_SEND_INTERVAL.as_millis());
        assert_eq!(ingress_pacer.stubborn_delay(), Duration::from_millis(50));
        assert_eq!(run(&mut ingress_pacer, 25.0, 0), 0);
    }

    #[test]
    fn a_few_busy_callers_are_no_crowd() {
        let packets = |callers| {
            let mut ingress_pacer = IngressPacer::default();
            let caller = |number: u64| Endpoint::Client(selvedge_types::ClientId(number % callers));
            (0..1000).for_each(|number| _ = ingress_pacer.on_request(caller(number)));
            ingress_pacer.packets
        };
        assert_eq!((packets(16), packets(100)), (16, 1000));
    }
}
