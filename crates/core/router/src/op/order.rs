//! Giving an order: to any peer, and to another if that one is slow.

use super::Run;
use alloc::{collections::BTreeMap, vec};
use selvedge_types::dating::{self, Dating, OrderId, Stamp};
use selvedge_types::operation::{Order, Outcome};
use selvedge_types::request::RequestKind;
use selvedge_types::{Bytes, Cx, Duration, Now, OpId, PeerId, ViewVersion};

/// So many operations in a row choose the same peers. Scattered over the roster, a run of orders
/// would open a link for each, and another from each of those peers to the proposer.
const SHARING: u64 = 1024;

/// So many peers are tried for this long, and then the next. All of them may be dead or starting.
const AT_ONCE: usize = 4;
const TURN: Duration = Duration::from_secs(2);

pub(super) fn drive(order: &Order, run: &mut Run) -> Option<Outcome> {
    let (draw, newest) = (run.id / SHARING, run.view.version().max(*run.ordered));
    ask_anyone(run, None, draw, newest, RequestKind::Order(order.clone()), Bytes::new());
    None
}

/// An order to declare a peer lost. It covers only what had happened when it was given, however
/// often and however late it is sent.
#[derive(Clone, Debug)]
pub(crate) struct Loss {
    order: Order,
    id: OrderId,
    submitted: Now,
    /// How old it was by then.
    waited: Duration,
    /// When it was given, on the clock of each peer that has sent a stamp.
    dates: BTreeMap<PeerId, Stamp>,
}

impl Loss {
    pub fn new(cx: &mut Cx, order: Order, waited: Duration) -> Loss {
        let (id, submitted) = (OrderId(cx.rng.u64()), Now { time: cx.now, wall_ms: cx.wall_ms });
        Loss { order, id, submitted, waited, dates: BTreeMap::new() }
    }

    pub(super) fn drive(&self, run: &mut Run) -> Option<Outcome> {
        let kind = RequestKind::Order(self.order.clone());
        if let Some(peer) = choose(run, None, run.id, &kind) {
            self.ask(run, peer);
        }
        None
    }

    fn ask(&self, run: &mut Run, peer: PeerId) {
        let dating = Dating { ids: vec![self.id], date: self.dates.get(&peer).copied() };
        let (kind, body) = (RequestKind::Order(self.order.clone()), dating::encode(&[], &dating));
        run.ask(peer, run.view.version().max(*run.ordered), kind, body);
    }

    /// Takes the answer of a peer that wants a date.
    pub(super) fn on_stamp(&mut self, run: &mut Run, peer: PeerId, op: OpId, stamp: Stamp) {
        // Only the wall clock runs while the machine sleeps. It is read in whole milliseconds.
        let by_wall = run.cx.wall_ms.saturating_sub(self.submitted.wall_ms).saturating_sub(1);
        let age = (run.cx.now - self.submitted.time).max(Duration::from_millis(by_wall));
        let mut date = stamp.before(age.saturating_add(self.waited));
        let known = self.dates.get(&peer).copied().filter(|it| it.clock == date.clock);
        date.at = known.map_or(date.at, |known| known.at.max(date.at));
        self.dates.insert(peer, date);
        run.contacts.rule_out(op);
        match known {
            None => self.ask(run, peer),
            Some(_) => run.retry_later(peer, op, Duration::ZERO),
        }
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
