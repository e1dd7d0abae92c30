//! The peer: membership, the data plane and a router for its own requests, behind one entry point.

use crate::admission::{Admission, Pressure};
use crate::door::Door;
use crate::holding::{Caller, Contact, FIRST_OWN_OP, Holding};
use crate::orders::Orders;
use crate::parking::{Arrival, Parking};
use crate::status::Counters;
use crate::{ReplicationMessage, Tuning};
use alloc::{format, string::String, sync::Arc, vec::Vec};
use selvedge_membership::{Identity, Membership, Notice, Wish};
use selvedge_role::Registry;
use selvedge_router::Router;
use selvedge_types::disk::{Area, DiskDone};
use selvedge_types::net::{
    Access, Endpoint, Envelope, Frame, LinkEvent, Protocol, Sender, WireError,
};
use selvedge_types::operation::{Operation, Order};
use selvedge_types::request::{Ask, CallId, Hop, Refusal, Request, Say};
use selvedge_types::{
    Bytes, Cx, Duration, Event, Now, OpId, Outputs, Probe, Rng, Standing, Time, ViewVersion,
};
use selvedge_view::{View, Views};

/// How long an orderly stop waits for the disk, and for operations that were submitted here.
const CLOSE_LIMIT: Duration = Duration::from_secs(2);
/// At most one warning about bad frames is logged in this time.
const WARNING_GAP: Duration = Duration::from_secs(5);

/// What a peer is started with.
#[derive(Clone)]
pub struct Config {
    /// Who it is.
    pub identity: Identity,
    /// The roles that it can run.
    pub registry: Registry,
    /// Computes views, or shares those that others computed.
    pub views: Arc<dyn Views>,
    /// Timeouts and limits.
    pub tuning: Tuning,
    /// The simulation's switches.
    pub probe: Probe,
    /// The source of all its randomness. It must be fresh for every start.
    pub seed: u64,
}

/// Something that happens to a peer.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum Input {
    /// A frame arrived on a link whose other end proved `access`.
    Frame { from: Endpoint, access: Access, frame: Frame, pressure: Pressure },
    /// A link failed.
    Link { to: Endpoint, event: LinkEvent },
    /// A file operation finished.
    Disk(DiskDone),
    /// The time that [`Peer::flush`] returned has come.
    Tick,
    /// Starts an operation, whose outcome comes back under `op`. That must be below 2^63.
    Submit { op: OpId, operation: Operation },
    /// An outside resource answered an effect. After an error the effect is sent again.
    Outside { op: OpId, result: Result<Bytes, String> },
    /// Hand over every role and stop. Ends with [`Event::Stopped`].
    Stop,
    /// Hand over every role and slot, and leave for good. Ends with [`Event::Stopped`].
    Leave,
}

/// One peer.
pub struct Peer {
    rng: Rng,
    probe: Probe,
    sender: Sender,
    pub(crate) parts: Parts,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Running,
    /// The view no longer counts on this peer, which waits for its disk until the given time.
    Closing(Time),
    /// Membership writes the token that lets the next start be trusted.
    Signing,
    Stopped,
}

pub(crate) struct Parts {
    pub identity: Identity,
    registry: Registry,
    tuning: Tuning,
    pub membership: Membership,
    pub router: Router,
    /// Opened at the first view, which gives the number of slots.
    pub holding: Option<Holding>,
    /// How this process was admitted, until the disk is open and the data plane can be told.
    admitted: Option<(Standing, bool)>,
    pub admission: Admission,
    door: Door,
    parking: Parking,
    orders: Orders,
    stage: Stage,
    submitted: usize,
    quiet_until: Time,
    pub counters: Counters,
}

