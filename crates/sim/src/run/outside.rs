//! Answers the effects that roles send to outside resources.

use crate::check::{Promise, Resources};
use crate::sweep::Courier;
use crate::world::{Nanos, panics};
use selvedge_role::{Admission, FenceRecord, Registry, Resource, Role};
use selvedge_types::operation::OutsideEffect;
use selvedge_types::{Bytes, RoleId, SmolStr};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Makes a fresh stand-in for each run, since runs that shared one could not be replayed.
pub type MakeResource = Arc<dyn Fn() -> Box<dyn Resource> + Send + Sync>;

/// One run's resources, which all its peers share.
pub struct Outside {
    stand_ins: BTreeMap<SmolStr, Box<dyn Resource>>,
    /// Names the real ones, which are never called.
    registry: Registry,
    /// By resource and role: when the effect that it waits with was first and last refused, and why.
    refused: BTreeMap<(SmolStr, RoleId), (Nanos, Nanos, String)>,
    /// The fences of those that have no stand-in.
    records: BTreeMap<(SmolStr, RoleId), FenceRecord>,
}

impl Outside {
    pub fn new(makers: &[(SmolStr, MakeResource)], registry: &Registry) -> Outside {
        let stand_ins = makers.iter().map(|(name, make)| (name.clone(), make())).collect();
        let (refused, records) = Default::default();
        Outside { stand_ins, registry: registry.clone(), refused, records }
    }

    /// Names an effect that was first refused by `by`, last at `since` or later, and is not taken.
    pub fn refused(&self, by: Nanos, since: Nanos) -> Option<String> {
        let ((name, role), (.., cause)) =
            self.refused.iter().find(|(_, (first, last, _))| *first <= by && *last >= since)?;
        Some(format!("the resource {name:?} goes on refusing an effect of {role}: {cause}"))
    }

    /// The outer error is a violation, and the inner one tells the role to try again.
    pub fn answer(
        &mut self,
        now: Nanos,
        checker: &mut Resources,
        effect: &OutsideEffect,
    ) -> Result<Result<Bytes, String>, (Promise, String)> {
        let is_current = checker.receive(effect).map_err(|detail| (Promise::Fencing, detail))?;
        let (name, role) = (&effect.resource, &effect.fence.role);
        let answer = match self.stand_ins.get(name) {
            // It gets stale effects too, because its own fence is under test.
            Some(resource) => panics::catch(|| resource.apply(effect))
                .map_err(|panic| (Promise::Expectation, panic))?,
            None if self.registry.resource(name).is_none() && role.kind() != Courier::KIND => {
                let detail = format!("{role} sent an effect to {name:?}, which is no resource");
                return Err((Promise::Liveness, detail));
            }
            None => {
                match self.records.entry((name.clone(), role.clone())).or_default().admit(effect) {
                    Admission::Fenced(_) => {
                        Err("a later generation has reached the resource".to_owned())
                    }
                    Admission::Apply | Admission::Repeat => Ok(Bytes::from_static(b"null")),
                }
            }
        };
        if answer.is_ok() {
            checker.accepted(effect).map_err(|detail| (Promise::Fencing, detail))?;
        }
        if is_current {
            let key = (name.clone(), role.clone());
            let first = self.refused.remove(&key).map_or(now, |(first, ..)| first);
            if let Err(cause) = &answer {
                self.refused.insert(key, (first, now, cause.clone()));
            }
        }
        Ok(answer)
    }
}
