//! Fetches a newer log of a role from another replica.
//!
//! Taking any newer log is safe: one that ends at or after a committed record contains it.
//!
//! A pull reads one stream at a time. Silence is met with an empty fetch, never with a second
//! request for the same bytes. When a slice proves lost or the source changes, a new stream goes on
//! from what has arrived.

use super::lag::{Lag, Lags};
use super::stream::{Assembler, Fetch, Opening, Part, Rest, Slice};
use super::window::{Flight, Window};
use super::{ReplicationMessage, SILENCES_TO_GIVE_UP, Step};
use crate::local_store::{Added, LocalStore, Log, Partial, Pos};
use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::{format, vec::Vec};
use selvedge_types::net::Lane;
use selvedge_types::{Cx, Duration, PeerId, RoleId, SlotId, Time, ViewVersion};

/// Anti-entropy starts no pull while this many are being answered.
const BUSY: usize = 64;
/// A queue of this many is not gone through again, by a retry or for the health of its roles.
const LONG_QUEUE: usize = 4096;
const WARN_EVERY: Duration = Duration::from_secs(60);

struct Pull {
    source: PeerId,
    goal: Pos,
    began: Time,
    partial: Partial,
    stream: Stream,
    heard_at: Time,
    probe_at: Time,
    /// After this much silence another source may take over. It doubles each time that one does,
    /// since the silence may be this peer's own slow line.
    timeout: Duration,
    /// Whether it is counted in `Pulls::silent`.
    is_silent: bool,
}

#[derive(Default)]
struct Stream {
    id: u64,
    /// How many fetches have been answered.
    answered: u64,
    /// The others, in order.
    flights: VecDeque<Flight>,
    assembler: Assembler,
    has_helped: bool,
    /// Whether it is among its source's `turns`.
    has_turn: bool,
}

/// The pulls from one peer.
struct Source {
    window: Window,
    /// The streams that have more to fetch. They share the window in turn.
    turns: VecDeque<(RoleId, u64)>,
}

impl Pull {
    fn fetch(&mut self, cx: &mut Cx, store: &LocalStore, role: &RoleId, flight: Flight) {
        let (empty, partial) = (Log::default(), self.partial.cursor());
        let log = store.replicas.get(role).map_or(&empty, |replica| &replica.log);
        let number = self.stream.answered + self.stream.flights.len() as u64;
        if self.stream.flights.is_empty() {
            (self.heard_at, self.probe_at) = (cx.now, cx.now + store.tuning.resend);
        }
        self.stream.flights.push_back(flight);
        let step = Step::Fetch(Fetch {
            stream: self.stream.id,
            number,
            bytes: flight.bytes as u32,
            kept: partial.map_or(log.last(), |cursor| cursor.pos).index,
            opening: (number == 0)
                .then(|| Opening { log: log.summary(), partial: partial.cloned() }),
        });
        let message = ReplicationMessage { role: role.clone(), epoch: ViewVersion(0), step };
        store.send(cx, self.source, Lane::Data, &message);
    }

    /// Says whether the part added anything.
    fn take(&mut self, cx: &mut Cx, store: &mut LocalStore, role: &RoleId, part: Part) -> bool {
        match part {
            Part::Records { after, records } => {
                store.replicas.patch(role, after, records, u64::MAX)
            }
            Part::Page(page) => match (page.pos, self.partial.add(page)) {
                (_, Added::Nothing) => false,
                (_, Added::More) => true,
                (pos, Added::All(state)) => {
                    cx.mark("replica-installs-image");
                    store.install(cx, role, pos, state)
                }
            },
        }
    }
}

/// The copies of roles that this peer is pulling from other holders.
pub struct Pulls {
    running: BTreeMap<RoleId, Pull>,
    /// How many of them have had no answer for a while.
    silent: usize,
    sources: BTreeMap<PeerId, Source>,
    /// Partial copies whose source has gone, and until when they wait for another.
    orphans: BTreeMap<RoleId, (Partial, Time)>,
    /// In the order of their points, so that one slot after another is done.
    queued: BTreeMap<(u64, RoleId), (PeerId, Pos)>,
    /// Roles queued in this batch, whose lag is noted when it ends.
    newly_queued: Vec<(RoleId, PeerId, Pos)>,
    news: VecDeque<(RoleId, PeerId)>,
    lags: Lags,
    warn_at: Time,
    /// The slots of the roles that there has just been no memory to copy.
    pub without_memory: BTreeSet<SlotId>,
    deadline: Time,
}

impl Default for Pulls {
    fn default() -> Pulls {
        Pulls::new()
    }
}