impl Peer {
    /// Starts a peer, which begins by reading its data folder.
    pub fn boot(now: Now, config: Config, out: &mut Outputs) -> Peer {
        let Config { identity, registry, views, tuning, probe, seed } = config;
        let mut rng = Rng::new(seed);
        let router = Router::new(&mut rng, Some(identity.site.clone()), tuning.router);
        let door = Door::new(&mut rng);
        let sender = Sender::default();
        let mut cx =
            Cx { now: now.time, wall_ms: now.wall_ms, sender, rng: &mut rng, probe: &probe, out };
        let membership =
            Membership::boot(&mut cx, identity.clone(), views, tuning.membership.clone());
        let parts = Parts {
            identity,
            registry: registry.with_tuning(tuning.roles),
            admission: Admission::new(now.time, tuning.admission),
            tuning,
            membership,
            router,
            holding: None,
            admitted: None,
            door,
            parking: Parking::default(),
            orders: Orders::default(),
            stage: Stage::Running,
            submitted: 0,
            quiet_until: Time(0),
            counters: Counters::default(),
        };
        Peer { rng, probe, sender, parts }
    }

    /// Takes one input.
    pub fn handle(&mut self, now: Now, input: Input, out: &mut Outputs) {
        self.step(now, out, |parts, cx| {
            let checked = cx.out.sends.len();
            parts.handle(cx, input);
            parts.pump(cx, checked);
        });
    }

    /// Ends a batch of inputs: starts group commits and sends what was batched. Returns when
    /// [`Input::Tick`] is next due.
    pub fn flush(&mut self, now: Now, out: &mut Outputs) -> Time {
        self.step(now, out, |parts, cx| {
            loop {
                let checked = cx.out.sends.len();
                parts.flush(cx);
                if !parts.pump(cx, checked) {
                    break;
                }
            }
        });
        self.parts.deadline()
    }

    fn step(&mut self, now: Now, out: &mut Outputs, step: impl FnOnce(&mut Parts, &mut Cx)) {
        if self.parts.stage != Stage::Stopped {
            let Peer { rng, probe, sender, parts } = self;
            let mut cx =
                Cx { now: now.time, wall_ms: now.wall_ms, sender: *sender, rng, probe, out };
            parts.admission.on_step(cx.now);
            parts.refresh_contact(&cx);
            step(parts, &mut cx);
            *sender = cx.sender;
        }
    }

    /// The newest view that the peer has adopted.
    pub fn view(&self) -> Option<&Arc<View>> {
        self.parts.membership.view()
    }
}

impl Parts {
    fn refresh_contact(&mut self, cx: &Cx) {
        if let Some(holding) = &mut self.holding {
            let majority = self.membership.has_majority(cx.now) || cx.bug("write-without-majority");
            holding.contact = Contact { majority, proven_since: self.membership.proven_since() };
        }
    }

    fn handle(&mut self, cx: &mut Cx, input: Input) {
        match input {
            Input::Frame { from, access, frame, pressure: Pressure { arrived, unsent } } => {
                self.admission.on_frame(cx.now, arrived);
                if core::mem::replace(&mut cx.sender.bar, self.admission.bar()) == 0
                    && cx.sender.bar > 0
                {
                    let waited = (cx.now - arrived).as_millis();
                    self.warn(
                        cx,
                        format!(
                            "overloaded: frames wait {waited} ms, so some requests are refused"
                        ),
                    );
                }
                self.counters.frames += 1;
                let until = cx.now + self.tuning.holding.patience;
                self.on_arrival(cx, Arrival { from, access, frame, until, unsent });
            }
            Input::Link { to, event } => {
                self.membership.on_link(cx, to, event);
                self.router.on_link(cx, to, event);
            }
            Input::Disk(done) => match (done.tag.area, &mut self.holding) {
                (Area::Views, _) => self.membership.on_disk(cx, done),
                (Area::Roles, Some(holding)) => {
                    holding.shelf.on_journal_disk(cx, done);
                    holding.on_durable(cx);
                }
                (Area::Chunks, Some(holding)) => holding.shelf.chunks.on_disk(cx, done),
                (_, None) => {}
            },
            Input::Tick => self.tick(cx),
            Input::Submit { op, operation } => {
                self.submitted += 1;
                self.router.on_contact(cx, self.membership.has_majority(cx.now));
                self.router.submit(cx, op, operation);
            }
            Input::Outside { op, result } => {
                let result = result
                    .inspect_err(|cause| self.warn(cx, format!("an outside resource: {cause}")));
                self.holding
                    .iter_mut()
                    .for_each(|it| it.on_effect(cx, op, result.clone().ok().map(Ok)));
            }
            Input::Stop => self.membership.stop(cx),
            Input::Leave => {
                self.membership.wish(cx, Wish::Order(Order::Remove(self.identity.name.clone())))
            }
        }
    }

