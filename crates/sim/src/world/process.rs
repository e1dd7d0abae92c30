//! A running peer or client: the real state machine, and its place in the CPU's queue.

use super::clock::{NEVER, Nanos};
use super::intake::Losses;
use super::links::Links;
use super::probes::ProbeLinks;
use crate::check::Acks;
use selvedge_peer::{Inbox, Input, Peer};
use selvedge_router::{Client, ClientInput};
use selvedge_types::{Now, Outputs, Time};
use selvedge_view::View;
use std::sync::Arc;

pub enum Machine {
    Peer(Box<Peer>),
    Client(Box<Client>),
}

impl Machine {
    pub fn handle(&mut self, now: Now, input: Input, out: &mut Outputs) {
        let client = match self {
            Machine::Peer(peer) => return peer.handle(now, input, out),
            Machine::Client(client) => client,
        };
        let input = match input {
            Input::Frame { from, frame, pressure, .. } => {
                ClientInput::Frame { from, frame, pressure }
            }
            Input::Datagram { from, bytes, stride, arrived } => {
                ClientInput::Datagram { from, bytes, stride, arrived }
            }
            Input::Link { to, event } => ClientInput::Link { to, event },
            Input::Submit { op, operation } => ClientInput::Submit { op, operation },
            Input::Seeds(seeds) => ClientInput::Seeds(seeds),
            _ => ClientInput::Tick,
        };
        client.handle(now, input, out);
    }

    pub fn flush(&mut self, now: Now, out: &mut Outputs) -> Time {
        match self {
            Machine::Peer(peer) => peer.flush(now, out),
            Machine::Client(client) => client.flush(now, out),
        }
    }

    pub fn on_sent(&mut self, now: Time) {
        match self {
            Machine::Peer(peer) => peer.on_sent(now),
            Machine::Client(client) => client.on_sent(now),
        }
    }

    pub fn view(&self) -> Option<&Arc<View>> {
        match self {
            Machine::Peer(peer) => peer.view(),
            Machine::Client(client) => client.view(),
        }
    }
}

pub struct Process {
    pub machine: Machine,
    pub links: Links,
    pub claims: super::claims::Claims,
    pub mappings: super::datagrams::Mappings,
    pub probes: ProbeLinks,
    pub losses: Losses,
    /// What has arrived while it was busy or paused.
    pub inbox: Inbox,
    /// The pieces that have arrived, and wait for something else to wake it.
    pub followed: Vec<super::datagrams::Packets>,
    /// The quiet datagrams that it has yet to look at.
    pub quiet: Vec<Input>,
    pub busy_until: Nanos,
    pub paused: bool,
    /// Whether a `Wake` is on its way, or it is in the queue for a core.
    pub waking: bool,
    /// What it costs to read the frames that have come since its last turn.
    pub tolls: Nanos,
    /// When it wants its next tick.
    pub deadline: Nanos,
    /// The earliest `Timer` on its way. A later deadline reuses it, to keep the queue short.
    pub timer_at: Nanos,
    /// Ticks in a row that did nothing and left the deadline in the past.
    pub spins: u32,
    pub acks: Acks,
}

impl Process {
    pub fn new(machine: Machine, watch_replica: bool) -> Process {
        Process {
            machine,
            links: Links::default(),
            claims: Default::default(),
            mappings: Default::default(),
            probes: ProbeLinks::default(),
            losses: Losses::default(),
            inbox: Inbox::default(),
            followed: Vec::new(),
            quiet: Vec::new(),
            busy_until: 0,
            paused: false,
            waking: false,
            tolls: 0,
            deadline: NEVER,
            timer_at: NEVER,
            spins: 0,
            acks: Acks::new(watch_replica),
        }
    }
}
