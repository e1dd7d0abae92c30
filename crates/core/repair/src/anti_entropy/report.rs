//! What members ask and tell each other about their slots.

use super::enough::CopyState;
use super::flow::BatchNumber;
use crate::handover::{Offer, Receipt};
use alloc::vec::Vec;
use selvedge_chunks::Summary;
use selvedge_holder::local_store::{LocalStore, Pos, Slot};
use selvedge_types::net::{Lane, Manner, Message, Protocol};
use selvedge_types::{Cx, Fence, Generation, PeerId, RoleId, SlotId, TrustLevel, ViewVersion};
use serde::{Deserialize, Serialize};

/// A message is cut off once it lists this many slots, roles and fences.
const ITEMS_PER_MESSAGE: usize = 4096;
/// About the most that a report takes to list a role.
const ROLE_BYTES: u64 = 256;

/// Between two members of some slots.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AntiEntropyMessage {
    /// What do you have of these slots?
    Questions(Vec<Question>, BatchNumber),
    /// Answers for those that are in the same epoch here. The last message of an answer has the
    /// batch's number.
    Reports(Vec<Report>, Option<BatchNumber>),
    /// The process that this view admitted can't read its disk. Can you do without that?
    CanSpare(ViewVersion),
    /// The answer to that process.
    Spares {
        /// As in the question.
        admitted: ViewVersion,
        /// The sender's view, if it can.
        view: Option<ViewVersion>,
    },
    /// From a peer that has left these slots. Which of this do you have? Fetch the rest.
    Offers(Vec<Offer>),
    /// The answers.
    Receipts(Vec<Receipt>),
    /// Have you left any of my slots, and kept something that I may lack?
    AnyLeftovers,
    /// The answer.
    Leftovers {
        /// The sender's view.
        view: ViewVersion,
        /// The slots.
        slots: Vec<SlotId>,
    },
}

impl Message for AntiEntropyMessage {
    const PROTOCOL: Protocol = Protocol::AntiEntropy;

    fn manner(&self) -> Manner {
        match self {
            AntiEntropyMessage::Questions(..) => Manner::AsksOfChunk,
            AntiEntropyMessage::Reports(..) => Manner::TellsOfChunk,
            _ => Manner::Ordered,
        }
    }
}

/// One slot, with digests of what the asker has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    slot: SlotId,
    epoch: ViewVersion,
    chunks: Summary,
    roles: u64,
    /// The roles up to this one have been taken.
    after: Option<RoleId>,
}

/// One slot. The lists are left empty where the asker's digest showed that it has the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub slot: SlotId,
    pub epoch: ViewVersion,
    pub copy: CopyState,
    pub same_chunks: bool,
    /// Whether the member may have chunks whose takedowns it has missed.
    pub is_suspect: bool,
    /// Each role's seal and last place.
    pub logs: Vec<(RoleId, Generation, Pos)>,
    pub fences: Vec<Fence>,
    /// Every page has it, since it may have replaced fences that an earlier page had yet to reach.
    pub floor: Generation,
    /// The lists cover the roles between these, `until` included. `None` sets no bound.
    pub after: Option<RoleId>,
    pub until: Option<RoleId>,
}

impl Question {
    pub fn about(store: &LocalStore, slot: SlotId, held: &Slot, after: Option<RoleId>) -> Question {
        let (chunks, roles) = (store.chunks.summary(slot), store.replicas.digest(slot));
        Question { slot, epoch: held.config.epoch, chunks, roles, after }
    }
}

fn logs(store: &LocalStore, slot: SlotId) -> impl Iterator<Item = (&RoleId, Generation, Pos)> {
    let roles = store.replicas.contents(slot).into_iter().flat_map(|contents| &contents.roles);
    roles.filter_map(|role| {
        let replica = store.replicas.get(role).filter(|replica| replica.seal > Generation(0))?;
        Some((role, replica.seal, replica.log.last()))
    })
}

fn fences(store: &LocalStore, slot: SlotId) -> impl Iterator<Item = (&RoleId, &Generation)> {
    store.replicas.contents(slot).into_iter().flat_map(|contents| contents.fences.iter())
}

