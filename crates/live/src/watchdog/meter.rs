//! Measures the time that a thread's own code is to blame for.
//!
//! That is the time in which it computes or sleeps. Waiting for a processor or for memory to be paged
//! in does not count, nor does a pause of the process, or a sound method would be set aside for them.

use std::time::Duration;

pub struct Meter {
    stat: String,
    ticks: u64,
}

impl Meter {
    pub fn of_this_thread() -> Meter {
        let id = rustix::thread::gettid().as_raw_nonzero();
        Meter { stat: format!("/proc/self/task/{id}/stat"), ticks: 0 }
    }

    /// How much counts of the time since the last reading, which was meant to be `interval` ago.
    pub fn read(&mut self, interval: Duration) -> Duration {
        let Some((is_asleep, ticks)) = self.look() else { return interval };
        let used = ticks.saturating_sub(std::mem::replace(&mut self.ticks, ticks));
        let used = Duration::from_millis(used * 1000 / rustix::param::clock_ticks_per_second());
        if is_asleep { interval } else { used.min(2 * interval) }
    }

    fn look(&self) -> Option<(bool, u64)> {
        let stat = std::fs::read_to_string(&self.stat).ok()?;
        let mut fields = stat.rsplit_once(") ")?.1.split(' ');
        let is_asleep = fields.next()? == "S";
        let (user, system) =
            (fields.nth(10)?.parse::<u64>().ok()?, fields.next()?.parse::<u64>().ok()?);
        Some((is_asleep, user + system))
    }
}
