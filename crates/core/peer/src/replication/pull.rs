//! Fetches a newer log of a role from another replica.
//!
//! Taking any newer log is safe: one that ends at or after a committed record contains it.

use super::lag::{Lag, Lags};
use super::{MOST_PAGES, ReplicationMessage, Step};
use crate::shelf::{Outline, Pair, Pos, Record, Shelf};
use alloc::collections::{BTreeMap, VecDeque};
use alloc::{vec, vec::Vec};
use selvedge_types::net::Lane;
use selvedge_types::{Cx, PeerId, RoleId, Time, ViewVersion};

/// Levelling starts no pull while this many run, and the pulls share about as many pages. That
/// bounds the bytes in flight.
const BUSY: usize = 64;

struct Pull {
    source: PeerId,
    goal: Pos,
    expires: Time,
    image: Option<(Pos, Vec<Pair>)>,
    burst: Burst,
}

/// The pages that one question asked for.
struct Burst {
    pages: u8,
    asked_at: Time,
    first_at: Option<Time>,
}

impl Burst {
    /// How many to ask for next, now that the last has come. Bursts grow while the wait for the
    /// first page is most of their time, so they fill a long link and don't queue on a slow one.
    fn next_pages(&self, now: Time) -> u8 {
        let first_at = self.first_at.unwrap_or(now);
        let is_brief = now - first_at < first_at - self.asked_at;
        if is_brief { (self.pages * 2).min(MOST_PAGES) } else { self.pages.div_ceil(2) }
    }
}

pub struct Pulls {
    running: BTreeMap<RoleId, Pull>,
    queued: BTreeMap<RoleId, (PeerId, Pos)>,
    ended: VecDeque<(RoleId, PeerId)>,
    lags: Lags,
    /// Roles queued in this batch, whose lag is noted when it ends.
    newly_queued: Vec<(RoleId, PeerId, Pos)>,
    deadline: Time,
}

impl Pulls {
    pub fn new() -> Pulls {
        let (running, queued, ended, lags, newly_queued) = Default::default();
        Pulls { running, queued, ended, lags, newly_queued, deadline: Time::NEVER }
    }

