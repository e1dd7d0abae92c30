//! Fetches a newer log of a role from another replica.
//!
//! Taking any newer log is safe: one that ends at or after a committed record contains it.

use super::{ReplicationMessage, Step};
use crate::shelf::{Outline, Pair, Pos, Record, Shelf};
use alloc::collections::{BTreeMap, VecDeque};
use alloc::{vec, vec::Vec};
use selvedge_types::net::Lane;
use selvedge_types::{Cx, PeerId, RoleId, Time, ViewVersion};

/// Levelling starts no pull while this many run, which bounds the bytes in flight.
const BUSY: usize = 64;

struct Pull {
    source: PeerId,
    goal: Pos,
    expires: Time,
    image: Option<(Pos, Vec<Pair>)>,
}

pub struct Pulls {
    running: BTreeMap<RoleId, Pull>,
    queued: BTreeMap<RoleId, (PeerId, Pos)>,
    ended: VecDeque<(RoleId, PeerId)>,
    deadline: Time,
}

impl Pulls {
    pub fn new() -> Pulls {
        let (running, queued, ended) = Default::default();
        Pulls { running, queued, ended, deadline: Time::NEVER }
    }

    /// Pulls until the log reaches `goal`, unless a pull of this role already runs. One from a
    /// peer that has gone down gives way.
    pub fn start(&mut self, cx: &mut Cx, shelf: &Shelf, role: &RoleId, source: PeerId, goal: Pos) {
        match self.running.get_mut(role) {
            // A garbled frame can name this peer as its sender, and it would ask itself for ever.
            _ if shelf.me == Some(source) => {}
            Some(pull) if pull.source == source => pull.goal = pull.goal.max(goal),
            Some(pull) if shelf.view.is_up(pull.source) => {}
            _ => {
                self.running
                    .insert(role.clone(), Pull { source, goal, expires: cx.now, image: None });
                self.ask(cx, shelf, role);
            }
        }
    }

    /// Like `start`, but waits its turn.
    pub fn queue(&mut self, role: &RoleId, source: PeerId, goal: Pos) {
        self.queued.insert(role.clone(), (source, goal));
    }

    fn ask(&mut self, cx: &mut Cx, shelf: &Shelf, role: &RoleId) {
        let Some(pull) = self.running.get_mut(role) else { return };
        pull.expires = cx.now + shelf.tuning.pull_timeout;
        self.deadline = self.deadline.min(pull.expires);
        let have = match shelf.replicas.get(role) {
            Some(replica) => replica.log.outline(),
            None => Outline { base: 0, ends: vec![Pos::default()] },
        };
        let resume = pull.image.as_ref().map(|(pos, pairs)| (*pos, pairs.len() as u64));
        let step = Step::Pull { have, resume };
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
        (after, records): (Pos, Vec<Record>),
    ) {
        if self.expecting(shelf, from, role).is_some() {
            let progress = shelf.replicas.patch(role, after, records, u64::MAX);
            self.proceed(cx, shelf, role, progress);
        }
    }

    pub fn on_page(
        &mut self,
        cx: &mut Cx,
        shelf: &mut Shelf,
        (from, role): (PeerId, &RoleId),
        (pos, offset, last, pairs): (Pos, u64, bool, Vec<Pair>),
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
        self.proceed(cx, shelf, role, true);
    }

    fn proceed(&mut self, cx: &mut Cx, shelf: &Shelf, role: &RoleId, progress: bool) {
        let behind = |pull: &Pull| shelf.replicas.last_of(role) < pull.goal;
        if progress && self.running.get(role).is_some_and(behind) {
            self.ask(cx, shelf, role);
        } else if let Some(pull) = self.running.remove(role) {
            self.ended.push_back((role.clone(), pull.source));
        }
    }

    /// A pull that ended, whether or not it reached its goal, and its source.
    pub fn poll(&mut self) -> Option<(RoleId, PeerId)> {
        self.ended.pop_front()
    }

    pub fn flush(&mut self, cx: &mut Cx, shelf: &Shelf) {
        while !self.queued.is_empty() && self.running.len() < BUSY && !shelf.is_backlogged() {
            let Some((role, (source, goal))) = self.queued.pop_first() else { break };
            if shelf.replicas.last_of(&role) < goal {
                self.start(cx, shelf, &role, source, goal);
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        if cx.now >= self.deadline {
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
