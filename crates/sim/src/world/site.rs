//! One site, or one shard of a large site: its machines, its queue and its random stream.
//!
//! Within a window a site touches nothing outside itself, so sites can run on any threads.

use super::clock::{NEVER, Nanos};
use super::conditions::NodeId;
use super::hardware::Hardware;
use super::mailer::{Happening, MailIndex, Mailer, Packet};
use super::node::Node;
use super::parcel::Parcel;
use super::process::Machine;
use super::shared_host::Effort;
use super::wan::{Wan, WanCx};
use super::window::Window;
use super::{Shared, prefetch};
use crate::check::{Promise, Receipt};
use crate::trace::Recorder;
use crate::users::Users;
use selvedge_types::operation::{Outcome, OutsideEffect};
use selvedge_types::request::Progress;
use selvedge_types::{Bytes, Event, Hash, OpId, Outputs, Rng, Table, ViewVersion};
use selvedge_view::View;
use std::sync::Arc;

/// In a fabric no larger than this, fetching ahead costs more than it saves.
const PEERS_THAT_STAY_CACHED: u32 = 100;
const WARMED_TOGETHER: usize = 16;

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
    /// A peer with this view confirmed that a chunk is absent, which it was asked to at this time.
    Denied {
        asked: Nanos,
        view: ViewVersion,
    },
    /// A replica told a reader how far its log is.
    Progress {
        op: OpId,
        epoch: ViewVersion,
        progress: Progress,
    },
    Outside(OpId, Box<OutsideEffect>),
    /// A peer told the operator that this order is carried out.
    Ordered(OpId),
    /// A peer answered a rollout's host or operator.
    Answered(OpId, Box<selvedge_types::operation::Outcome>),
    /// The process reached a moment at which a fault is aimed.
    Tripped(&'static str),
    /// The process gave up, for this reason.
    Fatal(String),
    /// Role code panicked, and the engine caught that.
    RolePanic(String),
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
    pub mailer: Mailer,
    pub hardware: Vec<Hardware>,
    /// Its lines, if the scenario has a network.
    pub wan: Option<Wan>,
    /// What its nodes have asked of their cores and disks, until the world takes that.
    pub effort: Effort,
    pub recorder: Recorder,
    pub sightings: Vec<Sighting>,
    pub marks: Table<&'static str, u64>,
    /// What frozen nodes will get first in the next window.
    pub deferred: Vec<(NodeId, u32, Happening)>,
    /// Scratch space for the batch that is running.
    pub out: Outputs,
    pub marks_hit: Vec<&'static str>,
    pub exit: Option<Event>,
    pub outcomes: Vec<(NodeId, OpId, Outcome)>,
}

