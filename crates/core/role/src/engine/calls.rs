//! Clients' calls, each of which takes effect once however often it is sent.

use super::flows::Caller;
use super::layout::{self, Space};
use super::overlay::Direction;
use super::pressure::Cause;
use super::turn::{BUSY, Runner};
use super::undo::Stop;
use crate::api::json::usual_spelling;
use crate::api::role::Handler;
use crate::{Context, Control, Error, Reply, Result, State, limits};
use alloc::vec::Vec;
use core::cmp::Ordering;
use selvedge_types::request::{CallId, Refusal, check_key, series_of};
use selvedge_types::{Bytes, Generation};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The ledger counts sessions' bytes in these units, so that few calls have to write it.
const UNIT_BYTES: u64 = 16 << 10;

/// About what the tree and the allocator take for an entry.
const ENTRY_OVERHEAD: u64 = 100;

/// Forgetting waits until a batch has built up, since each round also writes the ledger.
const FORGET_SLACK_MS: u64 = 5_000;

/// What is remembered of a call, before its result.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Seen {
    /// The generation that ended it, or `None` while it goes on.
    ended_in: Option<Generation>,
    /// For an idempotency key, a hash of what was asked. In a series, the upper half is its `N`.
    request: Option<u64>,
}

impl Seen {
    /// How the call `id` compares with this one, if they are of a series.
    fn place_of(&self, id: &CallId) -> Option<Ordering> {
        Some(series(id)?.1.cmp(&((self.request? >> 32) as u32)))
    }
}

impl Runner<'_> {
    /// Runs a client's call, or gives the result of its first run.
    pub(crate) fn serve(
        &mut self,
        id: &CallId,
        method: &str,
        args: &Bytes,
    ) -> Result<Option<Reply>, Refusal> {
        self.cx.cause = Cause::Client;
        let (role, generation, key) = (self.cx.env.role, self.cx.env.generation, locate(id));
        let digest = |args| {
            matches!(id, CallId::Key(_)).then(|| {
                let hash = xxh3_64_with_seed(args, xxh3_64(method.as_bytes()));
                series(id).map_or(hash, |(_, number)| u64::from(number) << 32 | hash >> 32)
            })
        };
        let request = digest(usual_spelling(args));
        let seen = self.cx.store.get(&key).and_then(|it| self.cx.unpack::<Seen>(it));
        if let Some((seen, result)) = seen
            && seen.place_of(id) != Some(Ordering::Greater)
            && !self.cx.env.probe.bug("role-forgets-call-id")
        {
            self.turn.mark = Some("role-call-repeated");
            // The first release remembered each call as it was spelt.
            return Ok(match seen.request == request || seen.request == digest(args) {
                true => seen.ended_in.map(|generation| (generation, result)),
                false => Some((generation, Err(Error::KeyReused))),
            });
        }
        // Running a read-only method twice does no harm, so it is not remembered.
        let is_read = matches!(self.kind.handler(role, method, true), Ok(Handler::Read(_)));
        let control = Control::named(method);
        if control.is_none() {
            self.cx.may_take(method)?;
        }
        if !is_read {
            self.admit(id)?;
        }
        let invoked = match control {
            Some(control) => {
                let stamp = if let CallId::Session { stamp, .. } = id { *stamp } else { u64::MAX };
                self.control(control, stamp.min(self.cx.env.wall_ms));
                Ok(Some(Bytes::from_static(b"null")))
            }
            None => self.invoke(method, args, || Caller::Client(id.clone())),
        };
        let result = match invoked {
            Ok(reply) => reply.map(Ok),
            // An error is remembered too, or a delayed copy of the call could still succeed.
            Err(Stop::Failed(error)) => Some(Err(error)),
            Err(Stop::Busy) => return Err(BUSY),
        };
        if !is_read {
            let seen = Seen { ended_in: result.is_some().then_some(generation), request };
            let record = layout::pack(&seen, result.as_ref().unwrap_or(&Ok(Bytes::new())));
            self.cx.remember(id, key, record);
        }
        Ok(result.map(|result| (generation, result)))
    }

    /// Ends a call that began in an earlier turn.
    pub(crate) fn resolve(&mut self, id: CallId, result: Result<Bytes>) {
        let (cx, key) = (&mut self.cx, locate(&id));
        if let Some(old) = cx.store.get(&key).cloned()
            && let Some((seen, _)) = cx.unpack::<Seen>(&old)
            && seen.place_of(&id).is_none_or(Ordering::is_eq)
        {
            let new = layout::pack(&Seen { ended_in: Some(cx.env.generation), ..seen }, &result);
            if matches!(id, CallId::Session { .. }) {
                let units = cx.ledger.session_units + units(&key, &new);
                cx.ledger.session_units = units.saturating_sub(self::units(&key, &old));
            }
            cx.store.set(key, new);
        }
        self.turn.resolved.push((id, cx.env.generation, result));
    }

    /// Refuses a call that may have run before, or whose id there is no room to remember.
    fn admit(&mut self, id: &CallId) -> Result<(), Refusal> {
        match (id, self.cx.ledger.forgotten) {
            (CallId::Session { stamp, .. }, Some(forgotten)) if *stamp <= forgotten => {
                self.turn.mark = Some("role-call-too-old");
                Err(Refusal::TooOld { forgotten })
            }
            // The margin leaves a full role able to take the calls that shrink it.
            (CallId::Key(_), _) if self.cx.env.state_bytes > limits::STATE_BYTES / 8 * 9 => {
                self.cx.forget_keys();
                Err(Refusal::Invalid("the role has no room for another idempotency key".into()))
            }
            (CallId::Key(key), _) => check_key(key).map_err(Refusal::Invalid),
            _ => Ok(()),
        }
    }
}

