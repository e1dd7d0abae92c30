//! When rounds begin, and when their questions are asked and asked again.

use super::flow::{BatchNumber, Haste};
use super::initial_rounds::InitialRounds;
use super::report::{AntiEntropyMessage, Question, URGENT_ROLES};
use super::{AntiEntropy, Progress, Round, is_ending_move, is_moving, must_catch_up};
use alloc::{boxed::Box, collections::BTreeMap, vec::Vec};
use arrayvec::ArrayVec;
use core::cell::RefCell;
use selvedge_holder::local_store::LocalStore;
use selvedge_holder::replication::Pulls;
use selvedge_holder::upcalls::Upcalls;
use selvedge_net::Remotes;
use selvedge_types::net::Lane;
use selvedge_types::{Backoff, Cx, Duration, PeerId, SlotId, Time, TrustLevel};

/// Rounds that no request waits for begin in steps, of this many for each member of the roster. In
/// a small fabric one view changes every slot, and comparing them all at once would hold up the
/// roles that must fail over. Each step costs a message to each fellow holder, so larger fabrics
/// take fewer.
const ROUNDS_PER_MEMBER: usize = 40;
pub(super) const STEP: Duration = Duration::from_millis(2);
/// So many other rounds are begun or retried in one step, which takes some milliseconds.
pub(super) const ROUNDS_AT_ONCE: usize = 8192;
/// A turn also asks up to so many others of a distant fellow's site, and puts the next off for each.
/// Their questions and answers then wake the trunk's ends once, and not once each.
const MATES_PER_TURN: usize = 7;
/// How many times further apart the turns are while the peer recovers.
const RECOVERY_SLOWDOWN: u32 = 10;
/// The same for a late peer's rests.
const LATE_RECOVERY_SLOWDOWN: u32 = 4;
/// A peer that has come back takes its turns so many times closer together.
/// That is one small exchange with each fellow, and the peer is not ready before the last.
const RETURN_SPEEDUP: u32 = 2;
/// With fewer members than this the turns are closer together. Each fellow then shares thousands
/// of slots, and the questions of many steps in one message would hold up the requests behind it.
const FULL_INTERVAL_ROSTER: u32 = 32;

/// When a late fellow is probed. It has some hundred fellows, each of which
/// probes it for being late, and each probe makes it later.
const LATE_PROBES: Backoff = Backoff::new(Duration::from_secs(5), 2);

/// The time between one fellow's turn and the next.
pub(super) fn interval(store: &LocalStore) -> Duration {
    let members = (store.view.roster_len() as u32).min(FULL_INTERVAL_ROSTER);
    let speedup = if store.slots.is_behind_in_any() { RETURN_SPEEDUP } else { 1 };
    store.tuning.question_interval * members / FULL_INTERVAL_ROSTER / speedup
}

/// Whether the slot is in doubt after a restart, and its fellows' reports are likely to be short.
fn is_quickly_trusted(store: &LocalStore, slot: SlotId) -> bool {
    store.slots.get(slot).is_some_and(|held| held.trust_in_all() == TrustLevel::Doubted)
        && store
            .replicas
            .contents(slot)
            .is_none_or(|it| it.roles.iter().nth(URGENT_ROLES).is_none())
}

/// How long a round waits for answers, after this many retries.
fn retry_wait(store: &LocalStore, retries: u32) -> Duration {
    Backoff::new(2 * store.tuning.resend, 2).wait(retries)
}

impl Round {
    /// Whether all that it waits for are questions that are still `is_queued`.
    fn awaits_turn(&self, is_queued: impl Fn(PeerId) -> bool) -> bool {
        let open = || self.sources.iter().filter(|it| !matches!(it.1, Progress::Taken(_)));
        !self.is_urgent
            && open().next().is_some()
            && open().all(|(fellow, it)| matches!(it, Progress::Listed) && is_queued(*fellow))
    }
}

