//! Bounds the time that roles take in one round of the peer's loop.
//!
//! A turn can't be cut short. So once roles have had their time, further turns wait for a later
//! round, and the peer sends its beats and records in between.

use super::activation::{Activation, Phase};
use super::{OwnerCx, Owners, Shared};
use core::cell::Cell;
use selvedge_types::{Cx, Duration, Time, request::Refusal};

/// What the turns for a round's inputs may take. Those that have waited get as much again.
const STINT: Duration = Duration::from_millis(50);
/// After those have taken more, they rest for this part of their time. Any exchange takes several
/// rounds, and should not wait for a slow turn in each.
const REST_PART: u32 = 8;
const LONGEST_REST: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Pace {
    spent: Cell<Duration>,
    /// Whether that was spent on turns that had waited.
    is_catching_up: bool,
    pub rests_until: Time,
}

impl Pace {
    pub fn has_time(&self) -> bool {
        self.spent.get() < STINT
    }

    pub fn begin_catching_up(&mut self) {
        if !core::mem::replace(&mut self.is_catching_up, true) {
            self.spent.take();
        }
    }
}

impl Shared {
    /// Runs role code, and counts its time.
    pub(super) fn timed<T>(&mut self, work: impl FnOnce(&mut Shared) -> T) -> (T, Duration) {
        let (began, result) = (self.registry.stopwatch(), work(self));
        let took = self.registry.stopwatch().saturating_sub(began);
        self.pace.spent.update(|spent| spent + took);
        (result, took)
    }
}

impl Owners {
    /// A round of the peer's loop is over.
    pub fn end_round(&mut self, now: Time) {
        let pace = &mut self.shared.pace;
        if core::mem::take(&mut pace.is_catching_up) && !pace.has_time() {
            pace.rests_until = now + (pace.spent.get() / REST_PART).min(LONGEST_REST);
        }
        pace.spent.take();
    }
}

impl Activation {
    /// Takes the turns that are due, as far as there is time. A sort that uses it up goes last next.
    pub fn take_due_turns(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, shared: &mut Shared) {
        let sorts = [Self::step_batches, Self::fire_timers, Self::catch_up];
        for sort in (0..sorts.len()).cycle().skip(self.first_sort.into()).take(sorts.len()) {
            if shared.pace.has_time() {
                sorts[sort](self, cx, ocx, shared);
                self.first_sort = ((sort + 1) % sorts.len()) as u8;
            }
        }
    }

    fn catch_up(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, shared: &mut Shared) {
        match self.wants_time.take() {
            Some(_) if self.phase == Phase::Running => self.serve_queued(cx, ocx, shared),
            Some(_) => self.advance(cx, ocx, shared),
            None => {}
        }
    }

    /// Serves the requests that have waited, as far as there is time.
    pub fn serve_queued(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, shared: &mut Shared) {
        for _ in 0..self.queued.len() {
            if !ocx.quorum_check.majority {
                return self.wants_time = Some(cx.now + ocx.store.tuning.resend);
            } else if !shared.pace.has_time() {
                return self.wants_time = Some(cx.now);
            } else if let Some((_, caller, work)) = self.queued.pop_front() {
                // A date was checked before this wait, so it must come again.
                match caller.is_dated() {
                    true => caller.refuse(cx, ocx.store.epoch(self.slot), Refusal::CatchingUp),
                    false => self.serve(cx, ocx, shared, caller, work),
                }
            }
        }
    }
}
