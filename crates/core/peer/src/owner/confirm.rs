//! An experiment: reads that the owner confirms with a replica, or answers under a lease.

use super::activation::{Activation, config};
use crate::holding::Caller;
use crate::replication::Step;
use crate::shelf::Shelf;
use alloc::collections::VecDeque;
use selvedge_types::request::Say;
use selvedge_types::{Cx, Duration, Generation, PeerId, Time};

/// A new owner waits this long for its predecessor's lease to run out.
pub const LEASE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Confirms {
    /// Each read, with when it ran and the index that must commit first.
    waiting: VecDeque<(Time, u64, Caller, Say)>,
    pub wanted: bool,
    lease_until: Time,
}

impl Activation {
    pub fn confirm_read(&mut self, cx: &mut Cx, index: u64, caller: Caller, say: Say) {
        let left = self.confirms.lease_until - cx.now;
        if cx.probe.tries("free-lease") || cx.probe.tries("lease") && !left.is_zero() {
            self.confirms.wanted |= left < LEASE / 2 && cx.probe.tries("lease");
            self.gate.answer(cx, index, caller, say);
        } else {
            self.confirms.wanted = true;
            self.confirms.waiting.push_back((cx.now, index, caller, say));
        }
    }

    pub fn ask_to_confirm(&mut self, cx: &mut Cx, shelf: &Shelf) {
        if core::mem::take(&mut self.confirms.wanted) {
            self.broadcast(cx, shelf, Step::Confirm(cx.now), |_| true);
        }
    }

    pub fn on_confirmed(
        &mut self,
        cx: &mut Cx,
        shelf: &Shelf,
        from: PeerId,
        (asked, seal): (Time, Generation),
    ) {
        let agrees = |peer| peer == from || Some(peer) == shelf.me;
        if seal <= self.generation
            && config(shelf, self.slot).is_some_and(|it| it.is_quorum(agrees))
        {
            self.confirms.lease_until = self.confirms.lease_until.max(asked + LEASE);
            while let Some((_, index, caller, say)) =
                self.confirms.waiting.pop_front_if(|(ran, ..)| *ran <= asked)
            {
                self.gate.answer(cx, index, caller, say);
            }
        }
    }
}