    fn warn(&mut self, cx: &mut Cx, text: String) {
        if cx.now >= self.quiet_until {
            self.quiet_until = cx.now + WARNING_GAP;
            cx.warn(text);
        }
    }

    fn on_arrival(&mut self, cx: &mut Cx, arrival: Arrival) {
        let may_wait = cx.now < arrival.until && self.parking.has_room();
        match arrival
            .frame
            .open()
            .and_then(|envelope| self.on_frame(cx, &arrival, envelope, may_wait))
        {
            Ok(Taken::Yes) => {}
            Ok(Taken::NotYet) if may_wait => self.parking.park(arrival),
            Ok(Taken::NotYet) => {}
            Err(error) => {
                self.counters.bad_frames += 1;
                self.warn(cx, format!("from {:?}: {error}", arrival.from));
            }
        }
    }

    fn on_frame(
        &mut self,
        cx: &mut Cx,
        arrival: &Arrival,
        envelope: Envelope,
        may_wait: bool,
    ) -> Result<Taken, WireError> {
        let (from, sender, body) = (arrival.from, envelope.sender, arrival.frame.body.clone());
        if arrival.access == Access::Peer {
            self.membership.heard(cx, from, sender);
        } else if !matches!(envelope.protocol, Protocol::Request | Protocol::Follow | Protocol::Hop)
        {
            self.counters.bad_frames += 1;
            return Ok(Taken::Yes);
        }
        // What a fellow holder says can't be judged without its view.
        let holding = self.holding.as_mut().filter(|it| it.shelf.me.is_some());
        let holding = holding.zip(sender.peer);
        let has =
            |version| holding.as_ref().is_some_and(|(it, _)| it.shelf.view.version() >= version);
        match envelope.protocol {
            Protocol::Request => {
                return Ok(self.on_request(cx, arrival, envelope.message()?, may_wait));
            }
            Protocol::Answer => match envelope.message()? {
                answer if Door::is_for_door(&answer) => {
                    self.door.on_answer(cx, (from, sender), answer, body)
                }
                answer => self.router.on_answer(cx, (from, arrival.unsent), sender, answer, body),
            },
            Protocol::Hop => self.on_hop(cx, arrival, sender, envelope.message()?),
            Protocol::Follow | Protocol::Membership | Protocol::Watch => {
                self.membership.on_frame(cx, from, envelope, body)?;
            }
            Protocol::Replication => {
                let message: ReplicationMessage = envelope.message()?;
                let ready = has(message.epoch);
                let Some((holding, from)) = holding.filter(|_| ready) else {
                    return Ok(Taken::NotYet);
                };
                holding.on_replication(cx, from, message);
            }
            Protocol::Levelling | Protocol::Mending => {
                let ready = has(sender.view);
                let Some((holding, peer)) = holding.filter(|_| ready) else {
                    return Ok(Taken::NotYet);
                };
                if envelope.protocol == Protocol::Levelling {
                    holding.on_levelling(cx, peer, envelope.message()?);
                } else {
                    holding.shelf.chunks.on_frame(cx, from, envelope, body)?;
                }
            }
        }
        Ok(Taken::Yes)
    }

    fn on_hop(&mut self, cx: &mut Cx, arrival: &Arrival, sender: Sender, hop: Hop) {
        let (from, body) = (arrival.from, arrival.frame.body.clone());
        match hop {
            // The target takes this peer's word, so the caller's access is checked here.
            Hop::Out { request, .. } if arrival.access < access_needed(&request.ask) => {
                Caller { to: from, op: request.op }.refuse(cx, ViewVersion(0), Refusal::Forbidden);
            }
            // A request that is dropped here is soon sent again directly.
            Hop::Out { to, request } => {
                let to = self.membership.view().and_then(|view| view.endpoint(to));
                if let Some(to) =
                    to.filter(|_| self.admission.admits(&request.ask, u16::MAX, arrival.unsent))
                {
                    self.door.pass(cx, (from, to), request, body);
                }
            }
            back @ Hop::Back { .. } => {
                self.router.on_hop(cx, (from, arrival.unsent), sender, back, body)
            }
        }
    }

