//! The cores and the disk of one machine that runs every site.
//!
//! Sites can't touch anything in common within a window. So each adds up the work that it has
//! asked for, and between windows the sums join two queues, whose length all later work waits for.

use super::clock::Nanos;
use super::hardware::Usage;

/// Time on a core, and on a disk.
#[derive(Clone, Copy, Default)]
pub struct Effort {
    pub cpu: Nanos,
    pub disk: Nanos,
}

#[derive(Default)]
pub struct SharedHost {
    /// How long work that is asked for now waits.
    pub wait: Effort,
    /// When the work so far will be done.
    done_at: Effort,
    pub usage: Usage,
}

impl SharedHost {
    /// Takes what the sites asked for between `start` and `end`.
    pub fn charge(&mut self, cores: u32, start: Nanos, end: Nanos, asked: Effort) {
        self.usage.add(start, asked.cpu);
        let Effort { cpu, disk } = &mut self.done_at;
        *cpu = start.max(*cpu) + asked.cpu / u64::from(cores);
        *disk = start.max(*disk) + asked.disk;
        self.wait = Effort { cpu: cpu.saturating_sub(end), disk: disk.saturating_sub(end) };
    }
}
