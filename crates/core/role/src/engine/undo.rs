//! Runs role code so that it takes effect wholly, and within the limits, or not at all.

use super::layout::Ledger;
use super::overlay::Overlay;
use super::pressure::Cause;
use crate::api::error::{shorten, within};
use crate::{Context, Env, Error, Guard, Lifecycle, Result, State, Tuning, limits};
use alloc::format;
use selvedge_types::RoleId;

/// Why role code was undone.
#[derive(Clone, Debug)]
pub(crate) enum Stop {
    /// It would fail again.
    Failed(Error),
    /// The role has too much under way, and the same code may succeed later.
    Busy,
}

impl From<Error> for Stop {
    fn from(error: Error) -> Stop {
        Stop::Failed(shorten(error))
    }
}

impl<'a> Context<'a> {
    pub(crate) fn new(state: &'a State, env: &Env<'a>, tuning: &'a Tuning) -> Context<'a> {
        let ledger = Ledger::of(state);
        Context {
            env: *env,
            tuning,
            store: Overlay::new(state),
            ledger,
            before: ledger,
            lifecycle: Lifecycle::of(state),
            cause: Cause::Itself,
            stop: None,
            rng: None,
            moves: Default::default(),
            broken: Default::default(),
        }
    }

    /// Runs `work`, and undoes it if it fails or passes a limit.
    pub(crate) fn atomically<T>(
        &mut self,
        work: impl FnOnce(&mut Self) -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        let (writes, ledger) = (self.store.len(), self.ledger);
        let result = work(self);
        let result = match self.stop.take() {
            Some(stop) => Err(stop),
            None => result.and_then(|value| Ok(self.check_limits(&ledger).map(|()| value)?)),
        };
        if result.is_err() {
            self.store.truncate(writes);
            self.ledger = ledger;
        }
        result
    }

    fn check_limits(&self, start: &Ledger) -> Result {
        within("what the turn writes", self.store.bytes(), limits::TURN_BYTES)?;
        let too_many = |limit, what| Err(Error::TooLarge(format!("the limit is {limit} {what}")));
        // Only the lower half of an effect's number counts.
        let posted = (self.ledger.effects_posted - self.before.effects_posted) as u32;
        if u64::from(posted) > limits::EFFECTS_PER_TURN {
            return too_many(limits::EFFECTS_PER_TURN, "messages and effects in one turn");
        }
        if self.ledger.timers > limits::TIMERS.max(start.timers) {
            return too_many(limits::TIMERS, "timers in one role");
        }
        let room = limits::STATE_BYTES.saturating_sub(self.env.state_bytes);
        if self.store.bytes() as u64 > room && self.store.growth() > room {
            return too_many(limits::STATE_BYTES, "bytes of state in one role");
        }
        Ok(())
    }
}

/// Runs role code, and turns a panic into an error.
pub(crate) fn guarded<T>(
    guard: Guard,
    role: &RoleId,
    method: &str,
    work: impl FnOnce() -> T,
) -> Result<T> {
    let (mut work, mut value) = (Some(work), None);
    guard(role, method, &mut || value = work.take().map(|work| work())).map_err(Error::Crashed)?;
    value.ok_or_else(|| Error::Crashed("the guard did not run the method".into()))
}
