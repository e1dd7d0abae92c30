//! Whether everything has three durable copies, and if not, which peer lacks one and why.
//!
//! | Module | Job |
//! |---|---|
//! | `backlog` | The slots that this peer has yet to catch up on |
//! | `receipts` | Whether the other holders have what was lately written here |
//! | `reminders` | When they are asked again |
//! | `checking` | Reading the copies that a dead peer's removal rests on |
//! | `summary` | What a set of peers has found |
//! | `clock` | The clock that summaries are dated by |
//! | `gather` | Carrying summaries up a tree of two levels, and the fabric's back down |
//! | `verdict` | The fabric's summary and the view, as operators are shown them |
//! | `drains` | Why a draining peer still holds slots |
//!
//! Receipts spare anti-entropy a comparison, and summaries hold up the removal of a peer that is down.
//! Nothing else here decides anything about data. Silence is never taken for health.

mod backlog;
mod checking;
mod clock;
mod drains;
mod gather;
mod receipts;
mod reminders;
mod summary;
mod verdict;

use crate::anti_entropy::AntiEntropy;
use crate::handover::Handover;
use alloc::vec::Vec;
use backlog::Backlog;
use checking::Checking;
use clock::{Clock, Reading};
pub use drains::Drain;
use gather::Gather;
use selvedge_holder::local_store::LocalStore;
use selvedge_holder::replication::Pulls;
use selvedge_holder::upcalls::Upcalls;
use selvedge_net::Remotes;

use receipts::Receipts;
use receipts::Write;
use selvedge_types::disk::DiskState;
use selvedge_types::net::{Lane, Manner, Mannered, Message, Protocol};
use selvedge_types::operation::{BlockedRole, RefusedEffect};
use selvedge_types::{Cx, Duration, Hash, PeerId, RoleId, SlotId, Time};
use selvedge_view::{Condition as DiskCondition, CopyReports};
use serde::{Deserialize, Serialize};
pub use summary::Cause;
use summary::{Finding, Space, Summary};
pub use verdict::{Condition, Trouble, Verdict};

/// How often a peer looks at its own copies.
const LOOK: Duration = Duration::from_secs(1);
/// It looks up to this much sooner if it is awake anyway.
const LOOK_EARLY: Duration = Duration::from_millis(150);

/// How long a disk must have been full or failing to be called so, since one failed write is neither.
const DISK_TIMEOUT: Duration = Duration::from_secs(1);

/// The messages of [`Protocol::Health`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HealthMessage {
    /// From a peer to its group's collector, about itself. Answered with `Fabric`.
    Own(Summary),
    /// From a collector to the root, about its group. Answered with `Fabric`.
    Group(Summary),
    /// The summary of all peers, and what the sender's clock shows.
    Fabric(Summary, Reading),
    /// The sender has these on disk.
    Have(Vec<Write>),
    /// Which of these do you have on disk? Answered with `Have`.
    Check(Vec<Write>),
}

impl HealthMessage {
    /// The slots of the logs that it asks for, and that this peer lacks. An owner that has unloaded
    /// a role sends its records no more, so they must be fetched.
    pub fn missed_logs(&self, store: &LocalStore) -> Vec<SlotId> {
        let HealthMessage::Check(writes) = self else { return Vec::new() };
        let missed = writes.iter().filter_map(|write| match write {
            Write::Log(role, goal) if store.replicas.last_of(role) < *goal => {
                Some(store.slot_of(role))
            }
            _ => None,
        });
        missed.collect()
    }

    /// The roles that it asks for.
    pub fn asked_roles(&self) -> impl Iterator<Item = &RoleId> {
        let writes = if let HealthMessage::Check(writes) = self { &writes[..] } else { &[] };
        writes.iter().filter_map(|it| if let Write::Log(role, _) = it { Some(role) } else { None })
    }

    /// The chunks that it asks for.
    pub fn asked_chunks(&self) -> Vec<Hash> {
        let HealthMessage::Check(writes) = self else { return Vec::new() };
        writes
            .iter()
            .filter_map(|it| if let Write::Chunk(it) = it { Some(it.hash) } else { None })
            .collect()
    }

