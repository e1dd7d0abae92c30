//! Numbered nodes, and the inputs on their way to them.

use crate::Queue;
use alloc::{boxed::Box, collections::BTreeSet, vec, vec::Vec};
use selvedge_types::net::{Frame, LinkEvent};
use selvedge_types::{Duration, Time};

/// A sender and a receiver.
pub type Pair = (usize, usize);

/// A frame between two nodes.
#[derive(Clone)]
pub struct Packet {
    /// The sender.
    pub from: usize,
    /// The receiver.
    pub to: usize,
    /// What was sent.
    pub frame: Frame,
}

/// What a node is given.
pub enum Input<L> {
    /// A frame has arrived.
    Packet(Packet),
    /// News of its link to this other node.
    Link(usize, LinkEvent),
    /// Its timer is due.
    Tick,
    /// An input of the suite's own.
    Local(L),
}

/// An input that is due.
pub struct Event<L> {
    /// Whom it is for.
    pub node: usize,
    /// What it is given.
    pub input: Input<L>,
    /// Which of the node's processes it is for.
    start: u32,
}

/// Whether a node's process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Power {
    /// It does, though it may be paused.
    Running,
    /// It does not, and its machine refuses connections.
    Killed,
    /// It does not, and its machine is silent.
    Off,
}

#[derive(Clone)]
struct Host {
    power: Power,
    starts: u32,
    paused_until: Time,
    tick_at: Time,
}

impl Host {
    const NEW: Host =
        Host { power: Power::Running, starts: 0, paused_until: Time(0), tick_at: Time::NEVER };
}

/// The clock, the faults, and everything in flight. `L` is the suite's own kind of input.
pub struct Network<L> {
    /// Links that lose every frame.
    pub cuts: BTreeSet<Pair>,
    /// More such links, for cuts that are too many to list.
    pub cut_rule: Box<dyn Fn(usize, usize) -> bool>,
    /// Whether a frame is lost on a link that is not cut.
    pub loses: Box<dyn Fn(&Packet) -> bool>,
    /// Whether a node that wakes from a pause gets its tick before all else that waited.
    pub wakes_with_tick: bool,
    hosts: Vec<Host>,
    queue: Queue<Event<L>>,
}

impl<L> Network<L> {
    /// A faultless network of running nodes, whose clock reads `now`.
    pub fn new(nodes: usize, now: Time) -> Network<L> {
        Network {
            cuts: BTreeSet::new(),
            cut_rule: Box::new(|_, _| false),
            loses: Box::new(|_| false),
            wakes_with_tick: false,
            hosts: vec![Host::NEW; nodes],
            queue: Queue::new(now),
        }
    }

    /// Adds a node whose process has not started, and returns its number.
    pub fn add_node(&mut self) -> usize {
        self.hosts.push(Host { power: Power::Killed, ..Host::NEW });
        self.hosts.len() - 1
    }

    /// The true time.
    pub fn now(&self) -> Time {
        self.queue.now()
    }

    /// Moves the clock on and delivers nothing, for suites that go in fixed steps.
    pub fn advance(&mut self, span: Duration) {
        self.queue.advance(span);
    }

    /// Starts a new process, which gets nothing that was on its way to the last.
    pub fn start(&mut self, node: usize) {
        self.hosts[node] = Host { starts: self.hosts[node].starts + 1, ..Host::NEW };
    }

    /// Ends a process.
    pub fn kill(&mut self, node: usize) {
        self.hosts[node].power = Power::Killed;
    }

    /// Ends a process and silences its machine.
    pub fn power_off(&mut self, node: usize) {
        self.hosts[node].power = Power::Off;
    }

    /// Whether the node's process runs.
    pub fn power(&self, node: usize) -> Power {
        self.hosts[node].power
    }

    /// Holds a node's inputs for `span`. [`Duration::MAX`] holds them until [`Network::resume`].
    pub fn pause(&mut self, node: usize, span: Duration) {
        self.hosts[node].paused_until = self.now() + span;
    }

    /// Ends a pause that had no end.
    pub fn resume(&mut self, node: usize) {
        self.hosts[node].paused_until = self.now();
        let held = self.queue.extract(|at, event| at == Time::NEVER && event.node == node);
        Vec::from_iter(held).into_iter().for_each(|event| self.queue.push(event));
    }

