//! Says in words what a view records about peers and slots.

use selvedge_types::{PeerId, RoleId, SlotConfig, SmolStr};
use selvedge_view::{Cause, Member, State, View};
use serde::Serialize;

/// One peer, as `peers` and `explain` show it.
#[derive(Serialize)]
pub(crate) struct PeerRow {
    pub id: SmolStr,
    pub site: String,
    pub address: String,
    pub state: &'static str,
    /// The view that last changed its state or its process.
    pub since_view: u64,
    pub slots: usize,
    pub weight: u16,
    pub kinds: Vec<SmolStr>,
    /// Why it is down, and anything else that is unusual.
    pub notes: Vec<&'static str>,
}

impl PeerRow {
    pub(crate) fn of(view: &View, peer: PeerId, member: &Member) -> PeerRow {
        let (state, cause) = match member.state {
            State::Up => ("up", None),
            State::Down(cause) => ("down", Some(why_down(cause))),
            State::Removed => ("removed", None),
        };
        let flags = [
            (member.is_up() && !member.settled, "came back lately, and takes no roles back yet"),
            (member.stalled, "its disk has stalled"),
            (member.out, "away past the grace time, so its slots go to others"),
            (member.draining && !member.leaving, "draining: it takes no roles or slots"),
            (member.leaving, "leaves once it holds nothing"),
            (member.lost, "declared lost"),
        ];
        let flags = flags.into_iter().filter_map(|(applies, note)| applies.then_some(note));
        PeerRow {
            id: member.name.clone(),
            site: view.site_name(member.site).into(),
            address: member.address.to_string(),
            state,
            since_view: member.since.0,
            slots: view.slots_of(peer).len(),
            weight: member.weight,
            kinds: member.kinds.to_vec(),
            notes: cause.into_iter().chain(flags).collect(),
        }
    }
}

fn why_down(cause: Cause) -> &'static str {
    match cause {
        Cause::NeverStarted => "it has never started",
        Cause::Refused => "its port refused connections",
        Cause::SiteSilent => "most of its site fell silent together",
        Cause::Silent => "it was silent for longer than a pause",
        Cause::Stopped => "it stopped in order",
    }
}

pub(crate) fn name(view: &View, peer: PeerId) -> SmolStr {
    view.member(peer).map(|member| member.name.clone()).unwrap_or_default()
}

pub(crate) fn names(view: &View, peers: impl IntoIterator<Item = PeerId>) -> Vec<SmolStr> {
    peers.into_iter().map(|peer| name(view, peer)).collect()
}

/// What a slot waits for, as far as the view knows.
pub(crate) fn waits(view: &View, slot: &SlotConfig) -> Vec<String> {
    let list = |peers: &mut dyn Iterator<Item = PeerId>| names(view, peers).join(", ");
    let mut waits = Vec::new();
    if !slot.is_quorum(|_| true) {
        let down = list(&mut slot.members().filter(|peer| !slot.up.contains(peer)));
        waits.push(format!("too few holders are up for a quorum: it waits for one of {down}"));
    }
    if !slot.missing.is_empty() {
        let missing = list(&mut slot.missing.iter().copied());
        waits
            .push(format!("it is incomplete: it waits for {missing} to return, or `declare-lost`"));
    }
    if let Some(next) = &slot.next {
        let next = list(&mut next.iter().copied());
        waits.push(format!("it is moving to {next}, and waits for all of them to have its data"));
    }
    waits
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
