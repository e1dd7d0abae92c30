//! Whether everything has three durable copies, and if not, which peer lacks one and why.
//!
//! | Module | Job |
//! |---|---|
//! | `backlog` | The slots that this peer has yet to catch up on |
//! | `receipts` | Whether the other holders have what was lately written here |
//! | `summary` | What a set of peers has found |
//! | `gather` | Carrying summaries up a tree of two levels, and the fabric's back down |
//! | `verdict` | The fabric's summary and the view, as operators are shown them |
//! | `drains` | Why a draining peer still holds slots |
//!
//! Receipts spare levelling a comparison, and nothing else here decides anything about data.
//! Silence is never taken for health.

mod backlog;
mod drains;
mod gather;
mod receipts;
mod summary;
mod verdict;

use crate::holding::Asks;
use crate::levelling::Levelling;
use crate::replication::Pulls;
use crate::shelf::Shelf;
use alloc::vec::Vec;
use backlog::Backlog;
pub use drains::Drain;
use gather::Gather;
pub use receipts::Pinned;
use receipts::Receipts;
use receipts::Write;
use selvedge_types::disk::DiskState;
use selvedge_types::net::{Lane, Message, Protocol};
use selvedge_types::{Cx, Duration, PeerId, SlotId, Time};
use serde::{Deserialize, Serialize};
pub use summary::Cause;
use summary::{Finding, Space, Summary};
pub use verdict::{Condition, Trouble, Verdict};

/// How often a peer looks at its own copies.
const LOOK: Duration = Duration::from_secs(1);

/// How long a disk must have been full or failing to be called so, since one failed write is neither.
const DISK_PATIENCE: Duration = Duration::from_secs(1);

/// The messages of [`Protocol::Health`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HealthMessage {
    /// From a peer to its group's collector, about itself. Answered with `Fabric`.
    Own(Summary),
    /// From a collector to the root, about its group. Answered with `Fabric`.
    Group(Summary),
    /// The summary of all peers, and how many milliseconds ago the root made it.
    Fabric(Summary, u32),
    /// The sender has these on disk.
    Have(Vec<Write>),
    /// Which of these do you have on disk? Answered with `Have`.
    Check(Vec<Write>),
}

impl HealthMessage {
    /// The slots of the logs that it asks for, and that this peer lacks. An owner that has unloaded
    /// a role sends its records no more, so they must be fetched.
    pub(crate) fn missed_logs(&self, shelf: &Shelf) -> Vec<SlotId> {
        let HealthMessage::Check(writes) = self else { return Vec::new() };
        let missed = writes.iter().filter_map(|write| match write {
            Write::Log(role, goal) if shelf.replicas.last_of(role) < *goal => {
                Some(shelf.slot_of(role))
            }
            _ => None,
        });
        missed.collect()
    }
}

impl Message for HealthMessage {
    const PROTOCOL: Protocol = Protocol::Health;
}

#[derive(Default)]
pub struct Health {
    pub backlog: Backlog,
    pub receipts: Receipts,
    gather: Gather,
    /// What the last look found.
    own: Summary,
    look_at: Time,
}

impl Health {
    pub fn tick(
        &mut self,
        cx: &mut Cx,
        shelf: &Shelf,
        pulls: &Pulls,
        levelling: &Levelling,
        asks: &mut Asks,
    ) {
        if cx.now < self.look_at {
            return;
        }
        self.look_at = cx.now + cx.rng.between(LOOK * 9 / 10, LOOK);
        let Some(me) = shelf.me else { return };
        let (refilling, lacking) = self.backlog.look(cx, shelf);
        let disk = disk_cause(cx.now, shelf).filter(|_| !cx.bug("health-ignores-disk"));
        let disk = disk.map(|cause| (cause, shelf.view.slots_of(me).len()));
        let copies = [
            (Cause::Refilling, refilling),
            (Cause::MissingBodies, lacking),
            (
                Cause::Uncompared,
                levelling.overdue(shelf).filter(|&it| !self.backlog.has(it)).count(),
            ),
            (Cause::RoleBehind, self.backlog.lagging(cx, shelf, pulls)),
        ];
        let own = copies.into_iter().filter(|(_, slots)| *slots > 0).chain(disk);
        let own = own.map(|(cause, slots)| Finding { peer: me, cause, slots: slots as u32 });
        let findings = own.chain(self.receipts.look(cx, shelf, me));
        let health = shelf.disk_health();
        self.own = Summary::new(shelf.view.version(), findings, Space::of(me, health));
        asks.unanswered.extend(self.gather.report(cx, shelf, me, &self.own));
    }

    pub fn deadline(&self) -> Time {
        self.look_at
    }

    pub fn on_message(
        &mut self,
        cx: &mut Cx,
        shelf: &mut Shelf,
        from: PeerId,
        message: HealthMessage,
    ) {
        match message {
            HealthMessage::Own(summary) => self.gather.on_own(cx.now, &shelf.view, from, summary),
            HealthMessage::Group(summary) => {
                self.gather.on_group(cx.now, &shelf.view, from, summary)
            }
            HealthMessage::Fabric(summary, age) => {
                return self.gather.on_fabric(cx.now, summary, age);
            }
            HealthMessage::Have(writes) => return self.receipts.on_have(from, writes),
            HealthMessage::Check(writes) => return receipts::answer(cx, shelf, from, writes),
        }
        if let Some((summary, age)) = self.gather.fabric(cx.now) {
            let answer = HealthMessage::Fabric(summary.clone(), age.as_millis() as u32);
            shelf.send(cx, from, Lane::Control, &answer);
        }
    }

    /// The fabric's health, as far as this peer has heard.
    pub fn verdict(&self, now: Time, shelf: &Shelf, has_majority: bool) -> Verdict {
        let heard = self.gather.fabric(now).filter(|_| has_majority);
        Verdict::new(&shelf.view, heard, &self.own)
    }
}

/// What is wrong with the peer's own disk, if that has lasted.
pub fn disk_cause(now: Time, shelf: &Shelf) -> Option<Cause> {
    let health = shelf.disk_health();
    let cause = match health.state {
        DiskState::Sound => return None,
        DiskState::Full => Cause::DiskFull,
        DiskState::Failing(_) => Cause::DiskFailing,
    };
    (now - health.since >= DISK_PATIENCE).then_some(cause)
}
