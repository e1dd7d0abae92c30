//! Outside resources that remember a history which the fabric has forgotten, as after a restore.
//!
//! Such a resource refuses the role's generations, or takes its new effects for repeats. The role
//! then commits a [`Lift`] that puts its numbers above the resource's, and sends the effect again.
//! A deposed owner is refused too, but it can't commit.

use super::activation::{Activation, config};
use crate::local_store::LocalStore;
use selvedge_role::Lift;
use selvedge_types::{Finding, RoleId, ViewVersion};

/// What an owner does about a resource's finding.
pub enum Verdict {
    /// The resource's answer stands.
    Believe,
    /// It stands, but the effect may as well be a new one.
    Doubt,
    /// The effect is sent again once this has committed.
    Lift(Lift),
    /// The answer is wrong, and no lift can be made.
    Wait,
}

pub fn lift(store: &LocalStore, role: &RoleId, resource: &str) -> Lift {
    let replica = store.replicas.get(role);
    replica.map(|replica| Lift::of(&replica.log.state(), resource)).unwrap_or_default()
}

impl Activation {
    /// Judges the `finding` on the effect that the role has numbered `seq`. `is_unapplied` says
    /// that this activation made the effect, and that no fence has let it pass.
    pub(super) fn judge(
        &self,
        store: &LocalStore,
        resource: &str,
        seq: u64,
        is_unapplied: bool,
        finding: Finding,
    ) -> Verdict {
        let lift = lift(store, &self.role, resource);
        let next = match finding {
            Finding::Nothing | Finding::MaybeApplied => return Verdict::Believe,
            Finding::Fenced(by) => lift.past_generation(self.generation, by),
            Finding::Repeat(last) if is_unapplied => lift.past_seq(seq, last),
            Finding::Repeat(last) if last == lift.seq(seq) => return Verdict::Believe,
            // No later effect leaves until this one's result has committed, so only another
            // history has sent `last`. It may have sent this one too, if it had it.
            Finding::Repeat(last) if self.is_after_any_loss(store, Lift::view_of(seq)) => {
                lift.past_seq(seq, last)
            }
            Finding::Repeat(_) => return Verdict::Doubt,
        };
        // An owner of an older build would send the effect without the lift.
        next.filter(|_| store.view.rules() >= 3).map_or(Verdict::Wait, Verdict::Lift)
    }

    /// Whether the role has forgotten nothing since view `made`. An order that gives turns up raises
    /// the slot's floor. A marked restore skips versions, and no process outlives any restore.
    fn is_after_any_loss(&self, store: &LocalStore, made: ViewVersion) -> bool {
        let has_run_since = |&peer| {
            self.gate.has(peer).is_some()
                && store.view.member(peer).is_some_and(|member| member.admitted <= made)
        };
        let follows_skip = store.view.skipped_to().is_some_and(|version| version <= made);
        config(store, self.slot).is_some_and(|config| {
            config.floor <= made && (follows_skip || config.up.iter().any(has_run_since))
        })
    }
}
