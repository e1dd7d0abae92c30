//! Frees the replies that a role keeps for the roles that have called it.
//!
//! Only its caller's next batch replaces a reply, since that leaves once the reply has committed
//! there. So a role that keeps too much reminds its callers, and each sends an empty message.
//! A caller that is deleted, or has no room, does so unasked.

use super::layout::{self, Space};
use super::messages::Sender;
use super::overlay::{Direction, Span};
use super::timers::Chore;
use super::waiting;
use crate::{Context, Result};
use alloc::vec::Vec;
use selvedge_types::operation::Invocation;
use selvedge_types::{Bytes, Duration, RoleId};
use serde::{Deserialize, Serialize};

/// The reminder is a message for a method that no kind can have.
pub(crate) const REMINDER: &str = "$release";

/// A smaller reply costs about what reminding its caller would.
const LARGE_REPLY: usize = 1024;
/// A role that lives keeps this much of them, so that it can give them again when it is full.
const KEPT_BYTES: u64 = 1 << 20;

/// Among the receivers: the notes of who keeps a large reply for this role.
const KEEPERS: u64 = 3;
/// And of the callers whose replies a round has seen, with whether they have been reminded.
const CALLERS: u64 = 4;
/// And the replies to the messages that came in one batch with a later one, by caller and number.
const EARLIER: u64 = 5;

const INTERVAL: Duration = Duration::from_secs(60);
/// How many senders one turn looks at.
const BATCH: usize = 256;

/// What one turn of a round hands on to the next.
#[derive(Default, Serialize, Deserialize)]
struct Round {
    /// The name of the sender to go on with.
    next: Bytes,
    kept_bytes: u64,
    needs_another: bool,
}

pub(crate) fn is_large(reply: &Result<Bytes>) -> bool {
    reply.as_ref().is_ok_and(|it| it.len() > LARGE_REPLY)
}

fn note_key(class: u64, role: &RoleId) -> Bytes {
    Space::Receivers.key(&[class], role.as_str().as_bytes())
}

/// No role's name has a zero.
fn earlier_key(caller: &RoleId, seq: &[u8]) -> Bytes {
    Space::Receivers.key(&[EARLIER], &[caller.as_str().as_bytes(), &[0], seq].concat())
}

