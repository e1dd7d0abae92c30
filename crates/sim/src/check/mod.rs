//! The checks that only a simulator can make, since they need every frame, disk and event.
//!
//! They use what peers send, store and announce, and never the protocols' own bookkeeping. What
//! can be checked from clients' histories is checked by the scenario crate, in both worlds.

mod acks;
mod balance;
mod capacity;
mod chain;
mod chunks;
mod convictions;
pub mod copies;
pub mod deletion;
mod fences;
mod grace;
pub mod health;
mod held_reads;
mod index;
mod owners;
mod polls;
mod receipts;
mod recovery;
mod role_messages;
pub mod settling;
pub mod sites;
mod work;

pub use acks::Acks;
pub use balance::Balance;
pub(crate) use balance::unplaced;
pub use capacity::within_size;
pub use chain::Chain;
pub use fences::Resources;
pub use receipts::Receipt;
pub use recovery::{Outlook, unrecovered};
pub use work::check_work;

use crate::world::{NodeId, WATCHED_REPLICAS, World};
pub use selvedge_scenario::Promise;
use selvedge_types::Event;

/// An error is a violation.
pub type Checked = Result<(), (Promise, String)>;

#[derive(Default)]
pub struct Checkers {
    pub chain: Chain,
    pub convictions: convictions::Convictions,
    pub owners: owners::Owners,
    pub chunks: chunks::Chunks,
    pub grace: grace::Grace,
    pub health: health::Health,
    pub resources: Resources,
    pub settling: settling::Settling,
    pub polls: polls::Polls,
    fences: fences::Fences,
}

impl Checkers {
    pub fn on_event(&mut self, world: &mut World, node: NodeId, event: &Event) -> Checked {
        match event {
            &Event::ViewAdopted { version, digest } => self.chain.adopted(node, version, digest),
            Event::Activated { role, generation } => {
                let known = world.shared.generations.entry(role.clone()).or_default();
                *known = (*known).max(*generation);
                let process = world.node(node).process.as_ref();
                let base = process.and_then(|it| it.acks.base_of(role, *generation));
                self.owners.activated(node, role, *generation, base, &self.chain)
            }
            Event::Deactivated { role, generation } => {
                self.owners.deactivated(node, role, *generation);
                Ok(())
            }
            &Event::FencedPut { slot, epoch, hash, ref fence } => {
                let is_quorum = |nodes: &[NodeId]| self.chain.is_quorum(slot, epoch, nodes);
                let acked =
                    self.fences.acked(fences::Ack { node, slot, epoch, hash, fence }, is_quorum);
                acked.map_err(|detail| (Promise::Fencing, detail))
            }
            &Event::HandedOver { slot, epoch, hash } => {
                self.chunks.handed_over(world, &self.chain, node, (slot, epoch), hash)
            }
            &Event::Polled { op, ref role, epoch, record }
                if world.shared.net.peers <= WATCHED_REPLICAS =>
            {
                self.polls.concluded(
                    &self.chain,
                    polls::Conclusion { reader: node, op, role, record, epoch },
                )
            }
            _ => Ok(()),
        }
    }
}
