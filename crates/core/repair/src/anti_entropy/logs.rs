//! Compares the seals and logs that reports list with this peer's own, in steps.
//!
//! The answers to one batch of questions can list every role that the peer is to hold.

use super::{AntiEntropy, Progress};
use alloc::collections::BTreeSet;
use selvedge_holder::local_store::LocalStore;
use selvedge_holder::replication::Pulls;
use selvedge_types::{Cx, Duration, SlotId, Time};

/// A step takes some milliseconds if all its roles are new.
const ROLES_PER_STEP: usize = 1024;
const STEP: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Unread {
    /// The slots whose reports wait for a later step.
    slots: BTreeSet<SlotId>,
    /// How many roles this step has compared, and when it ends if that is all that it may.
    compared: usize,
    step_ends: Option<Time>,
}

impl Unread {
    pub fn deadline(&self) -> Time {
        self.step_ends.unwrap_or(Time::NEVER)
    }
}

impl AntiEntropy {
    /// Takes the seals that the slot's reports list and asks for newer logs, as far as this peer's
    /// own are at hand.
    pub(super) fn compare_logs(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        pulls: &mut Pulls,
        slot: SlotId,
    ) {
        let Some(round) = self.rounds.get_mut(&slot) else { return };
        for (source, progress) in &mut round.sources {
            let Progress::Taking { logs, unread, .. } = progress else { continue };
            if self.unread.step_ends.is_some() {
                self.unread.slots.extend((!unread.is_empty()).then_some(slot));
                continue;
            }
            self.unread.compared += unread.len();
            self.unread.step_ends = (self.unread.compared >= ROLES_PER_STEP).then(|| cx.now + STEP);
            for (role, seal, last) in core::mem::take(unread) {
                if !store.replicas.fetch_later(&role) {
                    unread.push((role, seal, last));
                    continue;
                }
                store.replicas.seal(&role, seal);
                if store.replicas.last_of(&role) < last {
                    pulls.queue(&role, *source, last);
                    logs.push((role, last));
                    round.copying_since.get_or_insert(cx.now);
                }
            }
        }
        self.review(cx, store, slot);
    }

    /// Takes the next step, if that is due.
    pub(super) fn compare_more(&mut self, cx: &mut Cx, store: &mut LocalStore, pulls: &mut Pulls) {
        if self.unread.step_ends.take_if(|at| *at <= cx.now).is_some() {
            self.unread.compared = 0;
            while self.unread.step_ends.is_none()
                && let Some(slot) = self.unread.slots.pop_first()
            {
                self.compare_logs(cx, store, pulls, slot);
            }
        }
    }
}
