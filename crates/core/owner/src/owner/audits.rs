//! Runs the effects that take a request for each chunk of a dataset.

use super::activation::Activation;
use super::outbox::Target;
use super::{OwnerCx, Owners, Shared};
use alloc::boxed::Box;
use selvedge_dataset::Audit;
use selvedge_types::operation::{Failure, Outcome};
use selvedge_types::{Cx, Fence, OpId};

/// What `status` says that an audit waits for.
const RESOURCE: &str = "chunks";

impl Activation {
    /// Begins the target's audit, or goes on with it after a rest.
    pub fn resume_audit(
        &mut self,
        cx: &mut Cx,
        ocx: &mut OwnerCx,
        shared: &mut Shared,
        target: &Target,
        scope: &[u8],
        fence: Fence,
    ) {
        let view = &ocx.store.view;
        if let Some(answer) = Audit::of_room(scope, || view.full_slots() > 0) {
            return self.finish_effect(cx, ocx, shared, target, Some(Ok(answer)));
        }
        let up = view.members().map(|(peer, _)| peer).filter(|&peer| view.is_up(peer));
        let begin = || Audit::new(scope, fence, up.collect()).map(Box::new);
        match self.outbox.take_audit(target).map_or_else(begin, Ok) {
            Ok(mut audit) => {
                audit.resume();
                let idle = self.advance_audit(ocx, shared, target, audit);
                assert!(idle.is_none(), "an audit with no result has something to ask");
            }
            Err(error) => self.finish_effect(cx, ocx, shared, target, Some(Err(error))),
        }
    }

    /// Submits the audit's next requests. It gives the audit back if none is under way.
    fn advance_audit(
        &mut self,
        ocx: &mut OwnerCx,
        shared: &mut Shared,
        target: &Target,
        mut audit: Box<Audit>,
    ) -> Option<Box<Audit>> {
        let is_running = audit.advance(|operation| {
            let op = ocx.upcalls.submit(operation);
            shared.effects.insert(op, (self.role.clone(), self.generation, target.clone()));
            op
        });
        if !is_running {
            return Some(audit);
        }
        self.outbox.keep_audit(target, audit);
        None
    }
}

impl Owners {
    /// Whether `op` is one of an audit's requests.
    pub fn is_of_audit(&self, op: OpId) -> bool {
        matches!(self.shared.effects.get(&op), Some((.., Target::Audit(_))))
    }

    /// Takes the end of such a request.
    pub fn on_audited(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, op: OpId, outcome: Outcome) {
        if let Err(Failure::Fenced(least)) = outcome {
            self.heed_fence(cx, ocx, op, least);
        }
        let Some((role, generation, target)) = self.shared.effects.remove(&op) else { return };
        let mut obstacle = None;
        self.with(cx, ocx, &role, |it, cx, ocx, shared| {
            let audit = (it.generation == generation).then(|| it.outbox.take_audit(&target));
            let Some(mut audit) = audit.flatten() else { return };
            if !audit.awaits(op) {
                return it.outbox.keep_audit(&target, audit);
            }
            audit.on_outcome(op, outcome, |chunk, pin| {
                ocx.store.view.lost_chunk(chunk).is_some_and(|it| it.pins.covers(&pin.into()))
            });
            obstacle = audit.obstacle();
            let Some(audit) = it.advance_audit(ocx, shared, &target, audit) else { return };
            let result = audit.result();
            match result {
                Some(_) => obstacle = None,
                // It goes on from where it is when the effect is sent again.
                None => it.outbox.keep_audit(&target, audit),
            }
            it.finish_effect(cx, ocx, shared, &target, result.map(Ok));
        });
        let key = (role, RESOURCE.into());
        self.refusals.note(cx.now, key, (generation, generation), obstacle.as_deref());
    }
}
