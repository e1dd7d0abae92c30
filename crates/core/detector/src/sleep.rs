//! Notices that the machine has slept with its monotonic clock stopped.

use selvedge_types::{Cx, Duration, Time};

/// A shorter sleep fits in the margin of a proof's life.
const SHORTEST: Duration = Duration::from_millis(100);

/// Both clocks at the last input.
#[derive(Clone, Default)]
pub(crate) struct Sleep(Option<(Time, u64)>);

impl Sleep {
    /// If the clocks have parted since the last call, by how much the wall clock is ahead. One that
    /// was set back may hide a sleep. Either way it may only have been set, and then the mistake
    /// costs one proof.
    pub fn ended(&mut self, cx: &Cx) -> Option<Duration> {
        let (then, wall_ms) = self.0.replace((cx.now, cx.wall_ms))?;
        let (counted, shown) = (cx.now - then, Duration::from_millis(cx.wall_ms));
        let expected = Duration::from_millis(wall_ms).saturating_add(counted);
        (shown.abs_diff(expected) > counted / 16 + SHORTEST).then(|| shown.saturating_sub(expected))
    }
}
