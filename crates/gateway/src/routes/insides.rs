//! Looking inside a role, which only an admin may.

use super::Answer;
use super::fabric::query;
use crate::{Gateway, reply};
use hyper::header::{CACHE_CONTROL, HeaderValue};
use hyper::http::request::Parts;
use selvedge_role::Control;
use selvedge_types::RoleId;
use selvedge_types::operation::{Invocation, Operation};
use serde::{Deserialize, Serialize};

/// The gateway has a whole capture in its memory, so a larger state is left to the command line.
const MOST_STATE_BYTES: u64 = 32 << 20;

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct Listing {
    limit: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Selection {
    #[serde(default)]
    failures_only: bool,
}

pub async fn show(gateway: &Gateway, head: &Parts, role: RoleId) -> Answer {
    let args = serde_json::json!(query::<Listing>(head)?).to_string().into();
    super::settling::settle(gateway, head, role.clone()).await?;
    let invocation = Invocation { role, method: Control::Show.method().into(), args };
    let (_, shown) = gateway.peer.execute(Operation::Query(invocation)).await?.into_reply()?;
    Ok(unstored(reply::bytes(reply::JSON, shown?)))
}

pub async fn capture(gateway: &Gateway, head: &Parts, role: RoleId) -> Answer {
    let Selection { failures_only } = query(head)?;
    let most_bytes = if failures_only { 0 } else { MOST_STATE_BYTES };
    let holders = selvedge_capture::holders_of(&*gateway.view().await?, &role);
    let execute = |operation| gateway.peer.execute(operation);
    let capture = selvedge_capture::fetch(role, &holders, most_bytes, execute).await?;
    Ok(unstored(reply::bytes("application/octet-stream", capture.encode())))
}

fn unstored(mut reply: reply::Reply) -> reply::Reply {
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    reply
}
