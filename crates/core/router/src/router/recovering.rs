//! After a silence, a caller starts again as TCP does: it sends only as answers come, the newest first.
//!
//! New operations pass a [cold](selvedge_load::window::Window::start_cold) window. What that has no room
//! for joins the backlog, which the [retry budget](selvedge_flow::throttle::RetryBudget) lets out.
//! `journal/decisions/network/starting-again.md` has the arguments.

use super::Router;
use crate::op::{FRESH, Standing, Task};
use alloc::vec::Vec;
use selvedge_flow::throttle::RetryBudget;
use selvedge_load::window::Served;
use selvedge_types::{Cx, Duration, PeerId};

/// By this time after a request, even an owner that is still at work has been asked again and has said so.
const SILENCE: Duration = Duration::from_millis(1500);

impl Router {
    /// In a small fabric, nothing that callers send could swamp the peers that start.
    pub(super) fn is_large(&self, cx: &Cx) -> bool {
        self.view.as_ref().is_some_and(|it| it.roster_len() > cx.probe.scale.patient)
    }

    /// A thin line has no room for a backlog, so its excess is refused at once even then.
    fn may_recover(&self, cx: &Cx) -> bool {
        self.is_large(cx) && !self.is_behind_thin_line()
    }

    /// The caller's own site is coming back. A process that starts with it has heard nothing yet.
    pub(super) fn on_home_starting(&mut self, cx: &mut Cx) {
        if cx.now <= self.opens_at || self.counters.requests == 0 {
            self.start_again(cx);
        } else if self.may_recover(cx) && !self.window.is_recovering(cx.now) {
            self.window.recover(cx.now);
        }
    }

    /// Sends little until answers come.
    pub(super) fn start_again(&mut self, cx: &mut Cx) {
        if self.may_recover(cx) {
            cx.mark("router-starts-again");
            self.window.start_cold(cx.now);
        }
    }

    /// Starts again if no peer answers, and moves what the window has passed over since to the backlog.
    /// If only its own site was away, the fabric has room, and the window serves that backlog sooner.
    pub(super) fn recover(&mut self, cx: &mut Cx) {
        // One peer that has paused is no outage, though it may be all that this caller asks.
        if cx.now - self.unanswered_since > SILENCE && self.health.has_lost_a_site(cx.now) {
            self.unanswered_since = cx.now;
            self.start_again(cx);
            self.had_outage = true;
        }
        self.had_outage &= self.window.is_recovering(cx.now);
        while self.had_outage
            && let Some(id) = self.lobby.pop_offered_before(cx.now.before(FRESH))
        {
            if let Some(op) = self.ops.get_mut(&id) {
                op.standing = Standing::Moving;
                self.window.on_withdrawn();
                self.set_out(cx, id);
            }
        }
    }

    /// Operation `id` has been refused. In an outage, all callers' refusals add up.
    pub(super) fn on_refusal(&mut self, cx: &Cx, id: u64, served: Served) {
        let is_outage = self.window.is_recovering(cx.now) || self.health.has_lost_a_site(cx.now);
        if !is_outage
            && let Some(op) = self.ops.get_mut(&id).filter(|op| op.contacts.taken > 0)
            && let Some(asked) = op.contacts.last_asked(served.by)
            && self.window.shows_room(cx.now, cx.now - asked, Served { has_worked: true, ..served })
        {
            op.contacts.taken -= 1;
            self.retry_budget.on_cheap_refusal();
        }
    }

    /// Gives a pass to the first `most` of the operations that wait for a word from `peer`.
    pub(super) fn wake_waiters(&mut self, cx: &mut Cx, peer: PeerId, most: usize) {
        self.drive_in_turn(cx, self.waiters.for_word(peer).take(most).collect());
    }

    /// Gives each a pass. A few keep their order, and of more than the retry budget serves, the newest go first.
    pub(super) fn drive_in_turn(&mut self, cx: &mut Cx, mut ids: Vec<u64>) {
        ids.sort_unstable();
        if ids.len() > RetryBudget::BURST as usize {
            ids.reverse();
        }
        ids.into_iter().for_each(|id| self.step(cx, id, Task::drive));
    }

    /// Gives a pass to those that wait for the retry budget, while it lasts.
    pub(super) fn serve_backlog(&mut self, cx: &mut Cx) {
        while let Some((id, prospect)) = self.waiters.next_for_budget()
            && cx.now >= self.retry_budget.allows_from(prospect)
        {
            self.step(cx, id, Task::drive);
        }
    }
}
