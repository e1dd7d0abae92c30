//! What a set of peers has found, in a size that does not grow with the set.

use super::clock::Reading;
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::disk::DiskHealth;
use selvedge_types::operation::{BlockedRole, RefusedEffect};
use selvedge_types::{PeerId, ViewVersion};
use selvedge_view::{CopyReports, View};
use serde::{Deserialize, Serialize};

/// The most findings that a summary lists.
const MOST_FINDINGS: usize = 64;

/// Why a peer's copies don't count, the gravest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// It was replaced without handing over, so its slots are incomplete.
    NotHandedOver = 1,
    /// The view has it down.
    Down,
    /// Its disk's operations fail.
    DiskFailing,
    /// Its disk has no room for chunks.
    DiskFull,
    /// Its disk takes seconds over one write.
    DiskStalled,
    /// It was away or lost data, and does not have everything on disk again yet.
    Refilling,
    /// It knows of chunks whose bodies it lacks.
    MissingBodies,
    /// Its copy of a role's log is seconds behind the owner's.
    RoleBehind,
    /// It has not confirmed a chunk that another holder stored seconds ago.
    Undelivered,
    /// It has data of slots that it has left, which their holders have yet to confirm.
    Leftovers,
    /// Its folder came back after an order had given it up, and has copies of the roles that it had then.
    KeptRoles,
    /// It is up, but has not said how its copies are.
    Unreported,
    /// A fellow holder went down or restarted, and it has yet to compare with those that are up.
    Uncompared,
    /// It has heard from every holder that is up, and their copies are too few to be believed.
    /// It is the gravest, and comes last only on the wire.
    Stuck = 0,
}

/// One cause on one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Finding {
    pub cause: Cause,
    pub peer: PeerId,
    /// How many slots it leaves short, as far as is known.
    pub slots: u32,
}

/// The disks of some peers. One that peers share is counted for each of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// The bytes that are free.
    pub free: u64,
    /// Their size.
    pub total: u64,
    /// The fewest bytes that one peer has free, and that peer.
    pub least: Option<(u64, PeerId)>,
}

impl Space {
    pub(super) fn of(peer: PeerId, disk: &DiskHealth) -> Space {
        let least = (disk.total > 0).then_some((disk.free, peer));
        Space { free: disk.free, total: disk.total, least }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// It says nothing of a process that a later view brought up.
    pub view: ViewVersion,
    /// The newest view that took a peer down. It says nothing of those, so a reader needs that view.
    pub last_loss: ViewVersion,
    pub made: Reading,
    /// When the oldest report that it rests on was made, and by whom.
    pub oldest: Option<(Reading, PeerId)>,
    /// The oldest view in which one of them was made.
    pub oldest_view: Option<ViewVersion>,
    /// They have all read the bodies that this view's removals wait for.
    pub checked: Option<ViewVersion>,
    pub findings: Vec<Finding>,
    /// How many findings did not fit, and the slots that they concern.
    pub unlisted: u32,
    pub unlisted_slots: u32,
    pub space: Space,
    /// Effects that their resources go on refusing, and how many did not fit.
    pub effects: Vec<RefusedEffect>,
    pub unlisted_effects: u32,
    /// Roles that can't do their work, and how many did not fit.
    pub roles: Vec<BlockedRole>,
    pub unlisted_roles: u32,
}

/// For each peer that shares a slot with one that has lately gone down, the view in which it did.
/// That one may have been alone in knowing of a write that its fellow missed.
pub struct Losses(BTreeMap<PeerId, ViewVersion>);

impl Losses {
    /// Those that some of the reports know nothing of.
    pub fn after<'a>(view: &View, reports: impl Iterator<Item = &'a Summary>) -> Losses {
        let mut losses = BTreeMap::new();
        let known = reports.map(|report| report.view).min().unwrap_or(view.version());
        for (lost, member) in view.members().filter(|(_, it)| !it.is_up() && it.since > known) {
            for fellow in view.slots_of(lost).flat_map(|slot| view.slot(slot).holders) {
                let since = losses.entry(fellow).or_insert(member.since);
                *since = member.since.max(*since);
            }
        }
        Losses(losses)
    }
}

impl Summary {
    /// Adds what `report` says of `peers`, and names those that it can't speak for.
    pub fn add(
        &mut self,
        view: &View,
        losses: &Losses,
        peers: impl Iterator<Item = PeerId>,
        report: Option<&Summary>,
    ) {
        let predates = |version| report.is_none_or(|report| report.view < version);
        self.findings.extend(peers.filter_map(|peer| {
            let cause = if predates(view.member(peer).filter(|member| member.is_up())?.since) {
                Cause::Unreported
            } else {
                predates(*losses.0.get(&peer)?).then_some(Cause::Uncompared)?
            };
            Some(Finding { cause, peer, slots: 0 })
        }));
        let Some(report) = report else { return };
        self.findings.extend(report.findings.iter().filter(|finding| view.is_up(finding.peer)));
        self.oldest = self.oldest.into_iter().chain(report.oldest).min();
        self.oldest_view = self.oldest_view.into_iter().chain(report.oldest_view).min();
        self.checked = self.checked.into_iter().chain(report.checked).min();
        self.unlisted = self.unlisted.saturating_add(report.unlisted);
        self.unlisted_slots = self.unlisted_slots.saturating_add(report.unlisted_slots);
        self.effects.extend_from_slice(&report.effects);
        self.unlisted_effects = self.unlisted_effects.saturating_add(report.unlisted_effects);
        self.roles.extend_from_slice(&report.roles);
        self.unlisted_roles = self.unlisted_roles.saturating_add(report.unlisted_roles);
        self.space = Space {
            free: self.space.free.saturating_add(report.space.free),
            total: self.space.total.saturating_add(report.space.total),
            least: self.space.least.into_iter().chain(report.space.least).min(),
        };
    }

    /// Who may lack something. A summary that has left findings out vouches for nobody.
    pub(super) fn copies(&self) -> CopyReports {
        use Cause::{DiskFailing, MissingBodies, Refilling, Stuck, Unreported};
        let lacking = self.findings.iter().filter(|it| {
            matches!(it.cause, Stuck | DiskFailing | Refilling | MissingBodies | Unreported)
        });
        let seen = self.oldest_view.filter(|_| self.unlisted == 0).unwrap_or_default();
        let checked = self.checked.unwrap_or_default();
        CopyReports { seen, lacking: lacking.map(|it| it.peer).collect(), checked }
    }

    /// Joins the findings of one cause on one peer, and counts those that don't fit.
    pub fn trimmed(mut self) -> Summary {
        self.findings.sort_unstable();
        self.findings.dedup_by(|next, kept| {
            let is_same = (next.cause, next.peer) == (kept.cause, kept.peer);
            kept.slots = kept.slots.saturating_add(if is_same { next.slots } else { 0 });
            is_same
        });
        for finding in self.findings.drain(MOST_FINDINGS.min(self.findings.len())..) {
            self.unlisted = self.unlisted.saturating_add(1);
            self.unlisted_slots = self.unlisted_slots.saturating_add(finding.slots);
        }
        keep_first(&mut self.effects, RefusedEffect::MOST_LISTED, &mut self.unlisted_effects);
        keep_first(&mut self.roles, BlockedRole::MOST_LISTED, &mut self.unlisted_roles);
        self
    }
}

fn keep_first<T: Ord>(listed: &mut Vec<T>, most: usize, unlisted: &mut u32) {
    listed.sort_unstable();
    *unlisted = unlisted.saturating_add(listed.len().saturating_sub(most) as u32);
    listed.truncate(most);
}
