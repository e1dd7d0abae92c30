//! Which chunks draw more reads than one peer should serve.

use selvedge_types::{Cx, Duration, Hash, Table, Time};

const PERIOD: Duration = Duration::from_secs(1);

/// A read costs about as much as this many more bytes would, for the packets.
const READ_BYTES: u64 = 32 << 10;

/// What one chunk may take of a peer in a period, and of one that is overloaded.
const SHARE: u64 = 32 << 20;
const OVERLOADED_SHARE: u64 = 2 << 20;

/// The bytes served of each chunk in this period.
#[derive(Default)]
pub struct Heat {
    bytes: Table<Hash, u64>,
    ends: Time,
}

impl Heat {
    /// Counts a read of a chunk that `sharers` peers serve. Returns how many its reads call for.
    pub fn count(&mut self, cx: &Cx, hash: Hash, bytes: usize, sharers: u8) -> u8 {
        if cx.now >= self.ends {
            self.bytes.shrink_to(self.bytes.len());
            self.bytes.clear();
            self.ends = cx.now + PERIOD;
        }
        let served = self.bytes.entry(hash).or_default();
        // A first read is no sign of more, however large the chunk.
        let earlier = core::mem::replace(served, *served + bytes as u64 + READ_BYTES);
        let is_overloaded = cx.sender.shed_below > 0 || cx.sender.send_interval_ms > 0;
        let share = if is_overloaded { OVERLOADED_SHARE } else { SHARE };
        (1 + earlier * u64::from(sharers) / share).try_into().unwrap_or(u8::MAX)
    }
}
