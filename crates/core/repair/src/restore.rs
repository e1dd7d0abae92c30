//! The start of a peer whose folder an operator has put back from a backup of the whole fabric.
//!
//! The fabric ran on after the backup, and outside resources and clients remember its generations,
//! effect numbers and pins. All of those grow with the view's version. So the peer takes up no slot
//! until the fabric has skipped the versions that may have been used.

use crate::anti_entropy::CopyState;
use alloc::vec::Vec;
use selvedge_holder::local_store::LocalStore;
use selvedge_types::{Cx, History, PeerId, SlotConfig, SlotId, TrustLevel, ViewVersion};
use selvedge_view::{View, skip_target};

/// What is left of a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restoring {
    /// The fabric has yet to skip the views since the backup.
    Skipping,
    /// The folder has slots that are in doubt, until they have been compared with the other holders'.
    Comparing,
}

/// Follows the restore of this peer's folder from a backup.
pub struct Restore {
    /// How far it has got.
    pub stage: Restoring,
    has_asked: bool,
    /// The folder's slots that may still be in doubt, once the peer has taken them up.
    doubted: Option<Vec<SlotId>>,
}

impl Restore {
    /// One that has got as far as `stage`.
    pub fn new(stage: Restoring) -> Restore {
        Restore { stage, has_asked: false, doubted: None }
    }

    /// Call it with each view, and the newest one's history.
    pub fn on_view(&mut self, view: &View, history: History) {
        if !history.at(view.version()).is_pending() {
            self.stage = Restoring::Comparing;
        }
    }

    /// The version to ask for, the first time.
    pub fn request(&mut self, cx: &mut Cx, view: &View) -> Option<ViewVersion> {
        if core::mem::replace(&mut self.has_asked, true) {
            return None;
        }
        Some(skip_target(cx, cx.sender.history.source(), view.version()))
    }

    /// Whether the operator's word is needed no longer. It covers the backup, and no later fault.
    pub fn is_over(&mut self, store: &LocalStore) -> bool {
        if store.me().is_none() {
            return false;
        }
        let all = || store.slots.iter().map(|(slot, _)| slot).collect();
        let doubted = self.doubted.get_or_insert_with(all);
        let trust_level = |slot| store.slots.get(slot).map(|held| held.trust_level);
        while doubted.pop_if(|slot| trust_level(*slot) != Some(TrustLevel::Doubted)).is_some() {}
        doubted.is_empty()
    }
}

/// Whether the fabric may be a restored one that has yet to skip. A new peer has no mark, nor has
/// one whose archive was lost. But neither can be handed a slot, or catch up on one, until the marked
/// holders have taken theirs up.
pub fn may_precede_skip(store: &LocalStore) -> bool {
    let Some(me) = store.me() else { return true };
    !store.slots.iter().any(|(_, held)| {
        held.trust_level != TrustLevel::Blank
            && held.config.holders.contains(&me)
            && held.config.missing.is_empty()
    })
}

/// Whether a restored holder that has taken these `copies` has everything. A restored folder is in
/// doubt as after a loss of power, but the operator has vouched for it. One archive may be lost.
pub fn is_vouched_for(config: &SlotConfig, copies: &[(PeerId, CopyState)]) -> bool {
    let has_answered = |holder: &PeerId| copies.iter().any(|(peer, _)| peer == holder);
    let is_blank = |(peer, copy): &&(PeerId, CopyState)| {
        config.holders.contains(peer) && copy.trust_level == TrustLevel::Blank
    };
    config.missing.is_empty()
        && config.holders.iter().all(has_answered)
        && copies.iter().filter(is_blank).count() <= 1
}
