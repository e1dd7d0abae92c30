//! Notes in the journal that the last batch of chunks is durable, if no other has followed it.
//!
//! Nothing else outlasts a power cut to say so, and a start would take its rot for a torn write.

use super::LocalStore;
use selvedge_types::disk::DiskState;
use selvedge_types::{Duration, Time};

/// The probe of an idle disk wakes the peer often enough, so this needs no deadline.
const AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Quiet {
    /// How many bytes the chunk store had written at the last flush.
    written: u64,
    /// Since when, until that has been noted.
    since: Option<Time>,
}

impl LocalStore {
    pub(super) fn note_last_batch(&mut self, now: Time) {
        let (written, _) = self.chunks.store().traffic();
        if core::mem::replace(&mut self.quiet.written, written) != written {
            self.quiet.since = Some(now);
        }
        let may_write = self.me.is_some() && self.gauge.health.state == DiskState::Sound;
        if self.quiet.since.take_if(|since| may_write && now >= *since + AFTER).is_some() {
            self.replicas.record_takedowns(self.replicas.takedowns(), self.chunks.extent());
        }
    }
}
