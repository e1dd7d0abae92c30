//! What a handler is given, and where its outputs go.

use crate::disk::{DiskOp, DiskRequest, DiskTag};
use crate::net::{
    Datagram, Endpoint, Frame, KernelProbe, Lane, Message, Outgoing, Sender, SocketAddr,
};
use crate::operation::{Outcome, OutsideEffect};
use crate::{Duration, Event, OpId, Probe, Rng, Severity, Time};
use alloc::{string::String, vec::Vec};
use bytes::Bytes;

/// Everything that the core asks of the world. The adapter drains each list in order.
#[derive(Clone, Debug, Default)]
pub struct Outputs {
    /// Changes to the boot record, which is kept apart from the data folder in memory that ends
    /// with the machine's boot. Each overwrites its start. They come before all other outputs.
    /// An adapter changes the record in no other way, and keeps it however the process ends.
    pub boot_record: Vec<Bytes>,
    /// Frames to send.
    pub sends: Vec<Outgoing>,
    /// Datagrams to send from the peer's own port. They may be dropped.
    pub datagrams: Vec<Datagram>,
    /// In a simulation, the frames that have been taken from datagrams, with their senders.
    pub opened: Vec<(Endpoint, Frame)>,
    /// Members to dial, whatever links there are, to see whether they are the ones that answer.
    /// These timeouts are for connecting alone.
    pub dials: Vec<AddressCheck>,
    /// Questions about who listens at this peer's own address. Each must be answered.
    pub address_checks: Vec<AddressCheck>,
    /// Each `HOST:PORT` to resolve as this machine does. Each must be answered, if only with no address.
    pub look_ups: Vec<crate::SmolStr>,
    /// Probes of other machines' kernels.
    pub kernel_probes: Vec<KernelProbe>,
    /// File operations to start.
    pub disk: Vec<DiskRequest>,
    /// Submitted operations that have finished.
    pub outcomes: Vec<(OpId, Outcome)>,
    /// Committed effects to hand to outside resources.
    pub outside: Vec<(OpId, OutsideEffect)>,
    /// What happened.
    pub events: Vec<Event>,
    /// In a simulation, the handler that has done the most work in vain since this was last taken.
    pub work: Option<Work>,
}

impl Outputs {
    /// Every frame that is to leave, on a link or in a datagram.
    pub fn frames(&self) -> impl Iterator<Item = &Outgoing> {
        self.sends.iter().chain(self.datagrams.iter().flat_map(|datagram| &datagram.frames))
    }
}

/// Asks which peer answers a new connection to an address.
#[derive(Clone, Debug)]
pub struct AddressCheck {
    /// Where to connect.
    pub address: SocketAddr,
    /// The peers that may be there, with the one that asks last, if it is one.
    pub names: Vec<crate::SmolStr>,
    /// How long an answer may take.
    pub timeout: Duration,
}

/// What one call of a handler did, counted and not timed.
#[derive(Clone, Copy, Debug)]
pub struct Work {
    /// Whose work it is.
    pub handler: &'static str,
    /// How many things it looked at.
    pub visited: usize,
    /// How many of them its input was about.
    pub needed: usize,
}

/// The context of one input.
pub struct Cx<'a> {
    /// The monotonic clock.
    pub now: Time,
    /// The wall clock, in milliseconds since 1970.
    pub wall_ms: u64,
    /// Goes on every frame sent. Whoever adopts a view or an identity updates it.
    pub sender: Sender,
    /// The process's own generator.
    pub rng: &'a mut Rng,
    /// The simulation's switches.
    pub probe: &'a Probe,
    /// Where outputs go.
    pub out: &'a mut Outputs,
}

impl Cx<'_> {
    /// Sends a message.
    pub fn send<M: Message>(&mut self, to: Endpoint, lane: Lane, message: &M) {
        self.send_with(to, lane, message, Bytes::new());
    }

    /// Sends a message with a payload.
    pub fn send_with<M: Message>(&mut self, to: Endpoint, lane: Lane, message: &M, body: Bytes) {
        self.out.sends.push(Outgoing { to, lane, frame: Frame::new(self.sender, message, body) });
    }

    /// Starts a file operation.
    pub fn disk(&mut self, tag: DiskTag, op: DiskOp) {
        self.out.disk.push(DiskRequest { tag, op });
    }

    /// Reports an event.
    pub fn emit(&mut self, event: Event) {
        self.out.events.push(event);
    }

    /// Logs normal operation.
    pub fn info(&mut self, text: String) {
        self.emit(Event::Note(Severity::Info, text));
    }

    /// Logs trouble.
    pub fn warn(&mut self, text: String) {
        self.emit(Event::Note(Severity::Warning, text));
    }

    /// Records that the rare path `name` was reached.
    #[inline]
    pub fn mark(&mut self, name: &'static str) {
        if self.probe.marks {
            self.emit(Event::Mark(name));
        }
    }

    /// Reports a loop over something that grows with the load, for a simulation to judge.
    #[inline]
    pub fn count_work(&mut self, handler: &'static str, visited: usize, needed: usize) {
        let vain = |work: Work| work.visited.saturating_sub(work.needed);
        let work = Work { handler, visited, needed };
        if self.probe.marks && vain(work) > self.out.work.map_or(0, vain) {
            self.out.work = Some(work);
        }
    }

    /// Whether to take the rare but legal branch `name` on purpose. Never on a live peer.
    #[inline]
    pub fn rare(&mut self, name: &'static str) -> bool {
        self.probe.enables(name) && self.rng.one_in(8)
    }

    /// Whether the planted bug `name` is on. Constant false in a normal build.
    #[inline]
    pub fn bug(&self, name: &'static str) -> bool {
        self.probe.bug(name)
    }
}
