//! Holders catching up with each other.
//!
//! A member asks the others what they have of a slot in the present epoch, and takes whatever it
//! lacks: seals, fences and role logs in full, and chunks by name. It is *caught up* once it has
//! done so with enough of them to have seen everything acknowledged in earlier epochs. That ends a
//! restarted disk's doubt, fills an incoming holder, and lets two holders carry on as if a third
//! that is down did not count. The same exchange, some time after a write, restores third copies.

mod answering;
mod asking;
mod enough;
mod flow;
mod initial_rounds;
mod logs;
mod queue;
mod report;
mod returning;
mod sparing;
mod survivor;
mod written;

use crate::handover::Census;
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::{boxed::Box, vec::Vec};
use answering::Unanswered;
use arrayvec::ArrayVec;
pub use enough::CopyState;
use enough::{can_do_without, can_gather_without, inherited, is_enough, is_quorum_bereft};
use flow::{BatchNumber, Flow};
use initial_rounds::InitialRounds;
use logs::Unread;
use queue::QuestionQueue;
pub use report::{AntiEntropyMessage, disclaim};
use report::{Question, Report};
use returning::Returning;
use selvedge_holder::local_store::{LocalStore, Pinned, Pos, Slot};
use selvedge_holder::replication::Pulls;
use selvedge_holder::upcalls::Upcalls;
use selvedge_store::Lsn;
use selvedge_types::net::Lane;
use selvedge_types::{
    Cx, Duration, Generation, PeerId, RoleId, SlotId, Time, TrustLevel, ViewVersion,
};
use selvedge_view::{Member, MemberRequest};
pub use sparing::Sparing;
use survivor::Survivors;
use written::Written;

/// When peers go down, trusted holders let the roles fail over first. They wait for up to this long
/// for each peer that is down, and within the limit, since the crowd is what has to be spread out.
const WAIT_PER_DOWN_PEER: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// Roles move on while their logs are copied. After a copy that took longer than this, a peer that
/// is catching up compares again.
const BRIEF_COPY: Duration = Duration::from_secs(2);

/// How far the peer has got with one other member.
enum Progress {
    /// The question is in the queue, or waits for room in the window.
    Listed,
    Asked(BatchNumber),
    /// Waiting for these logs, and for the chunk names if there is a ticket.
    Taking {
        copy: CopyState,
        logs: Vec<(RoleId, Pos)>,
        ticket: Option<u64>,
        /// The member's seals and logs that have yet to be compared with this peer's.
        unread: Vec<(RoleId, Generation, Pos)>,
        /// Where the next page begins, if one follows.
        next: Option<u64>,
    },
    Taken(CopyState),
}

struct Round {
    sources: ArrayVec<(PeerId, Progress), 3>,
    /// For a source whose report takes several pages: the point of the next, and the least that
    /// the source has claimed, since it may restart between pages.
    paged: BTreeMap<PeerId, (u64, CopyState)>,
    retry_at: Time,
    retries: u32,
    /// Whether a role, a request or a move waits for it, so that its questions skip the queue.
    is_urgent: bool,
    /// Whether all that were asked have answered at least once.
    has_heard_all: bool,
    /// Since when it has been copying role logs, if it had to.
    copying_since: Option<Time>,
    /// The sources that have said that they can't read their names.
    unlearned: BTreeSet<PeerId>,
}

