//! Asks a disk that nothing else has used whether it still answers.

use selvedge_store::{Extent, Lsn};
use selvedge_types::disk::{Area, DiskDone, DiskError, DiskOp, DiskTag};
use selvedge_types::{Cx, Duration, Time};

/// With the limit on a stall, a disk that is ready has answered within 5 s.
const EVERY: Duration = Duration::from_secs(2);
/// After a probe that failed.
const AGAIN: Duration = Duration::from_millis(500);
/// A probe is made up to this much sooner if the peer is awake anyway.
const EARLY: Duration = Duration::from_millis(400);

/// No journal's operation has this tag.
pub const PROBE: DiskTag = DiskTag { area: Area::Roles, id: u64::MAX - 2 };

#[derive(Default)]
pub struct Pulse {
    /// When the last probe began, or the disk last answered otherwise.
    last: Time,
    /// What it had done by then.
    progress: Option<(Lsn, Extent, u64)>,
    is_probing: bool,
    /// Why the last probe failed, and whether the one before it did too.
    failure: Option<(DiskError, bool)>,
}

impl Pulse {
    /// Takes how far the stores are durable, and how many slow reads have ended. A disk that
    /// moves any of these on has answered, however busy it is.
    pub fn flush(&mut self, cx: &mut Cx, progress: (Lsn, Extent, u64)) {
        if self.progress.replace(progress) != Some(progress) && self.failure.is_none() {
            self.last = cx.now;
        }
        if cx.now + EARLY >= self.deadline() {
            (self.last, self.is_probing) = (cx.now, true);
            cx.disk(PROBE, DiskOp::Probe);
        }
    }

    pub fn on_probed(&mut self, done: DiskDone) {
        self.is_probing = false;
        self.failure = done.result.err().map(|error| (error, self.failure.is_some()));
    }

    pub fn deadline(&self) -> Time {
        match (self.is_probing, &self.failure) {
            (true, _) => Time::NEVER,
            (false, Some(_)) => self.last + AGAIN + EARLY,
            (false, None) => self.last + EVERY,
        }
    }

    /// Since when the disk has answered nothing, though it was asked.
    pub fn silent_since(&self) -> Option<Time> {
        self.is_probing.then_some(self.last)
    }

    /// Why probes fail, if more than one has.
    pub fn failure(&self) -> Option<&DiskError> {
        self.failure.as_ref().filter(|(_, is_repeated)| *is_repeated).map(|(error, _)| error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_store::testing::Bench;
    use selvedge_types::disk::DiskReply;

    /// Flushes every 100 ms for `seconds`, and gives how many probes began.
    fn run(
        pulse: &mut Pulse,
        bench: &mut Bench,
        seconds: u64,
        mut step: impl FnMut(&mut Pulse) -> u64,
    ) -> usize {
        for _ in 0..seconds * 10 {
            bench.now = bench.now + Duration::from_millis(100);
            let durable = (Lsn(step(pulse)), Extent::default(), 0);
            pulse.flush(&mut bench.cx(), durable);
        }
        bench.out.disk.drain(..).count()
    }

    #[test]
    fn a_disk_that_syncs_is_not_probed_and_not_silent_however_long_a_probe_waits() {
        let (mut pulse, mut bench, mut steps) = (Pulse::default(), Bench::new(1), 0);
        let mut syncs_each_second = |_: &mut Pulse| {
            steps += 1;
            steps / 10
        };
        assert_eq!(run(&mut pulse, &mut bench, 10, &mut syncs_each_second), 0);
        assert_eq!(run(&mut pulse, &mut bench, 2, |_| 10), 1);
        assert_eq!(run(&mut pulse, &mut bench, 10, &mut syncs_each_second), 0);
        assert_eq!(pulse.silent_since(), Some(bench.now));
    }

    #[test]
    fn one_failed_probe_is_no_failure() {
        let mut pulse = Pulse::default();
        let [bad, good] = [Err(DiskError::Failed("no".into())), Ok(DiskReply::Done)];
        let fails = [&bad, &good, &bad, &bad, &good].map(|result| {
            pulse.on_probed(DiskDone { tag: PROBE, result: result.clone() });
            pulse.failure().is_some()
        });
        assert_eq!(fails, [false, false, false, true, false]);
    }
}
