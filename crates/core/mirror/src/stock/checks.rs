//! The queue of the kept files that are to be checked. A check stores nothing, and waits for no fetch.

use super::{Fetch, RUNNING, Stock};
use crate::errand::{Ending, Order, Report};
use alloc::vec::Vec;
use selvedge_role::{Context, Map, Result};

pub(super) const CHECKS: Map<u64, Fetch> = Map::new("c");

pub(super) fn running(cx: &Context) -> Result<Vec<Order>> {
    let order = |(id, Fetch { path, had, .. })| {
        let (pin, ban, trail, coming, pieces) = Default::default();
        Order { id, path, pin, had, ban, trail, coming, pieces }
    };
    CHECKS.iter(cx).take(RUNNING).map(|it| it.map(order)).collect()
}

impl Stock {
    pub(super) fn note_silence(&mut self, cx: &Context, reports: &[Report]) {
        let mut checks = reports.iter().filter(|it| CHECKS.contains(cx, &it.id)).peekable();
        self.is_silent = checks.peek().is_some() && checks.all(|it| it.is_silent);
    }

    /// Gives the check's ending, if it has one.
    pub(super) fn on_checked(&self, cx: &mut Context, report: Report) -> Result<Option<Ending>> {
        let (id, ending) = (report.id, report.ending.clone());
        let has_news = |it: &Fetch| (it.report.id, it.report.is_silent) != (id, report.is_silent);
        let Some(check) = CHECKS.get(cx, &id)? else { return Ok(None) };
        if ending.is_none() && has_news(&check) {
            CHECKS.insert(cx, &id, &Fetch { report, ..check });
        }
        Ok(ending)
    }

    /// Whether the origin is silent to a check, or to all that keep it from running or from the queue.
    pub(super) fn is_unanswered(&self, cx: &Context, id: Option<u64>) -> Result<bool> {
        Ok(match id.map(|it| CHECKS.get(cx, &it)).transpose()?.flatten() {
            Some(Fetch { report, .. }) if Some(report.id) == id => report.is_silent,
            Some(_) => self.is_silent,
            None => self.is_silent && !self.has_room(true),
        })
    }
}