impl AntiEntropy {
    pub(super) fn begin(&mut self, cx: &mut Cx, store: &mut LocalStore, slot: SlotId) {
        store.replicas.sum_up(slot);
        let (Some(me), Some(held)) = (store.me(), store.slots.get(slot)) else { return };
        if !held.config.up.contains(&me) {
            return;
        }
        let others = held.config.up.iter().filter(|&&peer| peer != me);
        let sources: ArrayVec<_, 3> = others.map(|&peer| (peer, Progress::Listed)).collect();
        let has_roles = store.replicas.contents(slot).is_some_and(|it| !it.roles.is_empty());
        let is_urgent = is_moving(store, slot) || has_roles && store.trusted_slot(slot).is_none();
        let retry_at = cx.now + 2 * store.tuning.resend;
        self.retry_at = self.retry_at.min(retry_at);
        let round = Round {
            sources,
            paged: BTreeMap::new(),
            retry_at,
            retries: 0,
            is_urgent,
            has_heard_all: false,
            copying_since: None,
            unlearned: Default::default(),
        };
        self.rounds.insert(slot, Box::new(round));
        self.dispatch(cx, slot);
        self.review(cx, store, slot);
    }

    /// Something waits for this peer to be trusted with the slot, if it is not yet.
    pub fn hurry(&mut self, cx: &mut Cx, store: &mut LocalStore, slot: SlotId) {
        if self.doubted.remove(&slot) && !self.rounds.contains_key(&slot) {
            self.begin(cx, store, slot);
        }
        let Some(round) = self.rounds.get_mut(&slot) else { return };
        if !round.is_urgent && store.wholly_trusted_slot(slot).is_none() {
            cx.mark("level-hurried");
            round.is_urgent = true;
            self.watch(cx, store, slot);
            self.dispatch(cx, slot);
        }
    }

    /// The round's questions are about to be asked, so it is retried if they get nowhere.
    fn watch(&mut self, cx: &Cx, store: &LocalStore, slot: SlotId) {
        let Some(round) = self.rounds.get_mut(&slot) else { return };
        round.retry_at = round.retry_at.min(cx.now + retry_wait(store, round.retries));
        self.retry_at = self.retry_at.min(round.retry_at);
    }

    /// Puts the round's listed questions in the queue, or if it is urgent, asks them.
    pub(super) fn dispatch(&mut self, cx: &Cx, slot: SlotId) {
        let Some(round) = self.rounds.get(&slot) else { return };
        let listed = round.sources.iter().filter(|(_, it)| matches!(it, Progress::Listed));
        for &(fellow, _) in listed {
            if round.is_urgent {
                self.flow.add(cx.now, fellow, slot, true);
            } else {
                self.queue.add(fellow, slot);
            }
        }
    }

    /// Sends as many of the questions that are still listed as the fellows' windows have room for.
    pub(super) fn send_questions(&mut self, cx: &mut Cx, store: &LocalStore) {
        let now = cx.now;
        let rounds = RefCell::new(&mut self.rounds);
        let mut question = |fellow, slot, number| {
            let mut rounds = rounds.borrow_mut();
            let (held, round) = (store.slots.get(slot)?, rounds.get_mut(&slot)?);
            let (_, progress @ Progress::Listed) =
                round.sources.iter_mut().find(|(peer, _)| *peer == fellow)?
            else {
                return None;
            };
            *progress = Progress::Asked(number);
            round.retry_at = now + retry_wait(store, round.retries);
            self.retry_at = self.retry_at.min(round.retry_at);
            let first = round.paged.get(&fellow).map_or(0, |(point, _)| *point);
            Some(Question::about(store, slot, held, first))
        };
        // In a small fabric many questions share each message.
        let is_large = store.view.roster_len() > cx.probe.scale.near_links;
        // The loss of an urgent datagram goes unnoticed, so every second try is an ordinary one.
        let is_due = |slot| rounds.borrow().get(&slot).is_some_and(|it| it.retries % 2 == 0);
        let haste = |slot| match store.wholly_trusted_slot(slot) {
            Some(_) if is_large => Haste::Quiet,
            None if is_quickly_trusted(store, slot) => {
                if is_due(slot) {
                    Haste::Urgent
                } else {
                    Haste::Brief
                }
            }
            _ => Haste::Ordinary,
        };
        while let Some((fellow, number, batch)) = self.flow.next(now, haste, &mut question) {
            store.send(cx, fellow, Lane::Data, &AntiEntropyMessage::Questions(batch, number));
        }
    }

    /// `fellow` has answered a batch, so the questions of earlier ones are asked again.
    pub(super) fn on_answer(&mut self, cx: &mut Cx, fellow: PeerId, number: BatchNumber) {
        let lost = self.flow.on_answer(cx.now, fellow, number);
        self.ask_again(cx, fellow, lost, number);
    }

