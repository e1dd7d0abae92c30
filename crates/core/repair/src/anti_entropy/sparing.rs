//! When a start may go on without a file that it can't read.
//!
//! It then says that it lacks what the file has, though the fault may pass. That is harmless only
//! if two other holders of each slot have all of it, and only they can know that. The start
//! acknowledges nothing meanwhile, so what they have said stays true. It does without a holder's
//! word only if an operator has given up both disks.
//!
//! The file may also have leftovers of any slot that has moved. So the start waits for whatever
//! the removal of a dead peer would.

use super::AntiEntropyMessage;
use alloc::collections::{BTreeMap, BTreeSet};
use selvedge_holder::local_store::{LocalStore, Slot};
use selvedge_store::Lsn;
use selvedge_types::disk::DiskState;
use selvedge_types::net::Lane;
use selvedge_types::{Cx, Duration, PeerId, SlotId, Time, ViewVersion};
use selvedge_view::CopyReports;

const ASK_EVERY: Duration = Duration::from_secs(5);

/// Decides whether a start may go on without a file that it cannot read.
#[derive(Default)]
pub struct Sparing {
    /// The fellows that can do without this process's disk, each with the view in which it said so.
    fellows: BTreeMap<PeerId, ViewVersion>,
    /// The members that lack nothing of their own slots, in the same way.
    whole: BTreeMap<PeerId, ViewVersion>,
    ask_at: Time,
}

impl Sparing {
    /// Asks the fellows while the store can't open, and tells it what they have said.
    pub fn flush(&mut self, cx: &mut Cx, store: &mut LocalStore, me: Option<PeerId>) {
        if store.is_open() || !store.fails_to_read() || cx.now < self.ask_at {
            return;
        }
        self.ask_at = cx.now + ASK_EVERY;
        let view = store.view.clone();
        let Some((me, member)) = me.and_then(|me| Some((me, view.member(me)?))) else {
            return store.may_skip_unreadable(false);
        };
        let is_given_up = view.is_given_up(me) || cx.bug("file-skipped-beside-one-copy");
        let mut is_spare = view.unusual_slots().all(|slot| !view.slot(slot).missing.contains(&me));
        for config in view.slots_of(me).map(|slot| view.slot(slot)) {
            // One other copy is not enough, since it may have rotted unseen or be lost next.
            let fewest = if is_given_up { 2 } else { 3 };
            is_spare &= config.holders.len() >= fewest && config.missing.is_empty();
            for &peer in config.holders.iter().filter(|&&peer| peer != me) {
                // Its word is for the process that gave it, and the slots that it held then.
                let since = view.member(peer).map(|it| it.since.max(config.placed));
                let has_said = self.fellows.get(&peer).copied() >= since;
                let are_given_up = view.is_given_up(me) && view.is_given_up(peer);
                is_spare &= view.is_up(peer) && has_said || are_given_up;
            }
        }
        // Each word is used once, so that none is older than one round of questions.
        let whole = core::mem::take(&mut self.whole);
        let others = || view.members().map(|(peer, _)| peer);
        let lacking = BTreeSet::from_iter(others().filter(|peer| !whole.contains_key(peer)));
        let reports = CopyReports {
            seen: whole.into_values().min().unwrap_or_default(),
            lacking,
            ..CopyReports::default()
        };
        is_spare &=
            is_given_up || member.owes.is_none() && view.need_of_slots(&reports, &[]).is_none();
        store.may_skip_unreadable(is_spare);
        let question = AntiEntropyMessage::CanSpare(member.admitted);
        for peer in others().filter(|&peer| peer != me && view.is_up(peer)) {
            store.send(cx, peer, Lane::Data, &question);
        }
    }

    /// Takes a fellow's answer, which it gave in `view`.
    pub fn on_answer(
        &mut self,
        store: &LocalStore,
        (me, from): (PeerId, PeerId),
        admitted: ViewVersion,
        (view, whole_in): (Option<ViewVersion>, Option<ViewVersion>),
    ) {
        if store.view.member(me).is_some_and(|member| member.admitted == admitted) {
            self.fellows.insert(from, view.unwrap_or_default());
            self.whole.extend(whole_in.map(|view| (from, view)));
        }
    }
}

/// Says whether this peer has all that the slots which it holds with `from` acknowledged before that
/// one was `admitted`.
pub fn answer(cx: &mut Cx, store: &mut LocalStore, from: PeerId, admitted: ViewVersion) {
    let has_all = |slot: SlotId| {
        let held = store.slots.get(slot);
        let held = held.filter(|it| store.me().is_some_and(|me| it.config.holders.contains(&me)));
        held.is_none_or(|held| {
            (held.caught_up_in >= admitted || cx.bug("file-spared-before-catching-up"))
                && held.config.missing.is_empty()
                && (store.chunks.is_filled(slot) || cx.bug("file-spared-without-bodies"))
        })
    };
    let is_failing = matches!(store.disk_health().state, DiskState::Failing(_));
    let can = !is_failing && store.view.slots_of(from).all(has_all);
    let is_whole = |(slot, held): (SlotId, &Slot)| {
        held.is_wholly_trusted() && store.chunks.is_filled(slot)
            || !store.me().is_some_and(|me| held.config.holders.contains(&me))
    };
    let [view, whole_in] = [can, !is_failing && store.slots.iter().all(is_whole)]
        .map(|holds| holds.then(|| store.view.version()));
    let answer = AntiEntropyMessage::Spares { admitted, view, whole_in };
    // The logs and seals that it has caught up on may be only in memory so far.
    let lsn = if can && !cx.bug("file-spared-before-sync") {
        store.replicas.journal().last()
    } else {
        Lsn::default()
    };
    if let Some(to) = store.view.endpoint(from) {
        store.send_after(cx, lsn, to, &answer);
    }
}
