//! The credit that one peer has drawn on tokens' quotas.
//!
//! **A peer stores nothing for a token with a quota unless its directory has counted that already.**
//! When an answer is lost, credit is taken to be spent and a debt to be unpaid, so no error is in the
//! token's favour.

use crate::accounts::{Account, Costs, Usage};
use crate::directory::{Draw, Drawn};
use crate::{Bills, Directory};
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_role::{Call, CallError};
use selvedge_types::operation::{Operation, Outcome};
use selvedge_types::request::Refusal;
use selvedge_types::token::TokenId;
use selvedge_types::{Cx, Duration, Time};
use selvedge_view::View;

/// Credit that has not been touched for this long is given back, and a debt this old is paid.
const IDLE: Duration = Duration::from_secs(1);
/// The most that requests may take while they wait for credit.
const MOST_WAITING_BYTES: usize = 64 << 20;

struct Waiting<T> {
    request: T,
    bytes: usize,
}

struct Purse<T> {
    /// Below zero it is a debt.
    credit: BTreeMap<Account, i64>,
    /// The requests that wait for the next draw, and what they cost.
    waiting: Vec<Waiting<T>>,
    wanted: BTreeMap<Account, i64>,
    /// The draw that is under way, and those who wait for it.
    drawing: Option<(Draw, Vec<Waiting<T>>)>,
    /// What the last answer said.
    usage: Usage,
    /// What those who waited for the answer of this moment are told, if it did not cover them.
    refusal: Option<(Time, Refusal)>,
    /// Whether the last answer was that the quota has too little left.
    is_short: bool,
    due: Time,
}

/// A peer's credit, and the requests `T` that wait for more.
pub struct Meter<T> {
    /// The chunks for which it has lately charged.
    pub bills: Bills,
    purses: BTreeMap<TokenId, Purse<T>>,
    waiting_bytes: usize,
    /// No purse is due before this.
    due: Time,
}

impl<T> Default for Meter<T> {
    fn default() -> Self {
        Meter {
            bills: Bills::default(),
            purses: BTreeMap::new(),
            waiting_bytes: 0,
            due: Time::NEVER,
        }
    }
}

impl<T> Purse<T> {
    fn add(&mut self, costs: impl IntoIterator<Item = (Account, i64)>) {
        costs.into_iter().for_each(|(it, bytes)| *self.credit.entry(it).or_default() += bytes);
    }

    /// Pays its debts, and asks for what is wanted. If nothing is, it gives all back, and after a
    /// shortage all that is not wanted.
    fn draw(&mut self, cx: &Cx, view: &View) -> Draw {
        let is_idle = self.waiting.is_empty();
        // Credit ahead is a part of each peer's room. It would only lie idle after a lone request.
        let is_busy = self.wanted.keys().any(|it| self.credit.contains_key(it));
        let peers = if is_busy { view.up_count() as u64 } else { u64::MAX };
        let is_spare = |it: &Account| is_idle || self.is_short && !self.wanted.contains_key(it);
        let settled = self.credit.extract_if(.., |it, credit| is_spare(it) || *credit < 0);
        let owed = settled.filter(|it| it.1 != 0).map(|(it, credit)| (it, -credit)).collect();
        let lacking = |(it, cost): (Account, i64)| (it, cost - self.credit.get(&it).unwrap_or(&0));
        let wanted = core::mem::take(&mut self.wanted).into_iter().map(lacking);
        let wanted: Costs = wanted.filter(|it| it.1 > 0).collect();
        // So that the view is asked about these too.
        wanted.iter().for_each(|it| self.usage.add(it.0, 1));
        Draw { owed, wanted, relief: self.usage.relief(view, cx.wall_ms), peers }
    }
}

impl<T> Meter<T> {
    fn purse(&mut self, now: Time, id: TokenId) -> &mut Purse<T> {
        self.due = self.due.min(now + IDLE);
        self.purses.entry(id).or_insert_with(|| {
            let (credit, waiting, wanted, drawing, usage, refusal, is_short) = Default::default();
            Purse { credit, waiting, wanted, drawing, usage, refusal, is_short, due: now + IDLE }
        })
    }

    /// Counts what must not be refused, whatever credit there is.
    pub fn charge(&mut self, now: Time, id: TokenId, costs: Costs) {
        self.purse(now, id).add(costs.into_iter().map(|(it, bytes)| (it, -bytes)));
    }

