//! A slot keeps three copies while three peers can hold them, and whoever can leave does.

use super::chain::node_of;
use super::{Checked, Promise};
use selvedge_types::{PeerId, SlotId};
use selvedge_view::{Condition, Member, View};

/// A move may drop a holder with nobody in its place only if the holder is down, and an operator
/// has given it up. The exception is a fabric of two, which could never shrink otherwise.
pub fn none_shed(before: &View, after: &View) -> Checked {
    for slot in after.unusual_slots() {
        let config = after.slot(slot);
        let is_new = config.placed == after.version();
        let Some(next) = config.next.filter(|next| is_new && next.len() < config.holders.len())
        else {
            continue;
        };
        let may_go = |peer: &PeerId| {
            let member = before.member(*peer);
            member.is_some_and(|it| {
                (it.leaving || it.lost) && (!it.is_up() || before.roster_len() < 3)
            })
        };
        if let Some(peer) = config.holders.iter().find(|peer| !next.contains(peer) && !may_go(peer))
        {
            let (version, node) = (after.version(), node_of(before, *peer));
            let detail = format!("view {version} has slot {slot} give up the copy on peer-{node}");
            return Err((Promise::Durability, detail));
        }
    }
    Ok(())
}

/// Names a slot that lacks a copy which some peer could hold.
pub fn short(view: &View, must_work: impl Fn(SlotId) -> bool) -> Option<String> {
    let staying = || view.members().filter(|(_, it)| it.is_up() && !it.leaving);
    let is_failing = |it: &Member| it.disk.condition == Condition::Failing;
    let failing: Vec<_> =
        staying().filter(|(_, it)| is_failing(it)).map(|(peer, _)| peer).collect();
    let sound = staying().count() - failing.len();
    let is_short = |&slot: &SlotId| {
        // A failing disk takes no new copy, but one that is a holder stands in for no sound peer.
        let holders = view.slot(slot).holders;
        let able = sound + holders.iter().filter(|peer| failing.contains(peer)).count();
        holders.len() < able.min(3) && must_work(slot)
    };
    let slot = (0..view.slot_count()).map(SlotId).find(is_short)?;
    Some(format!("slot {slot} has too few holders: {:?}", view.slot(slot)))
}

/// Names a running or revoked peer that is still leaving, though three others are there to stay.
pub fn lingering(view: &View, must_work: impl Fn(SlotId) -> bool) -> Option<String> {
    let is_stable = view.members().all(|(_, member)| member.is_up() || member.is_revoked());
    let heirs = view.members().filter(|(_, member)| !member.draining).count();
    let (peer, member) = view.members().find(|(_, member)| member.leaving)?;
    let can_go = view.slots_of(peer).chain(view.unusual_slots()).all(must_work);
    (is_stable && heirs >= 3 && can_go).then(|| format!("{} has not left", member.name))
}
