//! Compacts the role journal by writing every replica again, a little at a time.

use super::entry::Entry;
use super::replicas::Replicas;
use alloc::vec::Vec;
use selvedge_types::{Cx, Fence, RoleId, ViewVersion};

#[derive(Default)]
pub struct Checkpoint {
    /// While one runs: the roles still to write.
    remaining: Option<Vec<RoleId>>,
    /// The journal's size when the last one had removed what it replaced.
    settled_bytes: Option<u64>,
}

impl Checkpoint {
    pub fn begin(&mut self, replicas: &mut Replicas) {
        self.remaining = Some(write_slots(replicas));
    }

    /// Starts or continues a checkpoint, if one is due. Each batch that becomes durable calls
    /// this again, so the disk sets the pace.
    pub fn step(&mut self, cx: &mut Cx, replicas: &mut Replicas) {
        let Some(remaining) = &mut self.remaining else {
            let bytes = replicas.journal.bytes();
            let least = self.settled_bytes.map_or(0, |settled| settled.min(bytes));
            self.settled_bytes = self.settled_bytes.map(|_| least);
            let due = replicas.tuning.checkpoint_bytes.max(3 * replicas.state_bytes).max(2 * least);
            if bytes > due && !replicas.journal.is_failing() {
                cx.mark("roles-checkpoint");
                self.begin(replicas);
            }
            return;
        };
        while replicas.journal.pending_bytes() < replicas.tuning.page_bytes {
            let Some(role) = remaining.pop() else {
                replicas.journal.end_checkpoint();
                *self = Checkpoint { remaining: None, settled_bytes: Some(u64::MAX) };
                return;
            };
            let Some(replica) = replicas.get(&role) else { continue };
            let (generation, pos, image) = (replica.seal, replica.log.last(), replica.log.image());
            replicas.write_image(&role, pos, &image);
            replicas.write(&Entry::Seal { role, generation });
        }
    }
}

/// Starts the new file with everything but the roles, and returns those.
fn write_slots(replicas: &mut Replicas) -> Vec<RoleId> {
    replicas.journal.begin_checkpoint();
    let (mut levelled, mut fences, mut roles) = (Vec::new(), Vec::new(), Vec::new());
    for (&slot, contents) in &replicas.slots {
        if contents.levelled > ViewVersion(0) {
            levelled.push((slot, contents.levelled));
        }
        for (role, &generation) in &contents.fences {
            fences.push(Entry::Fence { slot, fence: Fence { role: role.clone(), generation } });
        }
        roles.extend_from_slice(&contents.roles);
    }
    let marks = Entry::Marks { blank: replicas.blank, levelled, chunks: replicas.levelled_chunks };
    for entry in [marks].iter().chain(&fences) {
        replicas.write(entry);
    }
    roles
}
