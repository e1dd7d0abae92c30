//! Outside resources that remember a history which the fabric has forgotten, as after a restore.
//!
//! Such a resource refuses the role's generations, or takes its new effects for repeats. The role
//! then commits a [`Lift`] that puts its numbers above the resource's, and sends the effect again.
//!
//! A fence may refuse for good reasons too, so a lift has two conditions. The role's holders have
//! all started since it was last in step with the resource, since no process outlives a restore.
//! And its owner is still the owner, by a view that was confirmed after the refusal.

use super::activation::{Activation, config};
use super::{OwnerCx, Shared};
use alloc::format;
use selvedge_holder::local_store::LocalStore;
use selvedge_role::{Input, Lift};
use selvedge_types::{Cx, Finding, PeerId, RoleId, Time, ViewVersion};

/// What this activation's attempts at a queue's first effect have shown.
#[derive(Clone, Copy, Default)]
pub struct Attempts {
    may_be_applied: bool,
    /// Whether it has been sent under a raised generation, to see if the resource asks first.
    is_probed: bool,
    /// Whether the record had its number before it had its generation.
    was_number_first: bool,
    /// The lift that it needs, and since when that is known.
    needs: Option<(Lift, Time)>,
}

/// One attempt, which has ended.
pub struct Attempt<'a> {
    pub resource: &'a str,
    /// The role's own number for the effect.
    pub seq: u64,
    /// Whether an earlier owner may have sent it too.
    pub is_inherited: bool,
    pub finding: Finding,
    pub is_answered: bool,
    pub may_write: bool,
}

/// What becomes of an effect after an attempt.
#[derive(PartialEq, Eq)]
pub enum Verdict {
    /// The resource's answer stands.
    Believe,
    /// It is sent again once a lift has committed.
    Lifted,
    /// It is sent again soon, to confirm the view or what the resource said.
    Confirming,
    /// The answer is wrong, and no lift can be made yet.
    Wait,
}

pub fn lift(store: &LocalStore, role: &RoleId, resource: &str) -> Lift {
    let replica = store.replicas.get(role);
    replica.map(|replica| Lift::of(&replica.log.state(), resource)).unwrap_or_default()
}

impl Activation {
    pub(super) fn judge(
        &mut self,
        cx: &mut Cx,
        ocx: &mut OwnerCx,
        shared: &mut Shared,
        attempts: &mut Attempts,
        attempt: &Attempt,
    ) -> Verdict {
        let &Attempt { resource, seq, finding, .. } = attempt;
        let lift = lift(ocx.store, &self.role, resource);
        let (is_in_step, sent) = (self.has_run_since(ocx.store, lift.in_step), lift.seq(seq));
        attempts.may_be_applied |= matches!(finding, Finding::Passed | Finding::Kept);
        let mut is_probe = false;
        let next = match finding {
            Finding::Nothing | Finding::Kept => return Verdict::Believe,
            Finding::Passed => return self.note_in_step(cx, ocx, shared, attempt),
            Finding::Fenced(by) if is_in_step || by <= lift.generation(self.generation) => {
                return Verdict::Believe;
            }
            Finding::Fenced(by) => lift.past_generation(self.generation, by),
            // No later effect leaves until this one's result has committed, so only another
            // history has sent `last`. It may have sent this one too, if it had it.
            Finding::Repeat { last, .. } if last > sent => {
                let until = (!is_in_step).then_some(Lift::view_of(last));
                self.outbox.forgotten_until = self.outbox.forgotten_until.max(until);
                if is_in_step || !self.is_after_any_loss(ocx.store, Lift::view_of(seq)) {
                    if attempt.is_answered {
                        self.doubt(cx, attempt, "since the resource has later ones; check");
                    }
                    return Verdict::Believe;
                }
                lift.past_seq(seq, last)
            }
            Finding::Repeat { last, .. }
                if last < sent || is_in_step || attempts.may_be_applied =>
            {
                return self.note_in_step(cx, ocx, shared, attempt);
            }
            // Nobody else has sent it, but some resources ask only after they have applied it.
            // Their records have its generation by then, if they keep a repeat's generation at all.
            Finding::Repeat { last, is_new_generation }
                if !attempt.is_inherited
                    && (lift.asks_first
                        || attempts.was_number_first && !is_new_generation
                        || self.outbox.forgotten_until >= Some(Lift::view_of(sent))) =>
            {
                lift.past_seq(seq, last)
            }
            Finding::Repeat { .. } if !attempt.is_inherited && !attempt.is_answered => {
                return Verdict::Believe;
            }
            Finding::Repeat { is_new_generation: true, .. }
                if !attempt.is_inherited && !attempts.was_number_first =>
            {
                attempts.was_number_first = true;
                return Verdict::Confirming;
            }
            // A forgotten history may have had this very generation, but not the next.
            Finding::Repeat { is_new_generation: false, .. }
                if !attempt.is_inherited && !attempts.is_probed =>
            {
                is_probe = true;
                lift.past_generation(self.generation, lift.generation(self.generation))
            }
            Finding::Repeat { .. } => {
                self.doubt(
                    cx,
                    attempt,
                    "which is right unless the fabric was restored; if so, check",
                );
                return self.note_in_step(cx, ocx, shared, attempt);
            }
        };
        // An owner of an older build would send the effect without the lift.
        let Some(next) = next.filter(|_| ocx.store.view.rules() >= 3) else { return Verdict::Wait };
        // Its commit is not enough: two holders that were declared lost are a quorum to themselves.
        let since = attempts.needs.filter(|(needed, _)| *needed == next).map(|(_, since)| since);
        if since.is_none() || ocx.quorum_check.current_at < since {
            ocx.upcalls.confirmation = true;
            attempts.needs = Some((next, since.unwrap_or(cx.now)));
            return if since.is_none() { Verdict::Confirming } else { Verdict::Wait };
        }
        if !self.record(cx, ocx, shared, attempt, next) {
            return Verdict::Wait;
        }
        if is_probe {
            attempts.is_probed = true;
            return Verdict::Lifted;
        }
        cx.mark("outbox-lifts");
        // Only a restore needs a lift, and the history before it may have gone on to any view.
        self.outbox.forgotten_until = Some(ViewVersion(u64::MAX));
        // From now on, no forgotten effect has this one's number.
        attempts.may_be_applied |= next.seq(seq) > sent;
        cx.warn(format!(
            "role {}: the resource {resource:?} has seen higher numbers than the role remembers, \
             as after a restore; its effects go on above them",
            self.role
        ));
        Verdict::Lifted
    }

