//! One site: its machines, its queue and its random stream.
//!
//! Within a window a site touches nothing outside itself, so sites can run on any threads.

use super::Shared;
use super::clock::{NEVER, Nanos};
use super::conditions::NodeId;
use super::node::Node;
use super::post::{Happening, Packet, Post};
use super::process::Machine;
use crate::check::{Promise, Receipt};
use crate::trace::Recorder;
use crate::users::Users;
use selvedge_types::operation::{Outcome, OutsideEffect};
use selvedge_types::{Bytes, Event, Hash, OpId, Outputs, Rng, Table, ViewVersion};
use selvedge_view::View;
use std::sync::Arc;

/// What a site tells the director and the checkers when its window ends.
pub enum Seen {
    Event(Event),
    /// The view that a process holds after adopting one.
    View(Arc<View>),
    /// A client was told that this chunk is stored. It held view `since` when it asked.
    Stored {
        hash: Hash,
        body: Bytes,
        since: ViewVersion,
        receipts: Vec<Receipt>,
    },
    Outside(OpId, Box<OutsideEffect>),
    /// The process reached a moment at which a fault is aimed.
    Tripped(&'static str),
    /// The process gave up, for this reason.
    Fatal(String),
    /// The process ended by itself.
    Exited,
    Broken(Promise, String),
}

pub struct Sighting {
    pub at: Nanos,
    pub node: NodeId,
    pub seen: Seen,
}

/// What the nodes of a site share.
pub struct Local {
    pub now: Nanos,
    pub window_end: Nanos,
    pub rng: Rng,
    pub post: Post,
    pub recorder: Recorder,
    pub sightings: Vec<Sighting>,
    pub messages: u64,
    pub marks: Table<&'static str, u64>,
    /// What frozen nodes will get first in the next window.
    pub deferred: Vec<(NodeId, u32, Happening)>,
    /// Scratch space for the batch that is running.
    pub out: Outputs,
    pub marks_hit: Vec<&'static str>,
    pub exit: Option<Event>,
    pub outcomes: Vec<(OpId, Outcome)>,
}

impl Local {
    pub fn new(post: Post, rng: Rng, recorder: Recorder) -> Local {
        Local {
            now: 0,
            window_end: 0,
            rng,
            post,
            recorder,
            sightings: Vec::new(),
            messages: 0,
            marks: Table::default(),
            deferred: Vec::new(),
            out: Outputs::default(),
            marks_hit: Vec::new(),
            exit: None,
            outcomes: Vec::new(),
        }
    }

    pub fn see(&mut self, node: NodeId, seen: Seen) {
        self.sightings.push(Sighting { at: self.now, node, seen });
    }

    /// Takes the events of the input just handled.
    pub fn collect_events(&mut self, node: NodeId, machine: &Machine) {
        let mut events = std::mem::take(&mut self.out.events);
        for event in events.drain(..) {
            self.recorder.event(&event);
            match event {
                Event::Mark(name) => {
                    *self.marks.entry(name).or_default() += 1;
                    self.marks_hit.push(name);
                }
                Event::Note(..) => {}
                Event::Stopped | Event::Fatal(_) => self.exit = Some(event),
                Event::ViewAdopted { version, .. } => {
                    self.marks_hit.push(super::ADOPTING);
                    if let Some(view) = machine.view().filter(|view| view.version() == version) {
                        self.see(node, Seen::View(view.clone()));
                    }
                    self.see(node, Seen::Event(event));
                }
                Event::Activated { .. } => {
                    self.marks_hit.push(super::ACTIVATING);
                    self.see(node, Seen::Event(event));
                }
                _ => self.see(node, Seen::Event(event)),
            }
        }
        self.out.events = events;
    }
}

pub struct Site {
    /// Its peers, and last its client.
    pub nodes: Vec<Node>,
    pub local: Local,
    pub users: Users,
    /// From other sites, not yet in the queue.
    pub inbox: Vec<(Nanos, Packet)>,
    /// When its next event is due, the inbox included.
    pub next: Nanos,
}

impl Site {
    pub fn new(local: Local) -> Site {
        Site { nodes: Vec::new(), local, users: Users::default(), inbox: Vec::new(), next: NEVER }
    }

    /// Runs everything from `start` up to `end`, and returns how many events that was.
    pub fn run(&mut self, shared: &Shared, start: Nanos, end: Nanos) -> u64 {
        let mut events = 0;
        (self.local.now, self.local.window_end) = (start, end);
        for (at, packet) in self.inbox.drain(..) {
            self.local.post.queue.push(at, packet);
        }
        for (to, boot, happening) in std::mem::take(&mut self.local.deferred) {
            self.deliver(shared, Packet { to, boot, happening });
        }
        while let Some((at, packet)) = self.local.post.queue.pop_before(end) {
            self.local.now = at;
            events += 1;
            self.deliver(shared, packet);
        }
        self.next = if self.local.deferred.is_empty() { self.local.post.queue.next() } else { end };
        events
    }

    /// Lets the users take their outcomes and submit what is due.
    pub fn serve_users(&mut self, shared: &Shared) {
        if let Some(client) = self.nodes.last_mut() {
            self.users.act(client, &mut self.local, shared);
        }
    }

    fn deliver(&mut self, shared: &Shared, packet: Packet) {
        let for_users = matches!(packet.happening, Happening::Load);
        let node = &mut self.nodes[shared.net.host(packet.to).place as usize];
        if node.boot == packet.boot {
            node.happen(&mut self.local, shared, packet.happening);
        }
        if for_users || !self.local.outcomes.is_empty() {
            self.serve_users(shared);
        }
    }
}