impl Context<'_> {
    /// The reply to a message before the last. If none is kept, it was empty or its caller has it.
    pub(crate) fn earlier_reply(&self, caller: &RoleId, seq: u64) -> Result<Bytes> {
        let kept = self.store.get(&earlier_key(caller, &seq.to_be_bytes()));
        kept.and_then(|it| self.unpack::<()>(it)).map_or(Ok(Bytes::new()), |(_, reply)| reply)
    }

    /// Keeps a reply that a later one replaces, and that `caller` may yet ask for again.
    pub(crate) fn keep_earlier_reply(&mut self, caller: &RoleId, seq: u64, reply: &Result<Bytes>) {
        if !reply.as_ref().is_ok_and(Bytes::is_empty) {
            self.store.set(earlier_key(caller, &seq.to_be_bytes()), layout::pack(&(), reply));
            self.remind_later();
        }
    }

    pub(crate) fn drop_replies_before(&mut self, caller: &RoleId, oldest: u64) {
        let is_old = |key: &&[u8]| **key < earlier_key(caller, &oldest.to_be_bytes())[..];
        let old = self.earlier_keys(caller).take_while(is_old).map(Bytes::copy_from_slice);
        let old: Vec<_> = old.collect();
        if !old.is_empty() {
            old.into_iter().for_each(|key| self.store.remove(key));
            self.store.take(&note_key(CALLERS, caller));
        }
    }

    fn earlier_keys(&self, caller: &RoleId) -> impl Iterator<Item = &[u8]> {
        let span = Span::of_prefix(earlier_key(caller, &[]).into());
        self.store.scan(span, Direction::Up).map(|(key, _)| key)
    }

    fn remind_later(&mut self) {
        if self.due(Chore::Reminders.name()).is_none() {
            self.schedule(Chore::Reminders, INTERVAL, layout::encode(&Round::default()));
        }
    }

    /// Notes that `keeper` has given a large reply to the message `seq`.
    pub(crate) fn note_keeper(&mut self, keeper: RoleId, seq: u64) {
        self.store.set(note_key(KEEPERS, &keeper), layout::encode(&(keeper, seq)));
        if self.lifecycle.is_deleted() || !self.machine.has_memory {
            self.release_replies(2);
        }
    }

    /// Sends up to `most` keepers an empty message, and says whether that was all.
    pub(crate) fn release_replies(&mut self, most: usize) -> bool {
        let span = Span::of_prefix(Space::Receivers.key(&[KEEPERS], &[]).into());
        let notes = self.store.scan(span, Direction::Up).take(most);
        let notes: Vec<_> =
            notes.map(|(key, it)| (Bytes::copy_from_slice(key), it.clone())).collect();
        for (key, note) in &notes {
            self.store.remove(key.clone());
            if let Some((role, seq)) = self.decode::<(RoleId, u64)>(note)
                && self.last_seq(0, role.as_str()).1 == seq
            {
                self.ask(role, Bytes::new());
            }
        }
        notes.len() < most
    }

    /// Answers a reminder.
    pub(crate) fn release_reply(&mut self, keeper: &RoleId) {
        self.store.take(&note_key(KEEPERS, keeper));
        self.ask(keeper.clone(), Bytes::new());
    }

    /// Notes that the reply that is kept for `caller` changes.
    pub(crate) fn replace_reply(
        &mut self,
        caller: &RoleId,
        old: &Result<Bytes>,
        new: &Result<Bytes>,
    ) {
        if is_large(old) {
            self.store.take(&note_key(CALLERS, caller));
        }
        // A timer would be growth, for which a full role's reply would be refused.
        if is_large(new)
            && self.machine.has_memory
            && (self.env.state_bytes > KEPT_BYTES || self.lifecycle.is_deleted())
        {
            self.remind_later();
        }
    }

    pub(crate) fn remind_after_deletion(&mut self) {
        self.remind(Round::default());
    }

    /// Takes one turn of the timer.
    pub(crate) fn remind_callers(&mut self, round: &[u8]) {
        if let Some(round) = self.decode(round) {
            self.remind(round);
        }
    }

    fn remind(&mut self, mut round: Round) {
        let start = Space::Senders.key(&[], &round.next).into();
        let senders = self.store.scan(Span { start, ..Space::Senders.span() }, Direction::Up);
        let senders = senders.take_while(|(key, _)| !waiting::is_note(key));
        let name = |key: &[u8]| Bytes::copy_from_slice(&key[Space::Senders.prefix().len()..]);
        let senders: Vec<_> =
            senders.take(BATCH + 1).map(|(key, it)| (name(key), it.clone())).collect();
        for (count, (name, record)) in senders.into_iter().enumerate() {
            let Some((Sender { seq, .. }, reply)) = self.unpack(&record) else { return };
            let caller = str::from_utf8(&name).ok().and_then(|it| it.parse::<RoleId>().ok());
            let has_several =
                caller.as_ref().is_some_and(|it| self.earlier_keys(it).next().is_some());
            let caller = caller.filter(|_| has_several || is_large(&reply));
            // Reminders for callers that are away must leave room for the role's own messages.
            let is_crowded =
                caller.is_some() && self.ledger.effects_waiting > self.tuning.outbox / 2;
            if count == BATCH || is_crowded {
                let delay = if is_crowded { Duration::from_secs(5) } else { Duration::ZERO };
                let rest = layout::encode(&Round { next: name, ..round });
                return self.schedule(Chore::Reminders, delay, rest);
            }
            let Some(caller) = caller else { continue };
            round.kept_bytes += record.len() as u64;
            if has_several || round.kept_bytes > KEPT_BYTES || self.lifecycle.is_deleted() {
                round.needs_another |= !self.remind_if_quiet(caller, seq);
            }
        }
        if round.needs_another {
            self.schedule(Chore::Reminders, INTERVAL, layout::encode(&Round::default()));
        }
    }

    /// Says whether `caller` has been reminded of its message `seq`. One that goes on calling is not.
    fn remind_if_quiet(&mut self, caller: RoleId, seq: u64) -> bool {
        let key = note_key(CALLERS, &caller);
        let note = self.store.get(&key).and_then(|it| self.decode::<(u64, bool)>(it));
        if note == Some((seq, true)) {
            return true;
        }
        let is_due = note == Some((seq, false)) || self.lifecycle.is_deleted();
        self.store.set(key, layout::encode(&(seq, is_due)));
        if is_due {
            let reminder = Invocation { role: caller, method: REMINDER.into(), args: Bytes::new() };
            let reminder = self.message(reminder);
            self.post_regardless(&reminder);
        }
        is_due
    }
}