/// Compares each slot with its other holders' copies, and fetches what is lacking.
pub struct AntiEntropy {
    rounds: BTreeMap<SlotId, Box<Round>>,
    retry_at: Time,
    /// Slots whose rounds are yet to begin, and when the next of them may.
    unbegun: BTreeSet<SlotId>,
    begin_at: Time,
    /// Those whose copies are in doubt, after a start that found too many to begin at once.
    doubted: BTreeSet<SlotId>,
    doubted_at: Time,
    /// Questions wait for the end of the batch, so that each pair of peers shares a message.
    flow: Flow,
    queue: QuestionQueue,
    unread: Unread,
    unanswered: Unanswered,
    /// Fellows' questions that wait for deleted roles to be read.
    put_off: BTreeMap<(SlotId, PeerId), Question>,
    initial_rounds: Option<InitialRounds>,
    returning: Option<Returning>,
    /// Slots whose copies may differ, and when to compare them.
    unaudited: BTreeSet<SlotId>,
    audit_at: Time,
    written: Written,
    /// What this peer says of moves, once the journal is durable.
    ready: VecDeque<(Lsn, MemberRequest)>,
    /// The return that the peer has caught up with, and what must be durable before it says so.
    caught_up: Option<(ViewVersion, Option<Lsn>)>,
    /// Slots, with their epochs, that stay in doubt until a view lists their loss.
    bereft: Vec<(SlotId, ViewVersion)>,
    survivors: Survivors,
    census: Census,
    trusted: Vec<SlotId>,
    compared: Vec<SlotId>,
    tickets: u32,
}

impl Default for AntiEntropy {
    fn default() -> AntiEntropy {
        AntiEntropy::new()
    }
}

impl AntiEntropy {
    /// With no round under way.
    pub fn new() -> AntiEntropy {
        AntiEntropy {
            rounds: BTreeMap::new(),
            retry_at: Time::NEVER,
            unbegun: BTreeSet::new(),
            begin_at: Time::NEVER,
            doubted: BTreeSet::new(),
            doubted_at: Time::NEVER,
            flow: Flow::default(),
            queue: QuestionQueue::default(),
            put_off: BTreeMap::new(),
            unread: Unread::default(),
            unanswered: Unanswered::default(),
            initial_rounds: None,
            returning: None,
            unaudited: BTreeSet::new(),
            audit_at: Time::NEVER,
            written: Written::default(),
            ready: VecDeque::new(),
            caught_up: None,
            bereft: Vec::new(),
            survivors: Survivors::default(),
            census: Census::default(),
            trusted: Vec::new(),
            compared: Vec::new(),
            tickets: 0,
        }
    }

    /// Takes the slots that a view has put in a new epoch.
    pub fn on_view(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        upcalls: &mut Upcalls,
        entered: &[SlotId],
        skipped: bool,
    ) {
        self.flow.on_view(&store.view);
        self.returning = Returning::on_view(self.returning, cx.now, store);
        self.put_off.retain(|_, question| question.is_current(store));
        self.survivors.on_view(cx, store, entered, skipped, |member_request| {
            upcalls.member_requests.push(member_request)
        });
        entered.iter().for_each(|&slot| self.on_epoch(cx, store, slot));
        self.caught_up.take_if(|(since, _)| store.slots.caught_up() != Some(*since));
    }

    /// Earlier answers about the slot count for nothing now.
    fn on_epoch(&mut self, cx: &mut Cx, store: &mut LocalStore, slot: SlotId) {
        self.rounds.remove(&slot);
        self.census.forget(slot);
        if store.slots.get(slot).is_none_or(|held| held.trust_level != TrustLevel::Trusted) {
            store.chunks.unmark_intact(slot);
        }
        let must = must_catch_up(store, slot);
        let may_settle = !must || store.slots.get(slot).is_some_and(Slot::has_gathered);
        if must && store.wholly_trusted_slot(slot).is_none() {
            if self.rounds.len() < asking::ROUNDS_AT_ONCE {
                self.begin(cx, store, slot);
            } else {
                self.doubted.insert(slot);
                self.doubted_at = self.doubted_at.min(cx.now + asking::STEP);
            }
        } else if must || store.slots.get(slot).is_some_and(has_moved_since_level) {
            self.unbegun.insert(slot);
            if is_moving(store, slot) {
                self.begin_at = self.begin_at.min(cx.now);
            } else if self.begin_at == Time::NEVER {
                let down = (store.view.roster_len() - store.view.up_count()) as u32;
                let wait = (WAIT_PER_DOWN_PEER * down).min(LONGEST_WAIT);
                self.begin_at = cx.now + cx.rng.between(wait / 3, wait);
            }
        } else {
            self.audit_later(cx, store, slot);
        }
        if may_settle {
            self.settle(cx, store, slot);
        }
    }

