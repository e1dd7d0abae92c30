//! Answers fellows' questions in their order, and in steps where that lists many roles.
//!
//! The last message of an answer has the batch's number. So a wait here narrows the asker's window.

use super::flow::BatchNumber;
use super::report::{AntiEntropyMessage, Question};
use super::{AntiEntropy, asking, must_catch_up};
use alloc::{collections::VecDeque, vec, vec::Vec};
use selvedge_holder::local_store::LocalStore;
use selvedge_types::net::Lane;
use selvedge_types::{Cx, Duration, PeerId, SlotId, Time};

/// A message is cut off once it lists this many slots, roles and fences.
const ITEMS_PER_MESSAGE: usize = 4096;
/// Listing so many roles and fences takes some milliseconds.
const LISTED_PER_STEP: usize = 4096;
const STEP: Duration = Duration::from_millis(1);
/// A batch beyond these is lost, and is asked again.
const MOST_WAITING: usize = 4096;

#[derive(Default)]
pub(super) struct Unanswered {
    batches: VecDeque<(PeerId, vec::IntoIter<Question>, BatchNumber)>,
    /// How much this step has listed, and when it ends if that is all that it may.
    listed: usize,
    step_ends: Option<Time>,
}

impl Unanswered {
    pub fn deadline(&self) -> Time {
        self.step_ends.unwrap_or(Time::NEVER)
    }
}

impl AntiEntropy {
    pub(super) fn on_questions(
        &mut self,
        cx: &mut Cx,
        store: &mut LocalStore,
        from: PeerId,
        questions: Vec<Question>,
        number: BatchNumber,
    ) {
        if self.unanswered.batches.len() < MOST_WAITING {
            self.unanswered.batches.push_back((from, questions.into_iter(), number));
        }
        self.answer(cx, store);
    }

    /// Takes the next step, if that is due.
    pub(super) fn answer_more(&mut self, cx: &mut Cx, store: &mut LocalStore) {
        if self.unanswered.step_ends.take_if(|at| *at <= cx.now).is_some() {
            self.unanswered.listed = 0;
            self.answer(cx, store);
        }
    }

    fn answer(&mut self, cx: &mut Cx, store: &mut LocalStore) {
        if store.me().is_none() {
            self.unanswered.batches.clear();
        }
        while self.unanswered.step_ends.is_none()
            && let Some((from, mut questions, number)) = self.unanswered.batches.pop_front()
        {
            let (mut reports, mut items) = (Vec::new(), 0);
            while items < ITEMS_PER_MESSAGE
                && let Some(question) = questions.find(|it| it.is_current(store))
            {
                let (slot, answer) = (question.slot(), question.answer(store));
                self.on_compared(
                    cx,
                    store,
                    slot,
                    answer.as_ref().is_some_and(|(_, is_same)| *is_same),
                );
                let Some((report, _)) = answer else {
                    self.put_off.insert((slot, from), question);
                    continue;
                };
                items += 1 + report.logs.len() + report.fences.len();
                reports.push(report);
            }
            self.unanswered.listed += items - reports.len();
            self.unanswered.step_ends =
                (self.unanswered.listed >= LISTED_PER_STEP).then(|| cx.now + STEP);
            let is_last = questions.len() == 0;
            store.send(
                cx,
                from,
                Lane::Data,
                &AntiEntropyMessage::Reports(reports, is_last.then_some(number)),
            );
            if is_last {
                // The link is open now, and the questions share a packet with the answers.
                self.on_asked(cx, store, from);
                self.ask_all(cx, store, from, asking::interval(store));
            } else {
                self.unanswered.batches.push_front((from, questions, number));
            }
        }
    }

    /// Takes whether an asker has the same of the slot.
    fn on_compared(&mut self, cx: &mut Cx, store: &mut LocalStore, slot: SlotId, is_same: bool) {
        if is_same {
            self.written.forget(slot);
        } else if store.slots.get(slot).is_some_and(|held| !held.has_gathered())
            && !must_catch_up(store, slot)
            && !self.rounds.contains_key(&slot)
        {
            // The asker may have restarted, and forgotten that this peer missed a write.
            self.begin(cx, store, slot);
        } else {
            self.audit_later(cx, store, slot);
        }
    }
}
