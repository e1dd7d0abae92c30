//! Clients' calls, each of which takes effect once however often it is sent.

use super::expiry::answer_is_gone;
use super::flows::ReplyTo;
use super::layout::{self, Space};
use super::pressure::Cause;
use super::turn::Runner;
use super::undo::Stop;
use crate::api::json::usual_spelling;
use crate::api::role::Handler;
use crate::{Context, Control, Error, Reply, Result, State, StateKey, limits, stamped};
use core::cmp::Ordering;
use selvedge_types::request::{CallId, Refusal, UNFIT_ARGUMENT, check_key, series_of};
use selvedge_types::{Bytes, Generation};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The ledger counts sessions' bytes in these units, so that few calls have to write it.
const UNIT_BYTES: u64 = 16 << 10;

/// About what the tree and the allocator take for an entry.
const ENTRY_OVERHEAD: u64 = 100;

/// Forgetting waits until a batch has built up, since each round also writes the ledger.
const FORGET_SLACK_MS: u64 = 5_000;

/// How far a stamp may be ahead of the owner's clock, or of what the role has forgotten: 139 years.
/// No wrong clock is refused, and no caller can use up the stamps.
const LEAD_MS: u64 = 1 << 42;

/// No call with such a stamp is taken.
const NO_TIME: u64 = 1 << 62;

/// Begins the place of a series. It is in no UTF-8, so no plain key has that place.
pub(crate) const SERIES: u8 = u8::MAX;