    /// Another member may lack something of the slot, or have something that this one lacks.
    pub fn audit_later(&mut self, cx: &mut Cx, store: &LocalStore, slot: SlotId) {
        self.unaudited.insert(slot);
        self.plan_audit(cx, store);
    }

    /// A fellow has a chunk of the slot that this peer missed. It says so again each second, so a
    /// round that is under way can be left to end.
    pub fn on_missed(&mut self, cx: &Cx, slot: SlotId) {
        if !self.rounds.contains_key(&slot) {
            self.unbegun.insert(slot);
            // A wait that is planned lets roles fail over first.
            if self.begin_at == Time::NEVER {
                self.begin_at = cx.now;
            }
        }
    }

    /// The slot was sent a chunk, which another member may have missed.
    pub fn on_stored(&mut self, cx: &mut Cx, store: &LocalStore, chunk: Pinned) {
        let slot = chunk.slot(store);
        // A question that is asked again may tell one member of the chunk, and not the other.
        match self.rounds.contains_key(&slot) {
            true => _ = self.unaudited.insert(slot),
            false => self.written.on_stored(slot, chunk),
        }
        self.plan_audit(cx, store);
    }

    /// The members that this one listens for have the chunk too.
    pub fn on_receipts(&mut self, store: &LocalStore, chunk: Pinned) {
        self.written.on_receipts(chunk.slot(store), chunk);
    }

    fn plan_audit(&mut self, cx: &mut Cx, store: &LocalStore) {
        if self.audit_at == Time::NEVER {
            let after = store.tuning.audit_after;
            self.audit_at = cx.now + cx.rng.between(after / 2, after);
        }
    }

    /// The peer may lack takedowns, which the rounds under way may have asked too early to find.
    pub fn compare_all(&mut self, cx: &Cx, store: &LocalStore) {
        self.rounds.clear();
        self.unbegun.extend(store.slots.iter().map(|(slot, _)| slot));
        self.begin_at = cx.now;
    }

    /// The peer was away, so it should look for what it missed without delay.
    pub fn audit_now(&mut self, cx: &Cx) {
        self.audit_at = cx.now;
    }

    /// The peer is new. It may have missed something too, but more likely all others are new as well.
    pub fn begin_initial_rounds(&mut self, cx: &mut Cx, store: &LocalStore) {
        self.initial_rounds = InitialRounds::plan(cx, store);
        match self.initial_rounds {
            Some(_) => self.unaudited.clear(),
            None => self.audit_now(cx),
        }
    }

    /// Takes a fellow holder's questions or answers.
    pub fn on_message(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        pulls: &mut Pulls,
        from: PeerId,
        message: AntiEntropyMessage,
    ) {
        match message {
            AntiEntropyMessage::Questions(questions, number) => {
                self.on_questions(cx, store, from, questions, number)
            }
            AntiEntropyMessage::Reports(reports, number) => {
                for report in reports {
                    // The present question may be lost, and this answer keeps it from being repeated.
                    if number.is_some_and(|it| self.has_asked_since(from, report.slot, it)) {
                        self.audit_later(cx, store, report.slot);
                    }
                    self.take(cx, store, pulls, from, report);
                }
                if let Some(number) = number {
                    self.on_answer(cx, from, number);
                }
            }
            AntiEntropyMessage::CanSpare(admitted) => sparing::answer(cx, store, from, admitted),
            AntiEntropyMessage::Leftovers { view, slots } => {
                for slot in self.census.on_answer(from, view, slots) {
                    self.review(cx, store, slot);
                }
            }
            AntiEntropyMessage::Spares { .. }
            | AntiEntropyMessage::Offers(_)
            | AntiEntropyMessage::Receipts(_)
            | AntiEntropyMessage::AnyLeftovers => {}
        }
    }

