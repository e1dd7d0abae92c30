//! The proposer's housekeeping: it decides when peers settle or go out, and when slots move.
//!
//! Nothing here is agreed or durable. A new proposer starts its clocks again, which only delays.

mod moves;
mod roster;
mod steps;

use crate::{Edit, Tuning, View, Wish};
use alloc::vec::Vec;
use moves::Moves;
use roster::Roster;
use selvedge_types::{Cx, Duration, PeerId, Time};

/// The most edits that may wait for the next plan. Wishes past it are repeated by their peers.
const MAX_URGENT: usize = 1 << 14;

/// Keep one only while proposing. Give it every view, and propose what [`Planner::plan`] returns
/// whenever its deadline has come. An edit that is not decided is planned again.
#[derive(Clone, Debug)]
pub struct Planner {
    tuning: Tuning,
    roster: Roster,
    moves: Moves,
    urgent: Vec<Edit>,
    /// When there may be housekeeping to do.
    due: Time,
    /// The earliest time for the next housekeeping view.
    allowed: Time,
}

impl Planner {
    /// A planner that has seen no view.
    pub fn new(tuning: Tuning) -> Planner {
        let (roster, moves) = (Roster::default(), Moves::new(&tuning));
        Planner { tuning, roster, moves, urgent: Vec::new(), due: Time::NEVER, allowed: Time(0) }
    }

    /// Notes an adopted view.
    pub fn on_view(&mut self, now: Time, view: &View) {
        self.roster.on_view(now, view);
        self.moves.on_view(now, view);
        self.due = self.due.min(now);
    }

    /// Notes a wish of the incarnation of `from` that `view` lists.
    pub fn wish(&mut self, now: Time, view: &View, from: PeerId, wish: Wish) {
        if view.reflects(from, &wish) {
            return;
        }
        if let Wish::MoveReady { slot, .. } = wish {
            if self.moves.on_ready(now, view, slot, from) {
                // Others started in the same view will be ready soon, and can share the next.
                self.due = self.due.min(now + self.tuning.round_min / 4);
            }
        } else if self.urgent.len() < MAX_URGENT {
            self.urgent.extend(view.edit_for(from, &wish));
        }
    }

    /// When [`Planner::plan`] may have something to say.
    pub fn deadline(&self) -> Time {
        if self.urgent.is_empty() { self.due.max(self.allowed) } else { Time(0) }
    }

    /// The edits to propose on top of `view` now. Often there are none.
    pub fn plan(&mut self, cx: &mut Cx, view: &View) -> Vec<Edit> {
        let mut edits = core::mem::take(&mut self.urgent);
        if self.due.max(self.allowed) > cx.now {
            return edits;
        }
        self.on_view(cx.now, view);
        let mut round =
            Round { now: cx.now, view, tuning: &self.tuning, edits: Vec::new(), wake: Time::NEVER };
        self.roster.plan(cx, &mut round);
        self.moves.plan(cx, &mut round, &self.roster);
        self.due = round.wake;
        if !round.edits.is_empty() {
            self.allowed = cx.now + round.interval();
            self.due = self.allowed;
        }
        edits.append(&mut round.edits);
        edits
    }
}

/// One pass of housekeeping.
struct Round<'a> {
    now: Time,
    view: &'a View,
    tuning: &'a Tuning,
    edits: Vec<Edit>,
    wake: Time,
}

impl Round<'_> {
    /// Whether `time` has come. If not, the planner wakes then.
    fn reached(&mut self, time: Time) -> bool {
        if time > self.now {
            self.wake = self.wake.min(time);
        }
        time <= self.now
    }

    /// Every peer works on every view, so larger fabrics make them less often.
    fn interval(&self) -> Duration {
        let peers = self.view.roster_len().min(4000) as u32;
        (self.tuning.round_max * peers / 4000).max(self.tuning.round_min)
    }
}
