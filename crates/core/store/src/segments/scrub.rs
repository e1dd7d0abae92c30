//! Which body is checked next, so that rot is found before a reader meets it.

use super::format::Place;
use super::holdings::Holdings;
use crate::Tuning;
use selvedge_types::{Cx, Duration, Hash, Time};

/// What a read costs besides its bytes.
const SEEK: u64 = 4096;

/// The least that one wake checks.
const LEAST_BYTES: u64 = 4 << 20;

/// How often the scrubber wakes after finding rot.
const HURRY: Duration = Duration::from_millis(100);

/// A walk round all names, one body at a time.
#[derive(Clone, Debug)]
pub(super) struct Scrub {
    wake_at: Time,
    cursor: Option<Hash>,
    reading: bool,
    /// What is left of this wake's bytes and names.
    bytes: u64,
    names: u64,
    /// How many more names are checked in a hurry. Rot seldom comes alone.
    hurry: u64,
}

impl Scrub {
    pub fn new() -> Scrub {
        Scrub { wake_at: Time::NEVER, cursor: None, reading: false, bytes: 0, names: 0, hurry: 0 }
    }

    pub fn deadline(&self) -> Time {
        self.wake_at
    }

    /// Sets the first wake, once there is anything to check.
    pub fn begin(&mut self, cx: &mut Cx, holdings: &Holdings, tuning: &Tuning) {
        if self.wake_at == Time::NEVER && holdings.counts.names > 0 {
            // A random start means that frequent restarts starve no part of the store.
            let mut start = Hash::default();
            cx.rng.fill(&mut start.0);
            self.cursor = Some(start);
            self.wake_at = cx.now + cx.rng.between(tuning.scrub_every / 2, tuning.scrub_every);
        }
    }

    pub fn on_checked(&mut self) {
        self.reading = false;
    }

    pub fn found_rot(&mut self, now: Time, names: u64) {
        self.hurry = names;
        self.wake_at = self.wake_at.min(now + HURRY);
    }

    /// The body to read now, while this wake's allowance lasts.
    pub fn next(
        &mut self,
        now: Time,
        holdings: &Holdings,
        tuning: &Tuning,
    ) -> Option<(Hash, Place)> {
        if now >= self.wake_at {
            self.wake(now, holdings, tuning);
        }
        let index = holdings.index();
        while !self.reading && self.bytes > 0 && self.names > 0 {
            let entry = index.after(self.cursor).next().or_else(|| index.after(None).next())?;
            let place = entry.place();
            self.cursor = Some(entry.name);
            self.bytes = self.bytes.saturating_sub(place.cost() + SEEK);
            self.hurry = self.hurry.saturating_sub(1);
            self.names -= 1;
            if place.body.is_some() {
                self.reading = true;
                return Some((entry.name, place));
            }
        }
        None
    }

    fn wake(&mut self, now: Time, Holdings { counts, .. }: &Holdings, tuning: &Tuning) {
        let (bytes, per, every) = match self.hurry {
            0 => (counts.live + counts.names * SEEK, tuning.scrub_period, tuning.scrub_every),
            _ => (tuning.upkeep_bytes_per_s, Duration::from_secs(1), HURRY),
        };
        let share = (u128::from(bytes) * every.as_nanos() / per.as_nanos().max(1)) as u64;
        self.bytes = if self.hurry > 0 { share } else { share.max(LEAST_BYTES) };
        self.names = counts.names;
        self.wake_at = if counts.names > 0 { now + every } else { Time::NEVER };
    }
}