    /// Whether the slot's round waits for `fellow` to answer a later batch than `number`.
    fn has_asked_since(&self, fellow: PeerId, slot: SlotId, number: BatchNumber) -> bool {
        let mut sources = self.rounds.get(&slot).into_iter().flat_map(|round| &round.sources);
        sources
            .any(|(peer, it)| *peer == fellow && matches!(it, Progress::Asked(at) if *at > number))
    }

    fn take(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        pulls: &mut Pulls,
        from: PeerId,
        report: Report,
    ) {
        let Report { slot, epoch, copy, same_chunks, is_suspect, logs, fences, floor, first, next } =
            report;
        let current = store.slots.get(slot).is_some_and(|held| held.config.epoch == epoch);
        // This answers an earlier question. The present one will now never be asked, and it might
        // have shown the member that it lacks something.
        let is_unasked =
            |(peer, it): &(_, Progress)| *peer == from && matches!(it, Progress::Listed);
        if current && self.rounds.get(&slot).is_some_and(|it| it.sources.iter().any(is_unasked)) {
            self.audit_later(cx, store, slot);
        }
        let Some(round) = self.rounds.get_mut(&slot).filter(|_| current) else { return };
        let paged = round.paged.get(&from);
        if paged.map_or(0, |(point, _)| *point) != first {
            return;
        }
        let copy = paged.map_or(copy, |(_, earlier)| copy.least(*earlier));
        let asked = |(peer, progress): &&mut (PeerId, Progress)| {
            *peer == from && matches!(progress, Progress::Asked(_) | Progress::Listed)
        };
        let Some((_, progress)) = round.sources.iter_mut().find(asked) else { return };
        // This disk may have lost the very record that would keep such a chunk out.
        if is_suspect && !same_chunks && store.wholly_trusted_slot(slot).is_none() {
            store.suspect(slot);
        }
        if !cx.bug("level-skips-floor") {
            store.replicas.raise_floor(slot, floor);
        }
        for fence in &fences {
            store.replicas.raise_fence(slot, fence);
        }
        let ticket = (!same_chunks && next.is_none()).then(|| {
            self.tickets = self.tickets.wrapping_add(1);
            let ticket = u64::from(self.tickets) << 32 | u64::from(slot.0);
            store.chunks.learn(cx, slot, from, (epoch, copy.rare().name_losses), ticket);
            ticket
        });
        *progress = Progress::Taking { copy, logs: Vec::new(), ticket, unread: logs, next };
        self.compare_logs(cx, store, pulls, slot);
    }

    /// Some of the slot's deleted roles have been read.
    pub fn on_fetched(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        pulls: &mut Pulls,
        slot: SlotId,
    ) {
        let askers = self.put_off.range((slot, PeerId(0))..).map(|(key, _)| *key);
        for key in Vec::from_iter(askers.take_while(|key| key.0 == slot)) {
            if let Some((report, _)) = self.put_off[&key].answer(store) {
                self.put_off.remove(&key);
                store.send(
                    cx,
                    key.1,
                    Lane::Data,
                    &AntiEntropyMessage::Reports([report].into(), None),
                );
            }
        }
        let is_taking = |(_, it): &(PeerId, Progress)| matches!(it, Progress::Taking { .. });
        if self.rounds.get(&slot).is_some_and(|round| round.sources.iter().any(is_taking)) {
            self.compare_logs(cx, store, pulls, slot);
        }
    }

    /// Notes that a source can't read the names that it was asked for.
    pub fn on_unlisted(&mut self, asked: u64) {
        let Some(round) = self.rounds.get_mut(&SlotId(asked as u32)) else { return };
        let is_asked =
            |it: &Progress| matches!(it, Progress::Taking { ticket, .. } if *ticket == Some(asked));
        round.unlearned.extend(round.sources.iter().filter(|it| is_asked(&it.1)).map(|it| it.0));
    }

