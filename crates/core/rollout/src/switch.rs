//! The change to a new release of Selvedge, whose peers can't work with those of this one.
//!
//! The decision is one write, which finishes the rollout. So any host that runs the new release is
//! proof of it, and can tell those that the role no longer reaches.

use crate::turns::word_of_three_copies;
use crate::{Change, Host, Plan};
use alloc::{format, string::String};
use selvedge_types::Duration;

/// From the decision to the switch. Each host reports twice or more in that time.
const NOTICE_MS: u64 = 3_000;
/// A busy fabric always has some long request, so it waits no longer for a moment without one.
const LINGER_MS: u64 = 120_000;

impl Host {
    /// Whether it has fetched the program of this `attempt`, and found it to be of a later release.
    pub(crate) fn awaits_switch(&self, attempt: u64) -> bool {
        self.report.attempt == attempt && matches!(self.report.change, Some(Change::Switches(_)))
    }
}

impl Plan {
    /// Decides on the switch if it would leave no peer behind that is up, or says what to wait for.
    pub(crate) fn try_switch(&mut self, present: &[&Host], now_ms: u64) -> Result<(), String> {
        if let Some(slow) = present.iter().find(|it| !it.awaits_switch(self.attempt)) {
            return Err(format!("{} to fetch the program", slow.report.name));
        }
        let fabric_up = word_of_three_copies(present, now_ms)?.fabric_up;
        let fresh = present.iter().filter(|it| it.is_fresh(now_ms));
        match fabric_up.saturating_sub(fresh.map(|it| it.report.peers_up).sum()) {
            0 => {}
            others => {
                return Err(format!(
                    "{others} peers that are up to follow the rollout, or to stop"
                ));
            }
        }
        let long: usize = present.iter().map(|it| it.report.long_requests).sum();
        if let Some(trial) = self.trial.as_mut().filter(|_| long > 0)
            && now_ms.abs_diff(*trial.lingers_since_ms.get_or_insert(now_ms)) < LINGER_MS
        {
            return Err(format!("{long} long HTTP requests to end, for two minutes at most"));
        }
        self.finished = self.trial.take().map(|it| it.release);
        self.switch_ms = Some(now_ms + NOTICE_MS);
        Ok(())
    }

    /// The time that was left when this answer was given.
    pub(crate) fn until_switch(&self) -> Duration {
        let left = self.switch_ms.unwrap_or(0).saturating_sub(self.now_ms);
        Duration::from_millis(left.min(NOTICE_MS))
    }
}
