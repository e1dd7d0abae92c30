//! Measures the time that a thread's own code is to blame for.
//!
//! That is the time in which it computes or sleeps. Waiting for a processor or for memory to be paged
//! in does not count, nor does a pause of the process, or a sound method would be set aside for them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

pub struct Meter {
    stat: File,
    ticks: u64,
}

impl Meter {
    pub fn of_this_thread() -> io::Result<Meter> {
        Ok(Meter { stat: File::open("/proc/thread-self/stat")?, ticks: 0 })
    }

    /// How much counts of the time since the last reading, which was meant to be `interval` ago.
    /// It allocates nothing.
    pub fn read(&mut self, interval: Duration) -> Duration {
        let Some((is_asleep, ticks)) = self.look() else { return interval };
        let used = duration_of(ticks.saturating_sub(std::mem::replace(&mut self.ticks, ticks)));
        if is_asleep { interval } else { used.min(2 * interval) }
    }

    /// For how long the thread has computed, unless it has ended.
    pub fn computed(&self) -> Option<Duration> {
        self.look().map(|(_, ticks)| duration_of(ticks))
    }

    fn look(&self) -> Option<(bool, u64)> {
        let mut buffer = [0; 1024];
        let length = self.stat.read_at(&mut buffer, 0).ok()?;
        let after_name = buffer[..length].rsplit(|&byte| byte == b')').next()?;
        let mut fields = str::from_utf8(after_name).ok()?.split_ascii_whitespace();
        let is_asleep = fields.next()? == "S";
        let (user, system) =
            (fields.nth(10)?.parse::<u64>().ok()?, fields.next()?.parse::<u64>().ok()?);
        Some((is_asleep, user + system))
    }
}

fn duration_of(ticks: u64) -> Duration {
    Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second())
}
