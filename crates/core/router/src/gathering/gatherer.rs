//! A peer's work for the callers that it gathers.
//!
//! A call is passed on once, under its caller's id, and whatever the owner says is passed back. So
//! a refusal still means that the request changed nothing. An operation shares only work that began
//! after it did: equal reads in one batch share a query, and a call is joined only by its own repeats.

use super::pace::Pace;
use super::window::Window;
use crate::health::{CUT_AFTER, Health};
use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use selvedge_types::net::{Access, Endpoint, Lane, Sender};
use selvedge_types::operation::{Done, Failure, Invocation, Outcome};
use selvedge_types::request::{
    Answer, CallId, Heat, Refusal, Request, RequestKind, Response, RoundTrips,
};
use selvedge_types::{Cx, Duration, OpId, PeerId, RoleId, Table, Time, ViewVersion};
use selvedge_view::View;

/// The most requests that may wait here, for their batch or for an answer.
const MOST_WAITING: usize = 1 << 14;
/// A call that has had no answer in this time may have been lost, so a repeat of it is passed on.
const CALL_LIFE: Duration = Duration::from_secs(3);
/// The same, while other calls are answered in time.
const LOST_AFTER: Duration = Duration::from_secs(1);
/// Holders that are late in spite of their gatherers get this many batches in each of their send
/// intervals.
const BATCHES_PER_INTERVAL: u32 = 4;
/// The time between batches until the owner has named one.
const FIRST_INTERVAL: Duration = Duration::from_millis(40);
/// The most that the copies of one result may take. Further callers ask again.
const COPIES_BYTES: usize = 32 << 20;
const BUSY: Response = Response::Refused(Refusal::Busy { retry_after_ms: 50 });
/// Tells a caller that it would wait in vain.
pub const PAST_CAPACITY: Refusal = Refusal::Busy { retry_after_ms: 1000 };

/// A caller's request to a gatherer.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Consignment {
    pub from: Endpoint,
    pub op: OpId,
    pub invocation: Invocation,
    /// `None` for a read.
    pub id: Option<CallId>,
    /// What the client has proved, unless a peer asks for itself.
    pub behalf: Option<Access>,
}

#[derive(Clone, Copy, Debug)]
struct Caller {
    to: Endpoint,
    op: OpId,
}

impl Caller {
    fn answer(self, cx: &mut Cx, response: Response) {
        cx.send(self.to, Lane::Data, &Answer { op: self.op, epoch: ViewVersion(0), response });
    }
}

/// A query for the router to begin, under this id.
pub struct Read {
    pub id: u64,
    pub invocation: Invocation,
    pub behalf: Option<Access>,
}

/// What the router is to do after a batch has left.
#[derive(Default)]
pub struct Departed {
    pub reads: Vec<Read>,
    /// The owners that are so late that their path may be cut.
    pub unanswered: Vec<PeerId>,
}

/// What the router lends its gatherer.
#[derive(Clone, Copy)]
pub struct Known<'a> {
    pub view: &'a View,
    pub health: &'a Health,
}

impl Known<'_> {
    fn heat(self, now: Time, role: &RoleId) -> Option<Heat> {
        self.health.hot_roles.heat(now, role)
    }

    /// When the role's next batch leaves, after `least`. All its gatherers aim at the same moments by
    /// the wall clock, so that the owner takes their batches in one round, and syncs once.
    fn departure(self, cx: &Cx, role: &RoleId, least: Duration) -> Time {
        let interval = self.heat(cx.now, role).map_or(FIRST_INTERVAL, |heat| heat.interval());
        let site = self.view.owner(role).and_then(|owner| Some(self.view.member(owner)?.site));
        let way = site.and_then(|site| self.health.round_trip(site)).unwrap_or_default() / 2;
        let arrives =
            (cx.wall_ms + (least + way).as_millis() as u64).wrapping_add(role.point() >> 8);
        let interval = interval.as_millis() as u64;
        cx.now + least + Duration::from_millis(interval - arrives % interval)
    }

    /// The round trips with which a replica can hand a reply over.
    fn round_trips(self, now: Time, role: &RoleId) -> RoundTrips {
        let holders = self.view.slot(role.slot(self.view.slot_count())).up;
        self.health.round_trips(now, self.view, holders)
    }

    /// The longest interval that the role's holders have asked for.
    fn send_interval(self, now: Time, role: &RoleId) -> Duration {
        let holders = self.view.slot(role.slot(self.view.slot_count())).up;
        holders
            .into_iter()
            .map(|peer| self.health.send_interval(now, peer))
            .max()
            .unwrap_or_default()
    }
}