impl Local {
    pub fn new(mailer: Mailer, rng: Rng, recorder: Recorder) -> Local {
        Local {
            now: 0,
            window_end: 0,
            rng,
            mailer,
            hardware: Vec::new(),
            wan: None,
            effort: Effort::default(),
            recorder,
            sightings: Vec::new(),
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
                Event::Note(..) | Event::Ran { .. } => {}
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

/// Aligned, so that neighbours on different threads share no cache line.
#[repr(align(128))]
pub struct Site {
    /// Its peers, and last its clients. A large site has only a client, and its shards the peers.
    pub nodes: Vec<Node>,
    pub local: Local,
    /// Those of each client. The first client is the whole site's.
    pub users: Vec<Users>,
    /// From other sites, not yet in the queue.
    pub inbox: Vec<MailIndex>,
    /// When its next event is due, the inbox included.
    pub next: Nanos,
    /// How many events its last window had.
    pub events: u64,
    /// How many coming events have been fetched ahead.
    warmed: usize,
}

impl Site {
    pub fn new(local: Local) -> Site {
        let (nodes, users, inbox) = Default::default();
        Site { nodes, local, users, inbox, next: NEVER, events: 0, warmed: 0 }
    }

    /// Runs the whole window.
    pub fn run(&mut self, window: &Window) {
        self.events = 0;
        if self.next < window.end || !self.inbox.is_empty() {
            self.open(window);
            while self.step(window.shared, window.end) {}
            self.close();
        }
    }

    /// Takes its mail and begins the window, unless it has already.
    pub fn open(&mut self, &Window { shared, bags, start, end, .. }: &Window) {
        if self.local.mailer.window_end != 0 {
            return;
        }
        let packet =
            |mail_index: &MailIndex| &bags[mail_index.site as usize][mail_index.place as usize];
        self.inbox.iter().map(packet).for_each(prefetch);
        for mail_index in self.inbox.drain(..) {
            self.local.mailer.queue.push(mail_index.at, packet(&mail_index).clone());
        }
        (self.local.now, self.local.window_end, self.local.mailer.window_end) = (start, end, end);
        (self.events, self.warmed) = (0, 0);
        self.local.mailer.queue.open(end);
        if start < end {
            for (to, boot, happening) in std::mem::take(&mut self.local.deferred) {
                self.deliver(shared, Packet { to, boot, happening });
            }
        }
    }

    /// Runs the next event if it is due before `end`, and says whether it was.
    pub fn step(&mut self, shared: &Shared, end: Nanos) -> bool {
        let Some((at, packet, was_foreseen)) = self.local.mailer.queue.pop_before(end) else {
            return false;
        };
        if was_foreseen && shared.net.peers > PEERS_THAT_STAY_CACHED {
            self.warmed = self.warmed.checked_sub(1).unwrap_or_else(|| self.warm_up(shared));
        }
        self.local.now = at;
        self.events += 1;
        self.deliver(shared, packet);
        true
    }

    pub fn close(&mut self) {
        let Local { mailer, deferred, window_end, .. } = &mut self.local;
        self.next = if deferred.is_empty() { mailer.queue.next() } else { *window_end };
        mailer.window_end = 0;
    }

    fn coming(&self, shared: &Shared, by: usize) -> Option<(&Node, &Happening)> {
        let packet = self.local.mailer.queue.ahead(by)?;
        Some((&self.nodes[shared.net.host(packet.to).place as usize], &packet.happening))
    }

    /// Fetches the machines and links of the coming events. Cache misses that are taken together
    /// cost little more than one. Returns how many events it has provided for after the next.
    fn warm_up(&self, shared: &Shared) -> usize {
        let coming = || (0..WARMED_TOGETHER).map_while(|by| self.coming(shared, by));
        coming().for_each(|(node, _)| prefetch(node));
        for (node, happening) in coming() {
            if let (Some(process), Happening::Frame { from, parcel, .. }) =
                (&node.process, happening)
            {
                process.links.warm(*from);
                if let Parcel::Large(frame) = parcel {
                    frame.head.first().into_iter().for_each(prefetch);
                }
            }
        }
        WARMED_TOGETHER - 1
    }

    /// Lets the users of the site's `nth` client take their outcomes and submit what is due.
    pub fn serve_users(&mut self, shared: &Shared, nth: usize) {
        let place = self.nodes.len() - self.users.len() + nth;
        self.users[nth].act(&mut self.nodes[place], &mut self.local, shared);
    }

    /// Runs whoever has waited longest for a core of the host of `neighbour`.
    fn hand_out_turn(&mut self, shared: &Shared, neighbour: NodeId) {
        let (local, place) = (&mut self.local, |node| shared.net.host(node).place as usize);
        let hardware = self.nodes[place(neighbour)].hardware;
        if let Some((node, boot)) = local.hardware[hardware].next(local.now) {
            self.nodes[place(node)].take_turn(local, shared, boot);
        }
        self.nodes[place(neighbour)].call_turn(local, shared);
    }

    fn deliver(&mut self, shared: &Shared, packet: Packet) {
        let Local { now, ref mut wan, ref mut mailer, .. } = self.local;
        let packet = match wan {
            Some(wan) => wan.take(WanCx { net: &shared.net, mailer, now }, packet),
            None => Some(packet),
        };
        let Some(packet) = packet else { return };
        let for_users = matches!(packet.happening, Happening::Load);
        let node = &mut self.nodes[shared.net.host(packet.to).place as usize];
        if let Happening::Turn = packet.happening {
            self.hand_out_turn(shared, packet.to);
        } else if node.boot == packet.boot {
            node.happen(&mut self.local, shared, packet.happening);
        }
        let mut due = for_users.then_some(packet.to);
        while let Some(client) = due.take().or(self.local.outcomes.first().map(|it| it.0)) {
            let place = shared.net.host(client).place as usize;
            self.serve_users(shared, place + self.users.len() - self.nodes.len());
        }
    }
}