    /// `fellow` asks something itself. If it has only now taken up its slots, it has dropped the
    /// questions that waited too long for that.
    pub(super) fn on_asked(&mut self, cx: &mut Cx, store: &LocalStore, fellow: PeerId) {
        let lost = self.flow.give_up_brief(cx.now, fellow, store.tuning.timeout);
        self.ask_again(cx, fellow, lost, BatchNumber::MAX);
        self.flow.probe(cx.now, fellow, Backoff::new(store.tuning.timeout, 0));
    }

    /// Repeats those of the questions about `lost` that were last asked before batch `number`.
    fn ask_again(&mut self, cx: &mut Cx, fellow: PeerId, lost: Vec<SlotId>, number: BatchNumber) {
        for slot in lost {
            let Some(round) = self.rounds.get_mut(&slot) else { continue };
            for (_, progress) in round.sources.iter_mut().filter(|(peer, _)| *peer == fellow) {
                if matches!(progress, Progress::Asked(earlier) if *earlier < number) {
                    cx.mark("level-loses-question");
                    *progress = Progress::Listed;
                    self.flow.add(cx.now, fellow, slot, round.is_urgent);
                }
            }
        }
    }

    pub(super) fn ask_all(
        &mut self,
        cx: &Cx,
        store: &LocalStore,
        fellow: PeerId,
        interval: Duration,
    ) {
        for slot in self.queue.take(cx.now, interval, fellow) {
            self.flow.add(cx.now, fellow, slot, false);
            self.watch(cx, store, slot);
        }
    }

    /// Asks the fellows whose turn has come. `is_recovering` says whether the peer lacks a proof of
    /// majority contact or has roles to activate, which are what the processors are needed for.
    pub fn take_turns(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        remotes: &Remotes,
        is_recovering: impl FnOnce() -> bool,
    ) {
        let gives_way = self.returning.as_mut().is_some_and(|it| it.gives_way(cx.now, remotes));
        if cx.now < self.queue.next_turn().min(self.next_initial_round()) {
            return;
        }
        let is_recovering = is_recovering();
        if let Some(slot) =
            self.initial_rounds.as_mut().and_then(|it| it.turn(cx.now, is_recovering))
        {
            if !self.rounds.contains_key(&slot) {
                self.begin(cx, store, slot);
            }
            self.initial_rounds.take_if(|initial_rounds| initial_rounds.is_over());
        }
        let for_size =
            ((store.view.roster_len() / cx.probe.scale.members_per_slowdown) as u32).max(1);
        let slowdown =
            if is_recovering { RECOVERY_SLOWDOWN } else { for_size.min(RECOVERY_SLOWDOWN) };
        let has_returned = store.slots.is_behind_in_any();
        let rests = !has_returned || gives_way;
        let interval = interval(store) * if has_returned { 1 } else { slowdown };
        let me = store.me().unwrap_or(PeerId(0));
        let site_of = |peer| store.view.member(peer).map(|member| member.site);
        while let Some(fellow) = self.queue.turn(cx.now, me) {
            let is_mate = |&it: &PeerId| it != fellow && site_of(it) == site_of(fellow);
            let most = if site_of(fellow) == site_of(me) { 0 } else { MATES_PER_TURN };
            let mates = Vec::from_iter(self.queue.fellows().filter(is_mate).take(most));
            for fellow in [fellow].into_iter().chain(mates) {
                self.ask_all(cx, store, fellow, interval);
                let rest = remotes.rest(cx.now, &store.view, fellow);
                let rest = rest * if is_recovering { LATE_RECOVERY_SLOWDOWN } else { 1 };
                if rests && rest > interval {
                    cx.mark("level-spares-overloaded");
                    self.queue.rest(cx.now, rest - interval);
                    break;
                }
            }
        }
    }