    /// The slots of the chunks that it asks for, and that this peer could store but knows nothing of.
    /// The asker has waited for seconds, so their writes are not on their way any more.
    pub fn missed_chunks(&self, store: &LocalStore) -> Vec<SlotId> {
        let HealthMessage::Check(writes) = self else { return Vec::new() };
        let me = store.me().and_then(|me| store.view.member(me));
        let missed = writes.iter().filter_map(|write| match write {
            Write::Chunk(chunk) if receipts::is_missed(store, chunk) => Some(chunk.slot(store)),
            _ => None,
        });
        missed.filter(|_| me.is_some_and(|it| it.can_write())).collect()
    }
}

impl Message for HealthMessage {
    const PROTOCOL: Protocol = Protocol::Health;

    fn manner(&self) -> Manner {
        match self {
            HealthMessage::Check(_) => Manner::Asks,
            HealthMessage::Have(_) => Manner::Mentions,
            _ => Manner::Ordered,
        }
    }
}

/// Works out whether everything has three durable copies.
pub struct Health {
    /// What this peer still lacks.
    pub backlog: Backlog,
    /// Which recent writes every holder is known to have.
    pub receipts: Receipts,
    /// Whether the folder has copies of roles that an order had given up.
    pub has_kept_roles: bool,
    checking: Checking,
    gather: Gather,
    clock: Clock,
    /// What the last look found.
    own: Summary,
    look_at: Time,
}

impl Health {
    /// Knows nothing at first.
    pub fn new(now: Time) -> Health {
        let (backlog, receipts, has_kept_roles, checking, gather, own) = Default::default();
        Health {
            backlog,
            receipts,
            has_kept_roles,
            checking,
            gather,
            clock: Clock::new(now),
            own,
            look_at: now,
        }
    }

    /// Looks at this peer and passes its summary on, when that is due.
    pub fn tick(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        (pulls, remotes): (&Pulls, &Remotes),
        (anti_entropy, handover): (&AntiEntropy, &Handover),
        of_roles: impl FnOnce(&LocalStore) -> ((Vec<RefusedEffect>, u32), (Vec<BlockedRole>, u32)),
        upcalls: &mut Upcalls,
    ) {
        if cx.now + LOOK_EARLY < self.look_at {
            return;
        }
        let missed = ((cx.now - self.look_at).as_millis() / LOOK.as_millis()) as u32;
        self.look_at = cx.now + LOOK;
        // The report is dated by the shared clock, so its receipts must be that old too.
        if self.clock.take_gained() >= LOOK {
            self.receipts.on_return();
        }
        let Some(me) = store.me() else { return };
        let checked = Some(self.checking.look(cx.now, store, me));
        let (refilling, lacking) = self.backlog.look(cx, store);
        // It looks for what it has missed once the view has its disk as sound again.
        let listed = store.view.member(me).and_then(|member| match member.disk.condition {
            DiskCondition::Sound => None,
            DiskCondition::Full => Some(Cause::DiskFull),
            DiskCondition::Failing => Some(Cause::DiskFailing),
        });
        let disk = disk_cause(cx.now, store).or(listed).filter(|_| !cx.bug("health-ignores-disk"));
        let disk = disk.map(|cause| (cause, store.view.slots_of(me).len()));
        let stuck = anti_entropy.count_stuck(store);
        let copies = [
            (Cause::Stuck, stuck),
            (Cause::Refilling, refilling),
            (Cause::MissingBodies, lacking),
            (Cause::RoleBehind, self.backlog.lagging(cx, store, pulls)),
            (Cause::Leftovers, handover.count_late()),
        ];
        let own = copies.into_iter().filter(|(_, slots)| *slots > 0).chain(disk);
        let own = own.map(|(cause, slots)| Finding { peer: me, cause, slots: slots as u32 });
        // What it may have missed is not known, and a slot with a holder down is counted anyway.
        let uncompared = anti_entropy.uncompared(store).find(|&slot| !self.backlog.has(slot));
        let uncompared =
            uncompared.map(|_| Finding { peer: me, cause: Cause::Uncompared, slots: 0 });
        let kept =
            self.has_kept_roles.then_some(Finding { peer: me, cause: Cause::KeptRoles, slots: 0 });
        let findings = own
            .chain(uncompared)
            .chain(kept)
            .chain(self.receipts.look(cx, store, remotes, me, missed));
        let made = self.clock.read(cx.now);
        let ((effects, unlisted_effects), (roles, unlisted_roles)) = of_roles(store);
        let own = Summary {
            view: store.view.version(),
            made,
            oldest: Some((made, me)),
            oldest_view: Some(store.view.version()),
            checked,
            findings: findings.collect(),
            space: Space::of(me, store.disk_health()),
            effects,
            unlisted_effects,
            roles,
            unlisted_roles,
            ..Summary::default()
        };
        self.own = own.trimmed();
        upcalls.unanswered.extend(self.gather.report(cx, store, me, &self.own));
    }