    /// Says whether it keeps the `request`, as [`pay`](Self::pay) would, until the directory has been
    /// told of the token's debts.
    pub fn awaits_count(
        &mut self,
        now: Time,
        id: TokenId,
        request: impl FnOnce() -> (T, usize),
    ) -> bool {
        let has_room = self.waiting_bytes < MOST_WAITING_BYTES;
        let purse = self.purse(now, id);
        let waits = has_room && purse.credit.values().any(|&it| it < 0);
        if waits {
            let (request, bytes) = request();
            purse.waiting.push(Waiting { request, bytes });
            purse.due = now;
            (self.due, self.waiting_bytes) = (now, self.waiting_bytes + bytes);
        }
        waits
    }

    /// Says whether `costs` have been paid. If not, it keeps the `request`, which takes so many
    /// bytes, until [`on_answer`](Self::on_answer) gives it back to be tried again.
    pub fn pay(
        &mut self,
        now: Time,
        id: TokenId,
        costs: Costs,
        request: impl FnOnce() -> (T, usize),
    ) -> Result<bool, Refusal> {
        let is_full = self.waiting_bytes >= MOST_WAITING_BYTES;
        let purse = self.purse(now, id);
        if costs.iter().all(|(it, cost)| *cost <= 0 || purse.credit.get(it) >= Some(cost)) {
            if purse.waiting.is_empty() && purse.credit.values().all(|&it| it >= 0) {
                purse.due = now + IDLE;
            }
            self.charge(now, id, costs);
            return Ok(true);
        }
        purse.due = now;
        let verdict = match &purse.refusal {
            Some((at, refusal)) if *at == now => Err(refusal.clone()),
            _ if is_full => Err(Refusal::Busy { retry_after_ms: 50 }),
            _ => {
                let (request, bytes) = request();
                purse.waiting.push(Waiting { request, bytes });
                for (account, cost) in costs {
                    *purse.wanted.entry(account).or_default() += cost.max(0);
                }
                self.waiting_bytes += bytes;
                Ok(false)
            }
        };
        self.due = now;
        verdict
    }

    /// The calls that are due.
    pub fn poll(&mut self, cx: &Cx, view: &View) -> Vec<(TokenId, Operation)> {
        let mut calls = Vec::new();
        if cx.now < self.due {
            return calls;
        }
        self.due = Time::NEVER;
        self.purses.retain(|&id, purse| {
            if purse.drawing.is_some() {
                return true;
            } else if cx.now < purse.due {
                self.due = self.due.min(purse.due);
                return true;
            }
            let draw = purse.draw(cx, view);
            if draw.owed.is_empty() && purse.waiting.is_empty() {
                return false;
            }
            let call = Directory::at(Directory::of_id(id)).draw(id, draw.clone());
            calls.push((id, call.into_operation().expect("there are few enough pins")));
            purse.drawing = Some((draw, core::mem::take(&mut purse.waiting)));
            purse.due = cx.now + IDLE;
            true
        });
        calls
    }

    /// Takes the outcome of such a call, and gives back the requests that waited for it.
    pub fn on_answer(&mut self, cx: &Cx, view: &View, id: TokenId, outcome: Outcome) -> Vec<T> {
        let purse = self.purse(cx.now, id);
        let (draw, waited) = purse.drawing.take().expect("each call has one outcome");
        let refusal = match Call::decode_outcome(outcome) {
            Ok(Drawn { credit, shortage, usage }) => {
                purse.add(credit);
                // The next draw will tell the directory of what has been freed.
                let is_final =
                    usage.total(view, cx.wall_ms) >= usage.sum(|it| !draw.relief.covers(it));
                purse.usage = usage;
                // And give back the credit that other accounts have.
                let was_short = core::mem::replace(&mut purse.is_short, shortage.is_some());
                shortage.filter(|_| is_final && was_short).map(Refusal::Denied)
            }
            Err(CallError::Role(_)) => Some(Refusal::CatchingUp),
            Err(error) => {
                let unsettled =
                    draw.owed.into_iter().filter(|it| it.1 > 0 || !error.may_have_run());
                purse.add(unsettled.map(|(it, bytes)| (it, -bytes)));
                Some(Refusal::CatchingUp)
            }
        };
        purse.refusal = refusal.map(|it| (cx.now, it));
        purse.due = if purse.waiting.is_empty() { cx.now + IDLE } else { cx.now };
        self.due = cx.now;
        self.waiting_bytes -= waited.iter().map(|it| it.bytes).sum::<usize>();
        waited.into_iter().map(|it| it.request).collect()
    }

    /// When [`poll`](Self::poll) or its bills may have something.
    pub fn deadline(&self) -> Time {
        self.due.min(self.bills.deadline())
    }
}
