//! A site's event queue, and its mail for other sites.

use super::clock::{MICROSECOND, Nanos};
use super::conditions::{Conditions, NodeId};
use super::queue::Queue;
use selvedge_peer::Input;
use selvedge_types::{Rng, net::Frame};

/// Something that happens to a node.
pub enum Happening {
    /// A frame arrives from this start of `from`.
    Frame { from: NodeId, boot: u32, frame: Frame },
    /// This start of `from` closed its end of the link.
    Reset { from: NodeId, boot: u32 },
    /// A stalled link tries again.
    Retransmit { to: NodeId },
    /// The disk operation with this id completes.
    Disk(u64),
    /// The process's deadline may have come.
    Timer,
    /// The process may have its CPU again.
    Wake,
    /// The workload may have requests due.
    Load,
    /// A signal, an operator's order or an outside resource's answer.
    Input(Box<Input>),
}

/// A happening for one start of one node's process. It is dropped if that process has died.
pub struct Packet {
    pub to: NodeId,
    pub boot: u32,
    pub happening: Happening,
}

pub struct Post {
    pub site: u32,
    pub queue: Queue<Packet>,
    /// For other sites, which get it when the window ends.
    pub outbox: Vec<(Nanos, Packet)>,
    pub wan_bytes: u64,
    pub client_dials: u64,
    pub jitter_percent: u32,
}

impl Post {
    pub fn new(site: u32, jitter_percent: u32) -> Post {
        Post {
            site,
            queue: Queue::default(),
            outbox: Vec::new(),
            wan_bytes: 0,
            client_dials: 0,
            jitter_percent,
        }
    }

    pub fn send(
        &mut self,
        net: &Conditions,
        at: Nanos,
        to: NodeId,
        boot: u32,
        happening: Happening,
    ) {
        let packet = Packet { to, boot, happening };
        if net.host(to).site == self.site {
            self.queue.push(at, packet);
        } else {
            self.outbox.push((at, packet));
        }
    }

    /// Mostly small, and never negative, which would break the lookahead.
    pub fn jitter(&self, latency: Nanos, rng: &mut Rng) -> Nanos {
        let most = latency * u64::from(self.jitter_percent) / 100 + 50 * MICROSECOND;
        let bound = rng.below(most);
        rng.below(bound)
    }
}
