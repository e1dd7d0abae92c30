//! Whether a queue is on the process's own line, or at one destination.

use super::Destination;
use selvedge_types::spans::{QUEUE, RECENT};
use selvedge_types::{Duration, Time};

/// A queue on the line delays all destinations, though not by quite the same.
const SPREAD: u32 = 4;

#[derive(Clone, Copy, Debug)]
struct Reading {
    to: Destination,
    at: Time,
    delay: Duration,
}

/// The last queueing delays of the last two destinations on one line.
#[derive(Clone, Debug, Default)]
pub(super) struct Bottleneck {
    last: Option<Reading>,
    other: Option<Reading>,
}

impl Bottleneck {
    /// Notes a part's queueing `delay`, and says whether that may be the line's.
    pub fn is_shared(&mut self, now: Time, to: Destination, delay: Duration) -> bool {
        let before = self.last.replace(Reading { to, at: now, delay });
        self.other = before.filter(|it| it.to != to).or(self.other);
        delay <= QUEUE
            || self.other.is_none_or(|it| now - it.at > RECENT || delay <= SPREAD * it.delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use selvedge_types::PeerId;

    #[test]
    fn a_delay_is_the_lines_unless_another_destination_has_just_had_far_less() {
        let (mut line, ms) = (Bottleneck::default(), Duration::from_millis);
        let mut is_shared = |at, peer, delay| {
            line.is_shared(Time(0) + ms(at), Destination::Peer(PeerId(peer)), ms(delay))
        };
        assert!(is_shared(0, 1, 5));
        assert!(!is_shared(100, 2, 800) && !is_shared(200, 2, 800));
        assert!(is_shared(300, 1, 500) && is_shared(400, 2, 800));
        assert!(is_shared(500, 1, 5) && is_shared(2000, 2, 800));
    }
}