    /// Notes that the names of a slot's chunks have been learned, or could not be.
    pub fn on_learned(&mut self, cx: &mut Cx, store: &mut LocalStore, learned: u64, ok: bool) {
        let slot = SlotId(learned as u32);
        let Some(round) = self.rounds.get_mut(&slot) else { return };
        for (_, progress) in &mut round.sources {
            match progress {
                Progress::Taking { ticket, .. } if *ticket == Some(learned) && ok => *ticket = None,
                Progress::Taking { ticket, .. } if *ticket == Some(learned) => {
                    *progress = Progress::Asked(0)
                }
                _ => {}
            }
        }
        self.review(cx, store, slot);
    }

    /// Sees whether the slot's round has got anywhere.
    pub fn review(&mut self, cx: &mut Cx, store: &mut LocalStore, slot: SlotId) {
        let Some(round) = self.rounds.get_mut(&slot) else { return };
        let mut copies = ArrayVec::<(PeerId, CopyState), 4>::new();
        let mut turns_page = false;
        for (peer, progress) in &mut round.sources {
            if let Progress::Taking { copy, logs, ticket, unread, next } = progress {
                // From the end only, so that a slot of many roles isn't searched after each pull.
                while logs.pop_if(|(role, last)| store.replicas.last_of(role) >= *last).is_some() {}
                // It may have been pulled and put away while a later one was awaited.
                logs.last().inspect(|(role, _)| _ = store.replicas.fetch_later(role));
                if logs.is_empty() && unread.is_empty() && ticket.is_none() {
                    *progress = if let Some(next) = *next {
                        round.paged.insert(*peer, (next, *copy));
                        (round.retries, turns_page) = (0, true);
                        Progress::Listed
                    } else {
                        round.paged.remove(peer);
                        Progress::Taken(*copy)
                    };
                }
            }
            if let Progress::Taken(copy) = progress {
                copies.push((*peer, *copy));
            }
        }
        let heard_all = copies.len() == round.sources.len();
        round.has_heard_all |= heard_all;
        let is_mute = |peer: &&PeerId| copies.iter().all(|it| it.0 != **peer);
        let mute: ArrayVec<_, 3> = round.unlearned.iter().filter(is_mute).copied().collect();
        let heard_or_mute = copies.len() + mute.len() == round.sources.len();
        self.compared.extend(heard_all.then_some(slot));
        let is_fresh = round.copying_since.is_none_or(|since| cx.now - since <= BRIEF_COPY);
        if turns_page {
            self.dispatch(cx, slot);
        }
        // No other disk could show that a segment was cut short, whatever these say of themselves.
        let is_heard = |&peer: &_| Some(peer) == store.me() || copies.iter().any(|it| it.0 == peer);
        let has_heard_holders = store.slots.get(slot).is_some_and(|Slot { config, .. }| {
            config.missing.is_empty() && config.holders.iter().all(is_heard)
        });
        if has_heard_holders {
            self.end_doubt_of_chunks(store, slot, copies.clone());
        }
        let (Some(me), Some(held)) = (store.me(), store.slots.get(slot)) else { return };
        let is_fellow =
            |(peer, _): &(PeerId, CopyState)| *peer != me && held.config.up.contains(peer);
        assert!(copies.iter().all(is_fellow), "a round counts only its own epoch's members");
        let hasty = cx.bug("level-from-any-one") && !copies.is_empty();
        copies.push((me, CopyState::own(store, slot, held)));
        let gathers = mute.iter().any(|&it| can_gather_without(&store.view, slot, it, &copies));
        let heard_rest = heard_or_mute
            && mute.iter().all(|&it| can_do_without(&store.view, slot, it, &copies))
            || gathers && held.config.missing.iter().all(|&it| held.config.has_member(it));
        let is_vouched = store.is_restored && crate::restore::is_vouched_for(&held.config, &copies);
        // A fellow that has caught up vouches only for earlier epochs.
        let has_enough = !held.is_caught_up()
            && (heard_rest || held.lost_names_in < held.config.epoch)
            && (is_enough(cx, &store.view, (slot, held), &copies, heard_rest)
                || is_vouched
                || hasty);
        let has_merged =
            (heard_rest || gathers) && !held.config.missing.is_empty() && !held.has_gathered();
        let is_filled = store.chunks.is_filled(slot);
        store.replicas.inherit_bereft(slot, inherited(&held.config, me, &copies));
        if (has_enough || has_merged)
            && self.census.holds_up(&store.view, (slot, &held.config), &copies, is_filled)
            && !cx.bug("level-ignores-leftovers")
        {
            cx.mark("level-waits-for-leftovers");
        } else if (has_enough || has_merged)
            && is_quorum_bereft(&held.config, &copies, is_vouched)
            && !store.view.has_unnamed_losses(slot)
        {
            self.bereft.push((slot, held.config.epoch));
        } else if has_enough {
            assert!(held.config.up.contains(&me), "a holder that is down catches up with nobody");
            if held.trust_level != TrustLevel::Trusted {
                self.survivors.forget(slot);
            }
            store.slots.mark_trusted(slot);
            self.trusted.push(slot);
            self.settle(cx, store, slot);
        } else if has_merged {
            store.slots.mark_merged(slot, heard_all);
            self.settle(cx, store, slot);
        }
        let is_whole = |held: &Slot| held.is_caught_up() && held.config.missing.is_empty();
        if heard_all && store.slots.get(slot).is_some_and(is_whole) {
            store.slots.clear_suspect(slot);
        }
        // Settling only brings roles back, so it need not wait for names that a disk can't list.
        if heard_or_mute && is_fresh {
            store.slots.clear_behind(slot);
        }
        if heard_or_mute && store.slots.is_behind(slot) {
            cx.mark("level-catches-up-again");
            self.begin(cx, store, slot);
        } else if heard_all && !must_catch_up(store, slot) {
            self.rounds.remove(&slot);
        }
    }

