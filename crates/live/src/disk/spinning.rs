//! Holds results back for as long as a spinning disk would take, for benchmarks.

use selvedge_types::disk::{DiskDone, DiskOp, DiskReply, DiskTag};
use selvedge_types::spindle::Spindle;
use std::time::{Duration, Instant};

const SEEK: Duration = Duration::from_millis(8);
const BYTES_PER_S: f64 = 150e6;

pub struct Spinning {
    spindle: Spindle,
    free_at: Instant,
    begun: Vec<(DiskTag, Instant)>,
}

impl Spinning {
    pub fn new() -> Spinning {
        Spinning { spindle: Spindle::default(), free_at: Instant::now(), begun: Vec::new() }
    }

    /// The real operation's time is a part of the modelled one's, and does not add to it.
    pub fn begin(&mut self, tag: DiskTag) {
        self.begun.push((tag, Instant::now()));
    }

    /// When the disk has done `op`, after all that came before it.
    pub fn end_of(&mut self, op: &DiskOp, done: &DiskDone) -> Instant {
        let bytes = match (op, &done.result) {
            (DiskOp::Append { parts, .. }, _) => parts.iter().map(|part| part.len()).sum(),
            (_, Ok(DiskReply::Data(bytes))) => bytes.len(),
            _ => 0,
        };
        let begun = self.begun.extract_if(.., |it| it.0 == done.tag).next();
        let seek = SEEK * u32::from(self.spindle.seeks(op));
        let transfer = Duration::from_secs_f64(bytes as f64 / BYTES_PER_S);
        self.free_at =
            self.free_at.max(begun.map_or_else(Instant::now, |it| it.1)) + seek + transfer;
        self.free_at
    }
}
