//! The checks of an edition that is still coming, which may take hours.
//!
//! **A new read joins a fetch only on the terms on which it would get a kept file.**

use super::{FAILED_MS, Fetch, ORDERS, RECORDS, Stock, key_of, running};
use crate::errand::{Ending, Order, Report};
use selvedge_role::{Context, Result, stored};
use selvedge_types::Duration;

#[stored(closed, crate = selvedge_role)]
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Looks {
    /// The number of the one that is under way, and of the last that has ended.
    running: Option<u64>,
    asked: u64,
    /// When that was, or when the edition began to come.
    checked_ms: u64,
    has_failed: bool,
    is_outdated: bool,
    /// Whether this fetch has taken an outdated one's place. It goes on to its end, or servers that
    /// disagree could keep the file from ever being whole.
    is_second: bool,
}

impl Looks {
    /// Whether new readers may join the fetch `id`.
    pub fn vouch(&self, cx: &Context, id: u64, doubted: u64, every_ms: u64) -> bool {
        let good_ms = if self.has_failed { FAILED_MS.min(every_ms) } else { every_ms };
        let is_young = cx.now_ms().abs_diff(self.checked_ms) < good_ms;
        !self.is_outdated && is_young && self.asked.max(id) > doubted
    }

    pub fn on_edition(&mut self, cx: &Context) {
        *self = Looks { checked_ms: cx.now_ms(), is_second: self.is_second, ..Looks::default() };
    }
}

impl Fetch {
    pub(super) fn may_look(&self) -> bool {
        let is_coming = self.report.coming.is_some() && !self.report.has_ended();
        is_coming && self.looks.running.is_none() && !self.looks.is_outdated
    }

    pub(super) fn look(&self) -> Option<Order> {
        let (id, path, coming) = (self.looks.running?, self.path.clone(), self.report.coming);
        let (pin, ban, trail, pieces) = Default::default();
        Some(Order { id, path, pin, had: coming, ban, trail, coming, pieces })
    }
}

impl Stock {
    pub(super) fn begin_look(&mut self, cx: &mut Context, path: &str) -> Result {
        if let Some(id) = RECORDS.get(cx, &key_of(path))?.and_then(|it| it.fetch)
            && let Some(mut fetch) = ORDERS.get(cx, &id)?
        {
            self.last += 1;
            fetch.looks.running = Some(self.last);
            ORDERS.insert(cx, &id, &fetch);
            self.go_on(cx, Duration::ZERO);
        }
        Ok(())
    }

    /// Takes a report, if it is that of a look.
    pub(super) fn on_looked(&mut self, cx: &mut Context, report: &Report) -> Result {
        if !report.has_ended() && !report.is_silent || super::CHECKS.contains(cx, &report.id) {
            return Ok(());
        }
        let its = running(cx)?.into_iter().find(|it| it.1.looks.running == Some(report.id));
        let Some((id, mut fetch)) = its else { return Ok(()) };
        let is_outdated = matches!(report.ending, Some(Ending::Differs));
        if is_outdated && !fetch.looks.is_second {
            return self.begin_again(cx, id);
        }
        let has_failed = !matches!(report.ending, Some(Ending::Same));
        let (asked, checked_ms) = (report.id, cx.now_ms());
        fetch.looks =
            Looks { running: None, asked, checked_ms, has_failed, is_outdated, ..fetch.looks };
        ORDERS.insert(cx, &id, &fetch);
        Ok(())
    }

    fn begin_again(&mut self, cx: &mut Context, id: u64) -> Result {
        let Some((old, record)) = self.dequeue(cx, id)? else { return Ok(()) };
        self.unwanted += old.report.stored_bytes;
        self.enqueue(cx, record, false)?;
        if let Some(mut fetch) = ORDERS.get(cx, &self.last)? {
            fetch.looks.is_second = true;
            ORDERS.insert(cx, &self.last, &fetch);
        }
        Ok(())
    }
}
