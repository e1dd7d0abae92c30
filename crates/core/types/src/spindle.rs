//! A model of a spinning disk's head, for the simulator and for benchmarks.

use crate::disk::DiskOp;
use smol_str::SmolStr;

/// A read that begins less than this after the last one ended finds its bytes on the same track.
const NEAR_BYTES: u64 = 128 << 10;

/// Where the last read ended. The disk has no cache, and does not reorder.
#[derive(Clone, Debug, Default)]
pub struct Spindle(Option<(SmolStr, u64)>);

impl Spindle {
    /// Runs `op`, and says whether it took a seek. A sync does, and an unsynced append waits in
    /// memory for one.
    pub fn seeks(&mut self, op: &DiskOp) -> bool {
        match op {
            DiskOp::Read { file, offset, len } | DiskOp::ReadUncached { file, offset, len } => {
                let last = self.0.replace((file.clone(), offset.saturating_add((*len).into())));
                !last.is_some_and(|(last, end)| {
                    last == *file && offset.checked_sub(end).is_some_and(|gap| gap < NEAR_BYTES)
                })
            }
            DiskOp::Append { sync: false, .. } | DiskOp::Survey => false,
            DiskOp::Append { .. } | DiskOp::Remove { .. } | DiskOp::List { .. } | DiskOp::Probe => {
                self.0 = None;
                true
            }
        }
    }
}

#[test]
fn only_a_read_that_goes_on_from_the_last_takes_no_seek() {
    let read = |file: &str, offset| DiskOp::Read { file: file.into(), offset, len: 100 };
    let sync = DiskOp::Append { file: "a".into(), parts: Default::default(), sync: true };
    let ops = [read("a", 0), read("a", 150), read("a", 0), read("b", 100), sync, read("b", 200)];
    let mut spindle = Spindle::default();
    assert_eq!(ops.map(|op| spindle.seeks(&op)), [true, false, true, true, true, true]);
}
