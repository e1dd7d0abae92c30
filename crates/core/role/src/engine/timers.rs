//! Durable timers, ordered by when they are due and found by name.

use super::flows::ReplyTo;
use super::layout::{self, Space};
use super::messages::Subject;
use super::overlay::{Direction, Span};
use super::turn::Runner;
use super::undo::Stop;
use crate::api::flow::Waiter;
use crate::{Context, Result};
use alloc::{string::String, vec::Vec};
use selvedge_types::operation::Invocation;
use selvedge_types::{Backoff, Bytes, Duration};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) struct Timer {
    pub action: Action,
    pub failures: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Action {
    Once(Invocation),
    Every(Invocation, Duration),
    /// Ends a sleep, or tries again to give an async call a result that it could not take.
    Resume(Waiter, Result<Bytes>),
}

impl Timer {
    pub(crate) fn new(action: Action) -> Timer {
        Timer { action, failures: 0 }
    }

    /// Doubles from 1 s to about 4 minutes, or to 8 s if all that is missing is room.
    pub(crate) fn backoff(&self, stop: &Stop) -> Duration {
        let doublings = if matches!(stop, Stop::Full(_)) { 3 } else { 8 };
        Backoff::new(Duration::from_secs(1), doublings).wait(self.failures)
    }
}

/// What the engine does on timers of its own.
#[derive(Clone, Copy)]
pub(crate) enum Chore {
    Expiry,
    Replies,
    Reminders,
}

impl Chore {
    /// These bytes are in no UTF-8, so no role can choose such a name.
    pub(crate) fn name(self) -> &'static [u8] {
        match self {
            Chore::Reminders => &[0xFC],
            Chore::Expiry => &[0xFD],
            Chore::Replies => &[0xFE],
        }
    }
}

/// Begins the name of an async call's timer. It is in no UTF-8, so no role can choose such a name.
const FLOW_TIMER: u8 = u8::MAX;

impl Waiter {
    pub(crate) fn timer_name(self) -> Vec<u8> {
        [&[FLOW_TIMER][..], &self.flow.to_be_bytes(), &self.operation.to_be_bytes()].concat()
    }
}

impl Context<'_> {
    pub(crate) fn after(&self, delay: Duration) -> u64 {
        self.env.wall_ms.saturating_add(delay.as_millis().try_into().unwrap_or(u64::MAX))
    }

    /// Sets a timer. It also fires once the steady clocks have counted its time.
    pub(crate) fn arm(&mut self, name: &[u8], due: u64, timer: &Timer) {
        // That chore has a clock of its own.
        let has_limit = name != Chore::Expiry.name();
        self.disarm(name);
        self.ledger.timers += 1;
        let record = match has_limit {
            true => layout::encode(&(due, self.limit_wait(name, due))),
            false => layout::encode(&due),
        };
        self.store.set(Space::TimerNames.key(&[], name), record);
        self.store.set(Space::Timers.key(&[due], name), layout::encode(timer));
    }

    pub(crate) fn disarm(&mut self, name: &[u8]) -> bool {
        if self.ledger.flows_running > 0 && name.first() != Some(&FLOW_TIMER) {
            self.untie(name);
        }
        let Some(due) = self.due(name) else { return false };
        if let Some(limit) = self.limit_of(name) {
            self.drop_limit(name, limit);
        }
        self.ledger.timers = self.one_less(self.ledger.timers);
        self.store.remove(Space::TimerNames.key(&[], name));
        self.store.remove(Space::Timers.key(&[due], name));
        true
    }

    pub(crate) fn due(&self, name: &[u8]) -> Option<u64> {
        self.decode(self.store.get(&Space::TimerNames.key(&[], name))?)
    }

    pub(crate) fn wake_after(&mut self, delay: Duration, waiter: Waiter) {
        let timer = Timer::new(Action::Resume(waiter, Ok(Bytes::new())));
        self.arm(&waiter.timer_name(), self.after(delay), &timer);
    }

    /// Sets a chore's timer. To an older build it is the sleep of a call that has ended.
    pub(crate) fn schedule(&mut self, chore: Chore, delay: Duration, notes: Bytes) {
        let action = Action::Resume(Waiter { flow: u64::MAX, operation: 0 }, Ok(notes));
        self.arm(chore.name(), self.after(delay), &Timer::new(action));
    }

    /// What a chore's timer was set with.
    pub(crate) fn notes_of(&self, chore: Chore) -> Option<Bytes> {
        let key = Space::Timers.key(&[self.due(chore.name())?], chore.name());
        match self.decode::<Timer>(self.store.get(&key)?)?.action {
            Action::Resume(_, notes) => notes.ok(),
            _ => None,
        }
    }

    /// Arms a timer again whose action was stopped.
    pub(crate) fn retry(&mut self, name: &[u8], mut timer: Timer, stop: &Stop) {
        let due = self.after(timer.backoff(stop));
        timer.failures = timer.failures.saturating_add(1);
        self.arm(name, due, &timer);
    }

    /// Makes a timer due now, and gives its size.
    pub(crate) fn hasten(&mut self, name: &[u8]) -> Option<usize> {
        let record = self.store.get(&Space::Timers.key(&[self.due(name)?], name))?;
        let (bytes, timer) = (record.len(), self.decode(record)?);
        self.arm(name, self.env.wall_ms, &timer);
        Some(bytes)
    }

    /// Whether any async call waits on a timer.
    pub(crate) fn has_sleeping_flow(&self) -> bool {
        let names = Span::of_prefix(Space::TimerNames.key(&[], &[FLOW_TIMER]).into());
        self.store.scan(names, Direction::Up).next().is_some()
    }

    pub(crate) fn next_timer(&self) -> Option<u64> {
        let (due, _) = Space::Timers.split(self.earliest()?.0)?;
        Some(self.next_limit().map_or(due, |limit| limit.min(due)))
    }

    /// The key of a timer that is due, or has reached its limit.
    fn first_due(&mut self) -> Option<Bytes> {
        let (key, _) = self.earliest()?;
        if Space::Timers.split(key)?.0 <= self.env.wall_ms {
            return Some(Bytes::copy_from_slice(key));
        }
        let expiry = self.is_expiry_stranded().then(|| Bytes::from_static(Chore::Expiry.name()));
        let name = expiry.or_else(|| self.overdue())?;
        Some(Space::Timers.key(&[self.due(&name)?], &name))
    }

    fn earliest(&self) -> Option<(&[u8], &Bytes)> {
        (self.ledger.timers > 0)
            .then(|| self.store.scan(Space::Timers.span(), Direction::Up).next())?
    }
}