/// Fills in one page of the lists. Pages go by name, since a restart may change any other order.
fn list(store: &LocalStore, report: &mut Report) {
    let (slot, after) = (report.slot, report.after.as_ref());
    let page = (store.tuning.page_bytes / ROLE_BYTES) as usize;
    let names = logs(store, slot).map(|log| log.0).chain(fences(store, slot).map(|fence| fence.0));
    let mut names: Vec<_> = names.filter(|&role| Some(role) > after).collect();
    let until = (names.len() > page).then(|| *names.select_nth_unstable(page).1);
    let is_listed = |role| Some(role) > after && until.is_none_or(|until| role <= until);
    let logs = logs(store, slot).filter(|log| is_listed(log.0));
    report.logs.extend(logs.map(|(role, seal, last)| (role.clone(), seal, last)));
    let fences = fences(store, slot).filter(|fence| is_listed(fence.0));
    let fence = |(role, &generation): (&RoleId, _)| Fence { role: role.clone(), generation };
    report.fences.extend(fences.map(fence));
    report.until = until.cloned();
}

/// Answers `questions`, and says of each slot in its present epoch whether the asker has the same.
pub fn answer(
    cx: &mut Cx,
    store: &mut LocalStore,
    from: PeerId,
    questions: &[Question],
    number: BatchNumber,
) -> Vec<(SlotId, bool)> {
    let (mut compared, mut reports, mut items) = (Vec::new(), Vec::new(), 0);
    for &Question { slot, epoch, chunks, roles, ref after } in questions {
        store.replicas.sum_up(slot);
        let Some(held) = store.slots.get(slot).filter(|held| held.config.epoch == epoch) else {
            continue;
        };
        let (copy, same_chunks) =
            (CopyState::own(store, slot, held), store.chunks.summary(slot) == chunks);
        let (logs, fences, after) = (Vec::new(), Vec::new(), after.clone());
        let is_suspect = store.slots.is_suspect(slot);
        let floor = store.replicas.floor_of(slot);
        let mut report = Report {
            slot,
            epoch,
            copy,
            same_chunks,
            is_suspect,
            logs,
            fences,
            floor,
            after,
            until: None,
        };
        let same_roles = store.replicas.digest(slot) == roles;
        if !same_roles {
            list(store, &mut report);
        }
        compared.push((slot, same_chunks && same_roles));
        items += 1 + report.logs.len() + report.fences.len();
        reports.push(report);
        if items >= ITEMS_PER_MESSAGE {
            store.send(
                cx,
                from,
                Lane::Data,
                &AntiEntropyMessage::Reports(core::mem::take(&mut reports), None),
            );
            items = 0;
        }
    }
    store.send(cx, from, Lane::Data, &AntiEntropyMessage::Reports(reports, Some(number)));
    compared
}

/// Answers for a process that can't open its disk and was declared lost, as for an empty disk. It
/// is up, so the others would otherwise wait for it whatever an operator says.
pub fn disclaim(cx: &mut Cx, store: &LocalStore, from: PeerId, message: AntiEntropyMessage) {
    let AntiEntropyMessage::Questions(questions, number) = message else { return };
    let view = &store.view;
    let is_current =
        |it: &Question| it.slot.0 < view.slot_count() && view.slot(it.slot).epoch == it.epoch;
    let copy = CopyState {
        trust_level: TrustLevel::Blank,
        caught_up_in: ViewVersion(0),
        is_bereft: false,
        name_losses: 0,
    };
    let report = |Question { slot, epoch, after, .. }| {
        let (logs, fences) = (Vec::new(), Vec::new());
        Report {
            slot,
            epoch,
            copy,
            same_chunks: true,
            is_suspect: false,
            logs,
            fences,
            floor: Generation(0),
            after,
            until: None,
        }
    };
    let reports = questions.into_iter().filter(is_current).map(report).collect();
    store.send(cx, from, Lane::Data, &AntiEntropyMessage::Reports(reports, Some(number)));
}