    /// Every other holder's copy has been taken. If a quorum has lost names, a view must list that first.
    fn end_doubt_of_chunks(
        &mut self,
        store: &mut LocalStore,
        slot: SlotId,
        mut copies: ArrayVec<(PeerId, CopyState), 4>,
    ) {
        let held = store.slots.get(slot).filter(|held| held.may_lack_chunks);
        let Some((me, held)) = store.me().zip(held) else { return };
        copies.push((me, CopyState::own(store, slot, held)));
        if is_quorum_bereft(&held.config, &copies, false) && !store.view.has_unnamed_losses(slot) {
            return self.bereft.push((slot, held.config.epoch));
        }
        store.slots.doubt_chunks(slot, false);
        store.on_caught_up();
    }

    /// The slot has got the last body that it lacked.
    pub fn on_filled(&mut self, cx: &mut Cx, store: &mut LocalStore, slot: SlotId) {
        if self.census.awaited(slot).is_some() {
            self.review(cx, store, slot);
        }
        self.settle(cx, store, slot);
    }

    /// Acts on a slot that is caught up and has every chunk's bytes.
    fn settle(&mut self, cx: &mut Cx, store: &mut LocalStore, slot: SlotId) {
        let (Some(me), Some(held)) = (store.me(), store.slots.get(slot)) else { return };
        let (config, is_filled) = (&held.config, store.chunks.is_filled(slot));
        if cx.bug("holder-is-sure-before-copy") && held.is_wholly_trusted() {
            store.chunks.mark_intact(slot);
        }
        if is_filled && held.is_wholly_trusted() {
            store.chunks.mark_intact(slot);
        }
        let has_lost = store.replicas.is_blank(slot) || store.replicas.is_bereft(slot);
        // A record says that the disk has the logs and the names. If it would also end a loss or a
        // refill's doubt, it waits for the bodies.
        let has_names = || {
            !has_lost && config.missing.is_empty() && store.chunks.store().has_synced_names(slot)
        };
        if held.is_wholly_trusted() && (is_filled || has_names()) {
            let recorded = || store.replicas.caught_up_in(slot);
            let newly_down = |&peer: &PeerId| !enough::is_excused(&store.view, peer, recorded());
            let mut down = config.holders.iter().filter(|peer| !config.up.contains(peer));
            // A blank slot's last body may come after the epoch has changed, when it is not caught
            // up.
            let is_repaired = has_lost && held.caught_up_in > ViewVersion(0);
            // Without this record, a restart would ask every peer for leftovers again.
            let is_refilled = store.view.refilled_from_one(slot).is_some_and(|at| recorded() < at);
            if store.replicas.is_bereft(slot) && !config.missing.is_empty() {
                // A record would end that, and a missing holder may yet return bereft too.
                cx.mark("level-stays-bereft");
            } else if is_repaired || is_refilled && held.is_caught_up() {
                store.replicas.record_caught_up(slot, held.caught_up_in, store.chunks.extent());
            } else if held.is_caught_up() && down.any(newly_down) {
                let (chunks, members) = (store.chunks.extent(), store.view.roster_len());
                store.replicas.note_caught_up(cx, slot, held.caught_up_in, chunks, members);
            }
        }
        if let Some(next) = &config.next
            && held.has_gathered()
            && next.contains(&me)
            && next.iter().all(|peer| config.up.contains(peer))
        {
            assert!(
                held.trust_level == TrustLevel::Trusted || !config.missing.is_empty(),
                "only a trusted holder is ready for a complete slot's move"
            );
            let (lsn, placed) = (store.replicas.journal().last(), config.placed);
            let has_logs = MemberRequest::HasLogs { slot, placed };
            if held.is_caught_up() && !store.view.reflects(me, &has_logs) {
                self.ready.push_back((lsn, has_logs));
            }
            if is_filled || cx.bug("move-ready-before-copy") {
                self.ready.push_back((lsn, MemberRequest::MoveReady { slot, placed }));
            }
        }
    }