/// What is remembered of a call, before its result.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Seen {
    /// The generation that ended it, or `None` while it goes on.
    pub ended_in: Option<Generation>,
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
        (self.cx.cause, self.cx.from_client) = (Cause::Client, Some(args.clone()));
        let (role, generation, key) = (self.cx.env.role, self.cx.env.generation, locate(id));
        let digest = |args| {
            matches!(id, CallId::Key(_)).then(|| {
                let hash = xxh3_64_with_seed(args, xxh3_64(method.as_bytes()));
                series(id).map_or(hash, |(_, number)| u64::from(number) << 32 | hash >> 32)
            })
        };
        // A retry has another stamp, or none.
        let (sent, _) = stamped::split(args);
        let request = digest(usual_spelling(sent));
        // Running a read-only method twice does no harm, so it is not remembered.
        let handler = self.kind.handler(role, method, true);
        let is_read = matches!(handler, Ok(Handler::Read(_)));
        let seen = self.cx.store.get(&key).and_then(|it| self.cx.unpack::<Seen>(it));
        if let Some((seen, result)) = seen
            && seen.place_of(id) != Some(Ordering::Greater)
            && !self.cx.env.probe.bug("role-forgets-call-id")
        {
            // The first release remembered each call as it was spelt.
            let is_same = seen.request == request || seen.request == digest(sent);
            // A read is the same call only if an earlier build's method of that name wrote.
            if is_same || !is_read {
                self.turn.mark = Some("role-call-repeated");
                self.turn.is_repeat = true;
                return Ok(match is_same {
                    true => seen.ended_in.map(|generation| (generation, result)),
                    false => Some((generation, Err(Error::KeyReused))),
                });
            }
        }
        if !is_read && matches!(id, CallId::Key(_)) && self.cx.is_packed(&key) {
            self.turn.is_repeat = true;
            return Ok(Some((generation, Err(answer_is_gone()))));
        }
        let control = Control::named(method);
        if control.is_none() {
            self.cx.may_take(method)?;
            // A retry with the key may meet a build that has the method.
            if let (CallId::Key(_), Err(why)) = (id, &handler) {
                return Err(Refusal::NoSuchMethod(alloc::format!("{why}")));
            }
        }
        if !is_read {
            self.admit(id)?;
        }
        let invoked = match control {
            Some(control) => {
                let stamp = if let CallId::Session { stamp, .. } = id { *stamp } else { u64::MAX };
                let done = self.control(control, args, stamp.min(self.cx.env.wall_ms));
                done.map(|()| Some(Bytes::from_static(b"null"))).map_err(Stop::from)
            }
            None => self.invoke(method, args, || ReplyTo::Client(id.clone())),
        };
        if let (CallId::Key(_), Err(Stop::Failed(error))) = (id, &invoked) {
            // The steps of an async method stand though it fails, but it reads its argument first.
            let is_undone = matches!(handler, Ok(Handler::Write(_)))
                || control.is_none() && self.check_call(method, args).is_err();
            refusal_of_this_build(error).filter(|_| is_undone).map_or(Ok(()), Err)?;
        }
        let result = match invoked {
            Ok(reply) => reply.map(Ok),
            // An error is remembered too, or a delayed copy of the call could still succeed.
            Err(Stop::Failed(error)) => Some(Err(error)),
            // A key outlives its request, and a retry may find room or another build.
            Err(stop) if matches!(id, CallId::Key(_)) => return Err(stop.refusal()),
            Err(stop) => Some(Err(stop.error().ok_or_else(|| stop.refusal())?)),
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
                cx.ledger.session_units = cx.ledger.session_units.saturating_sub(units(&key, &old));
                cx.count_session(&key, &new);
            } else {
                cx.note_reply(new.len());
            }
            cx.store.set(key, new);
        }
        self.turn.resolved.push((id, cx.env.generation, result));
    }

    /// Refuses a call that may have run before, or whose id there is no room to remember.
    fn admit(&mut self, id: &CallId) -> Result<(), Refusal> {
        self.cx.mend_stamps();
        let latest = self.cx.env.wall_ms.max(self.cx.ledger.forgotten.unwrap_or(0));
        match (id, self.cx.ledger.forgotten) {
            (CallId::Session { stamp, .. }, _)
                if *stamp >= latest.saturating_add(LEAD_MS).min(NO_TIME) =>
            {
                Err(Refusal::Invalid("the call's stamp is over a century ahead".into()))
            }
            (CallId::Session { stamp, .. }, Some(forgotten)) if *stamp <= forgotten => {
                self.turn.mark = Some("role-call-too-old");
                let newest = forgotten.saturating_add(self.cx.tuning.session_memory_ms);
                let wall_ms = self.cx.env.wall_ms;
                let present = self.cx.newest_stamp().min(newest).max(latest);
                Err(Refusal::TooOld { forgotten, present, wall_ms })
            }
            // The margin leaves a full role able to take the calls that shrink it.
            (CallId::Key(_), _) if self.cx.env.state_bytes > limits::STATE_BYTES / 8 * 9 => {
                self.cx.forget_old_keys();
                let why = "the role has no room for another idempotency key";
                Err(Refusal::NeedsOperator(why.into()))
            }
            (CallId::Key(key), _) => check_key(key).map_err(Refusal::Invalid),
            _ => Ok(()),
        }
    }
}