    fn doubt(&self, cx: &mut Cx, attempt: &Attempt, why: &str) {
        cx.warn(format!(
            "role {}: its effect {} on {:?} counts as a repeat, {why} that the resource has it",
            self.role, attempt.seq as u32, attempt.resource
        ));
    }

    /// The resource is not ahead. That takes a record only if a holder has started since the last.
    fn note_in_step(
        &mut self,
        cx: &mut Cx,
        ocx: &mut OwnerCx,
        shared: &mut Shared,
        attempt: &Attempt,
    ) -> Verdict {
        let store = &*ocx.store;
        let mut lift = lift(store, &self.role, attempt.resource);
        let mut holders = config(store, self.slot).into_iter().flat_map(|config| &config.up);
        let is_old = holders.any(|&peer| !has_run_since(store, peer, lift.in_step));
        let asks_first = attempt.finding == Finding::Passed && attempt.is_answered;
        if is_old || asks_first && !lift.asks_first {
            (lift.in_step, lift.asks_first) = (store.view.version(), lift.asks_first || asks_first);
            self.record(cx, ocx, shared, attempt, lift);
        }
        Verdict::Believe
    }

    /// Logs `lift`, and says whether it could.
    fn record(
        &mut self,
        cx: &mut Cx,
        ocx: &mut OwnerCx,
        shared: &mut Shared,
        attempt: &Attempt,
        lift: Lift,
    ) -> bool {
        let input = Input::Lift { resource: attempt.resource, lift };
        let turn = attempt.may_write.then(|| self.compute(cx, ocx.store, shared, input));
        let Some(turn) = turn.filter(|turn| !turn.writes.is_empty()) else { return false };
        self.apply(cx, ocx.store, shared, turn, false);
        true
    }

    /// Whether a holder that has answered this activation has run since view `version`. If so, the
    /// fabric has not been restored since.
    fn has_run_since(&self, store: &LocalStore, version: ViewVersion) -> bool {
        let mut holders = config(store, self.slot).into_iter().flat_map(|config| &config.up);
        holders.any(|&peer| self.gate.has(peer).is_some() && has_run_since(store, peer, version))
    }

    /// Whether the role has forgotten nothing since view `made`. An order that gives turns up raises
    /// the slot's floor.
    fn is_after_any_loss(&self, store: &LocalStore, made: ViewVersion) -> bool {
        config(store, self.slot).is_some_and(|config| config.floor <= made)
            && self.has_run_since(store, made)
    }
}

fn has_run_since(store: &LocalStore, peer: PeerId, version: ViewVersion) -> bool {
    store.view.member(peer).is_some_and(|member| member.admitted <= version)
}