/// One operation's call, by its caller and its number there, or a read, whoever asks with that token.
type Work = (Invocation, Option<(CallId, Endpoint, u64)>, Option<Access>);

#[derive(Clone, Debug, Default)]
struct Role {
    /// The owner that the calls on their way were sent to.
    owner: Option<PeerId>,
    /// Those who wait for work that has not left, and that work in order of arrival.
    callers: Table<Work, Vec<Caller>>,
    reads: Vec<Work>,
    calls: VecDeque<(Time, Work)>,
    /// The calls on their way, by the ids that they were given here.
    sent: Table<Work, u64>,
    expiries: VecDeque<(Time, u64)>,
    /// How many requests have come since the last batch.
    taken: u32,
    /// How many queries are under way.
    reading: usize,
    window: Window,
    call_pace: Pace,
    read_pace: Pace,
}

impl Role {
    /// Tells the owner how many requests have come since it was last told.
    fn send_count(&mut self, cx: &mut Cx, known: Known, name: &RoleId, op: OpId) {
        let to = self.owner.and_then(|it| known.view.endpoint(it));
        let Some(to) = to.filter(|_| self.taken > 0) else { return };
        let heat = known.heat(cx.now, name).unwrap_or(Heat::none(name.point()));
        let requests = core::mem::take(&mut self.taken);
        let kind = RequestKind::Batch { role: name.clone(), requests, heat };
        cx.send(to, Lane::Data, &Request::new(op, kind));
    }

