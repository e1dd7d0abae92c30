//! Giving an order: to any peer, and to another if that one is slow.

use super::Run;
use selvedge_types::operation::{Order, Outcome};
use selvedge_types::request::RequestKind;
use selvedge_types::{Bytes, PeerId, ViewVersion, ages};

/// So many operations in a row choose the same peers. Scattered over the roster, a run of orders
/// would open a link for each, and another from each of those peers to the proposer.
const SHARING: u64 = 1024;

pub(super) fn drive(order: &Order, run: &mut Run) -> Option<Outcome> {
    let is_loss = matches!(order, Order::DeclareLost(_));
    let draw = if is_loss { run.id } else { run.id / SHARING };
    let epoch = run.view.version().max(*run.ordered);
    // A loss covers only what had happened when it was given, however often it is sent.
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
    // The choice of peers depends on the operation alone, so that each pass finds the same ones.
    let roster = run.view.succession();
    let start = draw as usize % run.view.up_count().max(1);
    let drawn = roster.iter().cycle().skip(start).take(roster.len()).copied();
    // A peer that holds no slot can't tell whether a restore has yet to skip the pins' ids.
    let makes_pin =
        matches!(kind, RequestKind::Order(Order::CreatePin { .. } | Order::CreatePinSince { .. }));
    let view = run.view;
    let drawn = drawn.filter(|&peer| !makes_pin || view.slots_of(peer).len() > 0);
    let peers = known.into_iter().chain(drawn.filter(|&peer| Some(peer) != known)).take(4);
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
