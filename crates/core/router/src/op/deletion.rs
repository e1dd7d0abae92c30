//! Making or dropping a pin, and taking a chunk down.
//!
//! Each is an order, and ends only when the caller's own view has it, so that the caller's later
//! requests heed it. The holders of a chunk must then record its takedown too. Under rules 2, views may
//! have forgotten it by then, so it is ordered once more: a cache may have been filled in between.
//!
//! A drop ends only once no slot has two holders that are up and have yet to hear of it, or those could
//! acknowledge another caller's write under the pin.

use super::canvass::Canvass;
use super::{Run, order::Given};
use alloc::format;
use selvedge_types::dating::Stamp;
use selvedge_types::operation::{Done, Failure, Order, Outcome};
use selvedge_types::request::{Refusal, RequestKind};
use selvedge_types::{Bytes, Duration, Hash, OpId, PeerId, ViewVersion};

#[derive(Clone, Debug)]
pub(crate) struct Deletion {
    pub order: Order,
    given: Given,
    /// A view that has the order.
    pub decided: Option<ViewVersion>,
    /// Whether a quorum of holders has the takedown on disk.
    pub is_recorded: bool,
    /// The peers that have the drop.
    canvass: Canvass,
}

impl Deletion {
    pub fn new(order: Order, given: Given) -> Deletion {
        Deletion { order, given, decided: None, is_recorded: false, canvass: Canvass::default() }
    }

    /// Whether it is a drop that only waits for peers to hear of it.
    pub fn is_spreading(&self) -> bool {
        self.decided.is_some() && matches!(self.order, Order::DropPin { .. })
    }

    /// `peer` has answered, and had this view by then.
    pub fn on_view_shown(&mut self, peer: PeerId, version: ViewVersion) {
        if self.decided.is_some_and(|decided| version >= decided) {
            self.canvass.note(peer);
        }
    }

    pub fn drive(&mut self, run: &mut Run) -> Option<Outcome> {
        let Some(decided) = self.decided else { return self.given.drive(&self.as_sent(run), run) };
        if run.view.version() < decided {
            run.blocked(Refusal::CatchingUp);
            return None;
        }
        match &self.order {
            Order::CreatePin { name, fence } | Order::CreatePinSince { name, fence, .. } => {
                let pin = run.view.find_pin(fence.as_ref().map(|fence| &fence.role), name);
                let gone = || Failure::Gone(format!("the pin {name:?} was dropped at once"));
                Some(pin.map(Done::Pinned).ok_or_else(gone))
            }
            Order::TakeDown(hash) if !self.is_recorded => {
                self.is_recorded = record(*hash, run);
                if self.is_recorded && run.view.keeps_takedown(hash) {
                    return Some(Ok(Done::Ordered));
                }
                self.decided.take_if(|_| self.is_recorded)?;
                forget_members(*hash, run);
                self.given.drive(&self.order, run)
            }
            Order::DropPin { .. } if !self.canvass.binds_every_slot(run) => {
                // No cache has this chunk, so each only says when it has the view.
                self.canvass.ask(run, decided, Hash::default());
                None
            }
            _ => Some(Ok(Done::Ordered)),
        }
    }

    fn as_sent(&self, run: &Run) -> Order {
        match self.order.clone() {
            Order::CreatePin { name, fence } => {
                Order::CreatePinSince { name, fence, seen: run.view.version() }
            }
            order => order,
        }
    }

    /// Takes the answer of a peer that wants a date.
    pub fn on_stamp(&mut self, run: &mut Run, peer: PeerId, op: OpId, stamp: Stamp) {
        if self.decided.is_some() {
            run.retry_later(peer, op, Duration::ZERO);
        } else if self.given.on_stamp(run, peer, op, stamp) {
            self.given.ask(&self.as_sent(run), run, peer);
        }
    }

    /// `peer` has said that view `version` has the order.
    pub fn on_ordered(&mut self, run: &mut Run, peer: PeerId, version: ViewVersion) {
        *run.ordered = version.max(*run.ordered);
        if self.decided.is_none() {
            self.decided = Some(version);
            run.contacts.forget(peer);
            if let Order::TakeDown(hash) = self.order {
                forget_members(hash, run);
            }
        }
    }
}

fn forget_members(hash: Hash, run: &mut Run) {
    let config = run.view.slot(hash.slot(run.view.slot_count()));
    config.members().for_each(|member| run.contacts.forget(member));
}

/// Asks the chunk's holders, and says whether a quorum has the takedown on disk.
fn record(hash: Hash, run: &mut Run) -> bool {
    let config = run.view.slot(hash.slot(run.view.slot_count()));
    if config.is_quorum(|peer| run.acked(peer, config.epoch).is_some()) {
        return true;
    }
    run.has_quorum(&config);
    for &peer in &config.up {
        if run.may_ask(peer, config.epoch) {
            run.ask(peer, config.epoch, RequestKind::TakeDown(hash), Bytes::new());
        } else {
            run.is_awaited(peer);
        }
    }
    false
}
