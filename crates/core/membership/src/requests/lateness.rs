//! Learns from an acknowledgement that came too late how long to wait for that rank.
//!
//! Otherwise a peer whose round trip to the proposer outlasts its timeout would take the proposer
//! for silent every time, and its own ballots would keep the proposer from ever finishing one.

use selvedge_types::net::SocketAddr;
use selvedge_types::{Duration, Time};

/// A rank that has been paused must not be given that long.
const LONGEST: Duration = Duration::from_secs(2);
const REMEMBERED: Duration = Duration::from_secs(10);

/// One submission.
#[derive(Clone, Copy)]
pub(super) struct Sent {
    pub id: u64,
    pub to: SocketAddr,
    pub at: Time,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Lateness {
    /// The last submission that timed out.
    overdue: Option<Sent>,
    /// The last that was acknowledged after that, and how long it took.
    late: Option<(Sent, Duration)>,
}

impl Lateness {
    pub fn on_timeout(&mut self, sent: Sent) {
        self.overdue = Some(sent);
    }

    pub fn on_acknowledged(&mut self, now: Time, id: u64) {
        if let Some(sent) = self.overdue.take_if(|sent| sent.id == id) {
            self.late = Some((sent, now - sent.at)).filter(|(_, taken)| *taken < LONGEST);
        }
    }

    /// The least that the rank at `address` should be given.
    pub fn least_timeout(&self, now: Time, address: SocketAddr) -> Duration {
        let late = self.late.filter(|(sent, _)| sent.to == address && now - sent.at < REMEMBERED);
        late.map_or(Duration::ZERO, |(_, taken)| taken * 3 / 2)
    }
}
