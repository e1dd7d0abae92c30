//! Giving an order: to any peer, and to another if that one is slow.

use super::Run;
use alloc::{collections::BTreeMap, vec::Vec};
use selvedge_types::dating::{self, Dating, OrderId, Stamp};
use selvedge_types::operation::{Failure, Order, Outcome};
use selvedge_types::request::RequestKind;
use selvedge_types::{Bytes, Cx, Duration, Now, OpId, PeerId, Time, ViewVersion};

/// So many operations in a row choose the same peers. Scattered over the roster, a run of orders
/// would open a link for each, and another from each of those peers to the proposer.
const SHARING: u64 = 1024;

/// So many peers are tried for this long, and then the next. All of them may be dead or starting.
const AT_ONCE: usize = 4;
const TURN: Duration = Duration::from_secs(2);

/// When an order was given. However often and however late it is sent, it ends with its caller's
/// wait, and a declared loss covers only what had happened by then.
#[derive(Clone, Debug)]
pub(crate) struct Given {
    /// Only a declared loss has one.
    id: Option<OrderId>,
    submitted: Now,
    /// The caller's view then.
    seen: ViewVersion,
    /// How old it was by then.
    waited: Duration,
    /// Its date and its deadline, on the clock of each peer that has sent a stamp.
    dates: BTreeMap<PeerId, (Stamp, Time)>,
}

impl Given {
    pub fn new(cx: &Cx, id: Option<OrderId>, waited: Duration) -> Given {
        let submitted = Now { time: cx.now, wall_ms: cx.wall_ms };
        Given { id, submitted, seen: cx.sender.view, waited, dates: BTreeMap::new() }
    }

    /// Gives it up if its time may have passed before its operation's.
    pub(super) fn end_if_late(&self, run: &mut Run) -> Option<Outcome> {
        let deadline = self.submitted.time + run.tuning.budget.saturating_sub(self.waited);
        let cause = if self.id.is_none() && !self.waited.is_zero() && run.reached(deadline) {
            "the order's time was up before it was confirmed"
        } else if run.view.shows_absence(run.cx.sender.peer, self.seen) {
            "this peer was marked down, and can't tell how old the order is"
        } else {
            return None;
        };
        Some(Err(match run.contacts.nothing_can_have_run() {
            true => Failure::Refused { cause: cause.into(), retry_after: Duration::ZERO },
            false => Failure::Unknown(cause.into()),
        }))
    }

    pub(super) fn drive(&self, order: &Order, run: &mut Run) -> Option<Outcome> {
        // A role never gives up.
        if order.fence().is_none()
            && let Some(outcome) = self.end_if_late(run)
        {
            return Some(outcome);
        }
        let draw = if self.id.is_some() { run.id } else { run.id / SHARING };
        if let Some(peer) = choose(run, None, draw, &RequestKind::Order(order.clone())) {
            self.ask(order, run, peer);
        }
        None
    }

    /// The body of a request to `peer`.
    pub(super) fn dating(&self, peer: PeerId) -> Bytes {
        let (date, deadline) = self.dates.get(&peer).copied().unzip();
        let (ids, deadline) = (Vec::from_iter(self.id), deadline.unwrap_or_default());
        dating::encode(&[], &Dating { ids, date, deadline })
    }

    pub(super) fn ask(&self, order: &Order, run: &mut Run, peer: PeerId) {
        let newest = run.view.version().max(*run.ordered);
        run.ask(peer, newest, RequestKind::Order(order.clone()), self.dating(peer));
    }

    /// Takes the answer of a peer that wants a date, and says whether to ask it again at once.
    pub(super) fn on_stamp(&mut self, run: &mut Run, peer: PeerId, op: OpId, stamp: Stamp) -> bool {
        // Only the wall clock runs while the machine sleeps. It is read in whole milliseconds.
        let by_wall = run.cx.wall_ms.saturating_sub(self.submitted.wall_ms).saturating_sub(1);
        let age = (run.cx.now - self.submitted.time).max(Duration::from_millis(by_wall));
        let age = age.saturating_add(self.waited);
        let (mut date, mut deadline) =
            (stamp.before(age), stamp.at + run.tuning.budget.saturating_sub(age));
        let known = self.dates.get(&peer).copied().filter(|it| it.0.clock == date.clock);
        if let Some(known) = known {
            (date.at, deadline) = (date.at.max(known.0.at), deadline.max(known.1));
        }
        self.dates.insert(peer, (date, deadline));
        run.contacts.rule_out(op);
        if known.is_some() {
            run.retry_later(peer, op, Duration::ZERO);
        }
        known.is_none()
    }
}

/// Asks one of a few peers, which are `known` and those that `draw` picks, unless one is awaited.
pub(super) fn ask_anyone(
    run: &mut Run,
    known: Option<PeerId>,
    draw: u64,
    epoch: ViewVersion,
    kind: RequestKind,
    body: Bytes,
) {
    if let Some(peer) = choose(run, known, draw, &kind) {
        run.ask(peer, epoch, kind, body);
    }
}

fn choose(run: &mut Run, known: Option<PeerId>, draw: u64, kind: &RequestKind) -> Option<PeerId> {
    // A stuck fabric is when orders matter most, and then its view may be wrong about who is up.
    // The choice of peers depends on the operation and its turn, so that each pass finds the same ones.
    let roster = run.view.succession();
    let turn = ((run.cx.now - run.contacts.moved).as_millis() / TURN.as_millis()) as u32;
    run.reached(run.contacts.moved + TURN * (turn + 1));
    let start = draw as usize % run.view.up_count().max(1) + AT_ONCE * turn as usize;
    let drawn = roster.iter().cycle().skip(start).take(roster.len()).copied();
    // A peer that holds no slot can't tell whether a restore has yet to skip the pins' ids.
    let makes_pin =
        matches!(kind, RequestKind::Order(Order::CreatePin { .. } | Order::CreatePinSince { .. }));
    let view = run.view;
    let is_fit = |&peer: &PeerId| !makes_pin || view.slots_of(peer).len() > 0;
    let drawn = drawn.filter(is_fit);
    let peers = known.into_iter().chain(drawn.filter(|&peer| Some(peer) != known)).take(AT_ONCE);
    if peers.clone().any(|peer| run.is_awaited(peer)) {
        return None;
    }
    let mut ranked = run.by_rank(peers);
    ranked.sort_by_key(|&(_, peer)| (run.contacts.heard(peer).is_some(), Some(peer) != known));
    let version = run.view.version();
    ranked.into_iter().map(|(_, peer)| peer).find(|&peer| run.may_ask(peer, version))
}
