//! Asking the whole roster for leftovers, before a slot that no holder can vouch for is believed.
//!
//! What a slot acknowledged is on two of its holders, with one exception: a sole holder's second
//! copy is on the incoming holder, whose move may have been cancelled since. No view says where
//! that is. Without this wait, the slot would deny such a chunk, or run a role without its log.

use crate::anti_entropy::{AntiEntropyMessage, CopyState};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use selvedge_holder::local_store::LocalStore;
use selvedge_types::net::Lane;
use selvedge_types::{Cx, Duration, PeerId, SlotConfig, SlotId, Time, TrustLevel, ViewVersion};
use selvedge_view::{Member, View};

const ASK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Census {
    /// Each peer's last word: its view, and the slots of which it had something that may not be here.
    answers: BTreeMap<PeerId, (ViewVersion, BTreeSet<SlotId>)>,
    /// The slots that wait, each with one peer that it waits for.
    waiting: BTreeMap<SlotId, PeerId>,
    unasked: BTreeSet<PeerId>,
    ask_at: Time,
}

impl Census {
    /// Whether `copies` stay too few until some other peer has handed its leftovers over.
    /// `is_filled` says that this peer has the body of each chunk that it knows of.
    pub fn holds_up(
        &mut self,
        view: &View,
        (slot, config): (SlotId, &SlotConfig),
        copies: &[(PeerId, CopyState)],
        is_filled: bool,
    ) -> bool {
        let is_sole = config.holders.len() == 1;
        let of_holders = copies.iter().filter(|(peer, _)| config.holders.contains(peer));
        let best = of_holders.map(|(_, copy)| copy.trust_level).max().unwrap_or(TrustLevel::Blank);
        self.waiting.remove(&slot);
        // A restart makes a refill's new holder doubted, though it may never have had anything.
        let refilled = view.refilled_from_one(slot);
        let has_filled = refilled.is_none_or(|at| copies.iter().any(|it| it.1.caught_up_in >= at));
        if best == TrustLevel::Trusted || !is_sole && best == TrustLevel::Doubted && has_filled {
            return false;
        }
        // Only a sole holder is reason enough to wait for any peer that is away. Its refill has
        // listed those as missing that were away by then.
        let counts = |member: &Member| {
            let has_just_gone = refilled.is_some_and(|it| member.is_up() || member.since >= it);
            !member.is_out_of_reach()
                || (is_sole || has_just_gone) && !member.lost && member.incarnation.is_some()
        };
        let is_clear =
            |word: &(ViewVersion, BTreeSet<_>)| word.0 >= config.epoch && !word.1.contains(&slot);
        let others = view
            .members()
            .filter(|(peer, _)| !config.holders.contains(peer) && !config.missing.contains(peer));
        for (peer, _) in others.filter(|(_, member)| counts(member)) {
            // The incoming holder says what it has in the slot's own round. Names are not enough,
            // since they are given up once its move is cancelled.
            if config.has_member(peer) {
                let has_given = is_filled && copies.iter().any(|(from, _)| *from == peer);
                let is_awaited = (is_sole || refilled.is_some()) && !has_given;
                self.waiting.extend(is_awaited.then_some((slot, peer)));
            } else if !self.answers.get(&peer).is_some_and(is_clear) {
                self.waiting.insert(slot, peer);
                self.unasked.extend(view.is_up(peer).then_some(peer));
            }
        }
        self.waiting.contains_key(&slot)
    }

    /// A peer that the slot waits for.
    pub fn awaited(&self, slot: SlotId) -> Option<PeerId> {
        self.waiting.get(&slot).copied()
    }

    /// The slot is in a new epoch.
    pub fn forget(&mut self, slot: SlotId) {
        self.waiting.remove(&slot);
    }

    /// Takes a peer's word, and returns the slots that were waiting for it.
    pub fn on_answer(
        &mut self,
        from: PeerId,
        view: ViewVersion,
        slots: Vec<SlotId>,
    ) -> Vec<SlotId> {
        self.answers.insert(from, (view, slots.into_iter().collect()));
        self.waiting.extract_if(.., |_, peer| *peer == from).map(|(slot, _)| slot).collect()
    }

    pub fn flush(&mut self, cx: &mut Cx, store: &LocalStore) {
        if cx.now >= self.deadline() {
            self.ask_at = cx.now + ASK_EVERY;
            for peer in core::mem::take(&mut self.unasked) {
                store.send(cx, peer, Lane::Data, &AntiEntropyMessage::AnyLeftovers);
            }
        }
    }

    pub fn deadline(&self) -> Time {
        if self.unasked.is_empty() { Time::NEVER } else { self.ask_at }
    }
}
