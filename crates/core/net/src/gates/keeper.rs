//! The one peer of a site that gathers its trunks' allowances, and counts alarms against them.

use super::{Allowance, GateMessage, TABLE_INTERVAL};
use crate::PathMessage;
use alloc::collections::BTreeMap;
use selvedge_types::net::{Endpoint, Lane};
use selvedge_types::{Cx, Duration, SiteId, Time};

/// For how long a report counts, and its sender is sent tables.
const REPORT_LASTS: Duration = Duration::from_secs(10);
/// Three alarms within this time shut a gate.
const ALARMS_WITHIN: Duration = Duration::from_secs(1);
const SHUT_FOR: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(3)];
/// The least time between two tables for all.
const NEWS_INTERVAL: Duration = Duration::from_millis(50);
const MOST_LISTENERS: usize = 4096;

#[derive(Clone, Copy, Default)]
struct Gate {
    allowance: Allowance,
    until: Time,
    /// Until when the last two alarms count.
    alarms: [Time; 2],
    shut_until: Time,
}

#[derive(Clone, Default)]
pub struct Keeper {
    gates: BTreeMap<SiteId, Gate>,
    listeners: BTreeMap<Endpoint, Time>,
    told: Time,
    has_shut: bool,
}

impl Keeper {
    pub fn allowance(&self, now: Time, site: SiteId) -> Option<Allowance> {
        let gate = self.gates.get(&site).filter(|it| (it.shut_until..it.until).contains(&now))?;
        Some(gate.allowance)
    }

    pub fn on_report(&mut self, now: Time, site: SiteId, allowance: Allowance) {
        self.has_shut |=
            allowance.bytes() == 0 && self.allowance(now, site).is_some_and(|it| it.bytes() > 0);
        let gate = self.gates.entry(site).or_default();
        (gate.allowance, gate.until) = (allowance, now + REPORT_LASTS);
    }

    pub fn on_alarm(&mut self, cx: &mut Cx, site: SiteId) {
        let gate = self.gates.entry(site).or_default();
        if cx.now < gate.alarms[0] && cx.now >= gate.shut_until {
            cx.mark("alarms-shut-gate");
            gate.shut_until = cx.now + cx.rng.between(SHUT_FOR[0], SHUT_FOR[1]);
            self.has_shut = true;
        }
        gate.alarms = [gate.alarms[1], cx.now + ALARMS_WITHIN];
    }

    /// Sends `listener` tables for a while. It gets one at once if it is new, or `is_waiting`.
    pub fn listen(&mut self, cx: &mut Cx, listener: Endpoint, is_waiting: bool) {
        if self.listeners.is_empty() {
            self.told = cx.now;
        }
        let has_room =
            self.listeners.len() < MOST_LISTENERS || matches!(listener, Endpoint::Peer(_));
        if !has_room
            || self.listeners.insert(listener, cx.now + REPORT_LASTS).is_none()
            || is_waiting
        {
            cx.send(listener, Lane::Control, &self.table(cx.now));
        }
    }

    fn table(&self, now: Time) -> PathMessage {
        let open = self.gates.keys().filter_map(|&site| Some((site, self.allowance(now, site)?)));
        PathMessage::Gate(GateMessage::Table(open.collect()))
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        if cx.now >= self.deadline() {
            (self.told, self.has_shut) = (cx.now, false);
            self.listeners.retain(|_, until| cx.now < *until);
            let table = self.table(cx.now);
            self.listeners.keys().for_each(|&to| cx.send(to, Lane::Control, &table));
        }
    }

    pub fn deadline(&self) -> Time {
        match self.has_shut {
            _ if self.listeners.is_empty() => Time::NEVER,
            true => self.told + NEWS_INTERVAL,
            false => self.told + TABLE_INTERVAL,
        }
    }
}