impl Pulls {
    /// With none under way.
    pub fn new() -> Pulls {
        let (running, sources, orphans, queued, newly_queued, news, lags) = Default::default();
        let (silent, warn_at, deadline) = (0, Time(0), Time::NEVER);
        Pulls {
            running,
            silent,
            sources,
            orphans,
            queued,
            newly_queued,
            news,
            lags,
            warn_at,
            without_memory: BTreeSet::new(),
            deadline,
        }
    }

    /// The roles whose copies here are behind another holder's.
    pub fn behind<'a>(
        &'a self,
        store: &'a LocalStore,
    ) -> impl Iterator<Item = (&'a RoleId, &'a Lag)> {
        self.lags.iter(store)
    }

    /// Whether the role is being pulled, or is noted as behind.
    pub fn awaits(&self, role: &RoleId) -> bool {
        self.running.contains_key(role) || self.lags.has(role)
    }

    /// The peer that the role is being pulled from.
    pub fn source_of(&self, role: &RoleId) -> Option<PeerId> {
        self.running.get(role).map(|pull| pull.source)
    }

    /// Since when the role has been pulled, if that takes several slices and they are arriving.
    pub fn copying_since(&self, role: &RoleId) -> Option<Time> {
        let pull = self.running.get(role)?;
        (pull.stream.has_turn && !pull.is_silent).then_some(pull.began)
    }

    /// Pulls all that `source` has, and at least up to `goal`, unless a pull of this role already
    /// runs. One from a peer that is down or silent gives way.
    pub fn start(
        &mut self,
        cx: &mut Cx,
        store: &LocalStore,
        role: &RoleId,
        source: PeerId,
        goal: Pos,
    ) {
        if store.me() != Some(source) {
            self.lags.note(cx.now, store, role, source, goal);
        }
        self.start_on_hint(cx, store, role, source, goal);
    }

    /// Like `start`, on a reader's word. That may be false, so the copy does not count as behind.
    pub fn start_on_hint(
        &mut self,
        cx: &mut Cx,
        store: &LocalStore,
        role: &RoleId,
        source: PeerId,
        goal: Pos,
    ) {
        // A garbled frame can name this peer as its sender, and it would ask itself for ever.
        if store.me() == Some(source) || !self.has_memory(cx, store, role) {
            return;
        }
        let is_heard =
            |pull: &Pull| pull.stream.flights.is_empty() || cx.now - pull.heard_at < pull.timeout;
        match self.running.get_mut(role) {
            Some(pull) if pull.source == source => return pull.goal = pull.goal.max(goal),
            Some(pull) if store.view.is_up(pull.source) && is_heard(pull) => return,
            _ => {}
        }
        let pull = match self.stop(role) {
            Some(pull) => Pull { source, goal, timeout: pull.timeout.saturating_mul(2), ..pull },
            None => Pull {
                source,
                goal,
                began: cx.now,
                partial: self.orphans.remove(role).unwrap_or_default().0,
                stream: Stream::default(),
                heard_at: cx.now,
                probe_at: cx.now,
                timeout: store.tuning.pull_timeout,
                is_silent: false,
            },
        };
        self.open(cx, store, role, pull);
    }

    /// Without memory, the role's slot waits, unless another peer can take this one's place.
    fn has_memory(&mut self, cx: &mut Cx, store: &LocalStore, role: &RoleId) -> bool {
        let running = self.running.values().map(|pull| &pull.partial);
        let partials = running.chain(self.orphans.values().map(|(partial, _)| partial));
        let has_memory = store.has_memory_to_copy(role, || partials.map(Partial::bytes).sum());
        self.without_memory.extend((!has_memory).then(|| store.slot_of(role)));
        if !has_memory && cx.now >= self.warn_at {
            self.warn_at = cx.now + WARN_EVERY;
            cx.warn(format!(
                "this peer has no memory to copy {role}, so its slot waits; shrink or delete some \
                 roles, add peers, or raise its --memory-mib"
            ));
        }
        has_memory
    }

    /// Like `start`, but waits its turn.
    pub fn queue(&mut self, role: &RoleId, source: PeerId, goal: Pos) {
        self.newly_queued.push((role.clone(), source, goal));
    }

    /// Whether so many roles wait their turn that queuing any again would only cost time.
    pub fn has_long_queue(&self) -> bool {
        self.queued.len() + self.newly_queued.len() >= LONG_QUEUE
    }

    /// Begins a new stream.
    fn open(&mut self, cx: &mut Cx, store: &LocalStore, role: &RoleId, mut pull: Pull) {
        let Source { window, .. } = self.sources.entry(pull.source).or_insert_with(|| Source {
            window: Window::new(cx.now, store.tuning.page_bytes),
            turns: VecDeque::new(),
        });
        pull.stream = Stream { id: cx.rng.u64(), ..Stream::default() };
        pull.fetch(cx, store, role, window.launch(cx.now, window.opening()));
        self.deadline = self.deadline.min(pull.probe_at);
        let earlier = self.running.insert(role.clone(), pull);
        assert!(earlier.is_none(), "{role} is pulled twice");
    }

    /// Ends the role's stream, and gives back its share of the window.
    fn stop(&mut self, role: &RoleId) -> Option<Pull> {
        let mut pull = self.running.remove(role)?;
        self.silent -= usize::from(core::mem::take(&mut pull.is_silent));
        for flight in pull.stream.flights.drain(..) {
            window_of(&mut self.sources, pull.source).release(flight);
        }
        Some(pull)
    }

    /// Takes a slice that a source has sent.
    pub fn on_slice(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        from: PeerId,
        role: &RoleId,
        slice: Slice,
    ) {
        if self.running.contains_key(role) && !self.has_memory(cx, store, role) {
            return drop(self.stop(role));
        }
        let is_awaited = |pull: &&mut Pull| {
            let Stream { id, answered, flights, .. } = &pull.stream;
            let unanswered = *answered..answered + flights.len() as u64;
            pull.source == from && *id == slice.stream && unanswered.contains(&slice.number)
        };
        let Some(pull) = self.running.get_mut(role).filter(is_awaited) else { return };
        let is_dropped =
            cx.now - pull.began > store.tuning.pull_timeout && cx.bug("copy-dropped-when-late");
        if store.slots.get(store.slot_of(role)).is_none() || is_dropped {
            return drop(self.stop(role));
        }
        let bytes = pull.stream.assembler.bytes() + slice.bytes.len() as u64;
        if store.replicas.last_of(role).index == 0 && !store.takes_copy(role, bytes) {
            return self.wait_for_room(cx, store, role);
        }
        self.silent -= usize::from(core::mem::take(&mut pull.is_silent));
        (pull.heard_at, pull.probe_at) = (cx.now, cx.now + store.tuning.resend);
        self.deadline = self.deadline.min(pull.probe_at);
        let is_next = slice.number == pull.stream.answered && slice.rest != Rest::Lost;
        let Some(Some(parts)) = is_next.then(|| pull.stream.assembler.push(&slice)) else {
            cx.mark("replica-loses-slice");
            return self.end_stream(cx, store, role, true);
        };
        let flight = pull.stream.flights.pop_front().expect("the slice was awaited");
        window_of(&mut self.sources, from).land(cx.now, flight, slice.bytes.len() as u64);
        pull.stream.answered += 1;
        let (mut has_helped, is_empty) = (false, parts.is_empty());
        for part in parts {
            let fits = match &part {
                Part::Records { records, .. } => store.has_room_for(role, records),
                // A copy is written all at once, when it is whole.
                Part::Page(page) => store.takes_copy(role, pull.partial.bytes_after(page)),
            };
            if !fits {
                return self.wait_for_room(cx, store, role);
            }
            has_helped |= pull.take(cx, store, role, part);
        }
        pull.stream.has_helped |= has_helped;
        // Appends or another snapshot may have overtaken the stream.
        let is_overtaken = !is_empty && !has_helped && store.replicas.last_of(role) >= pull.goal;
        if slice.rest == Rest::Nothing || is_overtaken {
            let may_retry = pull.stream.has_helped;
            return self.end_stream(cx, store, role, may_retry);
        }
        if !core::mem::replace(&mut pull.stream.has_turn, true) {
            let source = self.sources.get_mut(&from).expect("a pull's source is listed");
            source.turns.push_back((role.clone(), pull.stream.id));
        }
        self.news.push_back((role.clone(), from));
    }

    fn wait_for_room(&mut self, cx: &mut Cx, store: &LocalStore, role: &RoleId) {
        cx.mark("replica-copy-waits-for-room");
        let pull = self.stop(role).expect("it is running");
        self.orphan(cx, store, role, pull.partial);
    }

    fn end_stream(&mut self, cx: &mut Cx, store: &LocalStore, role: &RoleId, may_retry: bool) {
        let pull = self.stop(role).expect("only a running pull has a stream");
        let source = pull.source;
        if store.replicas.last_of(role) >= pull.goal {
            self.lags.settle(store, role);
        } else if may_retry {
            self.open(cx, store, role, pull);
        } else {
            self.lags.withdraw(role, source);
            self.orphan(cx, store, role, pull.partial);
        }
        self.news.push_back((role.clone(), source));
    }

    fn orphan(&mut self, cx: &Cx, store: &LocalStore, role: &RoleId, partial: Partial) {
        if partial.cursor().is_some() {
            let until = cx.now + store.tuning.pull_timeout * SILENCES_TO_GIVE_UP;
            self.orphans.insert(role.clone(), (partial, until));
            self.deadline = self.deadline.min(until);
        }
    }

    /// A pull that has got further, ended or stalled, and its source.
    pub fn poll(&mut self) -> Option<(RoleId, PeerId)> {
        self.news.pop_front()
    }

    /// Takes up the pulls that a batch of inputs has queued.
    pub fn flush(&mut self, cx: &mut Cx, store: &LocalStore) {
        for (role, source, goal) in self.newly_queued.drain(..) {
            // The others are noted when their turn comes.
            if self.lags.count() < LONG_QUEUE {
                self.lags.note(cx.now, store, &role, source, goal);
            }
            self.queued.insert((role.point(), role), (source, goal));
        }
        if store.is_backlogged() && !store.takes_deletion() {
            return;
        }
        while !self.queued.is_empty() && self.running.len() - self.silent < BUSY {
            let Some(((_, role), (source, goal))) = self.queued.pop_first() else { break };
            if store.replicas.last_of(&role) < goal {
                self.start(cx, store, &role, source, goal);
            } else if !self.running.contains_key(&role) {
                self.lags.settle(store, &role);
            }
        }
        for Source { window, turns } in self.sources.values_mut() {
            while !turns.is_empty()
                && let Some(bytes) = window.room(cx.now)
                && let Some((role, id)) = turns.pop_front()
            {
                if let Some(pull) = self.running.get_mut(&role).filter(|it| it.stream.id == id) {
                    pull.fetch(cx, store, &role, window.launch(cx.now, bytes));
                    self.deadline = self.deadline.min(pull.probe_at);
                    turns.push_back((role, id));
                }
            }
        }
    }

    /// Does what is due.
    pub fn tick(&mut self, cx: &mut Cx, store: &LocalStore) {
        if cx.now < self.deadline {
            return;
        }
        let due = self.running.iter().filter(|(_, pull)| pull.probe_at <= cx.now);
        for role in due.map(|(role, _)| role.clone()).collect::<Vec<_>>() {
            self.probe(cx, store, &role);
        }
        self.orphans.retain(|_, (_, until)| *until > cx.now);
        self.lags.prune(store, |role| self.running.contains_key(role));
        let used: BTreeSet<PeerId> = self.running.values().map(|pull| pull.source).collect();
        self.sources.retain(|peer, _| used.contains(peer));
        let probes = self.running.values().map(|pull| pull.probe_at);
        let next = probes.chain(self.orphans.values().map(|(_, until)| *until)).min();
        self.deadline = next.unwrap_or(Time::NEVER);
    }

    /// Asks a silent source for nothing. If that is answered first, the slices before it were lost.
    fn probe(&mut self, cx: &mut Cx, store: &LocalStore, role: &RoleId) {
        let pull = self.running.get_mut(role).expect("only a running pull is probed");
        let (source, timeout) = (pull.source, store.tuning.pull_timeout);
        if pull.stream.flights.is_empty() {
            // It waits for its turn, and not for the source.
            return pull.probe_at = Time::NEVER;
        }
        let silence = cx.now - pull.heard_at;
        let is_late = silence >= timeout;
        let is_wanted = store.view.is_up(source) && store.slots.get(store.slot_of(role)).is_some();
        if is_late && !is_wanted || silence >= timeout * SILENCES_TO_GIVE_UP {
            let partial = core::mem::take(&mut pull.partial);
            self.stop(role);
            self.orphan(cx, store, role, partial);
        } else {
            pull.fetch(cx, store, role, window_of(&mut self.sources, source).launch(cx.now, 0));
            pull.probe_at = cx.now + silence.max(store.tuning.resend).min(timeout);
            self.silent += usize::from(is_late && !core::mem::replace(&mut pull.is_silent, true));
        }
        self.news.push_back((role.clone(), source));
    }

    /// When `tick` is next due.
    pub fn deadline(&self) -> Time {
        self.deadline
    }
}

fn window_of(sources: &mut BTreeMap<PeerId, Source>, source: PeerId) -> &mut Window {
    &mut sources.get_mut(&source).expect("a pull's source is listed").window
}
