//! Which requests for files and datasets wait for a full line. Each has many chunks under way, so a
//! few of them would pass for a flood if those were counted.

use selvedge_live::PeerHandle;
use selvedge_types::file;
use selvedge_types::operation::{Operation, Outcome};
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// As many as a program may have in flight, and be only slowed down.
const MOST_WAITING: usize = 128;

pub struct Transfers(Arc<Semaphore>);

impl Default for Transfers {
    fn default() -> Transfers {
        Transfers(Arc::new(Semaphore::new(MOST_WAITING)))
    }
}

impl Transfers {
    pub fn begin(&self) -> Transfer {
        Transfer(self.0.clone().try_acquire_owned().ok().map(Arc::new))
    }
}

/// One request. It keeps its place among those that wait until its last clone has gone.
#[derive(Clone)]
pub struct Transfer(Option<Arc<OwnedSemaphorePermit>>);

impl Transfer {
    pub fn waits_for_line(&self) -> bool {
        self.0.is_some()
    }

    /// Reads or writes one of its chunks.
    pub fn execute(
        &self,
        peer: PeerHandle,
        it: Operation,
    ) -> impl Future<Output = Outcome> + use<> {
        file::in_turn(it, self.waits_for_line(), move |it| peer.execute(it), tokio::time::sleep)
    }
}

#[test]
fn only_the_requests_past_the_limit_are_refused_at_a_full_line() {
    let transfers = Transfers::default();
    let mut begun = Vec::from_iter((0..128).map(|_| transfers.begin()));
    assert!(begun.iter().all(Transfer::waits_for_line) && !transfers.begin().waits_for_line());
    begun.pop();
    assert!(transfers.begin().waits_for_line());
}
