//! What learning, fetching and serving share.

use crate::{Notice, Tuning};
use alloc::{collections::VecDeque, sync::Arc};
use selvedge_store::{Pace, Segments};
use selvedge_types::net::Endpoint;
use selvedge_types::{Duration, Hash, PeerId, SlotConfig, SlotId, Time};
use selvedge_view::View;

/// What a body costs against the bandwidth limit besides its bytes.
const PER_BODY: u64 = 1024;

/// Who waits for the store.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Ticket {
    Peer(u64),
    Learn(SlotId, u64),
    Fetched,
    Serve(Endpoint, Hash),
}

#[derive(Clone)]
pub(crate) struct Holder {
    pub tuning: Tuning,
    pub slots: u32,
    pub store: Segments<Ticket>,
    /// While the view lists this very process.
    pub seat: Option<(Arc<View>, PeerId)>,
    /// Repair goes slowly until then.
    busy_until: Time,
    pub notices: VecDeque<Notice>,
}

impl Holder {
    pub fn new(store: Segments<Ticket>, slots: u32, tuning: Tuning) -> Holder {
        Holder { tuning, slots, store, seat: None, busy_until: Time(0), notices: VecDeque::new() }
    }

    /// The slot's config, once this process may speak for what its disk has.
    pub fn config(&self, slot: SlotId) -> Option<SlotConfig> {
        let (view, _) = self.seat.as_ref().filter(|_| self.store.is_open())?;
        (slot.0 < view.slot_count()).then(|| view.slot(slot))
    }

    pub fn endpoint(&self, peer: PeerId) -> Option<Endpoint> {
        self.seat.as_ref()?.0.endpoint(peer)
    }

    pub fn note_request(&mut self, now: Time) {
        self.busy_until = now + Duration::from_secs(1);
    }

    /// Counts a body against the limit that applies now.
    pub fn charge(&self, pace: &mut Pace, now: Time, bytes: u64) {
        let Tuning { repair_bytes_per_s: calm, busy_repair_bytes_per_s: busy, .. } = self.tuning;
        pace.charge(now, bytes + PER_BODY, if now < self.busy_until { busy } else { calm });
    }
}
