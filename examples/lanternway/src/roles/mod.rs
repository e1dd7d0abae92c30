//! The three kinds of role, and which role of a kind looks after what.

mod coordinator;
mod indexer;
mod scheduler;

pub use coordinator::{Assignment, Coordinator, CoordinatorRef, Tally};
pub use indexer::{Indexer, IndexerRef, KEPT_RELEASES, Release, release_options};
pub use scheduler::{Audit, Scheduler, SchedulerRef};

use selvedge::{Hash, Operation, Order, Role, stored};

/// The kinds. A mesh declares the same number of each.
pub const KINDS: [&str; 3] = [Indexer::KIND, Coordinator::KIND, Scheduler::KIND];

/// How many roles of each kind share the work. It is fixed for the life of a mesh.
#[stored]
#[derive(Clone, Copy, Debug)]
pub struct Mesh(pub std::num::NonZeroU32);

impl Mesh {
    /// Knows a dataset's releases.
    pub fn indexer(self, dataset: &str) -> IndexerRef {
        Indexer::at(self.shard(dataset))
    }

    /// Audits a dataset. It has the same number as the dataset's indexer.
    pub fn scheduler(self, dataset: &str) -> SchedulerRef {
        Scheduler::at(self.shard(dataset))
    }

    /// Queues the transfers to a site.
    pub fn coordinator(self, site: &str) -> CoordinatorRef {
        Coordinator::at(self.shard(site))
    }

    /// The operations that keep the mesh's roles always on. The first kind marks a mesh as set
    /// up, so it comes last.
    pub fn declarations(self) -> impl Iterator<Item = Operation> {
        let declare =
            move |kind: &str| Order::DeclareRoles { kind: kind.into(), count: self.0.get() };
        KINDS.into_iter().rev().map(declare).map(Operation::Order)
    }

    fn shard(self, name: &str) -> u32 {
        Hash::of(name.as_bytes()).slot(self.0.get()).0
    }
}

/// Whether a site may be called `name`.
pub fn is_name(name: &str) -> bool {
    name.len() <= 128 && !matches!(name, "" | "." | "..") && !name.contains(['/', '\0', '\\'])
}