    /// The roles whose copies here are behind another holder's.
    pub fn behind<'a>(&'a self, shelf: &'a Shelf) -> impl Iterator<Item = (&'a RoleId, &'a Lag)> {
        self.lags.iter(shelf)
    }

    /// Pulls until the log reaches `goal`, unless a pull of this role already runs. One from a
    /// peer that has gone down gives way.
    pub fn start(&mut self, cx: &mut Cx, shelf: &Shelf, role: &RoleId, source: PeerId, goal: Pos) {
        self.lags.note(cx.now, role, source, goal);
        match self.running.get_mut(role) {
            // A garbled frame can name this peer as its sender, and it would ask itself for ever.
            _ if shelf.me == Some(source) => {}
            Some(pull) if pull.source == source => pull.goal = pull.goal.max(goal),
            Some(pull) if shelf.view.is_up(pull.source) => {}
            _ => {
                let burst = Burst { pages: 1, asked_at: cx.now, first_at: None };
                let pull = Pull { source, goal, expires: cx.now, image: None, burst };
                self.running.insert(role.clone(), pull);
                self.ask(cx, shelf, role);
            }
        }
    }

    /// Like `start`, but waits its turn.
    pub fn queue(&mut self, role: &RoleId, source: PeerId, goal: Pos) {
        self.newly_queued.push((role.clone(), source, goal));
    }

    fn ask(&mut self, cx: &mut Cx, shelf: &Shelf, role: &RoleId) {
        let share = u8::try_from(BUSY / self.running.len().max(1)).unwrap_or(u8::MAX).max(1);
        let Some(pull) = self.running.get_mut(role) else { return };
        let pages = pull.burst.next_pages(cx.now).min(share);
        pull.burst = Burst { pages, asked_at: cx.now, first_at: None };
        pull.expires = cx.now + shelf.tuning.pull_timeout;
        self.deadline = self.deadline.min(pull.expires);
        let have = match shelf.replicas.get(role) {
            Some(replica) => replica.log.outline(),
            None => Outline { base: 0, ends: vec![Pos::default()] },
        };
        let resume = pull.image.as_ref().map(|(pos, pairs)| (*pos, pairs.len() as u64));
        let step = Step::Pull { have, resume, pages };
        let message = ReplicationMessage { role: role.clone(), epoch: ViewVersion(0), step };
        shelf.send(cx, pull.source, Lane::Data, &message);
    }

    /// The pull that an answer belongs to, while the peer still holds the role's slot.
    fn expecting(&mut self, shelf: &Shelf, from: PeerId, role: &RoleId) -> Option<&mut Pull> {
        shelf.slots.get(shelf.slot_of(role))?;
        self.running.get_mut(role).filter(|pull| pull.source == from)
    }

    pub fn on_patch(
        &mut self,
        cx: &mut Cx,
        shelf: &mut Shelf,
        (from, role): (PeerId, &RoleId),
        (after, records, more): (Pos, Vec<Record>, bool),
    ) {
        if self.expecting(shelf, from, role).is_some() {
            let progress = shelf.replicas.patch(role, after, records, u64::MAX);
            self.proceed(cx, shelf, role, (progress, more));
        }
    }

    pub fn on_page(
        &mut self,
        cx: &mut Cx,
        shelf: &mut Shelf,
        (from, role): (PeerId, &RoleId),
        (pos, offset, last, pairs, more): (Pos, u64, bool, Vec<Pair>, bool),
    ) {
        let Some(pull) = self.expecting(shelf, from, role) else { return };
        match &mut pull.image {
            Some((at, image)) if *at == pos && image.len() as u64 == offset => image.extend(pairs),
            Some((at, _)) if *at == pos => return,
            image if offset == 0 => *image = Some((pos, pairs)),
            _ => return,
        }
        if let Some((pos, image)) = pull.image.take_if(|_| last) {
            cx.mark("replica-installs-image");
            shelf.replicas.install(role, pos, image);
        }
        self.proceed(cx, shelf, role, (true, more));
    }

    fn proceed(
        &mut self,
        cx: &mut Cx,
        shelf: &Shelf,
        role: &RoleId,
        (progress, more): (bool, bool),
    ) {
        let behind = self.running.get_mut(role).filter(|it| shelf.replicas.last_of(role) < it.goal);
        let is_behind = behind.is_some();
        if let Some(pull) = behind.filter(|_| more) {
            pull.burst.first_at.get_or_insert(cx.now);
            pull.expires = cx.now + shelf.tuning.pull_timeout;
        } else if progress && is_behind {
            self.ask(cx, shelf, role);
        } else if let Some(pull) = self.running.remove(role) {
            self.lags.settle(shelf, role);
            self.ended.push_back((role.clone(), pull.source));
        }
    }

    /// A pull that ended, whether or not it reached its goal, and its source.
    pub fn poll(&mut self) -> Option<(RoleId, PeerId)> {
        self.ended.pop_front()
    }

    pub fn flush(&mut self, cx: &mut Cx, shelf: &Shelf) {
        for (role, source, goal) in self.newly_queued.drain(..) {
            self.lags.note(cx.now, &role, source, goal);
            self.queued.insert(role, (source, goal));
        }
        while !self.queued.is_empty() && self.running.len() < BUSY && !shelf.is_backlogged() {
            let Some((role, (source, goal))) = self.queued.pop_first() else { break };
            if shelf.replicas.last_of(&role) < goal {
                self.start(cx, shelf, &role, source, goal);
            } else {
                self.lags.settle(shelf, &role);
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Cx, shelf: &Shelf) {
        if cx.now >= self.deadline {
            self.lags.prune(shelf, |role| self.running.contains_key(role));
            let expired = self.running.extract_if(.., |_, pull| pull.expires <= cx.now);
            self.ended.extend(expired.map(|(role, pull)| (role, pull.source)));
            self.deadline =
                self.running.values().map(|pull| pull.expires).min().unwrap_or(Time::NEVER);
        }
    }

    pub fn deadline(&self) -> Time {
        self.deadline
    }
}
