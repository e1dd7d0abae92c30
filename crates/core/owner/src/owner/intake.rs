//! Keeps the chunks that all of a peer's roles read within the memory of their other holders.
//!
//! A replica can't turn a record down for its size, and by the time that it has told one role that
//! it is short, the others have sent theirs. So an owner asks ahead, and gets a credit of bytes.

use super::activation::config;
use super::outbox::Target;
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_holder::local_store::{LocalStore, RoleMemory};
use selvedge_holder::replication::{ReplicationMessage, Step};
use selvedge_types::net::Lane;
use selvedge_types::{Cx, Duration, MAX_CHUNK_BYTES, PeerId, RoleId, Table, Time};

/// The credit of a holder that has not answered, so that one holder can't stop all reads.
const UNASKED_BYTES: u64 = MAX_CHUNK_BYTES as u64;
/// A chunk up to this size needs no credit, since a call under way may always add as much.
const FREE_BYTES: u64 = 4096;
/// A holder's room is shared out among the peers that are up, or among this many.
const MOST_SHARERS: usize = 16;
/// A credit that has not been renewed for this long is worth no more than no answer.
const CREDIT_LIFE: Duration = Duration::from_secs(10);
/// How often in one resend time those who wait for credit ask for it.
const POLLS_PER_RESEND: u32 = 4;

#[derive(Default)]
struct Credit {
    /// The holder's last word, and when it came.
    said: Option<(Time, RoleMemory)>,
    /// Whether that word is too old to give credit.
    has_lapsed: bool,
    /// What has been taken of the credit.
    spent: u64,
    asked: Option<Time>,
    /// What has been taken since a question that has no answer yet.
    unheard: Option<u64>,
}

impl Credit {
    /// What is left for `role`. A small one has a share of more room than the others.
    fn bytes(&self, store: &LocalStore, role: &RoleId) -> u64 {
        let sharers = store.view.up_count().clamp(1, MOST_SHARERS) as u64;
        let share = |(_, memory)| store.room_in(memory, role).div_ceil(sharers);
        let said = self.said.filter(|_| !self.has_lapsed);
        said.map_or(UNASKED_BYTES, share).saturating_sub(self.spent)
    }
}

#[derive(Default)]
pub struct Intake {
    credits: Table<PeerId, Credit>,
    /// The queues whose chunk was dropped for want of room, with its size.
    waiting: BTreeMap<(RoleId, Target), u64>,
    poll_at: Time,
}

/// The role's other holders that are up.
fn fellows<'a>(store: &'a LocalStore, role: &RoleId) -> impl Iterator<Item = PeerId> + use<'a> {
    let config = config(store, store.slot_of(role));
    config.into_iter().flat_map(|it| it.up.iter().copied()).filter(|&it| Some(it) != store.me())
}

impl Intake {
    /// Renews the credits that a chunk for `role` will need.
    pub fn ask(&mut self, cx: &mut Cx, store: &LocalStore, role: &RoleId) {
        for peer in fellows(store, role) {
            let credit = self.credits.entry(peer).or_default();
            let rest = match credit.unheard {
                Some(_) => store.tuning.timeout,
                None if credit.bytes(store, role) == 0 => store.tuning.resend / POLLS_PER_RESEND,
                None => store.tuning.resend,
            };
            match credit.asked.map(|asked| cx.now - asked) {
                Some(age) if age < rest => continue,
                Some(age) if age < CREDIT_LIFE && credit.unheard.is_none() => {}
                _ => (credit.has_lapsed, credit.spent) = (true, 0),
            }
            (credit.asked, credit.unheard) = (Some(cx.now), Some(0));
            let epoch = store.epoch(store.slot_of(role));
            let message = ReplicationMessage { role: role.clone(), epoch, step: Step::AskRoom };
            store.send(cx, peer, Lane::Data, &message);
        }
    }

    /// `from` has this `memory` for the results of async calls.
    pub fn on_room(&mut self, now: Time, from: PeerId, memory: RoleMemory) {
        let Some(credit) = self.credits.get_mut(&from) else { return };
        let Some(taken) = credit.unheard.take() else { return };
        (credit.said, credit.has_lapsed, credit.spent) = (Some((now, memory)), false, taken);
    }

    /// Whether a holder of `role` has just said that it has no room at all for that role.
    pub fn is_crowded(&self, now: Time, store: &LocalStore, role: &RoleId) -> bool {
        let mut said = fellows(store, role).filter_map(|peer| self.credits.get(&peer)?.said);
        said.any(|(at, memory)| now - at < store.tuning.timeout && store.room_in(memory, role) == 0)
    }

    /// Whether `role` may take a chunk of `bytes`. Any credit will do, or a large one could starve.
    pub fn has_credit(&self, store: &LocalStore, role: &RoleId, bytes: u64) -> bool {
        let mut credits = fellows(store, role).filter_map(|peer| self.credits.get(&peer));
        bytes <= FREE_BYTES || credits.all(|it| it.bytes(store, role) > 0)
    }

    /// The same, and whether this peer has the memory too.
    pub fn has_room(&self, store: &LocalStore, role: &RoleId, bytes: u64) -> bool {
        self.has_credit(store, role, bytes) && store.has_memory_for_results(role)
    }

    /// Counts a chunk that `role` has taken.
    pub fn take(&mut self, store: &LocalStore, role: &RoleId, bytes: u64) {
        for peer in fellows(store, role) {
            if let Some(credit) = self.credits.get_mut(&peer) {
                credit.spent = credit.spent.saturating_add(bytes);
                credit.unheard = credit.unheard.map(|taken| taken + bytes);
            }
        }
    }

    /// Has [`Intake::poll`] name the queue once there is room for its chunk.
    pub fn wait(&mut self, role: &RoleId, target: &Target, bytes: u64) {
        self.waiting.insert((role.clone(), target.clone()), bytes);
    }

    /// The queues that may read their chunks again. They are few at a time, as room may be scarce.
    pub fn poll(&mut self, cx: &mut Cx, store: &LocalStore) -> Vec<(RoleId, Target)> {
        let (mut woken, mut woken_bytes) = (Vec::new(), 0);
        if cx.now < self.deadline() {
            return woken;
        }
        self.poll_at = cx.now + store.tuning.resend / POLLS_PER_RESEND;
        let mut waiting = core::mem::take(&mut self.waiting);
        waiting.retain(|(role, target), &mut bytes| {
            if !super::owns(store, role) {
                return false;
            }
            self.ask(cx, store, role);
            let wakes = woken_bytes < UNASKED_BYTES && self.has_room(store, role, bytes);
            if wakes {
                woken_bytes += bytes;
                woken.push((role.clone(), target.clone()));
            }
            !wakes
        });
        self.waiting = waiting;
        woken
    }

    pub fn deadline(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.poll_at }
    }
}