    fn on_request(
        &mut self,
        cx: &mut Cx,
        arrival: &Arrival,
        request: Request,
        may_wait: bool,
    ) -> Taken {
        let Request { op, epoch, priority, ask } = request;
        let (caller, needed) = (Caller { to: arrival.from, op }, access_needed(&ask));
        let holding = self.holding.as_mut().filter(|holding| holding.shelf.is_open());
        let refusal = match (ask, holding) {
            _ if arrival.access < needed => Refusal::Forbidden,
            (ask, _) if !self.admission.admits(&ask, priority, arrival.unsent) => {
                cx.mark("admission-refuses");
                self.counters.shed += 1;
                caller.refuse(cx, ViewVersion(0), Refusal::Busy { retry_after_ms: 20 });
                return Taken::Yes;
            }
            (Ask::Ping, _) => {
                caller.answer(cx, ViewVersion(0), Say::Pong);
                return Taken::Yes;
            }
            (Ask::Inspect(topic), _) => {
                self.report(cx, caller, &topic);
                return Taken::Yes;
            }
            (_, None) => Refusal::CatchingUp,
            (Ask::Order(order), Some(holding)) => {
                if self.orders.take(cx, &holding.shelf.view, caller, &order) {
                    self.membership.wish(cx, Wish::Order(order));
                }
                return Taken::Yes;
            }
            (ask, Some(holding)) => {
                let held = matches!(&ask, Ask::Get(hash) if holding.shelf.holds(hash));
                let writes = matches!(ask, Ask::Put { .. } | Ask::Call { .. });
                let refusal = if epoch > holding.shelf.view.version() && !held {
                    Refusal::CatchingUp
                } else if writes && !holding.contact.majority {
                    holding.asks.proof |= may_wait;
                    Refusal::NoMajority
                } else {
                    self.counters.count(&ask);
                    holding.on_request(cx, caller, ask, arrival.frame.body.clone());
                    return Taken::Yes;
                };
                if may_wait {
                    return Taken::NotYet;
                }
                refusal
            }
        };
        self.counters.turned_away += 1;
        caller.refuse(cx, ViewVersion(0), refusal);
        Taken::Yes
    }

    fn unpark(&mut self, cx: &mut Cx) {
        for arrival in self.parking.take_all() {
            self.on_arrival(cx, arrival);
        }
    }

    /// Passes notices between the machines, and frames from the peer to itself, until there are
    /// none. Says whether there were any. Sends before `checked` are known to be for others.
    fn pump(&mut self, cx: &mut Cx, mut checked: usize) -> bool {
        let own = Endpoint::Peer(self.identity.address);
        let mut any = false;
        loop {
            let mut busy = false;
            while let Some(notice) = self.membership.poll() {
                busy = true;
                self.on_membership(cx, notice);
            }
            while let Some((op, outcome)) = self.router.poll() {
                busy = true;
                if op.0 < FIRST_OWN_OP {
                    self.submitted -= 1;
                    cx.out.outcomes.push((op, outcome));
                } else if let Some(holding) = &mut self.holding {
                    holding.on_outcome(cx, op, outcome);
                }
            }
            busy |= self.pump_holding(cx);
            let looped: Vec<_> =
                cx.out.sends.extract_if(checked.., |send| send.to == own).collect();
            checked = cx.out.sends.len();
            for send in looped {
                busy = true;
                let until = cx.now + self.tuning.holding.patience;
                self.on_arrival(
                    cx,
                    Arrival {
                        from: own,
                        access: Access::Peer,
                        frame: send.frame,
                        until,
                        unsent: 0,
                    },
                );
            }
            if !busy {
                return any;
            }
            any = true;
        }
    }

    fn pump_holding(&mut self, cx: &mut Cx) -> bool {
        let Some(holding) = &mut self.holding else { return false };
        let mut busy = holding.pump(cx);
        if core::mem::take(&mut holding.asks.proof) {
            busy = true;
            self.membership.want_proof(cx);
        }
        for wish in holding.asks.wishes.drain(..) {
            busy = true;
            self.membership.wish(cx, wish);
        }
        for (op, operation) in holding.asks.operations.drain(..) {
            busy = true;
            self.router.submit(cx, op, operation);
        }
        // The shelf's view must be the one that membership judged, with no notice still to come.
        let caught_up = |view: &Arc<View>| view.version() == holding.shelf.view.version();
        if self.admitted.is_some()
            && holding.shelf.is_open()
            && self.stage == Stage::Running
            && self.membership.view().is_some_and(caught_up)
            && let Some(me) = self.membership.me()
            && let Some((standing, first)) = self.admitted.take()
        {
            holding.admit(cx, me, standing, first);
            self.unpark(cx);
            return true;
        }
        busy
    }

