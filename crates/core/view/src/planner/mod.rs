//! The proposer's housekeeping: it decides when peers settle or go out, and when slots move.
//!
//! Nothing here is agreed. A new proposer brings its own [`Clocks`] for the grace times, and starts
//! the shorter waits again.

mod apart;
mod clocks;
mod gathering;
mod moves;
mod rations;
mod room;
mod roster;
mod steps;

pub(crate) use apart::leaves_to_one_host;
pub use clocks::Clocks;
pub(crate) use gathering::kept_data;

use crate::{CopyReports, Edit, MemberRequest, Tuning, View};
use alloc::vec::Vec;
use moves::Moves;
use roster::Roster;
use selvedge_types::{Cx, Duration, PeerId, Time};

/// The most edits that may wait for the next plan. Requests past it are repeated by their peers.
const MAX_URGENT: usize = 1 << 14;

/// A view that was slow to be decided shows an overload, and adopting it adds to that. So the next
/// housekeeping follows after this many times its delay, up to a limit.
const REST_PER_DELAY: u32 = 5;
const LONGEST_REST: Duration = Duration::from_secs(10);

/// How long housekeeping pauses after word of a member that is views behind.
const LAGGARD_REST: Duration = Duration::from_secs(3);
/// Such pauses add up to this at most, whatever keeps members behind.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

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
    /// When the last housekeeping was planned, until a view follows.
    planned_at: Option<Time>,
    /// When housekeeping last had edits.
    acted_at: Time,
    /// When the first word of a laggard came since housekeeping last ran.
    paused_at: Option<Time>,
    /// The count of orders about pins and takedowns, and when a view last raised it.
    deletions: (u64, Option<Time>),
    /// How long the last two such views took. One that was late may have met a fault, which is over.
    took: [Duration; 2],
}

impl Planner {
    /// A planner that has seen no view.
    pub fn new(tuning: Tuning) -> Planner {
        Planner {
            tuning,
            roster: Roster::default(),
            moves: Moves::new(&tuning),
            urgent: Vec::new(),
            due: Time::NEVER,
            allowed: Time(0),
            planned_at: None,
            acted_at: Time(0),
            paused_at: None,
            deletions: (0, None),
            took: Default::default(),
        }
    }

    /// Goes on from the clocks that this peer kept before it was the proposer.
    pub fn with_clocks(mut self, clocks: Clocks) -> Planner {
        self.roster.clocks = clocks;
        self
    }

    /// Its clocks.
    pub fn clocks_mut(&mut self) -> &mut Clocks {
        &mut self.roster.clocks
    }

    /// Notes an adopted view.
    pub fn on_view(&mut self, now: Time, view: &View) {
        if let Some(at) = self.planned_at.take() {
            self.took = [now - at, self.took[0]];
            self.allowed = self.allowed.max(at + self.interval(view));
        }
        let deletions = view.pins().len() as u64 + 2 * view.dropped_count() + view.takedowns();
        if deletions > self.deletions.0 {
            self.deletions = (deletions, Some(now));
        }
        self.roster.on_view(now, view);
        self.moves.on_view(now, view);
        self.due = self.due.min(now);
    }

    /// Notes that the last plan has yet to be proposed. That wait is no sign of an overload.
    pub fn on_put_off(&mut self, now: Time) {
        self.planned_at = self.planned_at.map(|_| now);
    }

    /// Notes that a member is still working through earlier views.
    pub fn on_laggard(&mut self, now: Time) {
        // While users keep making views, it would never catch up, and repair would never begin.
        let is_endless = self.deletions.1.is_some_and(|at| now - at < LAGGARD_REST);
        let since = if is_endless { self.acted_at } else { now };
        let limit = *self.paused_at.get_or_insert(now) + LONGEST_PAUSE;
        self.allowed = self.allowed.max((since + LAGGARD_REST).min(limit));
    }

    /// Notes that `peer`, which [is parting](View::is_parting), still serves a client.
    pub fn on_still_serving(&mut self, now: Time, peer: PeerId) {
        self.roster.on_still_serving(now, peer);
    }

    /// Notes what the holders say of their copies, and returns whether a removal waited for that.
    pub fn on_copies(&mut self, now: Time, reports: CopyReports) -> bool {
        let is_awaited = self.roster.awaits_reports && self.roster.reports != reports;
        self.roster.reports = reports;
        if is_awaited {
            self.due = self.due.min(now);
        }
        is_awaited
    }

    /// Notes a request of the incarnation of `from` that `view` lists.
    pub fn request_edit(
        &mut self,
        now: Time,
        view: &View,
        from: PeerId,
        member_request: MemberRequest,
    ) {
        if view.reflects(from, &member_request) {
            return;
        }
        if let MemberRequest::MoveReady { slot, .. } = member_request {
            if self.moves.on_ready(now, view, slot, from) {
                // Others started in the same view will be ready soon, and can share the next.
                self.due = self.due.min(now + self.tuning.round_min / 4);
            }
        } else if let MemberRequest::HasLogs { slot, .. } = member_request {
            self.moves.on_logs(now, view, slot, from);
            self.due = self.due.min(now + self.tuning.round_min);
        } else if let MemberRequest::Pace { moves, .. } = member_request {
            self.moves.on_pace(from, moves);
        } else if let MemberRequest::CaughtUp { .. } = member_request {
            if self.roster.on_caught_up(from) {
                self.due = self.due.min(now);
            }
        } else if self.urgent.len() < MAX_URGENT {
            self.urgent.extend(view.edit_for(from, &member_request));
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
        (self.planned_at, self.paused_at) = (None, None);
        self.on_view(cx.now, view);
        let (tuning, interval) = (&self.tuning, self.interval(view));
        let mut round =
            Round { now: cx.now, view, tuning, interval, edits: Vec::new(), wake: Time::NEVER };
        self.roster.plan(cx, &mut round);
        self.moves.plan(cx, &mut round, &self.roster);
        self.due = round.wake;
        if !round.edits.is_empty() {
            (self.allowed, self.acted_at) = (cx.now + interval, cx.now);
            (self.due, self.planned_at) = (self.allowed, Some(cx.now));
        }
        edits.append(&mut round.edits);
        edits
    }

    /// Every peer works on every view, so larger fabrics make them less often, as do slower ones.
    fn interval(&self, view: &View) -> Duration {
        let Tuning { round_min, round_max, .. } = self.tuning;
        let delay = self.took[0].min(self.took[1]).saturating_sub(round_min);
        let peers = view.roster_len().min(4000) as u32;
        // A view costs much the same with a few moves as with none.
        let least = round_min * if self.moves.is_paced { 2 } else { 1 };
        (round_max * peers / 4000).max(least).max((delay * REST_PER_DELAY).min(LONGEST_REST))
    }
}

/// One pass of housekeeping.
struct Round<'a> {
    now: Time,
    view: &'a View,
    tuning: &'a Tuning,
    /// The least time between two passes that make a view.
    interval: Duration,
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
}
