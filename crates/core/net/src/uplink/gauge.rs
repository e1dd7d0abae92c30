//! Measures a site's line by how far it spreads a train of packets.
//!
//! Tiny markers go to one site, and the padding between them to another. So the markers are spread
//! only by what both ways share, which is this site's uplink, and by nobody's downlink. Markers go in
//! pairs, whose own distance shows what a packet costs a slow sender.

use alloc::vec::Vec;
use selvedge_types::{Backoff, Duration, PeerId, Time};
use selvedge_view::Speed;
use serde::{Deserialize, Serialize};

/// A train has so many stretches of padding, each of so many packets.
const STRETCHES: u8 = 3;
const PACKETS: usize = 3;
const MARKERS: u8 = 2 * (STRETCHES + 1);
/// What a stretch and its marker take of a line, with all headers.
const STRETCH_BYTES: u64 = PACKETS as u64 * (Gauge::PADDING_BYTES as u64 + 95) + 100;
/// A measurement rests on so many stretches.
const SAMPLES: usize = 9;

/// The next train follows the last one's answers by this long.
const SPACING: Duration = Duration::from_millis(150);
/// The wait for those. It doubles while none come, as where UDP is blocked.
const PATIENCE: Duration = Duration::from_secs(1);
/// The time between measurements. It doubles too, up to 16 minutes, while they agree.
const REST: Duration = Duration::from_secs(15);

/// One packet of a train.
pub enum Car {
    Marker(u8),
    Padding,
}

/// When a marker reached its witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub(crate) train: u16,
    pub(crate) place: u8,
    /// In nanoseconds, by the witness's clock.
    pub(crate) at: u64,
}

#[derive(Clone, Default)]
pub struct Gauge {
    pub due: Time,
    train: u16,
    /// Its last marker that has been reported, and when that arrived.
    marked: Option<(u8, u64)>,
    /// Who reported it, and so has a link to this peer.
    pub witness: Option<PeerId>,
    /// How far apart the last pair of markers was.
    pair: Duration,
    /// How long stretches have taken, each with the pair before it.
    samples: Vec<[Duration; 2]>,
    vain_trains: u8,
    agreements: u8,
    /// Whether the last measurement disagreed with a listed speed.
    is_doubted: bool,
    /// The line, once it has been measured, unless it is ample.
    pub finding: Option<Option<Speed>>,
}

impl Gauge {
    pub const PADDING_BYTES: usize = 1080;

    /// Begins a train, and gives its number and its packets.
    pub fn begin(&mut self, now: Time) -> (u16, impl Iterator<Item = Car> + use<>) {
        self.put_off(now);
        self.train = self.train.wrapping_add(1);
        (self.marked, self.witness) = (None, None);
        let cars = (0..MARKERS).flat_map(|place| {
            let padding = if place > 0 && place % 2 == 0 { PACKETS } else { 0 };
            (0..padding).map(|_| Car::Padding).chain([Car::Marker(place)])
        });
        (self.train, cars)
    }

    /// Waits longer each time, until a train brings something.
    pub fn put_off(&mut self, now: Time) {
        self.due = now + Backoff::new(PATIENCE, 10).wait(self.vain_trains.saturating_sub(2));
        self.vain_trains = self.vain_trains.saturating_add(1);
    }

    /// Takes the word of `witness` on when a marker came. The view has the line as `listed`.
    pub fn on_marked(&mut self, now: Time, witness: PeerId, mark: Mark, listed: Option<Speed>) {
        let Mark { train, place, at } = mark;
        // A queue that has dropped a marker has dropped padding too, so the rest says nothing.
        let next = self.marked.map_or(0, |(place, _)| place + 1);
        if train != self.train || place != next || place >= MARKERS {
            return;
        }
        let Some((_, earlier)) = self.marked.replace((place, at)) else { return };
        let took = Duration::from_nanos(at.saturating_sub(earlier)).min(PATIENCE);
        if place % 2 == 1 {
            self.pair = took;
            return;
        }
        self.samples.push([took, self.pair]);
        (self.vain_trains, self.due, self.witness) = (0, now + SPACING, Some(witness));
        if self.samples.len() == SAMPLES {
            self.conclude(now, listed);
        }
    }

    fn conclude(&mut self, now: Time, listed: Option<Speed>) {
        let samples = core::mem::take(&mut self.samples);
        let [stretch, pair] = [0, 1].map(|nth| usual(samples.iter().map(|it| it[nth]).collect()));
        (self.train, self.witness) = (self.train.wrapping_add(1), None);
        let speed =
            Speed::of_bits(8_000_000_000 * STRETCH_BYTES / stretch.as_nanos().max(1) as u64);
        let is_lines_doing = stretch > 2 * (PACKETS as u32 + 1) * pair;
        // Each change takes a view, and may move roles.
        let is_near = |listed: &Speed| listed.bits().abs_diff(speed.bits()) < listed.bits() / 6;
        let is_thin = is_lines_doing && speed.thinness() > 0;
        let finding = listed.filter(is_near).or(is_thin.then_some(speed));
        self.agreements = if finding == listed { self.agreements.saturating_add(1) } else { 0 };
        self.due = now + Backoff::new(REST, 6).wait(self.agreements);
        // One odd measurement does not undo a listing.
        let is_doubted = listed.is_some() && finding != listed;
        let was_doubted = core::mem::replace(&mut self.is_doubted, is_doubted);
        self.finding = Some(if is_doubted && !was_doubted { listed } else { finding });
    }
}

/// The mean of the middle half.
fn usual(mut samples: Vec<Duration>) -> Duration {
    samples.sort_unstable();
    let middle = &samples[samples.len() / 4..samples.len() - samples.len() / 4];
    middle.iter().sum::<Duration>() / middle.len().max(1) as u32
}
