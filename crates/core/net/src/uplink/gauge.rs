//! Measures a site's line by how far it spreads a train of packets.
//!
//! Tiny markers go to one site, and the padding between them to another. So the markers are spread
//! only by what both ways share, which is this site's uplink, and by nobody's downlink. Markers go in
//! pairs, whose own distance shows what a packet costs a slow sender.

use alloc::vec::Vec;
use arrayvec::ArrayVec;
use selvedge_types::{Backoff, Cx, Duration, PeerId, Table, Time};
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
/// A stretch takes this long at about 10 Mbit/s.
const CLEAR_STRETCH_US: u32 = 3000;

/// The time between trains. It doubles once so many have brought nothing, as where UDP is blocked.
const SPACING: Duration = Duration::from_millis(250);
const QUICK_TRAINS: u8 = 4;
/// No train takes this long to pass.
const PATIENCE: Duration = Duration::from_secs(1);
/// The time between measurements. It doubles too, up to 16 minutes, while they agree.
const REST: Duration = Duration::from_secs(15);

/// One packet of a train.
pub enum Car {
    Marker(u8),
    Padding,
}

/// How long one stretch took, and the pair of markers before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spread {
    pub(crate) stretch_us: u32,
    pub(crate) pair_us: u32,
}

/// Times the markers of other sites' trains.
#[derive(Clone, Default)]
pub struct Witness(Table<PeerId, (u16, ArrayVec<Time, { MARKERS as usize }>)>);

impl Witness {
    /// Takes a marker that arrived `at` that time. If it ends a pair, gives the stretch before that.
    pub fn on_marker(&mut self, from: PeerId, train: u16, place: u8, at: Time) -> Option<Spread> {
        if place == 0 {
            self.0.retain(|_, (_, times)| at - times[0] < PATIENCE);
            self.0.insert(from, (train, [at].into_iter().collect()));
            return None;
        }
        // A queue that has dropped a marker has dropped padding too, and one that another has passed
        // was held up elsewhere. Either ends the train.
        let (known, mut times) = self.0.remove(&from)?;
        ((known, times.len()) == (train, place.into())).then(|| times.try_push(at))?.ok()?;
        self.0.insert(from, (train, times.clone()));
        let &[.., first, second, third, _] = &times[..] else { return None };
        let micros = |span: Duration| span.min(PATIENCE).as_micros() as u32;
        let spread = Spread { stretch_us: micros(third - second), pair_us: micros(second - first) };
        (place % 2 == 1).then_some(spread)
    }
}

#[derive(Clone, Default)]
pub struct Gauge {
    pub due: Time,
    train: u16,
    /// Of the measurement that is under way.
    samples: Option<Vec<Spread>>,
    vain_trains: u8,
    agreements: u8,
    /// Whether the last measurement disagreed with what was known.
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
        self.samples.get_or_insert_default();
        let cars = (0..MARKERS).flat_map(|place| {
            let padding = if place > 0 && place % 2 == 0 { PACKETS } else { 0 };
            (0..padding).map(|_| Car::Padding).chain([Car::Marker(place)])
        });
        (self.train, cars)
    }

    /// Waits longer and longer, until a train brings something.
    pub fn put_off(&mut self, now: Time) {
        let doublings = self.vain_trains.saturating_sub(QUICK_TRAINS);
        self.due = now + Backoff::new(SPACING, 12).wait(doublings);
        self.vain_trains = self.vain_trains.saturating_add(1);
    }

    /// Gives up the measurement that is under way, if any, and rests.
    pub fn abandon(&mut self, now: Time) {
        if self.samples.take().is_some() {
            self.due = now + if self.finding.is_some() { REST } else { PATIENCE };
        }
    }

    /// Takes a witness's word. The view has the line as `listed`.
    pub fn on_spread(&mut self, cx: &mut Cx, spread: Spread, listed: Option<Speed>) {
        let Some(samples) = &mut self.samples else { return };
        samples.push(spread);
        (self.vain_trains, self.due) = (0, self.due.min(cx.now + SPACING));
        if let Some(samples) =
            self.samples.take_if(|samples| samples.len() == SAMPLES || are_clear(samples))
        {
            self.conclude(cx.now, &samples, listed);
            cx.mark(if self.finding == Some(None) { "line-is-ample" } else { "line-is-thin" });
        }
    }

    fn conclude(&mut self, now: Time, samples: &[Spread], listed: Option<Speed>) {
        let stretch = usual(samples.iter().map(|it| it.stretch_us.into()).collect());
        let pair = usual(samples.iter().map(|it| it.pair_us.into()).collect());
        let speed = Speed::of_bits(8_000_000 * STRETCH_BYTES / stretch.max(1));
        let is_lines_doing = stretch > 2 * (PACKETS as u64 + 1) * pair;
        // Each change takes a view, and may move roles.
        let is_near = |listed: &Speed| listed.bits().abs_diff(speed.bits()) < listed.bits() / 6;
        let is_thin = is_lines_doing && speed.is_thin();
        let finding = listed.filter(is_near).or(is_thin.then_some(speed));
        self.agreements = if finding == listed { self.agreements.saturating_add(1) } else { 0 };
        self.due = now + Backoff::new(REST, 6).wait(self.agreements);
        // One odd measurement does not undo an earlier one.
        let is_doubted = (listed.is_some() || self.finding.is_some()) && finding != listed;
        let was_doubted = core::mem::replace(&mut self.is_doubted, is_doubted);
        self.finding = Some(if is_doubted && !was_doubted { listed } else { finding });
    }
}

/// Whether a train's worth of long stretches agree within a tenth, as no chance delays do. Such a
/// line may be too full for another train by the time that it leaves.
fn are_clear(samples: &[Spread]) -> bool {
    let least = samples.iter().map(|it| it.stretch_us).min().unwrap_or(0);
    samples.len() >= STRETCHES.into()
        && least >= CLEAR_STRETCH_US
        && samples.iter().all(|it| it.stretch_us - least <= least / 10)
}

/// The mean of the middle half.
fn usual(mut samples: Vec<u64>) -> u64 {
    samples.sort_unstable();
    let middle = &samples[samples.len() / 4..samples.len() - samples.len() / 4];
    middle.iter().sum::<u64>() / middle.len() as u64
}
