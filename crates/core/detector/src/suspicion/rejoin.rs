//! Decides when a peer that was marked down, though it still runs, may ask to come back.

use super::Observer;
use crate::context::DetectorCx;
use crate::quorum_check::Renewer;
use selvedge_types::{Cx, Duration, Time};
use selvedge_view::{Cause, State};

/// A second conviction this soon after a return is taken to have the same cause.
const PROBATION: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
pub(crate) struct RejoinPolicy {
    /// When this peer learned that it is down, if it is.
    down_since: Option<Time>,
    /// When it last came back up.
    returned: Option<Time>,
    /// When the proof that lets it return must have begun, unless any will do.
    proof_from: Option<Time>,
    /// Whether it was marked down again soon after that.
    relapsed: bool,
    not_before: Time,
}

impl RejoinPolicy {
    pub fn on_view(
        &mut self,
        cx: &mut Cx,
        dcx: &DetectorCx,
        renewer: &mut Renewer,
        lost_neighbour: bool,
    ) {
        if dcx.is_up() {
            self.returned = self.down_since.take().map(|_| cx.now).or(self.returned);
            return;
        }
        let newly_down = self.down_since.is_none();
        if newly_down {
            self.down_since = Some(cx.now);
            self.relapsed = self.is_on_probation(cx.now);
            // A proof that ends a lapse is news enough, and a fresh one has every peer pinged.
            let was_cut_off = !self.relapsed && renewer.has_lately_lapsed(cx.now);
            self.proof_from = (!was_cut_off).then_some(cx.now);
            if !was_cut_off {
                renewer.want(dcx, cx.now);
            }
        }
        if self.relapsed && (newly_down || lost_neighbour) {
            cx.mark("watch-relapse");
            // Two neighbours that can't reach each other must not return in the same view.
            self.not_before = cx.now + cx.rng.between(dcx.tuning.beat, dcx.tuning.beat * 6);
        }
    }

    /// Whether it came back lately, so that some of its links may not work yet.
    pub fn is_on_probation(&self, now: Time) -> bool {
        self.returned.is_some_and(|returned| now - returned < PROBATION)
    }

    /// Whether it has reached a majority since the conviction, and too few neighbours miss it for
    /// another. One is enough if an aggregator agrees, which this peer can tell only from a
    /// relapse. A conviction of its whole site was not its neighbours', so a first one does not
    /// wait for them.
    pub fn is_granted(
        &self,
        dcx: &DetectorCx,
        renewer: &Renewer,
        observer: &Observer,
        now: Time,
    ) -> bool {
        let state = dcx.view.member(dcx.me).map(|member| member.state);
        let was_with_site = !self.relapsed && state == Some(State::Down(Cause::SiteSilent));
        renewer.has_majority(now)
            && renewer.proven_since() >= self.proof_from
            && (was_with_site || observer.missed(dcx, now) <= usize::from(!self.relapsed))
            && now >= self.not_before
    }
}
