//! Holds results back for as long as a spinning disk would take, for benchmarks.

use selvedge_types::disk::{DiskDone, DiskOp, DiskReply};
use selvedge_types::spindle::Spindle;
use std::time::{Duration, Instant};

const SEEK: Duration = Duration::from_millis(8);
const BYTES_PER_S: f64 = 150e6;

pub struct Spinning {
    spindle: Spindle,
    free_at: Instant,
}

impl Spinning {
    pub fn new() -> Spinning {
        Spinning { spindle: Spindle::default(), free_at: Instant::now() }
    }

    /// When the disk has done `op`, after all that came before it.
    pub fn end_of(&mut self, op: &DiskOp, done: &DiskDone) -> Instant {
        let bytes = match (op, &done.result) {
            (DiskOp::Append { parts, .. }, _) => parts.iter().map(|part| part.len()).sum(),
            (_, Ok(DiskReply::Data(bytes))) => bytes.len(),
            _ => 0,
        };
        let seek = SEEK * u32::from(self.spindle.seeks(op));
        let transfer = Duration::from_secs_f64(bytes as f64 / BYTES_PER_S);
        self.free_at = self.free_at.max(Instant::now()) + seek + transfer;
        self.free_at
    }
}