    fn on_membership(&mut self, cx: &mut Cx, notice: Notice) {
        match notice {
            Notice::Admitted(standing) => {
                let first = standing == Standing::Trusted && !self.membership.has_stop_token();
                self.admitted = Some((standing, first));
            }
            Notice::View { view, skipped } => {
                self.counters.views += 1;
                let holding = self.holding.get_or_insert_with(|| {
                    Holding::open(cx, view.clone(), self.registry.clone(), &self.tuning)
                });
                // A process that the view no longer lists must never vouch for anything again.
                if self.membership.me().is_none() {
                    holding.shelf.me = None;
                }
                holding.on_view(cx, view.clone(), skipped);
                self.orders.on_view(cx, &view);
                self.router.on_view(cx, view);
                self.refresh_contact(cx);
                self.unpark(cx);
            }
            Notice::Proof => {
                self.router.on_contact(cx, self.membership.has_majority(cx.now));
                self.refresh_contact(cx);
                self.holding.iter_mut().for_each(|holding| holding.on_proof(cx));
                self.unpark(cx);
            }
            Notice::MayStop if self.stage == Stage::Running => {
                self.stage = Stage::Closing(cx.now + CLOSE_LIMIT);
                self.holding.iter_mut().for_each(|holding| holding.close(cx));
            }
            Notice::MayStop => {}
            Notice::Closed => self.stop(cx),
        }
    }

    fn stop(&mut self, cx: &mut Cx) {
        if core::mem::replace(&mut self.stage, Stage::Stopped) != Stage::Stopped {
            cx.emit(Event::Stopped);
        }
    }

    fn flush(&mut self, cx: &mut Cx) {
        self.holding.iter_mut().for_each(|holding| holding.flush(cx));
        if let Stage::Closing(limit) = self.stage {
            let durable = self.holding.as_ref().is_none_or(|holding| holding.shelf.is_closed());
            if durable && (self.submitted == 0 || cx.now >= limit) {
                self.stage = Stage::Signing;
                self.membership.close(cx);
            } else if cx.now >= limit {
                self.stop(cx);
            }
        }
        self.membership.flush(cx);
    }

    fn tick(&mut self, cx: &mut Cx) {
        if cx.now >= self.membership.deadline() {
            self.membership.tick(cx);
        }
        if cx.now >= self.router.deadline() {
            self.router.tick(cx);
        }
        self.holding.iter_mut().for_each(|holding| holding.tick(cx));
        while let Some(arrival) = self.parking.take_overdue(cx.now) {
            self.on_arrival(cx, arrival);
        }
    }

    fn deadline(&self) -> Time {
        let closing = match self.stage {
            Stage::Stopped => return Time::NEVER,
            Stage::Closing(limit) => limit,
            Stage::Running | Stage::Signing => Time::NEVER,
        };
        let holding = self.holding.as_ref().map_or(Time::NEVER, Holding::deadline);
        let own = self.router.deadline().min(self.parking.deadline()).min(closing);
        self.membership.deadline().min(holding).min(own)
    }
}

/// Whether a frame has been dealt with.
enum Taken {
    Yes,
    NotYet,
}

fn access_needed(ask: &Ask) -> Access {
    match ask {
        Ask::Put { fence: Some(_), .. } | Ask::Call { id: CallId::Letter { .. }, .. } => {
            Access::Peer
        }
        Ask::Order(_) => Access::Admin,
        Ask::Put { .. } | Ask::Call { .. } => Access::Write,
        Ask::Get(_)
        | Ask::GetCached(_)
        | Ask::Rotten(_)
        | Ask::Query { .. }
        | Ask::Witness(_)
        | Ask::Inspect(_)
        | Ask::Ping => Access::Read,
    }
}
