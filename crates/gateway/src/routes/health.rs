//! How this peer is, and the whole fabric.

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
    match status.not_ready_because {
        None => Ok(reply::json(&json!({ "ready": true }))),
        Some(cause) => Err(Error::refused(cause, Duration::ZERO)),
    }
}

pub async fn status(gateway: &Gateway) -> Answer {
    Ok(reply::json(&gateway.visit(|host| host.peer().status(host.now())).await?))
}

pub async fn fabric(gateway: &Gateway) -> Answer {
    Ok(reply::json(&gateway.visit(|host| host.peer().health(host.now())).await?))
}

pub async fn metrics(gateway: &Gateway) -> Answer {
    let visit = gateway.visit(|host| {
        (host.peer().status(host.now()), host.peer().health(host.now()), host.traffic())
    });
    let (status, health, traffic) = visit.await?;
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    Ok(reply::bytes(content_type, gateway.metrics.render(&json!(status), &health, traffic)))
}
