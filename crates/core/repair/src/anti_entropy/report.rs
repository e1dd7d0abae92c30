//! What members ask and tell each other about their slots.

use super::enough::CopyState;
use super::flow::{BatchNumber, Haste};
use crate::handover::{Offer, Receipt};
use alloc::vec::Vec;
use selvedge_chunks::Summary;
use selvedge_holder::local_store::{Digest, LocalStore, Pos, Slot};
use selvedge_types::net::{Lane, Manner, Message, Protocol};
use selvedge_types::{Cx, Fence, Generation, PeerId, RoleId, SlotId, TrustLevel, ViewVersion};
use serde::{Deserialize, Serialize};

/// About the most that a report takes to list a role.
const ROLE_BYTES: u64 = 256;

/// A report of more roles than this would hold up the votes behind it.
pub const URGENT_ROLES: usize = 16;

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
        /// The same if it has all of every slot that it holds, as far as it knows.
        whole_in: Option<ViewVersion>,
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

impl AntiEntropyMessage {
    /// The roles whose logs it offers.
    pub fn offered_roles(&self) -> impl Iterator<Item = &RoleId> {
        let offers = if let AntiEntropyMessage::Offers(offers) = self { &offers[..] } else { &[] };
        offers.iter().flat_map(Offer::roles)
    }
}

impl Message for AntiEntropyMessage {
    const PROTOCOL: Protocol = Protocol::AntiEntropy;

    fn manner(&self) -> Manner {
        let lists_nothing = |report: &Report| report.logs.is_empty() && report.fences.is_empty();
        let is_quiet = |number| Haste::of(number) == Haste::Quiet;
        match self {
            AntiEntropyMessage::Questions(_, number) if is_quiet(*number) => Manner::Mentions,
            AntiEntropyMessage::Reports(reports, Some(number))
                if is_quiet(*number) && reports.iter().all(lists_nothing) =>
            {
                Manner::Mentions
            }
            AntiEntropyMessage::Questions(..) => Manner::AsksOfChunk,
            AntiEntropyMessage::Reports(..) => Manner::TellsOfChunk,
            _ => Manner::Ordered,
        }
    }

    fn is_urgent(&self) -> bool {
        let is_short = |it: &Report| it.logs.len() + it.fences.len() <= URGENT_ROLES;
        let number = match self {
            AntiEntropyMessage::Questions(_, number) => Some(*number),
            AntiEntropyMessage::Reports(reports, number) if reports.iter().all(is_short) => *number,
            _ => None,
        };
        number.map(Haste::of) == Some(Haste::Urgent)
    }
}

/// One slot, with digests of what the asker has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    slot: SlotId,
    epoch: ViewVersion,
    chunks: Summary,
    roles: Digest,
    /// The roles before this point have been taken.
    first: u64,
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
    /// The lists cover the roles from this point on, up to where the next page begins, if one does.
    pub first: u64,
    pub next: Option<u64>,
}

impl Question {
    pub fn about(store: &LocalStore, slot: SlotId, held: &Slot, first: u64) -> Question {
        let (chunks, roles) = (store.chunks.summary(slot), store.replicas.digest(slot));
        Question { slot, epoch: held.config.epoch, chunks, roles, first }
    }
}

/// Fills in one page of the lists, unless its deleted roles must be read first.
fn list(store: &mut LocalStore, report: &mut Report, with_deleted: bool) -> Option<()> {
    let (slot, first) = (report.slot, report.first);
    let mut last = if with_deleted { store.replicas.fetch_from(slot, first)? } else { u64::MAX };
    let Some(contents) = store.replicas.contents(slot) else { return Some(()) };
    let page = (store.tuning.page_bytes / ROLE_BYTES) as usize;
    let points = contents.fences.iter().map(|(role, _)| role.point()).filter(|&it| it >= first);
    let mut points =
        Vec::from_iter(points.chain(contents.roles.from(first).take(page + 1).map(|it| it.0)));
    if points.len() > page {
        last = last.min(*points.select_nth_unstable(page).1);
    }
    let roles = contents.roles.from(first).take_while(|(point, _)| *point <= last);
    report.logs.extend(roles.filter_map(|(_, role)| {
        let replica = store.replicas.get(role).filter(|it| with_deleted || !it.is_deleted)?;
        (replica.seal > Generation(0)).then(|| (role.clone(), replica.seal, replica.log.last()))
    }));
    let fences = contents.fences.iter().filter(|(role, _)| (first..=last).contains(&role.point()));
    report
        .fences
        .extend(fences.map(|(role, &generation)| Fence { role: role.clone(), generation }));
    report.next = last.checked_add(1);
    Some(())
}

impl Question {
    pub fn slot(&self) -> SlotId {
        self.slot
    }

    pub fn is_current(&self, store: &LocalStore) -> bool {
        store.slots.get(self.slot).is_some_and(|held| held.config.epoch == self.epoch)
    }

    /// The answer to a current question, and whether the asker has the same. There is none while
    /// deleted roles are being read for it.
    pub fn answer(&self, store: &mut LocalStore) -> Option<(Report, bool)> {
        let Question { slot, epoch, chunks, roles, first } = *self;
        store.replicas.sum_up(slot);
        let mut report = Report {
            slot,
            epoch,
            copy: CopyState::own(store, slot, store.slots.get(slot)?),
            same_chunks: store.chunks.summary(slot) == chunks,
            is_suspect: store.slots.is_suspect(slot),
            logs: Vec::new(),
            fences: Vec::new(),
            floor: store.replicas.floor_of(slot),
            first,
            next: None,
        };
        let own = store.replicas.digest(slot);
        if own != roles {
            list(store, &mut report, own.deleted != roles.deleted)?;
        }
        let is_same = report.same_chunks && own == roles;
        Some((report, is_same))
    }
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
        losers: Default::default(),
        rare: None,
    };
    let report = |Question { slot, epoch, first, .. }| {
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
            first,
            next: None,
        }
    };
    let reports = questions.into_iter().filter(is_current).map(report).collect();
    store.send(cx, from, Lane::Data, &AntiEntropyMessage::Reports(reports, Some(number)));
}
