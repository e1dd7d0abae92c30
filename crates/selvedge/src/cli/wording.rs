//! Says in words what a view records about slots and owners.

use selvedge_types::{PeerId, RoleId, SlotConfig, SlotId, SmolStr};
use selvedge_view::{Condition, View};

pub(crate) fn name(view: &View, peer: PeerId) -> SmolStr {
    view.member(peer).map(|member| member.name.clone()).unwrap_or_default()
}

pub(crate) fn names(view: &View, peers: impl IntoIterator<Item = PeerId>) -> Vec<SmolStr> {
    peers.into_iter().map(|peer| name(view, peer)).collect()
}

/// What a slot waits for, as far as the view knows.
pub(crate) fn waits(view: &View, id: SlotId) -> Vec<String> {
    let slot = view.slot(id);
    let list = |peers: &mut dyn Iterator<Item = PeerId>| names(view, peers).join(", ");
    let mut waits = Vec::new();
    if !slot.is_quorum(|_| true) {
        let down = list(&mut slot.members().filter(|peer| !slot.up.contains(peer)));
        waits.push(format!("too few holders are up for a quorum: it waits for one of {down}"));
    }
    if !slot.missing.is_empty() {
        let causes = slot.missing.iter().map(|&peer| why_missing(view, id, peer));
        waits.push(format!("it is incomplete: {}", Vec::from_iter(causes).join("; ")));
    }
    if let Some(next) = &slot.next {
        let next = list(&mut next.iter().copied());
        waits.push(format!("it is moving to {next}, and waits for all of them to have its data"));
    }
    waits
}

/// What ends an incomplete slot's wait for one of its old holders.
fn why_missing(view: &View, slot: SlotId, peer: PeerId) -> String {
    let name = name(view, peer);
    match view.member(peer).filter(|it| it.is_up()).map(|it| it.disk.condition) {
        _ if !view.kept_data(slot, peer) => {
            format!("{name} came back without its data, so it waits for `declare-lost {name}`")
        }
        None => format!("it waits for {name} to return, or `declare-lost`"),
        Some(Condition::Full) => {
            format!("{name} came back full; if that lasts, make room or raise `--size`")
        }
        Some(Condition::Failing) => {
            format!("it waits for the failing disk of {name} to be read, or `declare-lost`")
        }
        Some(_) => format!("{name} is back, and has yet to hand its data over"),
    }
}

/// Why the view gives a role the owner that it does.
pub(crate) fn why_owner(view: &View, role: &RoleId, slot: &SlotConfig) -> &'static str {
    let owner = view.owner(role).and_then(|owner| view.member(owner));
    match owner {
        None if slot.holders.iter().any(|&peer| view.is_up(peer)) => {
            "no holder that is up runs this kind"
        }
        None => "no holder is up",
        Some(owner) if owner.stalled || owner.draining => "no other holder can take it",
        Some(owner) if !owner.settled => "no able holder is settled, and it has been up longest",
        Some(_) => "it is the first able, settled holder in the order drawn from the role's name",
    }
}

/// The names in a peer's report, as a list for people.
pub(crate) fn listed(names: &serde_json::Value) -> Option<String> {
    let names: Vec<_> = names.as_array()?.iter().filter_map(serde_json::Value::as_str).collect();
    (!names.is_empty()).then(|| names.join(", "))
}

/// The running program's name, for a command that its user is told to type.
pub(crate) fn program() -> String {
    let path = std::env::args_os().next().map(std::path::PathBuf::from).unwrap_or_default();
    path.file_name().map_or("selvedge".into(), |name| name.to_string_lossy().into())
}
