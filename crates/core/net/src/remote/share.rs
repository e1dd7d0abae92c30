//! Anti-entropy's share of a late host.
//!
//! Frames cost about the same whatever they say. So if each peer's comparisons are a small part of
//! its own frames, they are that part of the host's work too, however many peers share the host.

use selvedge_types::net::LATE;
use selvedge_types::{Duration, Time};

/// A late peer asks one fellow for so many frames. That is two frames, and more if they differ.
const FRAMES_PER_TURN: u32 = 40;
/// Even the idlest peer asks one this often, so that copies are restored under any load.
const LONGEST_REST: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct Share {
    /// The frames since `since`.
    frames: u32,
    since: Time,
    /// How long [`FRAMES_PER_TURN`] frames have lately taken to come.
    usual: Option<Duration>,
}

impl Share {
    /// Counts a frame that is not of background work.
    pub fn on_frame(&mut self, now: Time) {
        self.frames = (self.frames + 1) % FRAMES_PER_TURN;
        if self.frames == 0 {
            let took = (now - core::mem::replace(&mut self.since, now)).min(LONGEST_REST);
            self.usual = Some(self.usual.map_or(took, |usual| (3 * usual + took) / 4));
        }
    }

    /// The rest that a turn costs at this delay. It is whole before a host counts as late, so
    /// comparisons have yielded by the time that callers must.
    pub fn rest(&self, delay: Duration) -> Duration {
        let [delay, late] = [delay.min(LATE), LATE].map(|it| it.as_millis() as u32);
        self.usual.unwrap_or(LONGEST_REST) * delay.pow(2) / late.pow(2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_costs_nothing_on_a_prompt_host_and_forty_frames_on_a_late_one() {
        let (mut share, ms) = (Share::default(), Duration::from_millis);
        (1..=400).for_each(|frame| share.on_frame(Time(0) + ms(10 * frame)));
        let rests = [ms(0), LATE / 2, LATE, 100 * LATE].map(|delay| share.rest(delay));
        assert_eq!(rests, [0, 100, 400, 400].map(ms));
    }
}