impl Context<'_> {
    fn remember(&mut self, id: &CallId, key: Bytes, record: Bytes) {
        if let CallId::Session { stamp, .. } = id {
            self.ledger.session_units += units(&key, &record);
            self.forget_sessions(*stamp);
        } else if self.store.get(&key).is_none() {
            let count = self.forget_keys();
            self.note_arrival(count + 1, &key);
        }
        self.store.set(key, record);
    }

    fn forget_sessions(&mut self, stamp: u64) {
        // Both the owner's clock and the caller's must call an id old, so one that jumps ahead
        // does not wipe the memory.
        let horizon = self.env.wall_ms.min(stamp).saturating_sub(self.tuning.session_memory_ms);
        let budget = self.tuning.session_bytes / UNIT_BYTES;
        let mut sessions = sessions(self.store.base);
        let Some(oldest) = sessions.next() else { return };
        let is_full = self.ledger.session_units > budget;
        if !is_full && oldest.0.saturating_add(FORGET_SLACK_MS) >= horizon {
            return;
        }
        for (stamp, key, record) in
            [oldest].into_iter().chain(sessions).take(self.tuning.forget_batch)
        {
            if stamp >= horizon && self.ledger.session_units <= budget {
                break;
            }
            self.forget_session(stamp, key, record);
        }
    }

    /// Forgets up to `most` calls that were stamped before `time`, and says whether more are left.
    pub(crate) fn forget_sessions_before(&mut self, time: u64, most: usize) -> bool {
        let mut old = sessions(self.store.base).take_while(|(stamp, ..)| *stamp < time);
        for (stamp, key, record) in old.by_ref().take(most) {
            self.forget_session(stamp, key, record);
        }
        old.next().is_some()
    }

    fn forget_session(&mut self, stamp: u64, key: &[u8], record: &[u8]) {
        self.ledger.session_units = self.ledger.session_units.saturating_sub(units(key, record));
        self.ledger.forgotten = self.ledger.forgotten.max(Some(stamp));
        self.store.remove(Bytes::copy_from_slice(key));
    }

    /// Forgets up to two keys, which outpaces their arrival. Gives how many have ever come.
    fn forget_keys(&mut self) -> u64 {
        let scan = |direction| self.store.scan(Space::KeyOrder.span(), direction);
        let number = |key| Space::KeyOrder.split(key).map_or(0, |(number, _)| number);
        let mut count = scan(Direction::Down).next().map_or(0, |(key, _)| number(key));
        if count <= self.tuning.keys_kept {
            return count;
        }
        let expired = scan(Direction::Up).take(2).map_while(|(order, arrival)| {
            let (came_ms, key) = self.decode::<(u64, Bytes)>(arrival)?;
            let is_old = self.env.wall_ms.saturating_sub(came_ms) > self.tuning.key_memory_ms;
            (is_old && count - number(order) >= self.tuning.keys_kept)
                .then(|| (Bytes::copy_from_slice(order), key))
        });
        for (order, key) in expired.collect::<Vec<_>>() {
            self.store.remove(order);
            match self.store.get(&key).and_then(|it| self.unpack::<Seen>(it)) {
                // A retry would begin the call again, so its key counts as new.
                Some((Seen { ended_in: None, .. }, _)) => {
                    count += 1;
                    self.note_arrival(count, &key);
                }
                _ => self.store.remove(key),
            }
        }
        count
    }

    fn note_arrival(&mut self, number: u64, key: &Bytes) {
        let arrival = layout::encode(&(self.env.wall_ms, key));
        self.store.set(Space::KeyOrder.key(&[number], &[]), arrival);
    }
}

/// The remembered calls, oldest first: each one's stamp, key and record.
fn sessions(state: &State) -> impl Iterator<Item = (u64, &[u8], &[u8])> {
    state.iter().map_while(|(key, record)| {
        Space::Sessions.split(key).map(|(stamp, _)| (stamp, &key[..], &record[..]))
    })
}

fn locate(id: &CallId) -> Bytes {
    match id {
        CallId::Session { stamp, session, seq } => {
            Space::Sessions.key(&[*stamp, *session, *seq], &[])
        }
        CallId::Key(key) => match series(id) {
            // That byte is in no UTF-8, so no plain key has this place.
            Some((name, _)) => Space::Keys.key(&[], &[&[u8::MAX], name.as_bytes()].concat()),
            None => Space::Keys.key(&[], key.as_bytes()),
        },
        CallId::Message { from, .. } => Space::Senders.key(&[], from.role.as_str().as_bytes()),
    }
}

/// The name of the series that a call belongs to, and its number there.
fn series(id: &CallId) -> Option<(&str, u32)> {
    let CallId::Key(key) = id else { return None };
    series_of(key)
}

/// An entry's size in units, rounded up or down by its key's hash. The sum is right on average,
/// and removing an entry takes away exactly what adding it gave.
fn units(key: &[u8], record: &[u8]) -> u64 {
    ((key.len() + record.len()) as u64 + ENTRY_OVERHEAD + xxh3_64(key) % UNIT_BYTES) / UNIT_BYTES
}
