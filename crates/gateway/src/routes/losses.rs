//! The chunks that have no good copy.

use super::Answer;
use super::given::{Given, undated};
use crate::error::Error;
use crate::{Gateway, reply};
use hyper::http::request::Parts;
use selvedge_types::operation::Order;
use selvedge_types::{Hash, ViewVersion};
use serde::Deserialize;
use serde_json::json;

/// A misspelt key is refused, or losses that the caller has not seen would be accepted.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AcceptQuery {
    view: Option<ViewVersion>,
}

pub async fn list(gateway: &Gateway) -> Answer {
    Ok(reply::json(&gateway.current_view().await?.report_losses()))
}

/// Accepts the loss of `chunk`, or of all.
pub async fn accept(gateway: &Gateway, given: Given, head: &Parts, chunk: Option<Hash>) -> Answer {
    let query = serde_urlencoded::from_str(head.uri.query().unwrap_or_default());
    let AcceptQuery { view: seen } = query.map_err(Error::invalid)?;
    let cause = "give ?view=N, with the view in which GET /v1/lost-chunks listed the losses";
    let seen = seen.ok_or_else(|| undated(cause))?;
    let view = gateway.current_view().await?;
    let seen = seen.min(view.version());
    // It covers only what its sender has seen.
    gateway.peer.execute(given.harmless_order(Order::AcceptLoss { chunk, seen })).await?;
    let accepted = view.lost_chunks().filter(|(_, lost)| lost.since <= seen);
    let accepted = accepted.filter(|(name, _)| chunk.is_none_or(|it| it == **name)).count();
    Ok(reply::json(&json!({ "accepted": accepted })))
}
