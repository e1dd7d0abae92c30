//! Tells a fast stream of bytes from ordinary traffic.

use std::time::Instant;

/// How many bytes have passed lately.
pub struct Pace {
    /// More than this much a second is fast.
    limit: usize,
    second: Instant,
    /// In the second that began then, and in the one before.
    bytes: [usize; 2],
}

impl Pace {
    /// Counts from `now`. More than `limit` bytes in a second are fast.
    pub fn new(now: Instant, limit: usize) -> Pace {
        Pace { limit, second: now, bytes: [0; 2] }
    }

    /// Counts `bytes`, and says whether this second or the last has been fast.
    pub fn count(&mut self, now: Instant, bytes: usize) -> bool {
        match (now - self.second).as_secs() {
            0 => {}
            1 => (self.second, self.bytes) = (now, [0, self.bytes[0]]),
            _ => (self.second, self.bytes) = (now, [0; 2]),
        }
        self.bytes[0] += bytes;
        self.bytes.iter().any(|&bytes| bytes > self.limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_stream_is_fast_for_the_second_that_passes_the_limit_and_the_next() {
        let start = Instant::now();
        let mut pace = Pace::new(start, 100);
        let mut at = |ms, bytes| pace.count(start + Duration::from_millis(ms), bytes);
        assert!(!at(0, 100) && !at(1000, 100));
        assert!(at(1500, 1) && at(2500, 1));
        assert!(!at(3500, 1));
    }
}