    /// The machine has slept with its clock stopped, and all that it knows is that much older. The
    /// wall clock may only have been set, so the shared clock gains no more than outdates a report.
    pub fn on_sleep(&mut self, now: Time, slept: Duration) {
        let slept = slept.min(gather::NEWS_LIFE);
        self.clock.advance(now, self.clock.read(now).saturating_add(slept));
        self.look_at = self.look_at.before(slept);
    }

    /// When `tick` is next due.
    pub fn deadline(&self) -> Time {
        self.look_at
    }

    /// Takes another peer's message.
    pub fn on_message(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        from: PeerId,
        message: HealthMessage,
    ) {
        let mut manner = Manner::Ordered;
        match message {
            HealthMessage::Own(summary) => {
                self.clock.advance(cx.now, summary.made);
                manner = self.gather.on_own(&store.view, from, summary)
            }
            HealthMessage::Group(summary) => {
                self.clock.advance(cx.now, summary.made);
                self.gather.on_group(&store.view, from, summary)
            }
            HealthMessage::Fabric(summary, heard) => {
                self.clock.advance(cx.now, heard);
                return self.gather.on_fabric(summary);
            }
            HealthMessage::Have(writes) => return self.receipts.on_have(from, writes),
            HealthMessage::Check(writes) => {
                self.receipts.on_check(&writes);
                return receipts::answer(cx, store, from, writes);
            }
        }
        let now = self.clock.read(cx.now);
        if let Some(summary) = self.gather.fabric(now) {
            let answer = HealthMessage::Fabric(summary.clone(), now);
            store.send(cx, from, Lane::Control, &Mannered(answer, manner));
        }
    }

    /// What the holders say of their copies, as far as this peer has heard.
    pub fn copies(&self, now: Time, store: &LocalStore) -> CopyReports {
        let heard = self.gather.news(&store.view, self.clock.read(now));
        heard.map(|(summary, _)| summary.copies()).unwrap_or_default()
    }

    /// The same, if each of them has spoken within this time.
    pub fn copies_within(
        &self,
        now: Time,
        store: &LocalStore,
        time: Duration,
    ) -> Option<CopyReports> {
        let now = self.clock.read(now);
        let (summary, _) = self.gather.news(&store.view, now)?;
        (now.saturating_sub(summary.oldest?.0) <= time).then(|| summary.copies())
    }

    /// The fabric's health, as far as this peer has heard.
    pub fn verdict(&self, now: Time, store: &LocalStore, has_majority: bool) -> Verdict {
        let heard = self.gather.news(&store.view, self.clock.read(now)).filter(|_| has_majority);
        Verdict::new(&store.view, heard.as_ref().map(|(it, age)| (it, *age)), &self.own)
    }
}

/// What is wrong with the peer's own disk, if that has lasted.
pub fn disk_cause(now: Time, store: &LocalStore) -> Option<Cause> {
    let health = store.disk_health();
    let cause = match health.state {
        DiskState::Sound => return None,
        DiskState::Full => Cause::DiskFull,
        DiskState::Failing(_) => Cause::DiskFailing,
    };
    (now - health.since >= DISK_TIMEOUT).then_some(cause)
}
