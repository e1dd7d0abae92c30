//! Flow control for questions, so that a thin line is never sent more than it delivers.
//!
//! Questions go to each fellow in numbered batches, within a window that follows the path. A lane
//! keeps its order, so silence is met with an empty batch, and only an answer to a later batch shows
//! that an earlier one was lost.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;
use selvedge_holder::replication::{Flight, Window};
use selvedge_types::{Backoff, Duration, PeerId, SlotId, Time, ViewVersion};
use selvedge_view::View;

/// About what a question about a slot with chunks takes, which is more than a report without lists.
const QUESTION_BYTES: u64 = 32;
/// The most questions in one batch. The window holds sixteen such at most.
const QUESTIONS_PER_BATCH: u64 = 2048;
/// On a short path questions queue for the fellow's processor, and every call waits behind them.
const QUEUE: Duration = Duration::from_millis(5);

/// So many questions fit one datagram, and so do their reports unless those list something.
const FEW_QUESTIONS: usize = 12;

/// Rises with each of a peer's batches. Its last two bits are the batch's [`Haste`].
pub type BatchNumber = u64;

/// How soon a batch and its answer are read. Only a small one is other than ordinary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Haste {
    Ordinary,
    /// When their receivers next look. Waking a peer costs more than a few questions do.
    Quiet,
    /// Before any request that waits.
    Urgent,
    /// In their turn, but it is as cheap to repeat as an urgent one.
    Brief,
}

impl Haste {
    pub fn of(number: BatchNumber) -> Haste {
        match number % 4 {
            1 => Haste::Quiet,
            2 => Haste::Urgent,
            3 => Haste::Brief,
            _ => Haste::Ordinary,
        }
    }

    fn is_brief(self) -> bool {
        matches!(self, Haste::Urgent | Haste::Brief)
    }
}

struct Batch {
    number: BatchNumber,
    flight: Flight,
    slots: Vec<SlotId>,
}

/// The questions for one fellow.
struct FellowQueue {
    window: Window,
    /// The slots to ask about, with `false` for the urgent ones, so that they come first.
    waiting: BTreeSet<(bool, SlotId)>,
    unanswered: VecDeque<Batch>,
    /// When the fellow last answered, or was sent a batch after a rest, or was probed.
    active_at: Time,
    wants_probe: bool,
    /// Whether a batch has been lost or late.
    is_troubled: bool,
    /// How often it has been probed since it last answered.
    probes: u32,
}

#[derive(Default)]
pub struct Flow {
    /// Only the fellows that have questions waiting or unanswered.
    lines: BTreeMap<PeerId, FellowQueue>,
    /// Those that may have something to send.
    stirred: BTreeSet<PeerId>,
    batches: BatchNumber,
    view: ViewVersion,
}

impl Flow {
    /// Forgets the fellows whose process has gone, and with it the questions that it had.
    pub fn on_view(&mut self, view: &View) {
        let before = core::mem::replace(&mut self.view, view.version());
        self.lines.retain(|&fellow, _| view.member(fellow).is_some_and(|it| it.since <= before));
    }

    pub fn add(&mut self, now: Time, fellow: PeerId, slot: SlotId, is_urgent: bool) {
        let line = self.lines.entry(fellow).or_insert_with(|| FellowQueue {
            window: Window::new(now, QUESTIONS_PER_BATCH * QUESTION_BYTES).with_queue(QUEUE),
            waiting: BTreeSet::new(),
            unanswered: VecDeque::new(),
            active_at: now,
            wants_probe: false,
            is_troubled: false,
            probes: 0,
        });
        line.waiting.insert((!is_urgent, slot));
        self.stirred.insert(fellow);
    }

    /// Whether the batch or its answer may still be on its way.
    pub fn is_awaited(&self, fellow: PeerId, number: BatchNumber) -> bool {
        let oldest = self.lines.get(&fellow).and_then(|line| line.unanswered.front());
        oldest.is_some_and(|batch| batch.number <= number)
    }

    pub fn is_silent(&self, fellow: PeerId) -> bool {
        self.lines.get(&fellow).is_some_and(|line| line.probes > 0)
    }

    /// Gives up the fellow's batches if they are brief, and it has been silent for `wait`. Asking again
    /// costs no more than a probe.
    pub fn give_up_brief(&mut self, now: Time, fellow: PeerId, wait: Duration) -> Vec<SlotId> {
        let mut lost = Vec::new();
        if let Some(line) = self.lines.get_mut(&fellow)
            && now - line.active_at >= wait
            && line.unanswered.iter().all(|batch| Haste::of(batch.number).is_brief())
        {
            for batch in line.unanswered.drain(..) {
                line.window.release(batch.flight);
                lost.extend(batch.slots);
            }
            self.stirred.insert(fellow);
        }
        lost
    }