    /// The call `id` is no longer on its way. A repeat of it may be.
    fn forget(&mut self, work: &Work, id: u64) {
        if self.sent.get(work) == Some(&id) {
            self.sent.remove(work);
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Gatherer {
    /// Each of these has one entry in `departures`.
    roles: Table<RoleId, Role>,
    departures: BTreeMap<Time, Vec<RoleId>>,
    /// The work that has left, those who wait for it, and when it left.
    passed: Table<u64, (Work, Vec<Caller>, Time)>,
    waiting: usize,
}

impl Gatherer {
    /// Puts a request in its role's next batch.
    pub fn take(&mut self, cx: &mut Cx, known: Known, request: Consignment) {
        let Consignment { from, op, invocation, id, behalf } = request;
        let (caller, name) = (Caller { to: from, op }, invocation.role.clone());
        if self.waiting >= MOST_WAITING {
            return caller.answer(cx, BUSY);
        }
        self.waiting += 1;
        let role = self.roles.entry(name.clone()).or_insert_with(|| {
            let departure = known.departure(cx, &name, Duration::ZERO);
            self.departures.entry(departure).or_default().push(name.clone());
            Role::default()
        });
        role.taken = role.taken.saturating_add(1);
        let lateness = if id.is_some() { role.call_pace } else { role.read_pace }.lateness(cx.now);
        if let Some(idle) = lateness {
            caller.answer(
                cx,
                Response::Coming { idle_ms: idle.as_millis().try_into().unwrap_or(u16::MAX) },
            );
        }
        let work = (invocation, id.map(|id| (id, from, op.number())), behalf);
        let running = match work.1 {
            Some(_) if role.owner == known.view.owner(&name) => {
                let running = role.sent.get(&work).and_then(|id| self.passed.get_mut(id));
                running.filter(|(.., left)| lateness.is_some() || cx.now - *left < LOST_AFTER)
            }
            None if cx.bug("gatherer-joins-running-read") => {
                self.passed.values_mut().find(|(running, ..)| *running == work)
            }
            _ => None,
        };
        if let Some((_, callers, _)) = running {
            return callers.push(caller);
        }
        let callers = role.callers.entry(work.clone()).or_default();
        callers.push(caller);
        match (callers.len(), &work.1) {
            (1, Some(_)) => role.calls.push_back((cx.now, work)),
            (1, None) => role.reads.push(work),
            (_, None) => cx.mark("gatherer-shares-query"),
            _ => {}
        }
    }

    /// Sends the calls of the batches that are due. `new_id` names each call and read.
    pub fn depart(
        &mut self,
        cx: &mut Cx,
        known: Known,
        mut new_id: impl FnMut() -> (u64, OpId),
    ) -> Departed {
        let mut departed = Departed::default();
        while let Some(due) = self.departures.first_entry().filter(|it| *it.key() <= cx.now) {
            for name in due.remove() {
                let Some(mut role) = self.roles.remove(&name) else { continue };
                self.expire(cx, known.view.owner(&name), &mut role);
                if role.callers.is_empty() && role.sent.is_empty() && role.reading == 0 {
                    continue;
                }
                let before = role.sent.len();
                if role.call_pace.is_due(cx.now) {
                    self.send_calls(cx, known, &name, &mut role, &mut new_id);
                }
                let has_reads = !role.reads.is_empty() && role.read_pace.is_due(cx.now);
                // The count costs the owner no packet of its own.
                if has_reads || role.sent.len() > before {
                    role.send_count(cx, known, &name, new_id().1);
                }
                if has_reads {
                    role.read_pace.on_left(cx.now);
                    role.reading += role.reads.len();
                    for work in role.reads.drain(..) {
                        let (id, callers) = (new_id().0, role.callers.remove(&work));
                        departed.reads.push(Read {
                            id,
                            invocation: work.0.clone(),
                            behalf: work.2,
                        });
                        self.passed.insert(id, (work, callers.unwrap_or_default(), cx.now));
                    }
                }
                let silence = role.call_pace.silence(cx.now);
                let interval = known.send_interval(cx.now, &name);
                departed
                    .unanswered
                    .extend(role.owner.filter(|_| silence > CUT_AFTER + 4 * interval));
                let usual = known.heat(cx.now, &name).map_or(FIRST_INTERVAL, |it| it.interval());
                let wait = interval / BATCHES_PER_INTERVAL;
                // A clock that is read a little early must not make two batches of one.
                let departure =
                    known.departure(cx, &name, wait.saturating_sub(usual).max(usual / 4));
                self.departures.entry(departure).or_default().push(name.clone());
                self.roles.insert(name, role);
            }
        }
        departed
    }

    /// Gives up the calls that have waited too long, or that went to an earlier owner.
    fn expire(&mut self, cx: &mut Cx, owner: Option<PeerId>, role: &mut Role) {
        let has_moved = core::mem::replace(&mut role.owner, owner) != owner;
        if has_moved {
            (role.window, role.call_pace, role.read_pace) = Default::default();
        }
        while let Some((_, id)) = role.expiries.pop_front_if(|(at, _)| has_moved || *at <= cx.now) {
            if let Some((work, callers, _)) = self.passed.remove(&id) {
                role.forget(&work, id);
                self.waiting -= callers.len();
            }
        }
        let longest = role.window.longest_wait(cx.now);
        let refusal = if role.window.is_past_capacity(cx.now) {
            Response::Refused(PAST_CAPACITY)
        } else {
            BUSY
        };
        while let Some((_, work)) = role.calls.pop_front_if(|it| cx.now - it.0 > longest) {
            for caller in role.callers.remove(&work).unwrap_or_default() {
                self.waiting -= 1;
                caller.answer(cx, refusal.clone());
            }
        }
    }

    fn send_calls(
        &mut self,
        cx: &mut Cx,
        known: Known,
        name: &RoleId,
        role: &mut Role,
        mut new_id: impl FnMut() -> (u64, OpId),
    ) {
        let view = known.view;
        let Some(to) = role.owner.and_then(|it| view.endpoint(it)) else {
            return;
        };
        let heat = known.heat(cx.now, name).unwrap_or(Heat::none(name.point()));
        let round_trips = known.round_trips(cx.now, name);
        let (window, before) = (role.window.size(heat.gatherers), role.sent.len());
        while let Some((_, work)) = role.calls.pop_front_if(|_| role.sent.len() < window) {
            let ((key, op), (invocation, Some((id, ..)), behalf)) = (new_id(), work.clone()) else {
                continue;
            };
            let kind = RequestKind::Call { invocation, id, round_trips: round_trips.clone() };
            let request = Request {
                epoch: view.version(),
                priority: u16::MAX,
                behalf,
                ..Request::new(op, kind)
            };
            cx.send(to, Lane::Data, &request);
            role.call_pace.on_left(cx.now);
            role.sent.insert(work.clone(), key);
            role.expiries.push_back((cx.now + CALL_LIFE, key));
            let callers = role.callers.remove(&work).unwrap_or_default();
            self.passed.insert(key, (work, callers, cx.now));
        }
        if role.sent.len() > before || role.calls.is_empty() {
            role.window.on_batch(cx.now, !role.calls.is_empty());
        }
    }

    /// Passes back what the owner has said to the call `id`.
    pub fn on_said(&mut self, cx: &mut Cx, id: u64, sender: Sender, response: Response) {
        // A query's late answers come here too.
        let Some((work, ..)) = self.passed.get(&id).filter(|(work, ..)| work.1.is_some()) else {
            return;
        };
        if let Some(role) = self.roles.get_mut(&work.0.role) {
            role.window.on_answer(role.sent.len(), sender.is_late() || sender.shed_below > 0);
        }
        self.pass_back(cx, id, response, false);
    }

    fn pass_back(&mut self, cx: &mut Cx, id: u64, response: Response, was_polled: bool) {
        let Some((work, callers, left)) = self.passed.remove(&id) else { return };
        self.waiting -= callers.len();
        if let Some(role) = self.roles.get_mut(&work.0.role) {
            role.forget(&work, id);
            role.reading -= usize::from(work.1.is_none());
            let pace = if work.1.is_some() { &mut role.call_pace } else { &mut role.read_pace };
            pace.on_answer(cx.now - left, was_polled);
        }
        let most = COPIES_BYTES / response.result_bytes().max(1);
        let unserved = if work.1.is_some() { Response::Deposed } else { BUSY };
        let response = match response {
            Response::Reply { generation, result } => Response::Gathered { generation, result },
            refused @ Response::Refused(_) => refused,
            _ => Response::Deposed,
        };
        for (rank, caller) in callers.into_iter().enumerate() {
            caller.answer(cx, if rank < most { &response } else { &unserved }.clone());
        }
    }

    /// Passes back the outcome of the query `id`. If no wait can help, its readers learn why by asking
    /// for themselves.
    pub fn on_read(&mut self, cx: &mut Cx, id: u64, outcome: Outcome, was_polled: bool) {
        let response = match outcome {
            Ok(Done::Reply { generation, result }) => Response::Reply { generation, result },
            Err(Failure::Refused { retry_after, .. }) if retry_after < Failure::OPERATOR_WAIT => {
                BUSY
            }
            _ => Response::Refused(Refusal::Misdirected),
        };
        self.pass_back(cx, id, response, was_polled);
    }

    pub fn deadline(&self) -> Time {
        self.departures.first_key_value().map_or(Time::NEVER, |(&at, _)| at)
    }
}
