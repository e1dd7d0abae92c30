//! The task that joins the client's core to its links.

use crate::Options;
use anyhow::Result;
use selvedge_links::{
    Arrival, ClientKeyring, Clock, Command, Handle, Limits, Links, Mailbox, Next, drive, random,
};
use selvedge_router::{Client as Core, ClientConfig, ClientInput, Pressure, Tuning};
use selvedge_types::net::SocketAddr;
use selvedge_types::{Duration, Event, Outputs, Probe, Time};
use selvedge_view::View;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Context;
use tokio::sync::watch;

/// The most commands taken in one round, so that answers are not starved.
const COMMANDS_PER_ROUND: usize = 1024;
/// A tick that comes this late shows that the process has stood still.
const PAUSE: Duration = Duration::from_secs(1);

/// How far the client has got in reaching the fabric.
#[derive(Clone, Default)]
pub struct Connecting {
    pub view: Option<Arc<View>>,
    /// Why each seed and the client would not accept each other.
    pub rejections: BTreeMap<SocketAddr, String>,
}

pub struct State {
    pub links: Links,
    core: Core,
    out: Outputs,
    clock: Clock,
    arrivals: Vec<Arrival>,
    next_tick: Time,
    last_round: Time,
    connecting: watch::Sender<Connecting>,
}

pub fn spawn(options: Options) -> Result<(Handle<State>, watch::Receiver<Connecting>)> {
    let Options { credentials, seeds, site, views, max_links, keep_links, cache_bytes, .. } =
        options;
    let limits = Limits { links: max_links, ..Limits::default() };
    let mut links = Links::of_client(&credentials, site.clone(), limits)?;
    if let Some(faults) = options.faults {
        links.set_faults(faults);
    }
    let (probe, tuning) =
        (Probe::default(), Tuning { keep_links, cache_bytes, ..Tuning::default() });
    let config = ClientConfig { seeds, site, seed: random(), views, probe, tuning };
    let (clock, mut out) = (Clock::default(), Outputs::default());
    let keyring = Arc::new(ClientKeyring::draw(&credentials, links.client_id())?);
    let core = Core::new(clock.now(), config, &mut out).with_pass(keyring);
    let ((connecting, watcher), (handle, mut mailbox)) =
        (watch::channel(Connecting::default()), Mailbox::new());
    let (arrivals, next_tick, last_round) = (Vec::new(), Time::NEVER, clock.now().time);
    let mut state =
        Box::new(State { links, core, out, clock, arrivals, next_tick, last_round, connecting });
    tokio::spawn(drive(move |cx| state.round(cx, &mut mailbox))?);
    Ok((handle, watcher))
}

impl State {
    fn round(&mut self, cx: &mut Context, mailbox: &mut Mailbox<State>) -> Next<()> {
        let now = self.clock.now().time;
        let last_round = std::mem::replace(&mut self.last_round, now);
        if now.before(PAUSE) > self.next_tick.max(last_round) {
            self.handle(ClientInput::Paused(now - last_round));
        }
        self.receive(cx);
        let mut commands = 0;
        while commands < COMMANDS_PER_ROUND
            && let Some(command) = mailbox.poll(cx)
        {
            commands += 1;
            match command {
                Command::Submit(op, operation) => {
                    self.handle(ClientInput::Submit { op, operation })
                }
                Command::Visit(visit) => visit(self),
            }
        }
        if self.next_tick <= self.clock.now().time {
            self.handle(ClientInput::Tick);
        }
        self.next_tick = self.core.flush(self.clock.now(), &mut self.out);
        self.out.sends.drain(..).for_each(|outgoing| self.links.send(outgoing));
        self.out.datagrams.drain(..).for_each(|datagram| self.links.send_datagram(datagram));
        self.links.flush();
        self.core.on_sent(self.clock.now().time);
        self.publish_view();
        for event in self.out.events.drain(..) {
            if let Event::Note(_, text) | Event::Fatal(text) = event {
                tracing::info!("{text}");
            }
        }
        self.out.outcomes.drain(..).for_each(|(op, outcome)| mailbox.finish(op, outcome));
        if mailbox.is_abandoned() {
            return Next::Exit(());
        }
        if commands == COMMANDS_PER_ROUND || self.links.is_busy() {
            return Next::Again;
        }
        Next::Wait(
            self.clock.instant(self.next_tick).into_iter().chain([self.links.deadline()]).min(),
        )
    }

    fn receive(&mut self, cx: &mut Context) {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        self.links.poll(cx, &mut arrivals);
        for arrival in arrivals.drain(..) {
            match arrival {
                Arrival::Frame { from, frame, arrived, .. } => {
                    let (unsent, quality) = (self.links.unsent(from), self.links.quality(from));
                    let pressure =
                        Pressure { arrived: self.clock.time_of(arrived), unsent, quality };
                    self.handle(ClientInput::Frame { from, frame, pressure })
                }
                Arrival::Link { to, event } => self.handle(ClientInput::Link { to, event }),
                Arrival::Datagram { from, bytes, stride, arrived } => {
                    let arrived = self.clock.time_of(arrived);
                    self.handle(ClientInput::Datagram { from, bytes, stride, arrived })
                }
                Arrival::Shown(..)
                | Arrival::Removed(_)
                | Arrival::AddressTaken(_)
                | Arrival::Expired(_) => {}
                Arrival::Rejected { to, cause } => {
                    tracing::warn!(%to, cause, "a link was refused");
                    self.connecting
                        .send_modify(|connecting| drop(connecting.rejections.insert(to, cause)));
                }
            }
        }
        self.arrivals = arrivals;
    }

    fn publish_view(&mut self) {
        let Some(view) = self.core.view() else { return };
        if self.connecting.borrow().view.as_ref().is_none_or(|known| !Arc::ptr_eq(known, view)) {
            self.connecting.send_modify(|connecting| connecting.view = Some(view.clone()));
            let view = view.clone();
            self.links.locate(view.clone());
            self.links.ban(move |name| view.was_removed(name));
        }
    }

    pub fn handle(&mut self, input: ClientInput) {
        self.core.handle(self.clock.now(), input, &mut self.out);
    }
}
