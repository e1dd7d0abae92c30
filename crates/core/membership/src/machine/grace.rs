//! Storing the grace clocks, so that a restart does not set them back.

use super::Membership;
use selvedge_types::{Cx, Duration, Time};
use selvedge_view::View;

/// A crash costs the clocks at most this part of the grace time.
const SAVES_PER_GRACE: u32 = 16;
/// It also costs at most this part of the time that the process ran.
const SAVES_PER_UPTIME: u32 = 4;
/// The least time between two records. Every member writes them, and many may share a disk.
const LEAST_REST: Duration = Duration::from_secs(1);
const REST_PER_MEMBER: Duration = Duration::from_millis(10);
/// The clocks run for this long after a proof of a majority. Without one, no view can show how many
/// are down, or that a member is back.
const RUN_PER_PROOF: Duration = Duration::from_secs(15);

impl Membership {
    /// Lets the clocks run on, since a majority has answered.
    pub(super) fn wind_clocks(&mut self, cx: &Cx) {
        self.clocks.run_until(cx.now, cx.now + RUN_PER_PROOF);
        if let Some(planner) = &mut self.planner {
            planner.clocks_mut().run_until(cx.now, cx.now + RUN_PER_PROOF);
        }
    }

    /// Records the clocks if that is due, and says when it next is.
    pub(super) fn keep_clocks(&mut self, cx: &mut Cx, view: &View) -> Time {
        if !self.clocks.are_running() || self.presence.is_closing() {
            self.save_clocks_at = None;
            return Time::NEVER;
        }
        if self.save_clocks_at.take_if(|at| *at <= cx.now).is_some() {
            self.save_clocks(cx);
            self.view_log.compact(cx, view, Some((self.next_version(), &self.voter.acceptor)));
        }
        let grace = view.grace().peer.min(view.grace().removal);
        let rest = (grace / SAVES_PER_GRACE).min((cx.now - self.booted_at) / SAVES_PER_UPTIME);
        let least = LEAST_REST.max(REST_PER_MEMBER * view.roster_len() as u32);
        *self.save_clocks_at.get_or_insert(cx.now + rest.max(least))
    }

    pub(super) fn save_clocks(&mut self, cx: &mut Cx) {
        if let Some(view) = &self.view {
            self.clocks.on_view(cx.now, view);
            self.view_log.record_clocks(cx, &self.clocks, view.roster_len());
        }
    }
}
