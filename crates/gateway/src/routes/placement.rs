//! Where a role or a chunk is, and why.

use super::Answer;
use crate::error::Error;
use crate::{Gateway, reply};
use selvedge_peer::Presence;
use selvedge_types::{Hash, PeerId, RoleId, SlotId};
use selvedge_view::View;
use serde_json::{Value, json};
use std::time::Duration;

pub async fn of_role(gateway: &Gateway, role: RoleId, explain: bool) -> Answer {
    let view = gateway.view().await?;
    let mut answer = describe_role(&view, &role);
    if explain {
        answer["slot"] = describe_slot(&view, role.slot(view.slot_count()));
        answer["here"] = gateway.visit(move |host| json!(host.peer().explain_role(&role))).await?;
    }
    Ok(reply::json(&answer))
}

pub async fn of_chunk(gateway: &Gateway, hash: Hash, explain: bool) -> Answer {
    let view = gateway.view().await?;
    let slot = hash.slot(view.slot_count());
    let mut answer =
        json!({ "view": view.version(), "holders": names(&view, &view.slot(slot).holders) });
    if explain {
        answer["slot"] = describe_slot(&view, slot);
        answer["here"] = json!({ "held": is_held(gateway, hash).await? });
    }
    Ok(reply::json(&answer))
}

/// `None` if the peer can't read its index for a second.
async fn is_held(gateway: &Gateway, hash: Hash) -> Result<Option<bool>, Error> {
    for _ in 0..50 {
        match gateway.visit(move |host| host.peer().lookup(&hash)).await? {
            Presence::Loading => tokio::time::sleep(Duration::from_millis(20)).await,
            presence => return Ok(Some(presence == Presence::Held)),
        }
    }
    Ok(None)
}

pub fn describe_role(view: &View, role: &RoleId) -> Value {
    json!({
        "role": role,
        "view": view.version(),
        "owner": view.owner(role).and_then(|owner| name(view, owner)),
        "holders": names(view, &view.slot(role.slot(view.slot_count())).holders),
    })
}

fn describe_slot(view: &View, slot: SlotId) -> Value {
    let config = view.slot(slot);
    let members = config.members().filter_map(|peer| view.describe(peer));
    json!({
        "number": slot,
        "epoch": config.epoch,
        "has_quorum": config.is_quorum(|_| true),
        "moving_to": config.next.as_ref().map(|next| names(view, next)),
        "missing": names(view, &config.missing),
        "members": members.collect::<Vec<_>>(),
    })
}

pub fn name(view: &View, peer: PeerId) -> Option<&str> {
    Some(&view.member(peer)?.name)
}

fn names<'a>(view: &'a View, peers: &[PeerId]) -> Vec<&'a str> {
    peers.iter().filter_map(|&peer| name(view, peer)).collect()
}
