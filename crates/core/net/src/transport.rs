//! Which links add a QUIC connection to their TCP one.

use selvedge_types::Duration;
use selvedge_types::net::{Frame, Protocol};

/// Over a shorter round trip, TCP learns the path and mends a loss quickly, and takes less CPU.
pub const DISTANT: Duration = Duration::from_millis(3);

/// A frame of this size needs more than TCP's first window.
const LARGE_BYTES: usize = 14 << 10;
/// So many small frames that someone waits for show that a link is in steady use.
const STEADY_FRAMES: u8 = 8;

/// What a link has carried, in both directions.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage(u8);

impl Usage {
    /// Counts a frame.
    pub fn note(&mut self, frame: &Frame) {
        use Protocol::{Answer, Path, Replication, Request};
        let is_awaited = |it| matches!(it, Request | Answer | Replication | Path);
        if self.is_worth_quic() || frame.body.len() >= LARGE_BYTES {
            self.0 = STEADY_FRAMES;
        } else if frame.open().is_ok_and(|envelope| is_awaited(envelope.protocol)) {
            self.0 += 1;
        }
    }

    /// Whether a distant link is worth a second handshake and its memory. Most links only ever
    /// carry upkeep, for which nobody waits.
    pub fn is_worth_quic(self) -> bool {
        self.0 >= STEADY_FRAMES
    }
}