impl Context<'_> {
    fn remember(&mut self, id: &CallId, key: Bytes, record: Bytes) {
        if let CallId::Session { stamp, .. } = id {
            self.count_session(&key, &record);
            self.forget_sessions(*stamp);
        } else {
            if self.store.get(&key).is_none() {
                self.note_key(&key);
            }
            self.note_reply(record.len());
        }
        self.store.set(key, record);
    }

    fn count_session(&mut self, key: &[u8], record: &[u8]) {
        let units = units(key, record);
        self.ledger.session_units += units;
        // Calls forget older ones, but these may be the role's last.
        if units > 0 && self.has_many_sessions() {
            self.expire_later();
        }
    }

    fn forget_sessions(&mut self, stamp: u64) {
        // Both the owner's clock and the caller's must call an id old, so one that jumps ahead
        // does not wipe the memory.
        let horizon = self.env.wall_ms.min(stamp).saturating_sub(self.tuning.session_memory_ms);
        let aged = if self.is_ahead(stamp) { self.age_stamps_ahead() } else { 0 };
        let budget = self.tuning.session_bytes / UNIT_BYTES;
        let mut sessions = sessions(self.store.base);
        let Some(oldest) = sessions.next() else { return };
        let is_full = self.ledger.session_units > budget;
        if !is_full && oldest.0.saturating_add(FORGET_SLACK_MS) >= horizon && oldest.0 >= aged {
            return;
        }
        for (stamp, key, record) in
            [oldest].into_iter().chain(sessions).take(self.tuning.forget_batch)
        {
            if stamp >= horizon.max(aged) && self.ledger.session_units <= budget {
                break;
            }
            self.forget_session(stamp, key, record);
        }
    }

    /// Forgets up to `most` calls that were stamped before `time`, and says whether more are left.
    pub(crate) fn forget_sessions_before(&mut self, time: u64, most: usize) -> bool {
        let old = sessions(self.store.base).take_while(|(stamp, ..)| *stamp < time);
        let mut old = old.chain(sessions_from(self.store.base, NO_TIME));
        for (stamp, key, record) in old.by_ref().take(most) {
            self.forget_session(stamp, key, record);
        }
        old.next().is_some()
    }

    fn forget_session(&mut self, stamp: u64, key: &[u8], record: &[u8]) {
        self.ledger.session_units = self.ledger.session_units.saturating_sub(units(key, record));
        self.ledger.forgotten = self.ledger.forgotten.max(Some(stamp).filter(|it| *it < NO_TIME));
        self.store.remove(Bytes::copy_from_slice(key));
    }

    /// Whether they are worth a timer. A single unit may be one small call that was rounded up.
    pub(crate) fn has_many_sessions(&self) -> bool {
        self.ledger.session_units > 1
    }

    /// Earlier builds took any stamp, and so could forget up to one that no later call can pass.
    /// Such stamps are refused now, so their calls need not be remembered. The real calls that
    /// were forgotten before them are older than the present.
    fn mend_stamps(&mut self) {
        if self.ledger.forgotten >= Some(NO_TIME - LEAD_MS) {
            let now = self.env.wall_ms.saturating_add(self.tuning.session_memory_ms);
            self.ledger.forgotten = Some(now.min(NO_TIME / 2));
            self.expire_later();
        }
    }
}

/// Another build may have the method or read the argument, be it of the call or of a message that
/// the call relays. So no key remembers that this one does not.
fn refusal_of_this_build(error: &Error) -> Option<Refusal> {
    match error {
        Error::NoSuchMethod(why) => Some(Refusal::NoSuchMethod(why.clone())),
        Error::BadArgument(why) if why.starts_with(UNFIT_ARGUMENT) => {
            Some(Refusal::Invalid(why.clone()))
        }
        _ => None,
    }
}

/// The remembered calls, oldest first: each one's stamp, key and record.
fn sessions(state: &State) -> impl Iterator<Item = (u64, &[u8], &[u8])> {
    state.iter().map_while(session)
}

fn sessions_from(state: &State, stamp: u64) -> impl Iterator<Item = (u64, &[u8], &[u8])> {
    state.range(StateKey::from_slice(&Space::Sessions.key(&[stamp], &[]))..).map_while(session)
}

fn session<'s>((key, record): (&'s StateKey, &'s Bytes)) -> Option<(u64, &'s [u8], &'s [u8])> {
    Space::Sessions.split(key).map(|(stamp, _)| (stamp, &key[..], &record[..]))
}

fn locate(id: &CallId) -> Bytes {
    match id {
        CallId::Session { stamp, session, seq } => {
            Space::Sessions.key(&[*stamp, *session, *seq], &[])
        }
        CallId::Key(key) => match series(id) {
            Some((name, _)) => Space::Keys.key(&[], &[&[SERIES], name.as_bytes()].concat()),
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