    /// The slots that caught up since the last call.
    pub fn take_trusted(&mut self) -> Vec<SlotId> {
        core::mem::take(&mut self.trusted)
    }

    /// The slots of which all that the other members have has been taken since the last call.
    pub fn take_compared(&mut self) -> Vec<SlotId> {
        core::mem::take(&mut self.compared)
    }

    /// The slots that have not been compared in this epoch, though a holder is down, a round has
    /// been retried, or a quorum was up before this peer. A member that went down or restarted may have
    /// been the only one to know that this peer missed a write.
    pub fn uncompared<'a>(&'a self, store: &'a LocalStore) -> impl Iterator<Item = SlotId> + 'a {
        let is_open = |(_, progress): &(PeerId, Progress)| !matches!(progress, Progress::Taken(_));
        let since = |peer| store.view.member(peer).map(|member| member.since);
        let came_late = move |held: &Slot| {
            held.config.is_quorum(|peer| since(peer) < store.me().and_then(since))
        };
        let is_new =
            |held: &Slot| self.initial_rounds.is_some() && held.caught_up_in == ViewVersion(0);
        let slots = store.slots.iter().filter(|(_, held)| !held.has_gathered());
        let slots = slots.filter(move |(slot, held)| match self.rounds.get(slot) {
            Some(round) => {
                (held.has_loss() || round.retries > 0 || came_late(held))
                    && round.sources.iter().any(is_open)
            }
            None => held.has_loss() || is_new(held) && came_late(held),
        });
        let is_holder =
            |held: &Slot| store.me().is_some_and(|me| held.config.holders.contains(&me));
        slots.filter(move |(_, held)| is_holder(held)).map(|(slot, _)| slot)
    }

    /// How many of the peer's complete slots stay untrusted though every member that is up has answered.
    pub fn count_stuck(&self, store: &LocalStore) -> usize {
        let rounds = self.rounds.iter().filter(|(_, round)| round.has_heard_all);
        let is_stuck = |held: &&Slot| {
            held.trust_level != TrustLevel::Trusted
                && held.config.missing.is_empty()
                && store.me().is_some_and(|me| held.config.holders.contains(&me))
        };
        rounds.filter_map(|(&slot, _)| store.slots.get(slot)).filter(is_stuck).count()
    }