    /// When the node's last pause ends, or ended.
    pub fn paused_until(&self, node: usize) -> Time {
        self.hosts[node].paused_until
    }

    /// Whether the node runs and is not paused.
    pub fn is_awake(&self, node: usize) -> bool {
        self.power(node) == Power::Running && self.paused_until(node) <= self.now()
    }

    /// Whether all that `from` sends to `to` is lost.
    pub fn is_cut(&self, from: usize, to: usize) -> bool {
        self.cuts.contains(&(from, to)) || (self.cut_rule)(from, to)
    }

    /// Cuts the link between two nodes, both ways.
    pub fn cut(&mut self, one: usize, other: usize) {
        self.cuts.extend([(one, other), (other, one)]);
    }

    /// Adds cuts between `side` and every other node.
    pub fn partition(&mut self, side: &[usize]) {
        for other in (0..self.hosts.len()).filter(|node| !side.contains(node)) {
            side.iter().for_each(|&node| self.cut(node, other));
        }
    }

    /// Sets the rule to lose what `side` sends to the rest, if `mute`, and is sent, if `deaf`.
    pub fn isolate(&mut self, side: &[usize], mute: bool, deaf: bool) {
        let mut inside = vec![false; self.hosts.len()];
        side.iter().for_each(|&node| inside[node] = true);
        self.cut_rule = Box::new(move |from, to| {
            inside[from] != inside[to] && if inside[from] { mute } else { deaf }
        });
    }

    /// Ends every cut.
    pub fn heal(&mut self) {
        self.cuts.clear();
        self.cut_rule = Box::new(|_, _| false);
    }

    /// Sends a frame, which arrives after `delay` unless it is lost.
    pub fn send(&mut self, packet: Packet, delay: Duration) {
        if !self.is_cut(packet.from, packet.to) && !(self.loses)(&packet) {
            self.schedule(delay, packet.to, Input::Packet(packet));
        }
    }

    /// Gives a node an input after `delay`, whatever is cut.
    pub fn schedule(&mut self, delay: Duration, node: usize, input: Input<L>) {
        let event = Event { node, input, start: self.hosts[node].starts };
        self.queue.push_at(self.now() + delay, event);
    }

    /// Asks for a tick at `deadline`, unless an earlier one is coming.
    pub fn set_timer(&mut self, node: usize, deadline: Time) {
        let deadline = deadline.max(self.now());
        if deadline < self.hosts[node].tick_at {
            self.hosts[node].tick_at = deadline;
            self.schedule(deadline - self.now(), node, Input::Tick);
        }
    }

    /// Takes the next input that is due by `end`, whatever the state of its node.
    pub fn pop(&mut self, end: Time) -> Option<Event<L>> {
        self.queue.pop(end)
    }
}

/// The state machines on a [`Network`].
pub trait Nodes {
    /// The suite's own kind of input.
    type Local;

    /// The network that they are on.
    fn network(&mut self) -> &mut Network<Self::Local>;

    /// Gives an input to a node that is awake.
    fn handle(&mut self, node: usize, input: Input<Self::Local>);

    /// An input for `node` is due. This is the last chance to pause it first.
    fn on_due(&mut self, _node: usize) {}

    /// A frame has reached a machine whose process was killed.
    fn on_refused(&mut self, _packet: Packet) {}

    /// Delivers all that is due by `end`, and moves the clock there.
    fn run_until(&mut self, end: Time) {
        while let Some(event) = self.network().pop(end) {
            self.on_due(event.node);
            let net = self.network();
            let (now, host) = (net.queue.now(), &mut net.hosts[event.node]);
            let is_tick = matches!(event.input, Input::Tick);
            if host.power != Power::Running || host.starts != event.start {
                if let (Power::Killed, Input::Packet(packet)) = (host.power, event.input) {
                    self.on_refused(packet);
                }
            } else if host.paused_until > now {
                let behind_tick = Duration::from_nanos((net.wakes_with_tick && !is_tick).into());
                net.queue.push_at(host.paused_until + behind_tick, event);
            } else if !is_tick {
                self.handle(event.node, event.input);
            } else if host.tick_at <= now {
                host.tick_at = Time::NEVER;
                self.handle(event.node, Input::Tick);
            }
        }
        let net = self.network();
        net.advance(end - net.now());
    }
}
