//! How this peer is.

use super::Answer;
use crate::error::Error;
use crate::{Gateway, reply};
use selvedge_types::Duration;
use serde_json::json;

/// The event loop turns.
pub async fn alive(gateway: &Gateway) -> Answer {
    gateway.visit(|_| reply::json(&json!({ "alive": true }))).await
}

/// The peer can serve reads and writes.
pub async fn ready(gateway: &Gateway) -> Answer {
    let status = gateway.visit(|host| host.peer().status(host.now())).await?;
    let cause = match (status.ready, status.majority) {
        (true, _) => return Ok(reply::json(&json!({ "ready": true }))),
        (false, true) => "the peer is still catching up",
        (false, false) => "the peer is not in contact with a majority of the fabric",
    };
    Err(Error::refused(cause, Duration::ZERO))
}

pub async fn status(gateway: &Gateway) -> Answer {
    Ok(reply::json(&gateway.visit(|host| host.peer().status(host.now())).await?))
}

pub async fn metrics(gateway: &Gateway) -> Answer {
    let (status, traffic) =
        gateway.visit(|host| (host.peer().status(host.now()), host.traffic())).await?;
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    Ok(reply::bytes(content_type, gateway.metrics.render(&json!(status), traffic)))
}