    /// Has an empty batch sent, if the fellow owes an answer and has been quiet for its next wait.
    pub fn probe(&mut self, now: Time, fellow: PeerId, waits: Backoff) {
        if let Some(line) = self.lines.get_mut(&fellow)
            && !line.unanswered.is_empty()
            && now - line.active_at >= waits.wait(line.probes)
        {
            (line.active_at, line.wants_probe, line.probes) = (now, true, line.probes + 1);
            line.is_troubled = true;
            self.stirred.insert(fellow);
        }
    }

    /// Takes the answer to a batch. Returns the slots of earlier ones, which are lost.
    pub fn on_answer(&mut self, now: Time, fellow: PeerId, number: BatchNumber) -> Vec<SlotId> {
        let mut lost = Vec::new();
        let Some(line) = self.lines.get_mut(&fellow).filter(|_| number <= self.batches) else {
            return lost;
        };
        (line.active_at, line.probes) = (now, 0);
        while let Some(batch) = line.unanswered.pop_front_if(|batch| batch.number <= number) {
            if batch.number == number {
                line.window.land(now, batch.flight, batch.flight.bytes);
            } else {
                line.window.release(batch.flight);
                lost.extend(batch.slots);
            }
        }
        self.stirred.insert(fellow);
        lost
    }

    /// The next batch to send. `question` makes the question about a slot, unless none is needed now.
    /// `haste` is what a slot asks for.
    pub fn next<Q>(
        &mut self,
        now: Time,
        haste: impl Fn(SlotId) -> Haste,
        mut question: impl FnMut(PeerId, SlotId, BatchNumber) -> Option<Q>,
    ) -> Option<(PeerId, BatchNumber, Vec<Q>)> {
        // An emptied set keeps a node, which `first` would fetch after every batch of inputs.
        while !self.stirred.is_empty()
            && let Some(&fellow) = self.stirred.first()
        {
            if let Some(line) = self.lines.get_mut(&fellow) {
                let number = (self.batches | 3) + 1 + line.haste(&haste) as u64;
                if let Some(batch) = line.next(now, number, |slot| question(fellow, slot, number)) {
                    self.batches = number;
                    return Some((fellow, number, batch));
                }
                if line.unanswered.is_empty() {
                    assert!(line.waiting.is_empty(), "an empty window has room");
                    self.lines.remove(&fellow);
                }
            }
            self.stirred.remove(&fellow);
        }
        None
    }
}

impl FellowQueue {
    fn haste(&self, of_slot: impl Fn(SlotId) -> Haste) -> Haste {
        // One that passed another would make that seem lost.
        let follows = |haste| self.unanswered.iter().all(|it| Haste::of(it.number) == haste);
        let wishes = || self.waiting.iter().map(|&(is_calm, slot)| (is_calm, of_slot(slot)));
        if self.waiting.len() > FEW_QUESTIONS {
            Haste::Ordinary
        } else if wishes().any(|it| it.1 == Haste::Urgent) && follows(Haste::Urgent) {
            Haste::Urgent
        } else if wishes().any(|it| it.1.is_brief()) {
            Haste::Brief
        } else if wishes().all(|it| it == (true, Haste::Quiet))
            && !self.is_troubled
            && follows(Haste::Quiet)
        {
            Haste::Quiet
        } else {
            Haste::Ordinary
        }
    }

