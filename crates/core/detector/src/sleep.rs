//! Notices that the machine has slept with its monotonic clock stopped.

use selvedge_types::{Cx, Duration, Time};

/// A shorter sleep fits in the margin of a proof's life.
const SHORTEST: Duration = Duration::from_millis(100);

/// Both clocks at the last input.
#[derive(Clone, Default)]
pub(crate) struct Sleep(Option<(Time, u64)>);

impl Sleep {
    /// Whether the clocks have parted since the last call. A wall clock that was set back may hide
    /// a sleep. Either way it may only have been set, and then the mistake costs one proof.
    pub fn has_ended(&mut self, cx: &Cx) -> bool {
        self.0.replace((cx.now, cx.wall_ms)).is_some_and(|(then, wall_ms)| {
            let counted = cx.now - then;
            let expected = Duration::from_millis(wall_ms).saturating_add(counted);
            Duration::from_millis(cx.wall_ms).abs_diff(expected) > counted / 16 + SHORTEST
        })
    }
}
