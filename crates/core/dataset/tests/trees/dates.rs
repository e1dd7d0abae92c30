//! The dates that a gateway with a right clock states, whatever clocks the catalog has had.

use crate::memory::{Memory, now};
use selvedge_dataset::{Built, Files, Modified, Options, Result, Source, Version};
use selvedge_types::Rng;

const START_MS: u64 = 1_800_000_000_000;
const YEAR_MS: u64 = 365 * 86_400_000;

const OLD: Modified = Modified { seconds: 1_700_000_000, nanos: 0 };

struct Dated(Files);

impl Source for Dated {
    const IS_DATED: bool = true;

    fn build(self) -> impl futures_util::Stream<Item = Result<Built>> {
        self.0.build()
    }
}

/// A dataset with one file that changes, and one that does not.
struct Gauge {
    fabric: Memory,
    true_ms: u64,
    /// The time of the file that stays.
    same: Modified,
    /// The changing file's time in each version.
    times: Vec<Modified>,
}

impl Gauge {
    fn new() -> Gauge {
        Gauge { fabric: Memory::default(), true_ms: START_MS, same: OLD, times: Vec::new() }
    }

    fn set_catalogs_clock(&self, error_ms: i64) {
        self.fabric.world().lead_ms = self.true_ms.strict_add_signed(error_ms);
    }

    fn publish(&mut self, error_ms: i64, time: Modified) {
        self.set_catalogs_clock(error_ms);
        let mut files = Files::default();
        files.modified = self.same;
        files.file("same", "same").unwrap();
        files.modified = time;
        files.file("new", self.times.len().to_string()).unwrap();
        self.times.push(time);
        now(self.fabric.datasets().publish("obs", Dated(files), Options::default())).unwrap();
    }

    fn stated(&mut self, number: usize) -> Version {
        self.set_catalogs_clock(0);
        let found = now(self.fabric.datasets().resolve("obs", Some(number as u64))).unwrap();
        let (version, wait) = found.version.as_of(self.true_ms, true);
        self.true_ms += wait.as_millis() as u64;
        assert!(wait.as_millis() <= 1000 && version.published_ms <= self.true_ms);
        assert!(version.date().seconds <= Modified::from_ms(self.true_ms).seconds);
        version
    }

    /// The latest version's dates of the file that stays, and of the one that changes.
    fn dates(&mut self) -> [i64; 2] {
        let (version, time) = (self.stated(self.times.len()), *self.times.last().unwrap());
        [self.same, time].map(|it| version.date_of(it).seconds)
    }
}

#[test]
fn a_file_keeps_its_date_through_a_clock_that_was_a_year_ahead() {
    let mut gauge = Gauge::new();
    for error_ms in [0, YEAR_MS as i64, 0, 0] {
        gauge.true_ms += 2000;
        let time = Modified::from_ms(gauge.true_ms);
        gauge.publish(error_ms, time);
        assert_eq!(gauge.dates(), [OLD.seconds, time.seconds]);
    }
}

#[test]
fn a_file_that_a_fast_clock_has_written_keeps_its_date_while_others_change() {
    let mut gauge = Gauge { same: Modified::from_ms(START_MS + YEAR_MS), ..Gauge::new() };
    for _ in 0..4 {
        let time = Modified::from_ms(gauge.true_ms);
        gauge.publish(0, time);
        assert_eq!(gauge.dates(), [Modified::from_ms(START_MS).seconds, time.seconds]);
        gauge.true_ms += 100_000;
    }
}

#[test]
fn dates_that_a_fast_clock_has_raised_are_stated_in_the_past_and_stand_still() {
    let mut gauge = Gauge::new();
    for error_ms in [0, 0, YEAR_MS as i64, YEAR_MS as i64, 0] {
        gauge.publish(error_ms, OLD);
        gauge.true_ms += 100_000;
        let first = gauge.dates();
        gauge.true_ms += 100_000;
        assert_eq!(gauge.dates(), first);
    }
    let [third, last] = [3, 5].map(|it| gauge.stated(it));
    assert!(third.published_ms <= last.published_ms && third.date().seconds < last.date().seconds);
}

#[test]
fn a_mirror_sees_every_change_through_bursts_and_clocks_that_were_ahead_or_behind() {
    for seed in 0..150 {
        let (mut gauge, rng, mut mirrored) = (Gauge::new(), &mut Rng::new(seed), i64::MIN);
        let wrong =
            rng.pick(&[900, 30_000, 100_000, 3_600_000, YEAR_MS as i64]) * rng.pick(&[-1, 1]);
        for step in 0..20 {
            let error_ms = if rng.one_in(3) { wrong } else { 0 };
            for _ in 0..if rng.one_in(40) { 130 } else { 1 + rng.below(2) } {
                let fast = Modified::from_ms(gauge.true_ms + YEAR_MS);
                gauge.publish(error_ms, rng.pick(&[OLD, fast, Modified::from_ms(gauge.true_ms)]));
            }
            gauge.true_ms += rng.pick(&[0, 300, 5000]);
            let [_, date] = gauge.dates();
            assert!(date > mirrored, "seed {seed}, step {step}, a clock off by {wrong} ms");
            mirrored = date;
            gauge.true_ms += rng.pick(&[0, 300, 70_000, 86_400_000]);
        }
    }
}