    /// Asks and repeats the questions that are due.
    pub fn tick(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        pulls: &mut Pulls,
        upcalls: &mut Upcalls,
        remotes: &Remotes,
    ) {
        self.answer_more(cx, store);
        self.compare_more(cx, store, pulls);
        if cx.now >= self.retry_at {
            let mut due = Vec::new();
            for (&slot, round) in self.rounds.iter_mut().filter(|it| it.1.retry_at <= cx.now) {
                // A late peer has thousands of these, and retrying them would only make it later.
                match round.awaits_turn(|fellow| self.queue.has(fellow, slot)) {
                    true => round.retry_at = Time::NEVER,
                    false => due.push(slot),
                }
            }
            let rest = if due.len() > ROUNDS_AT_ONCE { STEP } else { Duration::from_millis(100) };
            due.truncate(ROUNDS_AT_ONCE);
            for slot in due {
                upcalls.unanswered.extend(self.blockers(store, slot));
                self.retry(cx, store, pulls, slot, remotes);
            }
            let next = self.rounds.values().map(|round| round.retry_at).min();
            self.retry_at = next.map_or(Time::NEVER, |next| next.max(cx.now + rest));
        }
        if cx.now >= self.doubted_at {
            for _ in 0..ROUNDS_AT_ONCE {
                let Some(slot) = self.doubted.pop_first() else { break };
                if !self.rounds.contains_key(&slot) {
                    self.begin(cx, store, slot);
                }
            }
            self.doubted_at = if self.doubted.is_empty() { Time::NEVER } else { cx.now + STEP };
        }
        if cx.now >= self.audit_at {
            self.audit_at = Time::NEVER;
            self.unbegun.append(&mut self.unaudited);
            self.unbegun.extend(self.written.take());
            self.begin_at = cx.now;
        }
        if cx.now >= self.begin_at {
            for _ in 0..ROUNDS_PER_MEMBER * store.view.roster_len() {
                match self.unbegun.pop_first() {
                    Some(slot)
                        if self.rounds.contains_key(&slot) || is_ending_move(store, slot) =>
                    {
                        self.audit_later(cx, store, slot)
                    }
                    Some(slot) => self.begin(cx, store, slot),
                    None => break,
                }
            }
            self.begin_at = if self.unbegun.is_empty() { Time::NEVER } else { cx.now + STEP };
        }
    }

    fn retry(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        pulls: &mut Pulls,
        slot: SlotId,
        remotes: &Remotes,
    ) {
        let (Some(_), Some(round)) = (store.slots.get(slot), self.rounds.get_mut(&slot)) else {
            self.rounds.remove(&slot);
            return;
        };
        if round.retries >= 3 && !must_catch_up(store, slot) {
            self.rounds.remove(&slot);
            return self.audit_later(cx, store, slot);
        }
        let is_listed = |(_, progress): &(_, Progress)| matches!(progress, Progress::Listed);
        round.retries += u32::from(!round.sources.iter().any(is_listed));
        round.retry_at = cx.now + retry_wait(store, round.retries);
        // If every answer is in and they aren't enough, only different answers can help.
        let stuck = round.sources.iter().all(|(peer, progress)| {
            matches!(progress, Progress::Taken(_)) || round.unlearned.contains(peer)
        });
        for (peer, progress) in &mut round.sources {
            let probes = match remotes.is_late(cx.now, &store.view, *peer) {
                true => LATE_PROBES,
                false => Backoff::new(store.tuning.resend, 3),
            };
            self.flow.give_up_brief(cx.now, *peer, retry_wait(store, 0));
            self.flow.probe(cx.now, *peer, probes);
            match progress {
                Progress::Taking { .. } if pulls.has_long_queue() => {}
                Progress::Taking { logs, .. } => {
                    logs.retain(|(role, last)| store.replicas.last_of(role) < *last);
                    let logs = logs.iter().filter(|(role, _)| store.replicas.fetch_later(role));
                    logs.for_each(|(role, last)| pulls.queue(role, *peer, *last));
                }
                Progress::Taken(_) if !stuck => {}
                Progress::Asked(number) if self.flow.is_awaited(*peer, *number) => {}
                _ => *progress = Progress::Listed,
            }
        }
        self.dispatch(cx, slot);
        if stuck {
            cx.mark("level-waits-for-holder");
        }
        self.review(cx, store, slot);
    }

    /// When `tick` is next due.
    pub fn deadline(&self) -> Time {
        let turns = self
            .queue
            .deadline()
            .min(self.unread.deadline())
            .min(self.unanswered.deadline())
            .min(self.next_initial_round());
        self.retry_at
            .min(self.audit_at)
            .min(self.begin_at)
            .min(self.doubted_at)
            .min(turns)
            .min(self.census.deadline())
    }

    fn next_initial_round(&self) -> Time {
        self.initial_rounds.as_ref().map_or(Time::NEVER, InitialRounds::deadline)
    }
}
