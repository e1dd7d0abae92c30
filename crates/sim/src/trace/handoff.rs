//! Which change of a view gave a role its owner.

use selvedge_types::{Generation, PeerId, RoleId, ViewVersion};
use selvedge_view::{Member, View};
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A role that wakes long after its owner changed is given no cause.
const VIEWS_SEARCHED: usize = 64;

type Views = BTreeMap<ViewVersion, Arc<View>>;

/// The line that says so for the timeline, if a recent view did.
pub fn handoff(views: &Views, role: &RoleId, generation: Generation) -> Option<String> {
    let process =
        |view: &View| view.owner(role).and_then(|it| Some((it, view.member(it)?.admitted)));
    let recent = || views.range(..=generation.view()).rev().map(|(_, view)| view);
    let mut steps = recent().skip(1).zip(recent()).take(VIEWS_SEARCHED);
    let (before, after) = steps.find(|(before, after)| process(before) != process(after))?;
    let (peer, change) = cause(views, role, before, after)?;
    let peer = &after.member(peer).or(before.member(peer))?.name;
    Some(format!("handoff {}", json!({ "view": after.version(), "peer": peer, "change": change })))
}

fn cause(
    views: &Views,
    role: &RoleId,
    before: &View,
    after: &View,
) -> Option<(PeerId, &'static str)> {
    let (old, new) = (before.owner(role), after.owner(role)?);
    let both = |peer| before.member(peer).zip(after.member(peer));
    let lost =
        old.and_then(|peer| Some((peer, both(peer).and_then(|(was, is)| setback(was, is))?)));
    let gained = both(new).and_then(|(was, is)| recovery(was, is)).map(|change| (new, change));
    let slot = role.slot(after.slot_count());
    let (were, are) = (before.slot(slot).holders, after.slot(slot).holders);
    if let Some(left) = were.iter().copied().find(|peer| !are.contains(peer)) {
        // Only a holder that has come or gone can have moved the role by its own change.
        let is_moved = old == Some(left) || !were.contains(&new);
        if is_moved {
            return lost.or(why_moved(views, before, left));
        }
    }
    let has_yielded = |view: &View, peer| view.has_yielded(slot, peer);
    let yielded = old.filter(|&peer| has_yielded(after, peer) && !has_yielded(before, peer));
    let resumed = (has_yielded(before, new) && !has_yielded(after, new)).then_some(new);
    let yields = yielded.map(|peer| (peer, "yielded")).or(resumed.map(|peer| (peer, "resumed")));
    lost.or(gained).or(yields).or(why_retargeted(views, before).filter(|_| were != are))
}

fn setback(was: &Member, is: &Member) -> Option<&'static str> {
    first([
        (!is.is_up(), "down"),
        (is.admitted != was.admitted, "restarted"),
        (was.can_write() && !is.can_write(), "disk"),
        (is.draining && !was.draining, "draining"),
    ])
}

fn recovery(was: &Member, is: &Member) -> Option<&'static str> {
    first([
        (!was.is_up() || is.admitted != was.admitted, "up"),
        (is.settled && !was.settled, "settled"),
        (is.can_write() && !was.can_write(), "sound"),
        (was.draining && !is.draining, "undrained"),
    ])
}

fn first<const N: usize>(changes: [(bool, &'static str); N]) -> Option<&'static str> {
    changes.into_iter().find_map(|(has_happened, change)| has_happened.then_some(change))
}

fn why_moved(views: &Views, view: &View, left: PeerId) -> Option<(PeerId, &'static str)> {
    let member = view.member(left)?;
    if member.takes_slots() { why_retargeted(views, view) } else { Some((left, share(member))) }
}

/// The peer whose coming or going last changed where slots belong.
fn why_retargeted(views: &Views, view: &View) -> Option<(PeerId, &'static str)> {
    let after = views.get(&view.retargeted())?;
    let (_, before) = views.range(..after.version()).next_back()?;
    let differs = |(peer, member): &(PeerId, &Member)| {
        before.member(*peer).is_some_and(Member::takes_slots) != member.takes_slots()
    };
    after.members().find(differs).map(|(peer, member)| (peer, share(member)))
}

fn share(member: &Member) -> &'static str {
    first([(member.takes_slots(), "takes slots"), (member.draining, "sheds slots")])
        .unwrap_or("out")
}
