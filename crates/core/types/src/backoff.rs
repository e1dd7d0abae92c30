//! Waits that double.

use crate::Duration;

/// Exponential backoff, with a limit.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first: Duration,
    most_doublings: u32,
}

impl Backoff {
    /// Waits that begin at `first`, and double at most so many times.
    pub const fn new(first: Duration, most_doublings: u32) -> Backoff {
        Backoff { first, most_doublings }
    }

    /// The wait that follows this many earlier ones.
    pub fn wait(self, earlier: impl Into<u32>) -> Duration {
        self.first.saturating_mul(2u32.saturating_pow(earlier.into().min(self.most_doublings)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_double_up_to_the_limit() {
        let backoff = Backoff::new(Duration::from_secs(3), 2);
        assert_eq!([0, 1, 2, 3, u32::MAX].map(|n| backoff.wait(n).as_secs()), [3, 6, 12, 12, 12]);
    }
}
