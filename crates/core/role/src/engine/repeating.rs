//! Timers that repeat: at their first time plus whole periods, with at most one tick under way.

use super::layout::{self, Space};
use super::messages::Subject;
use super::overlay::Direction;
use super::timers::{Action, Timer};
use super::turn::Runner;
use super::undo::Stop;
use crate::Context;
use crate::api::flow::Waiter;
use crate::api::role::Handler;
use alloc::vec::Vec;
use selvedge_types::operation::Invocation;
use selvedge_types::{Bytes, Duration};
use serde::{Deserialize, Serialize};

/// How many of a role's latest timers a start looks at.
const LATEST: usize = 1024;

impl Waiter {
    /// Stands for a timer whose tick is another role's async call. No call has this number.
    pub(crate) const TICK: Waiter = Waiter { flow: u64::MAX, operation: 1 };
}

/// Follows a repeating timer's record, unless it is the default.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Beat {
    /// When the tick was due that is being tried again.
    missed: Option<u64>,
    last: Option<Tick>,
}

/// What a tick has left to be done, with its number.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Tick {
    Flow(u64),
    Effect(u64),
}

/// The first time after `now` that is whole periods from `anchor`.
fn next_after(now: u64, anchor: u64, period: Duration) -> u64 {
    let period = period.as_millis().max(1);
    let past = (u128::from(now) + period - u128::from(anchor) % period) % period;
    (u128::from(now) + period - past).try_into().unwrap_or(u64::MAX)
}

fn beat_of(record: &[u8]) -> Beat {
    layout::decode::<(Timer, Beat)>(record).map_or_else(Beat::default, |it| it.1)
}

impl Context<'_> {
    /// Sets a repeating timer. One with this name and period keeps its times.
    pub(crate) fn repeat(&mut self, name: &[u8], period: Duration, call: Invocation) {
        let old = self.repeating(name);
        let is_same = |it: &Invocation| (&it.role, &it.method) == (&call.role, &call.method);
        let last = old.as_ref().filter(|it| is_same(&it.0)).and_then(|it| it.2.last);
        let kept = old.filter(|it| it.1 == period).map(|it| it.2);
        let timer = Timer::new(Action::Every(call, period));
        if kept.is_none() {
            let due = self.after(period).min(self.expected(name).unwrap_or(u64::MAX));
            self.arm(name, due, &timer);
        }
        self.rewrite(name, &timer, Beat { last, ..kept.unwrap_or_default() });
    }

    /// Earlier releases gave repeating timers no limit, so a wrong clock may have left some far ahead.
    pub(crate) fn recall_stranded_timers(&mut self) {
        let latest = self.store.scan(Space::Timers.span(), Direction::Down).take(LATEST);
        let unlimited = (latest.filter_map(|(key, _)| Space::Timers.split(key)))
            .filter(|(_, name)| self.limit_of(name).is_none())
            .map(|(due, name)| (due, Bytes::copy_from_slice(name)));
        for (due, name) in Vec::from_iter(unlimited) {
            if let Some((call, period, _)) = self.repeating(&name)
                && due > self.after(period.saturating_mul(2))
            {
                let next = next_after(self.env.wall_ms, due, period);
                self.arm(&name, next, &Timer::new(Action::Every(call, period)));
            }
        }
    }

    fn repeating(&self, name: &[u8]) -> Option<(Invocation, Duration, Beat)> {
        let record = self.store.get(&Space::Timers.key(&[self.due(name)?], name))?;
        match self.decode::<Timer>(record)?.action {
            Action::Every(call, period) => Some((call, period, beat_of(record))),
            _ => None,
        }
    }

    /// Changes the record of a timer that is set, and leaves its time.
    fn rewrite(&mut self, name: &[u8], timer: &Timer, beat: Beat) {
        let Some(key) = self.due(name).map(|due| Space::Timers.key(&[due], name)) else { return };
        let record = match beat == Beat::default() {
            true => layout::encode(timer),
            false => layout::encode(&(timer, beat)),
        };
        if self.store.get(&key) != Some(&record) {
            self.store.set(key, record);
        }
    }

    fn is_under_way(&mut self, tick: Tick) -> bool {
        let has = |space: Space, number| self.store.get(&space.key(&[number], &[])).is_some();
        match tick {
            Tick::Flow(flow) => has(Space::Flows, flow),
            Tick::Effect(effect) if has(Space::Outbox, effect) => true,
            Tick::Effect(effect) if has(Space::Waiters, effect) => {
                self.ask_about_replies_later();
                true
            }
            Tick::Effect(_) => false,
        }
    }

    /// An async method takes its message at once, so only its reply shows that the tick has ended.
    fn send_tick(&mut self, call: &Invocation) -> Tick {
        let handler = self.registry.handler_of(call.role.as_str(), &call.method);
        if !matches!(handler, Some(Handler::Flow(_))) {
            return Tick::Effect(self.post_message(call.clone(), Subject::OneWay));
        }
        let effect = self.post_message(call.clone(), Subject::Request);
        self.wait_for(effect, Waiter::TICK);
        Tick::Effect(effect)
    }
}

impl Runner<'_> {
    /// Fires a repeating timer that was `due` and had this `record`, and sets it again.
    pub(crate) fn tick(&mut self, name: &[u8], due: u64, timer: Timer, record: &[u8]) {
        let Action::Every(call, period) = &timer.action else { return };
        let Beat { missed, last } = beat_of(record);
        let meant = missed.unwrap_or(due);
        let mut next = next_after(self.cx.env.wall_ms, meant, *period);
        // The wall clock has gone back a little, and has yet to reach the tick that this is.
        if next == meant {
            next = next_after(meant, meant, *period);
        }
        // Armed first, so that the method can cancel or replace it.
        let fresh = Timer::new(Action::Every(call.clone(), *period));
        self.cx.arm(name, next, &fresh);
        if last.is_some_and(|tick| self.cx.is_under_way(tick)) {
            self.turn.mark = Some("role-tick-skipped");
            return self.cx.rewrite(name, &fresh, Beat { missed: None, last });
        }
        match self.begin_tick(name, call) {
            Ok(None) => {}
            Ok(last) => {
                if let Some((now_calls, period, beat)) = self.cx.repeating(name)
                    && (&now_calls.role, &now_calls.method) == (&call.role, &call.method)
                {
                    let timer = Timer::new(Action::Every(now_calls, period));
                    self.cx.rewrite(name, &timer, Beat { last, ..beat });
                }
            }
            // The method's own failure is this period's outcome.
            Err(Stop::Failed(_)) => {}
            Err(stop) => {
                self.mark_waiting(&stop);
                let again = self.cx.after(timer.backoff(&stop));
                if again < next {
                    let timer = Timer { failures: timer.failures.saturating_add(1), ..fresh };
                    self.cx.arm(name, again, &timer);
                    self.cx.rewrite(name, &timer, Beat { missed: Some(meant), last: None });
                }
            }
        }
    }

    fn begin_tick(&mut self, name: &[u8], call: &Invocation) -> Result<Option<Tick>, Stop> {
        if call.role != *self.cx.env.role {
            return self.as_timer(name, |it| it.cx.atomically(|cx| Ok(Some(cx.send_tick(call)))));
        }
        let running = self.cx.ledger.flows_running;
        self.ring(name, call)?;
        let goes_on = self.cx.ledger.flows_running > running;
        Ok(self.begun.filter(|_| goes_on).map(|call| Tick::Flow(call.flow)))
    }
}
