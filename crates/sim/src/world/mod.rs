//! The simulated world: machines, links and disks, in sites that run side by side.
//!
//! Time advances in windows no longer than the smallest latency between sites, so nothing that a
//! site does in a window can reach another before the window ends. Each site has its own queue
//! and random stream, and mail is sorted in the order of the sites. The result is therefore the
//! same on any number of threads.

mod clock;
mod conditions;
mod disk;
mod files;
mod links;
mod node;
pub mod panics;
mod post;
mod process;
mod queue;
mod site;
mod views;

pub use clock::{Clock, MICROSECOND, MILLISECOND, NEVER, Nanos, SECOND, nanos};
pub use conditions::{Conditions, Cut, Host, Life, NodeId, address, node_at};
pub use disk::Disk;
pub use files::Files;
pub use node::Node;
pub use post::{Happening, Post};
pub use process::Machine;
pub use site::{Local, Seen, Sighting, Site};
pub use views::SharedViews;

use crate::Settings;
use crate::trace::Names;
use rayon::prelude::*;
use selvedge_peer::Status;
use selvedge_types::disk::{Area, DiskOp};
use selvedge_types::net::Protocol;
use selvedge_types::{Generation, Outputs, RoleId, Table};

/// The longest window, which bounds how late a check or an aimed fault can be.
const LONGEST_WINDOW: Nanos = 5 * MILLISECOND;

/// A window that follows one with fewer events than this is not worth waking threads for.
const EVENTS_WORTH_THREADS: u64 = 100;

const ADOPTING: &str = "adopting-view";
pub const ACTIVATING: &str = "activating";

/// What the simulator sees a peer doing, from outside. Faults can be aimed at these as at marks.
pub const MOMENTS: [&str; 7] =
    [ADOPTING, ACTIVATING, "agreeing", "recording-view", "replicating", "levelling", "mending"];

fn moments(out: &Outputs) -> impl Iterator<Item = &'static str> {
    let sends = out.sends.iter().filter_map(|send| match send.frame.open().ok()?.protocol {
        Protocol::Membership => Some("agreeing"),
        Protocol::Replication => Some("replicating"),
        Protocol::Levelling => Some("levelling"),
        Protocol::Mending => Some("mending"),
        _ => None,
    });
    let appends = out.disk.iter().filter(|request| matches!(request.op, DiskOp::Append { .. }));
    sends.chain(appends.filter(|request| request.tag.area == Area::Views).map(|_| "recording-view"))
}

/// What every site reads during a window.
pub struct Shared {
    pub net: Conditions,
    pub settings: Settings,
    pub names: Names,
    /// The marks at which a fault is waiting to strike.
    pub armed: Vec<String>,
    /// The highest generation that each role is known to have activated.
    pub generations: Table<RoleId, Generation>,
}

pub struct World {
    pub now: Nanos,
    pub sites: Vec<Site>,
    pub shared: Shared,
    window: Nanos,
    threads: Option<rayon::ThreadPool>,
    /// Events so far, and in the last window.
    pub events: u64,
    recent_events: u64,
}

impl World {
    pub fn new(sites: Vec<Site>, shared: Shared, threads: Option<rayon::ThreadPool>) -> World {
        let window = shared.net.lookahead().unwrap_or(NEVER).min(LONGEST_WINDOW);
        World { now: 0, sites, shared, window, threads, events: 0, recent_events: 0 }
    }

    pub fn node(&self, node: NodeId) -> &Node {
        let host = self.shared.net.host(node);
        &self.sites[host.site as usize].nodes[host.place as usize]
    }

    /// What a running peer would tell an operator.
    pub fn status(&self, node: NodeId) -> Option<Status> {
        let node = self.node(node);
        Some(node.peer()?.status(node.clock.read(self.now)))
    }

    /// Acts on a node between windows.
    pub fn with<T>(
        &mut self,
        node: NodeId,
        act: impl FnOnce(&mut Node, &mut Local, &Shared) -> T,
    ) -> T {
        let host = *self.shared.net.host(node);
        self.at_site(host.site as usize, |site, shared| {
            act(&mut site.nodes[host.place as usize], &mut site.local, shared)
        })
    }

    /// Acts on a site between windows.
    pub fn at_site<T>(&mut self, site: usize, act: impl FnOnce(&mut Site, &Shared) -> T) -> T {
        let site = &mut self.sites[site];
        (site.local.now, site.local.window_end) = (self.now, self.now);
        let result = act(site, &self.shared);
        site.next = site.next.min(site.local.post.queue.next());
        result
    }

    fn sort_mail(&mut self) {
        for from in 0..self.sites.len() {
            let mut outbox = std::mem::take(&mut self.sites[from].local.post.outbox);
            for (at, packet) in outbox.drain(..) {
                let site = &mut self.sites[self.shared.net.host(packet.to).site as usize];
                site.next = site.next.min(at);
                site.inbox.push((at, packet));
            }
            self.sites[from].local.post.outbox = outbox;
        }
    }

    /// Runs the next window in which anything happens, but not past `limit`.
    pub fn advance(&mut self, limit: Nanos) {
        self.sort_mail();
        let start = self.sites.iter().map(|site| site.next).fold(limit, Nanos::min).max(self.now);
        let end = start.saturating_add(self.window).min(limit).max(start);
        let (shared, sites) = (&self.shared, &mut self.sites);
        let run = |site: &mut Site| if site.next < end { site.run(shared, start, end) } else { 0 };
        self.recent_events = match &self.threads {
            Some(threads) if self.recent_events >= EVENTS_WORTH_THREADS => {
                threads.install(|| sites.par_iter_mut().with_max_len(1).map(run).sum())
            }
            _ => sites.iter_mut().map(run).sum(),
        };
        self.events += self.recent_events;
        self.now = end;
    }

    /// Moves what the sites have seen to `all`, in order of time and then of site.
    pub fn take_sightings(&mut self, all: &mut Vec<Sighting>) {
        self.sites.iter_mut().for_each(|site| all.append(&mut site.local.sightings));
        all.sort_by_key(|sighting| sighting.at);
    }
}

/// Freeing the millions of buffers of a large run takes long enough to be worth the threads.
impl Drop for World {
    fn drop(&mut self) {
        if let Some(threads) = &self.threads {
            threads.install(|| self.sites.par_drain(..).with_max_len(1).for_each(drop));
        }
    }
}
