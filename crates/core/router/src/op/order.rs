//! Giving an order: to any peer, and to another if that one is slow.

use super::Run;
use selvedge_types::operation::{Order, Outcome};
use selvedge_types::request::RequestKind;
use selvedge_types::{Bytes, Duration, PeerId, ViewVersion, ages};

/// So many operations in a row choose the same peers. Scattered over the roster, a run of orders
/// would open a link for each, and another from each of those peers to the proposer.
const SHARING: u64 = 1024;

/// So many peers are tried for this long, and then the next. All of them may be dead or starting.
const AT_ONCE: usize = 4;
const TURN: Duration = Duration::from_secs(2);

pub(super) fn drive(order: &Order, run: &mut Run) -> Option<Outcome> {
    let is_loss = matches!(order, Order::DeclareLost(_));
    let draw = if is_loss { run.id } else { run.id / SHARING };
    let newest = run.view.version().max(*run.ordered);
    // A loss covers only what had happened when it was given, however often it is sent.
    let epoch = if is_loss { *run.contacts.current.get_or_insert(newest) } else { newest };
    let age = ages::encode(run.cx.now, is_loss.then_some(run.contacts.moved));
    ask_anyone(run, None, draw, epoch, RequestKind::Order(order.clone()), age);
    None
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
    // An older build answers from its own view, however old. A loss can't wait for a certain peer.
    let skips_old = !matches!(kind, RequestKind::Order(Order::DeclareLost(_)))
        && view.confirmers().any(|peer| is_fit(&peer));
    let drawn = drawn.filter(is_fit).filter(|&peer| !skips_old || view.knows_rules(peer, 3));
    let peers = known.into_iter().chain(drawn.filter(|&peer| Some(peer) != known)).take(AT_ONCE);
    if peers.clone().any(|peer| run.is_awaited(peer)) {
        return;
    }
    let mut ranked = run.by_rank(peers);
    ranked.sort_by_key(|&(_, peer)| (run.contacts.heard(peer).is_some(), Some(peer) != known));
    let version = run.view.version();
    if let Some((_, peer)) = ranked.into_iter().find(|&(_, peer)| run.may_ask(peer, version)) {
        run.ask(peer, epoch, kind, body);
    }
}