impl Runner<'_> {
    /// Fires the earliest timer, if it is due.
    pub(crate) fn fire(&mut self) {
        let Some(key) = self.cx.first_due() else { return };
        let record = self.cx.store.get(&key).cloned().unwrap_or_default();
        let timer = self.cx.decode::<Timer>(&record);
        let Some((due, name)) = Space::Timers.split(&key) else { return };
        self.cx.assert(self.cx.due(name) == Some(due), "a timer is found by its name");
        self.cx.disarm(name);
        let Some(timer) = timer else { return };
        match &timer.action {
            Action::Resume(_, Ok(notes)) if name == Chore::Expiry.name() => self.cx.expire(notes),
            Action::Resume(_, Ok(notes)) if name == Chore::Reminders.name() => {
                self.cx.remind_callers(notes)
            }
            Action::Resume(..) if name == Chore::Replies.name() => self.cx.ask_about_replies(),
            Action::Resume(waiter, result) => {
                self.resume_flow(*waiter, result.clone(), timer.failures);
            }
            Action::Every(..) => self.tick(name, due, timer, &record),
            Action::Once(call) => {
                let running = self.cx.ledger.flows_running;
                self.cx.ringing = Some(key.slice_ref(name));
                if let Err(stop) = self.ring(name, call) {
                    self.turn.mark = Some("role-timer-retried");
                    self.mark_waiting(&stop);
                    self.cx.retry(name, timer, &stop);
                } else if let Some(call) = self.begun
                    && self.cx.ledger.flows_running > running
                {
                    self.cx.tie(name, timer.failures, call);
                }
            }
        }
    }

    /// Tells a simulation of a timer that waits for room or for another build.
    pub(crate) fn mark_waiting(&mut self, stop: &Stop) {
        if !matches!(stop, Stop::Failed(_) | Stop::Busy) {
            self.turn.mark = Some("role-timer-waits");
        }
    }

    /// Makes a timer's call, and says why if it took no effect.
    pub(crate) fn ring(&mut self, name: &[u8], call: &Invocation) -> Result<(), Stop> {
        let result = self.as_timer(name, |it| match call.role == *it.cx.env.role {
            true => it.invoke_for_role(&call.method, &call.args, ReplyTo::Nobody).map(drop),
            false => {
                it.cx.atomically(|cx| Ok(cx.post_message(call.clone(), Subject::OneWay))).map(drop)
            }
        });
        // The steps of an async method stand though it fails, and must not be taken twice.
        if self.begun.is_some_and(|call| call.has_written || call.has_acted) {
            Ok(())
        } else {
            result
        }
    }

    /// Does a timer's work, and logs its failure.
    pub(crate) fn as_timer<T>(
        &mut self,
        name: &[u8],
        work: impl FnOnce(&mut Self) -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        let result = work(self);
        if let Some(error) = result.as_ref().err().and_then(Stop::error) {
            self.warn(format_args!("the timer {:?} failed", String::from_utf8_lossy(name)), &error);
        }
        result
    }
}
