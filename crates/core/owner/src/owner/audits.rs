//! Runs the effects that take a request for each of many chunks.

use super::activation::Activation;
use super::outbox::Target;
use super::{OwnerCx, Owners, Shared};
use selvedge_access::Account;
use selvedge_dataset::Audit;
use selvedge_holder::local_store::LocalStore;
use selvedge_role::{Effect, Growth, Turn};
use selvedge_types::net::Access;
use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::token::TokenId;
use selvedge_types::{Cx, OpId};

impl Activation {
    /// Begins the target's audit or goes on with it, and says whether it has requests under way.
    pub fn advance_audit(&mut self, ocx: &mut OwnerCx, shared: &mut Shared, at: &Target) -> bool {
        let (Effect::Audit { pin, what, payer }, audit) = self.outbox.audit(at) else {
            unreachable!("only an audit has such a target")
        };
        audit.get_or_insert_with(|| Audit::new(*pin, what).into()).advance(|operation| {
            let op = ocx.upcalls.submit(match *payer {
                Some(payer) => Operation::OnBehalf(Access::Named(payer), operation.into()),
                None => operation,
            });
            shared.effects.insert(op, (self.role.clone(), self.generation, at.clone()));
            op
        })
    }

    /// Counts the turn that follows an audit. It adds and retires versions, and frees the call's
    /// argument, for which `payer` has paid.
    pub fn settle_audit(&self, cx: &Cx, store: &mut LocalStore, payer: TokenId, turn: &Turn) {
        let Some(replica) = store.replicas.get(&self.role) else { return };
        let growth = Growth::of(&replica.log.state(), &turn.writes);
        store.meter.charge(cx.now, payer, Account::of_turn(&self.role, growth, cx.wall_ms));
    }
}

impl Owners {
    /// Whether `op` is one of an audit's requests.
    pub fn is_of_audit(&self, op: OpId) -> bool {
        matches!(self.shared.effects.get(&op), Some((.., Target::Audit(_))))
    }

    /// Takes the end of such a request.
    pub fn on_audited(&mut self, cx: &mut Cx, ocx: &mut OwnerCx, op: OpId, outcome: Outcome) {
        let Some((role, generation, target)) = self.shared.effects.remove(&op) else { return };
        self.with(cx, ocx, &role, |it, cx, ocx, shared| {
            if it.generation != generation {
                return;
            }
            it.outbox.audit(&target).1.as_mut().expect("it has begun").on_outcome(op, outcome);
            if !it.advance_audit(ocx, shared, &target) {
                // One that has no result goes on from where it is when the effect is sent again.
                let audit = it.outbox.audit(&target).1;
                let result = audit.as_ref().and_then(|it| it.result());
                audit.take_if(|_| result.is_some());
                it.finish_effect(cx, ocx, shared, &target, result.map(Ok));
            }
        });
    }
}