    fn next<Q>(
        &mut self,
        now: Time,
        number: BatchNumber,
        mut question: impl FnMut(SlotId) -> Option<Q>,
    ) -> Option<Vec<Q>> {
        let room = self.window.room(now).unwrap_or(0) / QUESTION_BYTES;
        let waiting = core::iter::from_fn(|| self.waiting.pop_first());
        let (slots, questions): (Vec<_>, Vec<_>) = waiting
            .filter_map(|(_, slot)| Some((slot, question(slot)?)))
            .take(room as usize)
            .unzip();
        let is_probe = core::mem::take(&mut self.wants_probe);
        if slots.is_empty() {
            return is_probe.then_some(questions);
        }
        if self.unanswered.is_empty() {
            self.active_at = now;
        }
        let flight = self.window.launch(now, slots.len() as u64 * QUESTION_BYTES);
        self.unanswered.push_back(Batch { number, flight, slots });
        Some(questions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FELLOW: PeerId = PeerId(1);
    const TIMEOUT: Duration = Duration::from_secs(1);
    const WAITS: Backoff = Backoff::new(TIMEOUT, 2);

    #[test]
    fn probes_of_a_late_fellow_back_off() {
        let mut flow = Flow::default();
        flow.add(Time(0), FELLOW, SlotId(0), false);
        batches(&mut flow, Time(0));
        let is_probed = |&second: &u32| {
            flow.probe(Time(0) + TIMEOUT * second, FELLOW, WAITS);
            !batches(&mut flow, Time(0) + TIMEOUT * second).is_empty()
        };
        assert_eq!(Vec::from_iter((1..16).filter(is_probed)), [1, 3, 7, 11, 15]);
    }

    #[test]
    fn only_a_few_calm_questions_are_quiet_and_not_when_they_are_asked_again() {
        let are_quiet = |flow: &mut Flow, now| batches(flow, now).iter().all(|it| is_quiet(it.0));
        for (slots, is_urgent, expected) in
            [(12, false, true), (13, false, false), (1, true, false)]
        {
            let mut flow = Flow::default();
            (0..slots).for_each(|slot| flow.add(Time(0), FELLOW, SlotId(slot), is_urgent));
            assert_eq!(are_quiet(&mut flow, Time(0)), expected);

            let now = Time(0) + TIMEOUT;
            flow.probe(now, FELLOW, WAITS);
            let [(probe, _)] = batches(&mut flow, now)[..] else { panic!("one probe is due") };
            let lost = flow.on_answer(now, FELLOW, probe);
            lost.into_iter().for_each(|slot| flow.add(now, FELLOW, slot, is_urgent));
            assert!(!is_quiet(probe) && !are_quiet(&mut flow, now));
        }
    }

    #[test]
    fn a_few_urgent_questions_are_given_up_without_a_probe_and_pass_no_other_batch() {
        let send = |flow: &mut Flow, slots: u32| {
            (0..slots).for_each(|slot| flow.add(Time(0), FELLOW, SlotId(slot), true));
            let batch = flow.next(Time(0), |_| Haste::Urgent, |_, slot, _| Some(slot));
            Haste::of(batch.unwrap().1)
        };
        let mut flow = Flow::default();
        assert_eq!(send(&mut flow, 1), Haste::Urgent);
        assert_eq!(flow.give_up_brief(Time(1), FELLOW, TIMEOUT), []);
        assert_eq!(flow.give_up_brief(Time(0) + TIMEOUT, FELLOW, TIMEOUT), [SlotId(0)]);

        assert_eq!([send(&mut flow, 13), send(&mut flow, 1)], [Haste::Ordinary, Haste::Brief]);
        assert_eq!(flow.give_up_brief(Time(0) + TIMEOUT, FELLOW, TIMEOUT), []);
    }

    fn is_quiet(number: BatchNumber) -> bool {
        Haste::of(number) == Haste::Quiet
    }

    fn batches(flow: &mut Flow, now: Time) -> Vec<(BatchNumber, Vec<SlotId>)> {
        let all = core::iter::from_fn(|| flow.next(now, |_| Haste::Quiet, |_, slot, _| Some(slot)));
        all.map(|(_, number, slots)| (number, slots)).collect()
    }

    #[test]
    fn a_silent_fellow_gets_one_window_and_then_only_probes_whose_answer_shows_the_loss() {
        let (mut flow, now) = (Flow::default(), Time(0) + TIMEOUT);
        (0..65_536).for_each(|slot| flow.add(Time(0), FELLOW, SlotId(slot), slot == 60_000));
        let sent: Vec<_> = batches(&mut flow, Time(0)).into_iter().flat_map(|it| it.1).collect();
        assert_eq!((sent.len(), sent[0]), (2048, SlotId(60_000)));

        flow.probe(now, FELLOW, WAITS);
        flow.probe(now, FELLOW, WAITS);
        let [(probe, slots)] = &batches(&mut flow, now)[..] else { panic!("one probe is due") };
        assert!(slots.is_empty() && flow.is_silent(FELLOW) && flow.is_awaited(FELLOW, 4));
        assert_eq!(flow.on_answer(now, FELLOW, *probe), sent);
        assert!(!flow.is_awaited(FELLOW, 4) && !batches(&mut flow, now).is_empty());
    }
}
