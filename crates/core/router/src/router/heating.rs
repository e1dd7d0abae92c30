//! The router's part in finding hot roles, spreading word of them and gathering their callers.

use super::Router;
use crate::gathering::{Consignment, Demand, Known, Read};
use crate::op::{Standing, Task};
use selvedge_types::net::Endpoint;
use selvedge_types::request::{Heat, Reach, RequestKind, may_be_gathered};
use selvedge_types::{Cx, OpId, Scale, Time, op_id};

impl Router {
    /// Tells a peer's router of a frame that reached the machine at `arrived`.
    pub fn on_frame(&mut self, now: Time, arrived: Time) {
        self.meter.on_frame(now, arrived);
    }

    /// Tells it of a client that follows views here.
    pub fn on_follower(&mut self, cx: &mut Cx, client: Endpoint) {
        self.herald.on_follower(cx, client);
    }

    /// Tells it of a request that has come. `is_stranger` says that its caller is not among the last few.
    pub fn on_request(
        &mut self,
        cx: &mut Cx,
        (from, op): (Endpoint, OpId),
        kind: &RequestKind,
        is_stranger: bool,
    ) {
        let Some(view) = &self.view else { return };
        let (role, demand) = match kind {
            RequestKind::Batch { role, requests, heat } => {
                (role, Some(Demand::Batch(*requests, *heat)))
            }
            // Retries and backlogs say nothing of the demand, and word of a heat goes to every process.
            _ if op.is_gathered() || op != OpId::request(op.number(), 0) => return,
            RequestKind::Call { invocation, id, .. } if may_be_gathered(invocation, Some(id)) => {
                (&invocation.role, Some(Demand::Caller(from)))
            }
            RequestKind::Query { invocation, .. } if may_be_gathered(invocation, None) => {
                (&invocation.role, Some(Demand::Caller(from)))
            }
            RequestKind::Witness(role) => (role, None),
            _ => return,
        };
        let heard = self.health.hot_roles.heat(cx.now, role);
        let is_batch = matches!(demand, Some(Demand::Batch(..)));
        let is_stranger = is_stranger || cx.probe.scale.crowd < Scale::default().crowd;
        if !is_stranger && !is_batch && demand.is_some() {
            self.meter.on_repeat(role);
        }
        let demand = demand.filter(|_| is_stranger || is_batch || cx.rare("role-seems-hot"));
        if let Some(heat) = demand.and_then(|it| self.meter.count(cx, view, role, heard, it)) {
            self.health.hot_roles.on_heat(cx, heat);
            self.herald.announce(cx, view, heat);
        }
        let heat = self.health.hot_roles.heat(cx.now, role);
        let untold = match demand {
            Some(Demand::Batch(_, theirs)) => heat.filter(|&heat| heat != theirs),
            _ => heat,
        };
        untold.into_iter().for_each(|heat| self.herald.tell(cx, from, heat));
    }

    /// Whether a hot role of this peer's has just been called.
    pub fn has_hot_role(&self, now: Time) -> bool {
        self.meter.has_hot_role(now)
    }

    pub(super) fn on_heat(&mut self, cx: &mut Cx, heat: Heat, reach: Reach) {
        self.health.hot_roles.on_heat(cx, heat);
        if let Some(view) = &self.view {
            self.herald.pass_on(cx, view, heat, reach);
        }
    }

    /// Takes another caller's request for a hot role, to pass it on with others.
    pub fn gather(&mut self, cx: &mut Cx, request: Consignment) {
        if let Some(view) = &self.view {
            self.gatherer.take(cx, Known { view, health: &self.health }, request);
        }
    }

    /// Sends the batches of gathered requests that are due.
    pub(super) fn send_gathered(&mut self, cx: &mut Cx) {
        let Some(view) = self.view.as_ref().filter(|_| self.gatherer.deadline() <= cx.now) else {
            return;
        };
        let new_id = || {
            let id = op_id::gathered(self.next_id);
            self.next_id += 1;
            (id, OpId::request(id, 0))
        };
        let departed = self.gatherer.depart(cx, Known { view, health: &self.health }, new_id);
        self.health.unanswered.extend(departed.unanswered);
        for Read { id, invocation, behalf } in departed.reads {
            let bytes = invocation.args.len();
            self.start(
                cx,
                id,
                (OpId(id), behalf),
                Task::query(invocation),
                bytes,
                Standing::Exempt,
            );
        }
    }
}