    /// The holders of the slot that are silent, or whose answers count as silence.
    pub fn waiting_for(&self, store: &LocalStore, slot: SlotId) -> Vec<PeerId> {
        let (Some(held), Some(round)) = (store.slots.get(slot), self.rounds.get(&slot)) else {
            return Vec::new();
        };
        let trust_level = |holder| match round.sources.iter().find(|(peer, _)| *peer == holder) {
            Some((_, Progress::Taken(copy))) => copy.trust_level,
            _ if store.me() == Some(holder) => held.trust_level,
            _ => TrustLevel::Blank,
        };
        held.config
            .holders
            .iter()
            .copied()
            .filter(|&peer| trust_level(peer) == TrustLevel::Blank)
            .chain(self.census.awaited(slot).filter(|peer| !held.config.holders.contains(peer)))
            .collect()
    }

    /// Sends questions, and ends the rounds whose results are durable.
    pub fn flush(&mut self, cx: &mut Cx, store: &LocalStore, upcalls: &mut Upcalls) {
        self.send_questions(cx, store);
        self.census.flush(cx, store);
        let losses =
            self.bereft.drain(..).map(|(slot, epoch)| MemberRequest::LoseNames { slot, epoch });
        upcalls.member_requests.extend(losses);
        let durable = store.replicas.journal().durable();
        while let Some((_, request)) = self.ready.pop_front_if(|(lsn, _)| *lsn <= durable) {
            if matches!(request, MemberRequest::MoveReady { .. }) {
                cx.mark("move-ready");
            }
            upcalls.member_requests.push(request);
        }
        if let Some(since) = store.slots.caught_up() {
            let fresh = (since, Some(store.replicas.journal().last()));
            let (_, lsn) = self.caught_up.get_or_insert(fresh);
            if lsn.take_if(|lsn| *lsn <= durable).is_some() {
                upcalls.member_requests.push(MemberRequest::CaughtUp { since });
            }
        }
    }

    /// The members that have yet to answer, if requests wait for the slot meanwhile.
    fn blockers(&self, store: &LocalStore, slot: SlotId) -> impl Iterator<Item = PeerId> + '_ {
        let round = self.rounds.get(&slot).filter(|_| store.wholly_trusted_slot(slot).is_none());
        let sources = round.into_iter().flat_map(|round| &round.sources);
        let is_late = |(peer, progress): &&(PeerId, Progress)| match progress {
            Progress::Listed => self.flow.is_silent(*peer),
            _ => matches!(progress, Progress::Asked(_)),
        };
        sources.filter(is_late).map(|(peer, _)| *peer)
    }
}

fn is_moving(store: &LocalStore, slot: SlotId) -> bool {
    store.slots.get(slot).is_some_and(|held| held.config.next.is_some())
}

/// Whether a move away from a failing disk waits only for this peer's searches. Such a disk can't
/// forget the names of unfinished writes, so each audit would bring back those that were given up.
fn is_ending_move(store: &LocalStore, slot: SlotId) -> bool {
    let is_failing = |&peer: &PeerId| store.view.member(peer).is_some_and(Member::is_out_of_reach);
    is_moving(store, slot)
        && !must_catch_up(store, slot)
        && store.slots.get(slot).is_some_and(|held| held.config.up.iter().any(is_failing))
        && !store.chunks.is_filled(slot)
        && !store.chunks.store().is_short()
        && store.chunks.waits_for(slot).is_empty()
}

/// The member that a move took away may have been the only one to know that another missed a write.
fn has_moved_since_level(held: &Slot) -> bool {
    ViewVersion(0) < held.caught_up_in && held.caught_up_in < held.config.placed
}

fn must_catch_up(store: &LocalStore, slot: SlotId) -> bool {
    store.slots.must_catch_up(slot)
}
