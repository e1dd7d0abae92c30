//! Giving an order: to any peer, and to another if that one is slow.

use super::Run;
use selvedge_types::Bytes;
use selvedge_types::operation::{Order, Outcome};
use selvedge_types::request::Ask;

pub(super) fn drive(order: &Order, run: &mut Run) -> Option<Outcome> {
    // A stuck fabric is when orders matter most, and then its view may be wrong about who is up.
    // The choice of peers depends on the operation alone, so that each pass finds the same ones.
    let roster = run.view.succession();
    let start = run.id as usize % run.view.up_count().max(1);
    let peers = || roster.iter().cycle().skip(start).take(roster.len().min(4)).copied();
    if peers().any(|peer| run.is_awaited(peer)) {
        return None;
    }
    let mut ranked = run.by_rank(peers());
    ranked.sort_by_key(|&(_, peer)| run.contacts.heard(peer).is_some());
    let version = run.view.version();
    if let Some((_, peer)) = ranked.into_iter().find(|&(_, peer)| run.may_ask(peer, version)) {
        run.ask(peer, version.max(*run.ordered), Ask::Order(order.clone()), Bytes::new());
    }
    None
}
