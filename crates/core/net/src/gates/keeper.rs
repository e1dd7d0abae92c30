//! The one peer of a site that gathers its trunks' allowances.

use super::{Allowance, GateMessage, TABLE_INTERVAL};
use crate::PathMessage;
use alloc::collections::BTreeMap;
use selvedge_types::net::{Endpoint, Lane};
use selvedge_types::spans::MEMORY;
use selvedge_types::{Cx, Duration, SiteId, Time};

/// The least time between two tables for all.
const NEWS_INTERVAL: Duration = Duration::from_millis(50);
const MOST_LISTENERS: usize = 4096;

#[derive(Clone, Copy)]
struct Gate {
    allowance: Allowance,
    until: Time,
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
        let gate = self.gates.get(&site).filter(|it| now < it.until)?;
        Some(gate.allowance)
    }

    pub fn on_report(&mut self, now: Time, site: SiteId, allowance: Allowance) {
        self.has_shut |=
            allowance.bytes() == 0 && self.allowance(now, site).is_some_and(|it| it.bytes() > 0);
        self.gates.insert(site, Gate { allowance, until: now + MEMORY });
    }

    /// Sends `listener` tables for a while. It gets one at once if it is new.
    pub fn listen(&mut self, cx: &mut Cx, listener: Endpoint) {
        if self.listeners.is_empty() {
            self.told = cx.now;
        }
        let has_room =
            self.listeners.len() < MOST_LISTENERS || matches!(listener, Endpoint::Peer(_));
        if !has_room || self.listeners.insert(listener, cx.now + MEMORY).is_none() {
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
